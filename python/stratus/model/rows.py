"""Packs a table into rows as a node does, for the reference and the cross-check."""

from collections import Counter
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

import numpy as np
import pyarrow as pa

from stratus.errors import InvalidError
from stratus.grid import AXES, Grid
from stratus.model import vectors
from stratus.model.resolved import ROW_BITS, record_dtype

if TYPE_CHECKING:
    from stratus.model.definition import Model

#: How far rounding to the model's type may move a position, in cells. Nodes have the same limit.
MAX_POSITION_ERROR = 1 / 16
_TICKS_PER_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}


def packed(model: "Model", grid: Grid, sequence: int, table: pa.Table, invalid: str) -> np.ndarray:
    """A batch's rows with their origins. With `invalid="drop"`, the rows that are valid."""
    fields = vectors.flattened(model.observation)
    rows = np.zeros(table.num_rows, record_dtype({"_origin": "u8"} | fields))
    rows["_origin"] = (sequence << ROW_BITS) + np.arange(len(rows))
    is_kept = np.ones(len(rows), bool)
    counts, columns = (
        Counter(table.column_names),
        dict(zip(table.column_names, table.columns, strict=True)),
    )
    for name, dtype in fields.items():
        if name not in counts:
            if name in AXES[: -len(grid.shape)]:
                continue
            raise InvalidError(f"Batch {sequence} has no column `{name}`.")
        if counts[name] > 1:
            raise InvalidError(f"Batch {sequence} has two columns named `{name}`.")
        values, is_null = _numbers(columns[name].combine_chunks(), dtype)
        if values.dtype.kind not in ("iuf" if dtype.startswith("f") else "iu"):
            raise InvalidError(
                f"`{name}` in batch {sequence} is {columns[name].type}, not {dtype}."
            )
        with np.errstate(over="ignore", invalid="ignore"):
            rows[name] = values
            fits = np.isfinite(rows[name]) if dtype.startswith("f") else rows[name] == values
            fits &= ~is_null
            if name.partition("[")[0] in model.missing_observation:
                is_missing = is_null | np.isnan(values)
                rows[name][is_missing], fits = np.nan, fits | is_missing
            checks = [(fits, f"is missing, not finite or beyond {dtype}")]
            if name in AXES:
                checks += _position_checks(model, grid, name, values, rows[name])
        for good, complaint in checks:
            if invalid != "drop" and not good.all():
                where = f"In row {good.argmin()} of batch {sequence}"
                raise InvalidError(f"{where}, `{name}` {complaint}.")
            is_kept &= good
    rows = rows if is_kept.all() else rows[is_kept]
    return rows.view(record_dtype({"_origin": "u8"} | model.observation))


def _position_checks(
    model: "Model", grid: Grid, axis: str, given: np.ndarray, stored: np.ndarray
) -> Iterator[tuple[np.ndarray, str]]:
    ends = [n if wraps else n - 1 for n, wraps in zip(grid.shape, grid.periodic, strict=True)]
    end = np.float64(dict(zip(grid.axes, ends, strict=True)).get(axis, 0))
    precise = np.abs(stored.astype("f8") - given) <= MAX_POSITION_ERROR
    yield precise, f'is too far out for {stored.dtype.str[1:]}; declare it "f8" in the model'
    has_edges = axis in grid.axes and not grid.periodic[grid.axes.index(axis)]
    beyond = model.resolve(len(ends)).emit[AXES.index(axis)] if model.outside and has_edges else 0
    yield (stored >= -beyond) & (stored <= end + beyond), "is off the grid"


def _numbers(column: Any, dtype: str) -> tuple[np.ndarray, np.ndarray]:
    """A column's values, with dates and durations in seconds, and which of them are null."""
    column = column.dictionary_decode() if pa.types.is_dictionary(column.type) else column
    column = column.cast(pa.int64()) if pa.types.is_null(column.type) else column
    is_null, per_second = np.zeros(len(column), bool), None
    is_date = pa.types.is_timestamp(column.type) or pa.types.is_date(column.type)
    if pa.types.is_duration(column.type) or (is_date and dtype.endswith("8")):
        column = column.cast(pa.timestamp("ms")) if pa.types.is_date(column.type) else column
        column, per_second = column.view(pa.int64()), _TICKS_PER_SECOND[column.type.unit]
    if not (pa.types.is_integer(column.type) or pa.types.is_floating(column.type)):
        return np.zeros(0, object), is_null
    if column.null_count:
        is_null = np.from_dlpack(column.is_null().cast("uint8")).astype(bool)
        column = column.cast("float32") if column.type == pa.float16() else column
        column = column.fill_null(0)
    # Arrow's own `to_numpy` would import pandas, which takes a second.
    values = np.from_dlpack(column)
    if per_second:
        whole, ticks = np.divmod(values, per_second)
        values = whole + ticks / per_second if dtype.startswith("f") else whole
    return values, is_null
