"""Finds the whole numbers on which all likely solutions of a least-squares problem agree.

Satellite navigation resolves the cycles of its carriers in the same way. The numbers are fixed one
at a time, the best known first, and each choice corrects the estimates of the later ones.
"""

from typing import NamedTuple

import numpy as np

from stratus.radar.volume import Floats

#: The search keeps this many solutions, and tries these steps from the nearest whole number.
_BEAM_WIDTH, _STEPS = 200, np.arange(-4, 5)
_ODDS_TO_KEEP, _ODDS_TO_CHANGE = 100, 1000


class _Choice(NamedTuple):
    """One number, once those before it are fixed."""

    at: int
    variance: float
    #: How far each estimate moves if this one moves by 1.
    gains: Floats
    lowest: float
    highest: float


def margin(turns: Floats) -> Floats:
    """By how much every rival's sum of squares must exceed that of these turns."""
    return 2 * np.log(np.where(turns == 0, _ODDS_TO_KEEP, _ODDS_TO_CHANGE))


def agreed(estimate: Floats, covariance: Floats, limits: Floats) -> Floats:
    """The best whole numbers, with NaN for each in which a likely rival differs.

    `limits` has the lowest and the highest for each.
    """
    choices = _choices(covariance, limits)
    solutions, costs = _beam(estimate, choices)
    rivals, rivals_costs = _departures(estimate, choices, solutions[0])
    solutions, costs = np.vstack([solutions, rivals]), np.append(costs, rivals_costs)
    best = np.rint(solutions[costs.argmin()])
    is_likely = costs[:, None] <= costs.min() + margin(best)
    return np.where((is_likely & (np.rint(solutions) != best)).any(axis=0), np.nan, best)


def _choices(covariance: Floats, limits: Floats) -> list[_Choice]:
    choices, is_open = [], np.ones(len(covariance), bool)
    while is_open.any():
        doubt = np.where(limits[0] == limits[1], 0, covariance.diagonal())
        at = int(np.where(is_open, doubt, np.inf).argmin())
        gains = is_open * covariance[at] / covariance[at, at]
        choices.append(_Choice(at, covariance[at, at], gains, *limits[:, at]))
        covariance, is_open[at] = covariance - np.outer(gains, covariance[at]), False
    return choices


def _beam(estimate: Floats, choices: list[_Choice]) -> tuple[Floats, Floats]:
    """The best solutions that a beam search finds, best first, and their sums of squares."""
    solutions, costs = estimate[None], np.zeros(1)
    for at, variance, gains, lowest, highest in choices:
        tried = np.rint(solutions[:, [at]]).clip(lowest, highest) + _STEPS
        moves = tried - solutions[:, [at]]
        source, step = np.nonzero((lowest <= tried) & (tried <= highest))
        costs = costs[source] + moves[source, step] ** 2 / variance
        kept = np.argsort(costs, kind="stable")[:_BEAM_WIDTH]
        solutions = solutions[source[kept]] + np.outer(moves[source, step][kept], gains)
        costs = costs[kept]
    return solutions, costs


def _departures(estimate: Floats, choices: list[_Choice], best: Floats) -> tuple[Floats, Floats]:
    """For each number, the two solutions that first leave the best one there, and their costs.

    A few doubtful numbers fill a beam with their combinations, which would hide other rivals.
    """
    solutions, costs = np.tile(estimate, (2 * len(choices), 1)), np.zeros(2 * len(choices))
    for count, (at, variance, gains, lowest, highest) in enumerate(choices):
        chosen = np.rint(solutions[:, at]).clip(lowest, highest)
        chosen[2 * count :] = np.rint(best[at])
        chosen[2 * count : 2 * count + 2] += -1, 1
        moves = chosen - solutions[:, at]
        costs += np.where((lowest <= chosen) & (chosen <= highest), moves**2 / variance, np.inf)
        solutions += np.outer(moves, gains)
    return solutions, costs
