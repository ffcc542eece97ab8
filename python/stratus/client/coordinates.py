"""Reads the coordinates of labelled arrays, and aligns the arrays with a grid."""

import functools
import re
from collections.abc import Collection, Mapping, Sequence
from typing import Any

import numpy as np

from stratus.client import altitudes
from stratus.decoding import decoded
from stratus.errors import InvalidError
from stratus.grid import AXES, TOLERANCE, Grid
from stratus.units import conversion, in_units, split_units

_HEIGHTS = {"z", "height", "altitude", "alt"}
_LATITUDES = {"lat", "latitude", "xlat", "degrees_north", "degree_north"}
_LONGITUDES = {"lon", "longitude", "xlong", "degrees_east", "degree_east"}
#: The units of a true longitude and of a rotated one.
_DEGREES = ("degrees_east", "degrees")
#: The labels of a coordinate that is an axis's own, whatever the projection.
_OWN = {
    "z": {"z"},
    "y": {"y", "projection_y_coordinate", "projection_y_angular_coordinate", "grid_latitude"},
    "x": {"x", "projection_x_coordinate", "projection_x_angular_coordinate", "grid_longitude"},
}
#: The names, standard names and units that identify each axis.
_LABELS = {
    "z": _HEIGHTS | {"level", "lev", "plev", "depth", "pressure", "air_pressure", "bottom_top"},
    "y": _LATITUDES | _OWN["y"] | {"south_north"},
    "x": _LONGITUDES | _OWN["x"] | {"west_east"},
}
#: The names of dimensions that are never an axis of a grid.
_NO_AXIS = re.compile(r"(?i)(valid_)?times?|members?|ensemble|reali[sz]ation")
#: In the encoding of a commit's z: whether that rises (1) or falls (-1) along the grid.
DIRECTION_KEY = "stratus_direction"


def with_places(fields: Mapping[str, Any], source: Any) -> dict[str, Any]:
    """The fields, with their Dataset's other variables as coordinates if those are places."""
    places = {
        name: it.variable
        for name, it in getattr(source, "data_vars", {}).items()
        if name not in fields
        and (_axes_named(it) if it.ndim == 1 else _labels(it) & (_LATITUDES | _LONGITUDES))
    }
    return {
        name: field.assign_coords({k: v for k, v in places.items() if {*v.dims} <= {*field.dims}})
        if places and hasattr(field, "coords")
        else field
        for name, field in fields.items()
    }


def with_grid_axes(fields: Mapping[str, Any]) -> dict[str, Any]:
    """The fields, with the dimensions of each DataArray identified and renamed z, y and x."""
    known: dict[Any, str] = {}
    return {
        name: _renamed(name, value, known) if hasattr(value, "coords") else value
        for name, value in fields.items()
    }


def described_grid(
    fields: Mapping[str, Any], shape: Sequence[int], crs: Any, is_own: bool
) -> Grid | None:
    """The grid that the fields' coordinates describe. An axis with none counts in cells."""
    axes = AXES[-len(shape) :]
    fields = {k: _in_metres(_by_auxiliaries(v, True, crs is None), crs) for k, v in fields.items()}
    found = {a: v[a] for v in reversed(list(fields.values())) for a in axes if _has(v, a)}
    lacking = [n for axis, n in zip(axes, shape, strict=True) if axis not in {*found, "z"}]
    if crs is not None and len(shape) > 1 and max(lacking, default=1) > 1:
        found |= _projected(fields, crs)
    if not found:
        return None
    if "y" not in found or "x" not in found:
        crs = None
    elif crs is None and _are_geographic(found["y"], found["x"]):
        crs = "EPSG:4326"
    is_own_z = is_own and "z" in found and found["z"].attrs.get("axis") == "Z"
    vertical = _vertical(found.get("z"), is_own_z) if len(shape) == 3 else None
    units = Grid(shape, projection=crs, vertical=vertical).units
    centres = [_centres(found[a], units[a]) if a in found else np.arange(2.0) for a in axes]
    if crs is not None and units["x"] in _DEGREES:
        centres[-1] = _continuous(centres[-1])
    steps = [_step(found.get(a), centre) for a, centre in zip(axes, centres, strict=True)]
    levels = None
    for axis, centre, step in zip(axes, centres, steps, strict=True):
        has_levels = (
            axis == "z" and is_own_z and len(centre) > 1 and "spacing" not in found["z"].attrs
        )
        if not has_levels and _close(centre, centre[0] + step * np.arange(len(centre)), step):
            continue
        if axis == "z":
            levels = centre if vertical else _centres(found[axis], "m")
        else:
            raise InvalidError(
                f"The initial state's `{axis}` is unevenly spaced. Interpolate it to a "
                "regular grid, or drop that coordinate to count in cells."
            )
    origin = [centre[0] for centre in centres]
    # Degrees with no projection are kept as plain numbers.
    stated = {axis: split_units(it)[1] for axis, it in found.items()}
    stated = {a: it for a, it in stated.items() if it and (a == "z" or conversion(it, "m"))}
    return Grid(
        shape,
        origin=origin,
        spacing=steps,
        projection=crs,
        vertical=vertical,
        levels=levels,
        units=stated,
    )


def fitted(name: str, field: Any, grid: Grid, box: Sequence[slice], crs: Any) -> Any:
    """Reorders a DataArray to match a box of the grid. Its coordinates must be the box's."""
    has_altitudes = bool(grid.crs or grid.levels) and not grid.vertical and grid.heights is None
    field = _by_auxiliaries(field, has_altitudes, grid.units["x"] == "degrees_east")
    field = _in_metres(field, crs or grid.crs)
    centres = {a: c[side] for (a, c), side in zip(grid.coordinates().items(), box, strict=True)}
    for axis, spacing in zip(grid.axes, grid.mean_spacing, strict=True):
        if not _has(field, axis):
            continue
        if axis == "z":
            _check_direction(name, field[axis], grid)
            _check_datum(name, field[axis], grid)
        has_heights = axis == "z" and grid.levels and not grid.vertical
        is_length = has_heights and altitudes.is_altitude(field[axis])
        own, wanted = _centres(field[axis], "m" if is_length else grid.units[axis]), centres[axis]
        step = abs(np.diff(grid.levels)).min() if axis == "z" and grid.levels else spacing
        period = 360 if axis == "x" and grid.units[axis] in _DEGREES else None
        if _close(own, wanted, step, period):
            continue
        orders = [slice(None, None, -1), *(_rotations(own, wanted[0]) if period else ())]
        order = next((it for it in orders if _close(own[it], wanted, step, period)), None)
        if order is None:
            raise InvalidError(
                f"Field `{name}` has {axis} at {_listed(own)}, but the grid has it at "
                f"{_listed(wanted)}. Interpolate it to `grid.coordinates()`, or drop that "
                "coordinate to take the cells as they come."
            )
        field = field.isel({axis: order})
    if grid.crs is not None and {"y", "x"} <= set(field.dims):
        _check_corners(name, field, grid, box, crs)
    return field


def _by_auxiliaries(field: Any, altitude: bool, geographic: bool) -> Any:
    """Gives axes with no coordinate the altitudes, or even degrees, that lie along them."""
    found = {}
    for along in getattr(field, "coords", {}).values():
        if along.ndim != 1 or _has(field, axis := along.dims[0]):
            continue
        if axis == "z":
            is_place = altitude and altitudes.is_altitude(along)
        else:
            is_place = geographic and bool(
                _labels(along) & (_LATITUDES if axis == "y" else _LONGITUDES)
            )
            is_place = is_place and len(along) > 1 and _is_even(_continuous(_centres(along, None)))
        if is_place:
            found[axis] = along.assign_attrs(original_name=along.name).variable
    return field.assign_coords(found) if found else field


def _in_metres(field: Any, crs: Any) -> Any:
    """CF gives a geostationary y and x as angles. PROJ's are those times the satellite's height."""
    for axis in "yx" if crs else "":
        is_angle = _has(field, axis) and conversion(split_units(field[axis])[1] or "m", "rad")
        if is_angle and crs.is_projected and (height := _cf(crs).get("perspective_point_height")):
            metres = _centres(field[axis], "rad") * height
            field = field.assign_coords({axis: (axis, metres, {"units": "m"})})
    return field


@functools.lru_cache(1)
def _cf(crs: Any) -> dict[str, Any]:
    return crs.to_cf()


def _projected(fields: Mapping[str, Any], crs: Any) -> dict[str, Any]:
    """The y and x that follow from a projection, and from the first field that has degrees."""
    import xarray as xr

    advice = "Give it `y` and `x`, or give `grid=`. To count in cells, drop the grid mapping."
    planes = (it for it in fields.values() if {"y", "x"} <= {*getattr(it, "dims", ())})
    if (field := next((it for it in planes if _degrees(it)), None)) is None:
        raise InvalidError(f"The state has a grid mapping, but no coordinates in it. {advice}")
    found, plane = {}, Grid((1, 1), projection=crs)
    for axis, other in "yx", "xy":
        line = (it.isel({other: field.sizes[other] // 2}) for it in _degrees(field))
        at = plane.horizontal_cells(*line)[axis]
        at = np.unwrap(at, period=360) if crs.is_geographic else at
        even, step = np.linspace(at[0], at[-1], len(at), retstep=True)
        # Degrees of 32 bits are too coarse for the usual tolerance.
        if len(at) > 1 and not (abs(at - even) < abs(step) / 10).all():
            raise InvalidError(f"The state's degrees are uneven in its grid mapping. {advice}")
        found[axis] = xr.DataArray(even, dims=axis, name=axis)
    return found


def _degrees(field: Any) -> list[Any]:
    """A field's latitudes and longitudes by y and x, if it has both."""
    planes = [c for c in field.coords.values() if c.dims and {*c.dims} <= {"y", "x"}]
    planes.sort(key=lambda it: -it.ndim)
    found = [[c for c in planes if _labels(c) & it][:1] for it in (_LATITUDES, _LONGITUDES)]
    if not all(found):
        return []
    return [
        c.expand_dims({a: field.sizes[a] for a in "yx" if a not in c.dims}).transpose("y", "x")
        for (c,) in found
    ]


def has_geographic_axes(field: Any) -> bool:
    """Whether a field's y and x are true latitudes and longitudes."""
    return _has(field, "y") and _has(field, "x") and _are_geographic(field["y"], field["x"])


def periodic_label(shape: Sequence[int], periodic: Sequence[bool]) -> dict[str, str]:
    """The attribute that names a state's periodic axes, with their lengths, if it has any."""
    axes = zip(AXES[-len(shape) :], shape, periodic, strict=True)
    label = " ".join(f"{axis}={length}" for axis, length, wraps in axes if wraps)
    return {"stratus_periodic": label} if label else {}


def has_own_grid(source: Any) -> bool:
    """Whether Stratus has labelled a Dataset, so that nothing of its grid need be inferred."""
    labels = {"stratus_digest", "stratus_simulation", "stratus_periodic"}
    return not labels.isdisjoint(getattr(source, "attrs", ()))


def periodic_axes(source: Any, shape: Sequence[int]) -> list[bool]:
    """The axes that a Dataset's label says are periodic. One that has been cut no longer is."""
    label = str(getattr(source, "attrs", {}).get("stratus_periodic", "")).split()
    return [f"{axis}={n}" in label for axis, n in zip(AXES[-len(shape) :], shape, strict=True)]


def points_down(variable: Any) -> bool:
    """Whether a variable's labels say that it is a depth."""
    if not hasattr(variable, "attrs"):
        return False
    is_depth = any(label.startswith("depth") for label in _labels(variable))
    return str(variable.attrs.get("positive", "down" if is_depth else "")).lower() == "down"


def names_a_place(standard_name: Any) -> bool:
    """Whether a CF standard name is that of a position in space."""
    return any(standard_name in labels - {*AXES, "level"} for labels in _LABELS.values())


def placing_variable(dataset: Any, axis: str, fields: Collection[str]) -> str | None:
    """A variable whose labels say where a Dataset's values lie along an axis of the grid."""
    places = {"z": _HEIGHTS | {"depth"}, "y": _LATITUDES, "x": _LONGITUDES}[axis]
    found = (name for name in dataset.variables if _labels(dataset[name]) & places)
    return next((name for name in found if name not in fields and dataset[name].ndim), None)


def _are_geographic(y: Any, x: Any) -> bool:
    is_rotated = _labels(y) & {"grid_latitude", "rlat"}
    return bool(_labels(y) & _LATITUDES and _labels(x) & _LONGITUDES and not is_rotated)


def _continuous(longitudes: np.ndarray) -> np.ndarray:
    """Longitudes with no jump where a region crosses 0 or 180 degrees.

    A region that was selected from a global field has its two sides swapped: 0, 1, 358, 359.
    """
    steps = np.diff(longitudes)
    if len(steps) == 0 or (len(steps) > 1 and _is_even(longitudes)):
        return longitudes
    for start in 0, abs(steps).argmax() + 1:
        if _is_even(unwrapped := np.unwrap(np.roll(longitudes, -start), period=360)):
            return unwrapped
    return longitudes


def _is_even(centres: np.ndarray) -> bool:
    even, step = np.linspace(centres[0], centres[-1], len(centres), retstep=True)
    return _close(centres, even, float(step))


def _rotations(longitudes: np.ndarray, first: float) -> list[Any]:
    """The two orders that go round the circle from the longitude nearest to `first`."""
    start, count = abs((longitudes - first + 180) % 360 - 180).argmin(), len(longitudes)
    return [(start + sign * np.arange(count)) % count for sign in (1, -1)]


def _step(coordinate: Any, centres: np.ndarray) -> float:
    """An axis's spacing. That which Stratus recorded is exact, and is known for one cell too."""
    stated: Any = getattr(coordinate, "attrs", {}).get("spacing")
    is_number = isinstance(stated, float | int | np.number)
    if is_number and np.array_equal(centres, centres[0] + stated * np.arange(len(centres))):
        return float(stated) or 1.0
    return (centres[-1] - centres[0]) / (len(centres) - 1) if len(centres) > 1 else 1.0


def _check_direction(name: str, z: Any, grid: Grid) -> None:
    """Equal values are different levels if some are depths and the others are heights."""
    import xarray as xr

    meaning = grid.vertical or ({"positive": "up"} if grid.crs else {})
    theirs = xr.Variable((), 0, meaning | {"original_name": meaning.get("long_name")})
    for one, other, words in (z, theirs, "depths"), (theirs, z, "heights"):
        is_height = other.attrs.get("positive") == "up" or _labels(other) & _HEIGHTS - {"z"}
        if points_down(one) and is_height and not points_down(other):
            raise InvalidError(
                f"Field `{name}` has {words} for z, unlike the grid. Convert them, or leave out "
                "`grid=` to use its own."
            )


def _check_datum(name: str, z: Any, grid: Grid) -> None:
    """Equal lengths are different levels if only some count from sea level."""
    is_length = conversion(split_units(z)[1] or "m", "m")
    if grid.crs and not grid.vertical and is_length and (meaning := altitudes.other_meaning(z)):
        raise InvalidError(
            f"The z of field `{name}` is not above sea level, as the grid's is: its label is "
            f"'{meaning}'. Convert it, or leave out `grid=` to use its own. If it is above sea "
            "level, set its `standard_name` to 'altitude'."
        )


def _renamed(name: str, field: Any, known: dict[Any, str]) -> Any:
    """Renames a field's dimensions. `known` maps the dimensions seen so far to their axes."""
    single = [d for d, n in field.sizes.items() if n == 1 and axis_of(field, d) is None]
    field = field.squeeze([d for d in single if d in field.coords or str(d).lower() == "time"])
    # A dimension with neither a known name nor coordinates goes by its position, as in NumPy.
    axes = {
        dim: axis_of(field, dim)
        or (
            AXES[at]
            if at >= -3 and dim not in field.coords and not _NO_AXIS.fullmatch(str(dim))
            else ""
        )
        for at, dim in enumerate(field.dims, -field.ndim)
    }
    distinct = len(set(axes.values()) - {""}) == field.ndim
    if not distinct or any(known.setdefault(dim, axis) != axis for dim, axis in axes.items()):
        raise InvalidError(
            f"Field `{name}` has the dimensions {field.dims}. Rename them to z, y and x, "
            "and select one value of any other."
        )
    own = {
        dim: along.variable
        for dim, axis in axes.items()
        for along in _auxiliaries(field, dim)
        if _labels(along) & _OWN[axis] and not (dim in field.coords and _axes_named(field[dim]))
    }
    field = field.drop_vars([a for a in AXES if a in field.coords and a not in axes])
    field = field.assign_coords(own) if own else field
    for dim in field.dims:
        if dim in field.coords:
            # Keep the old name, which may be the only sign that this axis is a latitude.
            field = field.assign_coords({dim: field[dim].assign_attrs(original_name=dim)})
    return field.rename({dim: axis for dim, axis in axes.items() if dim != axis})


def axis_of(field: Any, dim: Any) -> str | None:
    """The axis of the grid that a dimension's labels identify, or else the variables along it."""
    if dim in AXES:
        return dim
    if own := _axes_named(field[dim]):
        return own[0]
    # Stations have both a latitude and a longitude along one dimension, which is then no axis.
    named = {axis for along in _auxiliaries(field, dim) for axis in _axes_named(along)}
    return named.pop() if len(named) == 1 and not _NO_AXIS.fullmatch(str(dim)) else None


def _axes_named(coordinate: Any) -> list[str]:
    if (stated := str(coordinate.attrs.get("axis", "")).lower()) in AXES:
        return [stated]
    if "positive" in coordinate.attrs:
        return ["z"]
    return [axis for axis in AXES if _labels(coordinate) & _LABELS[axis]]


def _auxiliaries(field: Any, dim: Any) -> list[Any]:
    others = field.coords.variables.items()
    return [field[name] for name, it in others if it.dims == (dim,) and name != dim]


def _labels(coordinate: Any) -> set[str]:
    attributes = {"original_name": getattr(coordinate, "name", None)} | coordinate.attrs
    keys = "original_name", "standard_name", "units"
    return {str(attributes[key]).lower() for key in keys if key in attributes}


def _has(field: Any, axis: str) -> bool:
    return axis in getattr(field, "coords", ())


def _vertical(z: Any, is_own: bool) -> dict[str, str] | None:
    """The CF attributes of the vertical axis, or `None` if its levels are altitudes."""
    if z is None:
        return {"long_name": "level"}
    labels = z.attrs.get("standard_name"), z.attrs.get("units")
    is_stated = is_own and labels not in ((None, None), ("altitude", "m"))
    if altitudes.is_altitude(z) and not is_stated:
        return None
    if is_own or ("spacing" in z.attrs and z.attrs.get("axis") == "Z"):
        # Stratus wrote these.
        own = {
            k: str(v) for k, v in z.attrs.items() if k not in ("axis", "spacing", "original_name")
        }
        return own or {"long_name": "level"}
    kept = "standard_name", "long_name", "units", "positive"
    return {"long_name": str(z.original_name)} | {k: str(z.attrs[k]) for k in kept if k in z.attrs}


def _centres(coordinate: Any, units: str | None) -> np.ndarray:
    return in_units(coordinate.name, coordinate, units or split_units(coordinate)[1] or "1")


def _close(own: np.ndarray, wanted: np.ndarray, step: float, period: float | None = None) -> bool:
    apart = own - wanted if period is None else (own - wanted + period / 2) % period - period / 2
    return bool((np.abs(apart) <= TOLERANCE * abs(step)).all())


def _check_corners(name: str, field: Any, grid: Grid, box: Sequence[slice], crs: Any) -> None:
    """Checks that the field's corners are in the same places as the grid's.

    With different projections, equal values of y and x are different places.
    """
    # The middle counts too, since the corners of a satellite's image lie off the Earth.
    at = {axis: np.array([0, field.sizes[axis] // 2, field.sizes[axis] - 1]) for axis in "yx"}
    corners = field.isel(at)
    rows, columns = (side.start + at[axis] for axis, side in zip("yx", box[-2:], strict=True))
    if crs is not None and _has(field, "y") and _has(field, "x"):
        own = Grid(grid.shape[-2:], origin=grid.origin[-2:], spacing=grid.spacing[-2:])
        places: Sequence[Any] = own.replace(projection=crs).latitude_longitude(rows, columns)
        if not _lie_at(places, grid, rows, columns):
            raise InvalidError(
                f"Field `{name}` lies elsewhere than the grid: its projection differs. "
                "Interpolate it to the grid, or leave out `grid=` to use its own."
            )
        if not any(it.ndim > 1 and _labels(it) & _LATITUDES for it in corners.coords.values()):
            return
    if (places := _degrees(corners)) and not _lie_at(places, grid, rows, columns):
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
    if grid.units["x"] in _DEGREES:
        period = 360 / abs(grid.spacing[-1])
        apart_x = (apart_x + period / 2) % period - period / 2
    is_near = np.hypot(cells["y"] - rows[:, None], apart_x) < 0.5
    return bool((is_near | ~np.isfinite(north + east)).all())


def _listed(values: np.ndarray) -> str:
    return np.array2string(values, threshold=6, edgeitems=2, separator=", ")
