"""A model run by Python itself, where breakpoints and `print` work. It suits only tiny grids.

It shares no code with the compiler or with the nodes, so it is also a check on both.
"""

import itertools
import math
import operator
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from types import SimpleNamespace
from typing import Any

import numpy as np

from stratus.errors import ModelError
from stratus.grid import AXES, Grid
from stratus.model.definition import Model
from stratus.model.folds import Max, Min, Sum
from stratus.model.resolved import ROW_BITS

Index = tuple[int, ...]
#: Each batch's first iteration, and its packed rows.
Batches = Sequence[tuple[int, np.ndarray]]


class _Surroundings:
    """The cells within some reach of a centre.

    The methods run for every emit, so they use `map`, which is faster than a comprehension.
    """

    def __init__(self, grid: Grid, centre: Index, reach: Sequence[int]) -> None:
        self.grid, self.centre, self.reach = grid, centre, tuple(reach[-len(centre) :])
        sides = zip(self.grid.shape, self.grid.periodic, strict=True)
        self.edges = [(-math.inf, math.inf) if wraps else (0, n - 1) for n, wraps in sides]
        self._first, self._last = zip(*self.edges, strict=True)

    def cells(self) -> Iterator[Index]:
        sides = list(zip(self.centre, self.reach, strict=True))
        first, last = self.clamp([c - r for c, r in sides]), self.clamp([c + r for c, r in sides])
        return itertools.product(*(range(a, b + 1) for a, b in zip(first, last, strict=True)))

    def require(self, place: Any, verb: str) -> Any:
        """`place`, which may be a number, numbers or one tuple, as a tuple within reach."""
        place = tuple(np.asarray(place).reshape(len(self.centre)).tolist())
        offset = list(map(operator.sub, place, self.centre))
        if not all(map(operator.le, map(abs, offset), self.reach)):
            raise IndexError(f"{verb} a cell {offset} away, beyond its reach of {list(self.reach)}")
        return place

    def clamp(self, place: Any) -> Any:
        return tuple(map(min, map(max, place, self._first), self._last))

    def wrap(self, cell: Index) -> Index:
        return tuple(map(operator.mod, cell, self.grid.shape))


class _Cell(SimpleNamespace):
    def __setattr__(self, name: str, value: Any) -> None:
        """A field stays a Python float or integer, whatever kind of number it is given."""
        super().__setattr__(name, type(getattr(self, name))(value))


class _State:
    def __init__(self, step: "Step", near: _Surroundings) -> None:
        self._cells, self._near = step.cells, near
        self.iteration, self.shape = step.iteration, step.cells.shape
        self.parameters = step.model.parameters

    def __getitem__(self, index: Any) -> SimpleNamespace:
        return SimpleNamespace(**self._fields(self._near.clamp(self._near.require(index, "read"))))

    def _fields(self, cell: Index) -> dict[str, Any]:
        return _as_python(self._cells[self._near.wrap(cell)])

    def interpolate(self, *place: Any) -> SimpleNamespace:
        near = self._near
        position = getattr(place[0], "_position", None)
        edges: list[Any] = near.edges
        if position is None:
            position = near.clamp(near.require(place, "read"))
            # A cell beyond the reach is not read, even with a weight of zero.
            sides = zip(near.edges, near.centre, near.reach, strict=True)
            edges = [(max(first, c - r), last, c + r) for (first, last), c, r in sides]

        def along(outer: Index) -> dict[str, float]:
            if len(outer) == len(position):
                return {name: float(value) for name, value in self._fields(outer).items()}
            p, (first, last, *farthest) = position[len(outer)], edges[len(outer)]
            low = int(max(min(math.floor(p), last - 1), first))
            a, b = along((*outer, low)), along((*outer, int(min(low + 1, last, *farthest))))
            return {name: a[name] + (p - low) * (b[name] - a[name]) for name in a}

        return SimpleNamespace(**along(()))


class _Emit:
    def __init__(self, step: "Step", near: _Surroundings) -> None:
        self._step, self._near = step, near

    def __call__(self, *index: Any, **values: float) -> None:
        cell = self._near.require(index, "emitted to")
        if self._near.clamp(cell) == cell:
            self._step.receive(self._near.wrap(cell), values)

    def spread(self, obs: Any, *windows: Callable[[float], float], **values: float) -> None:
        if self._step.resolved.ordered:
            # The zero of a field that is left out is weighted too, so it may be -0.0.
            values = dict.fromkeys(self._step.model.transition, 0.0) | values
        for cell in self._near.cells():
            along = zip(itertools.cycle(windows), cell, obs._position)
            weight = math.prod(float(window(abs(index - p))) for window, index, p in along)
            self(*cell, **{name: weight * value for name, value in values.items()})

    def statistics(self, **values: float) -> None:
        for name, quanta in _checked(values, self._step.model.statistics).items():
            self._step.statistics[name] += quanta


class Step:
    """One iteration. `cells` needs only `shape`, `ndim`, and indexing of single cells."""

    def __init__(self, model: Model, grid: Grid, cells: Any, iteration: int) -> None:
        self.model, self.grid, self.cells = model, grid, cells
        self.resolved, self.iteration = self.model.resolve(cells.ndim), iteration
        self.received: dict[Index, list[dict[str, Any]]] = defaultdict(list)
        self.statistics = dict.fromkeys(self.model.statistics, 0)

    def trigger(self, row: np.void) -> None:
        obs = SimpleNamespace(**_as_python(row))
        obs._position = tuple(float(getattr(obs, axis)) for axis in AXES[-self.cells.ndim :])
        centre = tuple(math.floor(p + 0.5) for p in obs._position)
        obs._surroundings = _Surroundings(self.grid, centre, self.resolved.emit)
        state = _State(self, _Surroundings(self.grid, centre, self.resolved.read))
        sequence, number = divmod(obs._origin, 1 << ROW_BITS)
        with self._blaming(f"the trigger of the observation in row {number} of batch {sequence}"):
            if self.model.trigger_function:
                self.model.trigger_function(obs, state, _Emit(self, obs._surroundings))

    def receive(self, index: Index, values: dict[str, Any]) -> None:
        self.received[index].append(_checked(values, self.model.transition))

    def aggregate(self, index: Index, new: Any) -> None:
        place = dict(zip(AXES, (0, 0, *index)[-3:], strict=True))
        cell = _Cell(**_as_python(self.cells[index]), **place, iteration=self.iteration)
        state = _State(self, _Surroundings(self.grid, index, self.resolved.neighbours))
        function: Any = self.model.aggregate_function
        where = ", ".join(f"{axis}={place[axis]}" for axis in AXES[-len(index) :])
        with self._blaming(f"the aggregate of cell ({where})"):
            function(*[cell, self.total(index), state][: function.__code__.co_argcount])
            with np.errstate(over="ignore"):
                new[index] = tuple(getattr(cell, name) for name in self.model.state)
            _checked(_as_python(new[index]), dict.fromkeys(self.model.state))

    def total(self, index: Index) -> Any:
        received, folds = self.received[index], self.model.transition
        if self.resolved.ordered:
            records = [tuple(values.get(name, 0) for name in folds) for values in received]
            return np.array(records, [(name, "f8") for name in folds]).view(np.recarray)
        total = SimpleNamespace()
        for name, fold in folds.items():
            setattr(total, name, _fold(name, fold, [got[name] for got in received if name in got]))
        return total

    @contextmanager
    def _blaming(self, culprit: str) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            message = f"The model failed in iteration {self.iteration}, in {culprit}: {error!r}"
            # With the original frames, a debugger opens at the line that failed.
            raise ModelError(message).with_traceback(error.__traceback__) from None


def _as_python(record: Any) -> dict[str, Any]:
    return dict(zip(record.dtype.names, record.item(), strict=True))


def _checked(values: dict[str, Any], folds: dict[str, Any]) -> dict[str, Any]:
    """The values as floats; for a sum, as whole quanta."""
    checked: dict[str, Any] = {}
    for name, value in values.items():
        fold, checked[name] = folds[name], float(value)
        if not math.isfinite(value):
            raise ValueError(f"`{name}` is {value}, which is not finite")
        if isinstance(fold, Sum):
            checked[name] = round(float(value) / fold.quantum)
            if abs(checked[name]) >= 2**63:
                raise OverflowError(f"`{name}` is {value}, which overflows its sum")
    return checked


def _fold(name: str, fold: Any, values: list[Any]) -> float:
    def signed_zeros_differ(value: float) -> tuple[float, float]:
        return value, math.copysign(1, value)

    if isinstance(fold, Min):
        return min(values, default=math.inf, key=signed_zeros_differ)
    if isinstance(fold, Max):
        return max(values, default=-math.inf, key=signed_zeros_differ)
    if not -(2**63) <= sum(values) < 2**63:
        raise OverflowError(f"the total of `{name}` overflowed")
    return float(sum(values)) * fold.quantum


def run(
    model: Model, grid: Grid, cells: np.ndarray, batches: Batches, start: int, until: int
) -> tuple[np.ndarray, list[list[int]]]:
    """The cells of iteration `until`, and each iteration's statistics in quanta."""
    statistics, lifetime = [], model.lifetime or math.inf
    for iteration in range(start + 1, until + 1):
        step, cells = Step(model, grid, cells, iteration), np.empty_like(cells)
        for first_iteration, rows in batches:
            for row in rows if 0 <= iteration - first_iteration < lifetime else ():
                step.trigger(row)
        for index in np.ndindex(cells.shape):
            step.aggregate(index, cells)
        statistics.append(list(step.statistics.values()))
    return cells, statistics
