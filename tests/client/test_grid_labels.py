"""A grid keeps what a state's labels say, and no label of a state or a batch is passed over."""

import numpy as np
import pyarrow as pa
import pytest
import xarray as xr

import stratus
from stratus import Grid
from stratus.client import batches
from stratus.client.columns import model_table
from stratus.client.initial import Initial

MODEL, AXES = stratus.Model({"t": "f8"}), ("z", "y", "x")
MODEL.aggregate(lambda cell, total: None)
GRID = Grid.around(35, -97, shape=(3, 3, 3), spacing=1000)
RISING = np.broadcast_to(1000.0 * np.arange(3)[:, None, None], GRID.shape)


def start(initial, grid=None):
    return stratus.reference(MODEL, initial, grid=grid, until=0)


@pytest.mark.parametrize("levels", [[0, 1, 5], [900, 800, 700]])
@pytest.mark.parametrize("units", ["km", "hPa", None])
@pytest.mark.parametrize("base", [GRID, Grid(GRID.shape)])
def test_a_commit_gives_back_its_vertical_axis(base, levels, units):
    grid = base.replace(levels=levels, vertical=units and {"units": units})
    found = Initial(start({"t": 0}, grid).assign_attrs(stratus_digest=""), MODEL, None, None).grid
    assert (found.levels, found.vertical) == (tuple(levels), grid.vertical)


def test_axes_keep_their_units_with_no_projection():
    def line(units, step):
        return xr.Dataset({"t": ("x", [0, 1])}, {"x": ("x", [0, step], {"units": units})})

    grid = Initial(line("km", 1), MODEL, None, None).grid
    grid = Grid.from_metadata(grid.shape, grid.periodic, grid.to_metadata())
    assert start(line("m", 1000), grid).x.units == "km"
    with pytest.raises(stratus.InvalidError, match="but the grid has it at"):
        start(line("m", 1), grid)


def test_auxiliary_coordinates_place_a_field():
    coordinates = {"altitude": ("level", [2000, 1000, 0], {"units": "m"})}
    falling = xr.Dataset({"t": (("level", "y", "x"), RISING[::-1])}, coordinates)
    np.testing.assert_array_equal(start(falling, GRID).t, RISING)
    places = {"lat": ("y", [10, 20]), "lon": ("x", [0, 120, 240])}
    plane = xr.Dataset({"t": (("y", "x"), np.eye(2, 3))}, places)
    source = Initial(plane, MODEL, None, None)
    assert source.periodic == (False, True)
    np.testing.assert_array_equal(start(plane.isel(y=[1, 0]), source.grid).t, np.eye(2, 3))


def test_times_are_not_levels():
    with pytest.raises(stratus.InvalidError, match="select one value of any other"):
        start(xr.Dataset({"t": (("time", "y", "x"), RISING)}))


def test_no_source_changes_the_heights_over_terrain():
    grid, other = GRID.replace(levels=RISING), {"t": 0, "height": RISING + 2}
    assert "height" in start(other | {"height": RISING}, grid)
    with pytest.raises(stratus.InvalidError, match="differs from the grid's heights"):
        start(other, grid)
    with pytest.raises(stratus.InvalidError, match="differs from the grid's heights"):
        stratus.reference(MODEL, {"t": 0}, grid=grid, assignments=[(1, other)])


def test_a_batchs_vertical_labels_count():
    place = {"latitude": [35.0, None], "longitude": [-97.0] * 2}
    flat = model_table(place | {"z": [350, 400]}, AXES, Grid.geographic([34, 35], [-97, -96]))
    np.testing.assert_array_equal(flat["y"], [1, np.nan])
    assert "z" not in flat.column_names
    mast = xr.Dataset({"height": ("row", [10.0], {"standard_name": "height"})})
    with pytest.raises(stratus.InvalidError, match="not above sea level"):
        model_table(mast.assign(latitude=35.0, longitude=-97.0), AXES, GRID)
    with pytest.raises(stratus.InvalidError, match="only numbers its rows"):
        model_table(mast.rename(row="z").assign(y=0, x=0), AXES, Grid((2, 1, 1), levels=[0, 10]))


PLANE = Grid.around(35, -97, shape=(9, 9), spacing=1000)


def forms(dataset, folder):
    """A Dataset, and the same rows as a DataFrame, a dict, Parquet and CSV."""
    frame = dataset.to_dataframe().reset_index()
    frame.to_parquet(folder / "a.parquet")
    frame.to_csv(folder / "a.csv")
    return dataset, frame, dict(frame), folder / "a.parquet", folder / "a.csv"


def cells_of(table, grid=PLANE):
    body = b"".join(batches.encode(table, dict.fromkeys(grid.axes, "f4"), grid))
    rows = pa.ipc.open_stream(body).read_all()
    return [np.rint(rows[axis]).tolist() for axis in grid.axes]


@pytest.mark.parametrize("names", [("latitude", "longitude"), ("lat", "lon"), ("LAT", "Longitude")])
def test_cells_and_degrees_must_agree_in_every_row_and_form(names, tmp_path):
    degrees = zip(names, PLANE.latitude_longitude([4], [5, 6]), strict=True)
    cut = xr.Dataset({name: (("y", "x"), values) for name, values in degrees})
    for table in cut, *forms(cut.assign_coords(y=[4], x=[5, 6]), tmp_path):
        assert cells_of(table) == [[4, 4], [5, 6]]
    for table in forms(cut.rename(y="row", x="column"), tmp_path):
        assert cells_of(table) == [[4, 4], [5, 6]]
    for table in forms(cut.assign_coords(y=[4], x=[5, 7]), tmp_path):
        with pytest.raises(stratus.InvalidError, match="In row 1, `x` is 7, but"):
            cells_of(table)


def test_z_must_agree_with_the_height_beside_it():
    row = {"latitude": [35], "longitude": [-97], "height": [2000], "y": [1], "x": [1]}
    assert cells_of(row | {"z": [2]}, GRID) == [[2], [1], [1]]
    with pytest.raises(stratus.InvalidError, match="`z` is 0, but"):
        cells_of(row | {"z": [0]}, GRID)
