"""Refuses a run in which every value of a `Sum()` is too small for the default quantum.

Nodes judge each sum as they compute it (`crates/kernel/src/gauge.rs`). If its values depend on the
state or the iteration, the client also tries the trigger in plain Python before each run, for some
observations, with other states and in coming iterations. So the user is told before the simulation
fails, and also if release 0.2 began it. A sum that has had a large value is not examined again.
"""

import contextlib
import itertools
import math
import threading
from collections.abc import Callable
from typing import Any

import numpy as np

from stratus.crosscheck import MAX_ROWS, packed
from stratus.crosscheck.deadline import OutOfTime, time_limit
from stratus.crosscheck.sample import MAX_WINDOW_CELLS, Reader
from stratus.crosscheck.snapshot import snapshot
from stratus.crosscheck.trial import Window
from stratus.errors import ModelError
from stratus.grid import AXES, Grid
from stratus.model import Model, plain
from stratus.model.compiled import default_sums
from stratus.model.resolved import record_dtype

#: Rounding changes a value of this many quanta by less than 1%.
LARGE_QUANTA = 64
#: A run is refused if rounding changes the values of a sum by more than this share in all.
MAX_LOSS = 0.01
#: Below this share of another sum's values, a value is taken for a rounded zero.
NOISE = 1e-15
#: A value is the tail of a switch if a move of the state by 0.1% changes it by over this share,
#: and one of these factors makes it large and this many times as large.
STEEP_CHANGE, SWITCH_FACTORS, SWITCH_RATIO = 0.01, (17 / 16, 15 / 16), 1024
#: How many batches are kept, and how many rows of each are drawn besides its extremes.
MAX_BATCHES, DRAWN_ROWS = 64, 4
#: How many of a run's iterations are tried, and how far ahead large values are looked for.
ITERATIONS, HORIZON = 512, 1 << 20
#: The numbers below `ITERATIONS` with their bits reversed, which spreads them evenly.
_SPREAD = np.array([int(f"{n:09b}"[::-1], 2) for n in range(ITERATIONS)])
#: The calls of the trigger and the transitions that one pass may take. Unlike a limit on time,
#: this gives the same verdict on every machine.
MAX_WORK = 5_000
#: A pass that takes more processor time than this gives no verdict.
LIMIT_S = 5.0

#: An observation, and an iteration in which it is live.
Call = tuple[np.void, int]


class SmallSums:
    """The check of one model on one grid."""

    def __init__(self, model: Model, grid: Grid) -> None:
        sums = default_sums(model.transition) if model.trigger_function else {}
        #: The sums that are not steady, and those of them that have had no large value yet.
        self._changing = sums.keys() - (model.compile(len(grid.shape)).gauged if sums else [])
        self._open = set(self._changing)
        #: The sums that are tiny if the state is 0, and large if it is 1: misfits of tiny fields.
        self._of_tiny_fields: set[str] = set()
        self.model, self._grid = snapshot(model) if self._open else model, grid
        #: The dtype of the cells that `run` reads.
        self.cell_dtype = record_dtype(model.state)
        self._batches: dict[int, tuple[int, np.ndarray]] = {}
        self._lock = threading.Lock()

    def room(self) -> int:
        """How many observations of the next batch the check would look at."""
        return MAX_ROWS if self._open else 0

    def keep_table(self, sequence: int, first_iteration: int, table: Any) -> None:
        """Like `keep`, for an Arrow table that a node has accepted."""
        self.keep(sequence, first_iteration, packed(self.model, sequence, table))

    def keep(self, sequence: int, first_iteration: int, rows: np.ndarray) -> None:
        """Keeps a few of a batch's packed rows: those with each field's extremes, and others."""
        with self._lock:
            if not (self._open and len(rows)):
                return
            fields = [rows[name] for name in self.model.observation if name not in AXES]
            chosen = [int(pick(field)) for field in fields for pick in (np.argmax, np.argmin)]
            chosen += np.linspace(0, len(rows) - 1, DRAWN_ROWS).astype(int).tolist()
            rows = rows[list(dict.fromkeys(chosen))]
            self._batches[sequence] = first_iteration, rows
            if len(self._batches) > MAX_BATCHES:
                del self._batches[min(self._batches)]
            self._try_without_state([(row, first_iteration) for row in rows])

    def has_work(self) -> bool:
        """Whether `run` has anything to examine."""
        return bool(self._open and self._batches)

    def run(self, committed: int, until: int, read: Reader) -> None:
        """Raises a `ModelError` if the iterations up to `until` would lose a sum's values."""
        with self._lock:
            coming = self._calls(committed + 1, until, np.linspace, self.model.lifetime or math.inf)
            if not self._open or not coming or not (seen := self._try_without_state(coming)):
                return
            suspects = seen.lost(self._open) | (self._of_tiny_fields & self._open)
            if seen.has_read and (suspects or not seen.transitions):
                seen = self._try(coming, read)
            if seen is None or not (lost := seen.lost(self._open)):
                return
            if seen.has_read:
                lost = self._without_misfits(lost, seen, coming, read)
                # A uniform state may have failed a condition on another field.
                self._try(coming, read, lifts=True)
                self._open |= lost & self._of_tiny_fields
            # Other batches may be like these: those of later cycles, and of an earlier script.
            for first, last in (committed + 1, max(until, committed + HORIZON)), (1, committed):
                if lost & self._open:
                    self._try(self._calls(first, last, np.geomspace, None), read)
            if lost := lost & self._open:
                raise ModelError(seen.explain(min(lost)))

    def _try_without_state(self, calls: list[Call]) -> "_Emitted | None":
        """What is emitted if every field is 1. A value that is then large may yet become so,
        unless it is the difference between the state and a tiny observation."""
        was_open, seen = set(self._open), self._try(calls, None)
        if seen and seen.has_read and (closed := was_open - self._open):
            self._open |= closed
            at_zero = self._try(calls, None, scale=0)
            self._of_tiny_fields |= at_zero.lost(closed & self._open) if at_zero else set()
            self._open -= closed - self._of_tiny_fields
        return seen

    def _without_misfits(
        self, lost: set[str], seen: "_Emitted", calls: list[Call], read: Reader
    ) -> set[str]:
        """The misfit of a converged state is small too, but it grows if the state is moved."""
        moved = self._try(calls, read, scale=1 + 2**-10, closes=False)
        ratios = {it: moved.sizes[it] / seen.sizes[it] if moved else 0 for it in lost}
        if self._open != self._changing:
            # One part of a misfit may vanish beside the others, as a wind along one axis does.
            # A steady sum, such as a weight, is no such part.
            # Scaling does not move a state of zeros, so a uniform state is tried too.
            others = moved, self._try(calls, None, closes=False)
            parts = {
                it for it in lost if any(not o or o.sizes[it] != seen.sizes[it] for o in others)
            }
            self._open -= parts - self._of_tiny_fields
        lost = {it for it, ratio in ratios.items() if 0.5 < ratio < 2} & self._open
        steep = {it for it in lost if abs(ratios[it] - 1) > STEEP_CHANGE}
        return lost - self._switches(steep, seen, calls, read)

    def _switches(
        self, steep: set[str], seen: "_Emitted", calls: list[Call], read: Reader
    ) -> set[str]:
        """The sums that are the tail of a smooth function of the state, such as a logistic one."""
        found: set[str] = set()
        for factor in SWITCH_FACTORS if steep else ():
            if scaled := self._try(calls, read, scale=factor, closes=False):
                large = steep & scaled.settled()
                found |= {it for it in large if scaled.sizes[it] > SWITCH_RATIO * seen.sizes[it]}
        return found

    def _calls(
        self, first: int, last: int, spacing: Callable[..., Any], lifetime: float | None
    ) -> list[Call]:
        """The kept rows in some iterations, the newest batches first. Any beginning of the list is
        spread over all the iterations. With a `lifetime`, only those in which a row is live."""
        batches = []
        for _, (start, rows) in sorted(self._batches.items(), reverse=True):
            low, high = first, last
            if lifetime:
                low, high = max(first, start), int(min(last, start + lifetime - 1))
            if low <= high:
                steps = np.unique(spacing(1, high - low + 1, ITERATIONS).round())[::-1]
                order = _SPREAD[len(steps) > _SPREAD]
                batches.append([(rows, low + int(step) - 1) for step in steps[order]])
        turns = filter(None, itertools.chain(*itertools.zip_longest(*batches)))
        calls = ((row, iteration) for rows, iteration in turns for row in rows)
        return list(itertools.islice(calls, MAX_WORK))

    def _try(
        self,
        calls: list[Call],
        read: Reader | None,
        scale: float = 1,
        closes: bool = True,
        lifts: bool = False,
    ) -> "_Emitted | None":
        """Triggers some observations. Without `read`, every field of the state is `scale`.
        With `lifts`, each float of the state that is smaller than 1 is raised to that."""
        seen, limited = _Emitted(self.model, self._grid), time_limit(self.model, LIMIT_S)
        cells = _LazyState(self.model, self._grid, read, scale, lifts)
        try:
            for work, (row, iteration) in enumerate(calls):
                if not self._open or work + seen.transitions > MAX_WORK:
                    break
                cells.move_to(row)
                seen.cells, seen.iteration = cells, iteration
                # The run itself reports a failure, which may also be due to the state used here.
                with contextlib.suppress(ModelError), np.errstate(all="ignore"):
                    limited(seen.trigger, row)
                seen.has_read = cells.has_read
                if cells.error:
                    raise cells.error
                self._open -= seen.settled() if closes else set()
        except OutOfTime:
            self._open.clear()
            return None
        return seen


class _Emitted(plain.Step):
    """Measures the values that observations emit to the default sums."""

    def __init__(self, model: Model, grid: Grid) -> None:
        super().__init__(model, grid, Window(grid.shape, []), 0)
        self._quanta = default_sums(model.transition)
        self.sizes, self._losses, self._largest = (
            dict.fromkeys(self._quanta, 0.0) for _ in range(3)
        )
        self._largest_at: dict[str, int] = {}
        self.transitions, self.has_read = 0, False

    def receive(self, index: plain.Index, values: dict[str, Any]) -> None:
        self.transitions += 1
        for name in self._quanta.keys() & values.keys():
            size = abs(float(values[name]))
            if size > self._largest[name]:
                self._largest[name], self._largest_at[name] = size, self.iteration
            self._losses[name] += abs(math.remainder(size, self._quanta[name]))
            self.sizes[name] += size

    def settled(self) -> set[str]:
        """The sums whose small values stand beside large ones."""
        return {it for it, size in self._largest.items() if size >= LARGE_QUANTA * self._quanta[it]}

    def lost(self, names: set[str]) -> set[str]:
        noise = NOISE * max(self._largest.values())
        lossy = (it for it in names if self._losses[it] > MAX_LOSS * self.sizes[it])
        return {it for it in lossy if self._largest[it] > noise}

    def explain(self, name: str) -> str:
        largest, share = self._largest[name], self._losses[name] / self.sizes[name]
        exponent = max(math.floor(math.log2(largest)) - 24, -332)
        return (
            f"Nothing was run: the values of `{name}` are too small for the default quantum of its "
            f"Sum, {self._quanta[name]:.2g}. In a sample the largest is {largest:.2g}, "
            f"in iteration {self._largest_at[name]}, and rounding changes them by {share:.0%}. "
            f"Declare it as Sum(quantum=2**{exponent}). To accept the rounding, write "
            "Sum(quantum=2**-24). A simulation that exists needs a fork for that, with `model=` "
            "and `later_batches=True`, unless release 0.2 began it."
        )


class _LazyState:
    """The state around one observation, which is read only if the trigger uses it."""

    def __init__(
        self, model: Model, grid: Grid, read: Reader | None, scale: float, lifts: bool
    ) -> None:
        self.shape, self.ndim, self.has_read = grid.shape, len(grid.shape), False
        self._grid, self._read, self._scale, self._lifts = grid, read, scale, lifts
        self._reach = [max(cells, 1) for cells in model.resolve(self.ndim).read[-self.ndim :]]
        self._uniform = np.full(1, scale, record_dtype(model.state))
        self._windows: dict[plain.Index, Window] = {}
        self._centre: plain.Index = ()
        #: A failure to read, which the trigger's caller would take for the model's own.
        self.error: Exception | None = None

    def move_to(self, row: np.void) -> None:
        sides = zip(self._grid.axes, self.shape, strict=True)
        self._centre = tuple(math.floor(float(row[axis]) + 0.5) % n for axis, n in sides)

    def __getitem__(self, index: plain.Index) -> Any:
        self.has_read = True
        if self._read is None:
            return self._uniform[0]
        cell = np.array([self._window(self._read)[index]])
        for name in self._uniform.dtype.names or ():
            if cell.dtype[name].kind == "f":
                cell[name] *= self._scale
                if self._lifts and abs(cell[name][0]) < 1:
                    cell[name] = np.copysign(1, cell[name])
        return cell[0]

    def _window(self, read: Reader) -> Window:
        if math.prod(2 * cells + 1 for cells in self._reach) > MAX_WINDOW_CELLS // MAX_BATCHES:
            raise OutOfTime
        if self._centre not in self._windows:
            region = tuple(slice(along, along + 1) for along in self._centre)
            try:
                self._windows[self._centre] = Window.around(self._grid, region, self._reach, read)
            except Exception as error:
                self.error = error
                raise
        return self._windows[self._centre]
