"""Turning the tables and files that users hold into the bodies of batches.

Values are checked by the node that takes a batch, so every client gets the same refusals.
"""

import contextlib
import hashlib
import io
import itertools
import os
import re
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa

from stratus.client import coordinates, members
from stratus.client.batch_ids import default_id
from stratus.decoding import coding_of, decoded, is_labelled, without_range, without_stale_range
from stratus.errors import InvalidError
from stratus.grid import AXES, Grid
from stratus.units import conversion, in_units, split_units

MAX_ROWS = 1 << 24
MAX_BYTES = 256 << 20
#: Every node takes 16 MiB from any user. This leaves room for a table's headers.
ANY_NODE_BYTES = 15 << 20
#: A file's column may be wider than the model's.
MAX_VALUE_BYTES = 8
#: A node counts a shorter row as this long.
MIN_ROW_BYTES = 16
PLACE = ("latitude", "longitude", "height")
#: The columns that can give a vertical position in the units of the grid's levels.
VERTICAL = ("height", "level")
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


def encode(observations: Any, fields: Collection[str], grid: Grid) -> Pieces:
    """Encodes one batch's body, without copying the columns. `fields` may map names to types."""
    if isinstance(observations, str | os.PathLike):
        path = Path(observations)
        _check_size(open_parquet(path).metadata.num_rows, path.stat().st_size)
        # The file is read once, so that the batch stays the same if the file changes.
        content = path.read_bytes()
        file = open_parquet(path, content)
        if _is_ready(file.schema_arrow, fields, grid):
            return (memoryview(content),)
        with reading(path):
            observations = file.read()
    return _serialized(_table(observations, fields, grid))


def _is_ready(schema: pa.Schema, fields: Collection[str], grid: Grid) -> bool:
    """Whether a node can take a Parquet file with these columns as it is."""
    names = {*schema.names}
    lacks_z = "z" in grid.axes and "z" not in names
    # A node would take Parquet's durations for plain integers.
    has_durations = any(pa.types.is_duration(it.type) for it in schema if it.name in fields)
    return (
        "x" in names and names.isdisjoint(_vector_sizes(fields)) and not (lacks_z or has_durations)
    )


def _serialized(table: pa.Table) -> Pieces:
    _check_size(table.num_rows, table.nbytes)
    is_large = table.nbytes >= MIN_UNCOPIED_BYTES * len(table.to_batches())
    sink: Any = _Collector() if is_large else pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return tuple(sink.pieces) if is_large else (memoryview(sink.getvalue()).cast("B"),)


def rereadable(observations: Any, fields: Collection[str], grid: Grid) -> Any:
    """The same table, in a form that can be read twice, as a stream cannot.

    A file that is not sent as it is may be replaced between two reads.
    """
    if isinstance(observations, str | os.PathLike):
        path = Path(observations)
        if not _is_ready((file := open_parquet(path)).schema_arrow, fields, grid):
            _check_size(file.metadata.num_rows, path.stat().st_size)
            with reading(path):
                return file.read()
    is_stream = hasattr(observations, "__arrow_c_stream__") and not hasattr(observations, "items")
    if is_stream and not isinstance(observations, pa.Table | pa.RecordBatch):
        return pa.table(observations)
    return observations


def all_columns(
    observations: Any, body: Pieces, fields: Collection[str], grid: Grid
) -> dict[str, Any]:
    """Everything that can tell a table from another: all its columns, and its labels."""
    if isinstance(observations, str | os.PathLike):
        path = Path(observations)
        with reading(path):
            observations = open_parquet(path, body[0] if body[0][:4] == b"PAR1" else None).read()
    if isinstance(observations, pa.Table | pa.RecordBatch):
        observations = _with_pandas_types(observations)
    if hasattr(observations, "coords"):
        pairs = list(_flattened(_dataset(observations), fields, grid).items())
    else:
        pairs = _pairs(observations)
    is_dict = isinstance(observations, Mapping) and not hasattr(observations, "coords")
    holders = (
        [observations[key] for key in sorted(observations, key=str)] if is_dict else [observations]
    )
    for holder in holders:
        for name, label in _labels(holder, with_coords=is_dict):
            if not any(name == other and _is_copy(label, column) for other, column in pairs):
                pairs.append((name, label))
    columns: dict[str, Any] = {}
    # A table that has lost pandas' metadata shows its levels only by their names.
    has_keys = any(_count_levels(holder) > 1 for holder in holders) or any(
        re.match(r"__index_level_[1-9]", name) for name, _ in pairs
    )
    for name, column in pairs:
        # An index of integers that has no name, and no other level, only numbers the rows.
        kind = str(getattr(column, "type", getattr(column, "dtype", "")))
        if name.startswith("__index_level_") and re.match(r"(?i)u?int\d", kind) and not has_keys:
            continue
        if name in PLACE and split_units(column)[1]:
            with contextlib.suppress(InvalidError):
                column = in_units(name, column, "m" if name == "height" else "degrees")
        while name in columns:
            name += "'"
        columns[name] = column
    return columns


def _with_pandas_types(table: Any) -> Any:
    """The table as a process reads it once pandas has registered its periods and intervals."""
    kinds = ((field.metadata or {}).get(b"ARROW:extension:name", b"") for field in table.schema)
    if not any(kind.startswith(b"pandas.") for kind in kinds):
        return table
    import pandas as pd

    # The first conversion registers both types.
    pa.array(pd.interval_range(0, 1))
    with pa.ipc.new_stream(sink := pa.BufferOutputStream(), table.schema) as writer:
        writer.write(table)
    return pa.ipc.open_stream(sink.getvalue()).read_all()


def _labels(holder: Any, *, with_coords: bool) -> list[tuple[str, Any]]:
    """The index of a table or a Series, or the coordinates of a DataArray."""
    if with_coords and hasattr(holder, "coords"):
        return [(str(name), label.variable) for name, label in holder.coords.items()]
    index: Any = getattr(holder, "index", None)
    if not hasattr(index, "get_level_values"):
        return _stored_ranges(holder)
    return [
        (f"__index_level_{level}__" if name is None else str(name), index.get_level_values(level))
        for level, name in enumerate(index.names)
    ]


def _count_levels(holder: Any) -> int:
    """The number of levels in the index of a table or a Series."""
    if isinstance(holder, pa.Table | pa.RecordBatch):
        return len((holder.schema.pandas_metadata or {}).get("index_columns", []))
    return getattr(getattr(holder, "index", None), "nlevels", 0)


def _is_copy(label: Any, column: Any) -> bool:
    return label is column or default_id({"": label}) == default_id({"": column})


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


def covered(body: Pieces, columns: Collection[str], fields: Collection[str], grid: Grid) -> bool:
    """Whether a body depends on all these columns of its table."""
    if body[0][:4] == b"PAR1":
        return True
    if "x" in columns:
        return {*columns} <= {*fields}
    # Places replace the positions that they give.
    given = {"latitude": "y", "longitude": "x"} | ({"height": "z"} if "z" in grid.axes else {})
    replaced = {axis for place, axis in given.items() if place in columns}
    return {*columns} <= {*fields, *given} - replaced


def undecoded(observations: Any, fields: Collection[str], grid: Grid) -> Pieces | None:
    """The body that 0.2.0 sent, if that differs: it did not unpack the arrays of a dict."""
    if not isinstance(observations, dict) or not any(map(coding_of, observations.values())):
        return None
    raw = {
        name: column.drop_attrs().assign_attrs(units=column.attrs.get("units"))
        if hasattr(column, "coords")
        else column
        for name, column in observations.items()
    }
    try:
        return encode(raw, fields, grid)
    except InvalidError:
        return None


def positions(table: Any, grid: Grid) -> tuple[np.ndarray, dict[str, Any]]:
    """A table's positions in cells, with a row for each, and all its other columns."""
    if isinstance(table, str | os.PathLike):
        with reading(path := Path(table)):
            table = open_parquet(path).read()
    table = rereadable(table, grid.axes, grid)
    placed = _table(table, grid.axes, grid)
    cells = [in_units(axis, np.asarray(placed[axis]), "1") for axis in grid.axes]
    others = {k: v for k, v in _columns(table, grid.axes, grid).items() if k not in AXES}
    return np.stack(cells, axis=1), others


def check_invalid(invalid: str) -> str:
    """Returns `invalid`, or raises unless it names a way to treat invalid rows."""
    if invalid not in ("raise", "drop"):
        raise InvalidError(f'`invalid` is "raise" or "drop", not {invalid!r}.')
    return invalid


def content_id(body: Pieces) -> str:
    """The default id that 0.2.0 gave a batch: a hash of its body."""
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
        inside = [p for p in visible(path) if p.suffix in SUFFIXES] if path.is_dir() else []
        if path.is_dir() and not inside:
            raise InvalidError(f"There are no Parquet files in {path}.")
        found += inside or [path]
    return found


def visible(folder: Path) -> list[Path]:
    """A folder's entries, but for those that a writer hides until they are complete."""
    return sorted(path for path in folder.iterdir() if path.name[0] not in "._")


def count_rows(paths: Iterable[Path]) -> int:
    """The number of observations in these files."""
    return sum(open_parquet(path).metadata.num_rows for path in paths)


def rows_for_any_node(fields: Collection[str]) -> int:
    """The most rows in a batch that no node is too small for. Stored ids depend on it."""
    return ANY_NODE_BYTES // max(len(fields) * MAX_VALUE_BYTES, MIN_ROW_BYTES)


def is_too_large(refusal: Exception) -> bool:
    """Whether a batch was refused for its size, by the cluster or by the node that received it."""
    return "smaller batches" in str(refusal) or "smaller request" in str(refusal)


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


def open_parquet(path: Path, content: Any = None) -> Any:
    """A Parquet file, or this content of it, whose checksums are checked as it is read."""
    import pyarrow.parquet as pq

    with reading(path):
        source = path if content is None else pa.BufferReader(content)
        return pq.ParquetFile(source, page_checksum_verification=True)


@contextlib.contextmanager
def reading(path: Path) -> Iterator[None]:
    """Turns a failure to read a Parquet file into a refusal that names it."""
    try:
        yield
    except (OSError, UnicodeError, pa.ArrowException) as error:
        advice = " Use `sim.ingest` for a folder." if path.is_dir() else ""
        raise InvalidError(f"{path} is not a readable Parquet file: {error}{advice}") from error


def _check_size(rows: int, size_bytes: int) -> None:
    if rows > MAX_ROWS or size_bytes > MAX_BYTES:
        raise InvalidError(
            f"A batch holds at most {MAX_ROWS:,} rows and {MAX_BYTES >> 20} MiB, and this has "
            f"{rows:,} rows and {size_bytes >> 20} MiB. `sim.ingest` sends it as many batches."
        )


def _table(observations: Any, fields: Collection[str], grid: Grid) -> pa.Table:
    columns = _columns(observations, fields, grid)
    for name, size in _vector_sizes(fields).items():
        if name in columns:
            _check_units(name, columns[name], grid)
            columns |= members.columns(name, columns[name], size)
    for name in columns.keys() & fields:
        _check_units(name, columns[name], grid)
    columns |= _positions(columns, grid)
    # Report a missing column here. Only the client can list the other columns, one of which may be
    # a misspelling.
    for name in fields:
        if name not in columns and name not in AXES[: -len(grid.shape)]:
            other = " Or give `latitude` and `longitude`." if name in AXES else ""
            raise InvalidError(f"The batch has no column `{name}`. It has {list(columns)}.{other}")
    arrays = {n: _array(n, columns[n], _is_integer(n, fields)) for n in fields if n in columns}
    if len({len(array) for array in arrays.values()}) > 1:
        lengths = ", ".join(f"{name} has {len(array)}" for name, array in arrays.items())
        raise InvalidError(f"A batch's columns must be equally long, but {lengths}.")
    return pa.Table.from_arrays(list(arrays.values()), list(arrays))


def _positions(columns: dict[str, Any], grid: Grid) -> dict[str, Any]:
    """The positions in cells that follow from a table's geographic and vertical columns."""
    is_geographic = "x" not in columns and "longitude" in columns
    if is_geographic and "latitude" not in columns:
        raise InvalidError("The batch has a column `longitude` but no `latitude`.")
    uses_height = "z" in grid.axes and (is_geographic or "z" not in columns)
    if uses_height and coordinates.points_down(columns.get("height")):
        raise InvalidError("Column `height` is a depth. Give metres above sea level.")
    has_level = "level" in columns and (grid.levels or grid.vertical)
    if "z" in grid.axes and "z" not in columns and has_level:
        vertical = {"z": grid.vertical_cells(columns["level"])}
    elif "z" not in columns and "height" in columns and grid.levels and not grid.vertical:
        vertical = {"z": grid.vertical_cells(columns["height"])}
    elif "z" in columns and "height" not in columns and (grid.vertical or grid.levels):
        vertical = {}
    elif is_geographic:
        return grid.cells(columns["latitude"], columns["longitude"], columns.get("height"))
    else:
        return {}
    if is_geographic:
        return vertical | grid.horizontal_cells(columns["latitude"], columns["longitude"])
    return vertical


def _vector_sizes(fields: Collection[str]) -> Counter[str]:
    return Counter(name.partition("[")[0] for name in fields if "[" in name)


def _is_integer(name: str, fields: Collection[str]) -> bool:
    return isinstance(fields, Mapping) and str(fields.get(name)).startswith("i")


def _check_units(name: str, column: Any, grid: Grid) -> None:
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
    attributes = column.attrs if is_labelled(column) else {}
    if coordinates.names_a_place(name := attributes.get("standard_name")):
        return f"a {name}"
    at = AXES.index(axis) - 3
    if "spacing" in attributes and axis in grid.axes:
        is_in_cells = (grid.origin[at], grid.spacing[at], attributes["spacing"]) == (0, 1, 1)
        return None if is_in_cells else "a grid's coordinate"
    return None


def _columns(observations: Any, fields: Collection[str], grid: Grid) -> dict[str, Any]:
    if hasattr(observations, "to_dataframe") and hasattr(observations, "coords"):
        return _flattened(_dataset(observations), fields, grid)
    pairs = _pairs(observations)
    for name, count in Counter(name for name, _ in pairs).items():
        if count > 1 and name in (*fields, *PLACE, *VERTICAL):
            raise InvalidError(f"The batch has two columns named `{name}`.")
    return dict(pairs)


def _pairs(observations: Any) -> list[tuple[str, Any]]:
    if isinstance(observations, pa.Table | pa.RecordBatch):
        return list(zip(observations.schema.names, observations.columns, strict=True))
    if isinstance(observations, np.ndarray) and observations.dtype.names:
        return [(name, observations[name]) for name in observations.dtype.names]
    if hasattr(observations, "items"):
        return [(str(name), column) for name, column in observations.items()]
    if hasattr(observations, "__arrow_c_stream__"):
        return _pairs(pa.table(observations))
    raise InvalidError(
        f"A {type(observations).__name__} is not a batch. Give an Arrow table, a DataFrame, "
        "a dict of columns, a structured array or the path of a Parquet file."
    )


def _dataset(labelled: Any) -> Any:
    return labelled if hasattr(labelled, "data_vars") else labelled.to_dataset()


def _flattened(dataset: Any, fields: Collection[str], grid: Grid) -> dict[str, Any]:
    """A Dataset's variables as columns, with their labels.

    Only the variables that the model uses are broadcast. An extra dimension of an unused variable
    would otherwise repeat every observation.
    """
    import xarray as xr

    for name, size in _vector_sizes(fields).items():
        if name in dataset.variables:
            dataset = dataset.drop_vars(name).assign(members.columns(name, dataset[name], size))
    # A dimension without coordinates gives positions in cells, unless there are longitudes.
    placed = "x" not in dataset.variables and "longitude" in dataset.variables
    known = {*dataset.variables, *(() if placed else dataset.dims)}
    for axis in known.intersection(grid.axes).difference(dataset.variables) if grid.crs else ():
        if other := coordinates.placing_variable(dataset, axis, fields):
            raise InvalidError(
                f"The batch's `{axis}` only numbers its rows, and `{other}` says where they are. "
                f"Name its places `latitude`, `longitude` and `height`, or give `{axis}` in cells."
            )
    wanted = [*fields, *(PLACE if placed else ())]
    if "z" in grid.axes and "z" not in known:
        wanted += [name for name in VERTICAL if name in dataset.variables]
    used = {name: dataset[name].variable for name in wanted if name in known}
    sizes = {d: n for d, n in dataset.sizes.items() if any(d in v.dims for v in used.values())}
    columns = {str(name): variable for name, variable in dataset.variables.items()}
    for name, variable in used.items():
        # Broadcasting would drop the mask of a lazy array. Loading turns it into NaN.
        loaded = variable.copy(data=variable.data.compute()) if variable.chunks else variable
        values = loaded.set_dims(sizes).data.ravel()
        columns[name] = xr.Variable("row", values, variable.attrs, variable.encoding)
    return columns


def _is_nullable(column: Any) -> bool:
    """Whether this is a pandas column of numbers that marks its missing values with `pd.NA`."""
    return hasattr(getattr(column, "dtype", None), "numpy_dtype")


def _array(name: str, column: Any, is_integer: bool) -> pa.Array | pa.ChunkedArray:
    if isinstance(column, pa.Array | pa.ChunkedArray):
        return column
    try:
        # NumPy has no time zones, and Arrow has no units of time above a second.
        if getattr(getattr(column, "dtype", None), "tz", None) or _is_nullable(column):
            return pa.array(column.data if is_labelled(column) else column)
        values = decoded(name, without_stale_range(name, column), exact=is_integer)
        if values.dtype.kind in "mM" and np.datetime_data(values.dtype)[0] in "YMWDhm":
            values = values.astype(f"{values.dtype.kind}8[s]")
        if values.ndim != 1 or isinstance(column, Mapping):
            raise ValueError(f"its shape is {values.shape}")
        if np.ma.is_masked(values) and _is_masked_by_range(name, column):
            raise InvalidError(
                f"Column `{name}` has values that count as missing, since they are beyond its "
                "`valid_range`. Drop those rows, or that attribute if it no longer applies."
            )
        values = values.astype(values.dtype.newbyteorder("="), copy=False)
        if values.dtype.kind not in "iuf" or np.ma.isMaskedArray(values):
            return pa.array(values)
        # Avoid `pa.array`: it imports pandas, which delays the first batch by a second.
        buffer = pa.py_buffer(np.ascontiguousarray(values))
        return pa.Array.from_buffers(pa.from_numpy_dtype(values.dtype), len(values), [None, buffer])
    except InvalidError:
        raise
    except (TypeError, ValueError, pa.ArrowException) as error:
        raise InvalidError(f"Column `{name}` is not one row of numbers: {error}") from error


def _is_masked_by_range(name: str, column: Any) -> bool:
    """Whether nothing but its valid range makes a column's values missing."""
    plain = without_range(column)
    return plain is not column and not np.ma.is_masked(decoded(name, plain, exact=True))
