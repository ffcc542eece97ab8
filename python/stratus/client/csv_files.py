"""Reads CSV files.

The columns that a simulation uses become numbers or dates, or the file is refused with the line
that does not fit. All other columns stay text, so a station `00123` keeps its zeros.
"""

import contextlib
import csv
import mmap
import re
import tempfile
from collections.abc import Iterable, Mapping
from functools import partial

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from stratus.client import csv_labels, text_values
from stratus.client.column_types import ColumnType, spelt_like
from stratus.client.csv_codes import Codes
from stratus.client.csv_layout import Layout
from stratus.csv_options import Csv, advice
from stratus.errors import InvalidError
from stratus.units import conversion

BLOCK_BYTES = 4 << 20
_NUMBER = r"^[-+\x{{2212}}]?(\d+{0}?\d*|{0}\d+)([eE][-+]?\d+)?$"
#: The first cell of a row that may be a comment, or a spreadsheet's sum of the other rows.
_NOTE = r"(?i)^\s*(#|((grand |sub)?totals?|sum|mean|average):?\s*$)"


def read(source: Csv, types: Mapping[str, ColumnType]) -> pa.Table:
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
    def __init__(self, source: Csv, types: Mapping[str, ColumnType]) -> None:
        self._source, self._types, self._layout = source, types, Layout(source, types)
        self._times = {self._layout.ours(name): form for name, form in source.times.items()}
        if unknown := [it for it in self._times if not spelt_like(it, self._layout.names)]:
            raise InvalidError(
                f"`times` names {unknown[0]!r}, but {source.path} has {self._layout.names}."
            )
        stated = [str(code).strip() for code in source.missing or ()]
        self._missing = {*pyarrow.csv.ConvertOptions().null_values, *stated}
        #: A code of -999 may be written as -999.0.
        self._codes: list[float] = []
        for code in stated:
            with contextlib.suppress(ValueError):
                self._codes.append(float(code.replace(source.decimal, ".")))
        #: How each column is converted, which its first value decides.
        self._parsers: dict[str, text_values.Parser] = {}
        #: `NA` is missing in any case, so stating it says only that no other number is a code.
        has_no_codes = source.missing is not None and (not stated or "NA" in stated)
        self._usual_codes = None if has_no_codes else Codes()
        self._rows = 0

    def table(self) -> pa.Table:
        """The whole file, which is thereby checked before any of it is sent."""
        table = _spooled(map(self._converted, self._layout.blocks(BLOCK_BYTES)))
        if suspect := self._usual_codes and self._usual_codes.suspect():
            name, code, row = suspect
            stated = [*(self._source.missing or ())]
            raise self._at(
                row,
                f"{code:.10g} in column `{name}` is far from its other values. If it stands for "
                f"a missing value, give {advice('missing', [*stated, f'{code:.10g}'])}. If no "
                f"other number does, give {advice('missing', [*stated, 'NA'])}.",
            )
        fields = [it.with_metadata(self._labels(it.name)) for it in table.schema]
        return pa.Table.from_arrays(table.columns, schema=pa.schema(fields))

    def _labels(self, name: str) -> dict[str, str] | None:
        """What the file says of a used column's units, in the words of CF."""
        is_plain = isinstance(self._types.get(name), str) and name not in self._times
        if not (is_plain and self._source._heeds_labels):
            return None
        header, *others = self._layout.cells_of(name)
        labels = csv_labels.in_cells(name, header, others)
        if "units" not in labels and (
            units := csv_labels.in_title(header, name, self._layout.title, self._layout.spellings)
        ):
            if name == "height" and conversion(units, "m") != 1:
                raise InvalidError(
                    f"A title or comment in {self._source.path} says that `{name}` is in "
                    f"{units}. Put a row of units below the header, and give "
                    f"{advice('skip_after_header', 1)}."
                )
            labels["units"] = units
        return labels or None

    def _converted(self, block: pa.RecordBatch) -> pa.RecordBatch:
        texts, is_note = block.columns, self._notes(block)
        if is_note is not None:
            texts = [pc.if_else(is_note, None, text) for text in texts]
        columns = [
            self._values(name, text) if name in self._types else text
            for name, text in zip(self._layout.names, texts, strict=True)
        ]
        self._rows += block.num_rows
        converted = pa.RecordBatch.from_arrays(columns, self._layout.names)
        return converted if is_note is None else converted.filter(pc.invert(is_note))

    def _notes(self, block: pa.RecordBatch) -> pa.Array | None:
        """Which rows are comments or totals that are to be skipped, if any."""
        if self._source.notes == "keep":
            return None
        if not (is_note := pc.match_substring_regex(block[0], _NOTE)).true_count:
            return None
        if self._source.notes == "skip":
            return is_note
        row = pc.index(is_note, True).as_py()
        raise self._at(
            self._rows + row,
            f"a row that begins with {block[0][row].as_py()!r} may be a comment or a total. Give "
            f"{advice('notes', 'skip')} to leave out such rows, or 'keep' if they are data.",
        )

    def _values(self, name: str, text: pa.Array) -> pa.Array:
        kinds = own if isinstance(own := self._types[name], tuple) else ()
        text = _without(pc.utf8_trim_whitespace(text), pa.array([*self._missing - {*kinds}]))
        if self._codes and not kinds:
            text = pc.if_else(self._is_code(text, str(own)), None, text)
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
        if self._usual_codes and not (kinds or pa.types.is_timestamp(values.type)):
            # A code stands in the file's own units.
            numbers = self._numbers(text) if name in self._times else values
            floats = numbers.cast(pa.float64(), safe=False).to_numpy(zero_copy_only=False)
            self._usual_codes.note(name, floats, self._rows)
        return values

    def _numbers(self, text: pa.Array) -> pa.Array:
        """The cells' numbers, with null for any other text."""
        mark = self._source.decimal
        is_number = pc.match_substring_regex(text, _NUMBER.format(re.escape(mark)))
        return text_values.numbers(pc.if_else(is_number, text, None), "f8", mark)

    def _is_code(self, text: pa.Array, dtype: str) -> pa.Array:
        """Which cells are a stated code in any spelling, and to their field's precision."""
        kind = pa.float32() if dtype == "f4" else pa.float64()
        return pc.is_in(self._numbers(text).cast(kind), pa.array(self._codes).cast(kind))

    def _parser(self, name: str, first: str) -> text_values.Parser:
        dtype, decimal, form = self._types[name], self._source.decimal, self._times.get(name)
        if isinstance(dtype, tuple):
            return text_values.parser(dtype, first, decimal)
        if form:
            is_local = text_values.is_local_form(form)
            parse = partial(text_values.stated_times, form=form, dtype=dtype, decimal=decimal)
        elif text_values.is_time(name, dtype) or text_values.is_iso_date(first):
            is_local = not text_values.has_zone(first)
            parse = partial(text_values.iso_dates, like=first)
        else:
            return text_values.parser(dtype, first, decimal)
        if not is_local or (zone := self._zone(name)) == "UTC":
            return parse
        return lambda text: text_values.in_utc(parse(text), zone)

    def _zone(self, name: str) -> str:
        """The zone of a column whose dates have none."""
        stated = self._source.timezone
        if not stated and (
            words := csv_labels.zone_in(self._layout.title, self._layout.cells_of(name))
        ):
            raise InvalidError(
                f"{self._source.path} says {words!r}, and the dates in `{name}` have no time zone. "
                f"State theirs, as in {advice('timezone', 'America/Chicago')}, '-06:00' or 'UTC'."
            )
        return stated or "UTC"

    def _refusal(self, name: str, row: int, value: str) -> InvalidError:
        if isinstance(dtype := self._types[name], tuple):
            cause = f"is not a kind of the model, which has {', '.join(dtype)}."
        elif self._source.timezone and self._is_valid_in_utc(name, value):
            cause = (
                f"is skipped or repeated as the clocks of {self._source.timezone} change. Give "
                "each date its offset, or leave out that row."
            )
        elif form := self._times.get(name):
            cause = f"is not a time of the form {form!r}."
        elif text_values.is_iso_date(value):
            cause = (
                "is not a valid date of ISO 8601 in the form of the column's first. State another "
                f"form as in {advice('times', '%Y-%m-%d %H:%M UTC', name)}."
            )
        elif text_values.is_time(name, dtype) or re.match(r"\d+([/. -])\w+\1\d+", value):
            cause = (
                "is not a date such as 2026-05-01T12:00. State its form, as in "
                f"{advice('times', '%d/%m/%Y %H:%M', name)}. For a number, state its units: "
                "'seconds', or a spreadsheet's 'days since 1899-12-30'."
            )
        elif re.fullmatch(r"[+-]?[\d.,\s]*,[\d.]+", value) and self._source.decimal != ",":
            cause = (
                f"has a comma. If that is a decimal mark, give {advice('decimal', ',')}. "
                "Remove any mark between thousands."
            )
        else:
            kind = "whole number" if dtype.startswith("i") else "number"
            fraction = "" if kind != "number" else f"{self._source.decimal}5"
            cause = (
                f"is not a plain {kind} such as -1234{fraction}. If it stands for a missing "
                f"value, give {advice('missing', [value])}."
            )
        if row == 0 and not re.search(r"\d\d", value):
            cause += f" For a row of units, give {advice('skip_after_header', 1)}."
        return self._at(row, f"{value!r} in column `{name}` {cause}")

    def _is_valid_in_utc(self, name: str, value: str) -> bool:
        """Whether only its zone keeps a date from being read."""
        try:
            self._parsers[name](pa.array([value]))
        except ValueError as error:
            return isinstance(error, text_values.ClockChangeError)
        return False

    def _at(self, row: int, complaint: str) -> InvalidError:
        return InvalidError(f"{self._source.path}, line {self._layout.line_of(row)}: {complaint}")


def _without(text: pa.Array, codes: pa.Array) -> pa.Array:
    is_code = pc.is_in(text, codes)
    return pc.if_else(is_code, None, text) if is_code.true_count else text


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
