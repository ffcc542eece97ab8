"""The time that a member file states, which the outside model takes for the start of its run."""

import contextlib
import datetime
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np

from stratus.errors import InvalidError
from stratus.netcdf import open_netcdf
from stratus.service.journal import Cycle

#: The variables that hold it in the files of WRF, MPAS and ICON.
_NAMES = "Times", "XTIME", "xtime", "Time", "time"
_TEXT = "%Y-%m-%d_%H:%M:%S"
_ICON_UNITS = "day as %Y%m%d.%f"


def stamp(path: Path, analysis: Cycle) -> None:
    """Gives a file that states a time the date of the analysis that it holds."""
    with open_netcdf(path, "r+") as file:
        for variable in _variables(file):
            if (value := _stored(variable, analysis.date_s)) is not None:
                variable[...] = value


def check(path: Path, cycle: Cycle, last: Cycle) -> None:
    """Raises if a forecast from the `last` analysis is for another time than the cycle's.

    A model that keeps no time leaves that of the analysis.
    """
    with open_netcdf(path) as file:
        dated = [it for it in _variables(file) if _stored(it, cycle.date_s) is not None]
        if dated and not any(_states(it, at.date_s) for it in dated for at in (cycle, last)):
            raise InvalidError(f"The `{dated[0].name}` of {path.name} is not {cycle.date()}.")


def _variables(file: Any) -> Iterator[Any]:
    for variable in (file[it] for it in _NAMES if it in file.variables):
        variable.set_auto_chartostring(False)
        variable.set_auto_mask(False)
        yield variable


def _states(variable: Any, date_s: int) -> bool:
    held = np.asarray(variable[...])
    if held.dtype.kind in "SUO":
        return _text(held).startswith(
            _text(_stored(variable, date_s))[: len("0000-00-00_00:00:00")]
        )
    # A model's last step may end within a second of the date.
    return bool(
        np.all((_stored(variable, date_s - 1) <= held) & (held <= _stored(variable, date_s + 1)))
    )


def _text(values: np.ndarray) -> bytes:
    return b"".join(values.astype("S").flat)


def _stored(variable: Any, date_s: int) -> Any:
    """A date as this variable would hold it, or `None` if the variable holds no date."""
    import netCDF4

    date = datetime.datetime.fromtimestamp(date_s, datetime.UTC).replace(tzinfo=None)
    held, units = np.asarray(variable[...]), getattr(variable, "units", "")
    if held.dtype.kind in "SUO":
        old, new = _text(held), date.strftime(_TEXT).encode()
        with contextlib.suppress(ValueError):
            datetime.datetime.strptime(old[: len(new)].decode(), _TEXT)
            if held.dtype != "S1":
                return np.full(held.shape, new.decode(), object)
            # MPAS pads the date with spaces.
            held.flat[: len(new)] = np.frombuffer(new, "S1")
            return held
        return None
    if units == _ICON_UNITS:
        return np.asarray(int(f"{date:%Y%m%d}") + date_s % 86_400 / 86_400, held.dtype)
    with contextlib.suppress(ValueError):
        number = netCDF4.date2num(date, units, getattr(variable, "calendar", "standard"))
        return np.asarray(number).astype(held.dtype)
    return None
