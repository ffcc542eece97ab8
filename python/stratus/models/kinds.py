"""The kinds of observation that an ensemble filter takes."""

import math
from collections.abc import Callable, Collection, Sequence
from dataclasses import KW_ONLY, dataclass
from typing import Any

import numpy as np

from stratus.errors import ModelError
from stratus.models.operators import Operator


@dataclass(frozen=True)
class Kind:
    """How `letkf` uses one kind of observation.

    Args:
        operator: What the members predict: the name of a field; a stock operator such as
            `reflectivity()`; a function `operator(obs, at, height)`; or "hx" for the table's column
            of that name, which has a value for each member.
        radius: The distance at which the weight reaches zero, which is twice DART's `cutoff`. It is
            in the units of the filter's `grid`, or else in cells. Give one, or one for each axis.
            On a mesh or a grid in degrees, it is in metres along the ground.
        vertical_radius: The same along z, if that differs.
        outlier: A row is rejected if it misses the mean by this many times the expected spread,
            which counts the ensemble and the row's own error. `None` rejects nothing.
        updates: The fields that it changes. The default is all. With `()` it is only evaluated.
    """

    operator: str | Operator | Callable[..., Any]
    radius: float | Sequence[float]
    vertical_radius: float | None = None
    _: KW_ONLY
    outlier: float | None = 3.0
    updates: Collection[str] | None = None

    def __post_init__(self) -> None:
        if not (1 <= np.size(self.radius) <= 3 and all(0 < it < math.inf for it in self.radii)):
            raise ModelError(
                "A radius must be positive and finite. Give one, or one for each axis."
            )
        if not (self.outlier is None or self.outlier > 0):
            raise ModelError(f"`outlier` must be positive or None, not {self.outlier!r}.")

    @property
    def radii(self) -> tuple[float, ...]:
        """The radius along z, y and x."""
        z, y, x = np.resize(np.flip(np.asarray(self.radius, float)), 3)[::-1].tolist()
        return z if self.vertical_radius is None else float(self.vertical_radius), y, x

    def resolved_operator(self) -> Operator:
        """The operator, in whichever form it was given."""
        given = self.operator
        if isinstance(given, Operator):
            return given
        if given == "hx":
            return Operator(lambda obs, at, height: obs.hx, (), ("hx",))
        if isinstance(given, str):
            return Operator(lambda obs, at, height: getattr(at, given), (given,))
        return Operator(given)
