"""How a row of an ensemble filter gets to the cells within its radius: on a grid or on a mesh.

Each way gives the trigger the same few functions, which are compiled into it.
"""

import math
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

from stratus.grid import Grid
from stratus.levels import Levels
from stratus.mesh import Mesh
from stratus.model import nearby
from stratus.model.resolved import MAX_REACH
from stratus.models import localisation


class Way(NamedTuple):
    #: `(obs, at)`: the row's vertical coordinate.
    level_of: Callable[..., Any]
    #: `(obs, state, emit, kind, level, about, anomaly, is_used)`: gives a used row to each cell
    #: within its radius, and returns whether there is such a cell.
    spread_out: Callable[..., Any]
    #: `(obs, shape)`: whether the row lies beyond an edge.
    is_outside: Callable[..., Any]
    #: `(obs, state, k)`: the state on one level of the row's column.
    on_level: Callable[..., Any]


def on_a_grid(radii: np.ndarray, grid: Grid | None, has_kinds: bool) -> Way:
    """`radii` has a row for each kind, along z, y and x."""
    steps = localisation.cell_sizes(grid) / radii
    levels = None if grid and grid.periodic[0] else Levels.of(grid)
    by_column = grid is not None and grid.heights is not None
    side, lowest, highest = localisation.patches(grid, levels)
    last_row, last_column = (side * length - 1 for length in lowest.shape[:2])
    reaches = np.array([localisation.reach("", tuple(it), grid) for it in radii])
    widths = reaches * 2 + 1

    def level_of(obs, at):
        given = obs.height if has_kinds else math.nan
        if by_column:
            return at.height if math.isnan(given) else given
        if levels is None:
            return given
        below = max(min(int(obs.z), len(levels.lowest) - 2), 0)
        gap = levels.lowest[min(below + 1, len(levels.lowest) - 1)] - levels.lowest[below]
        return levels.lowest[below] + (obs.z - below) * gap

    def upwards(obs, level, k, j, i, dz, per_height):
        """The least that the vertical distance can be, in radii."""
        if levels is None:
            return (k - obs.z) * dz
        # Heights that vary by column are not read here, which would double the halo.
        patch = (min(j, last_row) // side, min(i, last_column) // side, k) if side else (0, 0, k)
        return max(lowest[patch] - level, level - highest[patch], 0.0) * per_height

    def spread_out(obs, state, emit, kind, level, about, anomaly, is_used):
        (dz, dy, dx), per_height, has_reached = steps[kind], 1 / radii[kind, 0], False
        deep, long, wide = localisation.half_periods(obs, state.shape, widths[kind])
        for cell in nearby(obs):
            k, j, i = localisation.indices(cell, state.shape)
            across = ((j - obs.y) * dy) ** 2 + ((i - obs.x) * dx) ** 2
            if across >= 1:
                continue
            is_nearest = -long <= j - obs.y < long and -wide <= i - obs.x < wide
            if not (is_nearest and -deep <= k - obs.z < deep):
                continue
            up = upwards(obs, level, k, j, i, dz, per_height)
            if across + up**2 < 1:
                has_reached = True
                if not is_used:
                    break
                emit(
                    cell, squared=across + (0 if by_column else up**2), about=about, anomaly=anomaly
                )
        return has_reached

    sphere = localisation.sphere_radius(grid)
    if not sphere and reaches[:, 1:].max() <= MAX_REACH:
        return Way(level_of, spread_out, localisation.is_outside, _on_level_of_a_grid)
    origin, across_of = _on_a_sphere(radii, grid, sphere) if grid and sphere else _on_a_plane(steps)
    sides = zip((1, 1, *grid.shape)[-3:], (0, 0, *grid.periodic)[-3:], strict=True) if grid else ()
    halves = tuple(length / 2 if wraps else math.inf for length, wraps in sides)

    def spread_widely(obs, state, emit, kind, level, about, anomaly, is_used):
        """The same in two passes, so that in the second a block visits only its own cells."""
        here, dz, per_height = origin(obs), steps[kind, 0], 1 / radii[kind, 0]
        deep, long, wide = halves or localisation.half_periods(obs, state.shape, widths[kind])

        def measured(k, j, i):
            """The squared distance that the cell is given, and whether the row reaches it."""
            across, up = across_of(here, kind, j, i), upwards(obs, level, k, j, i, dz, per_height)
            is_nearest = -long <= j - obs.y < long and -wide <= i - obs.x < wide
            is_reached = is_nearest and -deep <= k - obs.z < deep and across + up**2 < 1
            return across + (0 if by_column else up**2), is_reached

        has_reached = measured(*_nearest_cell(obs, state.shape))[1] or any(
            measured(*localisation.indices(cell, state.shape))[1] for cell in nearby(obs)
        )
        if has_reached and is_used:
            for cell in nearby(obs):
                squared, is_reached = measured(*localisation.indices(cell, state.shape))
                if is_reached:
                    emit(cell, squared=squared, about=about, anomaly=anomaly)
        return has_reached

    return Way(level_of, spread_widely, localisation.is_outside, _on_level_of_a_grid)


def _nearest_cell(obs, shape):
    levels, rows, columns = (1, 1, *shape)[-3:]
    return _nearest(obs.z, levels), _nearest(obs.y, rows), _nearest(obs.x, columns)


def _nearest(position, length):
    return min(max(math.floor(position + 0.5), 0), length - 1)


def _on_level_of_a_grid(obs, state, k):
    # A periodic axis has positions up to its length, and any other is cut off before that.
    _, rows, columns = state.shape
    return state.interpolate(float(k), min(max(obs.y, 0.0), rows), min(max(obs.x, 0.0), columns))


def _on_a_plane(steps: np.ndarray) -> tuple[Callable[..., Any], Callable[..., Any]]:
    """A function that places a row, and one for a cell's squared distance from there, in radii."""

    def across(here, kind, j, i):
        return ((j - here[0]) * steps[kind, 1]) ** 2 + ((i - here[1]) * steps[kind, 2]) ** 2

    return lambda obs: (obs.y, obs.x), across


def _on_a_sphere(
    radii: np.ndarray, grid: Grid, sphere: float
) -> tuple[Callable[..., Any], Callable[..., Any]]:
    """The same along great circles, for a grid in degrees."""
    from stratus.mesh.sphere import rounded, unit_vectors
    from stratus.model.mesh_interface import arc

    latitudes, longitudes = (grid.coordinates()[axis] for axis in "yx")
    rings, _, ups = unit_vectors(rounded(latitudes, 0 * latitudes)).T.copy()
    cosines, sines, _ = unit_vectors(rounded(0 * longitudes, longitudes)).T.copy()
    (south, west), (rise, run) = grid.origin[-2:], grid.mean_spacing[-2:]
    per_angle, columns = sphere / radii[:, 2], len(longitudes)

    def origin(obs):
        latitude, longitude = math.radians(south + obs.y * rise), math.radians(west + obs.x * run)
        ring = math.cos(latitude)
        return ring * math.cos(longitude), ring * math.sin(longitude), math.sin(latitude)

    def across(here, kind, j, i):
        x, y = rings[j] * cosines[i % columns] - here[0], rings[j] * sines[i % columns] - here[1]
        squared, scale = float(x * x + y * y + (ups[j] - here[2]) ** 2), float(per_angle[kind])
        # No arc is shorter than its chord.
        return 1.0 if squared * scale * scale >= 1 else (arc(squared) * scale) ** 2

    return origin, across


def on_a_mesh(radii: np.ndarray, mesh: Mesh) -> Way:
    """A trigger that reads no cell's place gives a row to some cells beyond its radius too.

    `squared` has the vertical part of the distance, unless heights vary by column.
    """
    by_column, has_levels = mesh.heights is not None, len(mesh.shape) == 2
    levels, per_radius = np.array(mesh.levels or ()), 1 / radii

    def is_within(kind, across, up):
        return (across * per_radius[kind, 2]) ** 2 + (up * per_radius[kind, 0]) ** 2 < 1

    def reaches_nearest(obs, state, kind, level):
        cell, own = obs.nearest, level
        if has_levels:
            own = state[cell].height if by_column else levels[cell[0]]
        return is_within(kind, obs.distance(cell), own - level)

    def spread_out(obs, state, emit, kind, level, about, anomaly, is_used):
        # With the same levels everywhere, no cell is nearer. Storage format 11 has only a corner.
        if not by_column and state.interpolate(obs)._geometry.at_nearest:
            has_reached = reaches_nearest(obs, state, kind, level)
        else:
            has_reached = reaches_nearest(obs, state, kind, level) or any(
                is_within(kind, across, up) for _, across, up in obs.candidates()
            )
        if has_reached and is_used:
            x, y, z, _ = obs.place
            placed = np.array([about[0], about[1], about[2], about[3], x, y, z])
            for cell, across, up in obs.candidates():
                if is_within(kind, across, up):
                    squared = 0.0 if by_column else (up * per_radius[kind, 0]) ** 2
                    emit(cell, squared=squared, about=placed, anomaly=anomaly)
        return has_reached

    return Way(
        level_of=lambda obs, at: obs.place[3] if has_levels else obs.height,
        spread_out=spread_out if has_levels else _without_level(spread_out),
        is_outside=lambda obs, shape: has_levels and not 0 <= obs.z <= shape[0] - 1,
        on_level=lambda obs, state, k: state.interpolate(obs, z=k),
    )


def _without_level(spread_out: Callable[..., Any]) -> Callable[..., Any]:
    """On a mesh with no levels, a row's height is only for its operator, and may be missing."""

    def on_the_plane(obs, state, emit, kind, level, about, anomaly, is_used):
        return spread_out(obs, state, emit, kind, 0.0, about, anomaly, is_used)

    return on_the_plane
