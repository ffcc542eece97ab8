"""Interpolates in a vertical coordinate that varies by column, such as heights over terrain."""

from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import ArrayLike


def at_columns(
    field: np.ndarray, y: ArrayLike, x: ArrayLike, periodic: Sequence[bool]
) -> Callable[[np.ndarray], np.ndarray]:
    """A function from one level for each position to the field there, linear along x and y."""
    sides = []
    for position, length, wraps in zip((y, x), field.shape[1:], periodic[1:], strict=True):
        at = np.nan_to_num(np.asarray(position, "f8")).clip(0, length - (not wraps))
        low = at.astype(int)
        sides.append((low % length, (low + 1) % length, at - low))
    (south, north, up), (west, east, across) = sides

    def at_level(level: np.ndarray) -> np.ndarray:
        a, b = (
            field[level, row, west] * (1 - across) + field[level, row, east] * across
            for row in (south, north)
        )
        return a + up * (b - a)

    return at_level


def level_of(
    field: np.ndarray, values: ArrayLike, y: ArrayLike, x: ArrayLike, periodic: Sequence[bool]
) -> np.ndarray:
    """The z in cells at which each position's column has its value. The end layers are extended."""
    values, y, x = np.broadcast_arrays(values, y, x)
    column, sign = at_columns(field, y, x, periodic), np.sign(field[1, 0, 0] - field[0, 0, 0])
    below = np.zeros(values.shape, int)
    for bit in reversed(range((len(field) - 2).bit_length())):
        higher = np.minimum(below + (1 << bit), len(field) - 2)
        below = np.where(sign * column(higher) <= sign * values, higher, below)
    return below + (values - column(below)) / (column(below + 1) - column(below))
