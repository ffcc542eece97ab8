"""Disks that are slow to read, and files that may not grow."""

import shutil
import subprocess
import urllib.error
import urllib.request

import numpy as np
import pytest

import stratus
from cluster.cases import eventually

# Holds the reads that a node makes once it has started, for as long as a file exists.
HOLD_READS = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int fd, void *buffer, size_t size, off64_t at) {
    char thread[16] = "";
    prctl(PR_GET_NAME, thread);
    while (!strncmp(thread, "read", 4) && !access(getenv("HOLD_IF"), F_OK)) usleep(20000);
    return syscall(SYS_pread64, fd, buffer, size, at);
}
"""

counting = stratus.Model(state={"n": "i8"}, transition={"c": stratus.Sum(quantum=1)})


@counting.trigger
def count(obs, state, emit):
    emit(int(obs.x), c=1)


@counting.aggregate
def add(cell, total):
    cell.n += int(total.c)


def health(node):
    """The body of the node's answer, unless that is 200."""
    try:
        urllib.request.urlopen(node.url + "/v1/health", timeout=5, context=node._home.trust).close()
    except urllib.error.HTTPError as error:
        return error.read().decode()
    except OSError as error:
        return str(error)
    return ""


def holding_reads(tmp_path):
    """A file that holds a node's reads while it exists, and the function that sets up the node."""
    shim, flag = tmp_path / "shim.so", tmp_path / "hold"
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim]
    subprocess.run(command, input=HOLD_READS.encode(), check=True)

    def configure(node):
        node.environment |= {"LD_PRELOAD": str(shim), "HOLD_IF": str(flag)}

    return flag, configure


def test_an_idle_node_whose_reads_hang_takes_no_work(tmp_path):
    flag, hold = holding_reads(tmp_path)

    def configure(node):
        if node.index == 2:
            hold(node)

    def states():
        return sorted(node["status"] for node in cluster.status()["nodes"])

    with stratus.LocalCluster(3, tmp_path / "cluster", threads=1, configure=configure) as cluster:
        cluster.simulation("kept", counting, {"n": 5}, shape=(10,))
        flag.touch()
        try:
            eventually(
                lambda: "a read of the disk does not end" in cluster.nodes[2].log.read_text()
            )
            eventually(lambda: states() != ["up"] * 3)
        finally:
            flag.unlink()
        eventually(lambda: states() == ["up"] * 3)


def test_a_node_is_not_healthy_until_it_has_verified_all_its_records(tmp_path):
    flag, configure = holding_reads(tmp_path)
    with stratus.LocalCluster(3, tmp_path / "cluster", threads=1, configure=configure) as cluster:
        node = cluster.nodes[2]
        node.stop()
        # Free pages are read after the node has joined, since they may hold parts of the tables.
        with (node.dir / "records").open("ab") as records:
            records.write(bytes(1 << 20))
        flag.touch()
        try:
            node.start()
            eventually(lambda: "verifying" in health(node))
        finally:
            flag.unlink()
        eventually(lambda: not health(node))


def test_a_limit_on_the_size_of_files_is_a_full_disk(tmp_path):
    def configure(node):
        node.wrapper = ["bash", "-c", f'ulimit -f {24 << 10}; exec "$@"', "bash"]

    with stratus.LocalCluster(3, tmp_path, threads=1, configure=configure) as cluster:
        kept = cluster.simulation("kept", counting, {"n": 5}, shape=(10,))
        cluster.simulation("growing", counting, {"n": 0}, shape=(10,))
        growing = stratus.connect(cluster.dir, timeout_s=5).open("growing")

        def fill():
            for number in range(100):
                growing.observe({"x": np.full(100_000, 7.0)}, id=str(number))

        with pytest.raises(stratus.Error):
            fill()
        assert all(node.running for node in cluster.nodes)
        kept.run(until=1)
        assert (kept.read(1).n.values == 5).all()


def test_a_disk_counts_as_no_more_than_its_file_system_from_the_start(tmp_path):
    with stratus.LocalCluster(2, tmp_path, threads=1, disk="1000000GB") as cluster:
        sizes = [node["disk_bytes"] for node in cluster.status()["nodes"]]
        assert max(sizes) <= shutil.disk_usage(tmp_path).total
