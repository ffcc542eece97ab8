"""A member file is replaced only by a draft that is whole, whatever its disk and library do."""

import gc

import netCDF4
import numpy as np
import psutil
import pytest
import xarray as xr

import stratus
from stratus import MemberFiles
from stratus.member_files import writing

#: No file may grow beyond a size. If the disk is full only for a moment, one failure lifts that.
FULL_DISK = """
import resource, signal
def limit(size): resource.setrlimit(resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))
limit({size})
if {is_brief}: signal.signal(signal.SIGXFSZ, lambda *_: limit(resource.RLIM_INFINITY))
"""
#: Something happens to a draft just as it is flushed, and nothing reports it.
AT_THE_FLUSH = """
import os, netCDF4
from stratus import durable
def flush(draft):
    {}
durable.flush = flush
"""


def ensemble(folder, format):
    paths = stratus.TwinExperiment(folder, 2, (10, 24, 24)).paths
    for path in paths:
        xr.load_dataset(path).to_netcdf(path, format=format, unlimited_dims=["Time"])
    model = stratus.Model(dict.fromkeys(["W", "T"], ("f4", 2)))
    model.aggregate(lambda cell, total: None)
    return MemberFiles(paths), stratus.reference(model, paths, until=0) + 1


def contents(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir()}


def in_the_writer(patch, code):
    patch.setattr(writing, "_PROGRAM", code + writing._PROGRAM)


@pytest.mark.parametrize("format", ["NETCDF3_64BIT", "NETCDF4"])
@pytest.mark.parametrize("is_brief", [False, True])
def test_a_full_disk_changes_no_file_holds_no_space_and_allows_a_repeat(format, is_brief, tmp_path):
    files, state = ensemble(folder := tmp_path / "members", format)
    files.write(state, to=(right := [tmp_path / f"right-{n}.nc" for n in range(2)]))
    before, sizes = contents(folder), [it[0].stat().st_size for it in (files.paths, right)]
    copies = [folder / f"analysis-{n}.nc" for n in range(2)]
    for size in np.linspace(sizes[0] + 1, sizes[1] - 1, 3).astype(int):
        with pytest.MonkeyPatch.context() as patch:
            in_the_writer(patch, FULL_DISK.format(size=size, is_brief=is_brief))
            try:
                files.write(state, to=copies)
            except stratus.InvalidError as error:
                assert "make room" in str(error)  # noqa: PT017
                assert contents(folder) == before
                patch.undo()
                files.write(state, to=copies)
            else:
                assert is_brief
        gc.collect()
        assert not [it for it in psutil.Process().open_files() if str(folder) in it.path]
        for path, other in zip(copies, right, strict=True):
            assert xr.load_dataset(path).identical(xr.load_dataset(other))
            path.unlink()


@pytest.mark.parametrize(
    ("damage", "saying"),
    [
        ("with netCDF4.Dataset(draft, 'r+') as it: it['QRAIN'][0, 9, 5, 5] = 1", "QRAIN does not"),
        ("with netCDF4.Dataset(draft, 'r+') as it: it['T'][0, 0, 0, 0] = 0", "T does not"),
        ("with netCDF4.Dataset(draft, 'r+') as it: it['W_ANALYSIS'][0, 1] = 0", "W_ANALYSIS does"),
        ("with netCDF4.Dataset(draft, 'r+') as it: it.DX = 1", "header does not"),
        ("os.truncate(draft, os.path.getsize(draft) - 4)", "cut short"),
        ("os.kill(os.getpid(), 9)", "ended with status -9"),
    ],
)
def test_damage_that_nothing_reports_changes_no_file(damage, saying, tmp_path, monkeypatch):
    files, state = ensemble(tmp_path, "NETCDF3_64BIT")
    before = contents(tmp_path)
    in_the_writer(monkeypatch, AT_THE_FLUSH.format(damage))
    with pytest.raises(stratus.InvalidError, match=f"{saying}.* No file has changed"):
        files.write(state)
    assert contents(tmp_path) == before


def test_variables_of_every_kind_are_read_back(tmp_path):
    files, state = ensemble(tmp_path, "NETCDF4")
    for path in files.paths:
        with netCDF4.Dataset(path, "r+") as file:
            file.createDimension("none", None)
            file.createVariable("empty", "f4", ("bottom_top", "none"))
            file.createVariable("words", str, "bottom_top")[0] = "one"
            file.createVariable("large", ">f8", "bottom_top", endian="big")[:] = np.nan
            file.createGroup("notes").createVariable("count", "i2")[...] = 3
            ragged = file.createVariable("ragged", file.createVLType("i4", "row"), "bottom_top")
            ragged[1] = np.arange(3, dtype="i4")
            pair = file.createCompoundType(np.dtype([("a", "i1"), ("b", "f8")]), "pair")
            file.createVariable("pairs", pair, "bottom_top")
            file.setncattr_string("names", ["a", "b"])
            rounded = file.createVariable("Q", "f4", file["T"].dimensions, significant_digits=3)
            rounded[:] = 1
    files.write(state.assign(Q=state["T"] * 0 + np.pi))
    with netCDF4.Dataset(files.paths[1]) as file:
        np.testing.assert_allclose(file["Q"][:], np.pi, rtol=1e-3)


@pytest.mark.parametrize("format", ["NETCDF4", "NETCDF4_CLASSIC"])
def test_a_variable_that_was_never_written_or_filled_is_no_damage(format, tmp_path):
    files, state = ensemble(tmp_path, format)
    for path in files.paths:
        with netCDF4.Dataset(path, "r+") as file:
            plane = file["T"].dimensions[-2:]
            file.createVariable("crs", "i4", fill_value=False)
            file.createVariable("unused", "i4", plane, fill_value=False)
            file.createVariable("part", "i4", plane, fill_value=False, chunksizes=(1, 24))[0] = 7
    files.write(state)
    with netCDF4.Dataset(files.paths[1]) as file:
        assert np.array_equal(file["T"][0], state["T"].isel(member=1))
        assert (file["part"][0] == 7).all()


@pytest.mark.parametrize("chunks", [None, (1, 24)])
def test_damage_to_a_variable_with_no_fill_value_changes_no_file(chunks, tmp_path, monkeypatch):
    files, state = ensemble(tmp_path, "NETCDF4")
    for path in files.paths:
        with netCDF4.Dataset(path, "r+") as file:
            plane = file["T"].dimensions[-2:]
            file.createVariable("land", "i4", plane, fill_value=False, chunksizes=chunks)[0] = 7
    before = contents(tmp_path)
    damage = "with netCDF4.Dataset(draft, 'r+') as it: it['land'][0, 3] = 8"
    in_the_writer(monkeypatch, AT_THE_FLUSH.format(damage))
    with pytest.raises(stratus.InvalidError, match=r"land does not.* No file has changed"):
        files.write(state)
    assert contents(tmp_path) == before
