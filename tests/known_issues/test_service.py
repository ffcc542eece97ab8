"""Open bugs of the cycling service."""

import numpy as np

from cluster.cases import eventually
from known_issues.marks import defect, open_bug
from service.office import Office
from service.running import Service
from stratus import ModelError, connect
from stratus.client.transport import Request


@open_bug("lost data", "P168")
def test_no_good_file_is_blamed_for_a_state_that_was_spoilt_long_ago(cluster, name, tmp_path):
    """Without `--export`, good files are set aside for a state spoilt before the retention."""
    office = Office(cluster, name, tmp_path, export=None)
    office.sim.set_retention(1)
    office.deliver("bad.parquet", [-9999], 1)
    office.deliver("good.parquet", [1], 4)
    office.run(4, iterations=50, until=151)
    with defect():
        assert not office.sim.batch("good.parquet").is_set_aside


@open_bug("wrong answer", "P172")
def test_a_forecast_that_is_not_deterministic_is_repeated_alike(cluster, name, tmp_path):
    """After a return to a backup, analyses change if `--forecast` then gives another result."""
    guess = tmp_path / "guess.npz"
    office = Office(cluster, name, tmp_path, forecast=f'cp {guess} "$STRATUS_OUTPUT"')
    np.savez(guess, n=np.ones(8))
    office.run(4)
    before = office.totals()
    np.savez(guess, n=np.zeros(8))
    office.lose_all_cycles()
    office.run(4)
    with defect():
        assert office.totals() == before


@open_bug("crash or hang", "P168")
def test_files_whose_sum_overflows_are_found_with_no_room_for_a_fork(cluster, name, tmp_path):
    """If a failure names no batch and no fork fits in the quota, cycles wait until one does."""
    office = Office(cluster, name, tmp_path, token=cluster.create_token(name))
    cluster.set_limits(name, simulations=1)
    office.deliver("crowd.parquet", [4e18] * 4, 1)
    log = tmp_path / "log"
    office.run_until(1, lambda: office.totals() or (log.exists() and "trying" in log.read_text()))
    with defect():
        assert office.sim.committed == 1


@open_bug("crash or hang", "P168")
def test_bad_files_of_two_cycles_are_set_aside_with_no_room_for_a_fork(cluster, name, tmp_path):
    """If the files of two cycles in a row fail and no fork fits in the quota, the service exits."""
    office = Office(cluster, name, tmp_path, token=cluster.create_token(name))
    cluster.set_limits(name, simulations=1)
    for hour, value in enumerate([1, 1e30, 1e30], 1):
        office.deliver(f"{hour}.parquet", [value], hour)
    with defect(ModelError, "does not fit"):
        office.run(3)


@open_bug("security", "P72")
def test_only_readers_see_a_forecasts_progress(cluster, name, tmp_path):
    """Without `--reader`, every token sees the name and progress of the service's forecast."""
    Service(cluster, tmp_path, name, "--every", "1s").run("--until", 1)
    with connect(cluster.dir, cluster.create_token(name, "read")) as other:
        eventually(lambda: name.encode() in cluster._transport.send(Request("GET", "/metrics"))[1])
        _, page = other._transport.send(Request("GET", "/metrics"))
    with defect():
        assert f'"{name}"'.encode() not in page
