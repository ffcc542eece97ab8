"""Finds the levels and the heights of a file on a mesh, by their labels."""

import re
from collections import Counter
from collections.abc import Collection, Mapping
from typing import Any, NamedTuple

import numpy as np

from stratus.client import altitudes
from stratus.client.coordinates import COLUMN_KEY, MEMBER_NAME, axes_named, is_pressure
from stratus.mesh.contents import PLACES_ATTRIBUTE, Contents
from stratus.placing.vertical import UPWARDS_KEY, upwards_of
from stratus.units import conversion

ALTITUDE = {"standard_name": "altitude", "units": "m", "positive": "up"}
LEVEL_NUMBERS = {"long_name": "level", "units": "1"}
#: The variables in which MPAS and ICON have each cell's height above sea level, and whether those
#: are the interfaces between levels.
HEIGHTS = {"zgrid": True, "z_mc": False, "z_ifc": True, "HHL": True}
#: The dimensions of MPAS's levels, which count upwards, and of ICON's in GRIB, which do not.
_LAYOUTS = {"nVertLevels": 1, "generalVerticalLayer": -1}


class FileLevels(NamedTuple):
    """The coordinate of a file's levels."""

    values: np.ndarray
    #: Its meaning, or `None` if it is the height above sea level.
    vertical: dict[str, str] | None
    #: As `Vertical.upwards`.
    upwards: int
    #: Whether the file says that these are levels, and whether it gives their coordinate.
    is_labelled: bool
    has_coordinate: bool


def levels_of(contents: Contents, cells: str) -> FileLevels | None:
    """The levels on which most of a file's fields lie. With no coordinate, they count from 0."""
    if (name := _level_dimension(contents, cells)) is None:
        return None
    numbers, upwards = np.arange(float(contents.sizes[name])), _LAYOUTS.get(name, 0)
    labels = _along(contents, name)
    measured = (it for it in labels.values() if _has_units(it) and upwards_of(it))
    label = next(measured, None) if name not in labels or not _has_units(labels[name]) else None
    label = labels.get(name) if label is None else label
    if not upwards and _is_icons(contents, label):
        upwards = -1
    if label is None:
        return FileLevels(numbers, LEVEL_NUMBERS, upwards, name in _LAYOUTS, False)
    if upwards and "positive" not in label.attrs:
        label = label.assign_attrs({UPWARDS_KEY: upwards} | label.attrs)
    is_own = label.attrs and PLACES_ATTRIBUTE in contents.attributes
    vertical = vertical_of(label.attrs) if is_own or _has_units(label) else LEVEL_NUMBERS
    is_labelled = _is_labelled(contents, name)
    if abs(np.sign(np.diff(label.values)).sum()) != len(numbers) - 1:
        if is_labelled:
            raise ValueError(f"its {label.name} must only rise or only fall")
        return FileLevels(numbers, LEVEL_NUMBERS, upwards, False, False)
    return FileLevels(label.values, vertical, upwards_of(label), is_labelled, True)


def heights_of(contents: Contents, cells: str) -> np.ndarray | None:
    """The height in metres above sea level of the middle of each level, by level and cell."""
    if (name := heights_variable(contents, cells)) is None:
        return None
    label = contents.label(name, 0)
    units = re.sub(r"(?i) +a?msl$", "", str(label.attrs.get("units", "m")))
    meaning = None if name in HEIGHTS else altitudes.other_meaning(label)
    if meaning or not (factor := conversion(units, "m")):
        raise ValueError(
            f"its {name} is labelled '{meaning or units}', and so is no height above sea level. "
            "Convert it, and set its `standard_name` to 'altitude'"
        )
    heights = contents.values(name, cells)
    heights = heights if factor == 1 else heights * factor
    if HEIGHTS.get(name):
        heights = heights[1:] + heights[:-1]
        heights /= 2
    return heights if len(heights) > 1 else None


def upwards_in(contents: Contents, cells: str) -> int:
    """1 if a file's first level is its lowest, -1 if it is its highest, and otherwise 0."""
    if name := heights_variable(contents, cells):
        column = contents.at({cells: 0}).values(name)
        return int(np.sign(np.nan_to_num(column[-1] - column[0])))
    return levels.upwards if (levels := levels_of(contents, cells)) else 0


def heights_variable(contents: Contents, cells: str) -> str | None:
    """The variable that has each cell's height. On levels of their own, that is only a field."""
    for name in (it for it in (*HEIGHTS, "height", "altitude") if it in contents):
        if len(own := contents.dimensions(name)) != 2 or cells not in own:
            continue
        (level,) = {*own} - {cells}
        if name in HEIGHTS:
            return name
        if PLACES_ATTRIBUTE in contents.attributes and level in contents:
            if contents.attributes_of(level).get("standard_name") == "model_level_number":
                return name
        elif _may_be_levels(level) and not any(map(is_pressure, _along(contents, level).values())):
            return name
    return None


def labels_of(
    contents: Contents, cells: str, level: str, fields: Collection[str], is_by_column: bool
) -> dict[str, Any]:
    """What a file says of the levels along one dimension, as the coordinates of an array on z.

    A column of its heights is among them. If the mesh's heights vary by column too, those identify
    their levels, whatever number or nominal height each has. The model's `fields` are no labels.
    """
    found = {key: it for key, it in _along(contents, level).items() if key not in fields}
    labels, name = {}, heights_variable(contents, cells)
    if name and name not in fields and (name in HEIGHTS or _is_above_sea(contents, name)):
        column, count = contents.at({cells: 0}).values(name), contents.sizes[level]
        column = (column[1:] + column[:-1]) / 2 if len(column) == count + 1 else column
        if len(column) == count:
            labels[f"column of {name}"] = "z", column, ALTITUDE | {COLUMN_KEY: 1}
        if is_by_column:
            is_theirs = level in contents.dimensions(name)
            found = {key: it for key, it in found.items() if _has_units(it) and not is_theirs}
    for key, it in found.items():
        if key == level or key != "z":
            labels["z" if key == level else key] = "z", it.values, {"original_name": key} | it.attrs
    return labels


def _is_above_sea(contents: Contents, name: str) -> bool:
    return not altitudes.other_meaning(contents.label(name, 0))


def vertical_of(attributes: Mapping[str, Any]) -> dict[str, str] | None:
    """The meaning of a vertical coordinate, or `None` if it is the height above sea level."""
    if attributes.get("standard_name") == "altitude" and attributes.get("units") == "m":
        return None
    kept = "standard_name", "long_name", "units", "positive"
    return {key: str(attributes[key]) for key in kept if key in attributes} or LEVEL_NUMBERS


def _along(contents: Contents, dimension: str) -> dict[str, Any]:
    """A dimension's own coordinate, and the other variables along it that say they are vertical."""
    names = (it for it in contents if contents.dimensions(it) == [dimension])
    return {
        name: contents.label(name)
        for name in names
        if contents.is_numeric(name)
        and (name == dimension or axes_named(contents.label(name, 0)) == ["z"])
    }


def _is_icons(contents: Contents, label: Any) -> bool:
    """Whether levels are those of ICON's model, which it counts from the top."""
    if label is not None and (_has_units(label) or UPWARDS_KEY in label.attrs):
        return False
    is_named = label is not None and label.attrs.get("long_name") == "generalized_height"
    return is_named or "clat" in contents or "uuidOfHGrid" in contents.attributes


def _has_units(label: Any) -> bool:
    return str(label.attrs.get("units", "1")) not in ("", "1", "level", "-")


def _is_labelled(contents: Contents, dimension: str) -> bool:
    labels = _along(contents, dimension).values()
    return dimension in _LAYOUTS or any(axes_named(it) == ["z"] or is_pressure(it) for it in labels)


def _level_dimension(contents: Contents, cells: str) -> str | None:
    if cells == "nCells" and PLACES_ATTRIBUTE not in contents.attributes:
        return "nVertLevels" if contents.sizes.get("nVertLevels", 0) > 1 else None
    counts, of_floats = Counter[str](), set[str]()
    for name in contents:
        own = [it for it in contents.dimensions(name) if it == cells or _may_be_levels(it)]
        is_of_mesh = name.endswith(("_bnds", "_vertices", "_connectivity"))
        is_of_mesh |= "cf_role" in contents.attributes_of(name)
        if cells in own and len(own) == 2 and not is_of_mesh:
            counts.update({*own} - {cells})
            of_floats.update(own if contents.holds_fractions(name) else ())
    # A table of integers, such as each cell's neighbours, is no field on levels.
    found = [it for it, _ in counts.most_common() if _is_labelled(contents, it)]
    found = found or [it for it, _ in counts.most_common() if it in of_floats]
    sizes = {contents.sizes[it] for it in found}
    # A dimension that is one longer than another has the interfaces between those levels.
    return next((it for it in found if contents.sizes[it] - 1 not in sizes), None)


def _may_be_levels(dimension: str) -> bool:
    of_cells = "nv", "ne", "no", "nc", "vertices", "two", "cart"
    is_other = dimension.lower().startswith(("time", "valid_time", "step", "iteration"))
    return not (is_other or dimension in of_cells or MEMBER_NAME.fullmatch(dimension))
