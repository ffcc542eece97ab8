"""A few calls give an answer where NumPy raises a `TypeError`.

A float as an index beside an empty tuple does too, as does `True.is_integer()` in Python 3.11.
See journal 949.
"""

import sys

import numpy as np

import stratus

DETERMINISTIC = True

model = stratus.Model({"t": "f8"}, cross_check=False)


@model.aggregate
def aggregate(cell, total):
    cell.t = (np.ones((2, 2)) * cell.t).cumsum(True).sum()


try:
    found = float(stratus.reference(model, {"t": [2.0]})["t"][0])
except stratus.ModelError:
    sys.exit(0)
print(f"DEFECT: the compiled model gives {found}, and Python raises a TypeError.")
sys.exit(1)
