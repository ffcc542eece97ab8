"""A local cluster's folder: its data is never deleted, and a copy never acts on the original."""

import json
import shutil

import pytest

import stratus
from cluster.cases import Case, nudging
from cluster.test_local_cluster import command


@pytest.fixture
def folder(tmp_path):
    """The folder of a stopped cluster, whose simulation `kept` is at commit 2."""
    with stratus.LocalCluster(3, tmp_path / "original", threads=1) as cluster:
        cluster.simulation("kept", nudging(), Case().initial).run(2)
    return cluster.dir


def test_node_folders_without_a_record_are_refused_and_kept(folder, monkeypatch):
    record = (folder / "nodes.json").read_bytes()
    (folder / "nodes.json").unlink()
    monkeypatch.setattr(stratus.local.node, "JOIN_TIMEOUT_S", 5)
    for _ in range(2):
        with pytest.raises(stratus.InvalidError, match=r"nodes\.json is missing"):
            stratus.LocalCluster(dir=folder)
    monkeypatch.undo()
    (folder / "nodes.json").write_bytes(record)
    with stratus.LocalCluster(dir=folder) as cluster:
        assert cluster.open("kept").committed == 2


def test_commits_from_a_first_start_that_was_interrupted_are_kept(folder):
    record = json.loads((folder / "nodes.json").read_text())
    (folder / "nodes.json").write_text(json.dumps(record | {"founded": False}))
    with stratus.LocalCluster(dir=folder) as cluster:
        assert cluster.open("kept").committed == 2


def test_a_copy_of_the_folder_does_not_act_on_the_running_original(folder, tmp_path):
    stopped = shutil.copytree(folder, tmp_path / "stopped")
    with stratus.LocalCluster(dir=folder) as original:
        running = tmp_path / "running"
        shutil.copytree(folder, running, ignore=shutil.ignore_patterns("nodes"))
        for copy in stopped, running:
            assert command("delete", "kept", "--yes", "--cluster", copy).returncode == 1
            assert "No local node" in command("down", "--dir", copy).stdout
            with pytest.raises(stratus.AccessError, match="which may be a copy"):
                stratus.connect(copy)
            with pytest.raises(stratus.LaunchError, match="is a copy of a cluster"):
                stratus.LocalCluster(dir=copy)
        assert original.open("kept").committed == 2
    with stratus.LocalCluster(dir=stopped) as cluster:
        assert cluster.open("kept").committed == 2


def test_what_the_launcher_writes_is_private_and_an_old_folder_becomes_so(folder):
    written = [folder / name for name in ("nodes.json", "nodes", "nodes/0", "logs", "logs/0.log")]
    assert not any(path.stat().st_mode & 0o077 for path in written)
    for path in written:
        path.chmod(0o755)
    stratus.LocalCluster(dir=folder).close()
    assert not any(path.stat().st_mode & 0o077 for path in written)


def test_a_local_cluster_is_founded_in_the_folder_that_its_arguments_give(tmp_path):
    def move(node):
        node.arguments += ["--dir", str(tmp_path / "disks" / str(node.index))]

    with stratus.LocalCluster(2, threads=1, configure=move) as cluster:
        assert len(cluster.status()["nodes"]) == 2
    assert (tmp_path / "disks" / "0" / "raft.redb").exists()


def test_a_node_that_cannot_write_that_it_has_drained_still_exits_with_0():
    with stratus.LocalCluster(4, threads=1) as cluster:
        node = cluster.nodes[3]
        (node.dir / "drained").mkdir()
        node.stop(drain=True)
        assert node.returncode == 0
        assert "do not start it again" in node.log.read_text()
