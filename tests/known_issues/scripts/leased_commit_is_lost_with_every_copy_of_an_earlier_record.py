"""A commit that only a lease keeps is lost, though both copies of its own record are sound.

Leases that outgrow the room for third copies keep two, and each is the end of a chain of
differences. A link with no sound record on any node cannot be mended (journal 1240). With
--control, the second holder is damaged in another link.
"""

import contextlib
import http.client
import json
import sys
import time
import traceback

import numpy as np
from _records import flip, payloads_of

import stratus

LEASED, SIDE = 30, 500

model = stratus.Model(state={"n": "i4"})
# A whole commit takes 1 MB, and a difference next to nothing.
initial = np.random.default_rng(0).integers(-(2**31), 2**31 - 1000, (SIDE, SIDE), "i4")


@model.aggregate
def _(cell, total):
    cell.n += 1


def send(cluster, method, path):
    connection = http.client.HTTPConnection("127.0.0.1", cluster.nodes[0].http_port, timeout=60)
    with contextlib.closing(connection):
        headers = {"Authorization": f"Bearer {cluster.token}"}
        connection.request(method, f"/v1/simulations/forecast{path}", headers=headers)
        response = connection.getresponse()
        return response.status, response.read()


def pin(cluster, iterations):
    assert all(send(cluster, "POST", f"/iterations/{it}/pin")[0] == 200 for it in iterations)


def damage_an_earlier_record(nodes):
    blocks = payloads_of(nodes, LEASED).items()
    block, holders = next((block, on) for block, on in blocks if len(on) == 2)
    for node, back in zip(holders, [1, 2] if "--control" in sys.argv else [1, 1], strict=True):
        flip(node, payloads_of([node], LEASED - back)[block][node])


def read_after_two_flipped_bits(cluster):
    sim = cluster.simulation("forecast", model, {"n": initial}, retention=0)
    for iteration in range(1, LEASED + 1):
        sim.run(until=iteration)
        pin(cluster, [iteration])
    pin(cluster, range(1, LEASED + 1))
    sim.run(until=50)
    while json.loads(send(cluster, "GET", "")[1])["oldest"] < 50:
        pin(cluster, range(1, LEASED + 1))
        time.sleep(0.5)
    pin(cluster, range(1, LEASED + 1))
    for node in cluster.nodes:
        node.stop()
    damage_an_earlier_record(cluster.nodes)
    for node in cluster.nodes:
        node.start()
    cluster.wait()
    # The leases have outlasted the restart.
    pin(cluster, [LEASED - 3])
    for _ in range(10):
        answer = send(cluster, "GET", f"/iterations/{LEASED}/cells?low=0,0&high={SIDE},{SIDE}")
        if answer[0] != 503:
            break
        time.sleep(1)
    return answer


try:
    with stratus.LocalCluster(3, threads=1, memory="256MiB", disk="45MB") as cluster:
        status, body = read_after_two_flipped_bits(cluster)
except Exception:
    traceback.print_exc()
    sys.exit(2)
if status in (410, 503):
    print(f"DEFECT: {status} {body.decode()}")
    sys.exit(1)
print(f"the read answered {status}")
sys.exit(0 if body == (initial + LEASED).tobytes() else 2)
