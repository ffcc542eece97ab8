"""A pinned commit stays readable after its retention has passed, until it is released."""

import gc
import time

import numpy as np
import pytest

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


@pytest.mark.parametrize("is_product", [False, True])
def test_a_commit_that_is_read_late_is_still_released(cluster, name, monkeypatch, is_product):
    monkeypatch.setattr("stratus.client.lease.FRESH_S", 0)
    sim = cluster.simulation(name, counting, {"t": np.zeros((4, 6, 8), "f4")})
    sim.run(until=1)
    state = sim.read()
    sim.run(until=3)
    read = sim.derive(1, t=stratus.field("t").max("z")) if is_product else state
    assert (read.t.values == 1).all()
    del state, read
    gc.collect()
    client = Client(cluster.url, cluster.token)
    path = f"/v1/simulations/{name}/iterations/1/cells?if_stored=true"
    # A lease that is not released lasts twice as long.
    eventually(lambda: client.send("GET", path).status == 409, timeout_s=60)
