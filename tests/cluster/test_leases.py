"""A commit that is pinned stays readable after its retention has passed."""

import time

import numpy as np

import stratus
from cluster.cases import eventually
from http_api.client import Client

PATH = "/v1/simulations/forecast/iterations"

counting = stratus.Model(state={"t": "f4"})


@counting.aggregate
def _(cell, total):
    cell.t += 1


def pin(client, iteration):
    client.ok("POST", f"{PATH}/{iteration}/pin")


def cells(client, iteration):
    """The commit's cells, or `None` while the cluster cannot serve them."""
    answer = client.send("GET", f"{PATH}/{iteration}/cells")
    assert answer.status in (200, 503), answer.body
    return set(np.frombuffer(answer.body, "f4")) if answer.status == 200 else None


def test_a_pinned_commit_that_has_expired_survives_two_lost_disks():
    with stratus.LocalCluster(nodes=5, threads=1) as cluster:
        client = Client(cluster.nodes[0].url, cluster.token)
        eventually(lambda: sum(node["voter"] for node in cluster.status()["nodes"]) == 5)
        sim = cluster.simulation("forecast", counting, {"t": np.zeros(1 << 20, "f4")}, retention=0)
        sim.run(until=49)
        pin(client, 49)
        sim.run(until=51)
        eventually(lambda: cells(client, 49) and sim.status()["oldest"] == 50)
        eventually(lambda: cells(client, 49) and cluster.status()["lacking_copies"] == 0)
        for node in cluster.nodes[3:]:
            node.kill()
        for node in cluster.nodes[3:]:
            node.wipe()
            node.start()
        assert eventually(lambda: cells(client, 49)) == {49}


def test_a_pin_outlasts_hundreds_of_later_ones():
    with stratus.LocalCluster(nodes=2, threads=1) as cluster:
        client = Client(cluster.nodes[0].url, cluster.token)
        sim = cluster.simulation("forecast", counting, {"t": np.zeros(8, "f4")}, retention=0)
        renewed_s = 0.0
        for iteration in range(1, 600):
            sim.run(until=iteration, progress=False)
            pin(client, iteration)
            # Only a machine that is too slow to show the fault ever renews the lease.
            if iteration == 1 or time.monotonic() > renewed_s + 30:
                renewed_s = time.monotonic()
                pin(client, 1)
        assert cells(client, 1) == {1}
