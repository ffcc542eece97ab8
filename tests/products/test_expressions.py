"""What the random products do not reach: labels, histograms, functions, extremes and mistakes."""

import math
import sys

import numpy as np
import pytest
import xarray as xr

import stratus
from products.pairs import STATE, keeping, random_state
from stratus import field, products

GRID = stratus.Grid.around(35, -97, shape=(5, 12, 15), spacing=(500, 2000, 2000))


@pytest.fixture(scope="module")
def state():
    values = random_state(np.random.default_rng(0), GRID.shape)
    return stratus.reference(keeping(STATE), values, grid=GRID)


def test_selections_and_boxes_have_the_coordinates_that_xarray_gives(state):
    labels = {"z": 1000, "x": slice(-9000, 9000)}
    found = products.derive(state, w=field("w").sel(**labels).coarsen(y=5, x=2).max()).w
    expected = state.w.sel(labels).coarsen(y=5, x=2, boundary="trim").max()
    xr.testing.assert_equal(found, expected)
    assert (found.x.spacing, found.y.spacing, found.grid_mapping) == (4000, 10_000, "crs")
    nearest = products.derive(state, w=field("w").sel(z=1100, method="nearest")).w
    xr.testing.assert_equal(nearest, state.w.sel(z=1000))


def test_a_histogram_counts_as_numpy_does(state):
    edges = [-math.inf, 0, 10, 20, 35.5, float(state.dbz.max())]
    dbz = field("dbz")
    found = products.derive(state, n=dbz.histogram(edges), levels=dbz.histogram(edges, True))
    levels = [np.histogram(it[~np.isnan(it)], edges)[0] for it in state.dbz.values.astype("f8")]
    np.testing.assert_array_equal(found.levels, levels)
    np.testing.assert_array_equal(found.n, np.sum(levels, axis=0))
    assert [*found.bin.values, found.bin_end.values[-1]] == edges


def test_spread_and_functions_agree_with_numpy(state):
    dbz, w = state.dbz.astype("f8"), state.w.astype("f8")
    functions = [np.exp, np.log, np.log10, np.cbrt, np.sin, np.cos, np.tan, np.tanh, np.arctan]
    functions += [np.floor, np.ceil, np.isnan, lambda a: a**1.5, lambda a: 10**a]
    functions += [lambda a: np.hypot(a, 2), lambda a: np.arctan2(1, a), lambda a: a.clip(-1, 2)]
    wanted = {f"f{n}": function(field("w")) for n, function in enumerate(functions)}
    found = products.derive(state, spread=field("dbz").std("member", ddof=1), **wanted)
    with np.errstate(all="ignore"), pytest.warns(RuntimeWarning):
        np.testing.assert_allclose(found.spread, np.nanstd(dbz, -1, ddof=1), rtol=1e-13)
    for name, function in zip(wanted, functions, strict=True):
        with np.errstate(all="ignore"):
            np.testing.assert_allclose(found[name], function(w), rtol=1e-14, err_msg=name)


def test_what_is_not_finite_is_missing_and_a_total_is_exact():
    most = sys.float_info.max
    state = xr.Dataset({"a": (("y", "x"), [[most, 1, -most], [most, -most, 0.0]])})
    a = field("a")
    wanted = {"total": a.sum(), "down": a.sum("y"), "twice": 2 * a, "narrow": a.astype("f4")}
    wanted |= {"inverse": 1 / a.isel(y=1, x=2), "huge": abs(a).sum(), "least": a.min("y")}
    found = products.derive(state, **wanted)
    assert (found.total, found.least.values.tolist()) == (1, [most, -most, -most])
    np.testing.assert_array_equal(found.down, [np.nan, -most, -most])
    np.testing.assert_array_equal(found.twice, [[np.nan, 2, np.nan], [np.nan, np.nan, 0]])
    np.testing.assert_array_equal(found.narrow, found.twice / 2)
    assert np.isnan([found.inverse, found.huge]).all()


def test_the_reference_derives_products_of_its_last_iteration():
    values = {"w": np.arange(6).reshape(2, 3)}
    state = stratus.reference(keeping({"w": "f4"}), values, products={"mean": field("w").mean()})
    assert state.attrs["products"]["mean"] == 2.5


MISTAKES = {
    "has no field 'rain'. It has: dbz": lambda: {"p": field("rain")},
    r"no dimension 'member' among \('z', 'y', 'x'\)": lambda: {"p": field("w").mean("member")},
    "selects no cells of z": lambda: {"p": field("w").isel(z=5)},
    "with a slice that rises": lambda: {"p": field("w").isel(x=[1, 0])},
    "cannot be selected along z": lambda: {"p": field("w").sel(z=123)},
    "has 15 values along x, and another has 14": lambda: {"p": field("w") + np.ones(14)},
    "has x at .* but the grid has it at": lambda: {
        "p": field("w") + xr.DataArray(np.ones(15), {"x": range(15)})
    },
    "too few for a box of 6": lambda: {"p": field("w").coarsen(z=6).max()},
    "Derive it by itself": lambda: {
        "p": field("w").isel(x=slice(3)),
        "q": field("w").isel(x=slice(1, 4)),
    },
    "which is a coordinate": lambda: {"x": field("w")},
    "Follow `window`": lambda: {"p": field("w") + field("w").window(x=1)},
    "is no product": lambda: {"p": "composite"},
    "no value yet": lambda: {"p": 0 < field("w") < 1},
    "cannot use `np.sinh`": lambda: {"p": np.sinh(field("w"))},
    "reduced along z": lambda: {"p": (field("w").coarsen(z=2).max() > 0).highest()},
    "needs a cluster": lambda: {"p": field("w").at(0)},
    "Name a product": dict,
}


@pytest.mark.parametrize("message", MISTAKES)
def test_a_mistake_is_named(state, message):
    with pytest.raises(stratus.InvalidError, match=message):
        products.derive(state, **MISTAKES[message]())
