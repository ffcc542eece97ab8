"""Reads the labels of arrays: which dimension is which axis, and what its coordinates mean."""

import functools
import re
from collections.abc import Collection, Mapping, Sequence
from typing import Any

import numpy as np

from stratus.client import altitudes
from stratus.errors import InvalidError
from stratus.grid import AXES, TOLERANCE
from stratus.units import conversion, in_units, split_units

_HEIGHTS = {"z", "height", "altitude", "alt"}
_PRESSURES = {"plev", "pressure", "air_pressure", "isobaricinhpa", "pressure_level"}
#: What else the pressure of levels is called, where its units say that it is one.
_PRESSURE_NAME = re.compile(
    r"p|prs|pres(s|sure)?s?|p_?(full|half|mid)|(p_?)?(lev|level|lvl)s?|isobaric.*"
)
LATITUDES = {"lat", "latitude", "xlat"} | {
    f"degree{s}{end}" for s in ("", "s") for end in ("_north", "_n", "n")
}
LONGITUDES = {"lon", "longitude", "xlong"} | {
    f"degree{s}{end}" for s in ("", "s") for end in ("_east", "_e", "e")
}
#: The units of a true longitude and of a rotated one.
DEGREES = ("degrees_east", "degrees")
#: The labels of a coordinate that is an axis's own, whatever the projection.
_OWN = {
    "z": {"z"},
    "y": {"y", "projection_y_coordinate", "projection_y_angular_coordinate", "grid_latitude"},
    "x": {"x", "projection_x_coordinate", "projection_x_angular_coordinate", "grid_longitude"},
}
#: The names, standard names and units that identify each axis.
_LABELS = {
    "z": _HEIGHTS | _PRESSURES | {"level", "lev", "depth", "bottom_top", "generalverticallayer"},
    "y": LATITUDES | _OWN["y"] | {"south_north"},
    "x": LONGITUDES | _OWN["x"] | {"west_east"},
}
#: The names of dimensions that are never an axis of a grid.
NO_AXIS = re.compile(r"(?i)(valid_)?times?|members?|ensemble|reali[sz]ation")
MEMBER_NAME = re.compile(r"(?i).*(member|ensemble|reali[sz]ation).*|n?_?(ens|mem)(_.*)?|number")
#: Marks a coordinate that is one column of heights or pressures, so it says only which way is up.
COLUMN_KEY = "stratus_column"
#: Whether a commit's z rises (1) or falls (-1). It is in z's encoding, or on a mesh an attribute.
DIRECTION_KEY = "stratus_direction"


def with_places(fields: Mapping[str, Any], source: Any) -> dict[str, Any]:
    """The fields, with their Dataset's other variables as coordinates if those are places."""
    places = {
        name: it.variable
        for name, it in _unused(source, fields).items()
        if (axes_named(it) if it.ndim == 1 else labels_of(it) & (LATITUDES | LONGITUDES))
    }

    def labelled(field: Any) -> Any:
        own = {k: it for k, it in places.items() if {*it.dims} <= {*field.dims}}
        return field.assign_coords(own) if own else field

    return {k: labelled(it) if hasattr(it, "coords") else it for k, it in fields.items()}


def _unused(source: Any, fields: Collection[str]) -> dict[Any, Any]:
    return {k: it for k, it in getattr(source, "data_vars", {}).items() if k not in fields}


def columns_along(level: Any, variables: Mapping[Any, Any]) -> dict[Any, Any]:
    """One column, on z, of each variable that has every cell's altitude or pressure.

    `level` is the dimension that is known to be z. Such a variable does not show which that is.
    """
    found = {}
    for name, it in variables.items():
        if it.ndim < 2 or level not in it.dims or it.dtype.kind not in "iuf":
            continue
        if altitudes.is_altitude(it) or it.attrs.get("standard_name") == "air_pressure":
            column = it.variable.isel({dim: 0 for dim in it.dims if dim != level}).values
            labels = {"original_name": name} | it.attrs | {COLUMN_KEY: 1, "axis": "Z"}
            found[f"column of {name}" if name in AXES else name] = "z", column, labels
    return found


def with_grid_axes(fields: Mapping[str, Any], source: Any, used: Collection[str]) -> dict[str, Any]:
    """The fields, with the dimensions of each DataArray identified and renamed z, y and x.

    One with levels gets the `columns_along` them, also of its Dataset's variables but those `used`.
    """
    known: dict[Any, str] = {}
    shared = functools.cache(lambda level: columns_along(level, _unused(source, used)))

    def labelled(name: str, field: Any) -> Any:
        renamed = _renamed(name, field, known)
        if "z" not in renamed.dims:
            return renamed
        level = next(dim for dim in field.dims if known.get(dim) == "z")
        columns = columns_along(level, field.coords) | shared(level)
        return renamed.assign_coords(columns) if columns else renamed

    return {k: labelled(k, it) if hasattr(it, "coords") else it for k, it in fields.items()}


def by_auxiliaries(field: Any, vertical: bool, geographic: bool) -> Any:
    """Gives axes with no coordinate the altitudes, pressures or even degrees along them."""
    found = {}
    for along in getattr(field, "coords", {}).values():
        if along.ndim != 1 or has_axis(field, axis := along.dims[0]):
            continue
        if axis == "z":
            is_place = vertical and COLUMN_KEY not in along.attrs
            is_place = is_place and (
                altitudes.is_altitude(along) or ("z" not in found and _are_pressure_levels(along))
            )
        else:
            is_place = geographic and bool(
                labels_of(along) & (LATITUDES if axis == "y" else LONGITUDES)
            )
            is_place = is_place and len(along) > 1 and _is_even(continuous(centres_of(along, None)))
        if is_place:
            found[axis] = along.assign_attrs(original_name=along.name).variable
    return field.assign_coords(found) if found else field


def _are_pressure_levels(along: Any) -> bool:
    if not (axes_named(along) == ["z"] and is_pressure(along)):
        return False
    return abs(np.sign(np.diff(centres_of(along, None))).sum()) == len(along) - 1


def is_pressure(label: Any) -> bool:
    """Whether a label's units are those of a pressure, or else its names."""
    units = split_units(label)[1]
    return bool(conversion(units, "Pa") if units else labels_of(label) & _PRESSURES)


def names_levels(label: Any) -> bool:
    """Whether a label says where levels are. Units do not: a layer's thickness is in Pa too."""
    names = labels_of(label) | {str(label.attrs.get("long_name", "")).lower()}
    is_named = is_pressure(label) and any(map(_PRESSURE_NAME.fullmatch, names))
    return is_named or axes_named(label) == ["z"]


def in_metres(field: Any, crs: Any) -> Any:
    """CF gives a geostationary y and x as angles. PROJ's are those times the satellite's height."""
    for axis in "yx" if crs else "":
        is_angle = has_axis(field, axis) and conversion(split_units(field[axis])[1] or "m", "rad")
        if is_angle and crs.is_projected and (height := _cf(crs).get("perspective_point_height")):
            metres = centres_of(field[axis], "rad") * height
            field = field.assign_coords({axis: (axis, metres, {"units": "m"})})
    return field


@functools.lru_cache(1)
def _cf(crs: Any) -> dict[str, Any]:
    return crs.to_cf()


def degrees_of(field: Any) -> list[Any]:
    """A field's latitudes and longitudes by y and x, if it has both."""
    planes = [c for c in field.coords.values() if c.dims and {*c.dims} <= {"y", "x"}]
    planes.sort(key=lambda it: -it.ndim)
    found = [[c for c in planes if labels_of(c) & it][:1] for it in (LATITUDES, LONGITUDES)]
    if not all(found):
        return []
    return [
        c.expand_dims({a: field.sizes[a] for a in "yx" if a not in c.dims}).transpose("y", "x")
        for (c,) in found
    ]


def has_geographic_axes(field: Any) -> bool:
    """Whether a field's y and x are true latitudes and longitudes."""
    return has_axis(field, "y") and has_axis(field, "x") and are_geographic(field["y"], field["x"])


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
    is_depth = any(label.startswith("depth") for label in labels_of(variable))
    return str(variable.attrs.get("positive", "down" if is_depth else "")).lower() == "down"


def names_a_place(standard_name: Any) -> bool:
    """Whether a CF standard name is that of a position in space."""
    return any(standard_name in labels - {*AXES, "level"} for labels in _LABELS.values())


def placing_variable(dataset: Any, axis: str, fields: Collection[str]) -> str | None:
    """A variable whose labels say where a Dataset's values lie along an axis of the grid."""
    places = {"z": _HEIGHTS | {"depth"}, "y": LATITUDES, "x": LONGITUDES}[axis]
    found = (name for name in dataset.variables if labels_of(dataset[name]) & places)
    return next((name for name in found if name not in fields and dataset[name].ndim), None)


def are_geographic(y: Any, x: Any) -> bool:
    is_rotated = labels_of(y) & {"grid_latitude", "rlat"}
    return bool(labels_of(y) & LATITUDES and labels_of(x) & LONGITUDES and not is_rotated)


def continuous(longitudes: np.ndarray) -> np.ndarray:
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
    return is_close(centres, even, float(step))


def _renamed(name: str, field: Any, known: dict[Any, str]) -> Any:
    """Renames a field's dimensions. `known` maps the dimensions seen so far to their axes."""
    single = [d for d, n in field.sizes.items() if n == 1 and axis_of(field, d) is None]
    field = field.squeeze([d for d in single if d in field.coords or str(d).lower() == "time"])
    # A dimension with neither a known name nor coordinates goes by its position, as in NumPy.
    axes = {
        dim: axis_of(field, dim)
        or (
            AXES[at]
            if at >= -3 and dim not in field.coords and not NO_AXIS.fullmatch(str(dim))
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
        if labels_of(along) & _OWN[axis] and not (dim in field.coords and axes_named(field[dim]))
    }
    if "z" in field.coords and not field["z"].ndim:
        field = field.assign_coords(_z=field["z"].assign_attrs(original_name="z").variable)
    field = field.drop_vars([a for a in AXES if a in field.coords and a not in axes])
    field = field.assign_coords(own) if own else field
    for dim in field.dims:
        if dim in field.coords:
            # Keep the old name, which may be the only sign that this axis is a latitude.
            field = field.assign_coords({dim: field[dim].assign_attrs(original_name=dim)})
    return field.rename({dim: axis for dim, axis in axes.items() if dim != axis})


def is_no_axis(dim: Any) -> bool:
    """Whether a dimension is named as one of times or of members."""
    return bool(NO_AXIS.fullmatch(str(dim)) or MEMBER_NAME.fullmatch(str(dim)))


def axis_of(field: Any, dim: Any) -> str | None:
    """The axis of the grid that a dimension's labels identify, or else the variables along it."""
    if dim in AXES:
        return dim
    if own := axes_named(field[dim]):
        return own[0]
    # Stations have both a latitude and a longitude along one dimension, which is then no axis.
    named = {axis for along in _auxiliaries(field, dim) for axis in axes_named(along)}
    return named.pop() if len(named) == 1 and not NO_AXIS.fullmatch(str(dim)) else None


def axes_named(coordinate: Any) -> list[str]:
    if (stated := str(coordinate.attrs.get("axis", "")).lower()) in AXES:
        return [stated]
    if "positive" in coordinate.attrs:
        return ["z"]
    return [axis for axis in AXES if labels_of(coordinate) & _LABELS[axis]]


def _auxiliaries(field: Any, dim: Any) -> list[Any]:
    others = field.coords.variables.items()
    return [field[name] for name, it in others if it.dims == (dim,) and name != dim]


def labels_of(coordinate: Any) -> set[str]:
    attributes = {"original_name": getattr(coordinate, "name", None)} | coordinate.attrs
    keys = "original_name", "standard_name", "units"
    return {str(attributes[key]).lower() for key in keys if key in attributes}


def has_axis(field: Any, axis: str) -> bool:
    return axis in getattr(field, "coords", ())


def centres_of(coordinate: Any, units: str | None) -> np.ndarray:
    return in_units(coordinate.name, coordinate, units or split_units(coordinate)[1] or "1")


def is_close(own: np.ndarray, wanted: np.ndarray, step: float, period: float | None = None) -> bool:
    apart = own - wanted if period is None else (own - wanted + period / 2) % period - period / 2
    return bool((np.abs(apart) <= TOLERANCE * abs(step)).all())


def listed(values: np.ndarray) -> str:
    return np.array2string(values, threshold=6, edgeitems=2, separator=", ")
