"""`stratus restore` beside logs from before or after the backup."""

import re
import shutil
import subprocess
import sys

import pytest

import stratus
from cluster.cases import assert_same_bits, eventually, nudging
from cluster.voting import (
    CASE,
    commit_and_cut_power,
    complaint,
    copy_folder,
    declaration,
    put_back,
    start,
    voting,
)


def restore(node):
    command = [sys.executable, "-m", "stratus", "restore", "--name", "first", node.dir]
    return subprocess.run(command, capture_output=True, text=True)


def test_a_restore_is_refused_if_a_log_from_after_the_backup_is_left_in_the_folder(tmp_path):
    with stratus.LocalCluster(3, threads=1) as cluster:
        spare = cluster.add_node(cluster.nodes[1].machine)
        cluster.wait()
        copy_folder(spare, tmp_path / "backup")
        cluster.nodes[1].kill()
        eventually(lambda: spare in voting(cluster))
        spare.kill()
        shutil.copytree(tmp_path / "backup", spare.dir, dirs_exist_ok=True)
        refused = restore(spare)
        assert refused.returncode
        assert "from after the backup" in refused.stderr
        spare.wipe()
        shutil.copytree(tmp_path / "backup", spare.dir)
        assert restore(spare).returncode == 0


def stop_without_labels(cluster):
    for node in cluster.nodes:
        node.stop()
        (node.dir / "raft.label").unlink()


def test_a_later_log_is_also_found_in_a_folder_of_0_2_which_has_no_label(tmp_path):
    with stratus.LocalCluster(3, threads=1) as cluster:
        eventually(lambda: len(voting(cluster)) == 3)
        spare = cluster.add_node(cluster.nodes[1].machine)
        cluster.simulation("cycle", nudging(), CASE.initial).run(3)
        cluster.wait()
        stop_without_labels(cluster)
        for node in cluster.nodes:
            shutil.copytree(node.dir, tmp_path / str(node.index))
        start(cluster.nodes)
        cluster.wait()
        cluster.nodes[1].kill()
        eventually(lambda: spare in voting(cluster))
        cluster.open("cycle").delete()
        stop_without_labels(cluster)
        for node in cluster.nodes:
            shutil.copytree(tmp_path / str(node.index), node.dir, dirs_exist_ok=True)
        assert "from after the backup" in restore(spare).stderr

        put_back(spare, tmp_path / str(spare.index))
        for node in cluster.nodes:
            assert restore(node).returncode == 0
        start(cluster.nodes)
        cluster.wait()
        assert cluster.open("cycle").committed == 3


def move_vote(cluster, source, target):
    source.kill()
    eventually(lambda: target in voting(cluster) and len(voting(cluster)) == 3)
    source.start()
    cluster.wait()


def await_retirement(node):
    """Waits until the node has replaced its log by a marker. It abstains meanwhile."""
    eventually(lambda: "voter=None" in node.log.read_text())
    eventually(lambda: node.health() == 200)


def test_a_voter_that_came_and_went_after_a_backup_of_0_2_does_not_stall_its_restore(tmp_path):
    with stratus.LocalCluster(3, threads=1) as cluster:
        eventually(lambda: len(voting(cluster)) == 3)
        voter, spare = cluster.nodes[-1], cluster.add_node(cluster.nodes[-1].machine)
        before = cluster.simulation("cycle", nudging(), CASE.initial).run(3).load()
        cluster.wait()
        stop_without_labels(cluster)
        for node in cluster.nodes:
            shutil.copytree(node.dir, tmp_path / str(node.index))
        start(cluster.nodes)
        cluster.wait()
        move_vote(cluster, voter, spare)
        move_vote(cluster, spare, voter)
        await_retirement(spare)
        cluster.open("cycle").delete()
        stop_without_labels(cluster)
        for node in cluster.nodes:
            shutil.copytree(tmp_path / str(node.index), node.dir, dirs_exist_ok=True)
            assert restore(node).returncode == 0
        start(reversed(cluster.nodes))
        cluster.wait()
        assert_same_bits(cluster.open("cycle").read(3), before)


def test_a_retired_voter_in_a_backup_of_0_2_does_not_help_an_old_disk_to_lead(tmp_path):
    with stratus.LocalCluster(3, threads=1) as cluster:
        eventually(lambda: len(voting(cluster)) == 3)
        old, retired, lagging = cluster.nodes
        simulation = cluster.simulation("cycle", nudging(), CASE.initial)
        simulation.run(3)
        copy_folder(old, tmp_path / "old")
        newer = [cluster.add_node(lagging.machine)]
        lagging.kill()
        eventually(lambda: newer[0] in voting(cluster) and len(voting(cluster)) == 3)
        newer.append(cluster.add_node(retired.machine))
        move_vote(cluster, retired, newer[1])
        await_retirement(retired)
        simulation.run(6)
        for node in cluster.nodes:
            node.stop()
        put_back(old, tmp_path / "old")
        for node in cluster.nodes:
            put_back(node, node.dir.rename(cluster.dir / f"backup-{node.index}"))
            (node.dir / "raft.label").unlink()
            assert restore(node).returncode == 0
        start((old, retired, lagging))
        declaration(lagging, retired)

        start(newer)
        cluster.wait()
        assert cluster.open("cycle").committed == 6


@pytest.mark.filterwarnings("ignore:One machine cannot keep two copies")
@pytest.mark.parametrize("machines_in_copy", [1, 3])
def test_a_copy_from_before_a_restore_answers_nothing_until_it_is_emptied(
    machines_in_copy, tmp_path
):
    with stratus.LocalCluster(machines_in_copy, threads=1) as cluster:
        founder = cluster.nodes[0]
        copy_folder(founder, tmp_path / "copy")
        for _ in range(3 - machines_in_copy):
            cluster.add_node()
        cluster.wait()
        simulation, before = commit_and_cut_power(cluster)
        for node in cluster.nodes:
            assert restore(node).returncode == 0
        start(cluster.nodes)
        cluster.wait()
        put_back(founder, tmp_path / "copy")
        founder.start()
        cause = "has restarted as the only voter" if machines_in_copy == 1 else "waiting"
        eventually(lambda: re.search(f"{cause}.*belongs to another cluster", complaint(founder)))
        with (
            pytest.raises(stratus.UnavailableError),
            stratus.connect(founder.url, cluster.token, discover=False, timeout_s=2) as client,
        ):
            client.status()

        founder.wipe()
        founder.start()
        cluster.wait()
        assert_same_bits(simulation.read(), before)
