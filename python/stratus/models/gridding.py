"""One radar's gates, put on a grid as distance-weighted means. One iteration does it.

The observations are those of `stratus.radar.read`. A gate with no velocity has a zero beam vector,
and counts towards `dbz` alone, which is why each field has a weight of its own. A cell that no
gate reaches keeps its value and has a weight of zero: mask it with `state.where(state.dbz_weight)`.
"""

import math
from collections.abc import Callable

import numpy as np

from stratus.errors import ModelError
from stratus.model import Model, Sum, nearby
from stratus.models.spacing import OTHER_LEVELS, SpacingLike, distances


def barnes(radius: float, spacing: SpacingLike = 1, quantum: float | None = None) -> Model:
    """Weights of `exp(-4 d² / radius²)`, out to `radius`.

    `spacing` is the grid's, along z, y and x, in the same unit as `radius`. With a `quantum`,
    sums are faster, and lose the tiny weights at the edge of a radius.
    """
    return _weighted_mean(_barnes_weight, radius, spacing, quantum)


def cressman(radius: float, spacing: SpacingLike = 1, quantum: float | None = None) -> Model:
    """Weights of `(radius² - d²) / (radius² + d²)`, out to `radius`.

    `spacing` is the grid's, along z, y and x, in the same unit as `radius`. With a `quantum`,
    sums are faster, and lose the tiny weights at the edge of a radius.
    """
    return _weighted_mean(_cressman_weight, radius, spacing, quantum)


def _barnes_weight(squared):
    return math.exp(-4 * squared)


def _cressman_weight(squared):
    return (1 - squared) / (1 + squared)


def _reach_in_levels(heights: np.ndarray) -> int:
    """The most levels from a gate's nearest level to one that is less than 1 away."""
    bounds, numbers = (heights[:-1] + heights[1:]) / 2, np.arange(len(heights))
    up = np.searchsorted(heights, bounds + 1, "right") - 1 - numbers[:-1]
    down = numbers[1:] - np.searchsorted(heights, bounds - 1)
    return int(max(up.max(), down.max()))


def _weighted_mean(
    weight: Callable[[float], float], radius: float, spacing: SpacingLike, quantum: float | None
) -> Model:
    """A model of weighted means. `weight` takes the squared distance, in units of `radius`."""
    if not radius > 0:
        raise ModelError("Give a positive radius.")
    steps, heights = distances(spacing)
    dz, dy, dx = (abs(step) / radius for step in steps)
    reach = [math.floor(1 / step + 0.5) for step in (dz, dy, dx)]
    if heights is not None:
        heights = abs(heights) / radius
        reach[0] = _reach_in_levels(heights)
    model = Model(
        state={"dbz": "f4", "dbz_weight": "f4", "vr": "f4", "vr_weight": "f4"},
        observation={"ez": "f4", "ey": "f4", "ex": "f4", "vr": "f4", "dbz": "f4"},
        transition=dict.fromkeys(["dbz", "dbz_weight", "vr", "vr_weight"], Sum(quantum)),
        reach=reach,
        lifetime=1,
        outside=True,
        attributes={
            "dbz": {"standard_name": "equivalent_reflectivity_factor", "units": "dBZ"},
            "vr": {
                "standard_name": "radial_velocity_of_scatterers_away_from_instrument",
                "units": "m s-1",
            },
        },
    )

    @model.trigger
    def trigger(obs, state, emit):
        has_velocity = obs.ez != 0 or obs.ey != 0 or obs.ex != 0
        if heights is not None:
            assert state.shape[0] == len(heights), OTHER_LEVELS
            below = min(max(int(obs.z), 0), len(heights) - 2)
            height = heights[below] + (obs.z - below) * (heights[below + 1] - heights[below])
        for k, j, i in nearby(obs):
            up = (k - obs.z) * dz if heights is None else heights[k] - height
            squared = up**2 + ((j - obs.y) * dy) ** 2 + ((i - obs.x) * dx) ** 2
            if squared < 1:
                w = weight(squared)
                doppler = w if has_velocity else 0.0
                emit(k, j, i, dbz=w * obs.dbz, dbz_weight=w, vr=doppler * obs.vr, vr_weight=doppler)

    @model.aggregate
    def aggregate(cell, total):
        cell.dbz_weight, cell.vr_weight = total.dbz_weight, total.vr_weight
        if total.dbz_weight > 0:
            cell.dbz = total.dbz / total.dbz_weight
        if total.vr_weight > 0:
            cell.vr = total.vr / total.vr_weight

    return model
