"""How far the observations of an ensemble filter reach, and with what weight."""

import math
from typing import NamedTuple

import numpy as np

from stratus.errors import ModelError
from stratus.grid import Grid
from stratus.model import nearby
from stratus.model.resolved import MAX_REACH
from stratus.units import conversion

#: The most patches along an axis, which bounds the tables in a model.
MAX_PATCHES = 32


class Levels(NamedTuple):
    """The least and the greatest coordinate of each level, over all columns."""

    lowest: np.ndarray
    highest: np.ndarray

    @classmethod
    def of(cls, grid: Grid | None) -> "Levels | None":
        if grid is None or len(grid.shape) < 3:
            return None
        if grid.heights is None:
            return cls(*[grid.coordinates()["z"]] * 2)
        return cls(grid.heights.min((1, 2)).astype(float), grid.heights.max((1, 2)).astype(float))

    def reach(self, radius: float) -> int:
        """The most levels from an observation's nearest level to one within `radius`."""
        is_rising = self.lowest[-1] >= self.lowest[0]
        low, high = self if is_rising else (-self.highest, -self.lowest)
        numbers = np.arange(len(low))
        up = np.searchsorted(low, (high[:-1] + high[1:]) / 2 + radius) - 1 - numbers[:-1]
        down = numbers[1:] - np.searchsorted(high, (low[:-1] + low[1:]) / 2 - radius, "right")
        return int(np.max([up, down], initial=0))


def patches(grid: Grid | None, levels: Levels | None) -> tuple[int, np.ndarray, np.ndarray]:
    """The side of square patches of columns, and each one's least and greatest height by level.

    A side of 0 stands for one patch of all columns.
    """
    if grid is None or grid.heights is None or any(grid.periodic):
        lowest, highest = np.array(levels or [[0.0], [0.0]])[:, None, None]
        return 0, lowest, highest
    side = max(4, 1 << (max(grid.shape[1:]) // MAX_PATCHES).bit_length())
    rows, columns = (range(0, length, side) for length in grid.shape[1:])
    lowest, highest = (
        it.reduceat(it.reduceat(grid.heights, rows, 1), columns, 2)
        .transpose(1, 2, 0)
        .astype(float, order="C")
        for it in (np.minimum, np.maximum)
    )
    return side, lowest, highest


def cell_sizes(grid: Grid | None) -> tuple[float, ...]:
    """The size of a cell along z, y and x. Without a grid, distances are in cells."""
    if grid is None:
        return 1.0, 1.0, 1.0
    if grid.crs is not None and grid.crs.is_geographic:
        raise ModelError(
            "A grid in degrees has no one cell size. Leave it out, and give radii in cells."
        )
    return tuple(map(abs, (1.0, 1.0, *grid.mean_spacing)[-3:]))


def reach(name: str, radii: tuple[float, ...], grid: Grid | None) -> tuple[int, ...]:
    """The reach in cells along z, y and x of the kind `name`, which has these radii."""
    cells = [
        math.floor(radius / size + 0.5)
        for radius, size in zip(radii, cell_sizes(grid), strict=True)
    ]
    if grid is not None:
        if grid.crs is not None and not any(cells[1:]):
            raise ModelError(
                f"Kind {name!r} has a radius of {radii[2]:g} {grid.units['x']}, which is under "
                "half a cell, so most of its rows would reach no cell."
            )
        if (levels := Levels.of(grid)) and not grid.periodic[0]:
            cells[0] = levels.reach(radii[0])
        sides = zip(
            cells, (1, 1, *grid.shape)[-3:], (False, False, *grid.periodic)[-3:], strict=True
        )
        cells = [count if wraps else min(count, n - 1) for count, n, wraps in sides]
    if max(cells) > MAX_REACH:
        advice = "" if grid else " For a radius in metres, give `grid=`."
        raise ModelError(
            f"Kind {name!r} reaches {max(cells)} cells, and may reach {MAX_REACH}.{advice}"
        )
    return tuple(cells)


def altitudes(grid: Grid | None) -> tuple[bool, float]:
    """Whether z is known to be above sea level, and the metres in one unit of it, or NaN."""
    if grid is None:
        return False, 1.0
    if not grid.vertical and (grid.crs or grid.heights is not None):
        return True, 1.0
    is_depth = grid.vertical and grid.vertical.get("positive") == "down"
    metres = None if is_depth else conversion(grid._z_units or ("1" if grid.vertical else "m"), "m")
    return False, float(metres or math.nan)


def indices(cell, shape):
    """A cell of `nearby`, with three indices."""
    return (0, 0, cell) if len(shape) == 1 else (0, *cell)[-3:]


def is_outside(obs, shape):
    """Whether an observation lies beyond an edge of the grid."""
    position = (obs.z, obs.y, obs.x)[-len(shape) :]
    halves = half_periods(obs, shape, (1 << 31, 0, 0))[-len(shape) :]
    return any(
        math.isinf(halves[axis]) and not 0 <= position[axis] <= shape[axis] - 1
        for axis in range(len(shape))
    )


def half_periods(obs, shape, widths):
    """Half the length of each axis round which `nearby` wraps, and infinity for the others.

    A cell that is further off along such an axis is also reached by a shorter way. `widths` are
    the most cells that `nearby` gives along each axis.
    """
    deep, long, wide = math.inf, math.inf, math.inf
    levels, rows, columns = (1 << 30, 1 << 30, *shape)[-3:]
    if widths[0] > levels or widths[1] > rows or widths[2] > columns:
        for cell in nearby(obs):
            k, j, i = indices(cell, shape)
            deep = deep if 0 <= k < levels else levels / 2
            long = long if 0 <= j < rows else rows / 2
            wide = wide if 0 <= i < columns else columns / 2
    return deep, long, wide


def gaspari_cohn(r):
    """A taper that is close to a Gaussian, and reaches zero at `r = 2`."""
    if r <= 1:
        return 1 + r * r * (-5 / 3 + r * (5 / 8 + r * (1 / 2 - r / 4)))
    if r < 2:
        return 4 - 2 / (3 * r) + r * (-5 + r * (5 / 3 + r * (5 / 8 + r * (r / 12 - 1 / 2))))
    return 0.0
