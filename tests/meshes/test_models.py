"""A user's own model on a mesh, and every way in which a simulation takes and gives cells."""

import pickle

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from scipy.spatial import cKDTree

import stratus
from bench.meshes import EARTH_M, Independent, delaunay, vectors
from cluster.cases import assert_same_bits
from meshes.ensembles import degrees, icon, mpas, unit
from stratus import Sum, nearby, plot
from stratus.client import mesh_initial, mesh_state
from stratus.mesh.raster import Raster
from stratus.mesh.rows import Located

RADIUS_M, VERTICAL_M = 7e3, 1200.0


def mesh_of(ensemble, **options):
    return stratus.Mesh(*degrees(ensemble.points), **{"levels": ensemble.heights} | options)


def nudging(reach=(VERTICAL_M, RADIUS_M)):
    model = stratus.Model(
        {"t": "f8", "seen": "i4"},
        {"value": "f8"},
        {"pull": Sum(), "seen": Sum(quantum=1)},
        reach=reach,
        statistics={"cells": Sum(quantum=1), "north": Sum()},
        diagnostics={"at": "f8", "cells": "i4"},
        defaults={"seen": 0},
    )

    @model.trigger
    def trigger(obs, state, emit):
        at = state.interpolate(obs).t
        emit.diagnostics(at=at, cells=len(nearby(obs)))
        for cell in nearby(obs):
            emit(cell, pull=(obs.value - at) * obs.distance(cell) / 1e5, seen=1)

    @model.aggregate
    def aggregate(cell, total, state, emit):
        cell.t += total.pull
        cell.seen = int(total.seen)
        emit.statistics(cells=1, north=cell.latitude)

    return model


def distances(mesh, table):
    places = vectors(table["latitude"], table["longitude"])
    chords = np.linalg.norm(vectors(mesh.latitude, mesh.longitude) - places[:, None], axis=-1)
    return 2 * EARTH_M * np.arcsin(chords / 2)


@pytest.mark.parametrize("compiled", [True, False])
@pytest.mark.parametrize(("make", "radius_m"), [(mpas, RADIUS_M), (icon, 1.5e6)])
def test_a_trigger_sees_true_distances_and_triangles_and_no_empty_slot(make, radius_m, compiled):
    ensemble, table = make(), make().table(12)
    mesh, old = mesh_of(ensemble), ensemble.w[1:, :, 0]
    model = nudging((VERTICAL_M, radius_m))
    state = stratus.reference(model, {"t": old}, [(1, table)], grid=mesh, compiled=compiled)
    independent = Independent(mesh.latitude, mesh.longitude, mesh.heights)
    at, across = independent.predict(old[..., None], table)[:, 0], distances(mesh, table)[:, None]
    is_near = (across <= radius_m) & (
        abs(mesh.heights.T - table["height"][:, None, None]).swapaxes(1, 2) <= VERTICAL_M
    )
    pulls = (table["value"] - at)[:, None, None] * across / 1e5
    np.testing.assert_allclose(state.t, old + (pulls * is_near).sum(axis=0), rtol=0, atol=1e-7)
    assert np.array_equal(state.seen, is_near.sum(axis=0))
    (diagnostics,) = state.diagnostics
    np.testing.assert_allclose(diagnostics["at"], at, rtol=0, atol=1e-8)
    assert diagnostics["cells"].to_pylist() == is_near.sum(axis=(1, 2)).tolist()
    assert state.statistics["cells"] == [old.size]
    assert state.statistics["north"] == pytest.approx([len(old) * mesh.latitude.sum()], abs=1e-6)


def spiral(count, stretch):
    """A globe whose cells are `stretch` squared times as wide at one pole as at the other."""
    number = np.arange(count) + 0.5
    angle = 2 * np.arctan(np.tan(np.arccos(1 - 2 * number / count) / 2) / stretch)
    return 90 - np.degrees(angle), number * 137.50776405 % 360


def two_refinements():
    number = np.arange(250_000)
    y, x = (number * 0.7548776662466927 % 1 - 0.5) * 8, (number * 0.5698402909980532 % 1 - 0.5) * 16
    width = np.clip(np.hypot(y, abs(x) - 4.5) * 2 - 1, 1, 4)
    return y[is_kept := number < len(number) / width**2], x[is_kept] + 180


@pytest.mark.parametrize(
    ("places", "radius_m"),
    [(spiral(6000, 1), 9e5), (spiral(6000, 3), 4e5), (two_refinements(), 2e4)],
)
@pytest.mark.parametrize("read", [0, None])
def test_the_candidates_include_every_cell_within_reach(places, radius_m, read):
    mesh, random = stratus.Mesh(*places), np.random.default_rng(0)
    transition = {"place": stratus.Ordered(size=4)}
    model = stratus.Model({"count": "i4"}, {}, transition, radius_m, read=read)

    @model.trigger
    def trigger(obs, state, emit):
        for cell, _, _ in obs.candidates():
            emit(cell, place=obs.place)

    @model.aggregate
    def aggregate(cell, total):
        cell.count = sum(cell.distance(it.place) <= radius_m for it in total)

    moved = np.array(places)[:, random.choice(mesh.shape[0], 300)] + random.normal(0, 0.3, (2, 300))
    moved[0] = moved[0].clip(-90, 90)
    table = dict(zip(("latitude", "longitude"), moved[:, mesh.contains(*moved)], strict=True))
    state = stratus.reference(model, {"count": 0}, [(1, table)], grid=mesh)
    assert len(table["latitude"]) > 250
    assert np.array_equal(state["count"], (distances(mesh, table) <= radius_m).sum(axis=0))
    assert np.prod(mesh._layout.shape) < 1.6 * mesh.shape[0]


def test_a_large_batch_is_located_as_its_small_parts_are():
    mesh, random = stratus.Mesh(*spiral(6000, 1)), np.random.default_rng(0)
    places = random.uniform((-90, -180), (90, 180), (150_000, 2))
    whole = Located.on(mesh, *places.T)
    parts = [Located.on(mesh, *part.T) for part in np.split(places, 100)]
    assert np.array_equal(whole.corners, np.concatenate([it.corners for it in parts]))
    assert np.array_equal(whole.weights, np.concatenate([it.weights for it in parts]))
    chords = np.linalg.norm(mesh._layout.points[whole.corners[:, 0]] - whole.points, axis=1)
    assert chords.max() < 0.05


def scattered(count):
    """A region whose triangles have all shapes, with a hole."""
    places = np.random.default_rng(3).uniform(-1, 1, (count, 2))
    return places[np.hypot(*places.T) > 0.3].T


@pytest.mark.parametrize("places", [degrees(icon().points), degrees(mpas().points), scattered(900)])
def test_a_row_goes_to_its_nearest_cell_and_is_interpolated_in_its_triangle(places):
    random, points = np.random.default_rng(0), vectors(*places)
    heights = np.arange(6)[:, None] * 400 + random.uniform(0, 900, len(points))
    mesh = stratus.Mesh(*places, levels=heights)
    model = stratus.Model(
        {"t": "f8", "rows": "i4"},
        {},
        {"nearest": Sum(quantum=1), "nearby": Sum(quantum=1)},
        reach=0,
        diagnostics={"t": "f8"},
    )

    @model.trigger
    def trigger(obs, state, emit):
        emit.diagnostics(t=state.interpolate(obs).t)
        emit(obs.nearest, nearest=1)
        for cell in nearby(obs):
            emit(cell, nearby=1)

    @model.aggregate
    def aggregate(cell, total):
        cell.rows = int(total.nearest) if total.nearest == total.nearby else -1

    corners = points[random.choice(mesh._layout.triangles, 5000)]
    rows = unit((random.dirichlet([0.5] * 3, 5000)[..., None] * corners).sum(axis=1))
    table = dict(zip(("latitude", "longitude"), degrees(rows), strict=True))
    table["height"] = random.uniform(900, 2000, len(rows))
    initial = {"t": (t := random.normal(size=mesh.shape)), "rows": 0}
    state = stratus.reference(model, initial, [(1, table)], grid=mesh)
    columns, wanted = cKDTree(points).query(rows)[1], np.zeros(mesh.shape, int)
    np.add.at(wanted, (abs(heights[:, columns] - table["height"]).argmin(axis=0), columns), 1)
    assert np.array_equal(state.rows, wanted)
    located = Located.on(mesh, table["latitude"], table["longitude"])
    at = located.blend(located.values_at(t, located.levels_of(heights, table["height"])))
    np.testing.assert_allclose(state.diagnostics[0]["t"], at, rtol=0, atol=1e-9)


def test_a_place_in_a_triangle_is_on_the_mesh_though_its_nearest_centre_is_across_a_gap():
    random, points = np.random.default_rng(11), mpas().points
    mesh = stratus.Mesh(*degrees(points[random.random(len(points)) < 0.7]))
    corners = mesh._layout.points[random.choice(mesh._layout.triangles, 100_000)]
    places = unit((random.dirichlet([1] * 3, len(corners))[..., None] * corners).sum(axis=1))
    assert mesh.contains(*degrees(places)).all()


def test_a_pixel_of_a_map_has_its_nearest_cell():
    raster = Raster.of(*degrees(icon().points))
    pixels = np.meshgrid(raster.latitudes, raster.longitudes, indexing="ij")
    pixels = vectors(*(it.ravel() for it in pixels))
    found = np.linalg.norm(icon().points[raster.cells.ravel()] - pixels, axis=1)
    np.testing.assert_allclose(found, cKDTree(icon().points).query(pixels)[0], rtol=0, atol=1e-9)


def test_a_vertical_stage_of_a_grid_runs_unchanged():
    model = stratus.Model({"t": "f8"}, neighbours=1, scratch={"below": "f8"})

    @model.stage
    def look_down(cell, state):
        k, j, i = cell.z, cell.y, cell.x
        cell.below = state[k - 1, j, i].t

    @model.aggregate
    def aggregate(cell, total, state):
        cell.t = (cell.t - cell.below) / cell.height + state.shape[0]

    old, mesh = mpas().w[1:, :, 0], mesh_of(mpas())
    new = stratus.reference(model, {"t": old}, grid=mesh).t
    assert np.array_equal(new, (old - np.r_[old[:1], old[:-1]]) / mesh.heights + len(old))


def by_index(obs, state, emit):
    for k, j, i in nearby(obs):
        emit(k, j, i, pull=(j - 3) ** 2)  # here


def by_position(obs, state, emit):
    emit(obs.nearest, pull=obs.x)  # here


def spreading(obs, state, emit):
    emit.spread(obs, lambda distance: 1.0, pull=1)  # here


def to_a_slot(obs, state, emit):
    emit(0, 1, 2, pull=1)  # here


def elsewhere(obs, state, emit):
    emit(obs.nearest, pull=state.interpolate(obs.z, 1.5, 2.5).t)  # here


def reading_a_candidate(obs, state, emit):
    for cell, _, _ in obs.candidates():
        emit(cell, pull=state[cell].t)  # here


def stencil(cell, total, state):
    cell.t = state[cell.z, cell.y + 1, cell.x].t  # here


def at_the_edge(cell, total, state):
    cell.t = 1.0 if cell.x == 0 else 0.0  # here


def as_a_number(cell, total, state):
    cell.t = np.sin(cell.x)  # here


def by_the_shape(cell, total, state):
    cell.t = 1 / state.shape[2]  # here


def moving_the_ground(cell, total):
    cell.height = 0  # here


@pytest.mark.parametrize(
    ("function", "saying"),
    [
        (by_index, "obs.distance"),
        (by_position, "no horizontal indices"),
        (spreading, "no axes to spread along"),
        (to_a_slot, "a cell of `nearby"),
        (elsewhere, "only at its observation"),
        (reading_a_candidate, "may be no cell"),
        (stencil, "no neighbours along y and x"),
        (at_the_edge, "no horizontal indices"),
        (as_a_number, ""),
        (by_the_shape, "no horizontal indices"),
        (moving_the_ground, "can only be read"),
    ],
)
def test_what_would_be_wrong_on_a_mesh_is_refused_with_its_line(function, saying):
    model = stratus.Model({"t": "f4"}, {}, {"pull": Sum()}, reach=5e3, neighbours=1)
    is_trigger = function.__code__.co_varnames[0] == "obs"
    model.trigger(function if is_trigger else lambda obs, state, emit: None)
    model.aggregate((lambda cell, total: None) if is_trigger else function)
    with pytest.raises(stratus.ModelError, match=f"(?s){saying}.*in {function.__name__}.*# here"):
        stratus.reference(model, {"t": 0}, grid=mesh_of(mpas()))


def test_a_failure_and_a_profile_name_the_users_cell_and_function(cluster, name):
    mesh = mesh_of(mpas(), dimension="nCells")
    model, old = stratus.Model({"t": "f8"}), np.zeros(mesh.shape)
    old[2, 77] = 1

    @model.aggregate
    def warm(cell, total):
        cell.t += 1
        if cell.t >= 3:
            raise ValueError("too warm")

    saying = r"the aggregate of cell \(z=2, nCells=77\)"
    for compiled in True, False:
        with pytest.raises(stratus.ModelError, match=saying):
            stratus.reference(model, {"t": old}, until=2, grid=mesh, compiled=compiled)
    sim = cluster.simulation(name, model, {"t": old}, grid=mesh)
    sim.run(until=1)
    assert "warm" in str(sim.profile())
    for waiting in sim.run, cluster.open(name).wait:
        with pytest.raises(stratus.ModelError, match=saying):
            waiting(2)


def test_a_forks_new_field_later_stage_and_extreme_see_only_the_meshs_cells(cluster, name):
    mesh, parent = mesh_of(mpas()), stratus.Model({"t": "f8", "gone": "f4"})
    parent.aggregate(lambda cell, total: None)
    model = stratus.Model(
        {"t": "f8", "sum": "f8"}, statistics={"least": stratus.Min()}, defaults={"sum": 7.0}
    )

    @model.aggregate
    def aggregate(cell, total, state, emit):
        cell.t += 1
        emit.statistics(least=cell.t)

    @model.stage(after=True)
    def add(cell, state):
        cell.sum += cell.t

    sim = cluster.simulation(name, parent, {"t": mesh.heights, "gone": 0}, grid=mesh)
    fork = sim.fork(f"{name}-fork", model=model)
    state = fork.run(until=1)
    assert cluster.open(fork.name).grid == mesh
    assert np.array_equal(state["sum"], 7 + (mesh.heights + 1))
    assert fork.statistics().least.item() == mesh.heights.min() + 1


def test_a_forks_new_fields_get_each_cells_own_default(cluster, name):
    mesh, parent = mesh_of(mpas()), stratus.Model({"t": "f8"})
    defaults = {"north": mesh.latitude, "up": mesh.heights, "one": 1.0}
    model = stratus.Model(dict.fromkeys(["t", *defaults], "f8"), defaults=defaults)
    for it in parent, model:
        it.aggregate(lambda cell, total: None)
    sim = cluster.simulation(name, parent, {"t": 0}, grid=mesh)
    state = sim.fork(f"{name}-fork", model=model).read()
    assert all((state[field].values == values).all() for field, values in defaults.items())
    anew = cluster.simulation(f"{name}-anew", model, {"t": 0}, grid=mesh).read()
    assert state.stratus_digest == anew.stratus_digest


def test_a_declaration_that_does_not_suit_its_grid_is_refused():
    mesh, kinds = mesh_of(mpas()), {"t": stratus.models.Kind("u", 9e3, 1e3)}
    other = stratus.models.letkf(3, kinds=kinds, grid=mesh.with_levels(mesh.heights + 1))
    long = stratus.Mesh(*np.array([it.ravel() for it in np.indices((3, 700))]) * 0.01)
    for call, saying in [
        (lambda: stratus.models.storm.on(mesh), "counts cells"),
        (lambda: stratus.reference(nudging(), {"t": np.zeros((4, 4, 4))}), "needs a mesh"),
        (lambda: other.on(mesh), "was made for"),
        (lambda: other.on(stratus.Grid((5, 9, 9))), "was made for"),
        (lambda: nudging(7e5).on(long), "It may reach 512"),
        (lambda: nudging(2e5).on(long).compile(2), "Loop over `obs.candidates"),
        (
            lambda: stratus.models.letkf(3, kinds={"t": stratus.models.Kind("u", 5)}, grid=mesh),
            "under half a cell",
        ),
    ]:
        with pytest.raises(stratus.ModelError, match=saying):
            call()


def test_what_is_no_usable_mesh_is_refused():
    latitude, longitude = degrees(mpas().points)
    far_apart = np.r_[latitude, latitude + 9], np.r_[longitude, longitude + 9]
    for places, saying in [
        ((np.r_[latitude, latitude[7]], np.r_[longitude, longitude[7]]), "centre of another cell"),
        ((np.zeros(9), np.arange(9.0)), "single line"),
        ((longitude, latitude), "Cell 0 of the mesh lies at"),
        ((latitude[:2], longitude[:2]), "three cells or more"),
    ]:
        with pytest.raises(stratus.InvalidError, match=saying):
            stratus.Mesh(*places)
    with pytest.raises(stratus.InvalidError, match="too uneven"):
        stratus.Mesh(*(np.r_[it, it[:500] + [[30], [-40]][n]] for n, it in enumerate(far_apart)))


@pytest.mark.filterwarnings("ignore:.*no observation was sent through this handle")
def test_a_simulation_takes_and_gives_only_the_meshs_cells(cluster, name, tmp_path, monkeypatch):
    monkeypatch.setattr(mesh_state, "MAX_BOX_BYTES", 4000)
    monkeypatch.setattr(mesh_state, "CHUNK_BYTES", 9000)
    monkeypatch.setattr(mesh_initial, "MAX_BYTES_IN_MEMORY", 0)
    ensemble, model, table = mpas(), nudging(), pd.DataFrame(mpas().table()).drop(columns="kind")
    mesh, old = mesh_of(ensemble, dimension="nCells"), ensemble.w[1:, :, 0]
    sim = cluster.simulation(name, model, {"t": old}, grid=mesh)
    assert sim.shape == mesh.shape == old.shape
    assert "_mesh" not in repr(sim)
    sim.probe("stations", stations := table[["latitude", "longitude", "height"]])
    table.to_parquet(tmp_path / "rows.parquet")
    table.to_csv(tmp_path / "rows.csv", index=False)
    acks = [sim.observe(tmp_path / "rows.parquet", at=1), *sim.ingest(tmp_path / "rows.csv", at=2)]
    halved = sim.run(until=1)[["t"]].load() / 2
    sim.assign(halved, at=2)
    state = sim.run(until=2)
    batches, assignments = [(ack, table) for ack in acks], [(2, halved)]
    wanted = stratus.reference(
        model, {"t": old}, batches, 2, grid=mesh, assignments=assignments, probes={"a": stations}
    )
    some = {"nCells": [400, 3, 77, 3], "z": [3, 1]}
    assert np.array_equal(state.t[some], wanted.t[some])
    assert state.t[2, 5] == wanted.t[2, 5]
    assert state.t[:, :0].values.shape == (5, 0)
    assert_same_bits(state, wanted)
    assert {*state.variables} == {"t", "seen", "height", "z", "latitude", "longitude", "iteration"}
    assert np.array_equal(sim.read(slice(1, 3)).t, [halved.t * 2, state.t])
    assert sim.statistics().cells.values.tolist() == [old.size] * 2

    recorded = sim.probes["stations"]
    assert np.array_equal(recorded.t, wanted.probes["a"].t)
    at = sim.diagnostics(table, on="analysis")["at"]
    np.testing.assert_allclose(recorded.t[-1], at, rtol=0, atol=1e-12)
    assert {*recorded.coords} == {"iteration", "latitude", "longitude"}

    path = sim.export(tmp_path / "state.zarr")
    exported = xr.open_zarr(path, chunks=None)
    assert np.array_equal(exported.t, state.t)
    assert (exported.t.mesh, exported.mesh.face_dimension) == ("mesh", "nCells")
    assert stratus.Mesh.read(path) == mesh == pickle.loads(pickle.dumps(sim)).grid
    for number, source in enumerate([path, state, state.load()]):
        assert_same_bits(cluster.simulation(f"{name}-{number}", model, source).read(), state)
    assert cluster.simulation(name, model).committed == 2
    assert cluster.simulation(name, model, {"t": old}, grid=mesh).committed == 2

    fork = cluster.open(name).fork(f"{name}-fork", 0, model=nudging((0, 0)), later_batches=True)
    assert fork.run(until=1).seen.sum() == len(table)
    assert plot.slice(state, "t").get_xlabel().startswith("longitude")

    off = table.assign(latitude=np.r_[60, np.nan, table.latitude[2:]])
    assert sim.observe(off, invalid="drop").dropped == {"off_grid": 1, "not_finite": 1}
    for call, saying in [
        (lambda: sim.observe(off[:1]), "beyond the mesh's outermost centres"),
        (lambda: sim.observe({"z": [0], "y": [1], "x": [1], "value": [0]}), "placed by `latitude`"),
        (lambda: sim.observe(table.drop(columns="height")), "needs a `height`"),
        (lambda: sim.observe(table, reach=1), "no `reach`"),
        (lambda: sim.probe("off", off[:1]), "off the mesh"),
        (lambda: sim.assign(halved.isel(nCells=slice(None, None, -1))), "another order"),
        (lambda: sim.assign(halved.isel(z=[0, 2, 1, 3, 4])), "has z at"),
        (lambda: sim.assign({"_mesh_cell": 0}), "no field `_mesh_cell`"),
        (lambda: sim.assign({"height": 0}), "differs from the mesh's"),
        (lambda: sim.assign({"t": np.zeros(sim._stored_shape)}), "does not fit"),
        (lambda: cluster.simulation(name, model, grid=mesh_of(icon())), "on another mesh"),
        (sim.url, "no Zarr URL"),
    ]:
        with pytest.raises(stratus.Error, match=saying):
            call()


@pytest.mark.parametrize("count", [1280, 500])
def test_centres_on_one_circle_get_the_stated_triangles(count):
    points = icon().points[np.argsort(icon().points[:, 0])[:count]]
    found = stratus.Mesh(*degrees(points))._layout.triangles
    found, wanted = ({frozenset(it) for it in each.tolist()} for each in (found, delaunay(points)))
    assert found <= wanted
    assert len(found) >= (2 * count - 4 if count == 1280 else 1.7 * count)


@pytest.mark.parametrize("make", [mpas, icon])
def test_the_polygons_tile_the_mesh_and_give_it_back(make):
    mesh = mesh_of(make(), levels=None)
    ugrid, centres = mesh.to_ugrid(), vectors(mesh.latitude, mesh.longitude)
    nodes = vectors(ugrid.mesh_node_latitude.values, ugrid.mesh_node_longitude.values)
    faces = ugrid.mesh_face_nodes.values
    corners = nodes[np.where(faces < 0, faces[:, :1], faces)] - centres[:, None]
    areas = (np.cross(corners, np.roll(corners, -1, axis=1)).sum(axis=1) * centres).sum(axis=1) / 2
    a, b, c = centres[mesh._layout.triangles].swapaxes(0, 1)
    assert areas.min() > 0
    assert areas.sum() == pytest.approx(
        np.linalg.norm(np.cross(b - a, c - a), axis=1).sum() / 2, 0.01
    )
    assert stratus.Mesh.read(ugrid) == mesh
    del ugrid.mesh.attrs["face_coordinates"]
    middles = stratus.Mesh.read(ugrid.drop_vars(["latitude", "longitude"]))
    apart = np.linalg.norm(vectors(middles.latitude, middles.longitude) - centres, axis=1)
    assert apart.max() * EARTH_M < 0.6 * make().spacing_m


def test_radar_gates_on_a_mesh_have_places_and_compass_directions(tmp_path):
    made = stratus.MpasExperiment(tmp_path, members=1, shape=(6, 24, 24))
    mesh = stratus.MemberFiles(made.paths).grid
    table = stratus.radar.read(made.scan(tmp_path / "volume.nc"), mesh).table.to_pandas()
    assert len(table) > 100
    assert mesh.contains(table.latitude, table.longitude).all()
    east = (table.longitude + 97.3) * np.cos(np.radians(35.3))
    turn = np.arctan2(table.ex, table.ey) - np.arctan2(east, table.latitude - 35.3)
    assert np.cos(turn[table.vr != 0]).min() > 0.999
