"""ODIM's codes for empty gates, also in files whose converter has not stated the true ones."""

from collections.abc import Collection
from dataclasses import replace
from functools import partial
from typing import Any

import numpy as np

from stratus.radar.formats import nexrad
from stratus.radar.quantities import REFLECTIVITY, VELOCITY, find
from stratus.radar.volume import Moment, Packing, Sweep, Values

#: The gains and offsets of NEXRAD's reflectivity and velocities.
_NEXRAD_PACKINGS = ((0.5, -33), (0.5, -64.5), (1, -129))
#: Beyond these, a sweep's least or greatest reflectivity is a code if this share of gates have it.
_USUAL_DBZ, _MIN_SHARE_OF_CODE = (-30, 90), 0.01
#: No echo is beyond these.
_POSSIBLE_DBZ = (-100, 130)


def packing_of(what: dict[str, Any], how: dict[str, Any], kind: np.dtype) -> tuple[Packing, bool]:
    """A quantity's packing, and whether a converter has replaced its `undetect`."""
    nodata, undetect = what.get("nodata"), what.get("undetect")
    empty = tuple(code for code in (nodata, undetect) if code is not None)
    packing = Packing(what.get("gain", 1), what.get("offset", 0), empty)
    # xradar writes the type's largest number, and wradlib the largest float.
    is_converted = how.get("_modification_program") == "xradar"
    is_lost = is_converted and undetect == np.ma.minimum_fill_value(kind)
    if undetect is not None and kind.kind in "iu":
        is_lost |= not np.iinfo(kind).min <= undetect <= np.iinfo(kind).max
    if undetect is not None and not is_lost:
        return packing._replace(clear=None if undetect == nodata else undetect), False
    if kind.kind != "u":
        return packing, is_lost
    if is_lost and packing[:2] in _NEXRAD_PACKINGS:
        return Packing(*packing[:2], (*empty, *nexrad.CODES.empty), *nexrad.CODES[3:]), False
    # Converters keep `nodata`, so a 0 beside it was the source's `undetect`.
    return packing._replace(empty=(*empty, 0), clear=0 if is_lost and nodata else None), is_lost


def checked(sweep: Sweep, unsure: Collection[str]) -> Sweep:
    """The sweep, whose `unsure` moments are refused if they show a code as a measurement."""
    moments, reflectivity = dict(sweep.moments), find(sweep, None, REFLECTIVITY)
    for name in unsure:
        moment = sweep.moments[name]
        if name in REFLECTIVITY:
            moments[name] = replace(moment, decode=partial(_reflectivities, moment))
        elif name in VELOCITY and reflectivity:
            decode = partial(_velocities, moment, sweep.moments[reflectivity])
            moments[name] = replace(moment, decode=decode)
    return replace(sweep, moments=moments)


def _reflectivities(moment: Moment) -> Values:
    values = moment.decode()
    dbz, counts = np.unique(values.measured[np.isfinite(values.measured)], return_counts=True)
    # A code that is known already, and is commoner, is taken to be the one that was lost.
    least = max(_MIN_SHARE_OF_CODE * counts.sum(), values.clear.sum())
    for at in (0, -1) if len(dbz) else ():
        low, high = _USUAL_DBZ if counts[at] > least else _POSSIBLE_DBZ
        if not low < dbz[at] < high:
            raise _refusal(f"{dbz[at]:g} dBZ")
    return values


def _velocities(moment: Moment, reflectivity: Moment) -> Values:
    values = moment.decode()
    without_echo = values.measured[np.isnan(reflectivity.at(moment.range_m).measured)]
    speeds, counts = np.unique(without_echo[np.isfinite(without_echo)], return_counts=True)
    if counts.max(initial=0) > max(counts.sum() / 2, len(without_echo) / 10):
        raise _refusal(f"{speeds[counts.argmax()]:g} m/s")
    return values


def _refusal(value: str) -> NotImplementedError:
    return NotImplementedError(
        f"its converter wrote its empty gates as measurements of {value}. Give the path of the "
        "file that it was made from"
    )
