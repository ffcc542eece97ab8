"""The ensemble filter at its limits: degrees, wide radii, columns and many members."""

import numpy as np
import pytest

import stratus
from bench.meshes import taper, vectors
from stratus.models import Kind, Operator, letkf

SPREAD = np.linspace(-1, 1, 4)


def increments(weights):
    """Of the mean, if cells have the members `SPREAD`, and a row is 1 with a variance of 1."""
    return weights * SPREAD.var(ddof=1) / (weights * SPREAD.var(ddof=1) + 1)


def mean_after(grid, kind, **place):
    model = letkf(4, fields=["t"], kinds={"t": kind}, grid=grid)
    row = {name: [it] for name, it in (place | {"value": 1.0, "variance": 1.0}).items()}
    members = np.broadcast_to(SPREAD, (*grid.shape, 4))
    return stratus.reference(model, {"t": members}, [(1, row)], grid=grid).t.values.mean(axis=-1)


@pytest.mark.parametrize(
    ("latitudes", "longitudes", "place", "radius_m"),
    [
        (np.arange(-90, 91, 3), np.arange(0, 360, 3), (85.5, 358.5), 15e5),
        (np.arange(55, 20, -0.25), np.arange(230, 300, 0.25), (50.125, -100.125), 4e5),
        (np.arange(-20, 20, 2), np.arange(0, 356, 2), (1, 1), 15e5),
    ],
    ids=["over a pole", "southwards, as MRMS", "across a gap"],
)
def test_a_grid_in_degrees_has_true_distances(latitudes, longitudes, place, radius_m):
    grid = stratus.Grid.geographic(latitudes, longitudes)
    found = mean_after(grid, Kind("t", radius_m), latitude=place[0], longitude=place[1])
    cells = vectors(*np.meshgrid(latitudes, longitudes, indexing="ij"))
    metres = 2 * 6371e3 * np.arcsin(np.linalg.norm(cells - vectors(*place), axis=-1) / 2)
    np.testing.assert_allclose(found, increments(taper(metres / radius_m)), rtol=0, atol=1e-9)


@pytest.mark.parametrize("is_periodic", [False, True])
def test_a_radius_of_hundreds_of_cells_reaches_each_cell_once(is_periodic):
    grid = stratus.Grid((3, 4, 600), spacing=(500, 1e3, 1e3), periodic=(False, False, is_periodic))
    found = mean_after(grid, Kind("t", 510e3, 800), z=0.5, y=1, x=40)
    k, j, i = np.indices(grid.shape)
    along = np.minimum(abs(i - 40), 640 - i) if is_periodic else i - 40
    distances = np.hypot(np.hypot(along, j - 1) / 510, (k - 0.5) * 500 / 800)
    np.testing.assert_allclose(found, increments(taper(distances)), rtol=0, atol=1e-9)


def test_an_operator_is_given_its_column_with_the_heights():
    random = np.random.default_rng(0)
    heights = np.arange(5)[:, None, None] * 400 + random.integers(0, 300, (5, 6, 7))
    grid, water = stratus.Grid((5, 6, 7), spacing=1e3, levels=heights), random.random((5, 6, 7, 4))

    def path(obs, at, height):
        return (at.q[1:] * np.diff(height)[:, None]).sum(axis=0)

    kinds = {"path": Kind(Operator(path, column=True), 3e3, 1e3)}
    model = letkf(4, fields=["q"], kinds=kinds, grid=grid)
    table = {"z": [2, 0], "y": [2.5, -1], "x": [4, 6], "value": [800, 800], "variance": [1e4] * 2}
    (found,) = stratus.reference(model, {"q": water}, [(1, table)], grid=grid).diagnostics
    columns = [[it[:, 2:4, 4].mean(axis=1), it[:, 0, 6]] for it in (water, heights)]
    wanted = [np.diff(z) @ q[1:] for q, z in zip(*columns, strict=True)]
    np.testing.assert_allclose(found["hx"].to_pylist(), wanted, rtol=1e-12)


@pytest.mark.filterwarnings("ignore::stratus.CrossCheckWarning")
def test_a_thousand_members_of_ten_fields_are_analysed_on_a_cluster():
    random, names, rows = np.random.default_rng(0), [f"f{n}" for n in range(10)], 1100
    kinds = {"all": Kind("f0", 1.5, outlier=None), "some": Kind("f1", 1.5, updates=names[:4])}
    model = letkf(1000, fields=names, dtype="f4", kinds=kinds)
    old = random.standard_normal((3, 1000), "f4") + random.standard_normal((10, 1, 1000), "f4")
    table = {"x": np.zeros(rows), "kind": ["all"] * rows, "value": random.normal(size=rows)}
    with stratus.LocalCluster(nodes=2, threads=1) as cluster:
        sim = cluster.simulation("many", model, dict(zip(names, old, strict=True)))
        sim.observe(table | {"variance": np.full(rows, 1.0 * rows)})
        new = sim.run(until=1).to_dataarray().values
    anomalies = old - old.mean(axis=-1, keepdims=True, dtype="f8")
    covariances, weights = anomalies @ anomalies[0, 0] / 999, taper(np.arange(3) / 1.5)
    gains = weights * covariances / (weights * covariances[0, 0] + 1)
    wanted = gains * (table["value"].mean() - old[0, 0].mean(dtype="f8"))
    np.testing.assert_allclose((new - old).mean(axis=-1, dtype="f8"), wanted, rtol=0, atol=1e-7)
    assert np.array_equal(new[:, 2], old[:, 2])


def many_sets():
    kinds = {name: Kind(name, 2, updates=[name]) for name in "abcde"}
    return letkf(600, fields=["a", "b", "c", "d", "e"], kinds=kinds)


def reading_far():
    model = stratus.Model({"t": "f4"}, {}, {"t": stratus.Max()}, reach=200)
    model.trigger(lambda obs, state, emit: emit(int(obs.x), t=state[int(obs.x) + 150].t))
    model.aggregate(lambda cell, total: None)
    return model.compile(1)


def in_degrees(radius, latitudes=(0, 1)):
    grid = stratus.Grid.geographic(latitudes, np.arange(0, 360, 0.25))
    return letkf(4, kinds={"t": Kind("u", radius)}, grid=grid)


COLUMN = {"path": Kind(Operator(lambda obs, at, height: at.u[0], column=True), 2)}


@pytest.mark.parametrize(
    ("declare", "saying"),
    [
        (lambda: letkf(1025, 2), "up to 1024 members"),
        (lambda: letkf(1000, 2, fields=[f"f{n}" for n in range(17)]), "17000 values"),
        (many_sets, "into 5 sets"),
        (lambda: letkf(4, kinds={"t": Kind("u", 513)}), "513 cells, and may reach 512"),
        (lambda: letkf(4, kinds={"t": Kind("u", 9, 129)}), "129 cells, and may reach 128"),
        (reading_far, "may read 128"),
        (lambda: in_degrees(3e5, (88, 89)), "near a pole"),
        (lambda: in_degrees(5), "under half a cell"),
        (lambda: in_degrees((3e5, 4e5)), "one horizontal radius"),
        (
            lambda: in_degrees(3e5).on(stratus.Grid.geographic((50, 51), np.arange(0, 360, 0.25))),
            "origin",
        ),
        (lambda: letkf(4, kinds=COLUMN, grid=stratus.Grid((9, 9))), "needs levels"),
        (lambda: letkf(4, kinds=COLUMN, grid=stratus.Grid((130, 9, 9))), "up to 129 levels"),
    ],
)
def test_what_cannot_run_is_refused_when_it_is_declared(declare, saying):
    with pytest.raises(stratus.ModelError, match=saying):
        declare()


def test_a_product_can_go_into_an_array_of_its_shape():
    model = stratus.Model({"u": ("f8", 6), "rows": "i4"})

    @model.aggregate
    def aggregate(cell, total):
        factor, out = cell.u.reshape(2, 3).copy(), np.ones((cell.rows, 3))
        np.matmul(factor.T, factor, out)
        cell.u = out[:2].ravel()

    old = np.arange(6.0).reshape(2, 3)
    state = stratus.reference(model, {"u": old.reshape(1, 6), "rows": 3}, shape=(1,))
    assert np.array_equal(state.u[0], (old.T @ old)[:2].ravel())
    with pytest.raises(stratus.ModelError, match="matmul"):
        stratus.reference(model, {"u": old.reshape(1, 6), "rows": 4}, shape=(1,))
