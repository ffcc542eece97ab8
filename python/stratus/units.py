"""Values that carry units: pint and astropy quantities, and arrays with a CF `units` attribute."""

import functools
import math
import re
from typing import Any

import numpy as np
from numpy.typing import NDArray

from stratus.decoding import decoded, empty_part, is_labelled, without_stale_range
from stratus.errors import InvalidError

#: Spellings of radar files, pint and astropy, which UDUNITS does not know or takes for other units.
_SPELLINGS = {
    r"_per_": " per ",
    r" \*\* ": "^",
    r"^(?i:deg(?:ree)?s?) ?(C|F|K|Celsius)$": r"degree_\1",
    r"^degs?_?(north|east|N|E)$|\bdegs?\b": "degree",
    r"(?i)^dbz$": "dBZ",
    r"^dimensionless$": "1",
    r"^mb$": "mbar",
    r"^mph$": "mile/hour",
    r"^kph$": "km/hour",
    r"^nmi$": "nautical_mile",
}


def split_units(values: Any) -> tuple[Any, str | None]:
    """The plain values, and their units if they have any."""
    if hasattr(values, "magnitude") and hasattr(values, "units") and not is_labelled(values):
        return values.magnitude, f"{values.units:D}"
    if isinstance(values, np.ndarray) and hasattr(values, "unit"):
        return values.view(np.ndarray), str(values.unit)
    if not is_labelled(values):
        # netCDF4 has a variable's attributes as its own. Zarr and h5py have them in `attrs`.
        stored = (
            values.attrs.get("units")
            if hasattr(values, "chunks") and hasattr(values, "attrs")
            else None
        )
        stored = stored.decode(errors="replace") if isinstance(stored, bytes) else stored
        return values, getattr(values, "units", stored) if hasattr(values, "dtype") else None
    if hasattr(empty_part(values), "magnitude"):
        plain, units = split_units(values.data)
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
    if str(units).strip() == str(wanted).strip():
        return 1
    try:
        source, target = _parsed(str(units)), _parsed(str(wanted))
        zero, one = (0, 1) if source == target else source.convert(np.array([0.0, 1.0]), target)
    except ValueError:
        return None
    if zero == 0 and math.isclose(one, 1):
        return 1
    # UDUNITS takes a plain number for an angle in radians.
    is_same_kind = ("rad" in source.definition) == ("rad" in target.definition)
    return float(one) if zero == 0 and is_same_kind else None


def contradict(own: Any, wanted: Any) -> bool:
    """Whether both labels state units, and not the same."""
    # MPAS writes its powers in braces, and WRF has a dash for no units.
    units = [re.sub(r"[{}]|^-$", "", str(it or "").strip()) for it in (own, wanted)]
    return all(units) and conversion(*units) != 1


def affine_conversion(units: str, wanted: str) -> tuple[float, float] | None:
    """The factor and then the offset from `units` to `wanted`, if they measure the same."""
    try:
        zero, one = _parsed(str(units)).convert(np.array([0.0, 1.0]), _parsed(str(wanted)))
    except ValueError:
        return None
    return (1 if math.isclose(one - zero, 1) else float(one - zero)), float(zero)


def is_units(text: str) -> bool:
    """Whether a text is known as the name of some units."""
    try:
        return not (_parsed(text).is_unknown() or _parsed(text).is_no_unit())
    except ValueError:
        return False


def in_seconds(values: NDArray[np.float64], units: str) -> NDArray[np.float64]:
    """Converts durations to seconds, and CF's `days since ...` to seconds since 1970."""
    try:
        source = _parsed(units)
        target = _parsed("seconds since 1970-01-01" if source.is_time_reference() else "s")
        return source.convert(values, target)
    except ValueError as error:
        raise InvalidError(f"{units!r} is neither a format with % nor a unit of time.") from error


@functools.cache
def _parsed(units: str) -> Any:
    import cf_units

    units = units.strip()
    for spelling, meaning in _SPELLINGS.items():
        units = re.sub(spelling, meaning, units)
    with cf_units.suppress_errors():
        return cf_units.Unit(units)
