"""Any one rack can be lost, with labels and without."""

import signal
import tarfile

import pytest

import stratus
from cluster.cases import Case, assert_same_bits, eventually, nudging, observe, settle
from cluster.voting import (
    assert_unavailable,
    cut_power,
    declaration,
    declare_lost,
    goes_on_unaided,
    start,
    voting,
    wait_for_one_declaration,
)
from formats import contents, recording
from stratus.status import render

SMALL = {"threads": 1, "memory": "256MiB", "disk": "1GiB"}


def destroy(nodes):
    for node in nodes:
        node.pause()
    for node in nodes:
        node.wipe()


def kill_and_await(cluster, nodes):
    for node in nodes:
        node.kill()
    eventually(
        lambda: sum(it["status"] == "down" for it in cluster.status()["nodes"]) == len(nodes)
    )


def await_safety(cluster):
    eventually(lambda: cluster.status()["racks"]["can_lose_one"])


@pytest.mark.parametrize("racks", [3, None])
def test_a_run_goes_on_when_the_first_rack_is_destroyed(racks):
    case = Case()
    with stratus.LocalCluster(12, racks=racks, **SMALL) as cluster:
        sim = cluster.simulation("s", nudging(), case.initial)
        sent = [observe(sim, case.batch(number, 20), f"b{number}") for number in range(30)]
        sim.run(2)
        status = cluster.status()
        assert "Any one rack can be lost" in render(status)
        assert sum(node["voter"] for node in status["nodes"]) == (6 if racks else 7)
        destroy(cluster.nodes[:4])
        sent.append(observe(sim, case.batch(30), "late"))
        assert_same_bits(sim.run(5), case.expected(nudging(), sent, 5))


@pytest.mark.parametrize(("before", "after"), [(3, 9), (2, 5)])
def test_the_first_machines_can_be_destroyed_as_soon_as_the_new_ones_are_healthy(before, after):
    case = Case()
    with stratus.LocalCluster(before, **SMALL) as cluster:
        sim = cluster.simulation("s", nudging(), case.initial)
        sent = [observe(sim, case.batch(number, 20), f"b{number}") for number in range(30)]
        for _ in range(before, after):
            cluster.add_node()
        destroy(cluster.nodes[:before])
        assert_same_bits(sim.run(2), case.expected(nudging(), sent, 2))


def test_a_folder_keeps_its_racks_and_status_says_that_they_are_too_small(tmp_path):
    stratus.LocalCluster(4, tmp_path, racks=2, **SMALL).close()
    with stratus.LocalCluster(dir=tmp_path, **SMALL) as cluster:
        assert [node.rack for node in cluster.nodes] == ["rack-0", "rack-0", "rack-1", "rack-1"]
        assert "Racks: 2 labelled. A rack cannot be lost: " in render(cluster.status())


def test_labels_count_once_every_machine_has_one_and_then_no_node_joins_without():
    with stratus.LocalCluster(4, racks=[*"abc", None], **SMALL) as cluster:
        bare = cluster.nodes[3]
        warning = f"labels protect nothing until every machine has one, and {bare.machine} has none"
        assert warning in render(cluster.status())
        bare.kill()
        bare.rack = "d"
        bare.start()
        await_safety(cluster)
        with pytest.raises(stratus.LaunchError, match=r"no rack label.*--rack NAME"):
            cluster.add_node()
        with pytest.raises(stratus.LaunchError, match=r"another rack.*--machine NAME"):
            cluster.add_node(bare.machine, rack="a")
        assert sorted(node["rack"] for node in cluster.status()["nodes"]) == list("abcd")


@pytest.mark.parametrize("racks", [0, 4, 1.5, "abc", ["a", "b"]])
def test_racks_that_do_not_fit_the_nodes_are_refused(racks):
    with pytest.raises(stratus.InvalidError, match="`racks` is a number from 1 to 3"):
        stratus.LocalCluster(3, racks=racks)


@pytest.mark.parametrize(
    ("archive", "racks"),
    [("0.2.0.tar.xz", "aabb"), ("format-8.tar.xz", "aabb"), ("format-8.tar.xz", [*"aaa", None])],
)
def test_what_a_release_stored_in_one_rack_moves_to_new_ones(archive, racks, tmp_path):
    with tarfile.open(contents.FOLDER / archive) as file:
        file.extractall(tmp_path, filter="tar")
    with contents.local_cluster(tmp_path / "cluster") as cluster:
        old, (_, before) = list(cluster.nodes), recording.survey(cluster)
        for node in old:
            node.kill()
        for node in old:
            node.rack = "old"
            node.start()
        for rack in racks:
            cluster.add_node(rack=rack, witness=rack is None)
        cluster.wait()
        await_safety(cluster)
        destroy(old)
        _, after = recording.survey(cluster)
        assert before
        assert [key for key in before if before[key].tobytes() != after[key].tobytes()] == []


def test_a_voters_drain_ends_while_another_rack_is_down():
    with stratus.LocalCluster(8, racks=list("aaaabbcc"), **SMALL) as cluster:
        sim = cluster.simulation("s", nudging(), Case().initial)
        sim.run(3)
        leaving, down = cluster.nodes[4], cluster.nodes[6:]
        kill_and_await(cluster, down)
        leaving.signal(signal.SIGTERM)
        sim.run(60)
        eventually(lambda: not leaving.running)
        assert leaving.returncode == 0
        eventually(lambda: len(cluster.status()["nodes"]) == 7)
        leaving.wipe()
        assert_same_bits(sim.run(63), Case().expected(nudging(), [], 63))


def test_a_voters_drain_ends_on_racks_of_3_1_and_1_with_a_small_one_down():
    with stratus.LocalCluster(5, racks=list("aaabc"), **SMALL) as cluster:
        sim = cluster.simulation("s", nudging(), Case().initial)
        leaving = voting(cluster)[0]
        kill_and_await(cluster, cluster.nodes[3:4])
        leaving.signal(signal.SIGTERM)
        eventually(lambda: not leaving.running)
        assert leaving.returncode == 0
        sent = [observe(sim, Case().batch(0), "late")]
        assert_same_bits(sim.run(3), Case().expected(nudging(), sent, 3))


def test_racks_of_4_1_and_1_outlast_a_small_rack_then_a_voter_and_then_the_large_rack():
    case = Case()
    with stratus.LocalCluster(6, racks=list("aaaabc"), **SMALL) as cluster:
        *large, off, outside = cluster.nodes
        sim = cluster.simulation("s", nudging(), case.initial)
        kill_and_await(cluster, [off])
        eventually(lambda: len(voting(cluster)) == 4)
        voting(cluster)[0].kill()
        sent = [observe(sim, case.batch(0), "late")]
        sim.run(3)

        eventually(lambda: sum(it.running for it in voting(cluster)) == 4)
        trio = [it for it in large if it.running]
        outside.kill()
        assert_unavailable(cluster, trio[0])
        for node in large:
            node.wipe()
        wait_for_one_declaration(cluster, outside, *trio)
        assert_same_bits(sim.run(5), case.expected(nudging(), sent, 5))


@pytest.mark.parametrize(("racks", "off"), [("AABC", 1), ("AAABBC", 2), (None, 1)])
def test_the_status_says_beforehand_whether_a_power_cut_may_need_a_declaration(racks, off):
    with stratus.LocalCluster(
        len(racks or "four"), racks=racks and list(racks), **SMALL
    ) as cluster:
        case = Case()
        sim = cluster.simulation("cycle", nudging(), case.initial)
        acknowledged = sim.observe(case.batch(0), id="0")
        before = sim.run(3).load()
        settle(cluster)
        absent = "one machine stays" if off == 1 else "two machines stay"
        warning = f"waits for `stratus declare-lost` if {absent} off"
        said = render(cluster.status())
        assert warning in said if racks else "declare-lost" not in said
        cut_power(cluster.nodes)
        start(rest := cluster.nodes[:-off])
        if racks:
            declared = declaration(rest[-1], *(gone := cluster.nodes[-off:]))
            assert_unavailable(cluster, rest[-1])
            assert not declare_lost(cluster, rest[-1], *declared, gone=gone)
        assert sim.observe(case.batch(0), id="0") == acknowledged
        assert_same_bits(sim.read(), before)
        sim.run(4)


def lose_a_small_rack_and_two_voters(cluster):
    """Stops two of the large rack's three voters at once, and returns them."""
    cluster.simulation("cycle", nudging(), Case().initial)
    cluster.nodes[4].wipe()
    eventually(lambda: sum(node.running for node in voting(cluster)) == 4)
    cut_power(stopped := voting(cluster)[:2])
    return stopped


def test_racks_of_4_1_and_1_outlast_two_disks_after_a_small_rack_was_lost():
    with stratus.LocalCluster(6, racks=list("aaaabc"), threads=1) as cluster:
        *_, lost, outside = cluster.nodes
        for node in (gone := lose_a_small_rack_and_two_voters(cluster)):
            node.wipe()
        assert not declare_lost(
            cluster, outside, *declaration(outside, lost, *gone), gone=[lost, *gone]
        )
        assert goes_on_unaided(cluster, outside, "refusing")


def test_racks_of_4_1_and_1_outlast_a_restart_beside_two_silent_voters():
    with stratus.LocalCluster(6, racks=list("aaaabc"), threads=1) as cluster:
        restarted, _ = lose_a_small_rack_and_two_voters(cluster)
        restarted.start()
        cluster.open("cycle").cancel()
