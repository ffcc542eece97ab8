"""Turning the tables and files that users hold into the bodies of batches.

Values are checked by the node that takes a batch, so every client gets the same refusals.
"""

import io
import itertools
import os
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa

from stratus.client.column_labels import is_plain
from stratus.client.column_types import spelt_like, usable_types
from stratus.client.columns import (
    model_table,
    named_columns,
    second_places,
)
from stratus.client.members import vector_sizes
from stratus.client.table_files import InputFile, Rows, open_parquet
from stratus.errors import Error, InvalidError
from stratus.grid import AXES, Grid
from stratus.mesh import mesh_of
from stratus.units import in_units

MAX_ROWS = 1 << 24
DEFAULT_BATCH_ROWS = 250_000
#: A batch's own reach is stored in one byte for each axis.
MAX_BATCH_REACH = 255
MAX_BYTES = 256 << 20
#: Every node takes 16 MiB from any user. This leaves room for a table's headers.
ANY_NODE_BYTES = 15 << 20
#: A file's column may be wider than the model's.
MAX_VALUE_BYTES = 8
#: A node counts a shorter row as this long.
MIN_ROW_BYTES = 16
#: A smaller table is copied into one buffer, which is cheaper than one send for each column.
MIN_UNCOPIED_BYTES = 256 << 10

#: A batch's body, in pieces.
Pieces = tuple[memoryview, ...]


class _Collector(io.RawIOBase):
    """A file that keeps references to the buffers written to it, so that no column is copied."""

    def __init__(self) -> None:
        self.pieces: list[memoryview] = []

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        self.pieces.append(memoryview(data).cast("B"))
        return len(self.pieces[-1])


def encode(observations: Any, fields: Collection[str], grid: Grid) -> Pieces:
    """Encodes one batch's body, without copying the columns. `fields` may map names to types."""
    if isinstance(observations, str | os.PathLike):
        rows = _rows_of_batch(observations, fields, grid)
        # The file is read once, so that the batch stays the same if the file changes.
        content = None if rows.file.csv else rows.file.path.read_bytes()
        if content and _is_ready(rows.file, content, fields, grid):
            return (memoryview(content),)
        observations = rows.table(content)
    return _serialized(model_table(observations, fields, grid))


def _rows_of_batch(path: str | os.PathLike[str], fields: Collection[str], grid: Grid) -> Rows:
    rows = Rows(InputFile.of(path), usable_types(fields, grid))
    _check_size(rows.count, 0 if rows.file.csv else rows.file.path.stat().st_size)
    return rows


def _is_ready(file: InputFile, content: bytes | None, fields: Collection[str], grid: Grid) -> bool:
    """Whether a node can take a file as it is."""
    if file.csv or mesh_of(grid) or any(spelt_like(key, fields) for key in file.partitions()):
        return False
    schema = open_parquet(file.path, content).schema_arrow
    used = [column.type for column in schema if column.name in fields]
    # A node would take Parquet's durations for plain integers, and knows only some decimals.
    needs_cast = any(pa.types.is_duration(it) or pa.types.is_decimal(it) for it in used)
    names = {*schema.names}
    needs_cast |= not all(is_plain(column) for column in schema if column.name in fields)
    is_placed = {*grid.axes} <= names and not second_places(names, fields, grid)
    return is_placed and names.isdisjoint(vector_sizes(fields)) and not needs_cast


def empty(fields: Collection[str]) -> Pieces:
    """The body of a batch with no rows, given all the columns that nodes hold."""
    return _serialized(pa.table(dict.fromkeys(fields, pa.array([], pa.int32()))))


def _serialized(table: pa.Table) -> Pieces:
    _check_size(table.num_rows, table.nbytes)
    is_large = table.nbytes >= MIN_UNCOPIED_BYTES * len(table.to_batches())
    sink: Any = _Collector() if is_large else pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return tuple(sink.pieces) if is_large else (memoryview(sink.getvalue()).cast("B"),)


def _labels(holder: Any) -> list[tuple[str, Any]]:
    """The index of a table."""
    index: Any = getattr(holder, "index", None)
    if not hasattr(index, "get_level_values"):
        return _stored_ranges(holder)
    return [
        (f"__index_level_{level}__" if name is None else str(name), index.get_level_values(level))
        for level, name in enumerate(index.names)
    ]


def _stored_ranges(table: Any) -> list[tuple[str, Any]]:
    """A named index of evenly spaced integers, which pandas stores in a table's metadata."""
    if not isinstance(table, pa.Table | pa.RecordBatch):
        return []
    indexes = (table.schema.pandas_metadata or {}).get("index_columns", [])
    return [
        (str(it["name"]), np.arange(it["start"], it["stop"], it["step"]))
        for it in indexes
        if isinstance(it, dict)
        and it["name"] is not None
        # A slice keeps the metadata of the whole table, and pandas then ignores it too.
        and len(range(it["start"], it["stop"], it["step"])) == table.num_rows
    ]


def positions(table: Any, grid: Grid) -> tuple[np.ndarray, dict[str, Any]]:
    """A table's positions in cells, with a row for each, and its other columns and named index."""
    if isinstance(table, str | os.PathLike):
        table = Rows(InputFile.of(table), usable_types(grid.axes, grid)).table()
    is_stream = hasattr(table, "__arrow_c_stream__") and not hasattr(table, "items")
    if is_stream and not isinstance(table, pa.Table | pa.RecordBatch):
        # A stream can be read only once.
        table = pa.table(table)
    placed = model_table(table, grid.axes, grid)
    cells = [in_units(axis, np.asarray(placed[axis]), "1") for axis in grid.axes]
    columns = dict(_labels(table)) | named_columns(table, grid.axes, grid)
    others = {k: v for k, v in columns.items() if k not in AXES and not k.startswith("__index_")}
    return np.stack(cells, axis=1), others


def check_invalid(invalid: str) -> str:
    """Returns `invalid`, or raises unless it names a way to treat invalid rows."""
    if invalid not in ("raise", "drop"):
        raise InvalidError(f'`invalid` is "raise" or "drop", not {invalid!r}.')
    return invalid


def checked_reach(reach: Any, most: Sequence[int]) -> tuple[int, ...] | None:
    """A batch's reach along each axis. `most` is the model's."""
    if reach is None:
        return None
    cells, most = np.asarray(reach), [min(it, MAX_BATCH_REACH) for it in most]
    is_whole = cells.dtype.kind in "iu" and cells.shape in ((), (len(most),))
    if not (is_whole and ((cells >= 0) & (cells <= most)).all()):
        raise InvalidError(
            f"`reach` is a number of cells, or one for each axis, up to the model's {tuple(most)}. "
            f"It cannot be {reach!r}."
        )
    return tuple(np.broadcast_to(cells, len(most)).tolist())


def joined(body: Pieces) -> pa.Buffer:
    """A body in one piece."""
    return pa.py_buffer(body[0] if len(body) == 1 else b"".join(body))


def first_rows(body: Pieces, count: int) -> pa.Table:
    """Up to `count` rows from the start of a body that a node has accepted."""
    buffer = joined(body)
    if body[0][:4] != b"PAR1":
        return pa.ipc.open_stream(buffer).read_all().slice(0, count)
    file = open_parquet(Path(), buffer)
    return pa.Table.from_batches(itertools.islice(file.iter_batches(count), 1), file.schema_arrow)


def rows_for_any_node(fields: Collection[str]) -> int:
    """The most rows in a batch that no node is too small for. Stored ids depend on it."""
    return ANY_NODE_BYTES // max(len(fields) * MAX_VALUE_BYTES, MIN_ROW_BYTES)


def is_too_large(refusal: Exception) -> bool:
    """Whether a batch was refused for its size, by the cluster or by the node that received it."""
    return isinstance(refusal, Error) and refusal.code == "send_smaller"


def explained(refusal: InvalidError, grid: Grid) -> InvalidError:
    """A node's refusal, with what it needs to know of the grid if a position was refused."""
    unplaced = (it["reason"] == "not_finite" and it["column"] in AXES for it in refusal.reasons)
    if grid.crs and any(unplaced):
        refusal.args = (f"{refusal}. A missing latitude, longitude or height gives no position",)
    if not any(reason["reason"] == "off_grid" for reason in refusal.reasons):
        return refusal
    if mesh_of(grid):
        refusal.args = (f"{refusal}. It lies beyond the mesh's outermost centres, or its levels.",)
        return refusal
    axes = zip(AXES[-len(grid.shape) :], grid.shape, grid.periodic, strict=True)
    spans = ", ".join(
        f"{axis} from 0 to {f'below {n}' if wraps else n - 1}" for axis, n, wraps in axes
    )
    refusal.args = (f"{refusal}. Positions count in cells: {spans}.",)
    return refusal


def _check_size(rows: int, size_bytes: int) -> None:
    if rows > MAX_ROWS or size_bytes > MAX_BYTES:
        refusal = InvalidError(
            f"A batch holds at most {MAX_ROWS:,} rows and {MAX_BYTES >> 20} MiB, and this has "
            f"{rows:,} rows and {size_bytes >> 20} MiB. `sim.ingest` sends it as many batches."
        )
        refusal.code = "send_smaller"
        raise refusal
