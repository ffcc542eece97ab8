"""A few calls give an answer where NumPy raises a `TypeError`.

`np.sort(a, [])` and `round` of an array of no dimensions do too. See journal 943.
"""

import sys

import numpy as np

import stratus

DETERMINISTIC = True

model = stratus.Model({"t": "f8"}, cross_check=False)


@model.aggregate
def aggregate(cell, total):
    cell.t = np.eye(cell.t > 0).sum()


try:
    found = float(stratus.reference(model, {"t": [2.0]})["t"][0])
except stratus.ModelError:
    sys.exit(0)
print(f"DEFECT: the compiled model gives {found}, and Python raises a TypeError.")
sys.exit(1)
