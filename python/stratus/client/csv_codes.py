"""Notices numbers in a CSV file that probably stand for a missing value."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from stratus.grid import AXES

#: What files often have for a missing value.
_USUAL_CODES = np.array([
    -99.9, -99.99, -999, -999.9, -999.99, -9999, -9999.9, -9999.99, -32767, -32768, -99999,
    -99999.9, -888888, -999999,
    99.9, 99.99, 999, 999.9, 999.99, 9999, 9999.9, 9999.99, 99999, 99999.9, 999999,
])  # fmt: skip
#: A lower code may be a pressure or a humidity, if a short file has nothing to compare it with.
_MIN_LONE_CODE, _MAX_SHORT_ROWS = 9999, 2


class Suspect(NamedTuple):
    column: str
    code: float
    #: The first that has the code.
    row: int


class Codes:
    """The usual codes in a file's columns. One is plausible if its column has values near it."""

    def __init__(self) -> None:
        self._first_rows: dict[tuple[str, float], int] = {}
        self._plausible: set[tuple[str, float]] = set()
        self._counts: dict[str, int] = {}
        self._has_others: set[str] = set()

    def note(self, name: str, numbers: NDArray[np.float64], first_row: int) -> None:
        """Looks at a block of a column, which has NaN for its missing values."""
        known = numbers[~np.isnan(numbers)]
        self._counts[name] = self._counts.get(name, 0) + len(known)
        low, high = known.min(initial=np.inf), known.max(initial=-np.inf)
        within = _USUAL_CODES[(low <= _USUAL_CODES) & (high >= _USUAL_CODES)]
        if len(others := known[~np.isin(known, within)]):
            self._has_others.add(name)
        for code in map(float, _USUAL_CODES):
            least, most = sorted((code / 2, 1.5 * code))
            if (name, code) in self._plausible or high < least or low > most:
                continue
            if _is_ordinary(name, code) or ((others > least) & (others < most)).any():
                self._plausible.add((name, code))
            elif code in within and len(rows := np.flatnonzero(numbers == code)):
                self._first_rows.setdefault((name, code), first_row + int(rows[0]))

    def suspect(self) -> Suspect | None:
        """The first code that is far from its column's other values."""
        for (name, code), row in self._first_rows.items():
            is_alone = name not in self._has_others and self._counts[name] <= _MAX_SHORT_ROWS
            if (name, code) not in self._plausible and not (is_alone and 0 < code < _MIN_LONE_CODE):
                return Suspect(name, code, row)
        return None


def _is_ordinary(name: str, code: float) -> bool:
    """Whether this is an ordinary place."""
    return (name == "longitude" and abs(code) <= 360) or (name in AXES and code > 0)
