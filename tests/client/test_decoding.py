"""Missing and packed values mean the same on every route, and labels are never misread."""

import sys
import types

import dask.array as da
import h5py
import netCDF4
import numpy as np
import pytest
import xarray as xr

import stratus
from stratus.decoding import is_labelled

STATE = stratus.Model({"t": "f4"}, {"t": "f4"})
MASKED = np.ma.masked_equal([280.0, -999, 290], -999)
PACKED = {"kind": "i2", "scale_factor": 0.01, "add_offset": 273.0}
GLOBE = stratus.Grid((181, 360), origin=(-90, 0), projection="EPSG:4326")
NORTH, EAST = {"units": "degrees_north"}, {"units": "degrees_east"}


def initial(source, model=STATE, **options):
    return stratus.reference(model, source, until=0, compiled=False, **options).t.values


def batch(table, grid=None):
    grid = grid or stratus.Grid((3,))
    return stratus.reference(STATE, {"t": 0}, [(1, table)], 0, grid=grid, compiled=False)


def written(path, values, kind="f4", fill_value=None, **attributes):
    with netCDF4.Dataset(path, "w") as file:
        file.createDimension("x", 3)
        variable = file.createVariable("t", kind, "x", fill_value=fill_value)
        variable.setncatts(attributes)
        variable[:] = values
    return path


def routes(path):
    """Each way in for the variable `t` of a file."""
    yield lambda: initial(path)
    for options in {}, {"mask_and_scale": False}, {"chunks": 1}:
        with xr.open_dataset(path, **options) as opened:
            yield lambda: initial(opened)
            yield lambda: initial({"t": opened.t})
            yield lambda: initial(lambda x: {"t": opened.t[x]}, shape=(3,))
            yield lambda: batch(opened)
            yield lambda: batch({"x": [0, 1, 2], "t": opened.t})
    with netCDF4.Dataset(path) as file:
        yield lambda: batch({"x": [0, 1, 2], "t": file["t"]})


@pytest.mark.parametrize(
    ("values", "options"),
    [
        (MASKED, {}),
        (MASKED, {"kind": "i4"}),
        (MASKED, PACKED),
        (MASKED, PACKED | {"fill_value": -1}),
        (MASKED.data, {"valid_range": np.array([0, 400], "f4")}),
        (MASKED.data, {"valid_min": np.float32(0)}),
        (MASKED.data, {"missing_value": np.float32(-999)}),
        ([280, 400, 290], PACKED | {"valid_range": np.array([0, 1700], "i2")}),
    ],
)
def test_what_netcdf_calls_missing_is_refused_on_every_route(tmp_path, values, options):
    for route in routes(written(tmp_path / "missing.nc", values, **options)):
        with pytest.raises(stratus.InvalidError, match="missing"):
            route()
    for route in routes(path := written(tmp_path / "whole.nc", [280, 285, 290], **options)):
        route()
    assert initial(path) == pytest.approx([280, 285, 290])


def test_the_arrays_of_a_dict_are_unpacked():
    packed = xr.DataArray(np.array([0, 10, 20], "i2"), attrs={"scale_factor": 0.1})
    batch({"x": packed, "t": [0, 0, 0]})


def test_the_mask_of_a_lazy_array_or_a_list_is_kept():
    levels = np.ma.masked_array(np.ones((2, 200, 200), "f4"))
    levels[0, 0, 1] = np.ma.masked
    lazy, column = da.from_array(levels, chunks=(1, 200, 200)), da.from_array(MASKED)
    for route in (
        lambda: initial({"t": lazy}),
        lambda: initial({"t": xr.DataArray(lazy, dims=list("zyx"))}),
        lambda: initial({"t": list(levels)}),
        lambda: batch({"x": [0, 1, 2], "t": column}),
        lambda: batch(xr.Dataset({"t": ("x", column)})),
    ):
        with pytest.raises(stratus.InvalidError, match="missing"):
            route()


def test_large_integers_with_a_fill_value_keep_their_bits_or_are_refused(tmp_path):
    model, values = stratus.Model({"t": "i8"}), [2**53 + 1, 5, 6]
    path = written(tmp_path / "ids.nc", values, "i8", fill_value=-1)
    assert initial(path, model).tolist() == values
    with xr.open_dataset(path) as opened, pytest.raises(stratus.InvalidError, match="rounded"):
        initial(opened, model)


def test_a_variable_of_an_open_file_gets_advice(tmp_path):
    path = written(tmp_path / "t.nc", [1, 2, 3])
    for reader in netCDF4.Dataset, h5py.File:
        with reader(path) as file, pytest.raises(stratus.InvalidError, match="Give the file's"):
            initial({"t": file["t"]})


PIXEL = {"t": (("y", "x"), [[1.0]])}


@pytest.mark.parametrize(
    ("places", "column"),
    [
        ({"y": ("y", [35.0], NORTH), "x": ("x", [10.0], EAST)}, "[yx]"),
        ({"y": ("y", [35.0], {"standard_name": "latitude"})}, "y"),
        ({"y": ("y", [35.0], {"spacing": 1.0})}, "y"),
        ({"nav_y": (("y", "x"), [[35.0]], NORTH), "nav_x": (("y", "x"), [[10.0]], EAST)}, "nav_."),
    ],
)
def test_places_are_not_taken_for_numbers_of_cells(places, column):
    with pytest.raises(stratus.InvalidError, match=f"`({column})`"):
        batch(xr.Dataset(PIXEL, places), GLOBE)
    batch(xr.Dataset(PIXEL), GLOBE)


def test_depths_are_not_taken_for_heights():
    air = stratus.Grid.around(35, -97, shape=(3, 2, 2), spacing=1000)
    sea = air.replace(vertical={"units": "m", "positive": "down"})
    for name, own, other in ("depth", sea, air), ("height", air, sea):
        field = xr.DataArray([20.0, 5, 2], {name: (name, [0, 1e3, 2e3], {"units": "m"})}, name)
        initial({"t": field}, grid=own)
        with pytest.raises(stratus.InvalidError, match=f"has {name}s for z"):
            initial({"t": field}, grid=other)
    depth = xr.DataArray([1000.0], attrs={"positive": "down"})
    with pytest.raises(stratus.InvalidError, match="is a depth"):
        batch({"latitude": [35], "longitude": [-97], "height": depth, "t": [1]}, air)


def test_an_array_is_examined_while_another_thread_is_still_importing_xarray(monkeypatch):
    monkeypatch.setitem(sys.modules, "xarray", types.ModuleType("xarray"))
    assert not is_labelled(np.zeros(3))


@pytest.mark.parametrize(
    ("options", "change"),
    [
        ({"valid_range": np.array([150, 350], "f4")}, lambda t: t - 273),
        (PACKED | {"valid_range": np.array([500, 3000], "i2")}, lambda t: t.astype("f4")),
    ],
)
def test_a_range_that_arithmetic_has_left_behind_is_not_applied(tmp_path, options, change):
    with xr.open_dataset(written(tmp_path / "t.nc", [280, 285, 290], **options)) as opened:
        changed = change(opened.t).assign_attrs(opened.t.attrs)
    assert initial({"t": changed}) == pytest.approx(changed.values)
    batch({"x": [0, 1, 2], "t": changed})
    with pytest.raises(stratus.InvalidError, match=r"missing.*valid_range"):
        initial({"t": changed.copy(data=[-999.0, -999.0, -888.0])})


def test_a_batch_that_is_refused_for_its_valid_range_says_so():
    shifted = xr.DataArray([1.0, 2.0, 3.0], attrs={"valid_max": 2.0})
    with pytest.raises(stratus.InvalidError, match=r"`t`.*valid_range"):
        batch({"x": [0, 1, 2], "t": shifted})
