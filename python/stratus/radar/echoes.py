"""Joins a sweep's gates into echoes, within which the radial velocity has no fold.

A radar knows a velocity only up to a multiple of twice its Nyquist velocity: a number of *turns*.
Neighbouring gates have nearly the same velocity, so each pair of them votes for a difference in
turns. In each round, every region joins the neighbour with which it has the most votes. That is
Borůvka's algorithm for a spanning tree, so the weak and noisy borders count last.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from stratus.radar.volume import Floats, signed

Integers = NDArray[np.int64]

#: Two gates are neighbours across a gap of up to this much.
_MAX_GAP_M, _MAX_GAP_DEGREES = 3000, 3
#: In turns: the largest step within a run of gates, and the largest between gates that vote.
_MAX_STEP, _MAX_VOTING_STEP = 1 / 8, 1 / 4
#: A gate is noise if the cosine of the steps round it, as shares of a turn, is less on average.
_MIN_COHERENCE, _SMOOTHING_PASSES = 0.5, 3
#: An undone fold may leave a mean step of this many turns, or this many times those beside it.
_MAX_FOLD_STEP, _MAX_FOLD_RATIO = 1 / 12, 3.5


class Field(NamedTuple):
    """A sweep's gates that have a velocity, ray after ray."""

    ray: Integers
    gate: Integers
    values: Floats
    #: The positions of the two gates of each pair of neighbours.
    pairs: Integers


def field_of(values: Floats, azimuth: Floats, elevation: Floats, range_m: Floats) -> Field:
    """Finds the neighbours among the gates of rays that come in any order."""
    has_value = np.isfinite(values)
    ray, gate = np.nonzero(has_value)
    is_near = (np.diff(ray) == 0) & (np.diff(range_m[gate]) <= _limit(np.diff(range_m), _MAX_GAP_M))
    along = np.flatnonzero(is_near)
    aimed = np.flatnonzero(has_value.any(axis=1))
    turn, climb = (abs(signed(np.diff(it[aimed]))).sum() for it in (azimuth, elevation))
    order = aimed[np.argsort((elevation if climb > turn else azimuth % 360)[aimed], kind="stable")]

    def apart(one: Integers, other: Integers) -> Floats:
        return np.hypot(*(signed(it[one] - it[other]) for it in (azimuth, elevation)))

    # The first ray comes again at the end, to close the circle.
    order = np.append(order, order[:1])
    limit = _limit(apart(order[:-2], order[1:-1]), _MAX_GAP_DEGREES)
    positions = (np.cumsum(has_value).reshape(values.shape) - 1)[order].T[has_value[order].T]
    one, other = positions[:-1], positions[1:]
    is_beside = (gate[one] == gate[other]) & (one != other)
    is_beside &= apart(ray[one], ray[other]) <= limit
    pairs = np.hstack([[along, along + 1], [one[is_beside], other[is_beside]]])
    return Field(ray, gate, values[has_value], pairs)


def _limit(steps: Floats, gap: float) -> float:
    return max(gap, 1.5 * float(np.median(steps))) if len(steps) else gap


def without_noise(field: Field, period: Floats) -> Field:
    """Leaves out gates among unrelated velocities, whose votes would add up to any speed."""
    one, other = field.pairs
    steps = (field.values[one] - field.values[other]) / period[one]

    def around(to_one: Floats, to_other: Floats) -> NDArray:
        return np.bincount(one, to_one, len(period)) + np.bincount(other, to_other, len(period))

    neighbours, alike = around(*np.ones((2, len(one)))), np.cos(2 * np.pi * steps)
    coherence = np.where(neighbours, around(alike, alike) / np.maximum(neighbours, 1), 1)
    for _ in range(_SMOOTHING_PASSES):
        coherence = (coherence + around(coherence[other], coherence[one])) / (neighbours + 1)
    is_kept = coherence >= _MIN_COHERENCE
    pairs = (np.cumsum(is_kept) - 1)[field.pairs[:, is_kept[one] & is_kept[other]]]
    return Field(field.ray[is_kept], field.gate[is_kept], field.values[is_kept], pairs)


def extended(field: Field, period: Floats, true: Floats) -> Floats:
    """`true`, which has NaN at some gates, with those that a known neighbour's velocity fits."""
    true = true.copy()
    source, target = np.hstack([field.pairs, field.pairs[::-1]])
    for _ in range(2 * _SMOOTHING_PASSES):
        source, target = (it[np.isnan(true)[target]] for it in (source, target))
        turns = (true[source] - field.values[target]) / period[target]
        fits = abs(turns - np.rint(turns)) < _MAX_STEP
        at, turns = target[fits], np.rint(turns[fits])
        true[at] = field.values[at] + turns * period[at]
    return true


def joined(field: Field, period: Floats) -> tuple[Integers, Integers]:
    """Each gate's echo, and the turns to add to it. `period` has each gate's turn in m/s."""
    if not len(period):
        return np.zeros(0, "i8"), np.zeros(0, "i8")
    shares = field.values / period
    is_start = np.diff(field.ray, prepend=-1).astype(bool) | (np.diff(field.gate, prepend=0) != 1)
    is_start |= abs(np.diff(shares, prepend=0)) > _MAX_STEP
    run = np.cumsum(is_start) - 1
    one, other = field.pairs
    step = shares[one] - shares[other]
    has_vote = (abs(step - np.rint(step)) < _MAX_VOTING_STEP) & (period[one] == period[other])
    borders = np.array([run[one], run[other], np.rint(step), np.ones(len(step))], "i8")
    borders, gates = borders[:, has_vote], np.bincount(run)
    region, turns = np.arange(len(gates)), np.zeros(len(gates), "i8")
    while True:
        borders = _counted(borders, len(gates))
        root, added = _roots(borders, np.bincount(region, gates, len(gates)))
        if (root[region] == region).all():
            return np.unique(region, return_inverse=True)[1][run], turns[run]
        region, turns = root[region], turns + added[region]
        one, other, difference, votes = borders
        borders = np.array([root[one], root[other], difference + added[one] - added[other], votes])


def is_beyond_front(field: Field, period: Floats, echo: Integers, turns: Floats) -> NDArray:
    """Which gates have turns that the folds in their echo do not bear out.

    A front at which the wind jumps by about a turn looks like a fold. But once a fold is undone,
    the velocity is as smooth across it as beside it, while a front leaves a step.
    """
    one, other = field.pairs
    true = field.values / period + turns
    steps, is_fold = abs(true[one] - true[other]), abs(turns[one] - turns[other]) > 0
    is_within = echo[one] == echo[other]
    if not (is_fold := is_fold & is_within).any():
        return np.zeros(len(echo), bool)
    is_at_fold = np.bincount(field.pairs[:, is_fold].ravel(), minlength=len(echo)) > 0
    is_beside = is_within & ~is_fold & (is_at_fold[one] | is_at_fold[other])
    part = np.unique(echo + 1j * np.nan_to_num(turns), return_inverse=True)[1]

    def mean_step(pairs: NDArray) -> Floats:
        ends, parts = part[field.pairs[:, pairs].ravel()], part.max() + 1
        sums = np.bincount(ends, np.tile(steps[pairs], 2), parts)
        return sums / np.maximum(np.bincount(ends, minlength=parts), 1)

    limit = np.maximum(_MAX_FOLD_STEP, _MAX_FOLD_RATIO * mean_step(is_beside))
    return (mean_step(is_fold) > limit)[part] & (turns != 0)


def _counted(borders: Integers, regions: int) -> Integers:
    """Sums equal borders. Each has two regions, the second's turns less the first's, and votes."""
    one, other, difference, votes = borders[:, borders[0] != borders[1]]
    difference = np.where(one < other, difference, -difference)
    most = abs(difference).max(initial=0)
    shape = regions, regions, 2 * most + 1
    keys = np.minimum(one, other), np.maximum(one, other), difference + most
    distinct, at = np.unique(np.ravel_multi_index(keys, shape), return_inverse=True)
    one, other, difference = np.unravel_index(distinct, shape)
    return np.array([one, other, difference - most, np.bincount(at, votes)], "i8")


def _roots(borders: Integers, gates: NDArray) -> tuple[Integers, Integers]:
    """The region that each one ends up in if all join their best neighbours, and its new turns."""
    one, other, difference, votes = borders
    # A few gates of noise must not join two large regions.
    strong = np.flatnonzero(4 * votes >= np.sqrt(np.minimum(gates[one], gates[other])))
    ranked = strong[np.argsort(votes[strong], kind="stable")]
    best = np.full(len(gates), -1)
    for side in one, other:
        np.maximum.at(best, side[ranked], np.arange(len(ranked)))
    root, added = np.arange(len(gates)), np.zeros(len(gates), "i8")
    joining = np.flatnonzero(best >= 0)
    border = ranked[best[joining]]
    is_second = other[border] == joining
    root[joining] = np.where(is_second, one[border], other[border])
    added[joining] = np.where(is_second, difference[border], -difference[border])
    # Of two regions that choose each other, the first stays.
    stays = joining[(root[root[joining]] == joining) & ~is_second]
    root[stays], added[stays] = stays, 0
    while (root[root] != root).any():
        root, added = root[root], added + added[root]
    return root, added
