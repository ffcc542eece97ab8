"""One step of one small region, in plain Python."""

import copy
import itertools
import math
import operator
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np

from stratus.errors import ModelError
from stratus.grid import Grid
from stratus.model import Model, plain
from stratus.model.plain import Index
from stratus.model.vectors import flattened

Box = tuple[slice, ...]


class Window:
    """Some boxes of the state, indexed as if they were the whole grid."""

    def __init__(self, shape: tuple[int, ...], parts: list[tuple[Box, np.ndarray]]) -> None:
        self.shape, self.ndim, self.parts = shape, len(shape), parts

    @classmethod
    def around(
        cls, grid: Grid, region: Box, halo: Sequence[int], read: Callable[[Box], np.ndarray]
    ) -> "Window":
        """Reads a region and its halo, in two parts along each axis where that wraps round."""
        axes = zip(region, halo, grid.shape, grid.periodic, strict=True)
        spans = [_spans(side.start - h, side.stop + h, n, wraps) for side, h, n, wraps in axes]
        return cls(grid.shape, [(box, read(box)) for box in itertools.product(*spans)])

    def __getitem__(self, index: Index) -> Any:
        for box, cells in self.parts:
            if (inside := within(box, index)) is not None:
                return cells[inside]
        raise KeyError(index)

    def updated(self, new: dict[Index, Any]) -> "Window":
        """A copy in which some cells have new values."""
        parts = [(box, cells.copy()) for box, cells in self.parts]
        for (box, cells), (index, cell) in itertools.product(parts, new.items()):
            if (inside := within(box, index)) is not None:
                cells[inside] = cell
        return Window(self.shape, parts)

    def nudged(self, random: np.random.Generator) -> "Window":
        """A copy in which each float has moved by a few of its last bits."""
        parts = [(box, cells.copy()) for box, cells in self.parts]
        for _, cells in parts:
            for values in (cells[name] for name in cells.dtype.names or ()):
                if values.dtype.kind == "f":
                    values *= 1 + random.integers(-4, 5, values.shape) * np.finfo(values.dtype).eps
        return Window(self.shape, parts)


def within(box: Box, index: Index) -> Index | None:
    """A cell's index from the corner of a box, if it is in that box."""
    for side, along in zip(box, index, strict=True):
        if not side.start <= along < side.stop:
            return None
    return tuple([along - side.start for side, along in zip(box, index, strict=True)])


def _spans(start: int, stop: int, length: int, wraps: bool) -> list[slice]:
    if not wraps or (start >= 0 and stop <= length):
        return [slice(max(start, 0), min(stop, length))]
    if stop - start >= length:
        return [slice(0, length)]
    return [slice(start % length, length), slice(0, stop % length)]


def made_up_statistics(model: Model) -> list[float]:
    """What trials read as `state.statistics`. Real ones start as zeros, which would hide errors."""
    return [1 + number / 8 for number in range(len(flattened(model.statistics)))]


class Trial(plain.Step):
    """Triggers `rows`, and aggregates the `chosen` cells of `region`."""

    def __init__(
        self,
        model: Model,
        grid: Grid,
        window: Window,
        iteration: int,
        *,
        region: Box,
        rows: np.ndarray,
        chosen: list[Index],
        batch_reach: tuple[int, ...] | None,
    ) -> None:
        super().__init__(model, grid, window, plain.Moment(iteration, made_up_statistics(model)))
        self.region, self.rows, self.chosen = region, rows, chosen
        self.batch_reach = batch_reach
        #: Whether the observation was moved from its real position to a corner of the grid.
        self.moved = False
        self._ranges = [range(side.start, side.stop) for side in region]
        #: What each cell received, before any rounding.
        self.unrounded: dict[Index, list[dict[str, Any]]] = defaultdict(list)
        #: The cells that were aggregated before the time was up or the model failed.
        self.new: dict[Index, np.void] = {}
        #: The first failure, and that of each cell. A cell may fail only because a trial has
        #: fewer observations than the real run, so the other cells are still computed.
        self.failure: ModelError | None = None
        self.failed_cells: dict[Index, ModelError] = {}
        #: Whether the compiled module counts the statistics of all the rows in this region.
        self.has_statistics = True

    def receive(self, index: Index, values: dict[str, Any]) -> None:
        if all(map(operator.contains, self._ranges, index)):
            super().receive(index, values)
            self.unrounded[index].append(values)

    def run(self) -> None:
        try:
            with np.errstate(all="ignore"):
                for row in self.rows:
                    self.trigger(row, self.batch_reach)
                for index in self.chosen:
                    self._try(index)
        except ModelError as failure:
            self.failure = failure

    def _try(self, index: Index) -> None:
        try:
            self.new[index] = self.aggregated(index)
        except ModelError as failure:
            self.failed_cells[index] = failure
            self.failure = self.failure or failure

    def nudged(self, random: np.random.Generator) -> "Trial":
        """A new trial like this one, on a state with other last bits."""
        return Trial(
            self.model,
            self.grid,
            self.cells.nudged(random),
            self.iteration,
            region=self.region,
            rows=self.rows,
            chosen=list(self.new),
            batch_reach=self.batch_reach,
        )

    def by_cell(self, counts_cells: bool) -> Iterator["Trial"]:
        """The same results as trials of one cell each, those that Python computed first."""
        centres = {
            tuple(math.floor(float(row[axis]) + 0.5) for axis in self.grid.axes)
            for row in self.rows
        }
        for index in [*self.new, *self.failed_cells]:
            part = copy.copy(self)
            part.region = tuple(slice(along, along + 1) for along in index)
            part.new = {index: self.new[index]} if index in self.new else {}
            part.failure = self.failed_cells.get(index)
            part.has_statistics = centres <= {index} and not counts_cells
            yield part

    def aggregated(self, index: Index) -> np.void:
        """A cell's new value."""
        new = _OneCell(self.cells[index].dtype)
        self.aggregate(index, new)
        return new[index]


class _OneCell:
    """Stands in for the new grid, of which `aggregate` writes one cell and reads it back."""

    def __init__(self, dtype: np.dtype) -> None:
        self._cell = np.zeros(1, dtype)

    def __getitem__(self, _: Index) -> Any:
        return self._cell[0]

    def __setitem__(self, _: Index, fields: Any) -> None:
        self._cell[0] = tuple(
            _wrapped(value) if self._cell.dtype[number] == "i8" else value
            for number, value in enumerate(fields)
        )


def _wrapped(value: Any) -> Any:
    """Compiled integers wrap round at 64 bits. That is documented, so it is no disagreement."""
    return (value + 2**63) % 2**64 - 2**63 if type(value) is int else value
