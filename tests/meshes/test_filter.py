"""The ensemble filter on meshes: its answers, and what becomes of member files."""

import shlex
import shutil
import subprocess
import sys

import numpy as np
import pytest
import xarray as xr

import stratus
from bench.meshes import Independent, vectors
from cluster.cases import assert_same_bits
from meshes.ensembles import LEVELS, MEMBERS, degrees, east_and_north, icon, mpas
from service.running import ITERATIONS, Service
from stratus.models import Kind, Operator, letkf, wind

both = pytest.mark.parametrize("make", [mpas, icon])


def analysed(ensemble, folder, table, fields=None, edit=lambda dataset, number: dataset):
    """Runs one cycle in one process, and returns the files."""
    files = stratus.MemberFiles(*ensemble.write(folder, edit))
    model = ensemble.filter(files.grid, fields)
    files.write(state := stratus.reference(model, files, [(1, table)] if table else []))
    return files, state


def projected(ensemble, east, north):
    """What each edge should gain from these increments at the centres."""
    axes = east_and_north(ensemble.points)
    change = sum(
        it[..., None] * axis[:, None] for it, axis in zip((east, north), axes, strict=True)
    )
    mean = change[:, ensemble.edges].mean(axis=2)
    return (mean * ensemble.normals[:, None]).sum(axis=-1)


@both
def test_an_analysis_equals_an_independent_filters_and_the_edges_get_its_increments(make, tmp_path):
    ensemble = make()
    files, _ = analysed(ensemble, tmp_path, table := ensemble.table())
    increments = []
    for name, old in ensemble.fields.items():
        new, wanted = ensemble.read(files.paths, name), ensemble.expected(table, name)
        np.testing.assert_allclose(new, wanted, rtol=0, atol=1e-8)
        assert 0.05 < (new != old).mean() < 0.8
        assert np.array_equal(new[wanted == old], old[wanted == old])
        increments.append(new - old)
    change = ensemble.read(files.paths, ensemble.names[3]) - ensemble.across
    wanted = projected(ensemble, *increments[1:])
    np.testing.assert_allclose(change, wanted, rtol=0, atol=1e-9)
    assert not change[wanted == 0].any()


@both
def test_a_radius_too_wide_to_read_each_place_gives_the_same_analysis(make, tmp_path, monkeypatch):
    monkeypatch.setattr(sys.modules[letkf.__module__], "MAX_READ_SPACINGS", 0)
    ensemble = make()
    files, _ = analysed(ensemble, tmp_path, table := ensemble.table())
    assert ensemble.filter(files.grid).read == 0
    for name in ensemble.fields:
        new, wanted = ensemble.read(files.paths, name), ensemble.expected(table, name)
        np.testing.assert_allclose(new, wanted, rtol=0, atol=1e-8)


@both
@pytest.mark.parametrize("has_centres", [True, False])
def test_a_cycle_with_no_observations_changes_no_byte(make, has_centres, tmp_path):
    ensemble = make()

    def edit(dataset, number):
        return dataset if has_centres else dataset.drop_vars(ensemble.names[1:3])

    files, _ = analysed(ensemble, tmp_path, None, [*ensemble.names[:3], "w", "surface"], edit)
    for number, path in enumerate(files.paths):
        xr.testing.assert_identical(xr.load_dataset(path), edit(ensemble.dataset(number), number))


@both
def test_winds_that_are_only_on_edges_are_fitted_and_written_once(make, tmp_path):
    ensemble = make()
    # The members turn round an axis, each at its own speed.
    true = np.cross([0.3, 0.2, 1], ensemble.points)[:, None] * np.arange(1, MEMBERS + 1)[:, None]
    parts = [(true * axis[:, None]).sum(axis=-1) for axis in east_and_north(ensemble.points)]
    across = projected(ensemble, *(np.repeat(it[None], LEVELS, axis=0) for it in parts))
    _, east, north, edges = ensemble.names

    def edit(dataset, number):
        own = across[None, ..., number]
        dataset[edges].values = own.swapaxes(1, 2) if make is mpas else own
        return dataset.drop_vars([east, north])

    files = stratus.MemberFiles(*ensemble.write(tmp_path, edit))
    model = ensemble.filter(files.grid, [*ensemble.names[:3], "w", "surface"])
    before = stratus.reference(model, files, until=0)
    np.testing.assert_allclose(before[east][0], parts[0], rtol=0, atol=0.03 * MEMBERS)
    np.testing.assert_allclose(before[north][0], parts[1], rtol=0, atol=0.03 * MEMBERS)

    files.write(after := stratus.reference(model, files, [(1, ensemble.table())]))
    wanted = projected(ensemble, *((after[it] - before[it]).values for it in (east, north)))
    np.testing.assert_allclose(ensemble.read(files.paths, edges) - across, wanted, 0, 1e-9)
    assert abs(wanted).max() > 0.01
    ground = 0 if make is mpas else -1
    assert np.array_equal(ensemble.read(files.paths, "surface"), after.surface[ground])

    written = [xr.load_dataset(path) for path in files.paths]
    files.write(after)
    for path, dataset in zip(files.paths, written, strict=True):
        xr.testing.assert_identical(xr.load_dataset(path), dataset)
    again = stratus.reference(model, files, until=0)
    assert all(np.array_equal(again[it], after[it]) for it in (east, north, "w"))


def test_a_repeated_write_of_float64_winds_changes_no_float32_edge(tmp_path):
    ensemble = mpas()
    winds = list(ensemble.names[1:3])
    paths, _ = ensemble.write(
        tmp_path, lambda it, _: it.drop_vars(winds).assign(u=it.u.astype("f4"))
    )
    files = stratus.MemberFiles(paths)
    state = stratus.reference(ensemble.filter(files.grid), files, until=0) / 3
    files.write(state)
    first = ensemble.read(paths, "u")
    files.write(state)
    assert np.array_equal(ensemble.read(paths, "u"), first)


@both
def test_shuffling_the_cells_changes_no_bit_of_any_cells_answer(make):
    ensemble, answers = make(), []
    count, name = len(ensemble.points), ensemble.names[0]
    for order in np.arange(count), np.random.default_rng(5).permutation(count):
        mesh = stratus.Mesh(*degrees(ensemble.points[order]), levels=ensemble.heights[:, order])
        initial = {name: ensemble.fields[name][:, order]}
        state = stratus.reference(ensemble.filter(mesh, [name]), initial, [(1, ensemble.table())])
        answers.append(state[name].values[:, np.argsort(order)])
    assert np.array_equal(*answers)
    assert not np.array_equal(answers[0], ensemble.fields[name])


@both
def test_a_killed_node_and_a_restore_give_the_references_bits(make, tmp_path):
    ensemble = make()
    files = stratus.MemberFiles(*ensemble.write(tmp_path / "members"))
    model, tables = ensemble.filter(files.grid), [ensemble.table(seed=n) for n in (1, 2)]
    wanted = [stratus.reference(model, files, list(enumerate(tables, 1)), it) for it in (1, 2)]
    (archive := tmp_path / "archive").mkdir()
    with stratus.LocalCluster(4, threads=1) as cluster:
        cluster.archive.set(archive)
        sim = cluster.simulation("mesh", model, files)
        sim.observe(tables[0])
        cluster.nodes[1].kill()
        assert_same_bits(sim.run(until=1), wanted[0])
        cluster.archive.wait()
    shutil.rmtree(tmp_path / "members")
    with stratus.LocalCluster(3, threads=1) as cluster:
        cluster.archive.restore(archive)
        # This process has the layout already, so another one reads it from the cluster.
        np.savez(tmp_path / "table.npz", **tables[1])
        script = (
            "import sys, numpy, stratus\n"
            "sim = stratus.connect(sys.argv[1]).open('mesh').fork('fork')\n"
            "sim.observe(dict(numpy.load('table.npz')))\n"
            "sim.run(until=2).to_netcdf('second.nc')"
        )
        subprocess.run([sys.executable, "-c", script, cluster.dir], cwd=tmp_path, check=True)
        assert cluster.open("mesh").grid == files.grid
    second = xr.load_dataset(tmp_path / "second.nc")
    assert_same_bits(second, wanted[1])
    assert np.array_equal(second.longitude, files.grid.longitude)


def cut_short(path):
    xr.load_dataset(path).to_netcdf(path, format="NETCDF3_64BIT")
    path.write_bytes(path.read_bytes()[:-4000])


def changed(edit):
    return lambda path: edit(xr.load_dataset(path)).to_netcdf(path)


@pytest.mark.parametrize(
    ("spoil", "saying"),
    [
        (cut_short, "cut short"),
        (changed(lambda it: it.isel(nCells=slice(1, None))), "along nCells, but the mesh has"),
        (changed(lambda it: it.isel(nCells=slice(None, None, -1))), "in another order"),
        (changed(lambda it: it.assign(latCell=it.latCell + 1e-4)), "of another mesh"),
        (changed(lambda it: it.isel(nEdges=slice(9)).drop_vars("cellsOnEdge")), "edges"),
        (changed(lambda it: it.isel(nVertLevels=slice(3))), "dimensions"),
        (changed(lambda it: it.assign(xtime=("Time", [b"2026-05-20_21:00:00"]))), "its time is"),
        (changed(lambda it: it.assign_attrs(on_a_sphere="NO")), "on a plane"),
    ],
)
def test_a_wrong_file_is_named_and_nothing_is_written(spoil, saying, tmp_path):
    ensemble = mpas()
    paths, _ = ensemble.write(tmp_path)
    files = stratus.MemberFiles(paths)
    model = stratus.Model(dict.fromkeys(ensemble.names[:3], ("f8", MEMBERS)))
    model.aggregate(lambda cell, total: None)
    state = stratus.reference(model, files, until=0)
    spoil(paths[4])
    before = [path.read_bytes() for path in paths]
    with pytest.raises(stratus.InvalidError, match=f"Member 4, .*member-4.nc: .*{saying}"):
        files.write((state + 1).assign(height=state.height))
    assert before == [path.read_bytes() for path in paths]
    assert sorted(tmp_path.iterdir()) == paths


def test_files_and_states_that_do_not_fit_each_other_are_refused(tmp_path):
    ensemble = icon()
    paths, grid = ensemble.write(tmp_path / "icon")
    files = stratus.MemberFiles(paths, grid)
    model = stratus.Model(dict.fromkeys(("u", "v"), ("f8", MEMBERS)))
    model.aggregate(lambda cell, total: None)
    state = stratus.reference(model, files, until=0)
    other = stratus.MemberFiles(mpas().write(tmp_path / "mpas")[0])
    on_edges = stratus.Model({"vn": ("f8", MEMBERS)})
    on_edges.aggregate(lambda cell, total: None)
    for call, saying in [
        (lambda: stratus.MemberFiles(paths).grid, "does not say where its cells are"),
        (lambda: stratus.MemberFiles(paths).write(state + 1), "which cells they lie between"),
        (lambda: files.write(state.isel(cell=slice(None, None, -1))), "another order"),
        (lambda: files.write(state.isel(z=slice(None, None, -1))), "levels are not in the order"),
        (lambda: other.write(state), "but the mesh has 1,280"),
        (lambda: stratus.reference(on_edges, files), "Analyse u and v"),
        (lambda: stratus.reference(model, paths, grid=stratus.Grid((5, 9, 9))), "is on a mesh"),
    ]:
        with pytest.raises(stratus.InvalidError, match=saying):
            call()
    changed(lambda it: it.assign(z_ifc=it.z_ifc + 5))(paths[2])
    with pytest.raises(stratus.InvalidError, match=r"Member 2, .* heights are not the mesh's"):
        stratus.reference(model, files)
    changed(lambda it: it.assign_attrs(uuidOfHGrid="other"))(paths[1])
    with pytest.raises(stratus.InvalidError, match=r"Member 1, .* uuidOfHGrid is not the mesh's"):
        stratus.reference(model, files)


@pytest.mark.parametrize("levels", [None, [0.0, 5000.0]])
@pytest.mark.parametrize("pole", [90, -90])
def test_a_wind_across_a_pole_is_predicted_along_the_rows_own_east_and_north(pole, levels):
    random, (ring, turn) = np.random.default_rng(0), np.indices((6, 12)).reshape(2, -1)
    latitude = np.r_[pole, pole - np.sign(pole) * (ring + 1)]
    longitude = np.r_[77, 30 * turn + 15 * ring]
    mesh, flow = stratus.Mesh(latitude, longitude, levels=levels), np.array([10.0, -4, 0])

    def winds(latitude, longitude):
        return vectors(0 * latitude, longitude + 90) @ flow, vectors(
            latitude + 90, longitude
        ) @ flow

    initial = {
        k: it[:, None] + [-1, 1] for k, it in zip("uv", winds(latitude, longitude), strict=True)
    }
    places = pole - np.sign(pole) * random.uniform(0, 2, 40), random.uniform(-180, 180, 40)
    bearing, (east, north) = random.uniform(0, 7, 40), winds(*places)
    table = dict(zip(("latitude", "longitude"), places, strict=True))
    table |= {"east": np.sin(bearing), "north": np.cos(bearing), "height": np.full(40, 900.0)}
    table |= {"value": east * table["east"] + north * table["north"], "variance": np.ones(40)}
    model = letkf(2, fields=["u", "v"], kinds={"wind": Kind(wind("u", "v"), 3e5, 9e3)}, grid=mesh)
    (found,) = stratus.reference(model, initial, [(1, table)]).diagnostics
    assert abs(found["miss"].to_numpy()).max() < 0.02


@pytest.mark.parametrize("is_over_terrain", [True, False])
def test_with_a_wide_radius_only_a_row_that_reaches_a_cell_is_assimilated(is_over_terrain):
    ensemble, random = mpas(), np.random.default_rng(0)
    plateau = 1000 * (ensemble.points[:, 0] > np.median(ensemble.points[:, 0])) * is_over_terrain
    heights = np.add.outer([100.0, 2100, 4100], plateau)
    mesh = stratus.Mesh(
        *degrees(ensemble.points), levels=heights if is_over_terrain else heights[:, 0]
    )
    table, radii = ensemble.table(300), (20 * ensemble.spacing_m, 200.0)
    table["height"] = np.r_[random.uniform(1200, 3000, 100), random.uniform(2299.5, 2300, 200)]
    model = letkf(3, fields=["t"], kinds={"t": Kind("t", *radii, outlier=None)}, grid=mesh)
    state = stratus.reference(model, {"t": random.normal(size=(*mesh.shape, 3))}, [(1, table)])
    places = vectors(table["latitude"], table["longitude"])[:, None, None]
    across = np.linalg.norm(ensemble.points - places, axis=-1) * mesh.radius / radii[0]
    up = (heights - table["height"][:, None, None]) / radii[1]
    is_reached = (np.hypot(across, up) < 1).any(axis=(1, 2))
    assert np.array_equal(state.diagnostics[0]["qc"].to_numpy() == 0, is_reached)
    assert 0 < state.statistics["count"][0] == is_reached.sum() < 300


def test_an_operator_reads_its_column_in_the_triangle():
    ensemble, table = mpas(), mpas().table(8)
    mesh = stratus.Mesh(*degrees(ensemble.points), levels=ensemble.heights)

    def path(obs, at, height):
        return (at.q * height[:, None]).sum(axis=0) / 1e4

    kinds = {"t": Kind(Operator(path, ("q",), column=True), *ensemble.radii, outlier=None)}
    model, water = letkf(MEMBERS, fields=["q"], kinds=kinds, grid=mesh), ensemble.fields["theta"]
    state = stratus.reference(model, {"q": water}, [(1, table)])
    independent = Independent(*degrees(ensemble.points), ensemble.heights)
    cells, weights = independent.locate(vectors(table["latitude"], table["longitude"]))
    at = (water[:, cells] * weights[..., None]).sum(axis=2)
    heights = (ensemble.heights[:, cells] * weights).sum(axis=2)
    predicted = (at * heights[..., None]).sum(axis=0) / 1e4
    wanted = independent.analyse(water, predicted, table, ensemble.radii, range(mesh.shape[1]))
    np.testing.assert_allclose(state.q, wanted, rtol=0, atol=1e-8)


def test_a_pressure_is_given_the_height_that_it_has_in_the_first_member(tmp_path):
    def edit(dataset, number):
        pressure = 1e5 * np.exp(-mpas().heights.T[None] / 8000)
        return dataset.assign(pressure=(dataset.theta.dims, pressure))

    files, table = stratus.MemberFiles(*mpas().write(tmp_path, edit)), mpas().table()
    heights = table.pop("height")
    found = files.heights(table | {"pressure": 1e5 * np.exp(-heights / 8000)})
    np.testing.assert_allclose(found, heights, rtol=1e-9)


FORECAST = """
import os, pathlib, shutil
import netCDF4

for path in pathlib.Path(os.environ["STRATUS_INPUT"]).iterdir():
    with netCDF4.Dataset(shutil.copy(path, os.environ["STRATUS_OUTPUT"]), "r+") as file:
        file["temp"][...] = file["vn"][0, 0, 0]
"""
JOB = """
import stratus
grid = stratus.Mesh.read({grid!r}, {member!r})
model = stratus.Model(dict.fromkeys(["temp", "u", "v"], ("f8", 6)))

@model.aggregate
def blow(cell, total):
    cell.u = cell.u + 1
"""


def test_the_service_cycles_members_that_lack_their_mesh(cluster, name, tmp_path):
    ensemble = icon()
    paths, grid = ensemble.write(tmp_path / "first")
    pattern = tmp_path / "first/member-*"
    service = Service(cluster, tmp_path, name, "--every", "1s", "--members", pattern)
    (tmp_path / "job.py").write_text(JOB.format(grid=str(grid), member=str(paths[0])))
    command = shlex.join([sys.executable, "-c", FORECAST])
    assert "ERROR" not in service.run("--forecast", command, "--until", 2 * ITERATIONS)
    last, ones = service.analyses()[-1], np.ones((1, len(ensemble.points), 1))
    np.testing.assert_allclose(last.u, ensemble.fields["u"] + 2 * ITERATIONS)
    edge = ensemble.across[0, 0] + ITERATIONS * projected(ensemble, ones, 0 * ones)[0, 0]
    np.testing.assert_allclose(last.temp, np.broadcast_to(edge, last.temp.shape))
