"""A sound run stops if every sampled row has a slight rate, and only other rows have a real one.

The error names a quantum, and no wrong cell is committed. See journal 1302.
"""

import sys

import numpy as np

import stratus

DETERMINISTIC = True

model = stratus.Model({"q": "f8"}, {"rain": "f8"}, {"q": stratus.Sum()}, cross_check=False)


@model.trigger
def trigger(obs, state, emit):
    emit(int(obs.x), q=-obs.rain * state[int(obs.x)].q)


@model.aggregate
def aggregate(cell, total):
    cell.q += total.q


batch = {"x": np.zeros(3000), "rain": np.where(np.arange(3000) == 1500, 0.1, 1e-9)}
try:
    stratus.reference(model, {"q": [1e-12]}, [(1, batch)], 1)
except stratus.ModelError as error:
    print(f"DEFECT: a field at its floor was stopped: {error}")
    sys.exit(1)
