"""A model's declaration, resolved for a grid of a given number of dimensions."""

from dataclasses import dataclass

import numpy as np

from stratus.model.folds import Fold, Ordered, Sum

#: An observation's origin is its batch's number, followed by this many bits of row number.
ROW_BITS = 24

#: A distance in cells along z, y and x.
Margin = tuple[int, ...]


@dataclass(frozen=True)
class ResolvedModel:
    """Everything about a model but its code. A grid has the last `ndim` of the three axes."""

    ndim: int
    state: dict[str, str]
    observation: dict[str, str]
    transition: dict[str, Fold]
    statistics: dict[str, Sum]
    emit: Margin
    read: Margin
    neighbours: Margin

    @property
    def axes(self) -> range:
        """The numbers of the axes that the model's indices stand for."""
        return range(3 - self.ndim, 3)

    @property
    def ordered(self) -> bool:
        """Whether `aggregate` sees every transition, not totals."""
        return any(isinstance(fold, Ordered) for fold in self.transition.values())


def record_dtype(fields: dict[str, str]) -> np.dtype:
    """The packed little-endian record in which nodes hold these fields."""
    return np.dtype([(name, f"<{dtype}") for name, dtype in fields.items()])
