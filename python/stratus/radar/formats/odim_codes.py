"""ODIM's codes for empty gates, also in files whose converter has lost the true ones."""

from collections import Counter
from collections.abc import Iterable, Mapping
from typing import Any, Literal

import numpy as np

from stratus.radar.formats import nexrad
from stratus.radar.volume import Packing

#: The stored number that a converter has lost, or `None` if no gate has it: for all quantities,
#: or for each by name. With "usual", it is 0 if the file bears that out.
Undetect = float | None | Mapping[str, float | None] | Literal["usual"]

#: The gains and offsets of NEXRAD's reflectivity and velocities.
_NEXRAD_PACKINGS = ((0.5, -33), (0.5, -64.5), (1, -129))


def is_lost(what: dict[str, Any], how: dict[str, Any], kind: np.dtype) -> bool:
    """Whether a converter has replaced a quantity's `undetect`."""
    if (undetect := what.get("undetect")) is None:
        return False
    if kind.kind in "iu" and not np.iinfo(kind).min <= undetect <= np.iinfo(kind).max:
        return True
    # xradar writes the type's largest number, and wradlib the largest float.
    is_converted = how.get("_modification_program") == "xradar"
    return is_converted and undetect == np.ma.minimum_fill_value(kind)


def stated_packing(what: dict[str, Any], kind: np.dtype) -> Packing:
    """The packing of a quantity whose `undetect` is not lost."""
    nodata, undetect = what.get("nodata"), what.get("undetect")
    packing = _with_code(what, undetect)
    if undetect is None and kind.kind == "u":
        return packing._replace(empty=(*packing.empty, 0))
    return packing._replace(
        clear=None if undetect == nodata else undetect, is_masked_by_xradar=nodata is not None
    )


def restored_packing(what: dict[str, Any], undetect: Undetect, sweeps: Iterable[Any]) -> Packing:
    """The packing of a quantity whose `undetect` is lost. `sweeps` has all its stored numbers."""
    name = what["quantity"]
    code = undetect.get(name, "usual") if isinstance(undetect, Mapping) else undetect
    if not isinstance(code, str):
        return stated_packing(what | {"undetect": code}, np.dtype("f8"))
    counts = Counter[int]()
    for stored in sweeps:
        if stored.dtype.kind != "u":
            raise _refusal(name)
        counts.update(dict(zip(*np.unique(stored[...], return_counts=True), strict=True)))
    packing = _with_code(what, 0)
    if packing[:2] in _NEXRAD_PACKINGS:
        return Packing(*packing[:2], (*packing.empty, *nexrad.CODES.empty), *nexrad.CODES[3:5])
    others = np.array([counts[it] for it in sorted(counts) if it not in packing.empty], "i8")
    # A lost code fills most gates that have no echo, so no measurement is commoner. If 0 is
    # `nodata`, its count shows nothing, and no other number may stand out as a code does.
    if (others > counts[0]).any() or (what.get("nodata") == 0 and _stands_out(others)):
        raise _refusal(name)
    # Converters keep `nodata`, so a 0 beside it was the source's `undetect`.
    return packing if what.get("nodata") else packing._replace(clear=None)


def _stands_out(counts: np.ndarray) -> bool:
    """Whether a common number is far commoner than the next higher one and the next lower one."""
    padded = np.pad(counts, 1)
    beside = np.maximum(padded[:-2], padded[2:])
    return bool(((counts > 2 * beside) & (counts > counts.sum() / 100)).any())


def _with_code(what: dict[str, Any], undetect: float | None) -> Packing:
    empty = tuple(code for code in (what.get("nodata"), undetect) if code is not None)
    return Packing(what.get("gain", 1), what.get("offset", 0), empty, clear=undetect)


def _refusal(name: str) -> NotImplementedError:
    return NotImplementedError(
        f"its converter has lost the `undetect` of {name}, so empty gates look like measurements. "
        f"State that stored number, as in `undetect={{{name!r}: -2000}}` or `--radar-undetect "
        f"{name} -2000`, or `None` if no gate has it. Or give the file that it was made from"
    )
