"""Reads CSV files with pyarrow.

The columns that a simulation uses become numbers or dates, or the file is refused with the line
that does not fit. All other columns stay text, so a station `00123` keeps its zeros. pyarrow counts
no lines, so Python's own reader finds the header, and the line of an error.
"""

import csv
import io
import itertools
import mmap
import os
import re
import tempfile
from collections.abc import Iterable, Iterator, Mapping
from functools import partial
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from stratus.client import text_values
from stratus.csv_options import Csv, advice
from stratus.errors import InvalidError
from stratus.grid import AXES

SEPARATORS = ",;\t|"
#: The header is looked for in this many lines.
HEADER_LINES = 200
BLOCK_BYTES = 4 << 20
_SHORT_NAMES = {"lat": "latitude", "lon": "longitude"}
#: A number in such a column may be seconds, a spreadsheet's days, or digits such as 2026050112.
_TIME_NAME = re.compile(r"(?i)(.*_)?(time|date|datetime|timestamp)")


class _Header(NamedTuple):
    line: int
    separator: str
    #: The name of each column, in the simulation's spelling if it uses that column.
    names: list[str]


def read(source: Csv, types: Mapping[str, str]) -> pa.Table:
    """A file's table. `types` has the type of each column that the simulation can use."""
    try:
        return _Reader(source, types).table()
    except UnicodeError as error:
        raise InvalidError(
            f"{source.path} is not {source.encoding} text: {error}. State its encoding, as in "
            f"{advice('encoding', 'cp1252')}."
        ) from error
    except (OSError, csv.Error, pa.ArrowException) as error:
        raise InvalidError(f"{source.path} is not a readable CSV file: {error}") from error


class _Reader:
    def __init__(self, source: Csv, types: Mapping[str, str]) -> None:
        self._source, self._types = source, types
        self._header = self._find_header()
        self._missing = [*pyarrow.csv.ConvertOptions().null_values, *map(str, source.missing)]
        #: How each column is converted, which its first value decides.
        self._parsers: dict[str, text_values.Parser] = {}
        self._rows = 0

    def table(self) -> pa.Table:
        """The whole file, which is thereby checked before any of it is sent."""
        try:
            return _spooled(map(self._converted, self._blocks()))
        except pa.ArrowInvalid:
            self._check_lines()
            raise

    def _text(self) -> io.TextIOWrapper:
        stream = pa.input_stream(os.fspath(self._source))
        return io.TextIOWrapper(stream, self._source.encoding, newline="")

    def _find_header(self) -> _Header:
        """The first of the lines that name the most columns. What is above it is a title."""
        with self._text() as text:
            lines = [line.lstrip("\ufeff#") for line in itertools.islice(text, HEADER_LINES)]
        spellings = [*self._types, *_SHORT_NAMES, *self._source.columns.values()]
        mentions = re.compile(rf"(?i)(?<!\w)({'|'.join(map(re.escape, spellings))})(?!\w)")
        headers = [
            _Header(number, separator, self._named(next(csv.reader([line], delimiter=separator))))
            for number, line in enumerate(lines, 1)
            if mentions.search(line)
            for separator in self._source.separator or SEPARATORS
        ]
        header = max(headers, key=lambda it: len(self._types.keys() & it.names), default=None)
        if header and self._types.keys() & header.names:
            return header
        if not (first := next(filter(str.strip, lines), "").strip()):
            raise InvalidError(f"{self._source.path} is empty.")
        raise InvalidError(
            f"{self._source.path} has no header that names any of {list(self._types)}. It begins "
            f"with {first[:200]!r}. State other names as in {advice('columns', 'N', 'latitude')}, "
            f"and another separator as in {advice('separator', ' ')}."
        )

    def _named(self, cells: list[str]) -> list[str]:
        """The names of a header's columns. Letter case counts only where it tells two apart."""
        stated = {theirs: ours for ours, theirs in self._source.columns.items()}
        names = [cell.strip() or f"column {number}" for number, cell in enumerate(cells, 1)]
        displaced = {stated[name]: f"{stated[name]}'" for name in names if name in stated}
        names = [(displaced | stated).get(name, name) for name in names]
        absent = [name for name in self._types if name not in names]
        loose = {name.lower(): name for name in absent}
        loose |= {short: name for short, name in _SHORT_NAMES.items() if name in absent}
        if any("longitude" in (name, loose.get(name.lower())) for name in names):
            # Beside a longitude, `X` is an easting and not a number of cells.
            loose = {key: name for key, name in loose.items() if name not in AXES}
        return [name if name in self._types else loose.get(name.lower(), name) for name in names]

    def _blocks(self) -> Iterator[pa.RecordBatch]:
        """The rows that are not empty, as text. There is at least one block."""
        line, separator, names = self._header
        if next(self._lines(), None) is None:
            yield pa.RecordBatch.from_arrays([pa.nulls(0, pa.string())] * len(names), names)
            return
        reader = pyarrow.csv.open_csv(
            os.fspath(self._source),
            pyarrow.csv.ReadOptions(
                use_threads=False,
                block_size=BLOCK_BYTES,
                skip_rows=line + self._source.skip_after_header,
                column_names=names,
                encoding=self._source.encoding,
            ),
            pyarrow.csv.ParseOptions(
                delimiter=separator,
                newlines_in_values=True,
                invalid_row_handler=lambda row: (
                    "error" if row.text.strip(f" \t{separator}") else "skip"
                ),
            ),
            pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(names, pa.string())),
        )
        has_line_breaks = False
        with reader:
            for block in reader:
                has_line_breaks = has_line_breaks or any(map(_has_line_break, block.columns))
                yield _without_empty_rows(block)
        if has_line_breaks:
            # pyarrow takes all the rows after a stray quote for one value.
            self._check_lines()

    def _converted(self, block: pa.RecordBatch) -> pa.RecordBatch:
        columns = [
            self._values(name, text) if name in self._types else text
            for name, text in zip(self._header.names, block.columns, strict=True)
        ]
        self._rows += block.num_rows
        return pa.RecordBatch.from_arrays(columns, self._header.names)

    def _values(self, name: str, text: pa.Array) -> pa.Array:
        text = _without(pc.ascii_trim_whitespace(text), pa.array(self._missing))
        if text.null_count == len(text):
            return pa.nulls(len(text))
        if name not in self._parsers:
            self._parsers[name] = self._parser(name, text.drop_null()[0].as_py())
        try:
            values = self._parsers[name](text)
        except InvalidError:
            raise
        except ValueError as error:
            row = text_values.first_refused(text, self._parsers[name])
            raise self._refusal(name, self._rows + row, text[row].as_py()) from error
        # A code of -999 may be written as -999.0.
        codes = [float(it) for it in self._missing if re.fullmatch(r"[+-]?\d+\.?\d*(e.?\d+)?", it)]
        if not codes or pa.types.is_timestamp(values.type):
            return values
        is_code = pc.is_in(values.cast(pa.float64(), safe=False), pa.array(codes))
        return pc.if_else(is_code, None, values)

    def _parser(self, name: str, first: str) -> text_values.Parser:
        dtype, decimal = self._types[name], self._source.decimal
        if form := self._source.times.get(name):
            return partial(text_values.stated_times, form=form, dtype=dtype, decimal=decimal)
        if text_values.is_iso_date(first) or self._is_time(name):
            return partial(text_values.iso_dates, like=first)
        return partial(text_values.numbers, dtype=dtype, decimal=decimal)

    def _is_time(self, name: str) -> bool:
        """Whether a field is named as a time, and is wide enough for dates."""
        return "8" in self._types[name] and bool(_TIME_NAME.fullmatch(name))

    def _refusal(self, name: str, row: int, value: str) -> InvalidError:
        if form := self._source.times.get(name):
            cause = f"is not a time of the form {form!r}."
        elif text_values.is_iso_date(value):
            cause = (
                "is not a valid date of ISO 8601 in the form of the column's first. State another "
                f"form as in {advice('times', '%Y-%m-%d %H:%M UTC', name)}."
            )
        elif self._is_time(name) or re.match(r"\d+([/. -])\w+\1\d+", value):
            cause = (
                "is not a date such as 2026-05-01T12:00. State its form, as in "
                f"{advice('times', '%d/%m/%Y %H:%M', name)}. For a number, state its units: "
                "'seconds', or a spreadsheet's 'days since 1899-12-30'."
            )
        elif re.fullmatch(r"[+-]?[\d.\s]*,\d+", value) and self._source.decimal != ",":
            cause = (
                f"has a comma. If that is a decimal mark, give {advice('decimal', ',')}. "
                "Remove any mark between thousands."
            )
        else:
            kind = "whole number" if self._types[name].startswith("i") else "number"
            fraction = "" if kind != "number" else f"{self._source.decimal}5"
            cause = (
                f"is not a plain {kind} such as -1234{fraction}. If it stands for a missing "
                f"value, give {advice('missing', [value])}."
            )
        if row == 0 and not re.search(r"\d\d", value):
            cause += f" For a row of units, give {advice('skip_after_header', 1)}."
        line = next(itertools.islice(self._lines(), row, None))
        return InvalidError(
            f"{self._source.path}, line {line}: {value!r} in column `{name}` {cause}"
        )

    def _check_lines(self) -> None:
        for _ in self._lines():
            pass

    def _lines(self) -> Iterator[int]:
        """The line on which each row begins. Raises at a row that is malformed."""
        path, (above, separator, names) = self._source.path, self._header
        above += self._source.skip_after_header
        with self._text() as text:
            rows = csv.reader(itertools.islice(text, above, None), delimiter=separator, strict=True)
            line = above + 1
            try:
                for cells in rows:
                    if any(cell.strip(" \t\r\n\v\f") for cell in cells):
                        if len(cells) != len(names):
                            raise InvalidError(
                                f"{path}, line {line}: {separator!r} divides the header into "
                                f"{len(names)} columns, but this row into {len(cells)}: "
                                f"{str(cells)[:200]}."
                            )
                        yield line
                    line = above + rows.line_num + 1
            except csv.Error as error:
                raise InvalidError(
                    f"{path}, line {line}: a quote is not closed ({error})."
                ) from error


def _without(text: pa.Array, codes: pa.Array) -> pa.Array:
    is_code = pc.is_in(text, codes)
    return pc.if_else(is_code, None, text) if is_code.true_count else text


def _has_line_break(text: pa.Array) -> bool:
    characters = bytes(text.buffers()[2] or b"")
    return b"\n" in characters or b"\r" in characters


def _without_empty_rows(block: pa.RecordBatch) -> pa.RecordBatch:
    is_filled = None
    for text in block.columns:
        has_value = pc.binary_length(pc.ascii_trim_whitespace(text)).cast(pa.bool_())
        is_filled = has_value if is_filled is None else pc.or_(is_filled, has_value)
        if not is_filled.false_count:
            return block
    return block.filter(is_filled)


def _spooled(blocks: Iterable[pa.RecordBatch]) -> pa.Table:
    """The blocks as one table in a temporary file, so that it need not fit in memory."""
    with tempfile.TemporaryFile() as file:
        starts = []
        for block in blocks:
            starts.append(file.tell())
            with pa.ipc.new_stream(file, block.schema) as writer:
                writer.write(block)
        file.flush()
        stored = pa.py_buffer(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
    tables = [pa.ipc.open_stream(stored[start:]).read_all() for start in starts]
    # A column has no type in a block in which all its values are missing.
    kinds = zip(*(table.schema.types for table in tables), strict=True)
    types = [next((it for it in each if it != pa.null()), pa.int64()) for each in kinds]
    columns = [
        pa.chunked_array([part.cast(kind) for it in tables for part in it[at].chunks], kind)
        for at, kind in enumerate(types)
    ]
    return pa.Table.from_arrays(columns, tables[0].schema.names)
