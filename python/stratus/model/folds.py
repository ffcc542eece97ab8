"""The ways in which the values that a cell receives can be combined."""

from dataclasses import dataclass
from numbers import Real

from stratus.errors import ModelError


class DefaultQuantum(float):
    """A quantum that the user did not choose."""


@dataclass(frozen=True)
class Sum:
    """An exact sum, which no order of arrival can change.

    Each value is rounded to the nearest multiple of `quantum`, ties to even, and the multiples are
    added as 64-bit integers. A total may therefore reach `quantum * 2**63`. A power of two is
    fastest.

    With no `quantum` given, a run is stopped if all the values are too small for the default.
    """

    quantum: float = DefaultQuantum(2**-24)

    def __post_init__(self) -> None:
        if not (isinstance(self.quantum, Real) and 1e-100 <= self.quantum <= 1e100):
            raise ModelError(f"A quantum must lie between 1e-100 and 1e100, not {self.quantum!r}.")


@dataclass(frozen=True)
class Min:
    """The least value that the cell received; `math.inf` if there was none."""


@dataclass(frozen=True)
class Max:
    """The greatest value that the cell received; `-math.inf` if there was none."""


@dataclass(frozen=True)
class Ordered:
    """Every value that the cell received: by batch sequence, then by row, then as emitted.

    If one field of a transition is ordered, all must be. `total` is then an array of records.
    """


Fold = Sum | Min | Max | Ordered
