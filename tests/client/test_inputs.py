"""Each input is read as its labels, units and masks say, or is refused.

The reference and the client read inputs with the same code, so these need no cluster.
"""

import numpy as np
import pint
import pyarrow as pa
import pytest
import xarray as xr

import stratus
from stratus.client import initial as initial_module
from stratus.client.batches import encode
from stratus.client.initial import Initial

UNITS = pint.UnitRegistry()
GRID = stratus.Grid.around(35, -97, shape=(3, 4, 5), spacing=1000)
CELLS = np.arange(60, dtype="f4").reshape(GRID.shape)
RAMP = xr.Dataset({"t": (("z", "y", "x"), CELLS)}, GRID.coordinates())
GLOBAL = xr.Dataset(
    {"t": (("level", "lat", "lon"), CELLS)},
    {
        "level": ("level", [900, 800, 700], {"units": "hPa"}),
        "lat": [36.0, 35, 34, 33],
        "lon": np.arange(260.0, 265),
    },
)
PLACE = {"latitude": [35.0], "longitude": [-97.0], "height": [2000.0], "t": [1.0]}
MODEL = stratus.Model({"t": "f4"}, {"t": "f4"}, attributes={"t": {"units": "m s-1"}})


def read(initial, model=MODEL, **arguments):
    return stratus.reference(model, initial, until=0, compiled=False, **arguments)


def rows(observations, grid=GRID):
    body = encode(observations, list(MODEL.observation), grid)
    return pa.ipc.open_stream(b"".join(body)).read_all().to_pydict()


def in_km(dataset):
    return dataset.assign_coords({a: (a, dataset[a].data / 1000, {"units": "km"}) for a in "zyx"})


@pytest.mark.parametrize(
    "initial",
    [
        RAMP.isel(y=slice(None, None, -1)),
        {"t": RAMP.t.isel(z=slice(None, None, -1)).transpose("x", "z", "y")},
        in_km(RAMP),
        RAMP.expand_dims(time=[0]),
        RAMP.assign(t=(RAMP.t * 2).astype("i2").assign_attrs(scale_factor=0.5)),
        RAMP.assign(t=RAMP.t.assign_attrs(units="m/s")),
        {"t": CELLS * UNITS("m/s")},
        lambda z, y, x: RAMP.isel(z=z, y=y, x=x).isel(x=slice(None, None, -1)),
    ],
)
def test_labelled_cells_land_where_their_labels_say(initial):
    assert np.array_equal(read(initial, grid=GRID).t, CELLS)


ELSEWHERE = stratus.Grid.around(45, -97, shape=GRID.shape, spacing=1000)


@pytest.mark.parametrize(
    ("initial", "complaint"),
    [
        (RAMP.assign_coords(z=[10, 50, 2000]), "but the grid has it at"),
        (RAMP.assign_coords(x=RAMP.x + 500), "but the grid has it at"),
        (RAMP.assign_coords(z=RAMP.z.assign_attrs(units="Pa")), "cannot be converted"),
        (RAMP.assign(crs=((), 0, ELSEWHERE.crs.to_cf())), "lies elsewhere"),
        (
            RAMP.drop_vars(["y", "x"]).assign_coords(
                XLAT=(("y", "x"), GRID.latitude_longitude()[0][::-1]),
                XLONG=(("y", "x"), GRID.latitude_longitude()[1]),
            ),
            "lies elsewhere",
        ),
        (RAMP.rename(z="member"), "Rename them"),
        (RAMP.assign(t=RAMP.t.assign_attrs(units="knots")), "the model declares m s-1"),
        ({"t": CELLS * UNITS("km/h")}, "the model declares m s-1"),
        (RAMP.assign(t=RAMP.t.assign_attrs(_FillValue=7)), "missing"),
        ({"t": np.ma.masked_equal([1.0, 2, 3, -9999, 5], -9999)}, "missing"),
    ],
)
def test_an_initial_state_that_contradicts_the_grid_or_the_model_is_refused(initial, complaint):
    with pytest.raises(stratus.InvalidError, match=complaint):
        read(initial, grid=GRID)


def test_a_projected_file_in_kilometres_gives_a_grid_in_metres():
    source = in_km(RAMP).assign(crs=((), 0, GRID.crs.to_cf()))
    assert Initial(source, MODEL, None, None).grid == GRID


def test_levels_latitudes_and_longitudes_keep_their_coordinates():
    state = read(GLOBAL.transpose("lon", "level", "lat"))
    assert np.array_equal(state.t, CELLS)
    assert (state.z.units, state.y.standard_name) == ("hPa", "latitude")
    assert state.t.sel(z=800, y=35, x=263) == GLOBAL.t.sel(level=800, lat=35, lon=263)


def test_pressure_levels_are_not_taken_for_heights():
    grid = Initial(GLOBAL, MODEL, None, None).grid
    assert stratus.Grid.from_metadata(grid.shape, grid.periodic, grid.to_metadata()) == grid
    with pytest.raises(stratus.InvalidError, match="not heights"):
        rows(PLACE | {"height": [800]}, grid)
    placed = rows({"latitude": [35], "longitude": [-97], "z": [1], "t": [0]}, grid)
    assert placed == {"z": [1], "y": [1], "x": [3], "t": [0]}


def test_the_fields_of_a_dict_are_aligned_with_each_other():
    model = stratus.Model({"a": "f4", "b": "f4"})
    state = read({"a": RAMP.t, "b": RAMP.t.sortby("y", ascending=False)}, model)
    assert np.array_equal(state.a, state.b)
    square = xr.DataArray(np.eye(2), dims=("p", "q"))
    with pytest.raises(stratus.InvalidError, match="Rename them"):
        read({"a": square, "b": square.T}, model)


def test_an_integer_just_beyond_its_type_is_refused():
    with pytest.raises(stratus.InvalidError, match="beyond int64"):
        read({"n": [2.0**63]}, stratus.Model({"n": "i8"}))


def test_a_fingerprint_covers_every_cell_of_an_array_and_of_a_function(monkeypatch):
    monkeypatch.setattr(initial_module, "SLAB_BYTES", 12)

    def fingerprint(source):
        return Initial(source, MODEL, None, GRID.shape).fingerprint().split("-")

    changed = [CELLS + (cell == CELLS) for cell in range(-1, CELLS.size)]
    assert len({fingerprint({"t": cells})[1] for cells in changed}) == len(changed)
    assert fingerprint(lambda *box: {"t": CELLS[box]}) == fingerprint({"t": CELLS})
    assert fingerprint(lambda *box: {"t": CELLS[box] + 1}) != fingerprint({"t": CELLS})


STATIONS = xr.Dataset({name: ("station", values) for name, values in PLACE.items()})


@pytest.mark.parametrize(
    "observations",
    [
        PLACE | {"height": np.array([2.0]) * UNITS.km},
        PLACE | {"latitude": np.radians([35.0]) * UNITS.radian},
        STATIONS.assign(height=("station", [2.0], {"units": "km"})),
        STATIONS.assign(quality=(("station", "check"), [[1, 2, 3]])),
        STATIONS.assign(t=("station", [10], {"scale_factor": 0.1})),
    ],
)
def test_observations_are_read_in_their_own_units_and_once_each(observations):
    assert rows(observations) == {k: pytest.approx(v) for k, v in rows(PLACE).items()}


@pytest.mark.parametrize(
    ("observations", "complaint"),
    [
        (PLACE | {"latitude": np.ma.array([35.0], mask=[True])}, "not finite"),
        (PLACE | {"height": np.ma.array([0], mask=[True])}, "not finite"),
        (PLACE | {"longitude": [-97.0 - 3 * 360]}, "not finite"),
        (PLACE | {"height": np.array([5], "m8[s]")}, "not numbers"),
        (PLACE | {"height": np.array([850.0]) * UNITS.hPa}, "cannot be converted"),
        (PLACE | {"t": np.array([1.0]) * UNITS.knot}, "is a quantity"),
        (STATIONS.assign(x=("station", [1], {"units": "km"})), "count in cells"),
        (pa.table([[0]] * 5, list("zyxtt")), "two columns"),
    ],
)
def test_observations_that_cannot_be_read_as_meant_are_refused(observations, complaint):
    with pytest.raises(stratus.InvalidError, match=complaint):
        read({"t": 0}, grid=GRID, batches=[(1, observations)])


def test_a_position_that_f4_would_move_is_refused():
    far = [(1, {"x": [2**22 + 0.25], "t": [0]})]
    with pytest.raises(stratus.InvalidError, match='declare it "f8"'):
        read({"t": 0}, shape=(2**22 + 2,), batches=far)
    read({"t": 0}, stratus.Model({"t": "f4"}, {"x": "f8"}), shape=(2**22 + 2,), batches=far)


@pytest.mark.parametrize("table", [np.ma.masked_equal([1.0, -9999], -9999), np.ma.masked])
def test_a_model_cannot_use_a_table_with_masked_entries(table):
    model = stratus.Model({"t": "f8"})

    @model.aggregate
    def aggregate(cell, total):
        cell.t = table.mean()

    with pytest.raises(stratus.ModelError, match="`table`, a Masked"):
        model.compile(1)
