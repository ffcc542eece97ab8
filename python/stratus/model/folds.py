"""The ways in which the values that a cell receives can be combined."""

from dataclasses import dataclass, field, fields
from numbers import Integral, Real

from stratus.errors import ModelError


@dataclass(frozen=True)
class _Fold:
    #: The number of members, if the field is a vector. Each member is folded by itself.
    size: int | None = field(default=None, kw_only=True)

    def __post_init__(self) -> None:
        if not (self.size is None or (isinstance(self.size, Integral) and self.size >= 1)):
            raise ModelError(f"A size must be a number of members from 1 up, not {self.size!r}.")

    def __repr__(self) -> str:
        given = {it.name: getattr(self, it.name) for it in reversed(fields(self))}
        shown = ", ".join(f"{name}={value!r}" for name, value in given.items() if value)
        return f"{type(self).__name__}({shown})"


@dataclass(frozen=True, repr=False)
class Sum(_Fold):
    """A sum that no order of arrival can change.

    `Sum()`, which is `Sum(exact=True)`, adds values of any magnitude with no error, and rounds the
    total once, as `math.fsum` does.

    `Sum(quantum=2**-24)` is faster. Each value is rounded to the nearest multiple of `quantum`,
    ties to even, and the multiples are added as 64-bit integers. A total may therefore reach
    `quantum * 2**63`. A power of two is fastest.
    """

    quantum: float | None = None
    exact: bool | None = field(default=None, kw_only=True)

    def __post_init__(self) -> None:
        super().__post_init__()
        quantum = self.quantum
        if self.exact is not None and self.exact != (quantum is None):
            raise ModelError("A Sum is either exact or has a quantum, such as Sum(quantum=2**-24).")
        if not (quantum is None or (isinstance(quantum, Real) and 1e-100 <= quantum <= 1e100)):
            raise ModelError(f"A quantum must lie between 1e-100 and 1e100, not {quantum!r}.")
        object.__setattr__(self, "exact", quantum is None)


@dataclass(frozen=True, repr=False)
class Min(_Fold):
    """The least value that the cell received; `math.inf` if there was none."""


@dataclass(frozen=True, repr=False)
class Max(_Fold):
    """The greatest value that the cell received; `-math.inf` if there was none."""


@dataclass(frozen=True, repr=False)
class Ordered(_Fold):
    """Every value that the cell received: by batch sequence, then by row, then as emitted.

    If one field of a transition is ordered, all must be. `total` is then an array of records.
    """


Fold = Sum | Min | Max | Ordered
