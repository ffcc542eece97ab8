"""Leased commits for which the disks have room only as chains of differences."""

import contextlib
import time

import numpy as np
import pytest

import stratus
from cluster.cases import eventually
from cluster.records import flip, payloads_of
from http_api.client import Client

counting = stratus.Model(state={"n": "i4"})


@counting.aggregate
def _(cell, total):
    cell.n += 1


def pin(cluster, iteration):
    connection = Client(cluster.nodes[0].url, None).connect(None)
    with contextlib.closing(connection):
        path = f"/v1/simulations/forecast/iterations/{iteration}/pin"
        connection.request("POST", path, headers={"Authorization": f"Bearer {cluster.token}"})
        return connection.getresponse().status


def test_two_machines_keep_leased_commits_that_fit_only_as_differences():
    def pin_up_to(last):
        assert [k for k in range(1, last + 1) if pin(cluster, k) != 200] == []

    # A whole commit takes 1 MB, and a difference next to nothing.
    initial = np.random.default_rng(0).integers(-(2**31), 2**31 - 1000, (500, 500), "i4")
    with stratus.LocalCluster(2, threads=1, memory="256MiB", disk="45MB") as cluster:
        sim = cluster.simulation("forecast", counting, {"n": initial}, retention=0)
        for iteration in range(1, 50):
            sim.run(until=iteration)
            assert pin(cluster, iteration) == 200
            if iteration % 25 == 0:
                pin_up_to(iteration)

        # Nodes review their chains once a second.
        for iteration in range(50, 62, 2):
            sim.run(until=iteration)
            time.sleep(1)
            pin_up_to(49)
        assert np.array_equal(sim.read(7).n, initial + 7)


@pytest.mark.parametrize("damage", [([29], [28]), ([30, 27], [29, 26]), ([29], [29])])
def test_a_leased_commit_outlasts_flipped_bits_in_any_links_of_its_chains(damage):
    def are_pinned(last):
        return all(pin(cluster, k) == 200 for k in range(1, last + 1))

    initial = np.random.default_rng(0).integers(-(2**31), 2**31 - 1000, (500, 500), "i4")
    with stratus.LocalCluster(3, threads=1, memory="256MiB", disk="45MB") as cluster:
        sim = cluster.simulation("forecast", counting, {"n": initial}, retention=0)
        for iteration in range(1, 31):
            sim.run(until=iteration)
            assert are_pinned(iteration)
        sim.run(until=50)
        eventually(lambda: are_pinned(30) and sim.status()["oldest"] == 50)

        for node in cluster.nodes:
            node.kill()
        blocks = payloads_of(cluster.nodes, 30).items()
        block, holders = next((block, on) for block, on in blocks if len(on) == 2)
        for node, iterations in zip(holders, damage, strict=True):
            for iteration in iterations:
                flip(node, payloads_of([node], iteration)[block][node])
        for node in cluster.nodes:
            node.start()
        cluster.wait()

        for iteration in range(30, 24, -1):
            assert np.array_equal(sim.read(iteration).n, initial + iteration)


def test_a_replay_before_a_leased_commit_that_lacks_copies_fills_no_disk():
    # Its differences are as large as whole commits.
    scrambling = stratus.Model(state={"n": "i8"})

    @scrambling.aggregate
    def _(cell, total):
        cell.n = cell.n * 48271 % 2147483647

    initial = np.random.default_rng(0).integers(1, 2147483647, (250, 250))
    with stratus.LocalCluster(3, threads=1, memory="256MiB", disk="11MB") as cluster:
        sim = cluster.simulation("forecast", scrambling, {"n": initial}, retention=60)
        sim.run(until=49)
        assert pin(cluster, 49) == 200
        sim.run(until=51)

        # A leased commit that can be recomputed is not repaired.
        cluster.nodes[2].wipe()
        cluster.nodes[2].start()
        cluster.wait()
        eventually(lambda: pin(cluster, 49) == 200 and cluster.status()["lacking_copies"] == 0)

        assert np.array_equal(sim.read(48).n, initial * pow(48271, 48, 2147483647) % 2147483647)
        assert max((node.dir / "records").stat().st_size for node in cluster.nodes) < 10_500_000
