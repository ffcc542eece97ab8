"""Open bugs of the cycling service."""

import contextlib

import stratus
from known_issues.marks import defect, open_bug
from service.office import Office


@open_bug("crash or hang", "P168")
def test_cycles_go_on_although_a_trial_fits_nowhere(cluster, name, tmp_path):
    """The room that the service found at its start is gone, and a sum then overflows."""
    office = Office(cluster, name, tmp_path, token=cluster.create_token(name))
    cluster.set_limits(name, simulations=2)
    office.memory_factor = 2**60
    office.run(1)
    with contextlib.suppress(stratus.CapacityError):
        office.sim.fork(f"{name}-experiment")
    office.deliver("good.parquet", [1], 2)
    office.deliver("crowd.parquet", [4e18] * 4, 2)
    log = (office.root / "log").read_text
    office.run_until(2, lambda: office.sim.committed == 2 or log().count("no fork fits") > 2)
    with defect():
        assert office.sim.committed == 2


@open_bug("lost data", "P83")
def test_a_new_link_counts_though_it_has_the_inode_of_a_deleted_file(cluster, name, tmp_path):
    """A file with two names is taken for any earlier one of its inode, size, time and bytes."""
    office = Office(cluster, name, tmp_path)
    office.deliver("scan.parquet", [1], 1)
    office.run(2)
    # No file system promises to use an inode again, so the old file stands for the new one.
    new = (office.inbox / "taken/scan.parquet").rename(office.root / "disk/next.parquet")
    (office.inbox / new.name).hardlink_to(new)
    office.run(3)
    with defect():
        assert office.totals() == [1, 1, 2]
