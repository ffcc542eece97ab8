"""Converts text to numbers and dates: the cells of a CSV file, and the values of partitions."""

import re
from collections.abc import Callable
from functools import partial

import pyarrow as pa
import pyarrow.compute as pc

from stratus.client.column_types import ColumnType, spelt_like
from stratus.units import in_seconds

#: Converts a column of text. It raises a `ValueError` if any value does not fit.
Parser = Callable[[pa.Array], pa.Array]
#: A number in such a column may be seconds, a spreadsheet's days, or digits such as 2026050112.
_TIME_NAME = re.compile(r"(?i)(.*_)?(time|date|datetime|timestamp)")


class ClockChangeError(ValueError):
    """A zone's clocks never show this time, or show it twice."""


def parser(dtype: ColumnType, first: str, decimal: str = ".") -> Parser:
    """How to convert a column of this type, whose first value is `first`."""
    if isinstance(dtype, tuple):
        return partial(kind_names, kinds=dtype)
    if is_iso_date(first):
        return partial(iso_dates, like=first)
    return partial(numbers, dtype=dtype, decimal=decimal)


def is_time(name: str, dtype: ColumnType) -> bool:
    """Whether a field is named as a time, and is wide enough for dates."""
    return "8" in dtype and bool(_TIME_NAME.fullmatch(name))


def kind_names(text: pa.Array, kinds: tuple[str, ...]) -> pa.Array:
    """Kinds in the model's spelling. They may be given by number, unless any is named by one."""
    numbered = {} if any(map(str.isdigit, kinds)) else {str(n): it for n, it in enumerate(kinds)}
    given = text.drop_null().unique()
    names = [spelt_like(it, kinds) or numbered.get(it) for it in given.to_pylist()]
    if None in names:
        raise ValueError("a kind is not the model's")
    return pa.array(names, pa.string()).take(pc.index_in(text, given))


def is_iso_date(text: str) -> bool:
    """Whether a value begins as a date of ISO 8601 does."""
    return bool(re.match(r"\d{4}-\d\d-\d\d", text))


def numbers(text: pa.Array, dtype: str, decimal: str = ".") -> pa.Array:
    """The numbers for a field of this type. An integer may be written as 12.0."""
    text = pc.replace_substring(text, "\N{MINUS SIGN}", "-")
    if decimal != ".":
        # A point then separates thousands, or the decimal mark was stated wrongly.
        if pc.any(pc.match_substring(text, ".")).as_py():
            raise ValueError("a number has a point")
        text = pc.replace_substring(text, decimal, ".")
    if not dtype.startswith("i"):
        return text.cast(pa.float64())
    if not pc.all(pc.ascii_is_decimal(text)).as_py():
        text = pc.replace_substring_regex(text, r"^(?:\+|(-))?(\d+)(?:\.0*)?$", r"\1\2")
    return text.cast(pa.int64())


def iso_dates(text: pa.Array, like: str) -> pa.Array:
    """Dates of ISO 8601. All have a time zone if `like` has one, and otherwise all are in UTC."""
    return text.cast(pa.timestamp("ns", "UTC" if has_zone(like) else None)).cast(pa.timestamp("ns"))


def has_zone(date: str) -> bool:
    """Whether a date of ISO 8601 has a time zone."""
    return bool(re.search(r"[Z+-]", date[len("2026-05-01") :]))


def is_local_form(form: str) -> bool:
    """Whether times of this form are readings of a clock, whose zone the form does not give."""
    is_date = "%" in form or " since " in form
    return is_date and not re.search(r"%[zZ]|UTC|GMT|Z$|since 1970-0?1-0?1|:\d\d ?[-+]\d", form)


def in_utc(times: pa.Array, zone: str) -> pa.Array:
    """Converts the dates of a zone, or their seconds since 1970."""
    is_date = pa.types.is_timestamp(times.type)
    dates = times if is_date else pc.round(times).cast(pa.int64()).cast(pa.timestamp("s"))
    try:
        converted = pc.assume_timezone(dates, zone).cast(dates.type)
    except pa.ArrowInvalid as error:
        raise ClockChangeError from error
    return converted if is_date else pc.add(times, pc.subtract(converted, dates).cast(pa.int64()))


def stated_times(text: pa.Array, form: str, dtype: str, decimal: str) -> pa.Array:
    """Times in a format of `strptime`, or in CF units such as `days since 1899-12-30`."""
    if "%" in form:
        import pandas as pd

        dates = pd.to_datetime(text.to_pandas(), format=form, utc=True)
        return pa.array(dates).cast(pa.timestamp("ns"))
    given = numbers(text, "f8", decimal).to_numpy(zero_copy_only=False)
    seconds = pa.array(in_seconds(given, form), from_pandas=True)
    # A spreadsheet rounds its fractions of a day, so 08:00 may be just before 08:00.
    return pc.round(seconds).cast(pa.int64()) if dtype.startswith("i") else seconds


def first_refused(text: pa.Array, parse: Parser) -> int:
    """The position of the first value that `parse` refuses, given that it refuses some."""
    good, bad = 0, len(text)
    while bad - good > 1:
        middle = (good + bad) // 2
        try:
            parse(text[good:middle])
            good = middle
        except ValueError:
            bad = middle
    return good
