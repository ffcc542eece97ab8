"""Finds the turns of whole echoes, from one profile of the wind that fits them all.

The way in which the velocity varies across an echo shows the wind, whatever its turns are. The
profile is a Bayesian least-squares fit to that. An echo is *settled* once one number of turns is
far likelier than any other. Its velocities themselves then join the fit, which may settle others.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from stratus.radar.echoes import Integers
from stratus.radar.volume import Floats

#: The profile has the wind towards the east, the north and the zenith at these heights.
_HEIGHTS_KM = np.arange(21.0)
#: What is assumed before any measurement: each wind's standard deviation, and how deep it is.
_SPREAD_M_S = np.array([12 + 1.5 * _HEIGHTS_KM.clip(0, 10)] * 2 + [np.full(21, 4.0)])
_DEPTH_KM = 6
#: The wind in a box departs from the profile by this much, and by more far from the radar.
_DEPARTURE_M_S, _DEPARTURE_PER_KM = 3, 0.025
#: The sides of the boxes. All the gates in one count as one measurement, or less if they are few.
BOX_DEGREES, BOX_KM, _FULL_BOX_GATES = 15, 20, 10
_MIN_ODDS, _MAX_ROUNDS = 100, 8


class Patches(NamedTuple):
    """Means over the part of each echo that lies in one box."""

    echo: Integers
    box: Integers
    gates: Floats
    value_m_s: Floats
    #: A turn, or infinity if the echo has no folds.
    period_m_s: Floats
    range_km: Floats
    #: Above the antenna.
    height_km: Floats
    east: Floats
    north: Floats
    up: Floats


def turns_of_echoes(patches: Patches) -> Floats:
    """The turns to add to each echo, or NaN where the volume does not settle them."""
    if not len(patches.echo):
        return np.zeros(0)
    echo, in_box = patches.echo, np.bincount(patches.box, patches.gates)[patches.box]
    share = patches.gates / np.maximum(in_box, _FULL_BOX_GATES)
    variance = (_DEPARTURE_M_S + _DEPARTURE_PER_KM * patches.range_km) ** 2
    boxes = np.bincount(echo, share)

    def mean(values: NDArray) -> Floats:
        return np.bincount(echo, share * values) / boxes

    design, period = _design(patches), np.zeros(len(boxes))
    period[echo] = patches.period_m_s
    own_design, own_value = np.transpose([mean(it) for it in design.T]), mean(patches.value_m_s)
    # Neighbouring boxes depart from the profile alike, so a large echo gains only slowly.
    own_variance = mean(variance) / np.sqrt(np.maximum(boxes, 1))
    turns = np.where(np.isinf(period), 0, np.nan)
    period[np.isinf(period)], roughness = 1, 1.0
    for _ in range(_MAX_ROUNDS):
        is_open = np.isnan(turns)
        rows = design - (is_open[:, None] * own_design)[echo]
        values = patches.value_m_s + np.where(is_open, -own_value, turns * period)[echo]
        wind, _ = _fit(rows, values, share / (roughness * variance))
        # In a hurricane or a squall line, the wind departs further from any profile.
        misses = patches.value_m_s - design @ wind
        roughness = max(1, np.average((misses - mean(misses)[echo]) ** 2 / variance, weights=share))
        wind, covariance = _fit(rows, values, share / (roughness * variance))
        lacking = (own_design @ wind - own_value) / period
        spread = ((own_design @ covariance) * own_design).sum(axis=1) + roughness * own_variance
        log_odds = period**2 * (0.5 - abs(lacking - np.rint(lacking))) / spread
        if not (is_settled := is_open & (log_odds > np.log(_MIN_ODDS))).any():
            break
        turns[is_settled] = np.rint(lacking[is_settled])
    return turns


def _design(patches: Patches) -> Floats:
    """The radial velocity in each patch for a unit of each of the profile's numbers."""
    heights = patches.height_km.clip(0, _HEIGHTS_KM[-1])[:, None]
    levels = np.maximum(1 - abs(heights - _HEIGHTS_KM), 0)
    return np.hstack([it[:, None] * levels for it in (patches.east, patches.north, patches.up)])


def _fit(rows: Floats, values: Floats, weights: Floats) -> tuple[NDArray, NDArray]:
    """The profile, and its covariance."""
    alike = np.kron(np.eye(3), np.exp(-abs(_HEIGHTS_KM[:, None] - _HEIGHTS_KM) / _DEPTH_KM))
    prior = np.linalg.inv(np.outer(_SPREAD_M_S, _SPREAD_M_S) * alike)
    covariance = np.linalg.inv(prior + (rows.T * weights) @ rows)
    return covariance @ (rows.T @ (weights * values)), covariance
