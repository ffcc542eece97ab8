"""ODIM_H5, versions 2.0 to 2.4: volumes, scans, sectors and RHIs.

An attribute may stand in the root, in a dataset or beside the data. The innermost one holds.
"""

import functools
from collections.abc import Callable
from dataclasses import replace
from typing import Any

import numpy as np

from stratus.radar.formats import odim_codes
from stratus.radar.formats.hdf5 import attributes, numbered, own_attributes
from stratus.radar.quantities import VELOCITY
from stratus.radar.volume import (
    LIGHT_M_S,
    MIN_NYQUIST_M_S,
    Floats,
    Moment,
    Packing,
    Sweep,
    Volume,
    instant,
    lacking_number,
    midway,
    nyquist_of_pulses_m_s,
    packed,
    signed,
)

_POLAR_OBJECTS = ("PVOL", "SCAN", "AZIM", "ELEV", "RAY")
_MAX_WAVELENGTH_M = 0.25


def read(file: Any, undetect: odim_codes.Undetect) -> Volume:
    if (kind := attributes("what", file).get("object", "PVOL")) not in _POLAR_OBJECTS:
        raise NotImplementedError(f"it holds a {kind} product, and not a radar's rays")
    datasets = numbered(file, "dataset")

    @functools.cache
    def restored(*what: tuple[str, Any]) -> Packing:
        """The packing of a quantity whose `undetect` is lost, which all its sweeps must show."""
        stored = (
            data["data"]
            for dataset in datasets.values()
            for data in numbered(dataset, "data").values()
            if attributes("what", file, dataset, data).get("quantity") == dict(what)["quantity"]
        )
        return odim_codes.restored_packing(dict(what), undetect, stored)

    sweeps: list[Sweep] = []
    for number, dataset in datasets.items():
        _add(sweeps, _sweep(file, dataset, number - 1, restored))
    where = attributes("where", file)
    # A file of one scan states the count of the volume that it belongs to.
    count = attributes("how", file).get("scan_count", 0) if kind == "PVOL" else 0
    lacking = lacking_number("dataset", [0, *datasets]) or lacking_number(
        "sweep", range(len(sweeps)), int(count)
    )
    return Volume(sweeps, [where.get(name, np.nan) for name in ("lat", "lon", "height")], lacking)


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


def _sweep(file: Any, dataset: Any, number: int, restored: Callable[..., Packing]) -> Sweep:
    parts = list(numbered(dataset, "data").values())
    what, where, how = (
        attributes(it, file, dataset, *parts[:1]) for it in ("what", "where", "how")
    )
    rays = int(where["nrays"])
    moments: dict[str, Moment] = {}
    nyquist_m_s = _nyquist_m_s(how)
    for data in parts:
        name, moment = _moment(file, dataset, data, rays, restored)
        moments.setdefault(name, moment)
        if name in VELOCITY:
            nyquist_m_s = _nyquist_m_s(how | attributes("how", data))
    start: np.datetime64 = np.datetime64("NaT", "s")
    if len(digits := f"{what.get('startdate')}{what.get('starttime')}") == 14 and digits.isdigit():
        start = instant(int(digits[:4]), *(int(digits[at : at + 2]) for at in range(4, 14, 2)))
    angles = _azimuth(where, how, rays), _elevation(where, how, rays)
    return Sweep((number,), *angles, moments, start, nyquist_m_s)


def _nyquist_m_s(how: dict[str, Any]) -> float:
    """The stated Nyquist velocity, or else the one that follows from the pulses, or NaN."""
    given = (how.get(name, 0) for name in ("NI", "wavelength", "frequency", "highprf", "lowprf"))
    stated, length, frequency_hz, *rates_hz = (
        it if isinstance(it, int | float) else 0 for it in given
    )
    if stated >= MIN_NYQUIST_M_S:
        return stated
    # Version 2.4 has the frequency. A wavelength should be in cm, but some files have metres.
    length_m = length if length < _MAX_WAVELENGTH_M else length / 100
    length_m = length_m or (LIGHT_M_S / frequency_hz if frequency_hz else 0)
    speed = float(nyquist_of_pulses_m_s(length_m, *rates_hz))
    return speed if speed >= MIN_NYQUIST_M_S else np.nan


def _moment(
    file: Any, dataset: Any, data: Any, rays: int, restored: Callable[..., Packing]
) -> tuple[str, Moment]:
    """A quantity's name and gates."""
    what, where, how = (attributes(it, file, dataset, data) for it in ("what", "where", "how"))
    stored = data["data"]
    if stored.ndim != 2 or len(stored) != rays:
        raise ValueError(f"{stored.name} has the shape {stored.shape}, but there are {rays} rays")
    first_m = where.get("rstart", 0) * _rstart_unit_m(file) + where["rscale"] / 2

    def moment(packing: Packing) -> Moment:
        if what["quantity"] in VELOCITY and stored.dtype.kind in "iu":
            packing = _in_m_s(packing, stored.dtype, how)
        return packed(stored, packing, first_m, where["rscale"])

    stated = moment(odim_codes.stated_packing(what, stored.dtype))
    if not odim_codes.is_lost(what, how, stored.dtype):
        return what["quantity"], stated
    # Only a quantity that is used needs its code.
    coding = [(key, what[key]) for key in ("quantity", "gain", "offset", "nodata") if key in what]
    return what["quantity"], replace(stated, decode=lambda: moment(restored(*coding)).decode())


def _in_m_s(packing: Packing, kind: np.dtype, how: dict[str, Any]) -> Packing:
    """IRIS's converter leaves a velocity as a share of the Nyquist velocity, from -1 to 1."""
    ends = packing.gain * np.array([np.iinfo(kind).min, np.iinfo(kind).max]) + packing.offset
    if not np.allclose(ends, (-1, 1), atol=0.05):
        return packing
    if not (nyquist_m_s := how.get("NI", 0)) > 0:
        raise NotImplementedError(
            "its velocities are shares of the Nyquist velocity, and it has no `how/NI` to give that"
        )
    return packing._replace(gain=packing.gain * nyquist_m_s, offset=packing.offset * nyquist_m_s)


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
