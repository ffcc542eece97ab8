"""A model run by Python itself, where breakpoints and `print` work. It suits only tiny grids.

It shares no code with the compiler or with the nodes, so it is also a check on both.
"""

import itertools
import math
import operator
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from types import SimpleNamespace
from typing import Any, NamedTuple

import numpy as np

from stratus.errors import ModelError
from stratus.grid import AXES, Grid
from stratus.model import signatures, statistics, vectors
from stratus.model.definition import Model
from stratus.model.folds import Max, Min, Sum
from stratus.model.random_numbers import Stream
from stratus.model.resolved import ROW_BITS, Margin, record_dtype

#: Every float is a whole multiple of one over this, which is thus the quantum of an exact sum.
EXACT_QUANTA = 2**1074

Index = tuple[int, ...]
#: Each batch's first iteration, and its packed rows.
Batches = Sequence[tuple[int, np.ndarray]]


class Moment(NamedTuple):
    """What every function sees of the sweep that it runs in."""

    iteration: int
    #: The values of the iteration before.
    statistics: Sequence[float]
    seed: int = 0
    substep: int = 0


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
        """A field keeps its type, whatever it is given. A vector gets a copy of any other array,
        and the compiler refuses a model in which that could show."""
        old = getattr(self, name)
        if isinstance(old, np.ndarray) and value is not old:
            value = np.broadcast_to(value, old.shape).astype(old.dtype, casting="same_kind")
        super().__setattr__(name, value if isinstance(old, np.ndarray) else type(old)(value))


class _Input(SimpleNamespace):
    """An observation or an old cell. It cannot change, so each use of a vector gives a copy."""

    def __getattribute__(self, name: str) -> Any:
        value = super().__getattribute__(name)
        return value.copy() if isinstance(value, np.ndarray) else value


class _State:
    def __init__(self, step: "Step", near: _Surroundings) -> None:
        self._cells, self._near = step.cells, near
        self.iteration, self.shape = step.iteration, step.cells.shape
        self.substep = step.substep
        self.parameters, self.statistics = step.model.parameters, step.statistics_before

    def __getitem__(self, index: Any) -> SimpleNamespace:
        return _Input(**self._fields(self._near.clamp(self._near.require(index, "read"))))

    def _fields(self, cell: Index) -> dict[str, Any]:
        return _as_python(self._cells[self._near.wrap(cell)])

    def interpolate(self, *place: Any) -> SimpleNamespace:
        near = self._near
        position = getattr(place[0], "_position", None)
        edges: list[Any] = near.edges
        if position is None:
            position = near.require(place, "read")
            # A cell beyond the reach is not read, even with a weight of zero.
            sides = zip(near.edges, near.centre, near.reach, strict=True)
            edges = [(max(first, c - r), last, c + r) for (first, last), c, r in sides]
        position = near.clamp(position)

        def along(outer: Index) -> dict[str, float]:
            if len(outer) == len(position):
                return {name: 1.0 * value for name, value in self._fields(outer).items()}
            p, (first, last, *farthest) = position[len(outer)], edges[len(outer)]
            low = int(max(min(math.floor(p), last - 1), first))
            a, b = along((*outer, low)), along((*outer, int(min(low + 1, last, *farthest))))
            return {name: a[name] + (p - low) * (b[name] - a[name]) for name in a}

        return _Input(**along(()))


class _Emit:
    def __init__(self, step: "Step", near: _Surroundings, origin: int) -> None:
        self._step, self._near, self._origin = step, near, origin

    def __call__(self, /, *index: Any, **values: float) -> None:
        cell = self._near.require(index, "emitted to")
        if self._near.clamp(cell) == cell:
            self._step.receive(self._near.wrap(cell), _members(values, self._step.model.transition))

    def spread(self, obs: Any, /, *windows: Callable[[float], float], **values: float) -> None:
        if self._step.resolved.ordered:
            # The zero of a field that is left out is weighted too, so it may be -0.0.
            values = dict.fromkeys(self._step.model.transition, 0.0) | values
        for cell in self._near.cells():
            along = zip(itertools.cycle(windows), cell, obs._position)
            weight = math.prod(float(window(abs(index - p))) for window, index, p in along)
            self(
                *cell,
                **{name: np.multiply(weight, value, dtype=float) for name, value in values.items()},
            )

    def statistics(self, /, **values: float) -> None:
        self._step.count(**values)

    def diagnostics(self, /, **values: Any) -> None:
        declared = self._step.model.diagnostics
        fields, given = vectors.flattened(declared), self._step.diagnostics[self._origin]
        for name, value in _members(values, declared).items():
            value = value.item() if isinstance(value, np.generic | np.ndarray) else value
            number = float(value) if fields[name].startswith("f") else operator.index(value)
            with np.errstate(over="ignore"):
                given[name] = np.dtype(fields[name]).type(number)


class Step:
    """One sweep. `cells` needs only `shape`, `ndim`, and indexing of single cells."""

    def __init__(self, model: Model, grid: Grid, cells: Any, moment: Moment) -> None:
        self.model, self.grid, self.cells = model, grid, cells
        self.resolved, self.iteration = self.model.resolve(cells.ndim), moment.iteration
        self.substep = moment.substep
        self._key = moment.seed, (moment.iteration - 1) * model.substeps + moment.substep
        #: What the trigger gave, by the observation's origin.
        self.diagnostics: dict[int, dict[str, Any]] = defaultdict(dict)
        self.received: dict[Index, list[dict[str, Any]]] = defaultdict(list)
        #: For a sum, its quanta so far. For an extreme, its value.
        self.statistics = {
            name: 0 if isinstance(fold, Sum) else _fold(name, fold, [])
            for name, fold in self.resolved.statistic_lanes.items()
        }
        before = statistics.by_name(model.statistics, moment.statistics)
        self.statistics_before = _Input(**before)

    def trigger(self, row: np.void, reach: Margin | None = None) -> None:
        """Triggers one row of a batch, which may have its own `reach`."""
        sequence, number = divmod(int(row["_origin"]), 1 << ROW_BITS)
        stream = Stream.of_observation(self._key, row.tobytes()[row.dtype[0].itemsize :], number)
        obs = _Input(**_drawing(stream) | _as_python(row))
        obs._position = tuple(float(getattr(obs, axis)) for axis in AXES[-self.cells.ndim :])
        centre = tuple(math.floor(p + 0.5) for p in obs._position)
        if self.model.outside:
            centre = _Surroundings(self.grid, centre, self.resolved.emit).clamp(centre)
        of_kinds = dict(enumerate(self.resolved.kinds.values()))
        most = of_kinds.get(obs.kind, self.resolved.emit) if of_kinds else self.resolved.emit
        obs._surroundings = _Surroundings(self.grid, centre, tuple(map(min, most, reach or most)))
        state = _State(self, _Surroundings(self.grid, centre, self.resolved.read))
        with self._blaming(f"the trigger of the observation in row {number} of batch {sequence}"):
            if self.model.trigger_function:
                self.model.trigger_function(obs, state, _Emit(self, obs._surroundings, obs._origin))

    def receive(self, index: Index, values: dict[str, Any]) -> None:
        self.received[index].append(_checked(values, self.resolved.lanes))

    def count(self, /, **values: float) -> None:
        lanes = self.resolved.statistic_lanes
        for name, value in _checked(_members(values, self.model.statistics), lanes).items():
            both, fold = [self.statistics[name], value], lanes[name]
            self.statistics[name] = sum(both) if isinstance(fold, Sum) else _fold(name, fold, both)

    def aggregate(self, index: Index, new: Any) -> None:
        place = dict(zip(AXES, (0, 0, *index)[-3:], strict=True))
        stage, number = self.resolved.stage, int(np.ravel_multi_index(index, self.cells.shape))
        fields = _drawing(Stream.of_cell(self._key, number, stage)) | _as_python(self.cells[index])
        cell = _Cell(**fields, **place, iteration=self.iteration)
        state = _State(self, _Surroundings(self.grid, index, self.resolved.neighbours))
        function: Any = self.model.aggregate_function
        where = ", ".join(f"{axis}={place[axis]}" for axis in AXES[-len(index) :])
        with self._blaming(f"{f'stage {stage}' if stage else 'the aggregate'} of cell ({where})"):
            emit = SimpleNamespace(statistics=self.count)
            arguments = [cell, state] if stage else [cell, self.total(index), state, emit]
            function(*arguments[: signatures.taken_by_sweep(function, bool(stage))])
            with np.errstate(over="ignore"):
                new[index] = tuple(getattr(cell, name) for name in self.model.state)
            stored = _members(_as_python(new[index]), self.model.state)
            for name in self.model.missing_state:
                for member in vectors.member_names(name, self.model.state[name]):
                    stored[member] = 0 if math.isnan(stored[member]) else stored[member]
            _checked(stored, dict.fromkeys(stored))

    def statistic_values(self) -> list[float]:
        """Each statistic so far. One that is too large becomes the largest float."""

        def value(held: Any, fold: Any) -> float:
            if not isinstance(fold, Sum):
                return max(min(held, sys.float_info.max), -sys.float_info.max)
            most = int(sys.float_info.max) * EXACT_QUANTA
            if fold.quantum:
                return 1.0 * held * fold.quantum
            return max(min(held, most), -most) / EXACT_QUANTA

        return list(map(value, self.statistics.values(), self.resolved.statistic_lanes.values()))

    def check_statistics(self) -> None:
        """Raises if the whole sum of an exact statistic is too large for a float."""
        for name, fold in self.resolved.statistic_lanes.items():
            if isinstance(fold, Sum) and fold.exact:
                with self._blaming(f"the statistic `{name}`"):
                    _fold(name, fold, [self.statistics[name]])

    def total(self, index: Index) -> Any:
        received, lanes = self.received[index], self.resolved.lanes
        if self.resolved.ordered:
            rows = np.array([[values.get(name, 0) for name in lanes] for values in received], "f8")
            return rows.reshape(-1).view(self.resolved.transition_dtype).view(np.recarray)
        totals = self.fold(index)
        total = SimpleNamespace()
        for name, fold in self.model.transition.items():
            members = [totals[member] for member in vectors.member_names(name, fold)]
            setattr(total, name, np.array(members) if fold.size else members[0])
        return total

    def fold(self, index: Index) -> dict[str, float]:
        """A cell's total for each scalar field, and for each member of a vector."""
        return {
            name: _fold(name, fold, [got[name] for got in self.received[index] if name in got])
            for name, fold in self.resolved.lanes.items()
        }

    @contextmanager
    def _blaming(self, culprit: str) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            message = f"The model failed in iteration {self.iteration}, in {culprit}: {error!r}"
            # With the original frames, a debugger opens at the line that failed.
            raise ModelError(message).with_traceback(error.__traceback__) from None


def _drawing(stream: Stream) -> dict[str, Any]:
    return {"random": stream.random, "normal": stream.normal}


def _as_python(record: Any) -> dict[str, Any]:
    fields = dict(zip(record.dtype.names, record.item(), strict=True))
    for name, value in fields.items():
        if isinstance(value, np.ndarray):
            fields[name] = value.astype(value.dtype.kind + "8")
    return fields


def _members(values: dict[str, Any], declared: dict[str, Any]) -> dict[str, Any]:
    """The values, with an entry for each member of a vector. One number stands for them all."""
    members: dict[str, Any] = {}
    for name, value in values.items():
        size = vectors.size_of(declared[name])
        items = [value] if size is None else np.broadcast_to(value, size).tolist()
        members.update(zip(vectors.member_names(name, declared[name]), items, strict=True))
    return members


def _checked(values: dict[str, Any], folds: dict[str, Any]) -> dict[str, Any]:
    """The values as floats; for a sum, as whole quanta."""
    checked: dict[str, Any] = {}
    for name, value in values.items():
        fold, checked[name] = folds[name], float(value)
        if not math.isfinite(value):
            raise ValueError(f"`{name}` is {value}, which is not finite")
        if isinstance(fold, Sum) and fold.quantum is None:
            numerator, denominator = float(value).as_integer_ratio()
            checked[name] = numerator * (EXACT_QUANTA // denominator)
        elif isinstance(fold, Sum) and fold.quantum:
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
    if fold.quantum is None:
        return sum(values) / EXACT_QUANTA
    if not -(2**63) <= sum(values) < 2**63:
        raise OverflowError(f"the total of `{name}` overflowed")
    return float(sum(values)) * fold.quantum


class Result(NamedTuple):
    """One iteration's outcome."""

    cells: np.ndarray
    statistics: list[float]
    diagnostics: dict[int, dict[str, Any]]


def iterate(
    model: Model,
    grid: Grid,
    cells: np.ndarray,
    live: Sequence[tuple[np.ndarray, Margin | None]],
    at: Moment,
) -> Result:
    """One iteration, with the statistics of its last substep and the diagnostics of its first."""
    substeps = []
    for substep in range(model.substeps):
        cells = with_fields(cells, model.state | model.scratch)
        for sweep in model.sweeps():
            step, cells = Step(sweep, grid, cells, at._replace(substep=substep)), cells.copy()
            for rows, reach in live if sweep.trigger_function else ():
                for row in rows:
                    step.trigger(row, reach)
            for index in np.ndindex(cells.shape):
                step.aggregate(index, cells)
            substeps += [] if step.resolved.stage else [step]
        cells = with_fields(cells, model.state)
    substeps[-1].check_statistics()
    return Result(cells, substeps[-1].statistic_values(), substeps[0].diagnostics)


def with_fields(cells: np.ndarray, fields: dict[str, str], fill: int = 0) -> np.ndarray:
    """A copy of `cells` that has exactly these fields. New ones have the value `fill`."""
    changed = np.empty(cells.shape, record_dtype(fields))
    for name in fields:
        changed[name] = cells[name] if name in (cells.dtype.names or ()) else fill
    return changed
