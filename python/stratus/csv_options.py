"""What a user can state about a CSV file."""

import codecs
import os
from collections.abc import Mapping, Sequence
from dataclasses import KW_ONLY, dataclass, field
from typing import Literal

from stratus.errors import InvalidError


@dataclass(frozen=True)
class Csv:
    """A CSV file, or a folder with some, and how to read it. It can stand wherever a path can.

    Args:
        path: The file, whatever its name ends in, or the folder.
        separator: The character between values, if it is not a comma, semicolon, tab or bar.
        decimal: The decimal mark.
        encoding: The text's encoding, such as "cp1252" or "utf-16".
        columns: The header's name for each column that it names otherwise: `{"t": "TMP"}`.
        times: For each column of times that are not ISO 8601, a format of `strptime` or CF units:
            `{"time": "%d/%m/%Y %H:%M"}`, `"days since 1899-12-30"` or `"seconds"`.
        timezone: The zone of dates that have none, such as "America/Chicago" or "-06:00". The
            default is UTC, but a file that names another zone outside its rows needs this.
        missing: What stands for a missing value, beside an empty cell, `NA`, `NaN` and the like.
            A lone value such as -999 or 9999.9 is refused unless it is stated. An empty list, or
            one with "NA", says that all other numbers are values.
        skip_after_header: How many rows below the header are not data, such as a row of units.
        notes: Whether to "skip" or "keep" rows that begin with `#`, or with a cell such as `Total`.
    """

    path: str | os.PathLike[str]
    _: KW_ONLY
    separator: str | None = None
    decimal: str = "."
    encoding: str = "utf-8"
    columns: Mapping[str, str] = field(default_factory=dict)
    times: Mapping[str, str] = field(default_factory=dict)
    timezone: str | None = None
    missing: Sequence[str | float] | None = None
    skip_after_header: int = 0
    notes: Literal["skip", "keep"] | None = None
    # The cycling service clears this to read a file as 0.3.0 did, with no title and no units.
    _heeds_labels: bool = field(default=True, repr=False)

    def __post_init__(self) -> None:
        for name, mark in ("separator", self.separator), ("decimal", self.decimal):
            if mark is not None and not (len(mark) == 1 and mark.isascii() and mark not in '"\r\n'):
                raise InvalidError(f"A CSV file's `{name}` is one character, not {mark!r}.")
        if not (isinstance(self.columns, Mapping) and isinstance(self.times, Mapping)):
            raise InvalidError("`columns` and `times` are dicts, whose keys are the model's names.")
        if isinstance(self.missing, str | float | int):
            raise InvalidError(f"`missing` is a list, such as [{self.missing!r}].")
        if self.notes not in (None, "skip", "keep"):
            raise InvalidError(f'`notes` is "skip" or "keep", not {self.notes!r}.')
        try:
            codecs.lookup(self.encoding)
        except LookupError as error:
            raise InvalidError(f"Python knows no encoding {self.encoding!r}.") from error
        if self.timezone is not None and not _is_zone(self.timezone):
            raise InvalidError(f"{self.timezone!r} is no zone such as 'Europe/Paris' or '+01:00'.")

    def __fspath__(self) -> str:
        return os.fspath(self.path)


def _is_zone(name: str) -> bool:
    import pyarrow as pa
    import pyarrow.compute as pc

    try:
        return bool(pc.assume_timezone(pa.array([0], pa.timestamp("s")), name))
    except (TypeError, pa.ArrowException):
        return False


def advice(option: str, value: object, column: str | None = None) -> str:
    """How to give an option, in Python and on the command line."""
    in_python = {column: value} if column else value
    flag = f"--csv-{option.replace('_', '-')}" + (f" {column}" if column else "")
    words = " ".join(f"{flag} {it!r}" for it in (value if isinstance(value, list) else [value]))
    return f"`stratus.Csv(path, {option}={in_python!r})` or `{words}`"
