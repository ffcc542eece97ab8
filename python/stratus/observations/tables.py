"""What the readers and writers share about a table of observations."""

import os
from typing import Any

import numpy as np
import pandas as pd

from stratus.client.column_types import DIRECTION
from stratus.errors import InvalidError

#: The kinds, in DART's and JEDI's names, that are the wind towards the east or the north.
_WINDS = {
    towards: rf"(?i)(.*_)?{letter}_?(10_METER_)?WIND(_COMPONENT|(_AT)?_\d+M)?"
    rf"|(wind{towards}ward|{towards}ward_wind)(_?At_?(\d+M|surface))?"
    for towards, letter in [("east", "U"), ("north", "V")]
}


def as_frame(table: Any) -> pd.DataFrame:
    """A DataFrame, from that or an Arrow table or a dict of columns."""
    if isinstance(table, str | os.PathLike):
        raise InvalidError(f"{table!r} is not a table. Use `stratus.observations.read` for a file.")
    if isinstance(table, dict):
        return pd.DataFrame({k: list(v) if np.ndim(v) == 2 else v for k, v in table.items()})
    return table.to_pandas() if hasattr(table, "to_pandas") else pd.DataFrame(table)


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
        matrix[number] = row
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
