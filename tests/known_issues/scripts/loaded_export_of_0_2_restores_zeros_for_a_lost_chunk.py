"""Arrays that were taken out of a loaded, damaged export of 0.2.0 are restored with zeros (P70).

They are then the same as those of any sound Zarr store that has zeros there. See journal 1321.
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
    xr.Dataset({"n": ("x", np.zeros(4, "i4"))}).to_zarr(folder / "sound")
    sound = loaded(folder / "sound").n
    (path / "n/c/0").unlink()
    damaged = dict(loaded(path))
    assert damaged["n"].identical(sound)
    assert damaged["n"].encoding["fill_value"] == sound.encoding["fill_value"]
    try:
        cells = cluster.simulation("restored", counting(), damaged).read().n.values.tolist()
    except stratus.InvalidError:
        return None
    return f"an export of sevens was restored as {cells}."


main(find)
