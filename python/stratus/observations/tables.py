"""What the readers and writers share about a table of observations."""

import os
from collections.abc import Collection, Mapping
from typing import Any

import numpy as np
import pandas as pd

from stratus.client.column_types import DIRECTION, spelt_like
from stratus.client.columns import paired_by_label
from stratus.client.members import MEMBER_NAME
from stratus.decoding import decoded, is_labelled, without_stale_range
from stratus.errors import InvalidError
from stratus.units import in_seconds, in_units, split_units

_UNITS = {"latitude": "degrees", "longitude": "degrees", "height": "m", "pressure": "Pa"}
#: The kinds, in DART's and JEDI's names, that are the wind towards the east or the north.
_WINDS = {
    towards: rf"(?i)(.*_)?{letter}_?(10_METER_)?WIND(_COMPONENT|(_AT)?_\d+M)?"
    rf"|(wind{towards}ward|{towards}ward_wind)(_?At_?(\d+M|surface))?"
    for towards, letter in [("east", "U"), ("north", "V")]
}


def as_frame(table: Any) -> pd.DataFrame:
    """A DataFrame, from that or an Arrow table, a Dataset or a dict of columns.

    Labelled columns are paired and decoded as a batch's are, and places get their usual units.
    """
    if isinstance(table, str | os.PathLike):
        raise InvalidError(f"{table!r} is not a table. Use `stratus.observations.read` for a file.")
    try:
        return _frame(stacked(table))
    except InvalidError:
        raise
    except ValueError as error:
        raise InvalidError(f"These columns do not form a table: {error}") from error


def stacked(table: Any) -> Any:
    """A Dataset whose values have several dimensions, as in a swath, with a row for each value."""
    has_values = hasattr(table, "data_vars") and "value" in table
    dims = table["value"].dims if has_values else ()
    along = [str(it) for it in dims if not MEMBER_NAME.fullmatch(str(it))]
    return table.stack({"_".join(along): along}, create_index=False) if len(along) > 1 else table


def _frame(table: Any) -> pd.DataFrame:
    if not isinstance(table, Mapping):
        return table.to_pandas() if hasattr(table, "to_pandas") else pd.DataFrame(table)
    given = {name: table[name] for name in getattr(table, "variables", table)}
    rows = {it.dims[0] for it in given.values() if is_labelled(it) and it.ndim == 1}
    rows = {dim for dim in rows if not MEMBER_NAME.fullmatch(str(dim))}
    indexes = []
    if hasattr(table, "variables"):
        rows = {*given["value"].dims} if np.ndim(given.get("value", 0)) == 1 else rows
        own = {name: it for name, it in given.items() if name not in rows}
        given = {name: it for name, it in own.items() if not it.ndim or rows & {*it.dims}}
        indexes = [_index(table, dim) for dim in rows]
    paired = paired_by_label({name: _with_rows_first(it, rows) for name, it in given.items()}, ())
    indexes = [it.index for it in paired.values() if isinstance(it, pd.Series)] or indexes
    index = max(indexes, key=len, default=None)
    plain = {name: _plain(name, it) for name, it in paired.items()}
    return pd.DataFrame({name: _by_position(it, index) for name, it in plain.items()}, index)


def _by_position(column: Any, index: Any) -> Any:
    """A Series of full length with other row numbers, to which pandas would give gaps."""
    is_whole = isinstance(column, pd.Series) and len(column) == len(index)
    has_labels = is_whole and column.index.is_unique and column.index.isin(index).all()
    return column.array if is_whole and not has_labels else column


def _index(dataset: Any, dimension: Any) -> pd.Index:
    """The labels of a Dataset's rows, in the usual units if they are places or times."""
    if dimension in (*_UNITS, "time") and dimension in dataset.coords:
        return pd.Index(np.asarray(_plain(dimension, dataset[dimension])), name=dimension)
    index = dataset.get_index(dimension)
    return index.rename(None) if dimension in (*_UNITS, "time") else index


def with_usual_columns(frame: pd.DataFrame) -> pd.DataFrame:
    """Finds the columns that a batch also takes from an index, or in another letter case."""
    absent = {"qc", *DIRECTION} - {*frame.columns, *frame.index.names}
    numbers = [*map(str, frame.select_dtypes(["number", "bool"]).columns)]
    if not {"height", "pressure"} & {*frame.columns, *frame.index.names}:
        for name in "height", "pressure":
            if other := spelt_like(name, numbers):
                raise InvalidError(
                    f"Call the column {other!r} {name!r}, in {_UNITS[name]}, if it is the vertical "
                    "position. Otherwise give it another name."
                )
    spelt = {spelt_like(name, numbers): name for name in absent}
    frame = frame.rename(columns=spelt)
    levels = {*frame.index.names} & {*_UNITS, *DIRECTION, "time", "kind"} - {*frame.columns}
    return frame.reset_index(sorted(levels, key=str)) if levels else frame


def _with_rows_first(column: Any, rows: Collection[Any]) -> Any:
    def rank(dim: Any) -> tuple[bool, bool]:
        return bool(MEMBER_NAME.fullmatch(str(dim))), dim not in rows

    return column.transpose(*sorted(column.dims, key=rank)) if is_labelled(column) else column


def _plain(name: str, column: Any) -> Any:
    """A column's values, with no labels."""
    bare, units = split_units(column)
    if units and name in _UNITS:
        bare = in_units(name, column, _UNITS[name])
    elif is_labelled(bare):
        bare = decoded(name, without_stale_range(name, bare))
        bare = _filled(bare)
        bare = in_seconds(bare, units) if name == "time" and units else bare
    return list(np.asarray(_filled(bare))) if np.ndim(bare) == 2 else bare


def _filled(values: Any) -> Any:
    return np.ma.filled(values.astype("f8"), np.nan) if np.ma.is_masked(values) else values


def dates(frame: pd.DataFrame) -> pd.Series:
    """The column `time` as dates in UTC. Its numbers are seconds since 1970."""
    if frame["time"].dtype.kind in "iuf":
        return pd.to_datetime(frame["time"], unit="s")
    return pd.to_datetime(frame["time"], utc=True, format="ISO8601").dt.tz_localize(None)


def floats(frame: pd.DataFrame, name: str) -> np.ndarray:
    """A column's numbers. They are NaN where the table has none."""
    return (
        frame[name].to_numpy("f8", na_value=np.nan)
        if name in frame
        else np.full(len(frame), np.nan)
    )


def members(frame: pd.DataFrame, name: str) -> np.ndarray:
    """A column of vectors as a matrix. It has no columns if the table has no such vectors."""
    rows = {n: it for n, it in enumerate(frame.get(name, ())) if np.ndim(it) == 1}
    matrix = np.full((len(frame), max(map(len, rows.values()), default=0)), np.nan)
    for number, row in rows.items():
        matrix[number] = _filled(row)
    return matrix


def is_wind(kinds: pd.Series) -> pd.Series:
    """Which of these kinds are a component of the wind, whose name gives its direction."""
    return kinds.str.fullmatch(_WINDS["east"]) | kinds.str.fullmatch(_WINDS["north"])


def with_wind_directions(frame: pd.DataFrame) -> pd.DataFrame:
    """Gives each component of the wind its direction, as a radial velocity has."""
    for towards, pattern in _WINDS.items():
        if len(frame) and (is_own := frame["kind"].str.fullmatch(pattern)).any():
            for name in DIRECTION:
                frame[name] = np.where(is_own, float(name == towards), floats(frame, name))
    return frame
