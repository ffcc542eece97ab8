"""An ensemble goes from files like WRF's into a simulation and back, with heights by column."""

import shutil
import sys

import matplotlib.pyplot as plt
import netCDF4
import numpy as np
import pytest
import xarray as xr

import stratus
from bench.radar_letkf import Independent, radar_filter
from stratus import MemberFiles, durable, observations
from stratus.models import Kind, letkf

SHAPE = (6, 20, 22)


@pytest.fixture
def experiment(tmp_path):
    return stratus.TwinExperiment(tmp_path, 5, SHAPE)


def contents(paths):
    return xr.concat([xr.load_dataset(path) for path in paths], "Time")


def test_a_cycle_has_the_references_bits_though_a_node_is_destroyed(experiment, tmp_path):
    files = MemberFiles(experiment.paths)
    model = radar_filter(5, files.grid, adaptive=True)
    with stratus.LocalCluster(nodes=5) as cluster:
        cluster.simulation("radar", model, files)
        sim = cluster.open("radar")
        assert sim.grid == files.grid
        experiment.forecast()
        table = observations.read(experiment.observe(tmp_path / "ioda.nc"))
        sim.assign(experiment.paths)
        sim.observe(table)
        sim.run(1, wait=False)
        cluster.nodes[1].kill()
        shutil.rmtree(cluster.nodes[1].dir)
        state, departures = sim.run(1).load(), observations.departures(sim, table)
    wanted = stratus.reference(model, files, [(1, table)])
    for name in model.state:
        np.testing.assert_array_equal(state[name], wanted[name])
    independent = Independent(files.paths, table, files.grid)
    assert (
        independent.difference(state, np.random.default_rng(0).integers(SHAPE, size=(30, 3))) < 1e-6
    )
    np.testing.assert_allclose(departures.omb, independent.miss, atol=1e-5)
    files.write(state)
    is_echo = table.kind == "reflectivity"
    after = Independent(files.paths, table, files.grid).miss
    np.testing.assert_allclose(departures.oma[is_echo], after[is_echo], atol=1e-5)

    used = departures[is_echo & independent.is_used]
    drawn = stratus.plot.evolution(departures, "reflectivity").lines[0].get_ydata()
    np.testing.assert_allclose(drawn, (used[["omb", "oma"]] ** 2).mean() ** 0.5)
    assert stratus.plot.profile([departures], "reflectivity", bins=1).lines[
        0
    ].get_xdata() == pytest.approx(drawn[:1])
    bars = stratus.plot.rank_histogram(departures, "reflectivity").patches
    assert (len(bars), sum(bar.get_height() for bar in bars)) == (6, len(used))
    plt.close("all")


def test_a_cycle_with_no_observations_changes_no_value(cluster, name, experiment):
    model, before = (
        letkf(5, 1, experiment.fields, inflation=1.2, rtps=0.9),
        contents(experiment.paths),
    )
    for _ in range(2):
        sim = cluster.simulation(name, model, experiment.paths)
    assert sim.fork(f"{name}-fork", model=model).grid == MemberFiles(experiment.paths).grid
    MemberFiles(experiment.paths).write(sim.run(1))
    assert contents(experiment.paths).identical(before)
    sim.assign(experiment.paths[:1], member=3)
    np.testing.assert_array_equal(sim.run(2).U, sim.read(1).U[..., [0, 1, 2, 0, 4]])


@pytest.mark.parametrize(("attribute", "value"), [("DX", 1000.0), ("CEN_LAT", 35.4)])
def test_files_of_another_domain_are_not_assigned(cluster, name, experiment, attribute, value):
    sim = cluster.simulation(name, letkf(5, 1, ["T"]), experiment.paths)
    with pytest.raises(stratus.InvalidError, match="is listed twice"):
        sim.assign(experiment.paths[:4] + experiment.paths[:1])
    for path in experiment.paths:
        with netCDF4.Dataset(path, "r+") as file:
            file.setncattr(attribute, value)
    with pytest.raises(stratus.InvalidError, match=f"Member 0.*its {attribute}"):
        sim.assign(experiment.paths)
    assert not list(sim.batches())


def test_an_idealised_run_takes_no_files_of_another_spacing(cluster, name, experiment):
    def restate(**attributes):
        for path in experiment.paths:
            with netCDF4.Dataset(path, "r+") as file:
                file.setncatts(attributes)

    restate(MAP_PROJ=0)
    sim = cluster.simulation(name, letkf(5, 1, ["T"]), experiment.paths)
    restate(DX=500.0)
    for paths, member in (experiment.paths, None), (experiment.paths[:1], 2):
        with pytest.raises(stratus.InvalidError, match="DX is 500, but the simulation's is 2000"):
            sim.assign(paths, member=member)


def test_a_commit_brings_its_heights_and_a_model_must_be_for_its_grid(cluster, name, tmp_path):
    heights = np.array([0, 100, 300.0])[:, None, None] + np.arange(20).reshape(4, 5)
    grid = stratus.Grid.around(35, -97, shape=heights.shape, spacing=3000, levels=heights)
    model = stratus.Model({"t": "f8"})
    model.aggregate(lambda cell, total: None)
    sim = cluster.simulation(name, model, {"t": 1.0}, grid=grid)
    starts = sim.export(tmp_path / "commit.zarr"), sim.read(0)
    for n, start in enumerate(starts * 2):
        again = cluster.simulation(f"{name}-{n % 2}", model, start)
        assert again.grid == grid
        assert again.read(0).stratus_digest == sim.read(0).stratus_digest
    for model.made_for in grid.replace(spacing=1000), grid.replace(levels=heights + 50):
        with pytest.raises(stratus.ModelError, match="was made for"):
            sim.fork(f"{name}-other", model=model)
        with pytest.raises(stratus.ModelError, match="was made for"):
            cluster.simulation(f"{name}-other", model, starts[1][["t"]])


def test_a_staggered_wind_gets_the_change_once_however_often_it_is_written(experiment):
    files, before = MemberFiles(experiment.paths), contents(experiment.paths)
    state = stratus.reference(letkf(5, 1, ["U", "T"], dtype="f4"), files, until=0)
    np.testing.assert_array_equal(state.U[2, 3, 4], before.U[:, 2, 3, 4:6].mean("west_east_stag"))
    joined = stratus.reference(
        letkf(5, 1, ["U", "T"], dtype="f4"), before.rename(Time="member"), until=0
    )
    np.testing.assert_array_equal(joined.U, state.U)
    state.U[2, 3, 4, 1] += 2
    state.T[2, 3, 4, 1] = 9
    before.U[1, 2, 3, 4:6] += 1
    before["T"][1, 2, 3, 4] = 9
    for _ in range(2):
        files.write(state)
        xr.testing.assert_allclose(contents(files.paths).drop_vars("U_ANALYSIS"), before, rtol=1e-6)


@pytest.mark.parametrize(
    ("damage", "message"),
    [
        (lambda file: file.renameVariable("T", "THM"), "it has no variable T"),
        (
            lambda file: file["T"].__setitem__((0, 1, 2, 3), np.nan),
            r"T is missing or not finite at \(1, 2, 3\)",
        ),
        (
            lambda file: file.setncattr("DX", 3000.0),
            "its DX is 3000.0, but the first member's is 2000.0",
        ),
    ],
)
def test_a_bad_member_is_named(experiment, damage, message):
    with pytest.raises(stratus.InvalidError, match="`T` has 4 members, but there are 5 files"):
        stratus.reference(letkf(4, 1, ["T"]), experiment.paths)
    with netCDF4.Dataset(experiment.paths[3], "r+") as file:
        damage(file)
    with pytest.raises(stratus.InvalidError, match=f"Member 3, .*member_03.nc: {message}"):
        stratus.reference(letkf(5, 1, ["T"]), experiment.paths)


def test_no_file_changes_unless_all_can_be_written(experiment, tmp_path):
    state = stratus.reference(letkf(5, 1, ["T"]), experiment.paths, until=0) + 1
    experiment.paths[4].write_bytes(experiment.paths[4].read_bytes()[:9000])
    before = {path: path.read_bytes() for path in tmp_path.iterdir()}
    with pytest.raises(stratus.InvalidError, match=r"Member 4, .*member_04\.nc"):
        MemberFiles(experiment.paths).write(state)
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == before


def test_a_height_is_found_in_its_own_column():
    heights = np.array([0, 100, 400.0])[:, None, None] + [[0, 200], [40, 240]]
    grid = stratus.Grid((3, 2, 2), levels=heights)
    found = grid.vertical_cells([100, 370, 150, 700], y=[0, 0.5, 0, -3], x=[0, 0.5, 1, 0])
    assert found.tolist() == [1, 1.5, -0.5, 3]
    assert grid == grid.replace() != grid.replace(levels=heights + 1)
    heights[2, 1, 0] = 0
    with pytest.raises(stratus.InvalidError, match=r"cell \(2, 1, 0\) is 0"):
        grid.replace(levels=heights)


def test_departures_go_by_a_tables_units_and_packing(cluster, name):
    grid = stratus.Grid.around(35, -97, shape=(6, 5, 5), spacing=1000)
    u = xr.DataArray(np.arange(6.0)[:, None] * 10 + [-1, 0, 1], dims=("z", "member"))
    model = letkf(3, kinds={"u": Kind("u", 3000)}, grid=grid)
    (sim := cluster.simulation(name, model, {"u": u}, grid=grid)).run(1)
    columns = {"kind": "u", "latitude": 35.0, "longitude": -97.0, "variance": 1.0}
    table = xr.Dataset({column: ("row", [it]) for column, it in columns.items()})
    table["height"] = "row", [3.0], {"units": "km"}
    table["value"] = "row", np.array([310], "i2"), {"scale_factor": 0.1}
    for form in table, dict(table) | columns:
        found = observations.departures(sim, form)
        np.testing.assert_allclose(found[["omb", "height", "value"]], [[1, 3000, 31]], rtol=1e-5)
    assert observations.departures(sim, table.assign_coords(row=[7])).index.tolist() == [7]
    swath = table.squeeze().assign(
        height=("level", [3.0, 4.0], {"units": "km"}),
        value=(("scan", "level"), [[310, 420], [330, 440]], {"scale_factor": 0.1}),
    )
    found = observations.departures(sim, swath)[["omb", "height"]]
    np.testing.assert_allclose(found.T, [[1, 2, 3, 4], [3000, 4000] * 2], rtol=1e-5)


def test_a_state_whose_levels_are_reversed_is_not_written(experiment):
    files, before = MemberFiles(experiment.paths), contents(experiment.paths)
    state = stratus.reference(letkf(5, 1, experiment.fields), files, until=0)
    with pytest.raises(stratus.InvalidError, match="not in the order of the files"):
        files.write(state.sortby("z", ascending=False))
    assert contents(files.paths).identical(before)
    files.write(state.assign_coords(z=np.linspace(1, 0.1, SHAPE[0])))


def test_a_state_whose_columns_were_exchanged_is_not_written(experiment):
    files = MemberFiles(experiment.paths)
    state = stratus.reference(letkf(5, 1, experiment.fields), files, until=0)
    with pytest.raises(stratus.InvalidError, match="x is not in its grid's order"):
        files.write(state.isel(x=[0, 2, 1, *range(3, SHAPE[2])]))


def test_eta_levels_that_were_sorted_are_not_written(experiment):
    files = MemberFiles(experiment.paths)
    grid = files.grid.replace(levels=np.geomspace(1, 0.1, SHAPE[0]), vertical={"long_name": "eta"})
    state = stratus.reference(letkf(5, 1, experiment.fields), files, until=0, grid=grid)
    with pytest.raises(stratus.InvalidError, match="not in the order of the files"):
        files.write(state.sortby("z"))
    files.write(state)


def test_a_write_removes_the_drafts_of_one_that_was_killed(experiment, tmp_path, monkeypatch):
    files = MemberFiles(experiment.paths)
    state = stratus.reference(letkf(5, 1, experiment.fields), files, until=0)
    with monkeypatch.context() as killed:
        killed.setattr(durable, "_delete", lambda _: None)
        killed.setattr(durable, "flush_tree", sys.exit)
        with pytest.raises(SystemExit):
            files.write(state)
    assert len([*tmp_path.rglob(".*")]) == 5
    files.write(state)
    assert not [*tmp_path.rglob(".*")]


def test_the_copies_of_a_read_only_first_guess_can_be_written(experiment, tmp_path):
    files = MemberFiles(experiment.paths)
    for path in files.paths:
        path.chmod(0o444)
    state = stratus.reference(letkf(5, 1, experiment.fields), files, until=0)
    files.write(state, to=(copies := [tmp_path / f"analysis-{it}.nc" for it in range(5)]))
    assert {it.stat().st_mode & 0o777 for it in copies} == {0o644}


def test_the_first_and_last_face_of_a_periodic_axis_get_one_change(experiment):
    files, before = MemberFiles(experiment.paths), contents(experiment.paths)
    model = stratus.Model({"U": ("f4", 5)})
    model.aggregate(lambda cell, total: None)
    state = stratus.reference(model, files, periodic=(False, False, True))
    state.U[:, :, -1] += 1
    files.write(state)
    change = (contents(files.paths).U - before.U).values
    np.testing.assert_allclose(change[..., [0, -2, -1]], 0.5, atol=1e-4)


def test_a_surface_comes_from_a_variable_of_two_dimensions_and_goes_back(experiment):
    rng = np.random.default_rng(0)
    for path in experiment.paths:
        with netCDF4.Dataset(path, "r+") as file:
            pressure = file.createVariable("PSFC", "f4", ("Time", "south_north", "west_east"))
            pressure[0] = rng.normal(1e5, 100, SHAPE[1:])
    files, before = MemberFiles(experiment.paths), contents(experiment.paths).PSFC.values
    model = stratus.Model({"T": ("f4", 5), "PSFC": stratus.Surface(("f4", 5))})

    @model.aggregate
    def rise(cell, total):
        cell.PSFC += 8 + cell.z

    state = stratus.reference(model, files, [], 1)
    assert state.PSFC.dims == ("y", "x", "member")
    files.write(state)
    np.testing.assert_array_equal(contents(experiment.paths).PSFC, before + 8)
