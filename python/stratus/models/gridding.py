"""One radar's gates, put on a grid as distance-weighted means. One iteration does it.

The observations are those of `stratus.radar.read`. A gate with no velocity has a zero beam vector,
and counts towards `dbz` alone, which is why each field has a weight of its own. A cell that no
gate reaches keeps its value and has a weight of zero: mask it with `state.where(state.dbz_weight)`.
"""

import math
from collections.abc import Callable, Sequence

import numpy as np

from stratus.errors import ModelError
from stratus.model import Model, Sum, nearby


def barnes(radius: float, spacing: float | Sequence[float] = 1) -> Model:
    """Weights of `exp(-4 d² / radius²)`, out to `radius`.

    `spacing` is the grid's, along z, y and x, in the same unit as `radius`.
    """
    return _weighted_mean(_barnes_weight, radius, spacing)


def cressman(radius: float, spacing: float | Sequence[float] = 1) -> Model:
    """Weights of `(radius² - d²) / (radius² + d²)`, out to `radius`.

    `spacing` is the grid's, along z, y and x, in the same unit as `radius`.
    """
    return _weighted_mean(_cressman_weight, radius, spacing)


def _barnes_weight(squared):
    return math.exp(-4 * squared)


def _cressman_weight(squared):
    return (1 - squared) / (1 + squared)


def _weighted_mean(
    weight: Callable[[float], float], radius: float, spacing: float | Sequence[float]
) -> Model:
    """A model of weighted means. `weight` takes the squared distance, in units of `radius`."""
    if not (radius > 0 and np.shape(spacing) in ((), (3,)) and np.all(spacing)):
        raise ModelError("Give a positive radius, and one spacing or one for each of z, y and x.")
    dz, dy, dx = (abs(float(step)) / radius for step in np.broadcast_to(spacing, 3))
    model = Model(
        state={"dbz": "f4", "dbz_weight": "f4", "vr": "f4", "vr_weight": "f4"},
        observation={"ez": "f4", "ey": "f4", "ex": "f4", "vr": "f4", "dbz": "f4"},
        # A cell at the edge of one gate's radius has a tiny weight, which a quantum would spoil.
        transition=dict.fromkeys(["dbz", "dbz_weight", "vr", "vr_weight"], Sum()),
        reach=[math.floor(1 / step + 0.5) for step in (dz, dy, dx)],
        lifetime=1,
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
        for k, j, i in nearby(obs):
            squared = ((k - obs.z) * dz) ** 2 + ((j - obs.y) * dy) ** 2 + ((i - obs.x) * dx) ** 2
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
