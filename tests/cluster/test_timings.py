"""The status keeps a cycle's times through a cancellation, a `set_aside` and a new leader."""

import pytest

import stratus
from cluster.cases import Case, eventually, nudging

CASE = Case()


def shown(cluster, name):
    status = eventually(lambda: (now := cluster.status())["leader"] is not None and now)
    return next(it for it in status["simulations"] if it["name"] == name)


def times_s(cluster, name):
    return {it["iteration"]: it["duration_s"] for it in shown(cluster, name)["iterations"]}


def leader_first(cluster):
    (leader,) = eventually(lambda: [it for it in cluster.status()["nodes"] if it["leader"]])
    return sorted(cluster.nodes, key=lambda node: node.address != leader["address"])


@pytest.mark.parametrize("is_set_aside", [False, True])
def test_times_outlast_the_run_that_made_them(is_set_aside):
    with stratus.LocalCluster(2, threads=1) as cluster:
        (sim := cluster.simulation("timed", nudging(), CASE.initial)).run(5)
        before = times_s(cluster, "timed")
        if is_set_aside:
            sim.observe(CASE.batch(0) | {"t": [1e30] * 400}, id="bad")
            with pytest.raises(stratus.ModelError):
                sim.run(10)
            sim.set_aside("bad")
            assert before.items() <= times_s(cluster, "timed").items()
        else:
            sim.run(10**9, wait=False)
            sim.wait(6)
            sim.cancel()
        assert sim.committed in times_s(cluster, "timed")
        assert shown(cluster, "timed")["slowest"]
        assert any(block["cost"] for block in sim.blocks())


def test_the_times_of_a_cycle_outlast_its_leader():
    with stratus.LocalCluster(3, threads=1) as cluster:
        sim = cluster.simulation("timed", nudging(), CASE.initial)
        sim.run(10**9, wait=False)
        # Each node sees the run under way, and then a later commit.
        for node in cluster.nodes:
            own = stratus.connect(node.url, cluster.token, discover=False).open("timed")
            own.wait(own.committed + 20)
        sim.cancel()
        leader_first(cluster)[0].kill()
        assert sim.committed in times_s(cluster, "timed")
