"""A state's grid lies where its file says."""

import dask.array
import numpy as np
import pytest
import xarray as xr
import zarr

import stratus
from stratus.client.fields import Declaration
from stratus.client.initial import Initial

MODEL = Declaration({"t": "f4"}, (), {"t": {"units": "K"}}, {})
SPHERE = {"grid_mapping_name": "azimuthal_equidistant", "earth_radius": 6_371_000.0}
HERE = SPHERE | {"latitude_of_projection_origin": 52.0, "longitude_of_projection_origin": 5.0}
THERE = HERE | {"longitude_of_projection_origin": 10.0}


def load(source, grid=None):
    return Initial(source, MODEL, grid, None)


def projected(mapping=HERE, centre=0.0, units="m"):
    axes = {axis: (axis, centre + np.arange(-1, 2), {"units": units}) for axis in "yx"}
    t = ("y", "x"), np.zeros((3, 3)), {"grid_mapping": "own"}
    return xr.Dataset({"other": ((), 0, THERE), "own": ((), 0, mapping), "t": t}, axes)


def middle(source):
    return tuple(degrees[1, 1] for degrees in load(source).grid.latitude_longitude())


def with_levels(name, attributes, values=(0, 100)):
    state = projected()
    return state.assign(t=state.t.expand_dims({name: len(values)})).assign_coords(
        {name: (name, list(values), {"units": "m"} | attributes)}
    )


@pytest.mark.parametrize("attribute", ["own", "other: lat lon own: x y"])
def test_the_mapping_is_the_one_that_the_field_names(attribute):
    state = projected()
    state.t.attrs["grid_mapping"] = attribute
    assert middle(state) == pytest.approx((52, 5))
    state.t.encoding["grid_mapping"] = state.t.attrs.pop("grid_mapping")
    assert middle({"t": state.set_coords(["other", "own"]).t}) == pytest.approx((52, 5))


def test_no_other_mapping_stands_in_for_a_fields_own():
    assert load(projected().drop_vars("own")).grid.crs is None
    (state := projected()).t.attrs.clear()
    with pytest.raises(stratus.InvalidError, match="which of the grid mappings"):
        load(state)
    assert middle(state.assign(u=("n", [0], {"grid_mapping": "other"}))) == pytest.approx((52, 5))
    both = projected().assign(u=state.t.assign_attrs(grid_mapping="other"))
    with pytest.raises(stratus.InvalidError, match="different grid mappings"):
        Initial(both, Declaration({"t": "f4", "u": "f4"}, (), {}, {}), None, None)


@pytest.mark.parametrize("units", ["m", "km", "US_survey_foot"])
@pytest.mark.parametrize(
    "kind",
    [
        {},
        {"grid_mapping_name": "transverse_mercator"},
        {"grid_mapping_name": "lambert_conformal_conic", "standard_parallel": 40.0},
        {"grid_mapping_name": "lambert_conformal_conic", "standard_parallel": [46.0, 49.0]},
    ],
)
def test_the_origin_lies_at_the_false_easting_in_the_units_of_the_coordinates(kind, units):
    mapping = HERE | kind | {"false_easting": 400.0, "false_northing": 400.0}
    assert middle(projected(mapping, 400, units)) == pytest.approx((52, 5))


def test_a_lone_axis_is_the_radius_of_a_sphere():
    mapping = {"grid_mapping_name": "mercator", "semi_major_axis": 6.37e6}
    assert middle(projected(mapping, 6.37e6))[1] == pytest.approx(np.degrees(1))


def test_a_mapping_that_the_files_own_latitudes_contradict_is_refused():
    def stating(latitude):
        places = {"lat": latitude, "lon": 5.0}
        state = projected(units="km").isel(y=[1], x=[1]).assign_coords(y=[0.0], x=[0.0])
        return state.assign_coords({name: (("y", "x"), [[it]]) for name, it in places.items()})

    assert load(stating(52.0)).grid == load(stating(9.969209968386869e36)).grid
    with pytest.raises(stratus.InvalidError, match="by its `lat` and `lon`"):
        load(stating(53.0))


@pytest.mark.parametrize(
    ("name", "attributes"),
    [
        ("z", {}),
        ("altitude", {}),
        ("lev", {"standard_name": "altitude"}),
        ("level", {"long_name": "Height above mean sea level"}),
    ],
)
def test_an_altitude_places_heights(name, attributes):
    assert load(with_levels(name, attributes)).grid.cells([52], [5], [25])["z"] == [0.25]


@pytest.mark.parametrize(
    ("name", "attributes"),
    [
        ("height", {"standard_name": "height"}),
        ("z", {"long_name": "height above ground"}),
        ("z", {"standard_name": "projection_z_coordinate"}),
        ("lev", {"standard_name": "atmosphere_hybrid_height_coordinate"}),
        ("height_above_ground1", {"positive": "up"}),
        ("z", {"positive": "DOWN"}),
    ],
)
def test_no_other_length_is_taken_for_an_altitude(name, attributes):
    grid = load(state := with_levels(name, attributes)).grid
    assert grid.vertical_cells([25]) == [0.25]
    with pytest.raises(stratus.InvalidError, match="not heights above sea level"):
        grid.cells([52], [5], [25])
    with pytest.raises(stratus.InvalidError, match=r"not above sea level|has depths"):
        load(state, grid.replace(vertical=None))


def test_uneven_levels_keep_their_units_with_no_projection():
    def grid(name, units):
        return load(with_levels(name, {"units": units}, (1, 2, 4)).drop_vars("own")).grid

    assert grid("altitude", "km").vertical_cells([3000]) == [1.5]
    assert grid("level", "hPa").vertical["units"] == "hPa"


@pytest.mark.parametrize("is_file", [True, False])
def test_a_grid_of_py_art_lies_where_py_art_puts_it(tmp_path, is_file):
    import pyart

    theirs = pyart.testing.make_empty_grid((3, 4, 5), ((0, 2000), (-2e5, 2e5), (-2e5, 2e5)))
    theirs.origin_altitude["data"][:] = 1500
    theirs.add_field("t", {"data": np.zeros((3, 4, 5), "f4")})
    pyart.io.write_grid(str(path := tmp_path / "grid.nc"), theirs)
    places = theirs.point_latitude, theirs.point_longitude, theirs.point_altitude
    cells = load(path if is_file else theirs.to_xarray()).grid.cells(*(it["data"] for it in places))
    assert np.allclose([cells[axis] for axis in "zyx"], np.indices((3, 4, 5)), atol=1e-5)


@pytest.mark.parametrize(
    "longitudes",
    [
        [358, 359, 0, 1],
        [0, 1, 358, 359],
        [1, 0, 359],
        [359, 0],
        [179, -180, -179],
        [-180, 178, 179],
    ],
)
def test_a_region_across_0_or_180_degrees_has_each_value_at_its_longitude(longitudes):
    state = xr.Dataset(
        {"t": (("lat", "lon"), [longitudes] * 2)}, {"lat": [1, 0], "lon": longitudes}
    )
    loaded = load(state)
    columns = loaded.grid.cells(np.zeros(len(longitudes)), longitudes)["x"]
    assert abs(loaded.grid.spacing[1]) == 1
    assert loaded.all_cells()["t"][0, columns.round().astype(int)].tolist() == longitudes


def test_a_global_field_is_turned_to_a_grid_that_begins_elsewhere():
    longitudes = [0, 90, 180, 270]
    state = xr.Dataset(
        {"t": (("lat", "lon"), [longitudes] * 2)}, {"lat": [0, 1], "lon": longitudes}
    )
    grid = stratus.Grid.geographic([0, 1], [-180, -90, 0, 90])
    assert load(state, grid).all_cells()["t"][0].tolist() == [180, 270, 0, 90]


@pytest.mark.parametrize("longitudes", [[359.02, 360.02, 361.02], [359.02, 0.02, 1.02]])
def test_a_rotated_grid_may_count_its_longitudes_from_anywhere(longitudes):
    pole = {"grid_north_pole_latitude": 37.5, "grid_north_pole_longitude": 177.5}
    state = projected(pole | {"grid_mapping_name": "rotated_latitude_longitude"}, units="degrees")
    state = state.assign_coords(x=("x", np.float32(longitudes), state.x.attrs))
    cells = load(state).grid.cells([52.5], [-2.5])
    assert (cells["y"][0], cells["x"][0]) == pytest.approx((1, 0.98), abs=1e-4)


@pytest.mark.parametrize("version", [2, 3])
def test_zarr_with_no_names_for_its_dimensions_goes_by_position(tmp_path, version):
    cells = np.arange(6, dtype="f4").reshape(2, 3)
    group = zarr.open_group(tmp_path, mode="w", zarr_format=version)
    array = group.create_array("t", data=cells, attributes={"scale_factor": 2.0})
    assert np.array_equal(load(tmp_path).all_cells()["t"], 2 * cells)
    array.attrs["units"] = "degC"
    with pytest.raises(stratus.InvalidError, match="is in degC"):
        load(tmp_path)


@pytest.mark.parametrize("azimuth", [30.0, 90.0])
def test_y_of_an_oblique_mercator_grid_points_north(azimuth):
    mapping = HERE | {"grid_mapping_name": "oblique_mercator", "azimuth_of_central_line": azimuth}
    latitude, longitude = load(projected(mapping, units="km")).grid.latitude_longitude()
    assert (latitude[2, 1], longitude[2, 1]) == pytest.approx((52.009, 5), abs=1e-4)


def test_arrays_whose_labels_would_be_lost_are_refused():
    t = projected().t
    for field, advice in (list(t), "xarray.concat"), (t.to_pandas(), "DataArray"):
        with pytest.raises(stratus.InvalidError, match=advice):
            load({"t": field})


@pytest.mark.filterwarnings("ignore:Failed to open Zarr")
def test_zeros_of_zarr_2_do_not_become_missing(tmp_path):
    group, model = (
        zarr.open_group(tmp_path, zarr_format=2),
        Declaration({"t": "f4"}, ("t",), {}, {}),
    )
    group.create_array("t", data=np.array([0.0, 1]), attributes={"_ARRAY_DIMENSIONS": ["x"]})
    with pytest.raises(stratus.InvalidError, match="For Zarr 2"):
        Initial(tmp_path, model, None, None).all_cells()
    for advised in group["t"][...], dask.array.from_zarr(tmp_path, "t"):
        assert Initial({"t": advised}, model, None, None).all_cells()["t"].tolist() == [0, 1]


@pytest.mark.parametrize("as_coordinates", [False, True])
@pytest.mark.parametrize("names", ["yx", ("northing", "easting"), ("lat", "lon")])
def test_a_dimension_takes_its_axis_from_a_variable_along_it(names, as_coordinates):
    wanted, is_geographic = np.arange(9.0).reshape(3, 3), "lat" in names
    state = xr.Dataset({"t": (("nx", "ny"), wanted.T)})
    for name, axis, first in zip(names, "yx", (10.0, 20.0), strict=True):
        labels = {} if is_geographic else {"standard_name": f"projection_{axis}_coordinate"}
        state[name] = f"n{axis}", first + np.arange(3), labels
    state = state.set_coords(list(names)) if as_coordinates else state
    grid = (source := load(state)).grid
    assert (grid.origin, bool(grid.crs)) == ((10, 20), is_geographic)
    assert np.array_equal(source.all_cells()["t"], wanted)
    assert np.array_equal(load(state.isel(nx=[2, 1, 0]), grid).all_cells()["t"], wanted)
    with pytest.raises(stratus.InvalidError, match="but the grid has it at"):
        load(state, grid.replace(origin=(10, 21)))


def by_degrees(centre):
    """A field that names its mapping, and has latitudes and longitudes in place of y and x."""
    state = projected(centre=centre, units="km")
    north, east = (it.astype("f4") for it in load(state).grid.latitude_longitude())
    return state.drop_vars(["y", "x"]).assign(lat=(("y", "x"), north), lon=(("y", "x"), east))


def test_a_named_mapping_is_used_with_the_degrees_or_refused():
    grid = load(state := by_degrees(100)).grid
    assert [*grid.origin, *grid.spacing] == pytest.approx([99e3, 99e3, 1e3, 1e3], abs=1)
    load(state, grid)
    with pytest.raises(stratus.InvalidError, match="lies elsewhere"):
        load(by_degrees(600), grid)
    with pytest.raises(stratus.InvalidError, match="no coordinates in it"):
        load(state.drop_vars(["lat", "lon"]))
    with pytest.raises(stratus.InvalidError, match="uneven in its grid mapping"):
        load(state.isel(x=[0, 2, 1]))


@pytest.mark.parametrize(("units", "factor"), [("rad", 1), ("microradian", 1e6)])
@pytest.mark.parametrize("kind", ["coordinate", "angular_coordinate"])
def test_a_satellites_angles_are_multiplied_by_its_height(kind, units, factor):
    def disk(longitude):
        mapping = {"grid_mapping_name": "geostationary", "perspective_point_height": 35_786_000.0}
        mapping |= {"longitude_of_projection_origin": longitude, "sweep_angle_axis": "x"}
        state = projected(mapping | {"latitude_of_projection_origin": 0.0})
        for axis in "yx":
            labels = {"units": units, "standard_name": f"projection_{axis}_{kind}"}
            state[axis] = axis, 0.15 * factor * state[axis].values, labels
        return state.rename(y="line", x="column")

    grid = load(disk(-75.0)).grid
    assert grid.spacing == pytest.approx([0.15 * 35_786_000] * 2)
    assert middle(disk(-75.0)) == pytest.approx((0, -75))
    with pytest.raises(stratus.InvalidError, match="its projection differs"):
        load(disk(-137.0), grid)


def test_a_store_that_has_only_zarrs_keys_has_no_manifest():
    class LikeIcechunk(zarr.storage.MemoryStore):
        async def get(self, key, *arguments, **options):
            if not key.endswith("zarr.json") and "/c/" not in key:
                raise LookupError(key)
            return await super().get(key, *arguments, **options)

    state = xr.Dataset({"t": (("y", "x"), np.ones((2, 2)))})
    state.to_zarr(zarr.storage.MemoryStore(content := {}), consolidated=False)
    lazy = xr.open_zarr(LikeIcechunk(content, read_only=True), consolidated=False, zarr_format=3)
    assert (load(lazy).all_cells()["t"] == 1).all()
