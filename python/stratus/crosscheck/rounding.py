"""Finds a cell that rounding to a `Sum`'s quantum changes by more than 0.1%.

Most weights become tiny somewhere, and rounding those is usually harmless. So a cell is reported
only if aggregating the unrounded values gives a different result. A cell at the rim of one
observation may be near another, so the result is confirmed with every observation that reaches it.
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

#: A total below this share of the largest emitted value counts as zero.
NOISE = 1e-15
#: A cell is aggregated again if rounding changes one of its totals by this share.
MIN_TOTAL_ERROR = 1e-6
#: An error matters if it exceeds both these shares of a field's largest change and largest value.
SHARE_OF_CHANGE, SHARE_OF_VALUE = 1e-3, 1e-6
#: How many cells of each trial are aggregated again.
MAX_SUSPECTS = 16
#: To confirm an error, this many cells are drawn, and the most remote of them are computed.
DRAWN_CELLS, CONFIRMING_CELLS = 64, 12
#: If time runs out on a cell that is this remote, the error is reported without confirmation.
MIN_REMOTENESS = 0.8
#: A quantum is suggested only if its sum can hold this many times the largest value.
MIN_HEADROOM = 1000


class _Loss(NamedTuple):
    """A cell, its least accurate total, and its new value with and without rounding."""

    cell: Index
    name: str
    exact_total: float
    largest_value: float
    rounded: np.void
    exact: np.void


def find_loss(sample: Sample, trials: list[Trial], limit_s: float) -> str | None:
    """The text of a warning, or `None` if rounding changes no cell that was tried."""
    trials = [trial for trial in trials if trial.new]
    first = [trial for trial in trials if trial.iteration == sample.iteration]
    alone = [trial for trial in first if len(trial.rows) == 1 and not trial.moved]
    warning, remote, limited = None, False, time_limit(sample.compiled.files, limit_s)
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
    sums = {
        name: fold.quantum
        for name, fold in trial.resolved.lanes.items()
        if isinstance(fold, Sum) and fold.quantum
    }
    everything = [values for received in trial.unrounded.values() for values in received]
    largest = max((abs(v.get(name, 0)) for v in everything for name in sums), default=0)
    suspects = []
    for index, received in list(trial.unrounded.items()) if trial.new else ():
        errors = []
        for name in sums:
            exact = math.fsum(values.get(name, 0) for values in received)
            quanta = sum(values.get(name, 0) for values in trial.received[index])
            if abs(exact) > NOISE * largest:
                errors.append((abs(quanta * sums[name] / exact - 1), name, exact))
        if errors and max(errors)[0] > MIN_TOTAL_ERROR:
            suspects.append((max(errors), index))
    # A model may ignore the cells with the least weight, so errors of every size are tried.
    suspects.sort(reverse=True)
    for (_, name, exact), index in suspects[:: len(suspects) // MAX_SUSPECTS + 1]:
        with contextlib.suppress(ModelError), np.errstate(all="ignore"):
            rounded, unrounded = trial.aggregated(index), _unrounded(trial, index, list(sums))
            yield _Loss(index, name, exact, largest, rounded, unrounded)


def _unrounded(trial: Trial, index: Index, sums: list[str]) -> np.void:
    totals = trial.fold(index)
    for name in sums:
        totals[name] = math.fsum(values.get(name, 0) for values in trial.unrounded[index])
    exact: Any = copy.copy(trial)
    exact.fold = lambda _: totals
    return exact.aggregated(index)


def _least_difference(sample: Sample, trials: list[Trial], losses: list[_Loss]) -> dict[str, float]:
    """For each field of the state, the least difference that matters."""
    pairs = [(trial.cells[index], new) for trial in trials for index, new in trial.new.items()]
    pairs += [(loss.rounded, loss.exact) for loss in losses]
    least = {}
    for name in sample.model.state if losses else ():
        before, after = np.array([(a[name], b[name]) for a, b in pairs], "f8").swapaxes(0, 1)
        change, value = np.abs(after - before).max(), np.abs(after).max()
        least[name] = max(SHARE_OF_CHANGE * change, SHARE_OF_VALUE * value)
    return least


def _describe(sample: Sample, loss: _Loss, least: dict[str, float]) -> str | None:
    for field, bound in least.items():
        members = np.array([loss.rounded[field], loss.exact[field]], "f8").reshape(2, -1)
        rounded, exact = members[:, np.ptp(members, axis=0).argmax()].tolist()
        if abs(rounded - exact) > bound:
            fold: Any = sample.compiled.resolved.lanes[loss.name]
            advice = f"Ignore cells whose total is below {1e6 * fold.quantum:.0e}"
            finer = math.floor(math.log2(min(abs(loss.exact_total), fold.quantum))) - 16
            if 2.0 ** (finer + 63) > MIN_HEADROOM * loss.largest_value:
                advice += f", or choose a finer quantum, such as Sum(quantum=2**{finer})"
            advice += ", or use the exact Sum()"
            return (
                f"Rounding to the quantum of the Sum `{loss.name}`, {fold.quantum:.2g}, changes "
                f"the result. In a sample of the input, {describe(sample.grid, loss.cell)} "
                f"received {loss.exact_total:.2g} in all, so `{field}` becomes {rounded:.6g} "
                f"there, and not {exact:.6g}. {advice}."
            )
    return None


def _remote_cells(sample: Sample, offsets: list[np.ndarray]) -> Iterator[tuple[Trial, float]]:
    """Trials of single cells that are far from every observation, each with its remoteness.

    A cell lies at one of `offsets` from some observation. Its remoteness is the squared distance to
    its nearest observation, divided by the squared offset. A trial has all that reach the cell.
    """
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
