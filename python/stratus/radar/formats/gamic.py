"""GAMIC's HDF5."""

from typing import Any

import numpy as np

from stratus.radar.formats.hdf5 import attributes, numbered, own_attributes
from stratus.radar.volume import (
    Packing,
    Sweep,
    Volume,
    between,
    lacking_number,
    midway,
    packed,
    signed,
)

_NAMES = {
    "Z": "DBZH", "ZH": "DBZH", "ZV": "DBZV", "UZ": "DBTH", "UH": "DBTH", "UZH": "DBTH",
    "UV": "DBTV", "UZV": "DBTV", "V": "VRADH", "VH": "VRADH", "VV": "VRADV", "W": "WRADH",
    "WH": "WRADH", "WV": "WRADV",
}  # fmt: skip


def read(file: Any) -> Volume:
    where = attributes("where", file)
    scans = numbered(file, "scan")
    sweeps = [_sweep(scan, number) for number, scan in scans.items()]
    lacking = lacking_number("scan", scans, int(attributes("what", file).get("sets", 0)))
    return Volume(sweeps, [where.get(name, np.nan) for name in ("lat", "lon", "height")], lacking)


def _sweep(scan: Any, number: int) -> Sweep:
    how, rays = attributes("how/extended", scan) | attributes("how", scan), scan["ray_header"][:]
    length_m = how["range_step"] * how["range_samples"]
    first_m = how.get("range_start", 0) + length_m / 2
    moments, packed_m_s = {}, np.nan
    for stored in numbered(scan, "moment_").values():
        if len(stored) != len(rays):
            raise ValueError(f"{stored.name} has {len(stored)} rays, and not {len(rays)}")
        about = own_attributes(stored)
        name = about["moment"].upper()
        packing = _packing(stored.dtype, about)
        if _NAMES.get(name) == "VRADH" and packing.empty:
            packed_m_s = about["dyn_range_max"]
        moments[_NAMES.get(name, name)] = packed(stored, packing, first_m, length_m)
    return Sweep(
        (number,),
        midway(rays["azimuth_start"], rays["azimuth_stop"]),
        signed(midway(rays["elevation_start"], rays["elevation_stop"])),
        moments,
        np.datetime64(int(rays["timestamp"].min()), "us"),
        float(how.get("nyquist_velocity", packed_m_s)),
    )


def _packing(kind: np.dtype, about: dict[str, Any]) -> Packing:
    if kind.kind == "f":
        return Packing()
    return between(about["dyn_range_min"], about["dyn_range_max"], 8 * kind.itemsize)
