"""The one decoder of missing and packed values, for batches, initial states, places and radars.

It follows the CF conventions as netCDF4 does. xarray knows neither valid ranges nor NetCDF's
default fill values, so it is applied also to what xarray has decoded.
"""

import base64
import sys
from collections.abc import Mapping
from typing import Any

import numpy as np

from stratus.errors import InvalidError

FILLS = ("_FillValue", "missing_value")
PACKING = ("scale_factor", "add_offset", "_Unsigned")
RANGES = ("valid_range", "valid_min", "valid_max")
#: The attributes that change what a stored number means.
CODING = (*FILLS, *PACKING, *RANGES)
#: Missing values are marked by a code or two. This many different values are measurements.
_MIN_MEASURED = 3
#: What NetCDF stores where nothing was written, unless a variable has a `_FillValue`.
_DEFAULT_FILLS = {
    "i2": -32767,
    "u2": 65535,
    "i4": -2147483647,
    "u4": 4294967295,
    "i8": -9223372036854775806,
    "u8": 18446744073709551614,
    "f4": 9.969209968386869e36,
    "f8": 9.969209968386869e36,
}


def is_labelled(values: Any) -> bool:
    """Whether this is a DataArray or a Variable of xarray."""
    xr = sys.modules.get("xarray")
    # The classes are also missing while another thread is importing xarray.
    return any(isinstance(values, getattr(xr, name, ())) for name in ("DataArray", "Variable"))


def empty_part(labelled: Any) -> Any:
    """A slice with no values of the array behind the labels. It has its type."""
    variable = getattr(labelled, "variable", labelled)
    try:
        return variable[(slice(0, 0),) * variable.ndim].data if variable.ndim else variable.data
    except IndexError:
        # xarray cannot take an empty slice of a lazy array that has been reversed.
        return variable[(slice(0, 1),) * variable.ndim].data[:0]


def is_in_memory(labelled: Any) -> bool:
    """Whether a labelled array's values are in NumPy's memory, so that all slices are its views."""
    one, other = empty_part(labelled), empty_part(labelled)
    return isinstance(one, np.ndarray) and one[...].base is other[...].base


def coding_of(values: Any) -> dict[str, Any]:
    """Those of an array's attributes that say how it is still to be decoded."""
    attributes = getattr(values, "attrs", None)
    if not isinstance(attributes, Mapping):
        return {}
    return {key: attributes[key] for key in CODING if key in attributes}


def decoded(name: str, values: Any, box: Any = None, *, exact: bool = False) -> np.ndarray:
    """An array's values, or those in `box`, unpacked. Those that are missing are masked or NaN.

    With `exact`, integers that have a fill value stay integers, and all their bits are kept.
    """
    coding, encoding = coding_of(values), values.encoding if is_labelled(values) else None
    stored = _computed(values if box is None else values[box])
    if stored.dtype.kind not in "iuf" or (not coding and encoding is None):
        return stored
    try:
        missing = np.ma.getmaskarray(stored) | _missing(np.asarray(stored), coding, encoding or {})
        plain = _unpacked(np.asarray(stored), coding, exact)
    except (TypeError, ValueError) as error:
        raise InvalidError(f"`{name}` cannot be decoded by {coding}: {error}") from error
    if exact and _has_lost_bits(plain, encoding or {}):
        raise InvalidError(
            f"`{name}` has integers beyond 2^53, which xarray has rounded. Open the file with "
            "`mask_and_scale=False`, or give its path."
        )
    return np.ma.masked_array(plain, missing) if missing.any() else plain


def without_range(values: Any) -> Any:
    """The same array, but if it is labelled, with no valid range."""
    if is_labelled(values) and not values.attrs.keys().isdisjoint(RANGES):
        values = values.copy(deep=False)
        values.attrs = {key: it for key, it in values.attrs.items() if key not in RANGES}
    return values


def without_stale_range(name: str, values: Any, *, partly: bool = False) -> Any:
    """Drops the valid range of a whole array, if all its values are measurements beyond that range.

    xarray keeps the attributes through arithmetic and unpacking, though they describe what the file
    stored. With `partly`, other values may be within the range.
    """
    plain = without_range(values)
    if plain is values or values.dtype.kind not in "iuf":
        return values
    is_computed = "dtype" not in values.encoding and is_in_memory(values)
    if not (partly or is_computed):
        return values
    unranged = np.ma.masked_invalid(decoded(name, plain))
    is_beyond = np.ma.getmaskarray(decoded(name, values))
    if not partly and not (is_beyond | np.ma.getmaskarray(unranged)).all():
        return values
    return plain if len(np.unique(unranged[is_beyond].compressed())) >= _MIN_MEASURED else values


def _computed(values: Any) -> np.ndarray:
    """The values in memory. NumPy's own conversions would drop the mask of a lazy array."""
    values = values.data if is_labelled(values) else values
    if hasattr(values, "compute"):
        values = values.compute()
    elif hasattr(values, "ncattrs"):
        values = _read_netcdf(values)
    elif isinstance(values, list | tuple) and any(
        issubclass(kind, np.ma.MaskedArray) for kind in set(map(type, values))
    ):
        values = np.ma.stack(values)
    return np.asanyarray(values)


def _read_netcdf(variable: Any) -> np.ndarray:
    """Has netCDF4 decode a variable, even if that was turned off."""
    mask, scale = variable.mask, variable.scale
    try:
        variable.set_auto_maskandscale(True)
        return variable[...]
    finally:
        variable.set_auto_mask(mask)
        variable.set_auto_scale(scale)


def _missing(values: np.ndarray, coding: dict[str, Any], encoding: dict[str, Any]) -> np.ndarray:
    """Which values are missing. `encoding` says what xarray has already done to them."""
    kind = np.dtype(encoding.get("dtype", values.dtype))
    scale, offset = (encoding.get(key, plain) for key, plain in zip(PACKING, (1, 0), strict=False))
    stored = values
    if (scale, offset) != (1, 0):
        stored = (values.astype("f8") - offset) / scale
        stored = np.rint(stored) if kind.kind in "iu" else stored
    fills = [fill for key in FILLS if key in coding for fill in _numbers(coding[key])]
    has_fill = "_FillValue" in coding or encoding.get("_FillValue") is not None
    # Only xarray's readers of NetCDF record a source. Elsewhere these integers are ordinary.
    may_default = kind.kind == "f" or (
        "source" in encoding and "_Unsigned" not in coding | encoding
    )
    if not has_fill and may_default and kind.str[1:] in _DEFAULT_FILLS:
        fills.append(kind.type(_DEFAULT_FILLS[kind.str[1:]]))
    missing = np.zeros(values.shape, bool)
    for fill in fills:
        missing |= stored == _as_stored(fill, kind)
    return missing | _out_of_range(stored, kind, coding, encoding)


def _out_of_range(
    stored: np.ndarray, kind: np.dtype, coding: dict[str, Any], encoding: dict[str, Any]
) -> np.ndarray | bool:
    ends = _numbers(coding["valid_range"]) if "valid_range" in coding else [None, None]
    low, high = (
        _numbers(coding[key])[0] if key in coding else end
        for key, end in zip(RANGES[1:], ends, strict=True)
    )
    packing, outside = encoding | coding, False
    for end, is_beyond in (low, np.less), (high, np.greater):
        if end is None:
            continue
        compared, end = stored, _as_stored(end, kind)
        if kind.kind == "i" and str(packing.get("_Unsigned")).lower() == "true":
            span = 1 << 8 * kind.itemsize
            compared, end = stored.astype("f8") % span, end + span if end < 0 else end
        if kind.kind in "iu" and isinstance(end, float):
            # A range has the type of the stored values. Otherwise it is for the unpacked ones.
            scale, offset = packing.get("scale_factor", 1), packing.get("add_offset", 0)
            compared = compared.astype("f8") * scale + offset
            end += np.copysign(scale, 1 if is_beyond is np.greater else -1) / 2
        outside = outside | is_beyond(compared, end)
    return outside


def _as_stored(number: Any, kind: np.dtype) -> Any:
    """A number as a file of this type would hold it: -999.9 is another number in float32."""
    with np.errstate(over="ignore"):
        return kind.type(number) if kind.kind == "f" else number


def _numbers(attribute: Any) -> list[Any]:
    if isinstance(attribute, str):
        try:
            return [float(word) for word in attribute.replace(",", " ").split()]
        except ValueError:
            # This is how xarray writes a `_FillValue` in Zarr.
            return np.frombuffer(base64.b64decode(attribute), "<f8").tolist()
    return [] if attribute is None else np.ravel(attribute).tolist()


def _unpacked(stored: np.ndarray, coding: dict[str, Any], exact: bool) -> np.ndarray:
    is_packed = not coding.keys().isdisjoint(PACKING)
    if not is_packed and (exact or stored.dtype.kind == "f" or coding.keys().isdisjoint(FILLS)):
        return stored
    import xarray as xr

    # xarray does the arithmetic, so that the bits are the same as if it had opened the file.
    kept = PACKING if exact and coding.keys().isdisjoint(PACKING[:2]) else (*FILLS, *PACKING)
    attributes = {key: coding[key] for key in kept if key in coding}
    packed = xr.Dataset({"values": ("cell", stored.ravel(), attributes)})
    return xr.decode_cf(packed)["values"].to_numpy().reshape(stored.shape)


def _has_lost_bits(values: np.ndarray, encoding: dict[str, Any]) -> bool:
    was_integer = np.dtype(encoding.get("dtype", "f8")).kind in "iu"
    return was_integer and values.dtype.kind == "f" and bool((abs(values) >= 2.0**53).any())
