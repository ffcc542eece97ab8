"""Reads and changes a NetCDF variable, which may be packed or have missing values."""

import contextlib
from collections.abc import Iterator
from typing import Any

import numpy as np

from stratus.decoding import CODING, PACKING
from stratus.member_files.changes import Changes

#: The attributes by which the library changes or masks what it reads, besides `_FillValue`.
_DECODING = frozenset(CODING) - {"_FillValue"}


def read(variable: Any) -> np.ndarray:
    """A variable's values, with NaN where they are missing."""
    if _is_plain(variable):
        # The library's search for missing values costs more than its read.
        with _undecoded(variable):
            values = variable[...]
        fill = _fill_value(variable)
        if not (np.isnan(values) if np.isnan(fill) else values == fill).any():
            return values
    values = variable[...]
    return values.astype("f8").filled(np.nan) if np.ma.is_masked(values) else values


def _is_plain(variable: Any) -> bool:
    """Whether a variable holds floats as they are, and only its fill value marks missing ones."""
    is_float = getattr(variable.dtype, "kind", "") == "f"
    return is_float and variable.ndim > 0 and _DECODING.isdisjoint(variable.ncattrs())


def _fill_value(variable: Any) -> Any:
    import netCDF4

    default = netCDF4.default_fillvals[variable.dtype.str[1:]]
    return np.asarray(getattr(variable, "_FillValue", default), variable.dtype)


def quantum(variable: Any) -> float:
    """The step between the values that a variable of integers can hold. For floats it is 0."""
    is_integer = np.dtype(variable.dtype).kind in "iu"
    return abs(float(getattr(variable, "scale_factor", 1))) if is_integer else 0.0


def store(
    variable: Any, values: np.ndarray, is_changed: np.ndarray, changes: Changes
) -> np.ndarray:
    """Writes the values that are changed, and returns all that the variable then holds.

    Every other value keeps its bits. It raises `ValueError` if one does not read back as it was
    meant, since the library wraps round or masks what a variable cannot hold.
    """
    values, is_changed = values.reshape(variable.shape), is_changed.reshape(variable.shape)
    with np.errstate(invalid="ignore", over="ignore"), _undecoded(variable):
        changes.note_read(variable.name, numbers := variable[...])
        np.putmask(
            numbers, is_changed, _encoded(variable, values).astype(numbers.dtype, copy=False)
        )
        _write(variable, numbers, changes)
    del numbers
    if np.array_equal(held := read(variable), values):
        return held
    relative, absolute = _precision(variable)
    for at in np.ndindex(held.shape[:-2]):
        is_wrong = is_changed[at] & ~np.isclose(held[at], values[at], relative, absolute)
        if is_wrong.any():
            raise ValueError(
                f"{variable.name} cannot hold the analysis: {values[at][is_wrong][0]:g} would be "
                f"read as {held[at][is_wrong][0]:g}. No file has changed. Store it as floats with "
                "no packing or valid range, for example with `ncpdq --unpack`, and write again"
            )
    return held


def replace(variable: Any, values: np.ndarray, changes: Changes) -> None:
    """Writes all of a variable."""
    with np.errstate(invalid="ignore", over="ignore"), _undecoded(variable):
        numbers = _encoded(variable, values.reshape(variable.shape))
        if quantum(variable):
            numbers[~np.isfinite(values.reshape(variable.shape))] = _fill_value(variable)
        _write(variable, numbers.astype(variable.dtype, copy=False), changes)


def _write(variable: Any, numbers: np.ndarray, changes: Changes) -> None:
    variable[...] = numbers
    is_lossy = variable.quantization() or hasattr(variable, "least_significant_digit")
    changes.note_write(variable.name, variable[...] if is_lossy else numbers)


def _encoded(variable: Any, values: np.ndarray) -> np.ndarray:
    if any(hasattr(variable, key) for key in PACKING):
        values = values.astype("f8")
        values -= getattr(variable, "add_offset", 0)
        values /= getattr(variable, "scale_factor", 1)
    # By way of 64 bits, an unsigned number keeps its bits in a signed type.
    return np.rint(values).astype("i8") if quantum(variable) else values


def _precision(variable: Any) -> tuple[float, float]:
    """The relative and the absolute error with which a variable stores a value."""
    relative = rounding = 4 * float(np.finfo("f4").eps)
    if lossy := variable.quantization():
        relative += 2.0 ** -lossy[0] if lossy[1] == "BitRound" else 10.0 ** (1 - lossy[0])
    absolute = quantum(variable) + 10.0 ** -getattr(variable, "least_significant_digit", 37)
    return relative, absolute + rounding * abs(float(getattr(variable, "add_offset", 0)))


@contextlib.contextmanager
def _undecoded(variable: Any) -> Iterator[None]:
    variable.set_auto_maskandscale(False)
    try:
        yield
    finally:
        variable.set_auto_maskandscale(True)
