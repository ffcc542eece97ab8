"""A run of low priority keeps a large batch of the forecast out of small nodes (journal 1264)."""

import numpy as np
from _memory import counting, noise, ones, report, send, turbulent

import stratus

ITERATIONS = 30


def find(cluster):
    cluster.simulation("forecast", counting, {"t": np.zeros((4, 4))}, priority=1)
    ada = stratus.connect(cluster.url, cluster.create_token("ada"))
    sim = ada.simulation("experiment", turbulent, noise(6000, 6000), retention=0)
    sim.run(10**6, wait=False)
    sim.wait(2)
    body, end, statuses = ones(2_000_000), sim.committed + ITERATIONS, []
    while sim.committed < end:
        node = cluster.nodes[len(statuses) % 3]
        statuses.append(send(node, cluster.token, "POST", "forecast/batches/scan", body))
        if statuses[-1] == 200:
            return None
    assert set(statuses) == {429}, statuses
    return f"{len(statuses)} attempts got 429 during {ITERATIONS} iterations of the experiment"


report(find, nodes=3, memory_mib=256)
