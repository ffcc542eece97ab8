"""Parquet and CSV files: their names as batches, and their rows."""

import contextlib
import hashlib
import os
import re
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass, field, replace
from functools import cached_property
from pathlib import Path
from typing import Any, NamedTuple, Self
from urllib.parse import unquote

import pyarrow as pa

from stratus.client.column_types import SPARSE, ColumnType, spelt_like
from stratus.csv_options import Csv
from stratus.errors import InvalidError
from stratus.grid import AXES

PARQUET_ENDING = re.compile(r"(?i)\.(parquet|parq|pq)(\.(gzip|gz|snappy|zstd?|br|brotli|lz4))?$")
CSV_ENDING = re.compile(r"(?i)\.[ct]sv(\.gz|\.gzip|\.bz2|\.zstd?)?$")
#: Digits that may be a date, perhaps with its hour, minute and second.
_DATE_DIGITS = re.compile(r"(19|20)\d\d(0[1-9]|1[0-2])([0-2]\d|3[01])(\d\d){0,3}")
#: It leaves room in an id for the number of a part's first row.
_MAX_NAME_BYTES = 240
_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"


@dataclass(frozen=True)
class InputFile:
    """A file of observations."""

    path: Path
    #: The id of its batch: its path from the folder that was given, or from above its partitions.
    name: str
    #: How to read it, if it is a CSV file.
    csv: Csv | None = field(default=None, hash=False)

    @classmethod
    def of(cls, given: str | os.PathLike[str], inside: Path | None = None) -> Self:
        """The file that is given, or the one at the relative path `inside` a given folder."""
        if isinstance(given, cls):
            return given
        path = Path(given) / (inside or "")
        own = inside.parts if inside else (path.name,)
        options = given if isinstance(given, Csv) else Csv(path)
        is_stated = not inside and (options is given or path.suffix.lower() == ".txt")
        is_csv = CSV_ENDING.search(path.name) or (
            is_stated and not PARQUET_ENDING.search(path.name)
        )
        name, real = _with_partitions(absolute(path).parents[len(own) - 1], own)
        name = real if real.endswith(f"/{name}") else name
        name = _with_linked_partitions(absolute(path), name)
        return cls(path, name, replace(options, path=path) if is_csv else None)

    def __fspath__(self) -> str:
        return str(self.path)

    @property
    def is_table(self) -> bool:
        """Whether it is known to be a CSV or Parquet file."""
        if not self.path.suffix and not self.csv and self.path.is_file():
            # Hive and Trino give their files no ending.
            with contextlib.suppress(OSError), self.path.open("rb") as file:
                return file.read(4) == b"PAR1"
        return bool(self.csv or PARQUET_ENDING.search(self.name))

    @cached_property
    def tails(self) -> frozenset[str]:
        """The ids that it could have: its name, and its path from each folder above it."""
        ways = absolute(self.path).parts, in_real_folder(self.path).parts
        tails = ("/".join(parts[start:]) for parts in ways for start in range(1, len(parts)))
        return frozenset([self.name, *tails])

    def hashes(self) -> "Hashes":
        """Reads all its bytes."""
        # A Zarr store is one radar volume.
        inner = sorted(it for it in self.path.rglob("*") if it.is_file())
        version, parts = _version(self.path), []
        try:
            for path in inner or [self.path]:
                with path.open("rb") as file:
                    within = os.fsencode(f"/{path.relative_to(self.path)}" if inner else "")
                    parts.append(within + b"\0" + hashlib.file_digest(file, "sha256").digest())
            return Hashes(self.path, version, parts, self.path.stat().st_ctime_ns)
        except OSError as error:
            raise InvalidError(f"Cannot read {self.path}: {error.strerror}.") from error

    def partitions(self) -> dict[str, str]:
        """The values that its folders, such as `day=3`, give to all its rows."""
        return partitions_of(self.name)


def stem(name: str) -> str:
    """A name without the ending that makes it a Parquet or CSV file."""
    return (CSV_ENDING if CSV_ENDING.search(name) else PARQUET_ENDING).sub("", name)


def partitions_of(name: str) -> dict[str, str]:
    """The values in the folders of a file's id."""
    pairs = (folder.split("=", 1) for folder in name.split("/")[:-1] if "=" in folder)
    return {unquote(key): unquote(value) for key, value in pairs}


def are_compatible(one: Mapping[str, str], other: Mapping[str, str]) -> bool:
    """Whether two sets of partitions may be those of one table: no column has two values."""
    return all(other.get(key, value) == value for key, value in one.items())


def _with_partitions(folder: Path, own: tuple[str, ...]) -> list[str]:
    """A path within a folder, from the outermost partition: as given, and behind any links."""
    ways = folder.parts, Path(os.path.realpath(folder)).parts
    return [_from_partition(way, own) for way in ways]


def _with_linked_partitions(path: Path, name: str) -> str:
    """Adds the partitions that a link below the innermost one leads into, as `latest` may."""
    inner = next((it for it in path.parents if "=" in it.name), path.anchor)
    *folders, own = name.split("/")
    known = [*folders, *Path(os.path.realpath(inner)).parts]
    keys = {it.partition("=")[0] for it in known if "=" in it}
    real = _with_partitions(path.parent, (own,))[1].split("/")[:-1]
    linked = [it for it in real if "=" in it and it.partition("=")[0] not in keys]
    return "/".join([*folders, *linked, own])


def _from_partition(way: tuple[str, ...], own: tuple[str, ...]) -> str:
    """The path from the outermost partition that leaves it an id."""
    names = ["/".join([*way[at:], *own]) for at, part in enumerate(way) if "=" in part]
    fitting = [it for it in names if len(os.fsencode(it)) <= _MAX_NAME_BYTES]
    return next(iter(fitting or (names if names and "=" in way[-1] else ())), "/".join(own))


class _Version(NamedTuple):
    """What changes when a file is written or replaced."""

    inode: int
    size_bytes: int
    written_ns: int


def _version(path: Path) -> _Version | None:
    with contextlib.suppress(OSError):
        found = path.stat()
        return _Version(found.st_ino, found.st_size, found.st_mtime_ns)
    return None


class Hashes(NamedTuple):
    """The hashes of a file's bytes. Their digests are stored, so they must never change."""

    path: Path
    version: _Version | None
    parts: list[bytes]
    #: When it was last written or put in place. Unlike the usual time, no copy keeps this one.
    changed_ns: int

    @property
    def digest(self) -> str:
        """It depends on the bytes alone."""
        return self.named("")

    def named(self, base_name: str) -> str:
        """The digest that 0.3.0 gave these bytes under this name."""
        whole = b"".join(os.fsencode(base_name) + part for part in self.parts)
        return hashlib.sha256(whole).hexdigest()[:16]

    def check_unchanged(self) -> None:
        """Raises unless what has been read from the path since has these hashes."""
        _check_version(self.path, self.version)


def _check_version(path: Path, version: _Version | None) -> None:
    if _version(path) != version:
        raise InvalidError(f"{path} changed while it was read. Send it again.")


class Rows:
    """A file's rows. A CSV file is read at once, and a Parquet file when its rows are asked for.

    `types` has the type of each column that the simulation can use. With `optional`, the rows are
    those that `without_other_rows` keeps.
    """

    def __init__(
        self,
        file: InputFile,
        types: Mapping[str, ColumnType],
        optional: Collection[str] | None = None,
    ) -> None:
        self.file, self._types, self._parsed = file, types, None
        self._version = _version(file.path)
        if file.csv:
            from stratus.client import csv_files

            self._parsed = csv_files.read(file.csv, types)
            self._check_unchanged()
        elif optional is not None and sparse_columns(
            open_parquet(file.path).schema_arrow, optional
        ):
            self._parsed = without_other_rows(self.table(), optional)
        self.count: int = len(self._parsed) if self._parsed is not None else count_rows(file.path)

    @property
    def is_parsed(self) -> bool:
        """Whether the rows have been read, since a node cannot take the file as it is."""
        return self._parsed is not None

    def table(self, content: Any = None) -> pa.Table:
        """All the rows. `content` is that of a Parquet file, if it has been read."""
        if self._parsed is not None:
            return self._with_partitions(self._parsed)
        with reading(self.file.path):
            return self._with_partitions(open_parquet(self.file.path, content).read())

    def parts(self, max_rows: int) -> Iterator[pa.RecordBatch]:
        """Opens the file, and gives its rows a part at a time."""
        if self._parsed is not None:
            return map(self._with_partitions, self._parsed.to_batches(max_rows))
        opened = open_parquet(self.file.path)
        self._check_unchanged()
        return map(self._with_partitions, opened.iter_batches(max_rows))

    def span(self, start: int, count: int) -> pa.Table:
        """So many rows from `start` on. The file must have them."""
        kept, position = [], 0
        with reading(self.file.path):
            for part in self.parts(count):
                if position + len(part) > start:
                    kept.append(part.slice(max(start - position, 0)))
                if (position := position + len(part)) >= start + count:
                    break
        return pa.Table.from_batches(kept).slice(0, count)

    def check_not_written_over(self) -> None:
        """An open file stays the same if it is only removed, or another is moved to its path."""
        now, then = _version(self.file.path), self._version
        if now and then and now.inode == then.inode:
            self._check_unchanged()

    def _check_unchanged(self) -> None:
        _check_version(self.file.path, self._version)

    def _with_partitions(self, rows: Any) -> Any:
        for key, text in self.file.partitions().items():
            name = key if key.lower() in AXES else spelt_like(key, self._types) or key
            if name in self._types and name not in rows.schema.names:
                rows = rows.append_column(name, pa.repeat(self._value(name, text), len(rows)))
        return rows

    def _value(self, name: str, text: str) -> pa.Scalar:
        from stratus.client import text_values

        column = pa.array([None if text == _NULL_PARTITION else text], pa.string())
        lead, dtype = (
            f"{self.file.path} is in a partition whose `{name}` is {text!r}",
            self._types[name],
        )
        if text_values.is_time(name, dtype) and _DATE_DIGITS.fullmatch(text):
            raise InvalidError(
                f"{lead}, which may be a date or seconds. Name it like `{name}=2026-05-01`, "
                f"or `{name}={text}.0` for seconds."
            )
        try:
            return text_values.parser(dtype, text)(column)[0]
        except ValueError as error:
            if isinstance(dtype, tuple):
                raise InvalidError(f"{lead}. The model has {', '.join(dtype)}.") from error
            raise InvalidError(
                f"{lead}, which is neither a date nor a number that the model's field can hold."
            ) from error


def sparse_columns(schema: pa.Schema, optional: Collection[str]) -> list[str]:
    """The `SPARSE` columns, but for those that a model can do without."""
    return [
        it.name
        for it in schema
        if it.name not in optional and SPARSE.items() <= (it.metadata or {}).items()
    ]


def without_other_rows(table: Any, optional: Collection[str]) -> Any:
    """An Arrow table without the rows that lack one of its `sparse_columns`."""
    for name in sparse_columns(table.schema, optional):
        table = table.filter(table[name].is_valid())
    return table


def absolute(path: Path) -> Path:
    """The path from the root, with no `..`. Links keep their own names."""
    return Path(os.path.normpath(path.absolute()))


def in_real_folder(path: Path) -> Path:
    """The path behind any links to its folders."""
    return Path(os.path.realpath(path.parent)) / path.name


def count_rows(path: Path) -> int:
    """The number of rows in a Parquet file."""
    return open_parquet(path).metadata.num_rows


def open_parquet(path: Path, content: Any = None) -> Any:
    """A Parquet file, or this content of it, whose checksums are checked as it is read."""
    import pyarrow.parquet as pq

    with reading(path):
        source = path if content is None else pa.BufferReader(content)
        # Spark's dates hold any year, but nanoseconds of 64 bits only those from 1677 to 2262.
        return pq.ParquetFile(
            source, page_checksum_verification=True, coerce_int96_timestamp_unit="us"
        )


@contextlib.contextmanager
def reading(path: Path) -> Iterator[None]:
    """Turns a failure to read a Parquet file into a refusal that names it."""
    try:
        yield
    except (OSError, UnicodeError, pa.ArrowException) as error:
        advice = " Use `sim.ingest` for a folder." if path.is_dir() else ""
        raise InvalidError(f"{path} is not a readable Parquet file: {error}{advice}") from error
