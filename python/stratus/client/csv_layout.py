"""Finds a CSV file's header, and splits its rows into cells of text.

pyarrow splits most files. It counts no lines and knows no padding, so Python's own reader finds
the header and the line of an error, and splits a file whose cells are padded.
"""

import contextlib
import csv
import io
import itertools
import os
import re
from collections.abc import Collection, Iterable, Iterator
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from stratus.client.column_types import SHORT_NAMES, spelt_like
from stratus.csv_options import Csv, advice
from stratus.errors import InvalidError
from stratus.grid import AXES

SEPARATORS = ",;\t|"
#: The header is looked for in this many lines.
HEADER_LINES = 200
_PADDED_BLOCK_ROWS = 50_000
_NUMBER = re.compile(r"\s*[-+]?[.,]?\d")
_COMPRESSIONS = {"gzip": rb"\x1f\x8b", "bz2": rb"BZh\d1AY", "zstd": rb"\x28\xb5\x2f\xfd"}
#: What a title may say of all the rows below it.
_OF_A_SITE = {*AXES, "latitude", "longitude", "height", "time"}


class _Header(NamedTuple):
    #: The lines above it, and those up to the first row of data.
    above: int
    lines: int
    separator: str
    cells: list[str]
    #: The rows below it that are no data.
    skipped: list[list[str]]
    #: The last row that is skipped, if it would be data were empty lines counted as rows.
    doubtful: list[str]


class Layout:
    """A file's columns and rows. `usable` has the names that the simulation can use."""

    def __init__(self, source: Csv, usable: Collection[str]) -> None:
        self._source, self._usable = source, usable
        with self._text() as text:
            head = list(itertools.islice(text, HEADER_LINES))
        header = self._find_header(head)
        _, self._above, self._separator, cells, skipped, doubtful = header
        comments = [*itertools.takewhile(lambda it: it.startswith("#"), head[self._above :])]
        comments = [] if source.notes == "keep" else comments
        #: The lines above the header, and the comments just below it.
        self.title = head[: header.above] + comments
        for theirs in source.columns.values():
            if spelt_like(theirs.strip(), cells) is None:
                raise InvalidError(f"{source.path} has no column {theirs!r}. It has {cells}.")
        #: The name of each column, in the simulation's spelling if it uses that column.
        self.names = self._named(cells)
        #: The columns' names, both ours and the file's.
        self.spellings = {*self.names, *(it.strip() for it in cells)}
        if source._heeds_labels:
            self._check_title(head[: header.above])
        near = map(self._cells, head[: header.above][-1:] + comments)
        wide = [it for it in near if len(it) == len(cells) and all(map(str.strip, it[1:]))]
        self._label_rows = [cells, *skipped, *wide]
        if self._has_numbers(doubtful):
            raise InvalidError(
                f"{source.path}, line {self._above}: this row has numbers, but would be skipped, "
                "since `skip_after_header` counts no empty lines. Lower that, or remove them."
            )
        padded = re.compile(rf'{re.escape(self._separator)} +"[^"\s{re.escape(self._separator)}]')
        self._is_padded = self._separator == " " or any(map(padded.search, head[self._above :]))

    def ours(self, name: str) -> str:
        """The simulation's spelling of a name in an option."""
        return spelt_like(name, self._usable) or SHORT_NAMES.get(name.lower(), name)

    def cells_of(self, name: str) -> list[str]:
        """A column's header, and its cells in the rows near that which are no data."""
        at = self.names.index(name)
        return [row[at].strip() for row in self._label_rows if at < len(row)]

    def blocks(self, block_bytes: int) -> Iterator[pa.RecordBatch]:
        """The rows that are not empty, as text. There is at least one block."""
        yield pa.RecordBatch.from_arrays([pa.nulls(0, pa.string())] * len(self.names), self.names)
        rows = (cells for _, cells in self._rows())
        if self._is_padded:
            while part := list(itertools.islice(rows, _PADDED_BLOCK_ROWS)):
                yield pa.record_batch(list(map(pa.array, zip(*part, strict=True))), self.names)
        elif next(rows, None):
            try:
                yield from self._split_by_pyarrow(block_bytes)
            except pa.ArrowInvalid:
                self._check_rows()
                raise

    def line_of(self, row: int) -> int:
        """The line on which a row of `blocks` begins."""
        return next(itertools.islice(self._rows(), row, None))[0]

    def _has_numbers(self, cells: list[str]) -> bool:
        """Whether a row has numbers or dates in most of the used columns that it fills."""
        pairs = zip(self.names, cells, strict=False)
        missing = {*pyarrow.csv.ConvertOptions().null_values, *(self._source.missing or ())}
        used = [it.strip() for name, it in pairs if name in self._usable and name != "kind"]
        used = [it for it in used if it not in missing]
        return 2 * sum(bool(_NUMBER.match(it)) for it in used) > len(used)

    def _cells(self, line: str) -> list[str]:
        with contextlib.suppress(csv.Error):
            return next(_records([line.lstrip("\ufeff")], self._separator, True), [])
        return []

    def _check_title(self, lines: list[str]) -> None:
        """Raises at a line that reaches all used columns, and has numbers in them."""
        last = max(at for at, name in enumerate(self.names) if name in self._usable)
        for number, cells in enumerate(map(self._cells, lines), 1):
            is_wide = len(cells) > last and not any(cells[len(self.names) :])
            if is_wide and not cells[0].lstrip().startswith("#") and self._has_numbers(cells):
                raise InvalidError(
                    f"{self._source.path}, line {number}: this looks like a row of data, but the "
                    f"header is below it, at line {len(lines) + 1}. Move the header to the top, "
                    "or begin each line that is no data with `#`."
                )

    def _stream(self) -> Any:
        with pa.input_stream(path := os.fspath(self._source), compression=None) as file:
            start = file.read(8)
        found = (name for name, magic in _COMPRESSIONS.items() if re.match(magic, start))
        return pa.input_stream(path, compression=next(found, None))

    def _text(self) -> io.TextIOWrapper:
        return io.TextIOWrapper(self._stream(), self._source.encoding, newline="")

    def _find_header(self, lines: list[str]) -> _Header:
        """The first of the records that name the most columns. What is above it is a title."""

        def count(header: _Header) -> int:
            return len({*self._usable} & {*self._named(header.cells)})

        candidates = list(self._candidates(lines))
        if (header := max(candidates, key=count, default=None)) and count(header):
            for above in candidates[: candidates.index(header)]:
                if 2 * count(above) > count(header) and self._begins_table(
                    above, lines[: header.lines]
                ):
                    raise InvalidError(
                        f"{self._source.path} has a table at line {above.lines}, and another "
                        f"header at line {header.lines}. Save each table as a file of its own."
                    )
            return header
        if not (first := "".join(lines).lstrip("\ufeff#").strip()):
            raise InvalidError(f"{self._source.path} is empty.")
        raise InvalidError(
            f"{self._source.path} has no header that names any of {list(self._usable)}. It begins "
            f"with {first.splitlines()[0][:200]!r}. State other names as in "
            f"{advice('columns', 'N', 'latitude')}, and another separator as in "
            f"{advice('separator', ' ')}."
        )

    def _begins_table(self, header: _Header, lines: list[str]) -> bool:
        """Whether numbers follow a record that names more than a site's place and time."""
        names = self._named(header.cells)
        measured = [at for at, it in enumerate(names) if it in {*self._usable} - _OF_A_SITE]
        with contextlib.suppress(csv.Error):
            rows = _records(lines[header.lines :], header.separator, True)
            cells = (row[at] for row in rows if len(row) == len(names) for at in measured)
            return any(map(_NUMBER.match, cells))
        return False

    def _candidates(self, lines: list[str]) -> Iterator[_Header]:
        spellings = [*self._usable, *SHORT_NAMES, *self._source.columns.values()]
        known = {name.strip().lower() for name in spellings}
        for at, separator in itertools.product(
            range(len(lines)), self._source.separator or SEPARATORS
        ):
            records = _records([lines[at].lstrip("\ufeff#"), *lines[at + 1 :]], separator, True)
            with contextlib.suppress(csv.Error):
                cells = [cell.strip() for cell in next(records)]
                if not known.isdisjoint(map(str.lower, cells)):
                    below, count = records.line_num, self._source.skip_after_header
                    skipped = list(itertools.islice(filter(_is_filled, records), count))
                    is_spread = records.line_num > below + count
                    yield _Header(
                        at,
                        at + records.line_num,
                        separator,
                        cells,
                        skipped,
                        skipped[-1] if is_spread and skipped else [],
                    )

    def _named(self, cells: list[str]) -> list[str]:
        """The names of a header's columns. Letter case counts only where it tells two apart."""
        stated = {
            found: self.ours(name)
            for name, theirs in self._source.columns.items()
            if (found := spelt_like(theirs.strip(), cells))
        }
        displaced = {name: f"{name}'" for name in stated.values()}
        names = [(displaced | stated).get(it, it or f"column {n}") for n, it in enumerate(cells, 1)]
        absent = [name for name in self._usable if name not in names]
        loose = {name.lower(): name for name in absent}
        loose |= {short: name for short, name in SHORT_NAMES.items() if name in absent}
        if any("longitude" in (name, loose.get(name.lower())) for name in names):
            # Beside a longitude, `X` is an easting and not a number of cells.
            loose = {key: name for key, name in loose.items() if name not in AXES}
        return [name if name in self._usable else loose.get(name.lower(), name) for name in names]

    def _is_comment(self, start: str) -> bool:
        """Whether a row that lacks the header's width, and begins like this, is to be skipped."""
        return self._source.notes != "keep" and start.lstrip().startswith("#")

    def _split_by_pyarrow(self, block_bytes: int) -> Iterator[pa.RecordBatch]:
        def on_invalid(row: Any) -> str:
            is_filled = row.text.strip(f' \t"{self._separator}')
            is_comment = self._is_comment(row.text) and not re.search("[\r\n]", row.text)
            return "error" if is_filled and not is_comment else "skip"

        options = (
            pyarrow.csv.ReadOptions(
                use_threads=False,
                block_size=block_bytes,
                skip_rows=self._above,
                column_names=self.names,
                encoding=self._source.encoding,
            ),
            pyarrow.csv.ParseOptions(
                delimiter=self._separator, newlines_in_values=True, invalid_row_handler=on_invalid
            ),
            pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(self.names, pa.string())),
        )
        has_line_breaks = False
        with pyarrow.csv.open_csv(self._stream(), *options) as reader:
            for block in reader:
                has_line_breaks = has_line_breaks or any(map(_has_line_break, block.columns))
                yield _without_empty_rows(block)
        if has_line_breaks:
            # pyarrow takes all the rows after a stray quote for one value.
            self._check_rows()

    def _check_rows(self) -> None:
        for _ in self._rows():
            pass

    def _rows(self) -> Iterator[tuple[int, list[str]]]:
        """Each row with the line on which it begins. Raises at a row that is malformed."""
        with self._text() as text:
            below, line = itertools.islice(text, self._above, None), self._above + 1
            records = _records(below, self._separator, self._is_padded, strict=True)
            try:
                for cells in records:
                    if self._is_row(line, cells):
                        yield line, cells
                    line = self._above + records.line_num + 1
            except csv.Error as error:
                raise InvalidError(
                    f"{self._source.path}, line {line}: a quote is not closed ({error})."
                ) from error

    def _is_row(self, line: int, cells: list[str]) -> bool:
        if not (text := "".join(cells)).strip(" \t\r\n\v\f"):
            return False
        if has_break := "\n" in text or "\r" in text:
            ends, width = f"{self._separator}\r\n", len(self.names) - 1
            spans = (it for it in cells if it.count(self._separator) >= max(width, 1))
            if any(it[0] in ends and it[-1] in ends for it in spans):
                raise csv.Error("ditto marks join this row to the next")
        if len(cells) == len(self.names):
            return True
        if self._is_comment(cells[0]) and not has_break:
            return False
        raise InvalidError(
            f"{self._source.path}, line {line}: {self._separator!r} divides the header into "
            f"{len(self.names)} columns, but this row into {len(cells)}: {str(cells)[:200]}."
        )


def _records(lines: Iterable[str], separator: str, is_padded: bool, strict: bool = False) -> Any:
    """Python's reader. A separator that is a space stands for any run of blanks."""
    if separator == " ":
        lines = (line.replace("\t", " ").strip() + "\n" for line in lines)
    return csv.reader(lines, delimiter=separator, skipinitialspace=is_padded, strict=strict)


def _is_filled(cells: list[str]) -> bool:
    return bool("".join(cells).strip())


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
