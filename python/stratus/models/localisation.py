"""How far the observations of an ensemble filter reach, and with what weight."""

import math
from typing import Any

import numpy as np

from stratus.errors import ModelError
from stratus.grid import Grid
from stratus.levels import Levels
from stratus.model import nearby
from stratus.model.resolved import MAX_EMIT_REACH, MAX_REACH
from stratus.units import conversion

#: The most patches along an axis, which bounds the tables in a model.
MAX_PATCHES = 32
#: The mean radius, for a grid in degrees on an ellipsoid.
EARTH_RADIUS_M = 6371e3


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
    return tuple(map(abs, (1.0, 1.0, *grid.mean_spacing)[-3:]))


def sphere_radius(grid: Grid | None) -> float | None:
    """The radius in metres of the sphere that a grid in degrees lies on. Others have none."""
    if grid is None or grid.crs is None or not grid.crs.is_geographic:
        return None
    shape: Any = grid.crs.ellipsoid
    return EARTH_RADIUS_M if shape.inverse_flattening else shape.semi_major_metre


def _in_degrees(metres: float, grid: Grid, sphere: float) -> tuple[float, float]:
    """How far along y and x a place may be from a cell, within this distance."""
    angle, columns = math.degrees(metres / sphere), cell_sizes(grid)[2]
    nearest_pole = 90 - float(abs(grid.coordinates()["y"]).max())
    wide = 180.0
    if angle < nearest_pole:
        sines = math.sin(math.radians(angle)) / math.sin(math.radians(nearest_pole))
        wide = math.degrees(math.asin(sines))
    if not grid.periodic[-1] and columns * (grid.shape[-1] - 1) + wide > 360:
        # The first and the last column are within reach of each other, across the gap.
        wide = 360.0
    return angle, wide


def reach(name: str, radii: tuple[float, ...], grid: Grid | None) -> tuple[int, ...]:
    """The reach in cells along z, y and x of the kind `name`, which has these radii."""
    sphere = sphere_radius(grid)
    spans = (radii[0], *_in_degrees(radii[2], grid, sphere)) if grid and sphere else radii
    cells = [
        math.floor(span / size + 0.5) for span, size in zip(spans, cell_sizes(grid), strict=True)
    ]
    if grid is not None:
        if grid.crs is not None and not (cells[1] if sphere else any(cells[1:])):
            raise too_short(name, radii[2], "m" if sphere else grid.units["x"])
        if (levels := Levels.of(grid)) and not grid.periodic[0]:
            cells[0] = levels.reach(radii[0])
        sides = zip(
            cells, (1, 1, *grid.shape)[-3:], (False, False, *grid.periodic)[-3:], strict=True
        )
        cells = [count if wraps else min(count, n - 1) for count, n, wraps in sides]
    return tuple(cells)


def checked_reach(name: str, cells: tuple[int, ...], grid: Grid | None) -> tuple[int, ...]:
    """A kind's reach along the last axes, unless it is too long."""
    for count, most in zip(cells[::-1], (MAX_EMIT_REACH, MAX_EMIT_REACH, MAX_REACH), strict=False):
        if count > most:
            advice = "" if grid else " For a radius in metres, give `grid=`."
            advice += " Cells near a pole are narrow." if sphere_radius(grid) else ""
            raise ModelError(f"Kind {name!r} reaches {count} cells, and may reach {most}.{advice}")
    return cells


def too_short(name: str, radius: float, units: str | None) -> ModelError:
    """The refusal of a radius that is likely to be in other units."""
    return ModelError(
        f"Kind {name!r} has a radius of {radius:g} {units}, which is under half a cell, so most of "
        "its rows would reach no cell."
    )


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
