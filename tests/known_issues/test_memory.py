"""Open bugs in a node's memory."""

from cluster.test_memory import noise, nudging, peak_rss_mib, sized, turbulent, zeros
from known_issues.marks import defect, open_bug


@open_bug("other", "P60", by_timing=True)
def test_the_largest_run_that_is_admitted_leaves_room_for_a_busy_process():
    """A run that only just fits a small, busy node can take it past its `--memory`."""
    with sized([128] * 2) as cluster:
        for number in range(100):
            cluster.simulation(f"small-{number}", nudging, zeros(64)).run(1, wait=False)
        cluster.simulation("large", turbulent, noise(4000, 4000), retention=0).run(6)
        with defect():
            assert max(map(peak_rss_mib, cluster.nodes)) <= 128
