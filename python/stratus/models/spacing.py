"""The distances between cells, as the stock models take them."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from stratus.errors import ModelError

#: One distance, or one for each of z, y and x. That of z may list the gaps between uneven levels.
SpacingLike = float | Sequence[Any]
OTHER_LEVELS = "the model was made for a grid with another number of levels"


class Distances(NamedTuple):
    #: Along z, y and x. For uneven levels, that of z is their mean gap.
    steps: tuple[float, float, float]
    #: The height of each uneven level above the first, or `None` if levels are even.
    heights: np.ndarray | None


def distances(spacing: SpacingLike) -> Distances:
    """Checks a spacing, which may be a `Grid`'s."""
    units = [unit or "m" for unit in getattr(spacing, "units", ())]
    if len(set(units)) > 1:
        raise ModelError(
            f"This model measures distances, but the grid's z, y and x are in {', '.join(units)}. "
            "Give `spacing` as numbers in one unit of length."
        )
    try:
        z, y, x = spacing if np.iterable(spacing) else [spacing] * 3
        gaps = np.array(z, float, ndmin=1)
        steps = float(gaps.mean()), float(y), float(x)
    except (TypeError, ValueError):
        raise ModelError("Give one spacing, or one for each of z, y and x.") from None
    is_in_order = gaps.ndim == 1 and (gaps * steps[0] > 0).all()
    if not (is_in_order and np.isfinite(steps).all() and all(steps)):
        raise ModelError("A spacing must be finite and not 0, and levels must only rise or fall.")
    return Distances(steps, np.r_[0, gaps.cumsum()] if np.ndim(z) else None)
