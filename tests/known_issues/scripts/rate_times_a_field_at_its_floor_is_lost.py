"""A rate times a field is lost, with no error, while its values stay below 6e-11.

Until a field leaves its floor, a sound model has just the same history. Only a handle that
has sent the observations gives a `RoundingWarning`. See journal 941.
"""

import sys
import warnings

import stratus

DETERMINISTIC = True

model = stratus.Model({"q": "f8"}, {"rate": "f8"}, {"q": stratus.Sum()}, lifetime=None)


@model.trigger
def trigger(obs, state, emit):
    emit(int(obs.x), q=-obs.rate * state[int(obs.x)].q)


@model.aggregate
def aggregate(cell, total):
    cell.q += total.q


warnings.simplefilter("ignore", stratus.RoundingWarning)
try:
    state = stratus.reference(model, {"q": [1e-12]}, [(1, {"x": [0.0], "rate": [0.1]})], 10)
except stratus.ModelError:
    sys.exit(0)
if abs((left := float(state["q"][0])) / (1e-12 * 0.9**10) - 1) > 0.01:
    print(f"DEFECT: {left} is left, not 3.5e-13, and there was no error.")
    sys.exit(1)
