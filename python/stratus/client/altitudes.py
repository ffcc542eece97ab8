"""Tells an altitude from other vertical lengths, such as height above ground."""

import re
from typing import Any

from stratus.units import conversion, in_units, split_units

#: In CF, `height` counts from the surface.
_STANDARD_NAMES = {"altitude", "height_above_mean_sea_level", "height_above_sea_level"}
_NAMES = {"z", "height", "altitude", "alt"}
_SEA = re.compile(r"sea[ _-]?level|(?<![a-z])(a?msl|asl)(?![a-z])")
_OTHER_DATUM = re.compile(
    r"ground|surface|terrain|radar|instrument|origin|ellipsoid|depth|below|(?<![a-z])agl(?![a-z])"
)


def is_altitude(z: Any) -> bool:
    """Whether a coordinate's labels say that it is a length above sea level."""
    units, name = split_units(z)[1], _name(z)
    if other_meaning(z) or (units and not conversion(units, "m")):
        return False
    if "standard_name" in z.attrs or _SEA.search(_description(z)):
        return True
    # With nothing more said, these words mean what they do in a table of observations.
    return name in _NAMES and str(z.attrs.get("long_name", name)).lower() in _NAMES


def other_meaning(z: Any) -> str | None:
    """The label by which a coordinate is no altitude, if it has one."""
    if str(z.attrs.get("positive")).lower() == "down":
        return "positive down"
    if standard_name := z.attrs.get("standard_name"):
        return None if str(standard_name).lower() in _STANDARD_NAMES else str(standard_name)
    return _description(z) if _OTHER_DATUM.search(_description(z)) else None


def above_sea_level(field: Any, source: Any) -> Any:
    """Makes a field's z an altitude if it counts from `origin_altitude`, as Py-ART's does."""
    if "z" not in getattr(field, "coords", ()):
        return field
    origin = field.coords.get(
        "origin_altitude", getattr(source, "variables", {}).get("origin_altitude")
    )
    z, kind = field["z"], field["z"].attrs.get("standard_name", "projection_z_coordinate")
    is_relative = kind == "projection_z_coordinate" and not _SEA.search(_description(z))
    if origin is None or origin.size != 1 or not is_relative:
        return field
    metres = in_units("z", z, "m") + in_units("origin_altitude", origin, "m").item()
    labels = {"standard_name": "altitude", "units": "m", "positive": "up", "original_name": "z"}
    return field.assign_coords(z=("z", metres, labels))


def _name(z: Any) -> str:
    return str(z.attrs.get("original_name", getattr(z, "name", ""))).lower()


def _description(z: Any) -> str:
    return f"{_name(z)}: {z.attrs.get('long_name', '')}".lower().strip(": ")
