"""Chooses the regions, observations and cells that are checked. The choice is repeatable."""

import itertools
import math
from collections.abc import Callable, Iterator, Sequence

import numpy as np

from stratus.crosscheck.trial import Box, Trial, Window
from stratus.grid import Grid
from stratus.model import CompiledModel, Model
from stratus.model.plain import Batches, Index
from stratus.model.resolved import record_dtype

#: Gives the packed cells of a box.
Reader = Callable[[Box], np.ndarray]

PLACES = 3
ROWS_PER_TRIAL = 3
CELLS_PER_TRIAL = 32
#: The same, if the aggregate adds to the statistics. They are compared only for a whole region.
MAX_COUNTED_CELLS = 128
COMPLETE_TRIALS = 8
#: A model whose reaches need a larger window than this is checked on a cropped grid.
MAX_WINDOW_CELLS, MAX_WINDOW_BYTES = 1 << 20, 32 << 20
#: The side of a cropped grid, by its number of axes. Python can emit to all its cells in time.
CROPPED_SIDES = {1: 125, 2: 11, 3: 5}


class Sample:
    """The input that a check can draw on: a commit, and some observations that follow it."""

    def __init__(
        self,
        model: Model,
        grid: Grid,
        compiled: CompiledModel,
        committed: int,
        read: Reader,
        batches: Batches,
        batch_reach: tuple[int, ...] | None,
    ) -> None:
        self.model, self.grid, self.compiled, self._read = model, grid, compiled, read
        #: The batches' own reach along z, y and x, if they have one.
        self.batch_reach = batch_reach
        #: The real grid's cell at which this one begins, if it is cropped.
        self.corner: Index | None = None
        #: Whether the aggregate adds to the statistics, which then need every cell of a region.
        self.counts_cells = model.aggregate_function.__code__.co_argcount == 4  # type: ignore[union-attr]
        cell_bytes = record_dtype(model.state).itemsize
        self.max_window_cells = min(MAX_WINDOW_CELLS, MAX_WINDOW_BYTES // cell_bytes)
        self.random = np.random.default_rng(0)
        resolved, ndim, lifetime = compiled.resolved, len(grid.shape), model.lifetime or math.inf
        self.reach = np.array(resolved.emit[-ndim:])
        self._halo = np.maximum(np.add(resolved.emit, resolved.read), resolved.neighbours)[-ndim:]

        batches = [(first, rows) for first, rows in batches if committed + 1 - first < lifetime]
        #: The next iteration that has observations, if any has.
        self.iteration = max(committed + 1, min((first for first, _ in batches), default=0))
        live = [rows for first, rows in batches if first <= self.iteration]
        self.rows = np.concatenate(live or [np.zeros(0, [("x", "f4")])])
        #: Each observation's nearest cell, by axis and then by row.
        self.centres = np.zeros((ndim, len(self.rows)), np.int64)
        for number, axis in enumerate(grid.axes if live else ()):
            self.centres[number] = np.add(self.rows[axis], 0.5, dtype="f8")
            if not grid.periodic[number]:
                self.centres[number] = self.centres[number].clip(0, grid.shape[number] - 1)
            self.centres[number] %= grid.shape[number]

    def cropped(self) -> "Sample | None":
        """The cells and observations around one place, as a small grid of their own, whose edges
        bound any reach. `None` if the grid is that small already."""
        whole = np.array(self.grid.shape)
        shape = np.minimum(whole, CROPPED_SIDES[len(whole)])
        if (shape == whole).all():
            return None
        corner = np.clip(self._place()[0] - shape // 2, 0, whole - shape).tolist()
        offsets = self.centres.T - corner
        rows = self.rows[((offsets >= 0) & (offsets < shape)).all(axis=1)]
        for axis, low, length, is_cut in zip(
            self.grid.axes, corner, shape, shape < whole, strict=True
        ):
            if is_cut and len(rows):
                rows[axis] = np.clip(rows[axis] - low, 0, length - 1)

        def read(box: Box) -> np.ndarray:
            sides = zip(box, corner, strict=True)
            return self._read(tuple(slice(it.start + low, it.stop + low) for it, low in sides))

        grid = Grid(shape.tolist(), periodic=((shape == whole) & self.grid.periodic).tolist())
        batches = [(self.iteration, rows)] if len(rows) else []
        part = Sample(
            self.model, grid, self.compiled, self.iteration - 1, read, batches, self.batch_reach
        )
        part.corner = tuple(corner)
        return part

    def trials(self) -> Iterator[Trial]:
        """The trials, most important first, since time may run out.

        A trial may start from the cells of the one before, so run each before asking for the next.
        """
        if self._is_too_wide():
            return
        ends = [dict.fromkeys([n - 1, 0]) for n in self.grid.shape]
        corners: list[Index] = list(itertools.product(*ends))
        # The last and the first corner touch every edge between them.
        corners[1:] = corners[:0:-1]
        yield from self._trials_at_a_random_place()
        yield from map(self._trial_at_corner, corners[:2])
        for _ in range(PLACES - 1):
            yield from self._trials_at_a_random_place()
        yield from map(self._trial_at_corner, corners[2:])

    def complete_trials(self) -> Iterator[Trial]:
        """Trials of one cell with every observation that reaches it, as in the real run. They suit
        a model that fails in any cell that receives too little."""
        for _ in range(0 if self._is_too_wide() else COMPLETE_TRIALS):
            centre, _ = self._place()
            region = self.box(centre, np.zeros_like(self.reach))
            away = np.abs(self.centres - np.array(centre)[:, None])
            around = np.array(self.grid.shape)[:, None] - away
            away = np.where(np.array(self.grid.periodic)[:, None], np.minimum(away, around), away)
            rows = np.flatnonzero((away <= self.reach[:, None]).all(axis=0)).tolist()
            trial = self.trial(self.window(region), region, rows, [centre])
            trial.has_statistics = not away[:, rows].any()
            yield trial

    def _is_too_wide(self) -> bool:
        sides = np.minimum(2 * (np.maximum(self.reach, 2) + self._halo) + 1, self.grid.shape)
        return math.prod(sides.tolist()) > self.max_window_cells

    def _trials_at_a_random_place(self) -> Iterator[Trial]:
        """One observation alone, and then several in the next iteration. The second trial starts
        from the results of the first, because an initial state is often constant."""
        centre, alone = self._place()
        region = self.box(centre, np.maximum(self.reach, 2))
        chosen = self._cells(region, centre)
        first = self.trial(self.window(region), region, alone, chosen)
        yield first
        several = sorted({*alone, *self._rows_in(region)[: ROWS_PER_TRIAL - 1]})
        yield self.trial(first.cells.updated(first.new), region, several, chosen, later=1)

    def _trial_at_corner(self, corner: Index) -> Trial:
        """A real observation, moved to a corner, where the grid's edges cut its loops short."""
        region = self.box(corner, np.maximum(self.reach, 2))
        _, alone = self._place()
        trial = self.trial(self.window(region), region, alone, self._cells(region, corner))
        trial.moved = bool(alone)
        for axis, index in zip(self.grid.axes, corner, strict=True) if alone else ():
            trial.rows[axis] = index
            # A float32 cannot hold every index of a very long axis.
            if trial.rows[axis].item() != index:
                trial.rows, trial.moved = trial.rows[:0], False
                break
        return trial

    def trial(
        self, window: Window, region: Box, rows: Sequence[int], chosen: list[Index], later: int = 0
    ) -> Trial:
        """A trial of the observations with these numbers."""
        return Trial(
            self.model,
            self.grid,
            window,
            self.iteration + later,
            region=region,
            rows=self.rows[np.array(rows, np.int64)],
            chosen=chosen,
            batch_reach=self.batch_reach,
        )

    def window(self, region: Box) -> Window:
        """The state that a step of a region can read."""
        return Window.around(self.grid, region, self._halo.tolist(), self._read)

    def box(self, centre: Index, radius: np.ndarray) -> Box:
        """The grid's cells around one, with no wrapping."""
        axes = zip(centre, radius.tolist(), self.grid.shape, strict=True)
        return tuple(slice(max(c - r, 0), min(c + r + 1, n)) for c, r, n in axes)

    def _place(self) -> tuple[Index, list[int]]:
        """A random observation and its nearest cell, or a random cell if there are none."""
        if len(self.rows):
            row = int(self.random.integers(len(self.rows)))
            return tuple(self.centres[:, row].tolist()), [row]
        return tuple(self.random.integers(self.grid.shape).tolist()), []

    def _rows_in(self, region: Box) -> list[int]:
        rows = np.arange(len(self.rows))
        for along, side in zip(self.centres[::-1], region[::-1], strict=True):
            at = along if len(rows) == len(along) else along[rows]
            rows = rows[(side.start <= at) & (at < side.stop)]
        return self.random.permutation(rows)[:ROWS_PER_TRIAL].tolist()

    def _cells(self, region: Box, centre: Index) -> list[Index]:
        extent = [side.stop - side.start for side in region]
        volume = math.prod(extent)
        most = MAX_COUNTED_CELLS if self.counts_cells else CELLS_PER_TRIAL
        drawn = self.random.choice(volume, min(volume, most), replace=False)
        cells = np.transpose(np.unravel_index(drawn, extent)) + np.array([s.start for s in region])
        return list(dict.fromkeys([centre, *map(tuple, cells.tolist())]))


def describe(grid: Grid, index: Index) -> str:
    """A cell, as errors name it."""
    return f"cell ({', '.join(f'{axis}={n}' for axis, n in zip(grid.axes, index, strict=True))})"
