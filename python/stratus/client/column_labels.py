"""What a column's labels say of its units and its meaning, in any kind of table."""

import re
from collections.abc import Mapping
from typing import Any

import numpy as np
import pyarrow as pa

from stratus.client import altitudes, coordinates
from stratus.decoding import decoded, is_labelled, without_stale_range
from stratus.errors import InvalidError
from stratus.grid import AXES, Grid
from stratus.units import contradict, conversion, split_units
from stratus.zarr_chunks import is_zarr_array

#: The attributes of CF that are heeded. An Arrow field may have them in its metadata.
_LABELS = ("units", "standard_name", "long_name", "positive", "calendar", "dtype")
_EXTENSION = b"ARROW:extension:name"
_CALENDARS = ("standard", "gregorian", "proleptic_gregorian")
_SECONDS = "seconds since 1970-01-01"


def labels_of(column: Any) -> dict[str, str]:
    """The labels of an Arrow field, or of an array of xarray, netCDF4, h5py or Zarr."""
    if isinstance(column, pa.Field):
        given = {key.decode("latin-1"): it for key, it in (column.metadata or {}).items()}
    elif hasattr(column, "ncattrs"):
        given = {key: column.getncattr(key) for key in column.ncattrs()}
    else:
        has_own = is_labelled(column) or is_zarr_array(column) or hasattr(column, "read_direct")
        given = column.attrs if has_own else {}
    found = ((key, given[key]) for key in _LABELS if key in given)
    return {k: v.decode(errors="replace") if isinstance(v, bytes) else str(v) for k, v in found}


def is_plain(field: pa.Field) -> bool:
    """Whether an Arrow field's numbers mean only what its type says."""
    return not labels_of(field) and not _extension(field)


def of_arrow(field: pa.Field, column: Any) -> Any:
    """A used column of an Arrow table, as a labelled array if its field has labels."""
    check_type(field)
    is_numbers = pa.types.is_integer(field.type) or pa.types.is_floating(field.type)
    if not (labels := labels_of(field)) or not (is_numbers or pa.types.is_decimal(field.type)):
        return column
    import xarray as xr

    numbers = column if is_numbers else column.cast(pa.string()).cast(pa.float64())
    # Nulls become NaN, and the encoding says that those floats were integers.
    encoding = {"dtype": np.dtype("i8")} if pa.types.is_integer(field.type) else {}
    return xr.Variable("row", numbers.to_numpy(zero_copy_only=False), labels, encoding)


def check_type(field: pa.Field) -> None:
    """Refuses an extension type."""
    if kind := _extension(field):
        raise InvalidError(
            f"Column `{field.name}` has the type {kind}. Convert it to plain numbers or dates, "
            "for example with `.dt.to_timestamp()`."
        )


def _extension(field: pa.Field) -> str | None:
    """The name of a type whose stored numbers are not its values, as with pandas' periods."""
    name = getattr(
        field.type, "extension_name", (field.metadata or {}).get(_EXTENSION, b"").decode()
    )
    return None if name in ("", "arrow.bool8") else name


def with_times_decoded(name: str, column: Any) -> Any:
    """A column of numbers as the dates or durations that xarray would make of it, if any."""
    labels = labels_of(column)
    if not _is_date(labels) and not ("units" in labels and "timedelta" in labels.get("dtype", "")):
        return column
    if (
        labels.get("calendar", "standard") in _CALENDARS
        and conversion(labels["units"], _SECONDS) == 1
    ):
        return column
    if (
        values := decoded(name, without_stale_range(name, column), exact=True)
    ).dtype.kind not in "iuf":
        return column
    import xarray as xr

    is_missing = np.ma.getmaskarray(values) | np.isnan(np.ma.getdata(values))
    numbers = np.ma.getdata(values)[~is_missing]
    coded = xr.Dataset({name: ("row", numbers, labels)})
    try:
        times = xr.decode_cf(coded, decode_timedelta=True)[name].values if numbers.size else None
        if times is not None and times.dtype.kind not in "mM":
            raise ValueError("they are not dates of the ordinary calendar from 1678 to 2261")
    except (ValueError, OverflowError) as error:
        raise InvalidError(f"Column `{name}` has the labels {labels}, but {error}.") from error
    every = np.full(values.shape, "NaT", "M8[s]" if times is None else times.dtype)
    every[~is_missing] = times
    return every


def _is_date(labels: Mapping[str, str]) -> bool:
    return bool(re.search(r"(?i)\ssince\s", labels.get("units", "")))


def check_like_fields(table: Any, fields: Mapping[str, Mapping[str, Any]]) -> None:
    """Raises if a column is labelled with other units than the state's field of its name."""
    if isinstance(schema := getattr(table, "schema", table), pa.Schema):
        table = {field.name: field for field in schema}
    elif is_labelled(table) and getattr(table, "name", None):
        table = table.to_dataset()
    names = {*table.keys()} if hasattr(table, "keys") else set()
    if "time" in names and not fields.get("time", {}).get("units"):
        labels = labels_of(table["time"])
        if "dtype" not in labels and conversion(labels.get("units", "s"), "s") not in (None, 1):
            raise InvalidError(
                f"Column `time` is in {labels['units']}, but times count in seconds. Convert it. "
                "If the model expects those units, drop the column's `units`."
            )
    for name in fields.keys() & names:
        labels, wanted = labels_of(table[name]), fields[name].get("units")
        own = _SECONDS if _is_date(labels) else labels.get("units", "").strip()
        if contradict(own, wanted):
            raise InvalidError(
                f"Column `{name}` is in {own}, but the state's `{name}` is in {wanted}. Convert "
                "it. If the model expects that difference, drop the column's `units`."
            )


def check_height(height: Any, *, is_altitude: bool) -> None:
    """Refuses a depth, and on a grid of altitudes any height that counts from elsewhere."""
    if not (labels := labels_of(height)):
        return
    import xarray as xr

    height = height if is_labelled(height) else xr.Variable((), 0, labels)
    if coordinates.points_down(height):
        raise InvalidError("Column `height` is a depth. Give metres above sea level.")
    if is_altitude and (meaning := altitudes.other_meaning(height)):
        raise InvalidError(
            f"Column `height` is not above sea level: its label is '{meaning}'. Convert it. If it "
            "is above sea level, set its `standard_name` to 'altitude'."
        )


def check_units(name: str, column: Any, grid: Grid) -> None:
    """Refuses a column that would need converting: a model declares no units to convert to."""
    plain, units = split_units(column)
    if name in AXES and (meaning := _physical_meaning(name, column, units, grid)):
        raise InvalidError(
            f"Column `{name}` is {meaning}, but positions count in cells. Convert it, or give "
            "`latitude`, `longitude` and `height` instead."
        )
    if plain is not column:
        raise InvalidError(
            f"Column `{name}` is a quantity in {units}. Give plain numbers in the units that the "
            "model expects, for example with `.m_as(...)`."
        )


def _physical_meaning(axis: str, column: Any, units: str | None, grid: Grid) -> str | None:
    """What a position's labels say that it is, unless it may be a number of cells."""
    if units and (
        re.match(r"(?i)\s*(deg|rad|°)", str(units))
        or any(conversion(units, kind) for kind in ("m", "Pa", "K"))
    ):
        return f"in {units}"
    attributes = column.attrs if is_labelled(column) else labels_of(column)
    if coordinates.names_a_place(name := attributes.get("standard_name")):
        return f"a {name}"
    at = AXES.index(axis) - 3
    if "spacing" in attributes and axis in grid.axes:
        is_in_cells = (grid.origin[at], grid.spacing[at], attributes["spacing"]) == (0, 1, 1)
        return None if is_in_cells else "a grid's coordinate"
    return None


def without_dictionary(column: Any) -> Any:
    """Arrow's own cast fails for the intervals of `pandas.cut`, and for views of strings."""
    kind = column.type.value_type
    plain = {"string_view": pa.large_string(), "binary_view": pa.large_binary()}.get(str(kind))
    chunks = [
        (chunk.dictionary.cast(plain) if plain else chunk.dictionary).take(chunk.indices)
        for chunk in getattr(column, "chunks", [column])
    ]
    return pa.chunked_array(chunks, plain or kind)
