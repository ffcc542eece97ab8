"""`copysign` takes every NaN as positive.

Processors disagree about the sign of a NaN that they compute, so a model that could see it would
have other bits on other machines. See journal 777.
"""

import math
import sys

import stratus

DETERMINISTIC = True

model = stratus.Model({"t": "f8"}, cross_check=False)


@model.aggregate
def aggregate(cell, total):
    missing = math.nan if cell.t < 0 else cell.t
    cell.t = math.copysign(1, -missing)


try:
    found, wanted = (
        float(stratus.reference(model, {"t": [-9.0]}, compiled=it)["t"][0]) for it in (True, False)
    )
except stratus.ModelError:
    sys.exit(0)
if found != wanted:
    print(f"DEFECT: the compiled model gives {found}, and Python gives {wanted}.")
    sys.exit(1)
