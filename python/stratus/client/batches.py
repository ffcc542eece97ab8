"""Turning the tables and files that users hold into the bodies of batches.

Values are checked by the node that takes a batch, so every client gets the same refusals.
"""

import mmap
import os
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa

from stratus.errors import InvalidError
from stratus.grid import AXES, Grid

MOST_ROWS = 1 << 24
MOST_BYTES = 256 << 20
PLACE = ("latitude", "longitude", "height")
SUFFIXES = (".parquet", ".pq")


def encode(observations: Any, fields: Sequence[str], grid: Grid) -> memoryview:
    """One batch's body. A Parquet file goes as it is, straight from the page cache."""
    if isinstance(observations, str | os.PathLike):
        file = _open(Path(observations))
        _check_size(file.metadata.num_rows, Path(observations).stat().st_size)
        if "x" in file.schema_arrow.names:
            with Path(observations).open("rb") as raw:
                return memoryview(mmap.mmap(raw.fileno(), 0, access=mmap.ACCESS_READ))
        observations = file.read()
    table = _table(observations, fields, grid)
    _check_size(table.num_rows, table.nbytes)
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return memoryview(sink.getvalue()).cast("B")


def files(source: Any) -> list[Path] | None:
    """The Parquet files that a path, a folder or a list of them names; `None` for other things."""
    paths = [source] if isinstance(source, str | os.PathLike) else source
    if not isinstance(paths, Sequence) or not all(isinstance(p, str | os.PathLike) for p in paths):
        return None
    found: list[Path] = []
    for path in map(Path, paths):
        inside = sorted(p for p in path.iterdir() if p.suffix in SUFFIXES) if path.is_dir() else []
        if path.is_dir() and not inside:
            raise InvalidError(f"There are no Parquet files in {path}.")
        found += inside or [path]
    return found


def count_rows(paths: Iterable[Path]) -> int:
    """The number of observations in these files."""
    return sum(_open(path).metadata.num_rows for path in paths)


def divide(paths: Iterable[Path], batch_rows: int) -> Iterator[tuple[str, Any]]:
    """Files as batches with ids. A large file is read a batch at a time."""
    for path in paths:
        file = _open(path)
        if file.metadata.num_rows <= batch_rows and path.stat().st_size <= MOST_BYTES:
            yield path.name, path
            continue
        first = 0
        for rows in file.iter_batches(batch_rows):
            # The id names the rows, so the same call always makes the same batches.
            yield f"{path.name}#{first}", rows
            first += rows.num_rows


def explained(refusal: InvalidError, grid: Grid) -> InvalidError:
    """A node's refusal, and what the grid takes if a position was off it."""
    if not any(reason["reason"] == "off_grid" for reason in refusal.reasons):
        return refusal
    axes = zip(AXES[-len(grid.shape) :], grid.shape, grid.periodic, strict=True)
    spans = ", ".join(
        f"{axis} from 0 to {f'below {n}' if wraps else n - 1}" for axis, n, wraps in axes
    )
    refusal.args = (f"{refusal}. Positions count in cells: {spans}.",)
    return refusal


def _open(path: Path) -> Any:
    import pyarrow.parquet as pq

    try:
        return pq.ParquetFile(path)
    except (OSError, pa.ArrowException) as error:
        advice = " Use `sim.ingest` for a folder." if path.is_dir() else ""
        raise InvalidError(f"{path} is not a readable Parquet file: {error}{advice}") from error


def _check_size(rows: int, size_bytes: int) -> None:
    if rows > MOST_ROWS or size_bytes > MOST_BYTES:
        raise InvalidError(
            f"A batch holds at most {MOST_ROWS:,} rows and {MOST_BYTES >> 20} MiB, and this has "
            f"{rows:,} rows and {size_bytes >> 20} MiB. `sim.ingest` sends it as many batches."
        )


def _table(observations: Any, fields: Sequence[str], grid: Grid) -> pa.Table:
    columns = _columns(observations)
    if "x" not in columns and "longitude" in columns:
        if "latitude" not in columns:
            raise InvalidError("The batch has a column `longitude` but no `latitude`.")
        columns |= grid.cells(*(columns[name] for name in PLACE if name in columns))
    # The node never sees the other columns, among which is the one that was misspelt.
    for name in fields:
        if name not in columns and name not in AXES[: -len(grid.shape)]:
            other = " Or give `latitude` and `longitude`." if name in AXES else ""
            raise InvalidError(f"The batch has no column `{name}`. It has {list(columns)}.{other}")
    arrays = {name: _array(name, columns[name]) for name in fields if name in columns}
    if len({len(array) for array in arrays.values()}) > 1:
        lengths = ", ".join(f"{name} has {len(array)}" for name, array in arrays.items())
        raise InvalidError(f"A batch's columns must be equally long, but {lengths}.")
    return pa.Table.from_arrays(list(arrays.values()), list(arrays))


def _columns(observations: Any) -> dict[str, Any]:
    if isinstance(observations, pa.Table | pa.RecordBatch):
        return dict(zip(observations.schema.names, observations.columns, strict=True))
    if isinstance(observations, np.ndarray) and observations.dtype.names:
        return {name: observations[name] for name in observations.dtype.names}
    if hasattr(observations, "to_dataframe"):
        observations = observations.to_dataframe().reset_index()
    if hasattr(observations, "items"):
        return {str(name): column for name, column in observations.items()}
    if hasattr(observations, "__arrow_c_stream__"):
        return _columns(pa.table(observations))
    raise InvalidError(
        f"A {type(observations).__name__} is not a batch. Give an Arrow table, a DataFrame, "
        "a dict of columns, a structured array or the path of a Parquet file."
    )


def _array(name: str, column: Any) -> pa.Array | pa.ChunkedArray:
    if isinstance(column, pa.Array | pa.ChunkedArray):
        return column
    try:
        values = np.asanyarray(column)
        if values.ndim != 1 or isinstance(column, Mapping):
            raise ValueError(f"its shape is {values.shape}")
        values = values.astype(values.dtype.newbyteorder("="), copy=False)
        if values.dtype.kind not in "iuf" or np.ma.isMaskedArray(values):
            return pa.array(values)
        # `pa.array` would import pandas, and make a cycle's first batch a second late.
        buffer = pa.py_buffer(np.ascontiguousarray(values))
        return pa.Array.from_buffers(pa.from_numpy_dtype(values.dtype), len(values), [None, buffer])
    except (TypeError, ValueError, pa.ArrowException) as error:
        raise InvalidError(f"Column `{name}` is not one row of numbers: {error}") from error
