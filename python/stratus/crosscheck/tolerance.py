"""Decides whether a cell's compiled value is plain Python's, but for rounding.

The last bit of a `math` function may differ, and later arithmetic can magnify that. So each field
has a tolerance of its own, and the size of another field alone excuses nothing.
"""

import contextlib
import math
from functools import cached_property
from typing import Any

import numpy as np

from stratus.crosscheck.deadline import OutOfTime, time_limit
from stratus.crosscheck.sample import Sample
from stratus.crosscheck.trial import Trial
from stratus.model import vectors
from stratus.model.plain import Index
from stratus.model.resolved import record_dtype

#: Two values agree within this share of their size.
TOLERANCE = {"f4": 1e-6, "f8": 1e-9}
#: What is left of larger terms that cancel may differ by this share of those terms.
NOISE = 1e-12
#: An ill-conditioned step, such as a filter's with accurate observations, may magnify rounding to
#: this share of the field's own size.
MAX_MAGNIFIED = 1e-3
#: How often a trial is repeated with other last bits, and the processor time for all of that.
NUDGES, NUDGING_LIMIT_S = 8, 3.0
#: A difference is rounding if it is at most this many times the change that those bits make.
NUDGE_MARGIN = 16


class Tolerance:
    """The tolerances of one trial's cells."""

    def __init__(self, sample: Sample, trial: Trial) -> None:
        self._sample, self._trial = sample, trial
        self._types = vectors.flattened(sample.model.state)
        self._flat = record_dtype(self._types)

    def values(self, cell: Any) -> dict[str, Any]:
        """A cell's numbers, with an entry for each member of a vector."""
        numbers = np.frombuffer(cell.tobytes(), self._flat)[0].item()
        return dict(zip(self._types, numbers, strict=True))

    def allows(self, index: Index, name: str, got: float, wanted: float) -> bool:
        """Whether these two values of a cell's field agree."""
        if got == wanted or (math.isnan(got) and math.isnan(wanted)):
            return True
        if not (share := TOLERANCE.get(self._types[name])):
            return False
        difference = abs(got - wanted)
        if math.isclose(got, wanted, rel_tol=share) or difference <= NOISE * self._sizes[name]:
            return True
        cells = map(self.values, (self._trial.cells[index], self._trial.new[index]))
        largest = np.fmax.reduce([abs(cell[it]) for cell in cells for it in self._sizes])
        field = name.partition("[")[0]
        own = max(size for it, size in self._sizes.items() if it.partition("[")[0] == field)
        is_small = difference <= max(NOISE * largest, MAX_MAGNIFIED * own)
        return is_small and difference <= NUDGE_MARGIN * self._changes[name]

    @cached_property
    def _sizes(self) -> dict[str, float]:
        """The largest old or new value of each field of floats."""
        trial = self._trial
        cells = self._joined([*trial.new.values(), *(trial.cells[index] for index in trial.new)])
        floats = [name for name, dtype in self._types.items() if dtype in TOLERANCE]
        return {name: _largest(cells[name]) for name in floats}

    @cached_property
    def _changes(self) -> dict[str, float]:
        """How far each field's new values move in Python, if the state's last bits are changed."""
        changes = dict.fromkeys(self._sizes, 0.0)
        limited = time_limit(self._sample.compiled.files, NUDGING_LIMIT_S)
        with contextlib.suppress(OutOfTime):
            for seed in range(NUDGES):
                again = self._trial.nudged(np.random.default_rng(seed))
                limited(again.run)
                both = again.new.keys() & self._trial.new.keys()
                a, b = (self._joined([it.new[at] for at in both]) for it in (again, self._trial))
                for name, most in changes.items():
                    changes[name] = max(most, _largest(a[name] - b[name]))
        return changes

    def _joined(self, cells: list[Any]) -> np.ndarray:
        return np.frombuffer(b"".join(cell.tobytes() for cell in cells), self._flat)


def _largest(values: np.ndarray) -> float:
    return float(np.fmax.reduce(np.abs(values), initial=0))
