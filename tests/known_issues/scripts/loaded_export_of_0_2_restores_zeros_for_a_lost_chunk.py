"""A damaged export of 0.2.0 that xarray has loaded or copied is restored with zeros (P70).

In each of these forms it is the same as a sound state that has zeros there. See journal 1321 and
1330. The script names every form that still shows the bug.
"""

import warnings
from unittest import mock

import numpy as np
import xarray as xr
import zarr
from _client import main

import stratus
from stratus.client import exports

DETERMINISTIC = True
SHAPE = (4,)
FORMS = {
    "cut": lambda state: state.isel(x=slice(0, 2)),
    "taken out of its Dataset": dict,
    "joined to another field": lambda state: state.assign(m=("x", np.ones(SHAPE, "f4"))),
    "returned by a function": lambda state: lambda x: state.isel(x=x),
}


def counting():
    model = stratus.Model(state={"n": "i4", "m": "f4"})

    @model.aggregate
    def aggregate(cell, total):
        cell.n += 1

    return model


def loaded(path):
    return xr.load_dataset(zarr.storage.LocalStore(path), engine="zarr")


def exported_by_0_2_0(simulation, path):
    """Such an export has the fill value 0, and no manifest."""
    create = zarr.Group.create_array

    def with_zeros(*arguments, **options):
        is_field = options.get("config", {}).get("write_empty_chunks")
        return create(*arguments, **options | ({"fill_value": 0} if is_field else {}))

    with mock.patch.object(zarr.Group, "create_array", with_zeros):
        simulation.export(path)
    (path / exports.MANIFEST).unlink()
    return path


def copied(path, copy):
    xr.open_zarr(path, chunks=None).to_zarr(copy)
    return xr.open_zarr(copy, chunks=None)


def is_wrong(cluster, name, source):
    shape = SHAPE if callable(source) else None
    try:
        return (cluster.simulation(name, counting(), source, shape=shape).read().n != 7).any()
    except stratus.InvalidError as error:
        if "damaged" not in str(error):
            raise
        return False


def find(cluster, folder):
    warnings.filterwarnings("ignore", "Consolidated metadata")
    old = cluster.simulation("old", counting(), {"n": np.full(SHAPE, 7), "m": 1})
    path = exported_by_0_2_0(old, folder / "backup")
    (path / "n/c/0").rename(folder / "lost")
    states = {"loaded": loaded(path), "copied": copied(path, folder / "copy")}
    sources = {
        f"{how} and {form}": make(state)
        for how, state in states.items()
        for form, make in FORMS.items()
    }
    kept = xr.load_dataset(path, engine="zarr")
    # As they are, all three are refused, so each form is what hides the damage.
    assert not any(is_wrong(cluster, "unchanged", state) for state in (*states.values(), kept))
    wrong = [it for n, it in enumerate(sources) if is_wrong(cluster, f"form-{n}", sources[it])]
    (folder / "lost").rename(path / "n/c/0")
    if is_wrong(cluster, "mended", kept):
        wrong.append("loaded and then mended")
    return wrong and f"an export of sevens was restored with zeros when {'; '.join(wrong)}."


main(find)
