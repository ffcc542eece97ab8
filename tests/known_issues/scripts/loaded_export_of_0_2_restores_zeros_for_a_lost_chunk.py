"""A damaged export of 0.2.0 that xarray has read and closed is restored with zeros (P70).

It is then the same Dataset as a whole export with cells that the user has zeroed. See journal 1129.
"""

import warnings

import numpy as np
import xarray as xr
import zarr
from _client import main

import stratus
from stratus.client import exports

DETERMINISTIC = True


def counting():
    model = stratus.Model(state={"n": "i4"})

    @model.aggregate
    def aggregate(cell, total):
        cell.n += 1

    return model


def loaded(path):
    return xr.load_dataset(zarr.storage.LocalStore(path), engine="zarr")


def find(cluster, folder):
    warnings.filterwarnings("ignore", "Consolidated metadata")
    # The exports of 0.2.0 have this fill value, and no manifest.
    lost, exports.LOST_INTEGER = exports.LOST_INTEGER, 0
    path = cluster.simulation("old", counting(), {"n": np.full(4, 7)}).export(folder / "backup")
    exports.LOST_INTEGER = lost
    (path / exports.MANIFEST).unlink()
    edited = loaded(path)
    edited.n.values[:] = 0
    (path / "n/c/0").unlink()
    damaged = loaded(path)
    assert damaged.identical(edited)
    assert repr(damaged.n.encoding) == repr(edited.n.encoding)
    try:
        cells = cluster.simulation("restored", counting(), damaged).read().n.values.tolist()
    except stratus.InvalidError:
        return None
    return f"an export of sevens was restored as {cells}."


main(find)
