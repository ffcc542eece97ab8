"""DART's observation sequences as tables."""

import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd

from stratus.client.column_types import DIRECTION
from stratus.observations.obs_seq_records import UNREAD, Header, Record, split
from stratus.observations.tables import floats, is_wind, members

_MISSING = -888888.0
_EPOCH = np.datetime64("1601-01-01", "s")
#: DART's codes for a vertical coordinate.
_UNDEFINED, _SURFACE, _PRESSURE, _HEIGHT = -2, -1, 2, 3
_SIDES = {"prior": ("background", "omb"), "posterior": ("analysis", "oma")}
_STATUS = "DART quality control"
_RADAR = ("radar_longitude", "radar_latitude", "radar_altitude")
#: DART reads a radar's place and beam with this kind alone.
_DOPPLER = "DOPPLER_RADIAL_VELOCITY"
#: Its other kinds, and reflectivities. Any further kind keeps the beam that it has.
_NO_BEAM = r"(?!RADIAL_)[A-Z\d]+(_[A-Z\d]+)+|(?i:.*reflectivity.*|clear_air)"


def read(path: Path) -> pd.DataFrame:
    """The observations that the sequence links, in the order of the file."""
    header, records = split(path.read_bytes())
    records = _linked(header, records)
    if unknown := {it.kind for it in records if it.kind >= 0} - header.kinds.keys():
        raise ValueError(f"its header does not name the kind {min(unknown)}")
    longitude, latitude, level, code = np.reshape([it.location for it in records], (-1, 4)).T
    level = _or_nan(level)
    columns: dict[str, Any] = {
        "kind": [header.kinds.get(it.kind, f"IDENTITY_{-it.kind}") for it in records],
        "time": _EPOCH + np.array([it.seconds for it in records], "m8[s]"),
        "latitude": np.degrees(latitude),
        "longitude": _degrees_east(longitude),
        "height": np.where(np.isin(code, (_SURFACE, _HEIGHT)), level, np.nan),
        "pressure": np.where(code == _PRESSURE, level, np.nan),
        "variance": _or_nan(np.array([it.variance for it in records])),
        "which_vert": code.astype(int),
    }
    if not np.isin(code, (_PRESSURE, _HEIGHT)).all():
        columns["vertical"] = level
    values = np.reshape([it.values for it in records], (len(records), len(header.names)))
    columns |= _copies(header, _or_nan(values))
    if any(it.radar for it in records):
        radar = _or_nan(np.array([it.radar or [np.nan] * 8 for it in records])).T
        columns |= zip(
            _RADAR, (_degrees_east(radar[0]), np.degrees(radar[1]), radar[2]), strict=True
        )
        columns |= zip((*DIRECTION, "nyquist"), radar[4:], strict=True)
    if size := max((len(it.hx) for it in records), default=0):
        columns["hx"] = list(_or_nan(np.array([it.hx or [np.nan] * size for it in records])))
    if any(it.metadata for it in records):
        columns["metadata"] = [it.metadata for it in records]
    return pd.DataFrame(columns)


def _linked(header: Header, records: list[Record]) -> list[Record]:
    """DART deletes an observation by linking past it. Links that lead nowhere delete nothing."""
    linked, number = set(), header.first
    while 0 < number <= len(records) and number not in linked:
        linked.add(number)
        number = records[number - 1].following
    return [record for own, record in enumerate(records, 1) if own in linked or number != -1]


def _or_nan(values: np.ndarray) -> np.ndarray:
    return np.where(values == _MISSING, np.nan, values)


def _degrees_east(radians: np.ndarray) -> np.ndarray:
    return (np.degrees(radians) + 180) % 360 - 180


def _copies(header: Header, values: np.ndarray) -> dict[str, Any]:
    """The copies and the quality flags. Those that a table has no name for keep their own."""
    names = [" ".join(name.split()) for name in header.names]
    copies = dict(zip(names[: header.copies], values.T, strict=False))
    flags = dict(zip(names[header.copies :], values.T[header.copies :], strict=True))
    observed = next((name for name in copies if "observation" in name.lower()), "")
    columns: dict[str, Any] = {"value": copies.pop(observed, np.nan)}
    if _STATUS in flags:
        columns["status"] = flags.pop(_STATUS)
    if flags:
        columns["qc"] = flags.pop(next(iter(flags)))
    for side, (name, departure) in _SIDES.items():
        if (mean := copies.pop(f"{side} ensemble mean", None)) is not None:
            columns[departure] = columns["value"] - mean
        if (spread := copies.pop(f"{side} ensemble spread", None)) is not None:
            columns[f"{name}_spread"] = spread
        if each := [copies.pop(it) for it in [*copies] if it.startswith(f"{side} ensemble member")]:
            columns[name] = list(np.transpose(each))
    return copies | flags | columns


def write(frame: pd.DataFrame, path: Path) -> None:
    """Writes text, with the rows in their order and linked by time."""
    kinds = {str(kind): number for number, kind in enumerate(frame["kind"].unique(), 1)}
    for kind in [*kinds]:
        if not re.fullmatch(r"\w{1,31}", kind, re.ASCII):
            raise ValueError(f"the kind {kind!r} is not a word of up to 31 letters")
        if identity := re.fullmatch(r"IDENTITY_(\d+)", kind):
            kinds[kind] = -int(identity[1])
    copies, flags = _copies_of(frame), {"Data QC": np.nan_to_num(floats(frame, "qc"))}
    flags |= {_STATUS: floats(frame, "status")} if "status" in frame else {}
    by_time = np.r_[-1, np.argsort(frame["time"].to_numpy(), kind="stable") + 1, -1].tolist()
    links = {
        own: f"{a} {b} -1" for a, own, b in zip(by_time, by_time[1:], by_time[2:], strict=False)
    }
    named = [f"{number:12} {kind}" for kind, number in kinds.items() if number > 0]
    header = [" obs_sequence", "obs_type_definitions", f"{len(named):12}", *named]
    header += [f"  num_copies: {len(copies):12}  num_qc: {len(flags):12}"]
    header += [f"  num_obs: {len(frame):12}  max_num_obs: {len(frame):12}", *copies, *flags]
    header += [f"  first: {by_time[1]:12}  last: {by_time[-2]:12}"]
    rows = zip(_lines("\n", *(copies | flags).values()), _definitions(frame, kinds), strict=True)
    with path.open("w") as file:
        print(*header, sep="\n", file=file)
        for number, (values, definition) in enumerate(rows, 1):
            file.write(f" OBS {number:12}\n{values}\n{links[number]}\n{definition}\n")


def _copies_of(frame: pd.DataFrame) -> dict[str, np.ndarray]:
    """The copies, in the order in which DART's filter writes them."""
    copies = {"observation": floats(frame, "value")}
    for side, (_, departure) in _SIDES.items():
        if departure in frame:
            copies[f"{side} ensemble mean"] = floats(frame, "value") - floats(frame, departure)
    for side, (name, _) in _SIDES.items():
        if f"{name}_spread" in frame:
            copies[f"{side} ensemble spread"] = floats(frame, f"{name}_spread")
    each = [
        (n, side, it)
        for side, (name, _) in _SIDES.items()
        for n, it in enumerate(members(frame, name).T, 1)
    ]
    return copies | {
        f"{side} ensemble member {n:6}": it for n, side, it in sorted(each, key=lambda it: it[0])
    }


def _lines(separator: str, *columns: np.ndarray) -> list[str]:
    rows = np.nan_to_num(np.transpose(columns), nan=_MISSING).tolist()
    return [separator.join(map(repr, row)) for row in rows]


def _locations(longitude: Any, latitude: Any, level: Any, codes: Any) -> list[str]:
    places = _lines(" ", np.radians(longitude % 360), np.radians(latitude), level)
    return [f"loc3d\n{place} {int(code)}" for place, code in zip(places, codes, strict=True)]


def _definitions(frame: pd.DataFrame, kinds: dict[str, int]) -> Iterator[str]:
    height, pressure, code = (floats(frame, name) for name in ("height", "pressure", "which_vert"))
    usual = np.select([~np.isnan(height), ~np.isnan(pressure)], [_HEIGHT, _PRESSURE], _UNDEFINED)
    is_lost = ((code == _PRESSURE) & np.isnan(pressure)) | ((code == _HEIGHT) & np.isnan(height))
    code = np.where(np.isnan(code) | (is_lost & (usual != _UNDEFINED)), usual, code)
    level = np.select(
        [np.isin(code, (_SURFACE, _HEIGHT)), code == _PRESSURE],
        [height, pressure],
        floats(frame, "vertical"),
    )
    places = _locations(floats(frame, "longitude"), floats(frame, "latitude"), level, code)
    east, north, up = (np.nan_to_num(floats(frame, name)) for name in _RADAR)
    radars = _locations(east, north, up, [_HEIGHT] * len(frame))
    beams = _lines(" ", *(floats(frame, name) for name in DIRECTION))
    nyquists, variances = (_lines("", floats(frame, name)) for name in ("nyquist", "variance"))
    names = frame["kind"].astype(str)
    has_beam = (
        ~np.isnan(floats(frame, "east"))
        & ~is_wind(names)
        & ~names.isin([it for it in kinds if re.fullmatch(_NO_BEAM, it)])
    )
    has_radar = ((names == _DOPPLER) | has_beam).to_numpy()
    hx, metadata = members(frame, "hx"), list(frame.get("metadata", [""] * len(frame)))
    if UNREAD in (texts := [it if isinstance(it, str) else "" for it in metadata]):
        raise ValueError(
            f"DART needs the metadata of {names.iloc[texts.index(UNREAD)]}, which is not read from "
            "a binary sequence. Leave those rows out, or read the sequence as text"
        )
    days, seconds = np.divmod((frame["time"].to_numpy("M8[s]") - _EPOCH).astype(int), 86400)
    for n, kind in enumerate(frame["kind"]):
        lines = ["obdef", places[n], "kind", kinds[str(kind)]]
        if has_radar[n]:
            lines += ["platform", radars[n], "dir3d", beams[n], nyquists[n], n + 1]
        if texts[n]:
            lines.append(texts[n])
        if not np.isnan(hx[n]).all():
            lines += [f"external_FO{hx.shape[1]:8}{n + 1:8}", *_lines("", hx[n])]
        yield "\n".join(map(str, [*lines, f"{seconds[n]} {days[n]}", variances[n]]))
