"""Open bugs of the cycling service."""

from known_issues.marks import defect, open_bug
from service.office import Office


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
