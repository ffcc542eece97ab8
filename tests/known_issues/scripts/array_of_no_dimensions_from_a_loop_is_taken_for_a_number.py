"""`+=` does not reach the other name of an array of no dimensions that a loop has carried.

The cross-check finds it only if its sample takes that path. See journal 945.
"""

import sys

import numpy as np

import stratus

DETERMINISTIC = True

model = stratus.Model({"t": "f8", "n": "i8"}, cross_check=False)


@model.aggregate
def aggregate(cell, total):
    value = np.float64(0)
    for _ in range(cell.n):
        other_name = value
        value += 1
        cell.t += other_name
        value = np.array(cell.t)


initial = {"t": [2.0], "n": [2]}
wanted = float(stratus.reference(model, initial, compiled=False)["t"][0])
try:
    found = float(stratus.reference(model, initial)["t"][0])
except stratus.ModelError:
    sys.exit(0)
if found != wanted:
    print(f"DEFECT: the compiled model gives {found}, and Python gives {wanted}.")
    sys.exit(1)
