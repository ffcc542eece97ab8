"""NetCDF files are read whole, and by one thread at a time."""

import os
from concurrent.futures import ThreadPoolExecutor

import netCDF4
import pytest
import xarray as xr
from xarray.backends.netCDF4_ import NETCDF4_PYTHON_LOCK

import stratus
from stratus.netcdf import LOCK, open_netcdf


@pytest.mark.parametrize("version", ["CLASSIC", "64BIT_OFFSET", "64BIT_DATA"])
@pytest.mark.parametrize("rows", [3, None])
def test_a_classic_file_that_lacks_its_last_byte_is_refused(version, rows, tmp_path):
    with netCDF4.Dataset(path := tmp_path / "t.nc", "w", format=f"NETCDF3_{version}") as file:
        file.title, axes = "odd", ("south_north", "west_east")
        for axis, size in zip(axes, (rows, 5), strict=True):
            file.createDimension(axis, size)
        for name, kind in ("flag", "i1"), ("t", "f4"):
            file.createVariable(name, kind, axes)[:3] = 7
    model = stratus.Model({"t": "f4"})
    model.aggregate(lambda cell, total: None)
    assert (stratus.reference(model, path, until=0).t == 7).all()
    os.truncate(path, path.stat().st_size - 1)
    with xr.open_dataset(path) as opened:
        for source in path, [path], opened:
            with pytest.raises(stratus.InvalidError, match="cut short"):
                stratus.reference(model, source, until=0)
    with pytest.raises(stratus.InvalidError, match="cut short"):
        stratus.observations.read(path)


def test_an_open_file_keeps_other_threads_and_xarray_out_of_the_library(tmp_path):
    with ThreadPoolExecutor(1) as other, open_netcdf(tmp_path / "t.nc", "w"):
        for lock in LOCK, NETCDF4_PYTHON_LOCK:
            assert not other.submit(lock.acquire, False).result()
