"""Splits one of DART's observation sequences, as text or as Fortran's binary records."""

import itertools
import re
import struct
from collections.abc import Iterator
from typing import NamedTuple

_HEADER = re.compile(
    r"\s*obs_sequence\s+obs_(?:type|kind)_definitions\s+\d+(?P<kinds>.*?)num_copies:\s*(?P<copies>\d+)"
    r"\s*num_qc:\s*(?P<qcs>\d+)\s*num_obs:\s*(?P<count>\d+)[^\n]*\n(?P<names>.*?)^\s*first:\s*(?P<first>-?\d+)",
    re.DOTALL | re.MULTILINE,
)
_NOT_ON_A_SPHERE = "its locations are not longitudes, latitudes and levels"
#: In a binary file, this follows the number of an outside operator's values.
_EXTERNAL_CODE = -123
#: The metadata of a binary record, whose layout only DART knows.
UNREAD = "(binary)"


class Header(NamedTuple):
    kinds: dict[int, str]
    #: The names of an observation's copies, and then of its quality flags.
    names: list[str]
    copies: int
    size: int
    #: The number of the earliest observation, from 1.
    first: int


class Record(NamedTuple):
    values: list[float]
    #: The number of the next observation in time.
    following: int
    #: Longitude and latitude in radians, the vertical coordinate, and its code.
    location: list[float]
    kind: int
    #: A Doppler radar's location, the beam towards east, north and up, and the Nyquist velocity.
    radar: list[float]
    #: Any other lines that the kind has.
    metadata: str
    hx: list[float]
    #: From the start of 1601.
    seconds: int
    variance: float


def split(content: bytes) -> tuple[Header, list[Record]]:
    """Raises a `ValueError` that names the observation at fault."""
    is_binary = content[4:16] == b"obs_sequence" and 0 in content[:4]
    records: list[Record] = []
    try:
        header, parsed = _binary(content) if is_binary else _text(content.decode())
    except (IndexError, UnicodeDecodeError, struct.error):
        raise ValueError("it is neither IODA nor an observation sequence") from None
    try:
        records.extend(parsed)
    except (IndexError, ValueError, struct.error) as error:
        raise ValueError(
            f"observation {len(records) + 1} is damaged or cut short ({error})"
        ) from None
    if len(records) != header.size:
        raise ValueError(f"it has {len(records)} observations, but its header says {header.size}")
    return header, records


def _numbers(*lines: str) -> list[float]:
    """Fortran's list of numbers, in which `3*1D0` is three ones."""
    words = [word.rpartition("*") for word in " ".join(lines).replace(",", " ").upper().split()]
    return [float(it.replace("D", "E")) for count, _, it in words for _ in range(int(count or 1))]


def _text(text: str) -> tuple[Header, Iterator[Record]]:
    head, *blocks = re.split(r"(?m)^ *OBS +\d+\s*$", text)
    if not (found := _HEADER.match(head)):
        raise ValueError("it is neither IODA nor an observation sequence")
    kinds = {int(number): name for number, name in re.findall(r"(\d+)\s+(\S+)", found["kinds"])}
    copies, width = int(found["copies"]), int(found["copies"]) + int(found["qcs"])
    names = ([line.strip() for line in found["names"].splitlines()] + [""] * width)[:width]
    if blocks and not re.search(r"(?i)\bloc3d\b", blocks[0]):
        raise ValueError(_NOT_ON_A_SPHERE)
    header = Header(kinds, names, copies, int(found["count"]), int(found["first"]))
    return header, (_text_record(block, width) for block in blocks)


def _text_record(block: str, width: int) -> Record:
    before, _, rest = block.partition("obdef")
    place, _, rest = rest.partition("kind")
    *values, _, following, _ = _numbers(before)
    kind, *lines, time, variance = rest.strip().splitlines()
    metadata, _, external = "\n".join(lines).partition("external_FO")
    radar: list[float] = []
    if metadata.lstrip().startswith("platform"):
        radar, metadata = _numbers(re.sub("platform|loc3d|dir3d", " ", metadata))[:-1], ""
    location, (seconds, days), (error,) = (
        _numbers(place.split(None, 1)[1]),
        _numbers(time),
        _numbers(variance),
    )
    if (len(values), len(location)) != (width, 4) or len(radar) not in (0, 8):
        raise ValueError("it has too few numbers or too many")
    when, hx = int(86400 * days + seconds), _numbers(external)[2:]
    return Record(
        values, int(following), location, int(kind), radar, metadata.strip(), hx, when, error
    )


def _binary(content: bytes) -> tuple[Header, Iterator[Record]]:
    order, parts, at = "<" if content[0] else ">", [], 0
    while at < len(content):
        (size,) = struct.unpack_from(f"{order}I", content, at)
        parts.append(content[at + 4 : at + 4 + size])
        at += size + 8

    def unpack(part: bytes, code: str) -> list:
        return [it for (it,) in struct.iter_unpack(order + code, part)]

    at = 3 + unpack(parts[2], "i")[0]
    kinds = {unpack(part[:4], "i")[0]: part[4:].decode().strip() for part in parts[3:at]}
    copies, qcs, count, _ = unpack(parts[at], "i")
    width = copies + qcs
    names = [part.decode().strip() for part in parts[at + 1 : at + 1 + width]]
    header = Header(kinds, names, copies, count, unpack(parts[at + 1 + width], "i")[0])
    parts = parts[at + 2 + width :]
    # DART may be built with reals of either size, and an observation ends with one.
    real = "f" if parts and len(parts[0 if width else -1]) == 4 else "d"
    place = struct.Struct(f"{order}3{real}i")
    if parts and len(parts[width + 1]) != place.size:
        raise ValueError(_NOT_ON_A_SPHERE)

    def record(own: list[bytes]) -> Record:
        links, location, kind, *extra, time, variance = own[width:]
        hx, radar, (seconds, days) = [], [], unpack(time, "i")
        if extra[1:] and extra[-2][4:] == struct.pack(f"{order}i", _EXTERNAL_CODE):
            hx, extra = unpack(extra[-1], real), extra[:-2]
        if len(extra) == 4 and len(extra[0]) == place.size:
            radar = [*place.unpack(extra[0]), *unpack(extra[1] + extra[2], real)]
        values, (error,) = unpack(b"".join(own[:width]), real), unpack(variance, real)
        where, number = [*place.unpack(location)], unpack(kind, "i")[0]
        return Record(
            values,
            unpack(links, "i")[1],
            where,
            number,
            radar,
            UNREAD if extra and not radar else "",
            hx,
            86400 * days + seconds,
            error,
        )

    # A kind may add any records, so an observation is found by its links, location and kind.
    sizes = [len(part) for part in parts]
    starts = [n - width for n in range(len(parts)) if sizes[n : n + 3] == [12, place.size, 4]]
    return header, (record(parts[a:b]) for a, b in itertools.pairwise([*starts, len(parts)]))
