"""Says roughly where each slot's cell is, from a table that is small enough to be part of a model.

A trigger that read the true centres would double every halo. With this table it can rule out most
slots, and leave the true distance to the aggregate.
"""

from typing import NamedTuple, Self

import numpy as np

from stratus.mesh.layout import Layout

#: The most patches along an axis, and the fewest slots along a patch's side.
MAX_PATCHES, MIN_SIDE = 32, 8
#: Where the table puts the slots of a patch that has no cell: far from the unit sphere.
_NOWHERE = 10.0


class Patches(NamedTuple):
    """Square patches of slots. In each, the centres are close to a linear function of the slot."""

    side: int
    #: By patch: that function's value at slot (0, 0), its step along j, and its step along i.
    fits: np.ndarray
    #: By patch: the longest chord from that function to a centre, after the layout's fold.
    errors: np.ndarray
    #: By patch and level, if heights vary by column: the least and the greatest.
    lowest: np.ndarray
    highest: np.ndarray

    @classmethod
    def of(cls, layout: Layout, heights: np.ndarray | None) -> Self:
        """Every sum is taken in the order of the slots, so the table has the same bits anywhere."""
        side = max(MIN_SIDE, -(-max(layout.shape) // MAX_PATCHES))
        shape = [-(-length // side) for length in layout.shape]
        fits, errors = np.zeros((*shape, 3, 3)), np.zeros(shape)
        fits[..., 0, :] = _NOWHERE
        lowest, highest = np.zeros((2, *shape, 1 if heights is None else len(heights)))
        numbers = layout.in_slots(np.arange(1, len(layout) + 1))
        for patch in np.ndindex(*shape):
            own = numbers[tuple(slice(at * side, (at + 1) * side) for at in patch)]
            if len(cells := own[own > 0] - 1):
                points = _folded(layout.points[cells], layout.up)
                fits[patch], errors[patch] = _fit(layout.slots[cells].astype(float), points)
            if len(cells) and heights is not None:
                columns = heights.T[cells]
                lowest[patch], highest[patch] = columns.min(axis=0), columns.max(axis=0)
        return cls(side, fits, errors, lowest, highest)


def _folded(points: np.ndarray, up: tuple[float, ...]) -> np.ndarray:
    along = points[:, 0] * up[0] + points[:, 1] * up[1] + points[:, 2] * up[2]
    return points - 2 * np.minimum(along, 0)[:, None] * up


def _total(values: np.ndarray) -> np.ndarray:
    return np.cumsum(values, axis=0)[-1]


def _fit(slots: np.ndarray, points: np.ndarray) -> tuple[np.ndarray, float]:
    """The least-squares fit, and its greatest error."""
    middle, centre = _total(slots) / len(slots), _total(points) / len(slots)
    j, i = (slots - middle).T[..., None]
    # The small terms give a patch with a single row or column a solution too.
    jj, ji, ii = _total(j * j) + 1e-3, _total(j * i), _total(i * i) + 1e-3
    by_j, by_i = _total(j * (points - centre)), _total(i * (points - centre))
    along_j = (ii * by_j - ji * by_i) / (jj * ii - ji * ji)
    along_i = (jj * by_i - ji * by_j) / (jj * ii - ji * ji)
    x, y, z = (centre + j * along_j + i * along_i - points).T
    origin = centre - middle[0] * along_j - middle[1] * along_i
    return np.array([origin, along_j, along_i]), np.sqrt((x * x + y * y + z * z).max()) + 1e-12
