"""A sound run stops if its source is off, and would be small but not zero at every sampled row.

The error names a quantum, and no wrong cell is committed. See journal 1133.
"""

import math
import sys

import numpy as np

import stratus

DETERMINISTIC = True

fields = {"count": "i4", "level": "f8"}
model = stratus.Model({"q": "f8"}, fields, {"q": stratus.Sum()}, cross_check=False)


@model.trigger
def trigger(obs, state, emit):
    emit(int(obs.x), q=obs.count * math.exp(-((obs.level / 20) ** 2)) - 0.1 * state[int(obs.x)].q)


@model.aggregate
def aggregate(cell, total):
    cell.q += total.q


batch = {"x": np.zeros(3000), "count": np.zeros(3000, int), "level": np.full(3000, 100.0)}
batch["x"][1500] = 1
try:
    stratus.reference(model, {"q": [0, 1e-12]}, [(1, batch)], 1)
except stratus.ModelError as error:
    print(f"DEFECT: a field at its floor was stopped: {error}")
    sys.exit(1)
