"""Vaisala's IRIS (Sigmet) RAW: two records of headers, then each sweep's run-length coded rays."""

import itertools
import struct
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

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

_RECORD_BYTES, _RECORD_HEADER_BYTES, _DATA_HEADER_BYTES = 6144, 12, 76
_RAW_PRODUCT = 15
#: A ray begins with the azimuth and elevation of its start and end, its count of gates, and a time.
_RAY_HEADER_WORDS, _GATE_COUNT = 6, 4
_END_OF_RAY, _DATA_RUN = 1, 0x8000
#: The data type that holds more about each ray, and its version that has the antenna's position.
_EXTENDED_HEADER, _WITH_POSITION = 0, 1

# 0 is below the thresholds. The highest number is "not scanned", but for a folded velocity's byte.
_BYTE, _WORD = (0, 255), (0, 65535)
_HALF_DB, _HUNDREDTHS = Packing(0.5, -32, _BYTE, clear=0), Packing(0.01, -327.68, _WORD, clear=0)
_SQUARED_RATIO, _RATIO = Packing(1 / 253, -1 / 253, _BYTE), Packing(1 / 65533, -1 / 65533, _WORD)
#: By data type. Where a moment is there in both sizes, the later and finer one is kept.
_TYPES = {
    1: ("DBTH", _HALF_DB),
    2: ("DBZH", _HALF_DB),
    5: ("ZDR", Packing(1 / 16, -8, (0,))),
    7: ("DBZC", _HALF_DB),
    8: ("DBTH", _HUNDREDTHS),
    9: ("DBZH", _HUNDREDTHS),
    10: ("VRADH", _HUNDREDTHS),
    11: ("WRADH", Packing(0.01, 0, _WORD)),
    12: ("ZDR", _HUNDREDTHS),
    15: ("KDP", _HUNDREDTHS),
    16: ("PHIDP", Packing(180 / 254, -180 / 254, _BYTE)),
    17: ("VRADDH", Packing(75 / 127, -128 * 75 / 127, _BYTE)),
    18: ("SQIH", _SQUARED_RATIO),
    19: ("RHOHV", _SQUARED_RATIO),
    20: ("RHOHV", _RATIO),
    21: ("DBZC", _HUNDREDTHS),
    22: ("VRADDH", _HUNDREDTHS),
    23: ("SQIH", _RATIO),
    24: ("PHIDP", Packing(360 / 65534, -360 / 65534, _WORD)),
    63: ("DBZV", _HALF_DB),
    64: ("DBZV", _HUNDREDTHS),
    73: ("DBZE", _HALF_DB),
    74: ("DBZE", _HUNDREDTHS),
}


class _Task(NamedTuple):
    """What holds for every sweep of a file."""

    type_count: int
    types: dict[int, tuple[str, Packing]]
    gates: int
    first_m: float
    length_m: float
    nyquist_m_s: float


def read(content: bytes) -> Volume:
    size, product = struct.unpack_from("<4xi16xH", content)
    if product != _RAW_PRODUCT:
        raise NotImplementedError("it holds a derived product, and not the RAW rays")
    ingest, *records = _records(content, size)
    task = _task(content, ingest)
    north, east, altitude_cm = struct.unpack_from("<2i12xi", ingest, 180)
    places = [np.array([[north, east]])]
    has_positions = struct.unpack_from("<I", ingest, 632)[0] == _WITH_POSITION
    sweeps = []
    for number, run in itertools.groupby(records, lambda it: struct.unpack_from("<2xh", it)[0]):
        stream = b"".join(record[_RECORD_HEADER_BYTES:] for record in run)
        try:
            rays = _rays(stream, task) if number else {}
        except (IndexError, ValueError) as error:
            raise ValueError(f"the rays of sweep {number} cannot be unpacked") from error
        if rays:
            sweeps.append(_sweep(number - 1, stream, rays, task))
            if has_positions and _EXTENDED_HEADER in rays:
                headers = rays[_EXTENDED_HEADER][:, _RAY_HEADER_WORDS:]
                places.append(headers[:, 14:18].copy().view("<i4"))
    degrees: Floats = np.concatenate(places) * (360 / 2**32)
    return Volume(sweeps, np.insert(degrees, 2, altitude_cm / 100, axis=1))


def _records(content: bytes, size: int) -> list[bytes]:
    """The records after the first, which states the file's size."""
    starts = range(_RECORD_BYTES, min(size, len(content) - _RECORD_BYTES + 1), _RECORD_BYTES)
    records = [content[at : at + _RECORD_BYTES] for at in starts]
    # A tool that takes sweeps out of a file may correct their count, and leave the size.
    if len(content) < size and (len(records) < 2 or records[-1][2:4] != records[0][94:96]):
        raise EOFError(f"it has {len(content):,} of its {size:,} bytes")
    return records


def _task(product: bytes, ingest: bytes) -> _Task:
    prf_hz, wavelength_100um, gates = struct.unpack_from("<i24xi12xi", product, 452)
    first_cm, length_cm, is_uneven = struct.unpack_from("<i12xiH", ingest, 1264)
    if is_uneven:
        raise NotImplementedError("its gates vary in length")
    single_m_s = prf_hz * wavelength_100um / 40_000
    # Two pulse rates, of 2:3, 3:4 or 4:5, multiply the Nyquist velocity by 2, 3 or 4.
    # Any other flag stands for one rate.
    (flag,) = struct.unpack_from("<H", ingest, 768)
    nyquist_m_s = single_m_s * (1 + flag if flag <= 3 else 1)
    types = _TYPES | {
        3: ("VRADH", Packing(nyquist_m_s / 127, -128 * nyquist_m_s / 127, (0,))),
        4: ("WRADH", Packing(single_m_s / 256, 0, (0,))),
    }
    type_count = sum(mask.bit_count() for mask in struct.unpack_from("<I4x4I", ingest, 628))
    return _Task(type_count, types, gates, first_cm / 100, length_cm / 100, nyquist_m_s)


def _rays(stream: bytes, task: _Task) -> dict[int, NDArray[np.uint16]]:
    """For each data type, the words of each ray. The types take turns, ray by ray."""
    start = task.type_count * _DATA_HEADER_BYTES
    headers = list(struct.iter_unpack("<30xh6xH36x", stream[:start]))
    rays = np.zeros((headers[0][0], len(headers), _RAY_HEADER_WORDS + task.gates), "<u2")
    if not rays.size:
        return {}
    words, at = memoryview(stream)[start:].cast("H"), 0
    kinds = [kind for _, kind in headers]
    for kind, ray in zip(itertools.cycle(kinds), rays.reshape(-1, rays.shape[-1])):
        row, filled = ray.data, 0
        while (code := words[at]) != _END_OF_RAY:
            at, count = at + 1, code & ~_DATA_RUN
            if code & _DATA_RUN:
                if filled + count <= len(row):
                    row[filled : filled + count] = words[at : at + count]
                elif kind != _EXTENDED_HEADER:
                    raise ValueError(f"a ray has more than {task.gates} gates")
                at += count
            filled += count
        at += 1
    return dict(zip(kinds, rays.swapaxes(0, 1), strict=True))


def _sweep(number: int, stream: bytes, rays: dict[int, NDArray[np.uint16]], task: _Task) -> Sweep:
    headers = np.array([words[:, :_RAY_HEADER_WORDS] for words in rays.values()])
    # A ray that is missing, of one type or of all, has no gates.
    fullest = headers[headers[..., _GATE_COUNT].argmax(axis=0), np.arange(headers.shape[1])]
    present = fullest[:, _GATE_COUNT] > 0
    angles = fullest[present, :4].T * (360 / 2**16)
    moments = {}
    for kind, words in rays.items():
        if kind in task.types and present.any():
            name, packing = task.types[kind]
            bits = struct.unpack_from(
                "<h", stream, list(rays).index(kind) * _DATA_HEADER_BYTES + 36
            )
            moments[name] = _moment(words[present], bits[0], packing, task)
    seconds, year, month, day = struct.unpack_from("<i2x3h", stream, 12)
    azimuth, elevation = midway(angles[0], angles[2]), signed(midway(angles[1], angles[3]))
    start = instant(year, month, day, 0, 0, seconds)
    return Sweep((number,), azimuth, elevation, moments, start, task.nyquist_m_s)


def _moment(words: NDArray[np.uint16], bits: int, packing: Packing, task: _Task) -> Moment:
    stored = words[:, _RAY_HEADER_WORDS:].view(f"<u{bits // 8}")[:, : task.gates]
    moment = packed(stored, packing, task.first_m, task.length_m, words[:, _GATE_COUNT])
    if packing is not _SQUARED_RATIO:
        return moment

    def decode() -> Values:
        squares = moment.decode()
        return squares._replace(measured=np.sqrt(squares.measured))

    return replace(moment, decode=decode)
