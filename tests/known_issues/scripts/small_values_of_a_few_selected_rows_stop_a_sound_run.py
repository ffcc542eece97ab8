"""A sound run stops if only rows that nodes do not sample emit, and their values are small for now.

The error names a quantum, and no wrong cell is committed. See journal 944.
"""

import sys

import numpy as np

import stratus

DETERMINISTIC = True

model = stratus.Model({"t": "f8"}, {"t": "f8"}, {"t": stratus.Sum()}, cross_check=False)


@model.trigger
def trigger(obs, state, emit):
    if obs.t > 0:
        emit(int(obs.x), t=(obs.t - state[int(obs.x)].t) / 10)


@model.aggregate
def aggregate(cell, total):
    cell.t += total.t


batch = {"x": np.zeros(3000), "t": np.where(np.arange(3000) == 1500, 290.0, -999.0)}
try:
    stratus.reference(model, {"t": [290 + 1e-7]}, [(1, batch)], 1)
except stratus.ModelError as error:
    print(f"DEFECT: nudging from a converged state was stopped: {error}")
    sys.exit(1)
