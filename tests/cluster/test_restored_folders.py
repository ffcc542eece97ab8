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
    assert_unavailable,
    commit_and_cut_power,
    complaint,
    copy_folder,
    cut_power,
    put_back,
    start,
    voting,
)


def restore(node, backup=None):
    """Restores a backup, by default one that is made now."""
    backup = backup or node.dir.rename(node.dir.parent.with_name(f"backup-{node.index}"))
    command = [sys.executable, "-m", "stratus", "restore", "--name", "first"]
    return subprocess.run([*command, "--from", backup, node.dir], capture_output=True, text=True)


def test_a_restore_needs_empty_folders_and_undoes_a_deletion_after_a_change_of_voters(tmp_path):
    with stratus.LocalCluster(3, threads=1) as cluster:
        spare = cluster.add_node(cluster.nodes[1].machine)
        before = cluster.simulation("cycle", nudging(), CASE.initial).run(3).load()
        cluster.wait()
        for node in cluster.nodes:
            node.stop()
        for node in cluster.nodes:
            shutil.copytree(node.dir, tmp_path / str(node.index))
        start(cluster.nodes)
        cluster.wait()
        cluster.nodes[1].kill()
        eventually(lambda: spare in voting(cluster))
        cluster.open("cycle").delete()
        for node in cluster.nodes:
            node.stop()
        for node in cluster.nodes:
            assert "is not empty" in restore(node, tmp_path / str(node.index)).stderr
            node.wipe()
            assert restore(node, tmp_path / str(node.index)).returncode == 0
        start(reversed(cluster.nodes))
        cluster.wait()
        assert_same_bits(cluster.open("cycle").read(3), before)


def test_no_node_starts_on_a_restore_that_did_not_finish(tmp_path):
    with stratus.LocalCluster(2, threads=1) as cluster:
        (node := cluster.nodes[0]).stop()
        backup = shutil.move(node.dir, tmp_path / "backup")
        (backup / "unreadable").symlink_to("missing")
        assert restore(node, backup).returncode
        with pytest.raises(stratus.LaunchError, match="two clusters"):
            node.start()


def test_no_node_starts_on_a_restore_that_made_only_its_first_file(tmp_path):
    with stratus.LocalCluster(2, threads=1) as cluster:
        (node := cluster.nodes[0]).stop()
        backup = shutil.move(node.dir, tmp_path / "backup")
        assert restore(node, backup).returncode == 0
        later_files = list(node.dir.iterdir())
        node.wipe()
        (backup / "unreadable").symlink_to("missing")
        assert restore(node, backup).returncode
        for file in later_files:
            file.unlink(missing_ok=True)
        with pytest.raises(stratus.LaunchError, match="unfinished restore"):
            node.start()


def move_vote(cluster, source, target):
    source.kill()
    eventually(lambda: target in voting(cluster) and len(voting(cluster)) == 3)
    source.start()
    cluster.wait()


def await_retirement(node):
    """Waits until the node has replaced its log by a marker. It abstains meanwhile."""
    eventually(lambda: "voter=None" in node.log.read_text())
    eventually(lambda: node.health() == 200)


def test_a_former_voters_old_copy_is_retired_although_it_names_none_of_the_voters(tmp_path):
    with stratus.LocalCluster(3, threads=1) as cluster:
        first = list(cluster.nodes)
        copy_folder(old := first[1], tmp_path / "old")
        for node in first:
            move_vote(cluster, node, cluster.add_node(node.machine))
            await_retirement(node)
        cut_power(cluster.nodes)
        put_back(old, tmp_path / "old")
        old.arguments += ["--join", first[0].address]
        retirements = old.log.read_text().count("voter=None")
        start(cluster.nodes)
        eventually(lambda: old.log.read_text().count("voter=None") > retirements)


def test_a_retired_voter_in_a_backup_does_not_help_an_old_disk_to_lead(tmp_path):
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
            assert restore(node).returncode == 0
        start((old, retired, lagging))
        for node in old, retired, lagging:
            assert_unavailable(cluster, node)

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
        cause = "only voter" if machines_in_copy == 1 else "waiting"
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
