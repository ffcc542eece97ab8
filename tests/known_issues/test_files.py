"""Open bugs of reading files, and of checks that only the Python client makes."""

import numpy as np
import pyarrow as pa
import pytest
import xarray as xr

import stratus
from client import radar_files
from client.test_table_labels import INDEXED, rows
from cluster.test_fork_fields import model
from http_api.client import Client, parquet
from known_issues.marks import defect, open_bug
from stratus.client import forks

pytestmark = pytest.mark.filterwarnings("ignore")


@open_bug("other", "")
@pytest.mark.parametrize(("version", "z"), [(2, [0, 0, 0, 0]), (3, [0, 0, 1, 1])])
def test_a_whole_zarr_store_with_a_chunk_of_zeros_is_taken(version, z, tmp_path):
    """Zarr does not write that chunk, so a store that has lost it has the very same files."""
    table = xr.Dataset({name: ("row", [1.0] * 4) for name in "yxt"} | {"z": ("row", z)})
    table.to_zarr(tmp_path, zarr_format=version, encoding={"z": {"chunks": (2,)}})
    with defect(stratus.InvalidError, "the fill value"):
        assert rows(xr.open_zarr(tmp_path))["z"] == z


@open_bug("wrong answer", "P69")
def test_times_in_days_that_have_lost_every_chunk_of_zarr_2_are_refused(tmp_path):
    """They look like a table of a single time, which has no chunk either."""
    table = xr.Dataset({name: ("row", [1.0] * 3) for name in "zyx"})
    table["t"] = "row", np.datetime64("2026-05-01", "ns") + np.arange(3).astype("m8[D]")
    table.to_zarr(tmp_path, zarr_format=2)
    (tmp_path / "t/0").unlink()
    with defect(pytest.fail.Exception), pytest.raises(stratus.InvalidError):
        rows(xr.open_zarr(tmp_path))


@open_bug("wrong answer", "P69")
def test_a_lost_chunk_of_a_radar_volume_is_not_clear_air(tmp_path):
    """If the fill value is the code for no echo, a chunk of clear air is not written either."""
    volume = radar_files.cfradial1(np.full((36, 40), 30.0))
    volume["DBZ"].attrs["_Undetect"] = 0
    packed = {"dtype": "u1", "scale_factor": 0.5, "add_offset": -32.0, "_FillValue": 255}
    volume.to_zarr(tmp_path, encoding={"DBZ": packed | {"chunks": (12, 40)}})
    (tmp_path / "DBZ/c/1/0").unlink()
    with defect(pytest.fail.Exception), pytest.raises(stratus.InvalidError):
        stratus.radar.read(tmp_path, radar_files.GRID)


@open_bug("other", "")
def test_a_part_of_an_indexed_dataset_may_have_a_constant():
    """With no variable of the stations left, the constant looks like one station's value."""
    own = {"latitude": ("obs", [30.0, 30, 31, 31, 32]), "longitude": ("obs", [1.0] * 5)}
    table = INDEXED.drop_dims("station").assign_coords(own | {"height": 0.0})
    with defect(stratus.InvalidError, "must be given whole"):
        assert rows(table)["t"] == [1, 2, 4, 8, 16]


@open_bug("wrong answer", "P69")
def test_a_node_heeds_the_units_of_a_column(cluster, name):
    """Over bare HTTP, a column in degrees Celsius counts for a field in kelvin."""
    kelvin = stratus.Model({"t": "f4"}, {"t": "f4"}, attributes={"t": {"units": "K"}})
    kelvin.aggregate(lambda cell, total: None)
    cluster.simulation(name, kelvin, {"t": [280.0]})
    celsius = pa.field("t", pa.float32(), metadata={"units": "degC"})
    table = pa.table({"x": [0.0], "t": [7.0]}, pa.schema([("x", pa.float32()), celsius]))
    client = Client(cluster.url, cluster.token)
    answer = client.send("POST", f"/v1/simulations/{name}/batches/a", parquet(table))
    assert answer.status in (200, 400)
    with defect():
        assert answer.status == 400


@open_bug("wrong answer", "P40, P70")
def test_a_node_refuses_a_fork_that_gives_a_surface_levels(cluster, name, monkeypatch):
    """Only the Python client checks it, so over bare HTTP reads then show one level of many."""
    sim = cluster.simulation(name, model({"t": stratus.Surface("f4")}), {"t": 0}, shape=(3, 4, 4))
    monkeypatch.setattr(forks, "check_surfaces", lambda *_: None)
    with defect(pytest.fail.Exception), pytest.raises(stratus.InvalidError):
        sim.fork(f"{name}-deep", model=model({"t": "f4"}))
