"""A small source in a few rows is lost while the other rows' small values are legal.

Beside a floor, that is so if a field is a factor of the source, since a slight rate times a field
looks the same. Beside a converged misfit it is so for any source. See journal 1302.
"""

import sys

import numpy as np

import stratus

DETERMINISTIC = True

batch = {"x": np.zeros(3000), "rate": np.zeros(3000)}
# The client samples the extremes of each field, so those are in other rows.
batch["x"][1500], batch["rate"][[1, 1500]] = 1, (2e-9, 1e-9)


def beside_a_floor(obs, state, emit):
    cell = state[int(obs.x)]
    emit(int(obs.x), q=obs.rate * cell.t / 290 - 0.1 * cell.q)


def beside_a_misfit(obs, state, emit):
    emit(int(obs.x), q=obs.rate or (290 + 1e-7 - state[int(obs.x)].t) / 10)


def aggregate(cell, total):
    cell.q += total.q


is_lost = False
for trigger in beside_a_floor, beside_a_misfit:
    fields, sums = {"q": "f8", "t": "f8"}, {"q": stratus.Sum()}
    model = stratus.Model(fields, {"rate": "f8"}, sums, lifetime=None, cross_check=False)
    model.trigger(trigger)
    model.aggregate(aggregate)
    try:
        state = stratus.reference(model, {"q": [1e-12, 1e-12], "t": 290}, [(1, batch)], 10)
    except stratus.ModelError:
        continue
    if (found := float(state["q"][1])) < 6e-9:
        print(f"DEFECT: {trigger.__name__}: the cell has {found}, not over 6e-9, with no error.")
        is_lost = True
sys.exit(is_lost)
