"""A source of under 6e-11 is lost beside a sink, if only rows that nodes do not sample have it.

The sampled rows are tried with other fields, but not with so large a code. See journal 1105.
"""

import sys
import warnings

import numpy as np

import stratus

DETERMINISTIC = True

model = stratus.Model({"q": "f8"}, {"kind": "i4"}, {"q": stratus.Sum()}, lifetime=None)


@model.trigger
def trigger(obs, state, emit):
    emit(int(obs.x), q=(1e-12 if obs.kind == 72469 else 0.0) - 0.1 * state[int(obs.x)].q)


@model.aggregate
def aggregate(cell, total):
    cell.q += total.q


batch = {"x": np.zeros(3000), "kind": np.zeros(3000, int)}
# The client samples the extremes of each field, so those are in rows that emit nothing.
batch["x"][[1, 1500]], batch["kind"][[1, 1500]] = (2, 1), (99999, 72469)
warnings.simplefilter("ignore", stratus.RoundingWarning)
try:
    state = stratus.reference(model, {"q": np.zeros(3)}, [(1, batch)], 10)
except stratus.ModelError:
    sys.exit(0)
if (found := float(state["q"][1])) < 6e-12:
    print(f"DEFECT: the cell has {found}, not 6.5e-12, and there was no error.")
    sys.exit(1)
