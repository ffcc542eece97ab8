"""The default id of a batch: a hash of the values in all its columns.

It does not depend on the kind of table, the order of its columns, their types or their chunks.
The ids are stored, so this hash must never change.
"""

import contextlib
import hashlib
import itertools
import json
from collections.abc import Iterable, Iterator, Mapping
from decimal import Decimal
from typing import Any

import numpy as np
import pyarrow as pa

from stratus.decoding import decoded, is_labelled, without_range
from stratus.errors import InvalidError
from stratus.units import split_units

PREFIX = "rows-"
_PER_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}
_NOT_CONVERTIBLE = (TypeError, ValueError, OverflowError, pa.ArrowException)


def default_id(columns: Mapping[str, Any]) -> str:
    """The id of the table with these columns."""
    whole = hashlib.sha256()
    for name in sorted(columns):
        column = hashlib.sha256()
        for part in _canonical(name, columns[name]):
            column.update(part)
        whole.update(json.dumps(name).encode() + column.digest())
    return PREFIX + whole.hexdigest()[:32]


def spelt_values(columns: Mapping[str, Any]) -> dict[str, Any]:
    """The values of those columns that only spell numbers or dates, as text or as decimals."""
    found = {name: _spelt(column) for name, column in columns.items()}
    return {name: values for name, values in found.items() if values is not None}


def _spelt(column: Any) -> Any:
    if getattr(getattr(column, "dtype", None), "kind", "O") not in "OUT":
        return None
    with contextlib.suppress(*_NOT_CONVERTIBLE):
        if not isinstance(column, pa.Array | pa.ChunkedArray):
            column = pa.array(np.asarray(column, object), from_pandas=True)
        if pa.types.is_dictionary(column.type):
            column = without_dictionary(column)
        if "string" in str(column.type):
            column = column.cast(pa.large_string())
        elif not pa.types.is_decimal(column.type):
            return None
        return _numbers_or_dates(column)
    return None


def _numbers_or_dates(column: Any) -> Any:
    import pyarrow.compute as pc

    from stratus.client import text_values

    unique = column.unique()
    given = [None if it == "" else it for it in unique.to_pylist()]
    first = next((it for it in given if it is not None), None)
    if isinstance(first, str) and text_values.is_iso_date(first):
        values = text_values.iso_dates(pa.array(given), first)
    else:
        values = pa.array([None if it is None else _number(it) for it in given])
    return values.take(pc.index_in(column, unique))


def _number(spelt: str | Decimal) -> float:
    """Raises `ValueError` if a number would lose anything, such as the zeros of `00123`."""
    for kind in int, float:
        with contextlib.suppress(ValueError):
            if type(spelt)(repr(kind(spelt))) == spelt:
                return kind(spelt)
    raise ValueError(f"{spelt} is no plain number")


def _canonical(name: str, column: Any) -> Iterator[Any]:
    """Runs of bytes that depend only on a column's values."""
    if isinstance(column, pa.Array | pa.ChunkedArray):
        return _of_arrow(name, column)
    if hasattr(getattr(column, "dtype", None), "na_value"):
        # NumPy would round pandas' nullable integers.
        with contextlib.suppress(*_NOT_CONVERTIBLE):
            values = column.data if is_labelled(column) else column
            return _of_arrow(name, pa.array(values, from_pandas=True))
    plain, units = split_units(column)
    text = units.encode() if isinstance(units, str) else units
    epoch = [text] if isinstance(text, bytes) and b" since " in text else []
    # Values beyond a valid range still tell one table from another.
    return itertools.chain(epoch, _of_array(name, without_range(plain)))


def _of_array(name: str, column: Any) -> Iterator[Any]:
    try:
        values = decoded(name, column, exact=True).ravel()
    except (InvalidError, ValueError):
        # Only the model's columns must be decodable, and have rows of one length.
        return _of_objects(name, list(np.ravel(column) if is_labelled(column) else column))
    is_inferred = isinstance(column, list | tuple) and values.dtype.kind in "fU"
    if is_inferred and len(column) == len(values) and not _are_equal(column, values.tolist()):
        return _of_objects(name, list(column))
    if values.dtype.kind in "biuf":
        return _of_numbers(np.asarray(values), np.ma.getmaskarray(values))
    if values.dtype.kind in "mM":
        unit = np.datetime_data(values.dtype)[0]
        values = values.astype(f"{values.dtype.kind}8[{unit if unit in _PER_SECOND else 's'}]")
    try:
        native = values.astype(values.dtype.newbyteorder("="), copy=False)
        converted = pa.array(native, from_pandas=True)
        if values.dtype.kind != "O" or _are_equal(values, converted.to_pylist()):
            return _of_arrow(name, converted)
    except _NOT_CONVERTIBLE:
        pass
    return _of_objects(name, values.tolist())


def _are_equal(given: Iterable[Any], converted: Iterable[Any]) -> bool:
    """Whether single values survived their conversion to one type, which may round them."""
    return all(
        new is None or new != new or isinstance(new, list | dict) or new == old
        for old, new in zip(given, converted, strict=True)
    )


def _of_arrow(name: str, column: Any) -> Iterator[Any]:
    kind, types = column.type, pa.types
    if types.is_dictionary(kind):
        return _of_arrow(name, without_dictionary(column))
    if isinstance(kind, pa.BaseExtensionType):
        return _of_extension(name, column)
    missing = np.asarray(column.is_null()) if column.null_count else np.zeros(len(column), bool)
    if missing.all():
        return _of_numbers(np.zeros(len(column)), missing)
    if types.is_date(kind):
        return _of_arrow(name, column.cast(pa.timestamp("ms")))
    if types.is_time(kind):
        return _of_arrow(name, column.cast(pa.time64("ns")).cast(pa.int64()))
    if types.is_timestamp(kind) or types.is_duration(kind):
        ticks = _filled(column.cast(pa.int64()))
        seconds, rest = np.divmod(ticks, _PER_SECOND[kind.unit])
        nanoseconds = rest * (10**9 // _PER_SECOND[kind.unit])
        return iter([b"times", *_of_numbers(seconds, missing), *_of_numbers(nanoseconds, missing)])
    if types.is_integer(kind) or types.is_floating(kind) or types.is_boolean(kind):
        plain = column if types.is_integer(kind) else column.cast(pa.float64())
        return _of_numbers(_filled(plain), missing)
    return _of_objects(name, column.to_pylist())


def without_dictionary(column: Any) -> Any:
    """Arrow's own cast fails for the intervals of `pandas.cut`, and for views of strings."""
    kind = column.type.value_type
    plain = {"string_view": pa.large_string(), "binary_view": pa.large_binary()}.get(str(kind))
    chunks = [
        (chunk.dictionary.cast(plain) if plain else chunk.dictionary).take(chunk.indices)
        for chunk in getattr(column, "chunks", [column])
    ]
    return pa.chunked_array(chunks, plain or kind)


def _of_extension(name: str, column: Any) -> Iterator[Any]:
    """The stored values, which are all that a process sees if it has not registered the type."""
    kind = column.type
    # The sides of pandas' intervals, and the length of its periods, are a part of their values.
    meaning = [str(getattr(kind, key)).encode() for key in ("closed", "freq") if hasattr(kind, key)]
    chunks = [chunk.storage for chunk in getattr(column, "chunks", [column])]
    return itertools.chain(meaning, _of_arrow(name, pa.chunked_array(chunks, kind.storage_type)))


def _filled(column: Any) -> np.ndarray:
    return np.asarray(column.fill_null(0) if column.null_count else column)


def _of_numbers(values: np.ndarray, missing: np.ndarray) -> Iterator[Any]:
    """Numbers as float64, with one NaN for all that are missing. Large integers keep their bits."""
    floats = values.astype("<f8")
    floats[missing | np.isnan(floats)] = np.nan
    yield b"numbers %d" % len(floats)
    yield floats.data
    if values.dtype.kind in "iu":
        yield values[abs(floats) >= 2.0**53].astype("<u8").data


def _of_objects(name: str, values: list[Any]) -> Iterator[Any]:
    def text(value: Any) -> Any:
        if isinstance(value, bytes):
            return value.decode("utf-8", "surrogateescape")
        if isinstance(value, set | frozenset):
            return sorted(map(str, value))
        if hasattr(value, "tolist"):
            return value.tolist()
        if " at 0x" in (shown := str(value)):
            raise TypeError(f"a {type(value).__name__} has no value to hash")
        return shown

    try:
        yield json.dumps(values, default=text).encode()
    except (TypeError, ValueError) as error:
        raise InvalidError(f"Give the batch an `id`, or drop column `{name}`: {error}.") from error
