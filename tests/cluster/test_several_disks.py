"""A node may spread its records over several disks, and starts only with all of them."""

import shutil
from pathlib import Path

import pytest

import stratus
from power_cut import workload
from stratus.local.node import LocalNode


def second_disk(node: LocalNode) -> Path:
    return node.dir.with_name(f"{node.index}-second")


def add_disk(node: LocalNode) -> None:
    node.arguments += ["--data-dir", str(second_disk(node))]


def assert_refused(node: LocalNode, reason: str) -> None:
    with pytest.raises(stratus.Error, match=reason):
        node.start()


def test_a_data_disk_that_is_one_flush_old_is_refused(tmp_path: Path) -> None:
    with stratus.LocalCluster(2, tmp_path / "cluster", threads=1, configure=add_disk) as cluster:
        node = cluster.nodes[1]
        sim = cluster.simulation("forecast", workload.model, workload.initial_state())
        shutil.copy(second_disk(node) / "records", tmp_path / "copy")
        sim.observe(workload.batch("first"), id="first")
        node.stop()
        shutil.copy(tmp_path / "copy", second_disk(node) / "records")
        assert_refused(node, "is older than the others")


def test_a_missing_old_or_foreign_disk_is_refused_and_nothing_is_lost(tmp_path: Path) -> None:
    initial, batch = workload.initial_state(), workload.batch("first")
    with stratus.LocalCluster(4, tmp_path / "cluster", threads=4, configure=add_disk) as cluster:
        sim = cluster.simulation("forecast", workload.model, initial)
        ack = sim.observe(batch, id="first")
        node, old, right = cluster.nodes[3], tmp_path / "old", tmp_path / "right"
        disk = second_disk(node)
        shutil.copytree(disk, old)
        sim.run(10)
        node.kill()

        disk.rename(right)
        assert_refused(node, f"{disk}: it holds no part of this node's records")
        for wrong in (old, second_disk(cluster.nodes[0])):
            node.log.write_text("")
            shutil.copytree(wrong, disk, dirs_exist_ok=True)
            assert_refused(node, "is older than the others, or is another node's")
        node.arguments.clear()
        assert_refused(node, "spread over 2 disks")

        shutil.copytree(right, disk, dirs_exist_ok=True)
        add_disk(node)
        node.start()
        node.wait()
        assert "records=0" not in node.log.read_text().split("starting")[-1].splitlines()[0]
        sim.run(15)
        batches = [(ack.first_iteration, batch)]
        expected = stratus.reference(workload.model, initial, batches, until=15)
        assert (sim.read(15).t.values == expected.t.values).all()
