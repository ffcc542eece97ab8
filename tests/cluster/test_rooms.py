"""Two machine rooms, with a witness and without."""

import pytest

import stratus
from cluster.cases import Case, assert_same_bits, eventually, nudging, observe
from cluster.test_racks import SMALL, await_safety, destroy
from cluster.test_rescue import rescue
from cluster.voting import declaration, declare_lost, start
from stratus.status import render

CASE = Case()


def room(cluster, label):
    return [node for node in cluster.nodes if node.rack == label]


def with_batches(cluster):
    sim = cluster.simulation("s", nudging(), CASE.initial)
    return sim, [observe(sim, CASE.batch(number, 20), f"b{number}") for number in range(12)]


def test_with_a_witness_each_room_can_be_destroyed_in_turn():
    with stratus.LocalCluster(6, racks=2, witness=True, **SMALL) as cluster:
        sim, sent = with_batches(cluster)
        for label, until in [("rack-0", 20), ("rack-1", 40)]:
            await_safety(cluster)
            said = render(cluster.status())
            assert "2 labelled; a witness on simulated-witness. Any one rack can be lost" in said
            sim.run(until, wait=False)
            destroy(lost := room(cluster, label))
            sim.wait(until)
            sent.append(observe(sim, CASE.batch(until), f"without {label}"))
            assert_same_bits(sim.run(until + 2), CASE.expected(nudging(), sent, until + 2))
            assert not cluster.status()["racks"]["can_lose_one"]
            eventually(lambda: "would take the only copies" in render(cluster.status()))
            assert "stratus rescue" not in render(cluster.status())
            start(lost)
            cluster.wait()
        (witness,) = (node for node in cluster.status()["nodes"] if node["witness"])
        assert witness["counters"]["steps"] == witness["counters"]["stored_bytes"] == 0


def test_without_a_witness_the_status_says_which_loss_needs_a_rescue_and_that_loses_nothing():
    with stratus.LocalCluster(8, racks=2, **SMALL) as cluster:
        sim, sent = with_batches(cluster)
        sim.run(3)
        status = cluster.status()
        needs = {it["command"]: it["rack"] for it in status["racks"]["rooms"]}
        assert f"The loss of rack {needs[None]} needs no command" in render(status)
        assert f"rack {needs['stratus rescue']} needs `stratus rescue`" in render(status)
        sent.append(observe(sim, CASE.batch(12), "last"))
        destroy(room(cluster, needs["stratus rescue"]))
        report, _ = rescue(cluster)
        assert "s: the newest commit is 3, and 13 batches" in report
        assert "LOST" not in report
        assert_same_bits(cluster.open("s").run(5), CASE.expected(nudging(), sent, 5))


def test_rooms_with_equal_votes_need_one_declaration():
    with stratus.LocalCluster(6, racks=2, **SMALL) as cluster:
        sim, sent = with_batches(cluster)
        assert render(cluster.status()).count("needs `stratus declare-lost`") == 2
        destroy(gone := room(cluster, "rack-0"))
        left = cluster.nodes[-1]
        assert not declare_lost(cluster, left, *declaration(left, *gone), gone=gone)
        assert_same_bits(sim.run(3), CASE.expected(nudging(), sent, 3))


def test_a_witness_serves_no_data_and_comes_back_with_its_folder(tmp_path):
    stratus.LocalCluster(2, tmp_path, witness=True, **SMALL).close()
    with stratus.LocalCluster(dir=tmp_path, **SMALL) as cluster:
        assert [node.witness for node in cluster.nodes] == [False, False, True]
        witness, (sim, sent) = cluster.nodes[2], with_batches(cluster)
        login = {"where": witness.url, "token": tmp_path / "token", "ca": tmp_path / "ca.pem"}
        with (
            stratus.connect(**login, discover=False, timeout_s=1) as only_witness,
            pytest.raises(stratus.UnavailableError, match="this node is a witness"),
        ):
            only_witness.open("s")
        with stratus.connect(**login) as through_witness:
            assert_same_bits(through_witness.open("s").run(2), CASE.expected(nudging(), sent, 2))
        witness.stop(drain=True)
        eventually(lambda: len(cluster.status()["nodes"]) == 2)
        sim.run(3)


def test_a_node_does_not_change_its_role_by_a_restart():
    with stratus.LocalCluster(3, **SMALL) as cluster:
        with_batches(cluster)
        node = cluster.nodes[2]
        node.kill()
        node.witness = True
        with pytest.raises(stratus.LaunchError, match="holds a node's data"):
            node.start()
        with pytest.raises(stratus.LaunchError, match="enrolled in the other role"):
            cluster.add_node(cluster.nodes[0].machine, witness=True)
