"""Finds a cell whose `Sum` rounds to nothing all that it received, where that changes the cell.

Most weights fall to zero somewhere, and most such losses are harmless. So a loss counts only if
aggregating the unrounded values gives a clearly different cell. And a cell at the rim of one
observation may be near another, so the loss is confirmed with every observation that reaches it.
"""

import contextlib
import copy
import math
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np

from stratus.crosscheck.deadline import OutOfTime, time_limit
from stratus.crosscheck.sample import Sample, describe
from stratus.crosscheck.trial import Trial
from stratus.errors import ModelError
from stratus.model import Sum
from stratus.model.plain import Index

#: A value below this share of the largest that was emitted is a zero with a rounding error.
NOISE = 1e-15
#: A loss must move a field by this share of its largest change, and this share of its value.
SHARE_OF_CHANGE, SHARE_OF_VALUE = 1e-3, 1e-6
#: How many cells of each trial are aggregated again; how many are drawn to confirm a loss, and how
#: many of those are computed.
MAX_SUSPECTS, DRAWN_CELLS, CONFIRMING_CELLS = 8, 64, 6
MIN_REMOTENESS = 0.8


class _Loss(NamedTuple):
    """A cell, what each `Sum` lost there, and the cell's new value with and without rounding."""

    cell: Index
    lost: dict[str, float]
    rounded: np.void
    exact: np.void


def find_loss(sample: Sample, trials: list[Trial], limit_s: float) -> str | None:
    """The text of a warning, if one is due. If time runs out while a remote cell is being
    computed, the loss that one observation alone showed is reported."""
    trials = [trial for trial in trials if trial.new and not trial.failure]
    alone = [t for t in trials if len(t.rows) == 1 and t.iteration == sample.iteration]
    warning, remote, limited = None, False, time_limit(sample.model, limit_s)
    with contextlib.suppress(OutOfTime):
        losses = [(t, loss) for t in alone for loss in limited(list, _losses(sample, t))]
        least = _least_difference(sample, trials, [loss for _, loss in losses])
        offsets = []
        for trial, loss in losses:
            if text := _describe(sample, loss, least):
                warning = text
                offsets.append(np.subtract(loss.cell, trial.chosen[0]))
        for trial, remoteness in _remote_cells(sample, offsets) if offsets else ():
            remote = remoteness > MIN_REMOTENESS
            limited(trial.run)
            for loss in limited(list, _losses(sample, trial)):
                if text := _describe(sample, loss, least):
                    return text
        return None
    return warning if remote else None


def _losses(sample: Sample, trial: Trial) -> Iterator[_Loss]:
    sums = [name for name, fold in sample.model.transition.items() if isinstance(fold, Sum)]
    everything = [values for received in trial.unrounded.values() for values in received]
    noise = NOISE * max((abs(v.get(name, 0)) for v in everything for name in sums), default=0)
    suspects = []
    for index, received in list(trial.unrounded.items()):
        if not trial.failure:
            zeros = [name for name in sums if not any(v.get(name) for v in trial.received[index])]
            totals = {name: math.fsum(v.get(name, 0) for v in received) for name in zeros}
            if lost := {name: total for name, total in totals.items() if abs(total) > noise}:
                suspects.append((index, lost))
    # Where more sums are lost, a quotient of two is more likely to be.
    suspects = [suspects[number] for number in sample.random.permutation(len(suspects))]
    for index, lost in sorted(suspects, key=lambda suspect: -len(suspect[1]))[:MAX_SUSPECTS]:
        with contextlib.suppress(ModelError), np.errstate(all="ignore"):
            yield _Loss(index, lost, trial.aggregated(index), _unrounded(trial, index, sums))


def _unrounded(trial: Trial, index: Index, sums: list[str]) -> np.void:
    total = trial.total(index)
    for name in sums:
        setattr(total, name, math.fsum(values.get(name, 0) for values in trial.unrounded[index]))
    exact: Any = copy.copy(trial)
    exact.total = lambda _: total
    return exact.aggregated(index)


def _least_difference(sample: Sample, trials: list[Trial], losses: list[_Loss]) -> dict[str, float]:
    """For each field of the state, the least difference that matters."""
    pairs = [(trial.cells[index], new) for trial in trials for index, new in trial.new.items()]
    pairs += [(loss.rounded, loss.exact) for loss in losses]
    least = {}
    for name in sample.model.state if losses else ():
        before, after = np.array([(a[name], b[name]) for a, b in pairs], "f8").T
        change, value = np.abs(after - before).max(), np.abs(after).max()
        least[name] = max(SHARE_OF_CHANGE * change, SHARE_OF_VALUE * value)
    return least


def _describe(sample: Sample, loss: _Loss, least: dict[str, float]) -> str | None:
    for field, bound in least.items():
        rounded, exact = float(loss.rounded[field]), float(loss.exact[field])
        if abs(rounded - exact) > bound:
            name, total = min(loss.lost.items(), key=lambda item: abs(item[1]))
            fold: Any = sample.model.transition[name]
            finer = math.floor(math.log2(abs(total))) - 10
            return (
                f"The Sum `{name}` rounds away everything that {describe(sample.grid, loss.cell)} "
                f"received in a sample of the input: {total:.2g} in all, with a quantum of "
                f"{fold.quantum:.2g}. So `{field}` becomes {rounded:.6g} there, and not "
                f"{exact:.6g}. Choose a finer quantum, such as Sum(quantum=2**{finer}), or emit "
                "larger values."
            )
    return None


def _remote_cells(sample: Sample, offsets: list[np.ndarray]) -> Iterator[tuple[Trial, float]]:
    """Trials of single cells, each with all its observations. The cells lie at these offsets from
    an observation, and are those to which no other observation is much nearer. Each comes with
    the squared distance to its nearest observation, as a share of the squared offset."""
    shape, periodic = np.array(sample.grid.shape), np.array(sample.grid.periodic)
    candidates = {}
    for row in sample.random.integers(len(sample.rows), size=DRAWN_CELLS):
        offset = offsets[sample.random.integers(len(offsets))] * sample.random.choice([-1, 1])
        cell = sample.centres[:, row] + offset
        cell = np.where(periodic, cell % shape, cell.clip(0, shape - 1))
        rows, squares = np.arange(len(sample.rows)), np.zeros(len(sample.rows))
        for axis in reversed(range(len(shape))):
            away = np.abs(sample.centres[axis, rows] - cell[axis])
            away = np.minimum(away, shape[axis] - away) if periodic[axis] else away
            near = away <= sample.reach[axis]
            rows, squares = rows[near], squares[near] + away[near] ** 2
        if len(rows):
            remoteness = min((squares.min() + 1) / (offset @ offset + 1), 1)
            candidates[tuple(cell.tolist())] = (-remoteness, len(rows), rows.tolist())
    for index in sorted(candidates, key=candidates.__getitem__)[:CONFIRMING_CELLS]:
        region = sample.box(index, np.zeros_like(shape))
        closeness, _, reaching = candidates[index]
        yield sample.trial(sample.window(region), region, reaching, [index]), -closeness
