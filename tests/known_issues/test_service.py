"""Open bugs of the cycling service."""

from known_issues.marks import defect, open_bug
from service.office import Office
from service.running import ITERATIONS, Service
from service.test_inputs import COLD_START


@open_bug("crash or hang", "P168")
def test_cycles_go_on_although_a_trial_fits_nowhere(cluster, name, tmp_path):
    """A sum overflows, no fork fits, and the state is beyond the service's memory."""
    office = Office(cluster, name, tmp_path, token=cluster.create_token(name))
    cluster.set_limits(name, simulations=1)
    office.memory_factor = 2**60
    office.deliver("good.parquet", [1], 1)
    office.deliver("crowd.parquet", [4e18] * 4, 1)
    (log := office.root / "log").touch()
    office.run_until(1, lambda: office.sim.committed or log.read_text().count("no fork fits") > 2)
    with defect():
        assert office.sim.committed


@open_bug("crash or hang", "P168")
def test_two_bad_files_in_a_row_are_set_aside_after_a_cold_start(cluster, name, tmp_path):
    """The service exits and blames the state, since no file has any effect on the first guess."""
    service = Service(cluster, tmp_path, name, "--every", "1s", "--deadline", "600s", "--renamed")
    (tmp_path / "job.py").write_text(COLD_START)
    for cycle, value in enumerate([1.0, 1e30], 1):
        service.deliver(f"{cycle}.parquet", {"x": [0.0], "v": [value]})
        service.run("--until", cycle * ITERATIONS)
    service.deliver("3.parquet", {"x": [0.0], "v": [1e30]})
    with defect(match="passes on commit 0"):
        service.run("--until", 3 * ITERATIONS)
