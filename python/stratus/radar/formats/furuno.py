"""Furuno's SCN and SCNX: one sweep of 16-bit words, after a header."""

import math
import struct

import numpy as np

from stratus.radar.volume import Packing, Sweep, Volume, instant, packed

_SCNX = 10
_RAY_HEADER_WORDS = 4
_HUNDREDTHS = Packing(0.01, -327.68, (0,))
#: In the order of the header's bits that say which moments are recorded.
_MOMENTS = {
    "RATE": _HUNDREDTHS,
    "DBZH": _HUNDREDTHS,
    "VRADH": _HUNDREDTHS,
    "ZDR": _HUNDREDTHS,
    "KDP": _HUNDREDTHS,
    "PHIDP": Packing(360 / 65535, -360 * 32768 / 65535, (0,)),
    "RHOHV": Packing(2 / 65534, -2 / 65534, (0,)),
    "WRADH": Packing(0.01, -0.01, (0,)),
    "QUAL": Packing(),
}


def read(content: bytes) -> Volume:
    def at(offset: int, layout: str) -> tuple:
        return struct.unpack_from(f"<{layout}", content, offset)

    header_bytes, version = at(0, "2H")
    if version == _SCNX:
        north, east, altitude_cm, turn = at(26, "3iH")
        site = north / 1e5, east / 1e5, altitude_cm / 100
        rays, gates, length_m = at(100, "3H")
        start, (recorded,), nyquist_m_s = at(4, "H5B"), at(136, "H"), at(80, "H")[0] / 10
    else:
        hundreds_m, altitude_cm = at(28, "2H")
        north, east = _degrees(*at(16, "h2H")), _degrees(*at(22, "h2H"))
        site = north, east, 100 * hundreds_m + altitude_cm / 100
        rays, gates, length_cm, turn = at(42, "3H12xH")
        start, (recorded,), nyquist_m_s = at(62, "6H"), at(74, "H"), np.nan
        length_m = length_cm / 100
    names = [name for bit, name in enumerate(_MOMENTS) if recorded >> bit & 1]
    size = header_bytes + 2 * rays * (_RAY_HEADER_WORDS + len(names) * gates)
    if len(content) != size:
        raise ValueError(f"it has {len(content):,} bytes, and not {size:,}")
    words = np.frombuffer(content, "<u2", offset=header_bytes).reshape(rays, -1)
    stored = words[:, _RAY_HEADER_WORDS:].reshape(rays, len(names), gates)
    moments = {
        name: packed(stored[:, n], _MOMENTS[name], length_m / 2, length_m)
        for n, name in enumerate(names)
    }
    azimuth, elevation = (words[:, 1] / 100 + turn / 100) % 360, words[:, 2].astype("i2") / 100
    return Volume([Sweep((0,), azimuth, elevation, moments, instant(*start), nyquist_m_s)], site)


def _degrees(degrees: int, minutes: int, milliseconds: int) -> float:
    return math.copysign(abs(degrees) + minutes / 60 + milliseconds / 3_600_000, degrees)
