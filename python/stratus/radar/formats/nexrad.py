"""NEXRAD Level II, with rays in message 31 or, before 2008, in message 1. TDWR uses it too."""

import bz2
import struct
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from stratus.radar.formats.rays import Layout, Ray, volume_of
from stratus.radar.volume import Packing, Volume, lacking_number

_VOLUME_HEADER_BYTES, _LINK_HEADER_BYTES, _HEADERS_BYTES = 24, 12, 28
#: Every message but 29 and 31 is padded to this size.
_FRAME_BYTES = 2432
#: 0 is "below threshold", and 1 is "range folded".
CODES = Packing(empty=(0, 1), folded=1, clear=0)
#: The statuses of the first ray of an elevation, of a volume, and of a volume's last elevation.
_STARTS = (0, 3, 5)
_ELEVATION_END, _VOLUME_START, _VOLUME_END = 2, 3, 4
_NAMES = {"REF": "DBZH", "VEL": "VRADH", "SW ": "WRADH", "PHI": "PHIDP", "RHO": "RHOHV"}
_NOWHERE = (np.nan, np.nan, np.nan)
_THREADS = 8


class _Radial(NamedTuple):
    status: int
    #: It counts from 1 in each elevation.
    number: int
    #: The elevation's number. It counts from 1 in each volume.
    cut: int
    ray: Ray


def read(content: bytes) -> Volume:
    radials = list(_radials(_unpacked(memoryview(content)[_VOLUME_HEADER_BYTES:])))
    return replace(volume_of(it.ray for it in radials), lacking=_lacking(radials))


def _lacking(radials: list[_Radial]) -> str | None:
    """The first gap in the rays. A live feed sends a volume in chunks, and any may be lost."""
    if not radials or radials[0].status != _VOLUME_START:
        return "the start of its volume"
    due = 1
    for status, number, _, ray in radials:
        if number != due:
            return f"ray {due} of an elevation, which is due before {ray.time}"
        due = 1 if status in (_ELEVATION_END, _VOLUME_END) else number + 1
    if radials[-1].status != _VOLUME_END:
        return "the end of its volume"
    return lacking_number("elevation", {it.cut for it in radials})


def _unpacked(rest: memoryview) -> memoryview:
    """The messages, which newer files hold in records of bzip2."""
    if rest[4:7] != b"BZh":
        return rest
    records: list[memoryview] = []
    while rest:
        end = 4 + abs(int.from_bytes(rest[:4], signed=True))
        if end > len(rest):
            raise EOFError(f"record {len(records) + 1} lacks {end - len(rest):,} bytes")
        records.append(rest[4:end])
        rest = rest[end:]
    with ThreadPoolExecutor(_THREADS) as pool:
        return memoryview(b"".join(pool.map(bz2.decompress, records)))


def _radials(rest: memoryview) -> Iterator[_Radial]:
    sweep = -1
    while rest:
        words, kind, long_size = struct.unpack_from(">HxB8xI", rest, _LINK_HEADER_BYTES)
        size = _FRAME_BYTES
        if kind in (29, 31):
            size = _LINK_HEADER_BYTES + (long_size if words == 0xFFFF else 2 * words)
        if size > len(rest):
            raise EOFError(f"its last message lacks {size - len(rest):,} bytes")
        if kind in (1, 31):
            radial = (_message_1 if kind == 1 else _message_31)(rest[_HEADERS_BYTES:size])
            sweep += radial.status in _STARTS
            yield radial._replace(ray=radial.ray._replace(sweep=sweep))
        rest = rest[size:]


def _message_31(body: memoryview) -> _Radial:
    time_ms, day, number, azimuth = struct.unpack_from(">4xIHHf", body)
    status, cut, elevation, blocks = struct.unpack_from(">BBxf2xH", body, 21)
    position, nyquist_m_s, layouts, stored = _NOWHERE, np.nan, {}, {}
    for at in filter(None, struct.unpack_from(f">{blocks}I", body, 32)):
        label = struct.unpack_from("4s", body, at)[0].decode()
        if label == "RVOL":
            latitude, longitude, ground_m, mast_m = struct.unpack_from(">ffhH", body, at + 8)
            # Some TDWR files give thousandths of a degree.
            unit = 1000 if abs(latitude) > 90 else 1
            position = latitude / unit, longitude / unit, ground_m + mast_m
        elif label == "RRAD":
            nyquist_m_s = struct.unpack_from(">h", body, at + 16)[0] / 100
        elif label.startswith("D"):
            gates, first_m, length_m, bits, *scaling = struct.unpack_from(">Hhh5xBff", body, at + 8)
            name = _NAMES.get(label[1:], label[1:])
            if gates:
                layouts[name] = Layout(_packing(*scaling), first_m, length_m)
                stored[name] = np.frombuffer(body, f">u{bits // 8}", gates, at + 28)
    time = _time(day, time_ms)
    ray = Ray(0, azimuth, elevation, time, position, nyquist_m_s, layouts, stored)
    return _Radial(status, number, cut, ray)


def _message_1(body: memoryview) -> _Radial:
    time_ms, day, azimuth, number, status, elevation, cut = struct.unpack_from(">IH2x3HhH", body)
    # The range of the first gate, the length and the count: of reflectivity and Doppler in turn.
    geometry = struct.unpack_from(">2h4H", body, 18)
    *pointers, resolution, nyquist = struct.unpack_from(">4H16xh", body, 36)
    moments = {
        "DBZH": (_packing(2, 66), geometry[::2]),
        "VRADH": (_packing(1 if resolution == 4 else 2, 129), geometry[1::2]),
        "WRADH": (_packing(2, 129), geometry[1::2]),
    }
    layouts, stored = {}, {}
    for at, name in zip(pointers, moments, strict=True):
        packing, (first_m, length_m, gates) = moments[name]
        if at and gates:
            layouts[name] = Layout(packing, first_m, length_m)
            stored[name] = np.frombuffer(body, "u1", gates, at)
    angles = azimuth * 360 / 2**16, elevation * 360 / 2**16
    ray = Ray(0, *angles, _time(day, time_ms), _NOWHERE, nyquist / 100, layouts, stored)
    return _Radial(status, number, cut, ray)


def _packing(scale: float, zero: float) -> Packing:
    return CODES._replace(gain=1 / scale, offset=-zero / scale)


def _time(day: int, time_ms: int) -> np.datetime64:
    return np.datetime64((day - 1) * 86_400_000 + time_ms, "ms")
