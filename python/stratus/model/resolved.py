"""A model's declaration, resolved for a grid of a given number of dimensions."""

from dataclasses import dataclass, field

import numpy as np

from stratus.cached import cached_property
from stratus.model.folds import Fold, Ordered
from stratus.model.vectors import flattened, numpy_type, vector_type

#: An observation's origin is its batch's number, followed by this many bits of row number.
ROW_BITS = 24

#: How far a function may read, and how far a trigger may emit along y and x. Nodes agree.
MAX_REACH, MAX_EMIT_REACH = 128, 512

#: A distance in cells along z, y and x.
Margin = tuple[int, ...]


@dataclass(frozen=True)
class ResolvedModel:
    """Everything about a model but its code. A grid has the last `ndim` of the three axes."""

    ndim: int
    state: dict[str, str]
    observation: dict[str, str]
    transition: dict[str, Fold]
    statistics: dict[str, Fold]
    emit: Margin
    read: Margin
    neighbours: Margin
    diagnostics: dict[str, str]
    substeps: int
    #: The stage that takes the place of the aggregate, counted from 1; or 0.
    stage: int
    missing_state: tuple[str, ...] = ()
    missing_observation: tuple[str, ...] = ()
    #: Whether an observation may lie beyond an edge of the grid.
    outside: bool = False
    #: The reach of each kind of observation.
    kinds: dict[str, Margin] = field(default_factory=dict)

    @property
    def axes(self) -> range:
        """The numbers of the axes that the model's indices stand for."""
        return range(3 - self.ndim, 3)

    @cached_property
    def lanes(self) -> dict[str, Fold]:
        """The transition as nodes fold it, with a field for each member of a vector."""
        return flattened(self.transition)

    @cached_property
    def statistic_lanes(self) -> dict[str, Fold]:
        """The statistics as nodes record them, with one for each member of a vector."""
        return flattened(self.statistics)

    @cached_property
    def transition_dtype(self) -> np.dtype:
        """The record in which `aggregate` is given one ordered transition."""
        return record_dtype({k: vector_type("f8", v.size) for k, v in self.transition.items()})

    @property
    def ordered(self) -> bool:
        """Whether `aggregate` sees every transition, not totals."""
        return any(isinstance(fold, Ordered) for fold in self.transition.values())


def record_dtype(fields: dict[str, str]) -> np.dtype:
    """The packed little-endian record in which nodes hold these fields."""
    return np.dtype([(name, numpy_type(dtype)) for name, dtype in fields.items()])
