"""Open bugs in who votes, and in founding."""

import signal

import stratus
from cluster.cases import eventually, nudging
from cluster.voting import (
    CASE,
    complaint,
    cut_power,
    start,
    voting,
)
from known_issues.marks import defect, open_bug


def goes_on_unaided(cluster, node):
    """Whether `node` confirms a change before it asks for `stratus declare-lost`."""

    def outcome():
        try:
            with stratus.connect(node.url, cluster.token, discover=False, timeout_s=3) as client:
                client.open("cycle").cancel()
        except stratus.UnavailableError:
            return "declare-lost" in complaint(node) and "waits"
        return "goes on"

    return eventually(outcome) == "goes on"


@open_bug("crash or hang", "P25, P28")
def test_racks_of_4_1_and_1_survive_a_failure_after_a_small_rack_was_lost():
    """Racks of 4, 1 and 1 never replace a small rack's voter, so one more failure stops commits."""
    with stratus.LocalCluster(6, racks=list("AAAABC"), threads=1) as cluster:
        *_, lost, other = cluster.nodes
        cluster.simulation("cycle", nudging(), CASE.initial)
        lost.kill()
        eventually(lambda: any(it["status"] == "down" for it in cluster.status()["nodes"]))
        eventually(lambda: cluster.status()["lacking_copies"] == 0)
        voting(cluster)[0].kill()
        has_gone_on = goes_on_unaided(cluster, other)
        with defect():
            assert has_gone_on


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


def kill_and_await(cluster, nodes):
    for node in nodes:
        node.kill()
    eventually(
        lambda: sum(it["status"] == "down" for it in cluster.status()["nodes"]) == len(nodes)
    )


@open_bug("crash or hang", "P51")
def test_a_voters_drain_ends_or_stops_on_racks_of_3_1_and_1_with_a_small_one_down():
    """On racks of 3, 1 and 1 with a small rack down, a voter's drain neither ends nor stops."""
    with stratus.LocalCluster(5, racks=list("aaabc"), threads=1) as cluster:
        cluster.simulation("cycle", nudging(), CASE.initial)
        eventually(lambda: len(voting(cluster)) == 4)
        kill_and_await(cluster, cluster.nodes[3:4])
        (leaving := voting(cluster)[0]).signal(signal.SIGTERM)
        with defect():
            eventually(lambda: not leaving.running, timeout_s=110)


@open_bug("crash or hang", "P28")
def test_batches_go_on_after_a_drain_beside_two_down_machines_of_five():
    """A drain beside two down machines of five ends, and batches then wait for a third machine."""
    with stratus.LocalCluster(5, threads=1) as cluster:
        cluster.simulation("cycle", nudging(), CASE.initial)
        eventually(lambda: len(voting(cluster)) == 5)
        kill_and_await(cluster, cluster.nodes[3:])
        cluster.nodes[2].signal(signal.SIGTERM)
        eventually(lambda: not cluster.nodes[2].running)
        with stratus.connect(cluster.dir, timeout_s=10) as client, defect(stratus.UnavailableError):
            client.open("cycle").observe(CASE.batch(0, 20))
