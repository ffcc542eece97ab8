"""An expired commit is read and forked like any other, whatever has happened since."""

import pytest

import stratus
from archive.forecast import CYCLE, GAUGES, Forecast, rows
from archive.test_restore import local_cluster
from cluster.cases import eventually


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with local_cluster(3) as cluster:
        cluster.archive.set(tmp_path_factory.mktemp("archive"))
        yield cluster


def expire_first_cycle(forecast):
    forecast.cycles([1])
    eventually(lambda: forecast.sim.status()["oldest"] == 50)


def test_a_fork_has_the_probes_that_were_added_after_its_commit_was_archived(cluster):
    forecast = Forecast(cluster, "probed")
    forecast.sim.probe("early", GAUGES, ["t"])
    forecast.cycles([0])
    cluster.archive.wait()
    expire_first_cycle(forecast)
    forecast.sim.probe("late", GAUGES, ["t"])
    fork = forecast.sim.fork("probed-fork", 8)
    fork.run(12)
    assert list(fork.probes) == ["early", "late"]
    wanted = forecast.reference(12, probes={"all": (GAUGES, ["t"])}).attrs["probes"]["all"]
    for readings in fork.probes.values():
        assert readings.t.equals(wanted.t.sel(iteration=slice(9, None)))


def test_a_fork_can_leave_out_a_batch_that_begins_after_its_commit(cluster):
    forecast = Forecast(cluster, "denied")
    forecast.cycles([0])
    expire_first_cycle(forecast)
    denied = ["scan-0-1", "scan-1-1"]
    fork = forecast.sim.fork("denied-fork", 8, without=denied)
    assert [ack.id for ack in fork.batches()] == ["scan-0-0"]
    assert forecast.sim.fork("denied-fork", 8, without=denied).id == fork.id
    own = [fork.observe(rows(number)) for number in range(5)]
    assert list(fork.batches())[1:] == own


def test_a_series_is_loaded_after_its_commits_have_expired(cluster):
    forecast = Forecast(cluster, "series")
    forecast.cycles([0])
    series = forecast.sim.read(slice(3, 10))
    expire_first_cycle(forecast)
    series.load()
    for k in range(3, 10):
        forecast.check(series.sel(iteration=k), k)


def test_a_stop_rule_that_a_restored_anchor_meets_computes_nothing(folder):
    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        Forecast(cluster).sim.run(50)
        cluster.archive.wait()
    with local_cluster(2) as cluster:
        cluster.archive.restore(folder, take_over=True)
        state = cluster.open("forecast").run(2 * CYCLE, stop=stratus.Below("miss", 1))
        assert state.stratus_iteration == 50
