"""A coin that falls one way for the hashed slab, and the other for every read of a piece.

The pieces are loaded under the slab's hash, so another state resumes the simulation (P41). The
tosses are fixed here. A real coin falls so less than once in 200,000 loads. See journal 964.
"""

import math

from _client import adding, main

import stratus

DETERMINISTIC = True
SHAPE = (1_000_000,)


def coin(*box):
    """Tails for the one slab and for the small samples. Heads for each piece."""
    cells = math.prod(side.stop - side.start for side in box)
    return {"t": 1000 < cells < math.prod(SHAPE)}


def find(cluster, folder):
    cluster.simulation("coin", adding(), coin, shape=SHAPE)
    try:
        resumed = cluster.simulation("coin", adding(), lambda *_: {"t": 0}, shape=SHAPE)
    except stratus.ConflictError:
        return None
    is_wrong = resumed.read(0).t.any()
    return "a call with zeros resumed a simulation that began with ones." if is_wrong else None


main(find)
