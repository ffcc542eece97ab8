"""A load in parts is cut short. One part is then run with another state, and completes it."""

import numpy as np
from _client import adding, main

import stratus

DETERMINISTIC = True
SHAPE = (20, 300, 401)


def find(cluster, _):
    cluster.simulation("parts", adding(), {"t": 1}, shape=SHAPE, part=(0, 2))
    try:
        simulation = cluster.simulation("parts", adding(), {"t": 2}, shape=SHAPE, part=(1, 2))
    except stratus.ConflictError:
        return None
    simulation.wait(0)
    values = np.unique(simulation.read(0).t).tolist()
    return f"commit 0 has cells of two states: {values}" if len(values) > 1 else None


main(find)
