"""Puts an array in the order of a grid's rows and columns, and checks that it lies there."""

import json
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np

from stratus.client.coordinates import (
    DEGREES,
    LATITUDES,
    by_auxiliaries,
    centres_of,
    degrees_of,
    has_axis,
    in_metres,
    is_close,
    labels_of,
    listed,
)
from stratus.decoding import decoded
from stratus.errors import InvalidError
from stratus.grid import Grid
from stratus.mesh import sphere

#: The attribute of a simulation whose grid has no projection, though its first state had degrees.
PLACES = "stratus_places"
#: What float32 does to a longitude, as a chord of the unit sphere.
_ROUNDING = 1e-6


def fitted(name: str, field: Any, grid: Grid, box: Sequence[slice] | None, crs: Any) -> Any:
    """Reorders a DataArray along y and x to match a box. Its coordinates must be the box's."""
    box = box or [slice(0, length) for length in grid.shape]
    # A profile or a section holds for every row or column, whichever it was taken from.
    field = field.drop_vars([it for it in "yx" if has_axis(field, it) and it not in field.dims])
    field = by_auxiliaries(field, False, grid.units["x"] == "degrees_east")
    field = in_metres(field, crs or grid.crs)
    centres = {a: c[side] for (a, c), side in zip(grid.coordinates().items(), box, strict=True)}
    for axis, step in zip(grid.axes, grid.mean_spacing, strict=True):
        if axis == "z" or not has_axis(field, axis):
            continue
        own, wanted = centres_of(field[axis], grid.units[axis]), centres[axis]
        period = 360 if axis == "x" and grid.units[axis] in DEGREES else None
        if is_close(own, wanted, step, period):
            continue
        orders = [slice(None, None, -1), *(_rotations(own, wanted[0]) if period else ())]
        order = next((it for it in orders if is_close(own[it], wanted, step, period)), None)
        if order is None:
            raise InvalidError(
                f"Field `{name}` has {axis} at {listed(own)}, but the grid has it at "
                f"{listed(wanted)}. Interpolate it to `grid.coordinates()`, or drop that "
                "coordinate to take the cells as they come."
            )
        field = field.isel({axis: order})
    if grid.crs is not None and {"y", "x"} <= set(field.dims):
        _check_corners(name, field, grid, box, crs)
    return field


def check_projection(name: str, crs: Any, grid: Grid) -> None:
    """Raises if the grid's y and x are other places in this projection than in its own."""
    rows, columns = map(_sample, grid.shape[-2:])
    own = Grid(grid.shape[-2:], origin=grid.origin[-2:], spacing=grid.spacing[-2:], projection=crs)
    if not _lie_at(own.latitude_longitude(rows, columns), grid, rows, columns):
        raise InvalidError(
            f"Field `{name}` lies elsewhere than the grid: its projection differs. "
            "Interpolate it to the grid, or leave out `grid=` to use its own."
        )


def sampled_places(fields: Iterable[Any], source: Any, shape: Sequence[int]) -> str | None:
    """The degrees of nine cells of the first field that has any, with the size of those cells.

    A commit has no degrees, but has this as an attribute.
    """
    lengths = list(shape[-2:])
    planes = (it for it in fields if {"y", "x"} <= {*getattr(it, "dims", ())} and degrees_of(it))
    if (field := next(planes, None)) is None:
        stated = getattr(source, "attrs", {}).get(PLACES)
        return stated if stated and json.loads(stated)["shape"] == lengths else None
    rows, columns = map(_sample, lengths)
    degrees = _degrees_at(field, rows, columns)
    beside = (
        _degrees_at(field, abs(rows - 1) % lengths[0], columns),
        _degrees_at(field, rows, abs(columns - 1) % lengths[1]),
    )
    # At a pole, a row's cells are all in one place.
    sizes = np.fmax(*(_chords(degrees, it) for it in beside))
    return json.dumps({"shape": lengths, "degrees": degrees.tolist(), "sizes": sizes.tolist()})


def check_places(name: str, field: Any, places: str, box: Sequence[slice] | None) -> None:
    """Raises if a field's degrees are half a cell or more from those of `sampled_places`."""
    if not ({"y", "x"} <= {*field.dims} and (labels := degrees_of(field))):
        return
    kept = json.loads(places)
    starts = [side.start for side in box[-2:]] if box else [0, 0]
    at = [_sample(length) - start for length, start in zip(kept["shape"], starts, strict=True)]
    rows, columns = ((it >= 0) & (it < field.sizes[a]) for a, it in zip("yx", at, strict=True))
    wanted, sizes = (np.array(kept[key])[rows][:, columns] for key in ("degrees", "sizes"))
    own = _degrees_at(field, at[0][rows], at[1][columns]) if sizes.size else wanted
    if (is_off := _chords(own, wanted) > np.maximum(sizes / 2, _ROUNDING)).any():
        here, there = ("{:.4f} N, {:.4f} E".format(*it[is_off][0]) for it in (own, wanted))
        raise InvalidError(
            f"Field `{name}` lies elsewhere than the simulation: its `{labels[0].name}` and "
            f"`{labels[1].name}` put a cell at {here}, which the initial state had at {there}. "
            "Interpolate it, or drop those coordinates to take the cells as they come."
        )


def check_same_places(one: str | None, other: str | None) -> None:
    """Raises if two grids with no projection are known to lie apart."""
    if one and other:
        own, kept = json.loads(one), json.loads(other)
        apart = _chords(np.array(own["degrees"]), np.array(kept["degrees"]))
        if (apart > np.maximum(np.array(kept["sizes"]) / 2, _ROUNDING)).any():
            raise InvalidError("Their initial states had other latitudes and longitudes.")


def _sample(length: int) -> np.ndarray:
    """The ends of an axis, and its middle, since a satellite's corners lie off the Earth."""
    return np.array([0, length // 2, length - 1])


def _degrees_at(field: Any, rows: np.ndarray, columns: np.ndarray) -> np.ndarray:
    """The latitude and the longitude, last, in these rows and columns."""
    labels = degrees_of(field.isel(y=rows, x=columns))
    found = np.stack([np.ma.filled(decoded("place", it).astype("f8"), np.nan) for it in labels], -1)
    return np.where(abs(found[..., :1]) <= 90.001, found, np.nan)


def _chords(one: np.ndarray, other: np.ndarray) -> np.ndarray:
    a, b = (sphere.unit_vectors(np.ascontiguousarray(it).reshape(-1, 2)) for it in (one, other))
    return np.linalg.norm(a - b, axis=1).reshape(one.shape[:-1])


def _rotations(longitudes: np.ndarray, first: float) -> list[Any]:
    """The two orders that go round the circle from the longitude nearest to `first`."""
    start, count = abs((longitudes - first + 180) % 360 - 180).argmin(), len(longitudes)
    return [(start + sign * np.arange(count)) % count for sign in (1, -1)]


def _check_corners(name: str, field: Any, grid: Grid, box: Sequence[slice], crs: Any) -> None:
    """Checks that the field's corners are in the same places as the grid's.

    With different projections, equal values of y and x are different places.
    """
    at = {axis: _sample(field.sizes[axis]) for axis in "yx"}
    corners = field.isel(at)
    rows, columns = (side.start + at[axis] for axis, side in zip("yx", box[-2:], strict=True))
    if crs is not None and has_axis(field, "y") and has_axis(field, "x"):
        check_projection(name, crs, grid)
        if not any(it.ndim > 1 and labels_of(it) & LATITUDES for it in corners.coords.values()):
            return
    if (places := degrees_of(corners)) and not _lie_at(places, grid, rows, columns):
        raise InvalidError(
            f"Field `{name}` lies elsewhere than the grid, by its `{places[0].name}` and "
            f"`{places[1].name}`. Interpolate it to the grid, correct its grid mapping, or drop "
            "those coordinates."
        )


def _lie_at(places: Sequence[Any], grid: Grid, rows: np.ndarray, columns: np.ndarray) -> bool:
    """Whether these latitudes and longitudes, but for missing ones, are those of these cells."""
    north, east = (np.ma.filled(decoded("place", it).astype("f8"), np.nan) for it in places)
    cells = grid.horizontal_cells(north, east)
    apart_x = cells["x"] - columns
    if grid.units["x"] in DEGREES:
        period = 360 / abs(grid.spacing[-1])
        apart_x = (apart_x + period / 2) % period - period / 2
    is_near = np.hypot(cells["y"] - rows[:, None], apart_x) < 0.5
    return bool((is_near | ~np.isfinite(north + east)).all())
