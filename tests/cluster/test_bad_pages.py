"""A start that meets a bad page keeps more records than others, and each must be of use."""

import subprocess

import numpy as np

import stratus
from cluster.cases import eventually
from cluster.records import flip, payloads_of
from cluster.test_leased_chains import counting, pin
from cluster.test_memory import send

# Fails the reads of the first page that holds a record, for as long as a file exists.
BAD_PAGE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int fd, void *buffer, size_t size, off64_t at) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    ssize_t length = readlink(link, path, sizeof path - 1);
    int is_bad = length > 8 && !strcmp(path + length - 8, "/records")
        && at < 4 * 4096 && at + size > 3 * 4096 && !access(getenv("FAIL_IF"), F_OK);
    return is_bad ? (errno = EIO, -1) : syscall(SYS_pread64, fd, buffer, size, at);
}
"""


def start_on_a_bad_page(node, folder):
    shim, flag = folder / "shim.so", folder / "fail"
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim]
    subprocess.run(command, input=BAD_PAGE.encode(), check=True)
    node.environment |= {"LD_PRELOAD": str(shim), "FAIL_IF": str(flag)}
    flag.touch()
    node.start()
    flag.unlink()
    node.wait()


def damage(nodes, iteration):
    for node in nodes:
        node.kill()
    for holders in payloads_of(nodes, iteration).values():
        for node, offsets in holders.items():
            flip(node, offsets)
    for node in nodes:
        node.start()


def test_a_node_that_met_a_bad_page_can_decode_the_copies_that_it_counts_for(tmp_path):
    def has_down_node():
        assert pin(cluster, 60) == 200
        return any(it["status"] == "down" for it in cluster.status()["nodes"])

    def is_repaired():
        return not has_down_node() and cluster.status()["lacking_copies"] == 0

    initial = np.random.default_rng(0).integers(-(2**31), 2**31 - 1000, (300, 300), "i4")
    with stratus.LocalCluster(3, threads=1) as cluster:
        first, node, last = cluster.nodes
        cluster.simulation("on-the-bad-page", counting, {"n": 0}, shape=(9, 9))
        sim = cluster.simulation("forecast", counting, {"n": initial}, retention=100)
        sim.run(until=40)
        node.kill()
        sim.run(until=60)

        # The node lacks this leased commit, so it keeps its own records of iterations 11 to 40.
        assert pin(cluster, 60) == 200
        start_on_a_bad_page(node, tmp_path)
        eventually(is_repaired)

        # The others recompute one of those, and the node's record becomes the third copy.
        node.pause()
        eventually(has_down_node)
        sim.tag("kept", 20)
        node.resume()
        eventually(is_repaired)
        for iteration in range(70, 161, 30):
            assert pin(cluster, 60) == 200
            sim.run(until=iteration)
        eventually(is_repaired)

        damage([first, last], 20)
        path = "/v1/simulations/forecast/iterations/20/cells?low=0,0&high=300,300"
        eventually(lambda: not node.running or send(cluster, "GET", path)[0] == 200)
        assert node.running
        assert np.array_equal(sim.read("kept").n, initial + 20)
