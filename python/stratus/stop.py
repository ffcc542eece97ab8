"""The rule that ends a run before its last iteration."""

import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from numbers import Real
from typing import Any

from stratus.errors import InvalidError


@dataclass(frozen=True)
class Below:
    """Stops a run at the first iteration in which a statistic is less than a threshold.

    Args:
        statistic: The name of one of the model's statistics.
        threshold: A finite number.
    """

    statistic: str
    threshold: float

    def __post_init__(self) -> None:
        is_finite = isinstance(self.threshold, Real) and math.isfinite(self.threshold)
        if not (isinstance(self.statistic, str) and is_finite):
            raise InvalidError(
                "`Below` takes a statistic's name and a finite number, as in "
                f"Below('residual', 1e-8), not {self.statistic!r} and {self.threshold!r}."
            )

    def is_met(self, statistics: Mapping[str, float]) -> bool:
        """Whether a commit with these statistics meets the rule."""
        return statistics[self.statistic] < float(self.threshold)


def position(stop: Any, statistics: Iterable[str]) -> int:
    """The position of the rule's statistic among `statistics`. Raises if it is not a valid rule."""
    if not isinstance(stop, Below):
        raise InvalidError(f"`stop` must be a rule such as Below('residual', 1e-8), not {stop!r}.")
    names = list(statistics)
    if stop.statistic not in names:
        known = ", ".join(names) or "none"
        raise InvalidError(f"The model has no statistic {stop.statistic!r}. It has: {known}.")
    return names.index(stop.statistic)
