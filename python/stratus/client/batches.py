"""Turning the tables and files that users hold into the bodies of batches.

Values are checked by the node that takes a batch, so every client gets the same refusals.
"""

import hashlib
import io
import itertools
import mmap
import os
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa

from stratus.errors import InvalidError
from stratus.grid import AXES, Grid
from stratus.units import conversion, split_units

MAX_ROWS = 1 << 24
MAX_BYTES = 256 << 20
PLACE = ("latitude", "longitude", "height")
SUFFIXES = (".parquet", ".pq")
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


def encode(observations: Any, fields: Sequence[str], grid: Grid) -> Pieces:
    """Encodes one batch's body, without copying the columns or a Parquet file."""
    if isinstance(observations, str | os.PathLike):
        file = _open(Path(observations))
        _check_size(file.metadata.num_rows, Path(observations).stat().st_size)
        if "x" in file.schema_arrow.names:
            with Path(observations).open("rb") as raw:
                return (memoryview(mmap.mmap(raw.fileno(), 0, access=mmap.ACCESS_READ)),)
        observations = file.read()
    table = _table(observations, fields, grid)
    _check_size(table.num_rows, table.nbytes)
    is_large = table.nbytes >= MIN_UNCOPIED_BYTES * len(table.to_batches())
    sink: Any = _Collector() if is_large else pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return tuple(sink.pieces) if is_large else (memoryview(sink.getvalue()).cast("B"),)


def content_id(body: Pieces) -> str:
    """The default id of a batch: a hash of its body."""
    digest = hashlib.sha256()
    for piece in body:
        digest.update(piece)
    return digest.hexdigest()[:32]


def joined(body: Pieces) -> pa.Buffer:
    """A body in one piece."""
    return pa.py_buffer(body[0] if len(body) == 1 else b"".join(body))


def first_rows(body: Pieces, count: int) -> pa.Table:
    """Up to `count` rows from the start of a body that a node has accepted."""
    buffer = joined(body)
    if body[0][:4] != b"PAR1":
        return pa.ipc.open_stream(buffer).read_all().slice(0, count)
    import pyarrow.parquet as pq

    file = pq.ParquetFile(pa.BufferReader(buffer))
    return pa.Table.from_batches(itertools.islice(file.iter_batches(count), 1), file.schema_arrow)


def files(source: Any) -> list[Path] | None:
    """The Parquet files named by a path, a folder or a list of those. Otherwise `None`."""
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
        if file.metadata.num_rows <= batch_rows and path.stat().st_size <= MAX_BYTES:
            yield path.name, path
            continue
        first = 0
        for rows in file.iter_batches(batch_rows):
            # The id contains the first row's number, so repeating the call sends the same batches.
            yield f"{path.name}#{first}", rows
            first += rows.num_rows


def explained(refusal: InvalidError, grid: Grid) -> InvalidError:
    """A node's refusal, with the grid's valid range added if a position was outside it."""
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
    if rows > MAX_ROWS or size_bytes > MAX_BYTES:
        raise InvalidError(
            f"A batch holds at most {MAX_ROWS:,} rows and {MAX_BYTES >> 20} MiB, and this has "
            f"{rows:,} rows and {size_bytes >> 20} MiB. `sim.ingest` sends it as many batches."
        )


def _table(observations: Any, fields: Sequence[str], grid: Grid) -> pa.Table:
    columns = _columns(observations, fields)
    for name in columns.keys() & fields:
        _check_units(name, columns[name])
    if "x" not in columns and "longitude" in columns:
        if "latitude" not in columns:
            raise InvalidError("The batch has a column `longitude` but no `latitude`.")
        if "z" in columns and "height" not in columns and grid.vertical:
            columns |= grid.horizontal_cells(columns["latitude"], columns["longitude"])
        else:
            columns |= grid.cells(*(columns[name] for name in PLACE if name in columns))
    # Report a missing column here. Only the client can list the other columns, one of which may be
    # a misspelling.
    for name in fields:
        if name not in columns and name not in AXES[: -len(grid.shape)]:
            other = " Or give `latitude` and `longitude`." if name in AXES else ""
            raise InvalidError(f"The batch has no column `{name}`. It has {list(columns)}.{other}")
    arrays = {name: _array(name, columns[name]) for name in fields if name in columns}
    if len({len(array) for array in arrays.values()}) > 1:
        lengths = ", ".join(f"{name} has {len(array)}" for name, array in arrays.items())
        raise InvalidError(f"A batch's columns must be equally long, but {lengths}.")
    return pa.Table.from_arrays(list(arrays.values()), list(arrays))


def _check_units(name: str, column: Any) -> None:
    """Refuses a column that would need converting: a model declares no units to convert to."""
    plain, units = split_units(column)
    if name in AXES and units and conversion(units, "m"):
        raise InvalidError(
            f"Column `{name}` is in {units}, but positions count in cells. Convert it, or give "
            "`latitude`, `longitude` and `height` instead."
        )
    if plain is not column:
        raise InvalidError(
            f"Column `{name}` is a quantity in {units}. Give plain numbers in the units that the "
            "model expects, for example with `.m_as(...)`."
        )


def _columns(observations: Any, fields: Sequence[str]) -> dict[str, Any]:
    if isinstance(observations, pa.Table | pa.RecordBatch):
        pairs = list(zip(observations.schema.names, observations.columns, strict=True))
    elif isinstance(observations, np.ndarray) and observations.dtype.names:
        pairs = [(name, observations[name]) for name in observations.dtype.names]
    elif hasattr(observations, "to_dataframe") and hasattr(observations, "coords"):
        pairs = _flattened(observations, fields)
    elif hasattr(observations, "items"):
        pairs = [(str(name), column) for name, column in observations.items()]
    elif hasattr(observations, "__arrow_c_stream__"):
        return _columns(pa.table(observations), fields)
    else:
        raise InvalidError(
            f"A {type(observations).__name__} is not a batch. Give an Arrow table, a DataFrame, "
            "a dict of columns, a structured array or the path of a Parquet file."
        )
    for name, count in Counter(name for name, _ in pairs).items():
        if count > 1 and name in (*fields, *PLACE):
            raise InvalidError(f"The batch has two columns named `{name}`.")
    return dict(pairs)


def _flattened(labelled: Any, fields: Sequence[str]) -> list[tuple[str, Any]]:
    """A Dataset's variables as columns, with their units.

    Only the variables that the model uses are broadcast. An extra dimension of an unused variable
    would otherwise repeat every observation.
    """
    import xarray as xr

    dataset = labelled if isinstance(labelled, xr.Dataset) else labelled.to_dataset()
    dataset = xr.decode_cf(dataset, decode_times=False, decode_timedelta=False)
    # A dimension without coordinates gives positions in cells, unless there are longitudes.
    placed = "x" not in dataset.variables and "longitude" in dataset.variables
    known = {*dataset.variables, *(() if placed else dataset.dims)}
    wanted = [*fields, *(PLACE if placed else ())]
    used = {name: dataset[name].variable for name in wanted if name in known}
    sizes = {d: n for d, n in dataset.sizes.items() if any(d in v.dims for v in used.values())}
    columns = {str(name): variable for name, variable in dataset.variables.items()}
    for name, variable in used.items():
        columns[name] = xr.Variable("row", variable.set_dims(sizes).data.ravel(), variable.attrs)
    return list(columns.items())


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
        # Avoid `pa.array`: it imports pandas, which delays the first batch by a second.
        buffer = pa.py_buffer(np.ascontiguousarray(values))
        return pa.Array.from_buffers(pa.from_numpy_dtype(values.dtype), len(values), [None, buffer])
    except (TypeError, ValueError, pa.ArrowException) as error:
        raise InvalidError(f"Column `{name}` is not one row of numbers: {error}") from error
