"""The products that the audit asks for, and the same in NumPy and SciPy."""

import threading
from functools import cache

import numpy as np
import xarray as xr
from scipy.ndimage import maximum_filter

from stratus import field
from stratus.products.recipe import Recipe
from stratus.products.sources import Source

from .arithmetic import FIELDS, Columns

RADIUS = 3
#: A map that needs its neighbours' tiles, a map of two fields, and a total.
ASKED = {
    "near": field("dbz").max("z").window(y=RADIUS, x=RADIUS).max(),
    "least": field("u").where(field("u") < field("v"), field("v")).min("z"),
    "rising": (field("w") > 0).sum(),
}
_compiling = threading.Lock()


@cache
def request(shape: tuple[int, ...]) -> bytes:
    cells = ("z", "y", "x"), np.broadcast_to(np.float32(0), shape)
    state = Source(xr.Dataset(dict.fromkeys(FIELDS, cells)), cells[0], [False] * 3, commit=0)
    with _compiling:
        return Recipe(ASKED, state, lambda *_: state).body()


def answer(state: Columns) -> bytes:
    near = maximum_filter(state["dbz"].max(axis=0), 2 * RADIUS + 1, mode="nearest")
    least, rising = np.minimum(state["u"], state["v"]).min(axis=0), (state["w"] > 0).sum()
    return near.tobytes() + least.tobytes() + np.float64(rising).tobytes()
