"""Open bugs in who votes, and in rescues."""

import stratus
from cluster.cases import eventually, nudging
from cluster.test_rescue import rescue
from cluster.voting import (
    CASE,
    complaint,
    cut_power,
    declaration,
    declare_lost,
    start,
    voting,
)
from known_issues.marks import defect, open_bug


def goes_on_unaided(cluster, node, advice="declare-lost"):
    """Whether `node` confirms a change before its health check has `advice`."""

    def outcome():
        try:
            with stratus.connect(node.url, cluster.token, discover=False, timeout_s=3) as client:
                client.open("cycle").cancel()
        except stratus.UnavailableError:
            return advice in complaint(node) and "waits"
        return "goes on"

    return eventually(outcome) == "goes on"


@open_bug("crash or hang", "P25, P42")
def test_racks_of_2_1_and_1_come_back_from_a_power_cut_without_one_machine():
    """After a power cut, racks of 2, 1 and 1 need `declare-lost` if one machine stays away."""
    with stratus.LocalCluster(4, racks=list("AABC"), threads=1) as cluster:
        cluster.simulation("cycle", nudging(), CASE.initial)
        cut_power(cluster.nodes)
        start(cluster.nodes[:3])
        has_gone_on = goes_on_unaided(cluster, cluster.nodes[2])
        with defect():
            assert has_gone_on


@open_bug("lost data", "P2, P21")
def test_a_rescue_keeps_the_commits_that_its_only_survivor_had_missed():
    """A rescue loses the commits and batches that only the destroyed voters had logged."""
    with stratus.LocalCluster(3, threads=1) as cluster:
        *destroyed, survivor = cluster.nodes
        simulation = cluster.simulation("cycle", nudging(), CASE.initial)
        simulation.run(3)
        eventually(lambda: cluster.status()["lacking_copies"] == 0)
        survivor.kill()
        simulation.observe(CASE.batch(0), id="missed")
        simulation.run(6)
        cut_power(destroyed)
        for node in destroyed:
            node.wipe()
        survivor.start()
        eventually(lambda: "1 of 3 voters answer" in complaint(survivor))
        rescue(cluster)
        start(destroyed)
        cluster.wait()
        rescued = cluster.open("cycle")
        left = rescued.committed, len(list(rescued.batches()))
        with defect():
            assert left == (6, 1)


def lose_a_small_rack_and_two_voters(cluster):
    """Stops two of the large rack's three voters at once, and returns them."""
    cluster.simulation("cycle", nudging(), CASE.initial)
    cluster.nodes[4].wipe()
    eventually(lambda: sum(node.running for node in voting(cluster)) == 4)
    cut_power(stopped := voting(cluster)[:2])
    return stopped


@open_bug("crash or hang", "P25, P44")
def test_racks_of_4_1_and_1_outlast_two_disks_after_a_small_rack_was_lost():
    """Until a destroyed small rack is removed, two more destroyed voters need a rescue."""
    with stratus.LocalCluster(6, racks=list("aaaabc"), threads=1) as cluster:
        *_, lost, outside = cluster.nodes
        for node in (gone := lose_a_small_rack_and_two_voters(cluster)):
            node.wipe()
        assert not declare_lost(cluster, outside, *declaration(outside, lost, *gone))
        has_gone_on = goes_on_unaided(cluster, outside, "refusing")
        with defect():
            assert has_gone_on


@open_bug("crash or hang", "P25, P28")
def test_racks_of_4_1_and_1_outlast_a_restart_beside_two_silent_voters():
    """With a small rack down, a voter that restarts just as another falls silent stops commits."""
    with stratus.LocalCluster(6, racks=list("aaaabc"), threads=1) as cluster:
        restarted, _ = lose_a_small_rack_and_two_voters(cluster)
        restarted.start()
        has_gone_on = goes_on_unaided(cluster, cluster.nodes[5])
        with defect():
            assert has_gone_on
