"""One old copy of a folder loses nothing, however many other folders are empty or mislaid."""

import shutil
import subprocess
from pathlib import Path

import pytest

import stratus
from cluster.cases import assert_same_bits, eventually, nudging
from cluster.voting import (
    CASE,
    assert_unavailable,
    commit_and_cut_power,
    complaint,
    copy_folder,
    create_token_at,
    cut_power,
    declaration,
    declare_lost,
    put_back,
    start,
    voting,
    wait_for_one_declaration,
)
from stratus import binary
from stratus.folder import ClusterFolder, permit_founding
from stratus.launch.deployment import Deployment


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
        declaration(lagging, mislaid)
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
        declared = declaration(lagging, emptied)
        assert_unavailable(cluster, lagging)

        if grows:
            assert f"{newer[-1].machine} did not answer" in declare_lost(
                cluster, lagging, *declared
            )
        else:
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
        declaration(lagging, mislaid)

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


@pytest.mark.filterwarnings("ignore:One machine cannot keep two copies")
@pytest.mark.parametrize("founds_again", [False, True])
def test_the_founders_first_copy_and_an_empty_folder_make_no_second_cluster(founds_again, tmp_path):
    with stratus.LocalCluster(1, threads=1) as cluster:
        (founder,) = cluster.nodes
        copy_folder(founder, tmp_path / "alone")
        emptied, *others = [cluster.add_node() for _ in range(4)]
        cluster.wait()
        simulation, before = commit_and_cut_power(cluster)
        put_back(founder, tmp_path / "alone")
        emptied.wipe()
        if founds_again:
            subprocess.run([binary.path(), "found", founder.dir], check=True)
        start((founder, emptied))
        advice = "that would know do not answer" if founds_again else "run `stratus found`"
        eventually(lambda: advice in complaint(founder))
        for node in founder, emptied:
            assert_unavailable(cluster, node)
        assert founder.health() == emptied.health() == 503
        start(others)
        cluster.wait()
        assert_same_bits(simulation.read(3), before)


def found_again_with_one_seed(cluster, tmp_path, unaware):
    """Grows `cluster`, commits, and then starts only the founder's first copy and an empty node 1.

    The `unaware` nodes have also lost what their cluster folder recorded.
    """
    (founder,) = cluster.nodes
    copy_folder(founder, tmp_path / "alone")
    (tmp_path / "cluster").mkdir(0o700)
    for file in filter(Path.is_file, cluster.dir.iterdir()):
        shutil.copy(file, tmp_path / "cluster")
    emptied, *_ = [cluster.add_node() for _ in range(4)]
    cluster.wait()
    committed = commit_and_cut_power(cluster)
    put_back(founder, tmp_path / "alone")
    emptied.wipe()
    subprocess.run([binary.path(), "found", founder.dir], check=True)
    founder.arguments += ["--join", emptied.address]
    for index in unaware:
        cluster.nodes[index].arguments += ["--cluster", tmp_path / "cluster"]
    start((founder, emptied))
    return committed


@pytest.mark.filterwarnings("ignore:One machine cannot keep two copies")
@pytest.mark.parametrize("unaware", [0, 1], ids=["founder", "seed"])
def test_founding_again_with_one_seed_makes_no_second_cluster(unaware, tmp_path):
    with stratus.LocalCluster(1, threads=1) as cluster:
        simulation, before = found_again_with_one_seed(cluster, tmp_path, [unaware])
        founder, emptied, *others = cluster.nodes
        eventually(lambda: "two copies" in complaint(founder) or founder.health() == 200)
        for node in emptied, founder:
            assert_unavailable(cluster, node)
        start(others)
        eventually(lambda: not founder.running)
        wait_for_one_declaration(cluster, others[0], founder, emptied)
        assert_same_bits(simulation.read(3), before)


@pytest.mark.filterwarnings("ignore:One machine cannot keep two copies")
def test_founding_again_on_the_founders_first_copy_erases_nothing_and_it_is_refilled(tmp_path):
    with stratus.LocalCluster(1, threads=1) as cluster:
        (founder,) = cluster.nodes
        copy_folder(founder, tmp_path / "alone")
        others = [cluster.add_node() for _ in range(2)]
        cluster.wait()
        simulation, before = commit_and_cut_power(cluster)
        founder.wipe()
        shutil.copytree(tmp_path / "alone", founder.dir)
        permit_founding(founder.dir)
        founder.start()
        eventually(lambda: "may be an old copy" in complaint(founder))
        with (
            pytest.raises(stratus.UnavailableError, match="may be an old copy"),
            stratus.connect(founder.url, cluster.token, discover=False, timeout_s=2) as client,
        ):
            client.open("cycle")
        start(others)
        eventually(lambda: not founder.running)
        assert "is an old copy" in founder.log.read_text()
        wait_for_one_declaration(cluster, others[0], founder)
        assert_same_bits(simulation.read(3), before)


@pytest.mark.filterwarnings("ignore:One machine cannot keep two copies")
@pytest.mark.parametrize("was_recorded", [False, True])
def test_a_founder_that_restarts_alone_answers_nothing_until_a_second_machine_joins(
    was_recorded, tmp_path
):
    stratus.LocalCluster(1, tmp_path, threads=1).close()
    folder = ClusterFolder(tmp_path)
    folder.write(folder.read() | {"founded": was_recorded})
    with stratus.LocalCluster(1, tmp_path, threads=1) as cluster:
        eventually(lambda: "has restarted as the only voter" in complaint(cluster.nodes[0]))
        assert Deployment(tmp_path)._has_founder()
        cluster.add_node()
        cluster.wait()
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
