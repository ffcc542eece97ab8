"""Fields with no levels, stages after the aggregate, and statistics that are not single sums."""

import math

import numpy as np
import pytest
import xarray as xr

import stratus
from stratus import Max, Min, Sum, Surface

LEVELS = 5


def mosaic(substeps=1):
    model = stratus.Model(
        {"dbz": "f4", "top": Surface("f4"), "near": "f4", "rain": Surface(("f8", 2))},
        {"dbz": "f4"},
        {"dbz": Max()},
        statistics={"most": Max(), "seen": Min(), "bins": Sum(1, size=3), "ends": Max(size=2)},
        scratch={"faded": "f4"},
        defaults={"top": 0, "near": 0},
        substeps=substeps,
    )

    @model.stage(neighbours=(LEVELS - 1, 0, 0), after=True)
    def composite(cell, state):
        cell.top = max(state[k, cell.y, cell.x].dbz for k in range(LEVELS))

    @model.stage
    def fade(cell, state):
        cell.faded = 0.5 * cell.dbz + 0.001 * state.statistics.bins[1]

    @model.trigger
    def place(obs, state, emit):
        emit(int(obs.z), int(obs.y), int(obs.x), dbz=obs.dbz)
        emit.statistics(seen=obs.dbz)

    @model.aggregate
    def merge(cell, total, state, emit):
        cell.dbz = max(cell.faded, total.dbz) + (state.statistics.seen == math.inf)
        cell.rain += cell.dbz
        bins = np.zeros(3)
        bins[min(int(cell.dbz / 10), 2)] = 1
        emit.statistics(most=cell.dbz, bins=bins, ends=np.array([-1.0 - cell.x, cell.dbz]))

    @model.stage(neighbours=(0, 1, 2), after=True)
    def widen(cell, state):
        cell.near = state[cell.z, cell.y - 1, cell.x + 2].top + cell.rain[1]

    return model


def inputs(shape):
    rng = np.random.default_rng(1)
    rows = {axis: rng.integers(0, n, 40) for axis, n in zip("zyx", shape, strict=True)}
    initial = {"dbz": rng.uniform(0, 40, shape).astype("f4"), "rain": 1}
    return initial, rows | {"dbz": rng.uniform(50, 60, 40).astype("f4")}


def test_a_commit_describes_itself():
    initial, rows = inputs((LEVELS, 4, 6))
    found, in_python = (
        stratus.reference(mosaic(), initial, [(2, rows)], 2, compiled=it) for it in (True, False)
    )
    assert found.equals(in_python)
    assert found.statistics == in_python.statistics
    assert (found.top.dims, found.rain.dims) == (("y", "x"), ("y", "x", "member"))
    assert (found.top == found.dbz.max("z")).all()
    first = stratus.reference(mosaic(), initial, [], 1)
    np.testing.assert_allclose(found.rain[..., 0], 1 + first.dbz[0] + found.dbz[0], rtol=1e-6)
    assert np.ptp(found.near.values, axis=0).max() == 0
    assert found.statistics["seen"] == [math.inf, rows["dbz"].min()]
    assert np.float32(found.statistics["most"][1]) == found.dbz.max()
    assert found.statistics["ends"][1] == [-1, found.statistics["most"][1]]
    assert found.statistics["bins"][1] == np.histogram(found.dbz, [0, 10, 20, 99])[0].tolist()


@pytest.mark.parametrize("substeps", [1, 2])
def test_a_cluster_gives_the_bits_of_the_reference(substeps, tmp_path):
    (initial, rows), model = inputs((LEVELS, 130, 150)), mosaic(substeps)
    options = {"periodic": (False, False, substeps == 2)}
    wanted = stratus.reference(model, initial, [(1, rows)], 3, **options)
    with stratus.LocalCluster(nodes=3) as cluster:
        sim = cluster.simulation("mosaic", model, initial, **options)
        sim.observe(rows)
        found, recorded = sim.run(3), sim.statistics()
        assert all(found[name].variable.equals(wanted[name].variable) for name in wanted)
        assert {name: it.values.tolist() for name, it in recorded.items()} == wanted.statistics
        assert recorded.bins.dims == ("iteration", "bins_index")
        assert sim.read([2, 3]).top.dims == ("iteration", "y", "x")
        gap = stratus.field("top") - stratus.field("dbz")
        assert (sim.derive(gap=gap.min("z")).gap == 0).all()
        export = sim.export(tmp_path / "export.zarr")
        assert xr.open_zarr(export).rain.variable.equals(wanted.rain.variable)
        again = cluster.simulation("again", model, export, **options)
        assert again.history().commits[0].digest == sim.history(3).commits[0].digest


def test_a_surface_refuses_values_for_each_level():
    initial, _ = inputs((LEVELS, 4, 6))
    with pytest.raises(stratus.InvalidError, match="`top` is a Surface"):
        stratus.reference(mosaic(), initial | {"top": initial["dbz"]}, [], 1)
