"""A mesh, its levels and its members are what the labels of their files say."""

import numpy as np
import pytest
import xarray as xr

import stratus
from meshes.ensembles import MEMBERS, degrees, icon, mpas
from placing.test_every_entry import keeping
from stratus import InvalidError, MemberFiles, Mesh
from stratus.models import Kind, letkf

NORTH, EAST = (it + shift for it, shift in zip(degrees(mpas().points), (0, 120), strict=True))
CELLS, HEIGHTS = len(NORTH), mpas().heights
ONE = keeping({"t": ("f8", 2)})


def ugrid(listed="lon lat", north=None, east=None, **variables):
    topology = {"cf_role": "mesh_topology", "face_node_connectivity": "nodes"}
    described = {
        "mesh": ((), 0, topology | {"face_coordinates": listed}),
        "lat": ("n_face", NORTH, north or {}),
        "lon": ("n_face", EAST, east or {}),
    }
    return xr.Dataset(described | variables)


def icons(**variables):
    centres = {"clat": ("ncells", np.radians(NORTH)), "clon": ("ncells", np.radians(EAST))}
    return xr.Dataset(centres | variables)


def saved(folder, *members, grid=None):
    folder.mkdir(exist_ok=True)
    for number, member in enumerate(members):
        member.to_netcdf(folder / f"{number}.nc")
    return MemberFiles([folder / f"{number}.nc" for number in range(len(members))], grid)


def start(model, initial, **options):
    return stratus.reference(model, initial, until=0, **options)


@pytest.mark.parametrize(
    ("north", "east"),
    [
        ({"units": "degrees_N"}, {"units": "degrees_E"}),
        ({"units": "degreeN"}, {}),
        ({}, {"standard_name": "longitude"}),
        ({"long_name": "Latitude of each face"}, {}),
    ],
)
def test_either_label_says_which_of_ugrids_coordinates_is_the_latitude(north, east):
    mesh = Mesh.read(ugrid("a b", north, east).rename(lat="a", lon="b"))
    np.testing.assert_allclose([mesh.latitude, mesh.longitude], [NORTH, EAST])


def test_heights_are_converted_or_refused_by_their_labels():
    def mesh(values, **labels):
        return Mesh.read(ugrid(height=(("layer", "n_face"), values, labels)))

    np.testing.assert_allclose(mesh(HEIGHTS / 1000, units="km").heights, HEIGHTS)
    for labels in {"standard_name": "height"}, {"positive": "down"}, {"units": "m2 s-2"}:
        with pytest.raises(InvalidError, match="no height above sea level"):
            mesh(HEIGHTS, **labels)


def test_levels_keep_the_files_numbers_and_icons_ground_is_its_last(tmp_path):
    labels = {"standard_name": "height", "long_name": "generalized_height", "axis": "Z"}
    member = icons(t=(("height", "ncells"), HEIGHTS), ps=("ncells", NORTH))
    member = member.assign_coords(height=("height", np.arange(1.0, 6), labels))
    files = saved(tmp_path, member, member.assign(t=member.t + 1))
    model = letkf(2, fields=["t", "ps"], kinds={"t": Kind("t", 9e3, 0.9)}, grid=files.grid)
    row = {"latitude": NORTH[[99]], "longitude": EAST[[99]], "level": [3], "variance": [1]}
    state = stratus.reference(model, files, [(1, row | {"value": HEIGHTS[2, [99]] + 1})])
    assert state.z[(state.t[..., 0] != HEIGHTS).any("ncells")].values.tolist() == [3]
    files.write(state[["ps"]] * 0 + state.z)
    assert (xr.load_dataset(files.paths[0]).ps == 5).all()
    assert Mesh.read(state) == files.grid


def test_tables_and_members_are_no_levels():
    tables = icons(owner=(("ncells", "splits"), np.zeros((CELLS, 4), "i4")))
    tables["weights"] = ("ncells", "sides"), np.zeros((CELLS, 3))
    member = xr.Dataset({"t": (("plev", "ncells"), HEIGHTS)}, {"plev": 1e4 * np.arange(5, 10)})
    member.plev.attrs["units"] = "Pa"
    assert Mesh.read(tables, member).levels == tuple(member.plev.values)
    assert Mesh.read(tables, member.isel(plev=0, drop=True)).shape == (CELLS,)
    assert Mesh.read(icons(t=(("number", "ncells"), HEIGHTS))).shape == (CELLS,)


def test_a_field_named_height_on_pressure_levels_is_only_a_field(cluster, name, tmp_path):
    mesh = Mesh(NORTH, EAST, levels=1e4 * np.arange(9, 4, -1), vertical={"units": "Pa"})
    model = keeping({"height": "f8"})
    path = cluster.simulation(name, model, {"height": HEIGHTS}, grid=mesh).export(
        tmp_path / "a.zarr"
    )
    assert cluster.simulation(f"{name}-again", model, path).grid == mesh


def test_a_surface_is_written_from_the_ground_or_not_at_all(tmp_path):
    member = ugrid(t=(("layer", "n_face"), HEIGHTS), ps=("n_face", NORTH))
    model = keeping(dict.fromkeys(["t", "ps"], ("f8", 2)))
    for heights, ground in (HEIGHTS, 0), (HEIGHTS[::-1], 4):
        files = saved(tmp_path, *[member.assign(height=(member.t.dims, heights))] * 2)
        state = start(model, files)
        files.write(state[["ps"]] * 0 + state.z)
        assert (xr.load_dataset(files.paths[0]).ps == ground).all()
    files = saved(tmp_path, member, member)
    with pytest.raises(InvalidError, match="nothing says which that is"):
        files.write(start(model, files) + 1)


def test_a_state_whose_levels_or_members_were_sorted_is_not_written(tmp_path):
    mesh = Mesh(NORTH, EAST, levels=HEIGHTS[:, 0], dimension="nCells")
    member = xr.Dataset({"t": (("nCells", "nVertLevels"), HEIGHTS.T)})
    files = saved(tmp_path, member, member, grid=mesh)
    files.write(state := start(ONE, files))
    with pytest.raises(InvalidError, match="levels are not in the order"):
        files.write(state.sortby("z", ascending=False))
    state = state.assign_coords(member=["b", "a"]).assign_attrs(stratus_members='[["a", "b"]]')
    with pytest.raises(InvalidError, match="has the members"):
        files.write(state)


def test_the_levels_of_grid_and_the_numbers_of_cells_count_too(tmp_path):
    mesh = Mesh(NORTH, EAST, levels=HEIGHTS[:, 0])
    member = xr.Dataset({"t": (("layer", "cell"), HEIGHTS)})
    files = saved(tmp_path, member, member, grid=mesh.with_levels(HEIGHTS[::-1, 0]))
    with pytest.raises(InvalidError, match="not in the order of the files"):
        start(ONE, files, grid=mesh)
    model, numbered = keeping({"t": "f8"}), member.assign_coords(cell=np.arange(CELLS))
    assert np.array_equal(start(model, numbered, grid=mesh).t, HEIGHTS)
    with pytest.raises(InvalidError, match="not in the order of `cell`"):
        start(model, numbered.roll(cell=1, roll_coords=True), grid=mesh)


def test_a_function_must_give_the_cells_of_its_box():
    mesh, model = Mesh(NORTH, EAST), keeping({"t": "f8"})
    state = start(model, {"t": NORTH}, grid=mesh)
    assert np.array_equal(start(model, lambda box: {"t": state.t[box]}, grid=mesh).t, NORTH)
    with pytest.raises(InvalidError, match="another order"):
        start(model, lambda box: {"t": state.t[::-1][box]}, grid=mesh)


def test_a_state_with_no_coordinate_of_levels_is_written_as_it_comes(tmp_path):
    member = icons(
        t=(("plev", "ncells"), HEIGHTS), plev=("plev", np.arange(5, 10), {"units": "Pa"})
    )
    files = saved(tmp_path, member, member)
    files.write(start(ONE, files).isel(z=slice(None, None, -1)).drop_vars("z"))
    assert np.array_equal(xr.load_dataset(files.paths[0]).t, HEIGHTS[::-1])


def test_a_later_job_knows_the_marks_of_the_mesh(cluster, name, tmp_path):
    paths, grid = icon().write(tmp_path / "own")
    others, _ = icon().write(tmp_path / "other", lambda it, _: it.assign_attrs(uuidOfHGrid="other"))
    cluster.simulation(name, keeping({"temp": ("f8", MEMBERS)}), MemberFiles(paths, grid))
    sim = cluster.open(name)
    sim.assign(paths)
    for files in MemberFiles(others), MemberFiles(others, sim.grid):
        with pytest.raises(InvalidError, match="uuidOfHGrid is not the mesh's"):
            sim.assign(files)
        with pytest.raises(InvalidError, match="uuidOfHGrid is not the mesh's"):
            files.write(sim.read()[["temp"]].drop_attrs(deep=False))


def test_files_that_do_not_show_their_mesh_need_the_users_word(tmp_path):
    mesh, member = Mesh(NORTH, EAST), xr.Dataset({"t": ("ncells", NORTH)})
    files = saved(tmp_path, member, member)
    state = start(ONE, MemberFiles(files.paths, grid=mesh))
    for call in lambda: start(ONE, files, grid=mesh), lambda: files.write(state):
        with pytest.raises(InvalidError, match=r"give `MemberFiles\(paths, grid="):
            call()


@pytest.mark.parametrize("dimension", ["member", "run"])
def test_members_that_xarray_has_joined_are_each_checked(dimension):
    members = [mpas().dataset(number) for number in range(2)]
    mesh, model = Mesh.read(members[0]), keeping({"theta": ("f8", 2)})

    def joined(second):
        return xr.concat([members[0], second], dimension, data_vars="all", compat="equals")

    assert np.array_equal(start(model, joined(members[1])).theta, mpas().fields["theta"][..., :2])
    for second, saying in [
        (members[1].isel(nCells=slice(None, None, -1)), "in another order"),
        (members[1].assign(zgrid=members[1].zgrid + 9), "heights are not the mesh's"),
        (members[1].assign(xtime=("Time", [b"2026-05-20_21:00:00"])), "has the xtime"),
    ]:
        with pytest.raises(InvalidError, match=saying):
            start(model, joined(second), grid=mesh)


def test_members_must_hold_at_one_time_whenever_they_began(tmp_path):
    def member(began, step):
        since = {"units": f"hours since 2026-05-20 {began:02}:00"}
        return icons(t=("ncells", NORTH), time=((), 0, since), valid_time=((), step, since))

    assert start(ONE, saved(tmp_path, member(0, 6), member(3, 3))).sizes["member"] == 2
    with pytest.raises(InvalidError, match="its time is 2026-05-20T03:00:00"):
        start(ONE, saved(tmp_path, member(0, 6), member(0, 3)))


def test_members_must_have_the_models_units_and_each_others(tmp_path):
    kelvins, celsius = (icons(t=("ncells", NORTH, {"units": it})) for it in ("K", "degC"))
    with pytest.raises(InvalidError, match=r"Member 1.* in degC, but the first member's is in K"):
        start(ONE, saved(tmp_path, kelvins, celsius))
    files, model = (
        saved(tmp_path, celsius, celsius),
        keeping(ONE.state, attributes={"t": {"units": "K"}}),
    )
    with pytest.raises(InvalidError, match="in degC, but the model declares K"):
        start(model, files)
    with pytest.raises(InvalidError, match="in degC, but the state's is in K"):
        files.write(start(model, {"t": 0}, grid=files.grid))


def test_a_field_with_no_members_must_be_the_same_in_all_files(tmp_path):
    model, member = keeping({"t": "f8"}), icons(t=("ncells", NORTH))
    assert np.array_equal(start(model, saved(tmp_path, member, member)).t, NORTH)
    with pytest.raises(InvalidError, match=r"Member 1.* t is not the first member's"):
        start(model, saved(tmp_path, member, member.assign(t=member.t + 1)))


def test_a_default_is_placed_and_leaves_the_empty_slots_as_any_source_does(cluster, name, tmp_path):
    files = saved(tmp_path, *[icons(t=("ncells", NORTH))] * 2)
    north = xr.DataArray(
        NORTH, {"latitude": ("ncells", NORTH), "longitude": ("ncells", EAST)}, "ncells"
    )
    state = ONE.state | {"one": "f4", "north": "f8"}
    model = keeping(state, defaults={"one": 1.0, "north": north})
    first = cluster.simulation(name, model, files).read()
    assert np.array_equal(first.north, NORTH)
    assert (
        cluster.simulation(f"{name}-again", model, first).read().stratus_digest
        == first.stratus_digest
    )
    with pytest.raises(InvalidError, match="another order"):
        start(keeping(state, defaults={"one": 1.0, "north": north[::-1]}), files)
