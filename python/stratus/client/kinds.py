"""Prepares a table that has several kinds of observation for a model."""

import os
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import pyarrow as pa

from stratus.client.columns import named_columns, usable_types, vector_sizes
from stratus.client.table_files import InputFile, Rows
from stratus.errors import InvalidError
from stratus.grid import Grid

#: The metadata of an Arrow column whose nulls mark rows of another kind, and not mistakes.
SPARSE = {b"stratus_nulls": b"other rows"}
#: The columns that every kind uses. A table without them would change nothing, and say nothing.
_COMMON_COLUMNS = ("value", "variance")


def adapted(
    table: Any, kinds: Sequence[str], fields: Sequence[Mapping[str, Any]], grid: Grid
) -> Any:
    """The table with a number for each name in `kind`. `fields` describes an observation.

    Kinds use different columns, so a table may leave out most columns that may be missing. Rows
    that lack a `SPARSE` column are left out unless that is such a column.
    """
    if isinstance(table, pa.Table | pa.RecordBatch):
        taken = {field["name"] for field in fields if field["may_be_missing"]}
        for name in [
            it.name for it in table.schema if it.metadata == SPARSE and it.name not in taken
        ]:
            table = table.filter(table[name].is_valid())
    if not kinds:
        return table
    types = {field["name"]: field["dtype"] for field in fields}
    if isinstance(table, str | os.PathLike):
        table = Rows(InputFile.of(table), file_types(types, kinds, grid)).table()
    columns = named_columns(table, types, grid)
    count = next(
        (len(columns[it]) for it in ("kind", "x", "longitude") if _is_column(columns.get(it))), 0
    )
    if "kind" not in columns and len(kinds) > 1:
        raise InvalidError(f"The batch has no column `kind`. The model has {', '.join(kinds)}.")
    kind = columns.get("kind", kinds[0])
    columns["kind"] = _numbers(kind if _is_column(kind) else pa.repeat(kind, count), kinds)
    has_compass = grid.crs and {"east", "north", "latitude", "longitude"} <= columns.keys()
    if has_compass and "ex" in types and "ex" not in columns:
        columns |= _along_axes(columns, grid)
    for name in (field["name"] for field in fields if field["may_be_missing"]):
        if name not in columns and name.partition("[")[0] not in columns:
            if name in _COMMON_COLUMNS:
                raise InvalidError(f"The batch has no column `{name}`.")
            columns[name] = np.full(count, np.nan, "f4")
    for name, size in vector_sizes(types).items():
        # Where pandas joins tables, a vector that one of them lacks becomes a single NaN.
        if getattr(columns.get(name), "dtype", None) == np.dtype(object) and count:
            columns[name] = [
                it if np.ndim(it) else np.full(size, it, float) for it in columns[name]
            ]
    return columns


def file_types(types: Mapping[str, str], kinds: Sequence[str], grid: Grid) -> dict[str, str]:
    """The type of each column of a file that has numbers."""
    return usable_types({k: v for k, v in types.items() if not (kinds and k == "kind")}, grid)


def _along_axes(columns: Mapping[str, Any], grid: Grid) -> dict[str, Any]:
    """Turns the direction `east`, `north`, `up` into `ex`, `ey`, `ez`, along the grid's axes."""
    names = "east", "north", "latitude", "longitude"
    east, north, *place = (np.asarray(columns[name], "f8") for name in names)
    ey, ex = np.hypot(east, north) * grid.headings(
        place[0], place[1], np.degrees(np.arctan2(east, north))
    )
    return {"ez": columns.get("up", 0 * east), "ey": ey, "ex": ex}


def _is_column(given: Any) -> bool:
    return hasattr(given, "__len__") and not isinstance(given, str)


def _numbers(column: Any, kinds: Sequence[str]) -> Any:
    import pyarrow.compute as pc

    try:
        if not isinstance(column, pa.Array | pa.ChunkedArray):
            column = pa.array(np.asarray(column), from_pandas=True)
        if pa.types.is_integer(column.type):
            numbers = pc.index_in(column.cast("int64"), pa.array(range(len(kinds))))
        else:
            numbers = pc.index_in(column.cast("string"), pa.array(kinds))
    except pa.ArrowException as error:
        raise InvalidError(f"Column `kind` needs the names of kinds: {error}") from error
    if numbers.null_count > column.null_count:
        row = pc.index(pc.and_(numbers.is_null(), column.is_valid()), True).as_py()
        raise InvalidError(
            f"In row {row}, `kind` is {column[row].as_py()!r}. The model has {', '.join(kinds)}. "
            "Rename that kind, or leave its rows out."
        )
    return numbers
