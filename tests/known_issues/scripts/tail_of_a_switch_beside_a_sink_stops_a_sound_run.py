"""A sound run stops if a few rows add the tail of a smooth switch to a sink that outweighs it.

The error names a quantum, and no wrong cell is committed. See journal 1312.
"""

import math
import sys

import numpy as np

import stratus

DETERMINISTIC = True

fields, sums = {"q": "f8", "t": "f8"}, {"q": stratus.Sum()}
model = stratus.Model(fields, {"rate": "f8"}, sums, cross_check=False)


@model.trigger
def trigger(obs, state, emit):
    cell = state[int(obs.x)]
    emit(int(obs.x), q=obs.rate * math.exp(-(((cell.t - 270) / 3) ** 2)) - 0.1 * cell.q)


@model.aggregate
def aggregate(cell, total):
    cell.q += total.q


batch = {"x": np.zeros(3000), "rate": np.zeros(3000)}
batch["x"][1500], batch["rate"][1500] = 1, 0.1
try:
    stratus.reference(model, {"q": [0, 1e-16], "t": 290}, [(1, batch)], 1)
except stratus.ModelError as error:
    print(f"DEFECT: the tail of a switch was stopped: {error}")
    sys.exit(1)
