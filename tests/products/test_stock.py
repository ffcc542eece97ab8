"""The stock products equal versions in NumPy and SciPy, on level, uneven and sloping grids."""

import numpy as np
import pytest
import xarray as xr
from scipy import ndimage

import stratus
from products.pairs import keeping
from stratus import products

SHAPE, MEMBERS = (12, 40, 50), 4
STATE = {"dbz": ("f4?", MEMBERS)}
LEVELS = 200 * np.arange(1, SHAPE[0] + 1) ** 1.5
TERRAIN = np.add.outer(np.linspace(0, 900, SHAPE[1]), np.linspace(0, 300, SHAPE[2]))
HEIGHTS = {
    "uneven": LEVELS,
    "falling": LEVELS[::-1],
    "terrain": (LEVELS[:, None, None] + TERRAIN).astype("f4"),
}


def storms(seed):
    noise = np.random.default_rng(seed).normal(size=(*SHAPE, MEMBERS))
    dbz = (15 + 170 * ndimage.gaussian_filter(noise, (1, 2, 2, 0))).astype("f4")
    dbz[dbz < -5] = dbz[:, :6, :9] = np.nan
    return dbz


@pytest.mark.parametrize("kind", HEIGHTS)
def test_composite_echo_top_and_vil_use_true_heights(cluster, name, kind):
    grid = stratus.Grid.around(35, -97, shape=SHAPE, spacing=1000, levels=HEIGHTS[kind])
    sim = cluster.simulation(name, keeping(STATE), {"dbz": storms(0)}, grid=grid)
    maps = sim.derive(
        0, composite=products.composite(), top=products.echo_top(), vil=products.vil()
    )

    dbz, heights = storms(0).astype("f8"), HEIGHTS[kind].astype("f8")
    heights = np.broadcast_to(heights.reshape(heights.shape + (1,) * (4 - heights.ndim)), dbz.shape)
    linear = np.nan_to_num(10 ** (np.minimum(dbz, 56) / 10))
    layers = 3.44e-6 * ((linear[1:] + linear[:-1]) / 2) ** (4 / 7) * abs(np.diff(heights, axis=0))
    assert np.nanmax(dbz) > 56
    np.testing.assert_array_equal(maps.composite, np.fmax.reduce(dbz))
    np.testing.assert_array_equal(maps.top, np.fmax.reduce(np.where(dbz >= 18, heights, np.nan)))
    vil = np.where(np.isnan(dbz).all(0), np.nan, layers.sum(0))
    np.testing.assert_allclose(maps.vil, vil, rtol=1e-12)

    assert (maps.top.units, maps.vil.units, maps.top.grid_mapping) == ("m", "kg m-2", "crs")
    assert maps.vil.dims == ("y", "x", "member")
    state = sim.read(0)
    for coordinate in ("y", "x", "crs", "iteration"):
        assert maps[coordinate].variable.identical(state[coordinate].variable)
    assert products.derive(state, vil=products.vil()).vil.identical(maps.vil)


def test_levels_of_pressure_give_no_heights():
    grid = stratus.Grid((3, 4, 5), levels=[900, 700, 500], vertical={"units": "hPa"})
    state = stratus.reference(keeping({"dbz": "f4"}), {"dbz": np.ones(grid.shape)}, grid=grid)
    with pytest.raises(stratus.InvalidError, match="not heights"):
        products.derive(state, top=products.echo_top())
    lowest = products.coordinate("z").where(stratus.field("dbz") > 0).min("z")
    assert (products.derive(state, pressure=lowest).pressure == 500).all()


def test_a_probability_leaves_out_the_members_that_have_no_value(cluster, name):
    sim = cluster.simulation(name, keeping(STATE), {"dbz": storms(0)})
    found = sim.derive(p=products.probability(products.composite(), 45, radius=2)).p
    composite, size = np.fmax.reduce(storms(0)), (5, 5, 1)
    exceeds = ndimage.maximum_filter(composite > 45, size, mode="nearest").sum(-1)
    known = ndimage.maximum_filter(~np.isnan(composite), size, mode="nearest").sum(-1)
    np.testing.assert_array_equal(found, exceeds / np.where(known, known, np.nan))
    assert len(np.unique(found)) == MEMBERS + 2


def skill(forecast, observed, threshold, radius):
    is_known = ~np.isnan(forecast + observed)

    def around(values):
        return ndimage.uniform_filter(values.astype("f8"), 2 * radius + 1, mode="nearest")

    a, b = (
        around((it >= threshold) & is_known)[is_known] / around(is_known)[is_known]
        for it in (forecast, observed)
    )
    return 1 - ((a - b) ** 2).mean() / ((a**2).mean() + (b**2).mean())


def test_the_skill_score_takes_another_commit_or_a_given_field(cluster, name):
    sim = cluster.simulation(name, keeping(STATE), {"dbz": storms(0)})
    sim.assign({"dbz": storms(1)})
    sim.run(until=1)
    truth = cluster.simulation(f"{name}-truth", keeping({"z_h": "f4?"}), {"z_h": storms(2)[..., 0]})
    first, second, third = (np.fmax.reduce(storms(seed)) for seed in range(3))
    observed = {
        "earlier": (products.composite().at(0), first),
        "elsewhere": (products.composite("z_h").at(0, truth), third[..., [0] * MEMBERS]),
        "array": (third[..., 1], third[..., [1] * MEMBERS]),
        "labelled": (xr.DataArray(third.T, dims=("member", "x", "y")), third),
        "itself": (products.composite(), second),
    }
    scores = {
        key: products.fractions_skill_score(products.composite(), other, 40, radius=3)
        for key, (other, _) in observed.items()
    }
    found = sim.derive(1, **scores)
    for key, (_, values) in observed.items():
        expected = [skill(second[..., m], values[..., m], 40, 3) for m in range(MEMBERS)]
        np.testing.assert_allclose(found[key], expected, rtol=1e-12)
    assert (found.itself == 1).all()
    assert (found.earlier < 0.9).all()
