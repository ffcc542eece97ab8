"""ODIM_H5, versions 2.0 to 2.4: volumes, scans, sectors and RHIs.

An attribute may stand in the root, in a dataset or beside the data. The innermost one holds.
"""

from dataclasses import replace
from functools import partial
from typing import Any

import numpy as np

from stratus.radar.formats.hdf5 import attributes, numbered, own_attributes
from stratus.radar.quantities import REFLECTIVITY
from stratus.radar.volume import (
    Floats,
    Moment,
    Packing,
    Sweep,
    Values,
    Volume,
    instant,
    midway,
    packed,
    signed,
)

_POLAR_OBJECTS = ("PVOL", "SCAN", "AZIM", "ELEV", "RAY")
#: The gains and offsets of NEXRAD's reflectivity and velocities, whose code 1 is "range folded".
_NEXRAD_PACKINGS = ((0.5, -33), (0.5, -64.5), (1, -129))
#: The reflectivities as which xradar shows IRIS's code for no data, in one byte and in two.
_IRIS_EMPTY_DBZ = (-32, -327.68)


def read(file: Any) -> Volume:
    if (kind := attributes("what", file).get("object", "PVOL")) not in _POLAR_OBJECTS:
        raise NotImplementedError(f"it holds a {kind} product, and not a radar's rays")
    sweeps: list[Sweep] = []
    for number, dataset in numbered(file, "dataset").items():
        _add(sweeps, _sweep(file, dataset, number - 1))
    where = attributes("where", file)
    return Volume(sweeps, [where.get(name, np.nan) for name in ("lat", "lon", "height")])


def _add(sweeps: list[Sweep], new: Sweep) -> None:
    """Joins the datasets that hold different quantities of the same rays."""
    for at, old in enumerate(sweeps):
        if (
            old.start == new.start
            and np.array_equal((old.azimuth, old.elevation), (new.azimuth, new.elevation))
            and old.moments.keys().isdisjoint(new.moments)
        ):
            sweeps[at] = replace(
                old,
                numbers=old.numbers + new.numbers,
                moments=old.moments | new.moments,
                nyquist_m_s=np.fmax(old.nyquist_m_s, new.nyquist_m_s),
            )
            return
    sweeps.append(new)


def _sweep(file: Any, dataset: Any, number: int) -> Sweep:
    parts = list(numbered(dataset, "data").values())
    what, where, how = (
        attributes(it, file, dataset, *parts[:1]) for it in ("what", "where", "how")
    )
    rays = int(where["nrays"])
    moments: dict[str, Moment] = {}
    for data in parts:
        moments.setdefault(*_moment(file, dataset, data, rays))
    start: np.datetime64 = np.datetime64("NaT", "s")
    if len(digits := f"{what.get('startdate')}{what.get('starttime')}") == 14 and digits.isdigit():
        start = instant(int(digits[:4]), *(int(digits[at : at + 2]) for at in range(4, 14, 2)))
    angles = _azimuth(where, how, rays), _elevation(where, how, rays)
    return Sweep((number,), *angles, moments, start, how.get("NI", np.nan))


def _moment(file: Any, dataset: Any, data: Any, rays: int) -> tuple[str, Moment]:
    what, where = (attributes(name, file, dataset, data) for name in ("what", "where"))
    stored = data["data"]
    if stored.ndim != 2 or len(stored) != rays:
        raise ValueError(f"{stored.name} has the shape {stored.shape}, but there are {rays} rays")
    empty = [what[code] for code in ("nodata", "undetect") if code in what]
    packing = Packing(what.get("gain", 1), what.get("offset", 0), tuple(empty))
    # xradar writes the type's largest number for `undetect`, and leaves the source's codes.
    is_converted = attributes("how", file).get("_modification_program") == "xradar"
    has_lost_codes = is_converted and what.get("undetect") == np.ma.minimum_fill_value(stored.dtype)
    if stored.dtype.kind == "u" and (has_lost_codes or "undetect" not in what):
        packing = packing._replace(empty=(*empty, 0))
        if has_lost_codes and packing[:2] in _NEXRAD_PACKINGS:
            packing = packing._replace(empty=(*empty, 0, 1), folded=1)
    first_m = where.get("rstart", 0) * _rstart_unit_m(file) + where["rscale"] / 2
    moment = packed(stored, packing, first_m, where["rscale"])
    if has_lost_codes and stored.dtype.kind == "f" and what["quantity"] in REFLECTIVITY:
        moment = replace(moment, decode=partial(_without_unpacked_codes, moment))
    return what["quantity"], moment


def _without_unpacked_codes(reflectivity: Moment) -> Values:
    """Refuses floats that are mostly a code, since the velocity's codes could not be told."""
    values = reflectivity.decode()
    dbz, counts = np.unique(values.measured[np.isfinite(values.measured)], return_counts=True)
    if len(dbz) and np.isclose(commonest := dbz[counts.argmax()], _IRIS_EMPTY_DBZ).any():
        raise NotImplementedError(
            f"xradar wrote its empty gates as measurements of {commonest:g} dBZ. Give the path of "
            "the file that it was made from"
        )
    return values


def _rstart_unit_m(file: Any) -> int:
    """`rstart` is in km before version 2.4."""
    version = own_attributes(file).get("Conventions") or attributes("what", file).get("version")
    return 1 if "2.4" <= str(version)[-3:].replace("_", ".") <= "9.9" else 1000


def _azimuth(where: dict[str, Any], how: dict[str, Any], rays: int) -> Floats:
    if (angles := _recorded(how, "az", rays)) is not None:
        return angles
    if (fixed := where.get("az_angle", where.get("azangle"))) is not None:
        return np.full(rays, float(fixed))
    centres = (np.arange(rays) + 0.5) / rays
    span = (where.get("stopaz", 0) - where.get("startaz", 0)) % 360
    # Some whole circles state where the antenna began and ended. Their rows still start at north.
    if 0 < span * (rays + 2) / rays < 360:
        return (where["startaz"] + span * centres) % 360
    return (how.get("astart", 0) + 360 * centres) % 360


def _elevation(where: dict[str, Any], how: dict[str, Any], rays: int) -> Floats:
    if (angles := _recorded({"elangles": where.get("angles")} | how, "el", rays)) is not None:
        return signed(angles)
    return np.full(rays, float(where["elangle"]))


def _recorded(how: dict[str, Any], axis: str, rays: int) -> Floats | None:
    """The angle of each ray on one axis, if the file has any of the ways to record it."""
    start, stop, centre = (
        _each_ray(how.get(name), rays)
        for name in (f"start{axis}A", f"stop{axis}A", f"{axis}angles")
    )
    if start is not None and stop is not None:
        return midway(start, stop)
    if start is not None and centre is None:
        return (start + np.median(signed(np.diff(start))) / 2) % 360
    return centre


def _each_ray(value: Any, rays: int) -> Floats | None:
    """Reads an array, or version 2.0's text: angles or `start:stop` pairs, between commas."""
    if isinstance(value, str):
        pairs = [ray.split(":") for ray in value.split(",") if ray.strip()]
        value = midway([float(pair[0]) for pair in pairs], [float(pair[-1]) for pair in pairs])
    return np.ravel(value).astype("f8") if value is not None and np.size(value) == rays else None
