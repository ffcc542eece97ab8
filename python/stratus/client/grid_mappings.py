"""Finds the projection of a state's fields, from the grid mappings of the CF conventions."""

import re
from collections.abc import Mapping
from numbers import Real
from typing import Any

import numpy as np

from stratus.client.coordinates import has_geographic_axes
from stratus.errors import InvalidError
from stratus.units import conversion, split_units

#: The sphere of Py-ART's own projection.
PYART_RADIUS_M = 6_370_997
#: Files use either name of a pair, and pyproj reads one for each kind of projection.
_SYNONYMS = [
    ("longitude_of_projection_origin", "longitude_of_central_meridian"),
    ("longitude_of_projection_origin", "straight_vertical_longitude_from_pole"),
    ("scale_factor_at_projection_origin", "scale_factor_at_central_meridian"),
]


def projection(source: Any, fields: Mapping[str, Any]) -> Any:
    """The projection of the fields, if they have one. Their dimensions are z, y and x already."""
    labelled = {name: field for name, field in fields.items() if hasattr(field, "coords")}
    naming = {name: field for name, field in labelled.items() if _attribute(field)}
    found: dict[str, Any] = {}
    # Reading a mapping takes milliseconds, and an ensemble has hundreds of fields.
    known: dict[str, Any] = {}
    for name, field in (naming or labelled).items():
        variables = {**getattr(source, "variables", {}), **field.coords.variables}
        if (mapping := _mapping(name, field, variables)) is None:
            continue
        if (key := repr(mapping)) not in known:
            known[key] = _crs(name, mapping)
        # Latitudes and longitudes need no projection, so one that is not named is another field's.
        is_its_own = naming or known[key].is_geographic or not has_geographic_axes(field)
        if is_its_own and known[key] not in found.values():
            found[name] = known[key]
    if len(found) > 1:
        raise InvalidError(
            f"The fields {list(found)} have different grid mappings. Interpolate them to one grid."
        )
    return next(iter(found.values()), None)


def _mapping(name: str, field: Any, variables: Mapping[Any, Any]) -> dict[str, Any] | None:
    """The attributes of a field's grid mapping, with its lengths in metres."""
    if not {"y", "x"} & {*field.dims}:
        return None
    if (chosen := _chosen(name, field, variables)) is None:
        return None
    mapping = dict(variables[chosen].attrs)
    if any(str(it.attrs.get("proj")) == "pyart_aeqd" for it in variables.values()):
        # Py-ART states a flattening that it does not compute with.
        for key in "semi_major_axis", "inverse_flattening":
            mapping.pop(key, None)
        mapping["earth_radius"] = PYART_RADIUS_M
    # CF gives a false origin in the units of the coordinates, and pyproj takes it for metres.
    stated = {axis: split_units(field[axis])[1] for axis in "yx" if axis in field.coords}
    for key, axis, other in ("false_easting", "x", "y"), ("false_northing", "y", "x"):
        metres = conversion(stated.get(axis) or stated.get(other) or "m", "m")
        if key in mapping and metres:
            mapping[key] = np.asarray(mapping[key], "f8").item() * metres
    return mapping


def _chosen(name: str, field: Any, variables: Mapping[Any, Any]) -> Any:
    """The mapping that a field names. If it names none, the only one that is no other grid's."""
    mappings = [k for k, v in variables.items() if {"crs_wkt", "grid_mapping_name"} & {*v.attrs}]
    axes = {field[axis].attrs.get("original_name", axis) for axis in "yx" if axis in field.dims}
    if attribute := _attribute(field):
        return named if (named := _named(attribute, axes)) in mappings else None
    naming = [it for it in variables.values() if _attribute(it)]
    beside = {_named(_attribute(it), axes) for it in naming if axes <= {*it.dims}}
    elsewhere = {_named(_attribute(it), {*it.dims}) for it in naming}
    free = [key for key in mappings if (key in beside if beside else key not in elsewhere)]
    if len({repr(variables[key].attrs) for key in free}) > 1:
        raise InvalidError(
            f"Field `{name}` does not say which of the grid mappings {free} is its own. Name that "
            "in its attribute `grid_mapping`."
        )
    return next(iter(free), None)


def _attribute(variable: Any) -> str:
    return str((variable.encoding | variable.attrs).get("grid_mapping", "")).strip()


def _named(attribute: str, axes: set[str]) -> str | None:
    """The mapping of these axes. CF's longer form is `osgb: x y wgs84: lat lon`."""
    if ":" not in attribute:
        return attribute
    words = re.split(r"(\S+?)\s*:", attribute)
    pairs = zip(words[1::2], words[2::2], strict=True)
    return next((key for key, listed in pairs if axes & {*listed.split()}), None)


def _crs(name: str, mapping: dict[str, Any]) -> Any:
    import pyproj

    try:
        crs = pyproj.CRS.from_cf(_for_pyproj(mapping))
        is_oblique = mapping.get("grid_mapping_name") == "oblique_mercator"
        if not is_oblique or {"crs_wkt", "spatial_ref"} & {*mapping}:
            return crs
        # CF has no such angle. In PROJ and Cartopy it is the azimuth, so that y points north.
        definition = crs.to_json_dict()
        for parameter in definition.get("source_crs", definition)["conversion"]["parameters"]:
            if parameter["name"] == "Angle from Rectified to Skew Grid":
                parameter["value"] = float(mapping["azimuth_of_central_line"])
        return pyproj.CRS.from_json_dict(definition)
    except (pyproj.exceptions.CRSError, KeyError, TypeError, ValueError) as error:
        raise InvalidError(f"Cannot read the grid mapping of `{name}`: {error}") from error


def _for_pyproj(mapping: dict[str, Any]) -> dict[str, Any]:
    """The same mapping, with nothing that pyproj would ignore in favour of a default."""
    for pair in _SYNONYMS:
        mapping = {to: mapping[of] for of, to in (pair, pair[::-1]) if of in mapping} | mapping
    parallel, origin = (
        mapping.get("standard_parallel"),
        mapping.get("latitude_of_projection_origin"),
    )
    is_cone = mapping.get("grid_mapping_name") == "lambert_conformal_conic"
    # With one parallel, pyproj puts the origin on that parallel.
    if is_cone and isinstance(parallel, Real) and origin not in (None, parallel):
        mapping["standard_parallel"] = [float(parallel)] * 2
    for key in {"semi_major_axis", "semi_minor_axis", "earth_radius"} & mapping.keys():
        # CF has them in metres. Some radar composites have all their lengths in kilometres.
        if 6300 < (length := np.asarray(mapping[key], "f8").item()) < 6400:
            mapping[key] = 1000 * length
    is_flattened = mapping.get("inverse_flattening") or "semi_minor_axis" in mapping
    if "semi_major_axis" in mapping and not is_flattened:
        mapping["earth_radius"] = mapping.pop("semi_major_axis")
        mapping.pop("inverse_flattening", None)
    return mapping
