"""A chunk that a Zarr store lacks is never data, and a whole store may hold its fill value."""

import numpy as np
import pytest
import xarray as xr
import zarr

import stratus
from client import radar_files
from client.test_table_labels import rows

pytestmark = pytest.mark.filterwarnings("ignore")

PACKED = {"dtype": "i2", "scale_factor": 0.5, "add_offset": 250.0, "_FillValue": -32767}


@pytest.mark.parametrize("index_location", ["start", "end"])
@pytest.mark.parametrize("damage", [None, "lost", "unfinished"])
def test_a_state_with_shards_must_have_all_their_chunks(damage, index_location, tmp_path):
    shards = {"shape": (10, 10), "index_location": index_location}
    array = zarr.open_group(tmp_path, mode="w").create_array(
        "t", shape=(11, 13), dtype="f4", chunks=(2, 2), shards=shards, dimension_names=["y", "x"]
    )
    cells, written = np.arange(143.0).reshape(11, 13), 10 if damage == "unfinished" else 13
    array[:, :10], array[:8, 10:] = cells[:, :10], cells[:8, 10:]
    array[10:], array[8:10, :written] = cells[10:], cells[8:10, :written]
    if damage == "lost":
        (tmp_path / "t/c/1/1").unlink()
    model = stratus.Model({"t": "f4"}, {"t": "f4"})
    for source in tmp_path, {"t": array}:
        if damage:
            with pytest.raises(stratus.InvalidError, match="fill value of its Zarr store"):
                stratus.reference(model, source, until=0, compiled=False)
        else:
            assert (stratus.reference(model, source, until=0, compiled=False).t == cells).all()


@pytest.mark.parametrize(
    "opened",
    [
        xr.open_zarr,
        lambda it: xr.open_zarr(it, chunks=None, mask_and_scale=False),
        lambda it: xr.open_zarr(it).load().isel(row=[0, 1, 3]),
        lambda it: dict(xr.open_zarr(it).load()),
        lambda it: dict(zarr.open_group(it).arrays()),
    ],
)
@pytest.mark.parametrize(("version", "encoding"), [(3, PACKED), (2, {"dtype": "i2"})])
def test_a_table_that_has_lost_a_chunk_is_refused(opened, version, encoding, tmp_path):
    columns = {"t": [280.0, 250, 0, 280], "z": [0, 1, 0, 1], "y": [1.0] * 4, "x": [0.0] * 4}
    table = xr.Dataset({name: ("row", it) for name, it in columns.items()})
    table.to_zarr(tmp_path, zarr_format=version, encoding={"t": encoding | {"chunks": (2,)}})
    assert rows(opened(tmp_path))["t"][:2] == [280, 250]
    (tmp_path / ("t/c/0" if version == 3 else "t/0")).unlink()
    with pytest.raises(stratus.InvalidError, match="`t` holds 0, the fill value"):
        rows(opened(tmp_path))


def test_a_radar_volume_that_has_lost_a_chunk_is_refused(tmp_path):
    volume = radar_files.cfradial1(np.resize([30.0, 250.0], (36, 40)))
    volume.to_zarr(tmp_path, encoding={"DBZ": PACKED | {"chunks": (12, 40)}})
    assert len(stratus.radar.read(tmp_path, radar_files.GRID).table) == 36 * 40
    (tmp_path / "DBZ/c/1/0").unlink()
    for source in tmp_path, xr.open_datatree(tmp_path, engine="zarr"):
        with pytest.raises(stratus.InvalidError, match="`DBZ` holds 0, the fill value"):
            stratus.radar.read(source, radar_files.GRID)


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("start", [np.datetime64("2026-05-01", "ns"), np.timedelta64(0, "ns")])
@pytest.mark.parametrize(
    ("hours", "chunk", "lost"),
    [
        ([0, 1, 2, 3], 2, 0),
        ([0, 1, 2, 3], 2, 1),
        ([0, 1, 2, 3], 4, 0),
        ([0, 1, 2, 3], 1, 2),
        ([0, 0, 0, 0], 2, None),
        ([0, 0, 0, 1], 2, 1),
        ([0, 0, 1, 1], 2, 1),
        ([0, 0, 6, 6, 12, 12], 2, 1),
        ([0, 1, 2, 2], 2, 0),
    ],
)
def test_a_lost_chunk_of_times_is_not_the_first_time(hours, chunk, lost, start, version, tmp_path):
    times = start + np.array(hours, "m8[h]")
    table = xr.Dataset({name: ("row", [1.0] * len(times)) for name in "zyx"})
    table["t"] = "row", times
    table.to_zarr(tmp_path, zarr_format=version, encoding={"t": {"chunks": (chunk,)}})
    assert rows(xr.open_zarr(tmp_path)) == rows(table)
    if lost is not None:
        (tmp_path / (f"t/c/{lost}" if version == 3 else f"t/{lost}")).unlink()
        for opened in xr.open_zarr(tmp_path), xr.open_zarr(tmp_path).load():
            with pytest.raises(stratus.InvalidError, match="`t` holds 0, the fill value"):
                rows(opened)


@pytest.mark.parametrize("opened", [xr.open_zarr, lambda it: dict(zarr.open_group(it).arrays())])
def test_a_column_of_zeros_is_told_from_one_that_has_lost_its_only_chunk(opened, tmp_path):
    table = xr.Dataset({name: ("row", [0, 0]) for name in "zy"} | {"x": ("row", [0, 1])})
    table.assign(t=table.x + 280.0).to_zarr(tmp_path)
    assert rows(opened(tmp_path))["z"] == [0, 0]
    (tmp_path / "x/c/0").unlink()
    with pytest.raises(stratus.InvalidError, match="`x` holds 0, the fill value"):
        rows(opened(tmp_path))


@pytest.mark.parametrize(
    ("chunk", "units"), [(3, "days since 2026-05-01"), (1, "days since 1970-01-01")]
)
def test_times_in_days_that_have_lost_their_first_chunk_are_refused(chunk, units, tmp_path):
    table = xr.Dataset({name: ("row", [1.0] * 3) for name in "zyx"})
    table["t"] = "row", np.datetime64("2026-05-01", "ns") + np.arange(3).astype("m8[D]")
    table.to_zarr(tmp_path, encoding={"t": {"chunks": (chunk,), "units": units}})
    (tmp_path / "t/c/0").unlink()
    with pytest.raises(stratus.InvalidError, match="`t` holds 0, the fill value"):
        rows(xr.open_zarr(tmp_path))
