"""Interpolates in a vertical coordinate that varies by column, such as heights over terrain."""

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike


class Levels(NamedTuple):
    """The least and the greatest coordinate of each level, over all columns."""

    lowest: np.ndarray
    highest: np.ndarray

    @classmethod
    def of(cls, grid: Any) -> "Levels | None":
        """Those of a grid or a mesh, if it has levels."""
        if grid is None:
            return None
        if (heights := grid.heights) is not None:
            columns = tuple(range(1, heights.ndim))
            return cls(heights.min(columns).astype(float), heights.max(columns).astype(float))
        if grid.levels:
            return cls(*[np.array(grid.levels)] * 2)
        return cls(*[grid.coordinates()["z"]] * 2) if len(grid.shape) == 3 else None

    def reach(self, radius: float) -> int:
        """The most levels from an observation's nearest level to one within `radius`."""
        is_rising = self.lowest[-1] >= self.lowest[0]
        low, high = self if is_rising else (-self.highest, -self.lowest)
        numbers = np.arange(len(low))
        up = np.searchsorted(low, (high[:-1] + high[1:]) / 2 + radius) - 1 - numbers[:-1]
        down = numbers[1:] - np.searchsorted(high, (low[:-1] + low[1:]) / 2 - radius, "right")
        return int(np.max([up, down], initial=0))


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
