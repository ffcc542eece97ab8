"""Finds the turns of whole echoes, from a wind that fits them all.

The wind is taken for a Gaussian process with two parts: a profile that is the same everywhere, and
the flows of storms, which are stronger where the velocity varies more. So a storm's own convergence
says little of the profile. A *reading* of the volume gives each echo a number of turns. An echo is
*settled* if all likely readings agree on it. Nearly nothing is assumed of the profile's strength,
so a lone echo is settled only if all other turns give it more than the greatest possible wind.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from stratus.radar.echoes import Integers
from stratus.radar.readings import agreed, margin
from stratus.radar.volume import Floats

#: Standard deviations of the profile: its mean, its shear at the ground and aloft, and falling.
_MEAN_M_S, _SHEAR_M_S, _SHEAR_PER_KM, _FALL_M_S = 40, 12, 1.5, 4
_SHEAR_DEPTH_KM, _TROPOPAUSE_KM = 6, 10
#: The wind departs from the profile by this much, and by more far from the radar.
_DEPARTURE_M_S, _DEPARTURE_PER_KM = 3, 0.025
#: It also departs by this many times the spread of the velocities within a box.
_DEPARTURE_PER_SPREAD = 2
_STORM_WIDTH_KM, _STORM_DEPTH_KM = 25, 5
#: No wind is faster, unless the caller says so: a hurricane's at the ground, a jet stream's aloft.
_MAX_WIND_M_S, _MAX_WIND_PER_KM = 75, 4.5
#: The sides of the boxes, which are 1 km deep.
BOX_DEGREES, BOX_KM = 15, 20
#: The search takes this many of the largest echoes and patches. The others go by what it finds.
_MAX_ECHOES, _MAX_PATCHES, _MIN_GATES = 300, 1000, 10


class Patches(NamedTuple):
    """Means over the part of each echo that lies in one box."""

    echo: Integers
    box: Integers
    #: The same for all boxes that lie above each other.
    column: Integers
    gates: Floats
    value_m_s: Floats
    #: Of its gates' velocities.
    variance: Floats
    #: A turn, or infinity if the echo has no folds.
    period_m_s: Floats
    range_km: Floats
    #: Above the antenna.
    height_km: Floats
    east: Floats
    north: Floats
    up: Floats

    def at(self, which: NDArray) -> "Patches":
        return Patches(*(it[which] for it in self))


def turns_of_echoes(patches: Patches, max_wind_m_s: float | None) -> Floats:
    """The turns to add to each echo, or NaN where the volume does not settle them."""
    if not len(patches.echo):
        return np.zeros(0)
    # A storm's edge has small patches, which vary little by themselves.
    sums, gates = (np.bincount(patches.column, patches.gates * it) for it in (patches.variance, 1))
    patches = patches._replace(variance=sums[patches.column] / gates[patches.column])
    limits = _limits(patches, max_wind_m_s)
    patches = patches._replace(period_m_s=np.nan_to_num(patches.period_m_s, posinf=1))
    turns = np.where(limits[0] == limits[1], limits[0], np.nan)
    is_possible = limits[0] <= limits[1]
    is_left = np.isnan(turns) & is_possible
    if not len((large := _largest(patches.at(is_possible[patches.echo]))).echo):
        return turns
    searched = np.unique(large.echo)
    turns[searched], roughness = _searched(large, searched, limits[:, searched])
    is_left[searched] = False
    known = large.at(np.isfinite(turns[large.echo]))
    known = known._replace(value_m_s=known.value_m_s + turns[known.echo] * known.period_m_s)
    small = patches.at(is_left[patches.echo])
    small = small.at(_largest_of_each(small.echo, small.gates))
    turns[small.echo] = _predicted(small, known, roughness)
    return np.where((limits[0] <= turns) & (turns <= limits[1]), turns, np.nan)


def _limits(patches: Patches, max_wind_m_s: float | None) -> Floats:
    """The fewest and the most turns with which each echo has a possible wind."""
    most = max_wind_m_s or _MAX_WIND_M_S + _MAX_WIND_PER_KM * _in_troposphere(patches)
    # A few gates may be noise, or a tornado, so each echo goes by its larger patches.
    largest = patches.gates[_largest_of_each(patches.echo, patches.gates)]
    counts = patches.gates >= np.minimum(largest[patches.echo], _MIN_GATES)
    limits = np.full((2, len(largest)), np.inf)
    for limit, sign in zip(limits, (1, -1), strict=True):
        room = np.floor((most + sign * patches.value_m_s) / patches.period_m_s)
        np.minimum.at(limit, patches.echo[counts], room[counts])
    return limits * [[-1], [1]]


def _largest_of_each(group: Integers, gates: Floats) -> Integers:
    """The position of each group's largest patch, in the order of the groups."""
    order = np.argsort(-gates, kind="stable")
    return order[np.unique(group[order], return_index=True)[1]]


def _largest(patches: Patches) -> Patches:
    """The patches for the search: some of each large echo, and more of a larger one."""
    gates = np.bincount(patches.echo, patches.gates)
    echoes = np.argsort(-gates, kind="stable")[:_MAX_ECHOES]
    patches = patches.at(np.isin(patches.echo, echoes[gates[echoes] >= _MIN_GATES]))
    # A box's number is scrambled, so that equal patches are taken from all round the radar.
    scrambled = patches.box * np.sqrt(2) % 1
    patches = patches.at(np.lexsort((scrambled, -patches.gates, patches.echo)))
    rank = np.arange(len(patches.echo)) - np.searchsorted(patches.echo, patches.echo)
    return patches.at(np.argsort(rank / np.sqrt(gates[patches.echo]), kind="stable")[:_MAX_PATCHES])


def _searched(patches: Patches, echoes: Integers, limits: Floats) -> tuple[Floats, float]:
    """The turns of these echoes, and by what factor the wind is rougher than was assumed."""
    per_turn = (patches.echo[:, None] == echoes) * patches.period_m_s[:, None]
    precision = np.linalg.inv(_own_covariance(patches))
    covariance = np.linalg.inv(per_turn.T @ precision @ per_turn)
    fractional = -covariance @ (per_turn.T @ (precision @ patches.value_m_s))
    values = patches.value_m_s + per_turn @ fractional
    roughness = max(1, values @ precision @ values / max(len(values) - len(echoes), 1))
    return agreed(fractional, roughness * covariance, limits), roughness


def _predicted(patches: Patches, known: Patches, roughness: float) -> Floats:
    """Each patch's turns by the wind that the known ones give to its box, or NaN."""
    boxes = patches.at(_largest_of_each(patches.box, patches.gates))
    across = _covariance(boxes, known)
    weights = across @ np.linalg.inv(_own_covariance(known))
    variance = _covariance(boxes, boxes, paired=True) - (weights * across).sum(axis=1)
    box = np.searchsorted(boxes.box, patches.box)
    lacking = ((weights @ known.value_m_s)[box] - patches.value_m_s) / patches.period_m_s
    spread = roughness * (variance[box] + _noise(patches)) / patches.period_m_s**2
    is_settled = 1 - 2 * abs(lacking - np.rint(lacking)) > margin(np.rint(lacking)) * spread
    return np.where(is_settled, np.rint(lacking), np.nan)


def _own_covariance(patches: Patches) -> Floats:
    return _covariance(patches, patches) + np.diag(_noise(patches))


def _noise(patches: Patches) -> Floats:
    """The variance of what a patch shares with no other. A small one is a poor sample of a box."""
    return 1 + patches.variance * (0.25 + 1 / np.sqrt(patches.gates))


def _covariance(one: Patches, other: Patches, paired: bool = False) -> Floats:
    """Of the radial velocities of each patch and each other one, or only the one at its place."""
    if not paired:
        one = one.at(np.arange(len(one.echo))[:, None])
    shear = [_SHEAR_M_S + _SHEAR_PER_KM * _in_troposphere(it) for it in (one, other)]
    above_km = abs(one.height_km - other.height_km)
    alike = np.exp(-above_km / _SHEAR_DEPTH_KM)
    profile = (one.east * other.east + one.north * other.north) * (
        _MEAN_M_S**2 + shear[0] * shear[1] * alike
    ) + _FALL_M_S**2 * one.up * other.up * alike
    places = [it.range_km * (it.east + 1j * it.north) for it in (one, other)]
    apart = np.hypot(abs(places[0] - places[1]) / _STORM_WIDTH_KM, above_km / _STORM_DEPTH_KM)
    return profile + _departure_m_s(one) * _departure_m_s(other) * np.exp(-apart)


def _departure_m_s(patches: Patches) -> Floats:
    usual = _DEPARTURE_M_S + _DEPARTURE_PER_KM * patches.range_km
    return np.hypot(usual, _DEPARTURE_PER_SPREAD * np.sqrt(patches.variance))


def _in_troposphere(patches: Patches) -> Floats:
    return patches.height_km.clip(0, _TROPOPAUSE_KM)
