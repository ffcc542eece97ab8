"""Values that carry units: pint and astropy quantities, and arrays with a CF `units` attribute."""

import functools
import math
import re
from typing import Any

import numpy as np
from numpy.typing import NDArray

from stratus.decoding import decoded, is_labelled, without_stale_range
from stratus.errors import InvalidError


def split_units(values: Any) -> tuple[Any, str | None]:
    """The plain values, and their units if they have any."""
    if hasattr(values, "magnitude") and hasattr(values, "units") and not is_labelled(values):
        return values.magnitude, f"{values.units:D}"
    if isinstance(values, np.ndarray) and hasattr(values, "unit"):
        return values.view(np.ndarray), str(values.unit)
    if not is_labelled(values):
        return values, getattr(values, "units", None) if hasattr(values, "dtype") else None
    # Use `_data`, because `data` would load a lazy array.
    inner = getattr(values, "variable", values)._data
    if hasattr(inner, "magnitude"):
        plain, units = split_units(inner)
        return values.copy(data=plain), units
    return values, values.attrs.get("units")


def in_units(name: str, values: Any, wanted: str) -> NDArray[np.float64]:
    """Converts values to the units `wanted`.

    Values without units are assumed to have those units already. Missing values become NaN.
    """
    values, units = split_units(values)
    array = decoded(name, without_stale_range(name, values))
    if array.dtype.kind not in "iuf":
        raise InvalidError(f"`{name}` holds {array.dtype}, which is not numbers.")
    array = np.ma.filled(array.astype("f8", copy=False), np.nan)
    if (factor := conversion(units or wanted, wanted)) is None:
        raise InvalidError(f"`{name}` is in {units}, which cannot be converted to {wanted}.")
    return array if factor == 1 else array * factor


def conversion(units: str, wanted: str) -> float | None:
    """The factor from `units` to `wanted`; `None` if there is none, as from degC to K."""
    units, wanted = _spelled_for_pint(units), _spelled_for_pint(wanted)
    if units == wanted:
        return 1
    try:
        (size, source), (wanted_size, target) = _scaled(units), _scaled(wanted)
        zero, one = _registry().Quantity(np.array([0, size / wanted_size]), source).m_as(target)
    except Exception:  # The parser of units fails in many ways.
        return None
    if zero != 0:
        return None
    return 1 if math.isclose(one, 1) else float(one)


def _scaled(units: str) -> tuple[float, str]:
    """Splits off a leading factor, which CF allows, as in `0.3048 m`."""
    found = re.fullmatch(r"([\d.]+) +([a-zA-Z].*)", units)
    return (float(found[1]), found[2]) if found else (1, units)


def _spelled_for_pint(units: str) -> str:
    """CF writes `m s-1` and `degrees_north`, where pint writes `m s**-1` and `degree`."""
    units = str(units).strip()
    if re.fullmatch(r"deg(ree)?s?(_?(north|east|N|E))?", units):
        return "degree"
    units = re.sub(r"(?i)^dbz$", "dBZ", units.replace("_per_", " per "))
    return re.sub(r"(?<=[a-zA-Z])(-?\d+)", r"**\1", units)


@functools.cache
def _registry() -> Any:
    # Loading pint takes half a second, so `conversion` skips it when the units are equal.
    import pint

    return pint.UnitRegistry()
