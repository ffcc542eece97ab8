"""Statistics as users see them. Nodes record one finite number for each member of each."""

import math
import sys
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np

from stratus.model.folds import Fold, Max, Min, Sum

#: What an extreme is recorded as if it was given no value. JSON has no infinity.
LARGEST = sys.float_info.max


def declared(described: Iterable[Mapping[str, Any]]) -> dict[str, Fold]:
    """The statistics of a model, from the members that a node describes."""
    folds: dict[str, Fold] = {}
    for member in described:
        (name, _, number), quantum = member["name"].partition("["), member["quantum"]
        size = int(number[:-1]) + 1 if number else None
        if isinstance(quantum, str):
            folds[name] = Max(size=size) if quantum == "max" else Min(size=size)
        else:
            folds[name] = Sum(quantum or None, size=size)
    return folds


def of_nothing(fold: Fold) -> float:
    """The value of a statistic that was given none."""
    return -math.inf if isinstance(fold, Max) else math.inf if isinstance(fold, Min) else 0.0


def by_name(folds: Mapping[str, Fold], recorded: Iterable[float]) -> dict[str, Any]:
    """A number or an array for each statistic, from what is recorded for every member."""
    rest, values = iter(recorded), dict[str, Any]()
    for name, fold in folds.items():
        members, empty = [next(rest) for _ in range(fold.size or 1)], of_nothing(fold)
        if empty:
            members = [empty if it == math.copysign(LARGEST, empty) else it for it in members]
        values[name] = np.array(members) if fold.size else members[0]
    return values
