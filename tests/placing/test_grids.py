"""What a grid keeps of its first state's labels, and what it compares with them later."""

import netCDF4
import numpy as np
import pyproj
import pytest
import xarray as xr

import stratus
from placing.test_every_entry import ALTITUDE, MODEL, PRESSURE, keeping
from stratus import Grid, InvalidError, MemberFiles
from stratus.client.initial import Initial


def skewed(north, east):
    """As cfgrib gives a rotated grid: with degrees in each cell, and no grid mapping."""
    rows, columns = np.mgrid[:4, :5]
    places = {"latitude": north + rows - 0.05 * columns, "longitude": east + columns + 0.1 * rows}
    return xr.Dataset({"t": (("y", "x"), rows)}, {k: (("y", "x"), it) for k, it in places.items()})


def test_a_grid_with_no_projection_remembers_where_its_first_state_lay(cluster, name, tmp_path):
    cluster.simulation(name, MODEL, skewed(48, 5))
    sim = cluster.simulation(name, MODEL, skewed(48, 5))
    copy = cluster.simulation(f"{name}-copy", MODEL, sim.export(tmp_path / "state.zarr"))
    for it in sim, copy:
        it.assign(skewed(48.01, 365))
        for other in skewed(-30, -60), skewed(49, 5), skewed(48, 5).isel(y=slice(None, None, -1)):
            with pytest.raises(InvalidError, match="lies elsewhere than the simulation"):
                it.assign(other)
    with pytest.raises(InvalidError, match="lies elsewhere than the simulation"):
        stratus.reference(MODEL, skewed(48, 5), assignments=[(1, skewed(49, 5))])
    away = cluster.simulation(f"{name}-away", MODEL, skewed(-30, -60))
    with pytest.raises(InvalidError, match="has another grid"):
        sim.derive(p=stratus.field("t").at(0, away))


def test_pressures_along_a_first_states_levels_become_its_levels():
    pressure = "nlev", [500.0, 700, 1000], {"units": "hPa", "standard_name": "air_pressure"}
    values = np.arange(12.0).reshape(3, 2, 2)
    first = xr.Dataset({"t": (("nlev", "y", "x"), values), "pressure": pressure})
    state = stratus.reference(MODEL, first, assignments=[(1, first.isel(nlev=[2, 1, 0]) + 0)])
    assert state.z.values.tolist() == [500, 700, 1000]
    assert np.array_equal(state.t, values)


@pytest.mark.parametrize(
    ("label", "steps"), [(ALTITUDE, 1), (PRESSURE, -1), (PRESSURE, 1)], ids=["m", "hPa", "top"]
)
def test_a_grid_of_numbered_levels_remembers_which_way_is_up(cluster, name, label, steps):
    dims, values = ("lev", "lat", "lon"), np.arange(12.0).reshape(3, 2, 2)
    places = 500 + steps * values
    places[0, 0, 0] = np.nan
    degrees = {"lat": [0.0, 1], "lon": [0.0, 1]}
    first = xr.Dataset({"t": (dims, values), "p": (dims, places, label)}, degrees)
    turned = first.isel(lev=[2, 1, 0])
    assert np.array_equal(stratus.reference(MODEL, first, assignments=[(1, turned)]).t, values)
    cluster.simulation(name, MODEL, first)
    (sim := cluster.simulation(name, MODEL, first)).assign(turned)
    assert np.array_equal(sim.run(1).t, values)
    (bare := cluster.simulation(f"{name}-bare", MODEL, first.drop_vars(degrees))).assign(first)
    with pytest.raises(InvalidError, match="upside down"):
        bare.assign(turned)


def test_a_map_near_the_ground_still_fills_the_levels_and_any_map_a_surface():
    grid = Grid.around(35, -97, shape=(3, 2, 2), spacing=1000)
    screen = xr.DataArray(np.eye(2), dims=("y", "x"))
    screen.coords["height"] = (), 2.0, {"standard_name": "height", "units": "m"}
    state = stratus.reference(MODEL, {"t": screen}, grid=grid, until=0)
    assert (state.t.values == np.eye(2)).all()
    model = keeping({"t": stratus.Surface("f8")})
    assert (stratus.reference(model, {"t": state.t[0]}, grid=grid).t.values == np.eye(2)).all()


def test_a_level_is_told_by_its_units_alone_or_by_its_number():
    grid = Grid.around(35, -97, shape=(3, 2, 2), spacing=1000)
    grid = grid.replace(levels=[1000, 700, 500], vertical={"units": "hPa"})
    values = xr.DataArray(np.arange(12.0).reshape(3, 2, 2), dims=("z", "y", "x"))
    values.coords["p"] = "z", [5e4, 7e4, 1e5], {"units": "Pa"}
    assert np.array_equal(stratus.reference(MODEL, {"t": values}, grid=grid).t, values[::-1])
    for one in values[0], values[0].drop_vars("p").assign_coords(level=500):
        with pytest.raises(InvalidError, match="is of the one level"):
            stratus.reference(MODEL, {"t": one}, grid=grid)


def test_the_earths_axes_may_be_in_kilometres():
    crs = pyproj.CRS("+proj=stere +lat_0=90 +lat_ts=60 +lon_0=0 +a=6378137 +b=6356752")
    mapping = {k: v for k, v in crs.to_cf().items() if k not in ("crs_wkt", "inverse_flattening")}
    mapping |= {"semi_major_axis": 6378.137, "semi_minor_axis": 6356.752}
    x, y = pyproj.Proj(crs)(5, 52)
    axes = {"y": y + 1000 * np.arange(3), "x": x + 1000 * np.arange(3)}
    state = xr.Dataset({"t": (("y", "x"), np.eye(3)), "crs": ((), 0, mapping)}, axes)
    grid = Initial(state, MODEL, None, None).grid
    np.testing.assert_allclose([*grid.horizontal_cells(52, 5).values()], 0, atol=1e-6)
    with pytest.raises(InvalidError, match="not one of the Earth"):
        Grid((2, 2), projection="+proj=stere +lat_0=90 +R=6371").horizontal_cells(52, 5)


def test_wrfs_members_must_have_about_the_simulations_heights(cluster, name, tmp_path):
    paths, model = stratus.TwinExperiment(tmp_path, 2, (6, 6, 8)).paths, keeping({"T": ("f4", 2)})
    sim, grid = cluster.simulation(name, model, paths), MemberFiles(paths).grid
    with pytest.raises(InvalidError, match="not in the order of the files"):
        stratus.reference(model, paths, grid=grid.replace(levels=grid.heights[::-1, 0, 0]))

    def lift(metres):
        with netCDF4.Dataset(paths[0], "r+") as file:
            file["PH"][:] = 9.81 * metres

    lift(20)
    sim.assign(paths, id="usual")
    lift(3000)
    with pytest.raises(InvalidError, match="over a level from"):
        cluster.open(name).assign(paths, id="moved")
    sim.assign(MemberFiles(paths, grid=sim.grid), id="moved")


@pytest.mark.parametrize("levels", [{}, {"levels": [1000, 700, 500], "vertical": {"units": "hPa"}}])
def test_a_thickness_or_a_reference_in_pascals_is_not_the_pressure_of_levels(levels):
    grid = Grid.around(35, -97, shape=(3, 2, 2), spacing=1000).replace(**levels)
    values = xr.DataArray(np.arange(12.0).reshape(3, 2, 2), dims=("lev", "y", "x"))
    values.coords["dp"] = "lev", [5.0, 20, 50], {"units": "hPa"}
    values.coords["P0"] = (), 1e5, {"units": "Pa"}
    for it in values, values[0]:
        assert (stratus.reference(MODEL, {"t": it}, grid=grid).t.values == it.values).all()


@pytest.mark.parametrize("as_coordinate", [False, True])
def test_an_unused_height_makes_no_dimension_the_levels(as_coordinate):
    def started(declared, dims, values, **coordinates):
        height = dims[-3:], np.ones(values.shape[-3:]), {"units": "m"}
        state = xr.Dataset({"t": (dims, values), "height": height}, coordinates)
        state = state.set_coords("height") if as_coordinate else state
        grid = Grid(values.shape[:-3] + values.shape[-2:])
        return stratus.reference(keeping({"t": declared}), state, grid=grid, until=0).t

    values = np.arange(48.0).reshape(2, 2, 3, 4)
    for dim in "ens", "number":
        found = started(("f8", 2), (dim, "y", "x"), values[0])
        assert np.array_equal(found.transpose("member", ...), values[0])
        found = started(("f8", 2), ("k", dim, "y", "x"), values)
        assert np.array_equal(found.transpose("z", "member", ...), values)
    assert np.array_equal(started("f8", ("step", "y", "x"), values[0, :1], step=[0]), values[0, 0])
