"""One old copy of a folder loses nothing, however many other folders are empty or mislaid."""

import shutil
import subprocess

import pytest

import stratus
from cluster.cases import assert_same_bits, eventually, nudging
from cluster.voting import (
    CASE,
    ask,
    assert_unavailable,
    await_frontier,
    commit_and_cut_power,
    complaint,
    copy_cluster_folder,
    copy_folder,
    create_token_at,
    cut_power,
    declaration,
    put_back,
    start,
    voting,
    wait_for_one_declaration,
    waits_for,
)
from stratus import binary
from stratus.folder import ClusterFolder


def test_a_pair_confirms_no_change_while_one_node_runs_on_a_mistaken_folder(tmp_path):
    with stratus.LocalCluster(2, threads=1) as cluster:
        survivor, partner = cluster.nodes
        copy_folder(survivor, tmp_path / "old")
        cluster.create_token("kept")
        partner.kill()
        shutil.move(partner.dir, tmp_path / "own")
        partner.start()
        declaration(survivor, partner)
        for node in cluster.nodes:
            assert_unavailable(cluster, node)

        put_back(partner, tmp_path / "own")
        put_back(survivor, tmp_path / "old")
        start(cluster.nodes)
        cluster.wait()
        assert "kept" in [token["name"] for token in cluster.tokens()]


def test_a_copied_folder_waits_for_a_voter_that_runs_on_an_empty_one(tmp_path):
    with stratus.LocalCluster(3, threads=1) as cluster:
        simulation = cluster.simulation("cycle", nudging(), CASE.initial)
        eventually(lambda: sum(node["voter"] for node in cluster.status()["nodes"]) == 3)
        old, lagging, mislaid = cluster.nodes
        copy_folder(old, tmp_path / "old")
        lagging.kill()
        before = simulation.run(3).load()
        mislaid.kill()
        put_back(old, tmp_path / "old")
        own = mislaid.dir.rename(cluster.dir / "own")
        start(cluster.nodes)
        eventually(lambda: mislaid.health() == 503)
        waits_for(lagging, mislaid)
        with (
            pytest.raises(stratus.UnavailableError),
            stratus.connect(lagging.url, cluster.token, discover=False, timeout_s=5) as client,
        ):
            client.open("cycle")

        mislaid.wipe()
        own.rename(mislaid.dir)
        mislaid.start()
        cluster.wait()
        assert simulation.committed == 3
        assert_same_bits(simulation.read(3), before)


def copy_in_place(node, copy):
    """Gives the files their earlier bytes and keeps their inodes, as a disk's snapshot does."""
    shutil.copytree(copy, node.dir, dirs_exist_ok=True)


def overwrite_the_log(node, copy):
    (node.dir / "raft.redb").write_bytes((copy / "raft.redb").read_bytes())


def return_to_the_original(node, original):
    node.wipe()
    original.rename(node.dir)


@pytest.mark.parametrize(
    ("grows", "roll_back"),
    [
        (False, put_back),
        (False, copy_in_place),
        (False, overwrite_the_log),
        (False, return_to_the_original),
        (True, put_back),
        (True, copy_in_place),
    ],
)
def test_a_copy_and_an_empty_folder_forget_no_commit_after_every_node_has_restarted(
    grows, roll_back
):
    with stratus.LocalCluster(3, threads=1) as cluster:
        simulation = cluster.simulation("cycle", nudging(), CASE.initial)
        old, emptied, lagging = cluster.nodes
        simulation.run(3)
        if roll_back is return_to_the_original:
            old.kill()
            put_back(old, old.dir.rename(cluster.dir / "old"))
            old.start()
            cluster.wait()
        else:
            copy_folder(old, cluster.dir / "old")
        lagging.kill()
        newer = [cluster.add_node() for _ in range(3 if grows else 0)]
        eventually(lambda: len(voting(cluster)) == (5 if grows else 2))
        before = simulation.run(6).load()
        cut_power(cluster.nodes)
        roll_back(old, cluster.dir / "old")
        own = emptied.dir.rename(cluster.dir / "own")
        start([old, emptied, lagging])
        waits_for(lagging, emptied)
        assert_unavailable(cluster, lagging)

        if not grows:
            put_back(emptied, own)
        start(newer or [emptied])
        cluster.wait()
        assert simulation.committed == 6
        assert_same_bits(simulation.read(6), before)


def test_an_old_copy_does_not_go_on_with_a_lagging_voter_that_was_moved_by_copying(tmp_path):
    with stratus.LocalCluster(3, threads=1) as cluster:
        eventually(lambda: len(voting(cluster)) == 3)
        old, emptied, lagging = cluster.nodes
        copy_folder(old, tmp_path / "old")
        lagging.kill()
        put_back(lagging, lagging.dir.rename(cluster.dir / "moved"))
        newer = [cluster.add_node() for _ in range(3)]
        eventually(lambda: len(voting(cluster)) == 5)
        create_token_at(cluster, old, "kept")
        for node in cluster.nodes:
            node.kill()
        put_back(old, tmp_path / "old")
        emptied.wipe()
        start((old, emptied, lagging))
        eventually(lambda: lagging.health() == 200 or "declare-lost" in complaint(lagging))

        start(newer)
        with stratus.connect(lagging.url, cluster.token, discover=False) as client:
            assert "kept" in [token["name"] for token in client.tokens()]


def test_a_voter_that_began_as_a_copy_waits_beside_a_later_copy_and_an_empty_folder(tmp_path):
    with stratus.LocalCluster(3, threads=1) as cluster:
        eventually(lambda: len(voting(cluster)) == 3)
        simulation, _ = commit_and_cut_power(cluster)
        for node in cluster.nodes:
            put_back(node, node.dir.rename(cluster.dir / f"moved-{node.index}"))
        start(cluster.nodes)
        cluster.wait()
        eventually(lambda: len(voting(cluster)) == 3)
        old, mislaid, lagging = cluster.nodes
        copy_folder(old, tmp_path / "old")
        lagging.pause()
        before = simulation.run(6).load()
        mislaid.kill()
        put_back(old, tmp_path / "old")
        own = mislaid.dir.rename(cluster.dir / "own")
        start((old, mislaid))
        lagging.resume()
        waits_for(lagging, mislaid)

        put_back(mislaid, own)
        mislaid.start()
        cluster.wait()
        assert simulation.committed == 6
        assert_same_bits(simulation.read(6), before)


@pytest.mark.parametrize("nodes", [3, 4])
def test_an_old_disk_and_swapped_addresses_lose_no_commit(nodes, tmp_path):
    with stratus.LocalCluster(nodes, machines=3, threads=1) as cluster:
        simulation = cluster.simulation("swapped", nudging(), CASE.initial)
        eventually(lambda: sum(node["voter"] for node in cluster.status()["nodes"]) == 3)
        roles = {n["address"]: (not n["leader"], not n["voter"]) for n in cluster.status()["nodes"]}
        leader, old, lagging, *others = sorted(cluster.nodes, key=lambda node: roles[node.address])
        old.pause()
        shutil.copytree(old.dir, tmp_path / "old", ignore=shutil.ignore_patterns("*.new"))
        old.resume()
        lagging.kill()
        simulation.observe(CASE.batch(0), id="0")
        before = simulation.run(3).load()
        for node in cluster.nodes:
            node.kill()
        old.wipe()
        (tmp_path / "old").rename(old.dir)
        taker = others[0] if others else old
        leader.port, taker.port = taker.port, leader.port
        start((old, lagging, *others))
        eventually(lambda: "waiting" in complaint(lagging) or lagging.health() == 200)
        leader.start()
        assert simulation.committed == 3
        assert_same_bits(simulation.read(3), before)


def start_the_founders_first_copy(cluster, tmp_path, *, founds_again, unaware=()):
    """Grows `cluster`, commits, and then starts only the founder's first copy and an empty node 1.

    The `unaware` nodes have also lost `members/` of their cluster folder.
    """
    (founder,) = cluster.nodes
    copy_folder(founder, tmp_path / "alone")
    own = copy_cluster_folder(cluster, tmp_path / "cluster")
    emptied, *_ = [cluster.add_node() for _ in range(4)]
    cluster.wait()
    await_frontier(cluster, founder)
    committed = commit_and_cut_power(cluster)
    put_back(founder, tmp_path / "alone")
    emptied.wipe()
    if founds_again:
        subprocess.run([binary.path(), "found", founder.dir], check=True)
    founder.arguments += ["--join", emptied.address]
    for index in unaware:
        cluster.nodes[index].arguments += ["--cluster", own]
    start((emptied, founder))
    return committed


@pytest.mark.filterwarnings("ignore:One machine cannot keep two copies")
@pytest.mark.parametrize(
    ("founds_again", "unaware"), [(False, [0, 1]), (True, []), (True, [0]), (True, [1])]
)
def test_the_founders_first_copy_and_an_empty_folder_make_no_second_cluster(
    founds_again, unaware, tmp_path
):
    with stratus.LocalCluster(1, threads=1) as cluster:
        simulation, before = start_the_founders_first_copy(
            cluster, tmp_path, founds_again=founds_again, unaware=unaware
        )
        founder, emptied, *others = cluster.nodes
        eventually(lambda: "the only voter" in complaint(founder) or founder.health() == 200)
        for node in founder, emptied:
            assert_unavailable(cluster, node)
        assert founder.health() == emptied.health() == 503
        start(others)
        # The founder's copy has its voter's id, so four of the five voters answer.
        cluster.wait()
        assert_same_bits(simulation.read(3), before)


def cluster_id(cluster, node):
    return ask(cluster, node, "GET", "/v1/lost-voters")["cluster"]


@pytest.mark.filterwarnings("ignore:One machine cannot keep two copies")
def test_founding_again_with_no_record_makes_another_cluster_and_harms_none(tmp_path):
    with stratus.LocalCluster(1, threads=1) as cluster:
        simulation, before = start_the_founders_first_copy(
            cluster, tmp_path, founds_again=True, unaware=[0, 1]
        )
        founder, emptied, *others = cluster.nodes
        emptied.wait()
        start(others)
        assert cluster_id(cluster, founder) != cluster_id(cluster, others[0])
        eventually(lambda: "belongs to another cluster" in complaint(others[0]))
        for node in founder, emptied:
            node.wipe()
        founder.arguments.clear()
        wait_for_one_declaration(cluster, others[0], founder, emptied)
        assert_same_bits(simulation.read(3), before)


@pytest.mark.filterwarnings("ignore:One machine cannot keep two copies")
@pytest.mark.parametrize("was_recorded", [False, True])
def test_a_founder_that_restarts_alone_has_confirmed_nothing_and_makes_a_new_cluster(
    was_recorded, tmp_path
):
    stratus.LocalCluster(1, tmp_path, threads=1).close()
    folder = ClusterFolder(tmp_path)
    folder.write(folder.read() | {"founded": was_recorded})
    with stratus.LocalCluster(1, tmp_path, threads=1) as cluster:
        (founder,) = cluster.nodes
        # A node of the same machine takes the cluster's id, and gets no vote.
        follower = cluster.add_node(founder.machine)
        assert_unavailable(cluster, follower)
        abandoned = cluster_id(cluster, founder)
        founder.kill()
        founder.start()
        cluster.add_node()
        assert cluster_id(cluster, follower) == cluster_id(cluster, founder) != abandoned
        cluster.simulation("cycle", nudging(), CASE.initial).run(1)


@pytest.mark.filterwarnings("ignore:One machine cannot keep two copies")
def test_a_permission_that_a_rollback_in_place_brings_back_founds_no_cluster(tmp_path):
    with stratus.LocalCluster(1, threads=1) as cluster:
        (founder,) = cluster.nodes
        founder.wipe()
        subprocess.run([binary.path(), "found", founder.dir], check=True)
        # A link keeps the very file, as a snapshot of its file system does.
        (tmp_path / "snapshot").hardlink_to(founder.dir / "may-found")
        founder.start()
        founder.wait()
        founder.wipe()
        founder.dir.mkdir(exist_ok=True)
        (tmp_path / "snapshot").rename(founder.dir / "may-found")
        founder.start()
        eventually(lambda: "rolled back" in founder.log.read_text() or founder.health() == 200)
        assert not (founder.dir / "raft.redb").exists()


def test_an_image_with_the_permission_to_found_and_an_empty_folder_make_no_cluster(tmp_path):
    subprocess.run([binary.path(), "found", tmp_path / "image"], check=True)
    with stratus.LocalCluster(5, threads=1) as cluster:
        founder, emptied, other, *_ = cluster.nodes
        simulation, before = commit_and_cut_power(cluster)
        put_back(founder, tmp_path / "image")
        emptied.wipe()
        start((founder, emptied))
        assert_unavailable(cluster, founder)
        wait_for_one_declaration(cluster, other, founder, emptied)
        assert_same_bits(simulation.read(3), before)
        with stratus.connect(founder.url, cluster.token, discover=False) as client:
            assert_same_bits(client.open("cycle").read(), before)


def test_a_copy_from_before_the_founders_first_start_founds_no_cluster(tmp_path):
    subprocess.run([binary.path(), "found", tmp_path / "image"], check=True)
    with stratus.LocalCluster(4, threads=1) as cluster:
        founder, *others = cluster.nodes
        simulation, before = commit_and_cut_power(cluster)
        put_back(founder, tmp_path / "image")
        founder.start()
        eventually(lambda: "this folder has been copied" in founder.log.read_text())
        start(others)
        cluster.wait()
        assert_same_bits(simulation.read(3), before)
