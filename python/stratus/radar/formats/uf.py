"""The Universal Format: a record of 16-bit words for each ray. Its positions count words from 1."""

import itertools
import re
import struct
from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from stratus.radar.formats.rays import Layout, Ray, volume_of
from stratus.radar.volume import Packing, Volume, instant, lacking_number

#: Fortran may have put each record between two byte counts. The third word of a record is a small
#: number, so it tells the byte order.
SIGNATURE = rb"(|..|....)UF..(?:(\x00.)|.\x00)"
_NAMES = {
    "CZ": "DBZH", "DZ": "DBZ", "DB": "DBZ", "ZT": "DBTH", "VE": "VRADDH", "VR": "VRADH",
    "SW": "WRADH", "ZD": "ZDR", "RH": "RHOHV", "PH": "PHIDP", "KD": "KDP",
}  # fmt: skip
#: The facility that Py-ART names. It writes the range of the first gate's near edge.
_PYART = b"XXXXXXXX"
#: Two modes of a sweep. That of a PPI may be a sector or a circle.
_RHI, _SURVEILLANCE = 3, 8
_JITTER_DEGREES = 5


def read(content: bytes) -> Volume:
    rays: list[Ray] = []
    modes, is_whole = dict[int, int](), True
    for record, order in _records(content):
        ray = _ray(record, order)
        data_header, part, modes[ray.sweep] = struct.unpack_from(f"{order}8xH6xh50xh", record)
        is_whole = part >= struct.unpack_from(f"{order}h", record, 2 * data_header)[0] or not part
        if part > 1 and rays and rays[-1][:3] == ray[:3]:
            rays[-1].layouts.update(ray.layouts)
            rays[-1].stored.update(ray.stored)
        else:
            rays.append(ray)
    lacking = _lacking(rays, modes) if is_whole else "a record of its last ray"
    return replace(volume_of(rays), lacking=lacking, is_open_ended=True)


def _lacking(rays: list[Ray], modes: dict[int, int]) -> str | None:
    """UF does not mark its end, but a last sweep that stops sooner than all others shows a cut."""
    if gap := lacking_number("sweep", [it + 1 for it in modes]):
        return gap
    last, turns = rays[-1].sweep, []
    for sweep, run in itertools.groupby(rays, lambda it: it.sweep):
        if modes[sweep] == modes[last]:
            angles = [it.elevation if modes[sweep] == _RHI else it.azimuth for it in run]
            turn = np.ptp(np.unwrap(angles, period=360))
            turns.append(min(turn * len(angles) / max(len(angles) - 1, 1), 360))
    due = min(turns[:-1], default=360 if modes[last] == _SURVEILLANCE and turns[-1] else 0)
    # Sectors and RHIs of one volume differ more than circles do.
    if turns[-1] < (due - _JITTER_DEGREES if due > 360 - _JITTER_DEGREES else 0.8 * due - 1):
        return f"{due - turns[-1]:.0f} degrees of its last sweep"
    return None


def _records(content: bytes) -> Iterator[tuple[memoryview, str]]:
    start = re.match(SIGNATURE, content, re.S)
    assert start
    rest, frame, order = memoryview(content), len(start[1]), ">" if start[2] else "<"
    while rest:
        mark, words = struct.unpack_from(f"{order}2sH", rest, frame)
        end = frame + 2 * words
        if mark != b"UF" or end > len(rest):
            raise ValueError(f"there is no whole record at byte {len(content) - len(rest):,}")
        yield rest[frame:end], order
        rest = rest[end + frame :]


def _ray(record: memoryview, order: str) -> Ray:
    def at(position: int, layout: str) -> tuple:
        return struct.unpack_from(order + layout, record, 2 * (position - 1))

    data_header, sweep = at(5, "H8xh")
    latitude, longitude = (
        degrees + minutes / 60 + seconds / 64 / 3600
        for degrees, minutes, seconds in (at(19, "3h"), at(22, "3h"))
    )
    altitude, year, *time = at(25, "7h")
    year += 0 if year > 1900 else 1900 if year >= 70 else 2000
    azimuth, elevation = (angle / 64 for angle in at(33, "2h"))
    facility, missing = at(41, "8sh")
    nyquist_m_s, layouts, stored = np.nan, {}, {}
    for field in range(at(data_header + 2, "h")[0]):
        label, header = at(data_header + 3 + 2 * field, "2sH")
        data, scale, first_km, adjustment_m, length_m, gates = at(header, "H4hH")
        first_m = 1000 * first_km + adjustment_m
        # The format gives the centre of the first gate, but no gate is centred on the antenna.
        if facility == _PYART or not first_m:
            first_m += length_m / 2
        name = _NAMES.get(label.decode(), label.decode())
        name = label.decode() if name in layouts else name
        layouts[name] = Layout(
            Packing(1 / scale, 0, (missing,), is_masked_by_xradar=True), first_m, length_m
        )
        stored[name] = np.frombuffer(record, f"{order}i2", gates, 2 * (data - 1))
        if label.startswith(b"V") and data > header + 19:
            nyquist_m_s = at(header + 19, "h")[0] / scale
    # `VE` is the unfolded velocity beside `VR`. Alone, it is also Radx's name for the measured one.
    if "VRADDH" in layouts and "VRADH" not in layouts:
        layouts["VRADH"], stored["VRADH"] = layouts.pop("VRADDH"), stored.pop("VRADDH")
    position = latitude, longitude, altitude
    return Ray(
        sweep - 1,
        azimuth % 360,
        elevation,
        instant(year, *time),
        position,
        nyquist_m_s,
        layouts,
        stored,
    )
