"""The stock models that measure distances use each level's own height."""

import numpy as np
import pytest

import stratus
from stratus import Grid, ModelError
from stratus.models import barnes, cressman, multi_doppler

LEVELS = np.array([0, 100, 250, 500, 1000, 2000, 3500, 6000, 9000.0])


@pytest.mark.parametrize("levels", [LEVELS, LEVELS[::-1]])
@pytest.mark.parametrize("radius", [40, 700, 1500, 2900])
def test_gridding_weighs_gates_by_their_distance_in_metres(levels, radius):
    grid, random = Grid((9, 1, 1), spacing=1000, levels=levels), np.random.default_rng(0)
    z = np.r_[0, 8, random.uniform(0, 8, 400)].astype("f4")
    gates = dict.fromkeys(["y", "x", "ez", "ey", "ex", "vr", "dbz"], 0 * z) | {"z": z}
    model = cressman(radius, grid.spacing)
    state = stratus.reference(model, dict.fromkeys(model.state, 0), [(1, gates)], grid=grid)
    squared = ((levels[:, None] - np.interp(z, range(9), levels)) / radius) ** 2
    weights = np.maximum((1 - squared) / (1 + squared), 0).sum(axis=1)
    np.testing.assert_allclose(state.dbz_weight[:, 0, 0], weights, rtol=1e-6)


def test_the_retrieval_has_the_gradient_of_the_divergence_on_uneven_levels():
    grid, zeros = Grid((9, 3, 3), spacing=1000, levels=LEVELS), np.zeros((9, 3, 3))
    model, w = multi_doppler(grid.spacing, continuity=1, smoothness=0), np.sin(np.arange(9))
    initial = dict.fromkeys(model.state, zeros) | {"w": zeros + w[:, None, None]}
    divergence = 1000 * (np.gradient(np.eye(9), axis=0) / np.gradient(LEVELS)[:, None])
    divergence -= np.eye(9) / 10
    found = stratus.reference(model, initial, grid=grid).rw[1:-1, 1, 1]
    np.testing.assert_allclose(found, -(divergence.T @ divergence @ w)[1:-1], rtol=1e-4)


def test_a_model_for_other_levels_fails():
    model = barnes(1500, Grid((9, 5, 5), spacing=1000, levels=LEVELS).spacing)
    gate = {name: [1.0] for name in model.observation}
    with pytest.raises(ModelError, match="another number of levels"):
        stratus.reference(model, dict.fromkeys(model.state, 0), [(1, gate)], shape=(5, 5, 5))


@pytest.mark.parametrize("make", [multi_doppler, lambda spacing: cressman(50, spacing)])
def test_a_spacing_in_degrees_or_pressure_is_refused(make):
    for grid in (
        Grid.geographic(range(5), range(5), levels=[0, 500]),
        Grid((2, 5, 5), spacing=1000, levels=[900, 800], vertical={"units": "hPa"}),
    ):
        with pytest.raises(ModelError, match="one unit of length"):
            make(grid.spacing)


def test_the_spacing_of_uneven_levels_makes_no_even_grid():
    grid = Grid((9, 5, 5), spacing=1000, levels=LEVELS)
    assert grid.spacing == (tuple(np.diff(LEVELS)), 1000, 1000)
    assert Grid(grid.shape, spacing=grid.spacing, levels=LEVELS) == grid
    with pytest.raises(stratus.Error, match="`levels`"):
        Grid(grid.shape, spacing=grid.spacing)
