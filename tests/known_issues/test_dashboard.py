"""The dashboard shows the status, whose timings only the leader's memory holds."""

import stratus
from cluster.cases import Case, eventually, nudging
from known_issues.marks import defect, open_bug


@open_bug("other", "P190")
def test_the_times_of_a_cycle_outlast_its_leader():
    """A new leader has no timings, so a dashboard opened then cannot tell that a cycle is late."""
    with stratus.LocalCluster(3, threads=1) as cluster:
        cluster.simulation("timed", nudging(), Case().initial).run(5)
        leader = eventually(lambda: [it for it in cluster.status()["nodes"] if it["leader"]])[0]
        next(node for node in cluster.nodes if node.address == leader["address"]).kill()
        status = eventually(lambda: (now := cluster.status())["leader"] is not None and now)
        with defect():
            assert status["simulations"][0]["iterations"]
