"""As many disks as are promised are destroyed, while other machines are down or in mid-drain."""

import contextlib
import re
import signal

import pytest

import stratus
from cluster.cases import assert_same_bits, eventually, nudging
from cluster.test_racks import SMALL, destroy
from cluster.voting import CASE, ask, complaint, cut_power, declare_lost, start, voting


def batch_named(id):
    return CASE.batch(sum(id.encode()))


def state_of(cluster, node):
    return next(it["status"] for it in cluster.status()["nodes"] if it["url"] == node.url)


def has_drained(node):
    return (node.dir / "drained").exists()


def kill_and_await(cluster, *nodes):
    for node in nodes:
        node.kill()
    eventually(lambda: all(state_of(cluster, node) == "down" for node in nodes))


def order_drain(cluster, node):
    ask(cluster, cluster.nodes[0], "POST", f"/v1/nodes/{node.id}/drain")


def offer(cluster, node, sent, id, timeout_s):
    """Sends a batch that the cluster may refuse, and records it if it is acknowledged."""
    with (
        contextlib.suppress(stratus.UnavailableError),
        stratus.connect(node.url, cluster.token, discover=False, timeout_s=timeout_s) as client,
    ):
        sent[id] = client.open("cycle").observe(batch_named(id), id=id)


def repair_and_run(cluster, simulation, sent):
    sent["second"] = simulation.observe(batch_named("second"), id="second")
    simulation.run(2)
    eventually(lambda: cluster.status()["lacking_copies"] == 0)


def one_is_killed_in_mid_drain(cluster, simulation, sent):
    order_drain(cluster, cluster.nodes[1])
    kill_and_await(cluster, cluster.nodes[1])
    repair_and_run(cluster, simulation, sent)
    return voting(cluster)[:2]


def one_is_off_and_one_is_killed_in_mid_drain(cluster, simulation, sent):
    *_, draining, off = cluster.nodes
    kill_and_await(cluster, off)
    eventually(lambda: cluster.status()["lacking_copies"] == 0)
    draining.signal(signal.SIGTERM)
    eventually(lambda: state_of(cluster, draining) == "draining", period_s=0.01)
    kill_and_await(cluster, draining)
    repair_and_run(cluster, simulation, sent)
    return cluster.nodes[:2]


def one_stalls_while_two_drain(cluster, _simulation, sent):
    first, second, stalled, *draining = cluster.nodes
    stalled.pause()
    eventually(lambda: state_of(cluster, stalled) != "up")
    for node in draining:
        order_drain(cluster, node)
    for number in range(8):
        offer(cluster, cluster.nodes[number % 2], sent, f"batch-{number}", 1)
    members = len(cluster.status()["nodes"])
    cut_power([first, second])
    for node in draining:
        node.kill()
    # Once a machine has left, the other four promise to survive only one lost disk.
    has_left = members < 5 or any(map(has_drained, draining))
    destroy(lost := [first] if has_left else [first, second])
    stalled.resume()
    return lost


def only_the_large_rack_runs(cluster, _simulation, sent):
    *large, off, draining = cluster.nodes
    order_drain(cluster, draining)
    kill_and_await(cluster, draining)
    eventually(lambda: cluster.status()["lacking_copies"] == 0)
    off.kill()
    offer(cluster, large[0], sent, "second", 15)
    return large


def the_other_thirds_stop_in_turn(cluster, _simulation, sent):
    for numbers in (4, 7), (5,), (8,):
        kill_and_await(cluster, *(cluster.nodes[it] for it in numbers))
    offer(cluster, cluster.nodes[3], sent, "second", 10)
    eventually(lambda: cluster.status()["lacking_copies"] == 0)
    return cluster.nodes[:3]


def can_read(cluster, node):
    try:
        with stratus.connect(node.url, cluster.token, discover=False, timeout_s=3) as client:
            return bool(client.simulations())
    except stratus.UnavailableError:
        return False


def recover(cluster, lost):
    """Starts every machine that has not left, and declares `lost` if a voter asks for that."""
    left = [node for node in cluster.nodes if has_drained(node)]
    start(node for node in cluster.nodes if node not in left)
    survivors = [node for node in cluster.nodes if node not in left + lost]
    addresses = {node.address for node in lost}

    def goes_on():
        for node in (it for it in survivors if it.running):
            # A node that was paused looks healthy for a moment, so only a read shows a leader.
            if not (said := complaint(node)) and can_read(cluster, node):
                return True
            missing = dict(re.findall(r"voter (\S+) at (\S+:\d+)", said))
            code = re.search(r"declare-lost URL (\w+) ", said)
            if code and set(missing.values()) <= addresses:
                declare_lost(cluster, node, code[1], *missing, gone=left)
        return False

    eventually(goes_on)


@pytest.mark.parametrize(
    ("machines", "racks", "history"),
    [
        (5, "AABBC", one_is_killed_in_mid_drain),
        (5, None, one_is_off_and_one_is_killed_in_mid_drain),
        (5, None, one_stalls_while_two_drain),
        (5, "AAABC", only_the_large_rack_runs),
        (9, None, the_other_thirds_stop_in_turn),
    ],
)
def test_nothing_is_lost_with_two_disks_or_a_rack(machines, racks, history):
    with stratus.LocalCluster(machines, racks=racks and list(racks), **SMALL) as cluster:
        simulation = cluster.simulation("cycle", nudging(), CASE.initial)
        sent = {"first": simulation.observe(batch_named("first"), id="first")}
        before = simulation.run(1).load()
        eventually(lambda: cluster.status()["lacking_copies"] == 0)
        destroy(lost := history(cluster, simulation, sent))
        recover(cluster, lost)
        members = {it["url"] for it in cluster.status()["nodes"]}
        assert not any(has_drained(node) and node.url in members for node in cluster.nodes)
        stored = sorted(simulation.batches(), key=lambda ack: ack.sequence)
        assert all(ack in stored for ack in sent.values())
        assert_same_bits(simulation.read(1), before)
        batches = [(ack.first_iteration, batch_named(ack.id)) for ack in stored]
        expected = stratus.reference(nudging(), CASE.initial, batches, until=4)
        assert_same_bits(simulation.run(4), expected)
