"""A source below 6e-11 is lost, with no error, if no sampled row has it and the sum has a sink.

Rows that emit nothing make the sum look like a rate times a field at its floor. See journal 947.
"""

import sys
import warnings

import numpy as np

import stratus

DETERMINISTIC = True

fields = {"rate": "f8", "hours": "f8"}
model = stratus.Model({"q": "f8"}, fields, {"q": stratus.Sum()}, lifetime=None)


@model.trigger
def trigger(obs, state, emit):
    emit(int(obs.x), q=1e-12 * obs.rate * obs.hours - 0.1 * state[int(obs.x)].q)


@model.aggregate
def aggregate(cell, total):
    cell.q += total.q


batch = {name: np.zeros(3000) for name in ("x", *fields)}
# The client samples the extremes of each field, so those are in rows that emit nothing.
batch["rate"][1], batch["hours"][2] = 2, 2
batch["x"][1500], batch["rate"][1500], batch["hours"][1500] = 1, 1, 1
warnings.simplefilter("ignore", stratus.RoundingWarning)
try:
    state = stratus.reference(model, {"q": [0.0, 0.0]}, [(1, batch)], 10)
except stratus.ModelError:
    sys.exit(0)
if abs((found := float(state["q"][1])) / (1e-11 * (1 - 0.9**10)) - 1) > 0.01:
    print(f"DEFECT: the cell has {found}, not 6.5e-12, and there was no error.")
    sys.exit(1)
