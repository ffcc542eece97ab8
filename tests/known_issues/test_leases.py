"""Open bugs in how long a pinned commit stays readable."""

import numpy as np

import stratus
from cluster.cases import counting, eventually
from known_issues.marks import defect, open_bug


@open_bug("lost data", "P6")
def test_a_pinned_commit_outlasts_its_retention_on_tight_disks():
    """With unreserved disk for under 12 states, a pinned commit expires with its retention."""
    with stratus.LocalCluster(3, threads=1, disk="32MB") as cluster:
        initial = {"count": np.zeros((2, 512, 1024))}
        sim = cluster.simulation("forecast", counting(reach=0), initial, retention=0)
        sim.run(49)
        state = sim.read(49)
        sim.run(50)
        eventually(lambda: sim.status()["oldest"] == 50)
        # Each node serves the commit until it has heard that.
        for node in cluster.nodes:
            stratus.connect(node.url, cluster.token, discover=False).open("forecast").cancel()
        with defect(stratus.ExpiredError, "teration 49"):
            assert state["count"][0, 0, 0] == 0
