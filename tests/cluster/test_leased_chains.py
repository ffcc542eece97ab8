"""Leased commits that are rewritten whole must not fill the disks, which would end their leases."""

import contextlib
import http.client
import time

import numpy as np

import stratus

counting = stratus.Model(state={"n": "i4"})


@counting.aggregate
def _(cell, total):
    cell.n += 1


def pin(cluster, iteration):
    connection = http.client.HTTPConnection("127.0.0.1", cluster.nodes[0].http_port)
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
