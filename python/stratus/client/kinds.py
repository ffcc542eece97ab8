"""Prepares a table that has several kinds of observation for a model."""

import os
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa

from stratus.client.column_labels import check_like_fields, without_dictionary
from stratus.client.column_types import DIRECTION, spelt_like, usable_types
from stratus.client.columns import (
    floats,
    named_columns,
    with_ranges_applied,
)
from stratus.client.table_files import InputFile, Rows, open_parquet, without_other_rows
from stratus.errors import InvalidError
from stratus.grid import Grid

#: The columns that every kind uses. A table without them would change nothing, and say nothing.
_COMMON_COLUMNS = ("value", "variance")


def adapted(
    table: Any,
    kinds: Sequence[str],
    fields: Sequence[Mapping[str, Any]],
    grid: Grid,
    attributes: Mapping[str, Mapping[str, Any]],
    keeps_rows: bool = False,
) -> Any:
    """The table with a number for each name in `kind`. `fields` describes an observation.

    `attributes` has those of the state's fields, whose units hold for columns of the same name.
    Kinds use different columns, so a table may leave out most columns that may be missing. Rows
    that lack a `SPARSE` column are left out unless that is such a column, or with `keeps_rows`.
    """
    optional = optional_fields(fields)
    types = usable_types({field["name"]: field["dtype"] for field in fields}, grid, kinds)
    if isinstance(table, str | os.PathLike):
        rows = Rows(InputFile.of(table), types, None if keeps_rows else optional)
        table = rows.table() if kinds or rows.is_parsed else table
    elif isinstance(table, pa.Table | pa.RecordBatch) and not keeps_rows:
        table = without_other_rows(table, optional)
    is_path = isinstance(table, str | os.PathLike)
    check_like_fields(open_parquet(Path(table)).schema_arrow if is_path else table, attributes)
    table = with_ranges_applied(table, optional)
    if not kinds:
        return table
    directions = [name for name in DIRECTION if name in types]
    columns = named_columns(table, [*(field["name"] for field in fields), *directions], grid)
    # These have defaults, which must not stand for a column in another letter case.
    for name in {"kind", *directions, *optional} - columns.keys():
        if other := spelt_like(name, columns.keys() - types.keys()):
            columns[name] = columns[other]
    count = next(
        (len(columns[it]) for it in ("kind", "x", "longitude") if _is_column(columns.get(it))), 0
    )
    if "kind" not in columns and len(kinds) > 1:
        raise InvalidError(f"The batch has no column `kind`. The model has {', '.join(kinds)}.")
    kind = columns.get("kind", kinds[0])
    columns["kind"] = _numbers(kind if _is_column(kind) else pa.repeat(kind, count), kinds)
    has_compass = grid.crs and {"east", "north", "latitude", "longitude"} <= columns.keys()
    if has_compass and (types.keys() & {"ex", "ey", "ez"}) - columns.keys() and "ex" not in columns:
        columns |= _along_axes(columns, grid)
    for name in optional:
        if name not in columns and name.partition("[")[0] not in columns:
            if name in _COMMON_COLUMNS:
                raise InvalidError(f"The batch has no column `{name}`.")
            columns[name] = np.full(count, np.nan, "f4")
    return columns


def optional_fields(fields: Sequence[Mapping[str, Any]]) -> list[str]:
    """The names of an observation's fields that may be missing."""
    return [field["name"] for field in fields if field["may_be_missing"]]


def _along_axes(columns: Mapping[str, Any], grid: Grid) -> dict[str, Any]:
    """Turns the direction `east`, `north`, `up` into `ex`, `ey`, `ez`, along the grid's axes."""
    east, north = (floats(name, columns[name]) for name in DIRECTION[:2])
    place = [floats(name, columns[name], "degrees") for name in ("latitude", "longitude")]
    if len({len(it) for it in (east, north, *place)}) > 1:
        raise InvalidError("`east`, `north`, `latitude` and `longitude` must be equally long.")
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
        if pa.types.is_dictionary(column.type):
            column = without_dictionary(column)
        # pandas turns whole numbers into floats if any is missing.
        if pa.types.is_integer(column.type) or pa.types.is_floating(column.type):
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
