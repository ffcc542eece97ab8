"""The units of a field, and the time at which an ensemble's members hold."""

import contextlib
from collections.abc import Mapping
from typing import Any

import numpy as np

from stratus.errors import InvalidError
from stratus.units import contradict, in_seconds

#: The variables that say when a forecast holds: those of cfgrib, MPAS and WRF.
_VALID_TIMES = ("valid_time", "xtime", "Times")


def check_units(name: str, own: Any, wanted: Any, whose: str = "the model declares") -> None:
    """Raises if a field states other units than are wanted."""
    if contradict(own, wanted):
        raise InvalidError(
            f"Field `{name}` is in {own}, but {whose} {wanted}. Convert it, or correct its units."
        )


def valid_time(attributes: Mapping[Any, Mapping[str, Any]]) -> str | None:
    """Of variables with these attributes, the one whose labels say that it is when they hold."""
    labelled = (name for name, it in attributes.items() if it.get("standard_name") == "time")
    return next((it for it in (*_VALID_TIMES, *labelled) if it in attributes), None)


def instant(values: Any, units: Any) -> str:
    """A time as text, which is the same whatever it was counted from."""
    values = np.asarray(values).ravel()
    if values.dtype.kind in "SUO":
        return b"".join(values.astype("S")).decode().strip()
    if " since " in str(units):
        with contextlib.suppress(InvalidError):
            seconds = np.rint(in_seconds(values.astype("f8"), str(units)))
            return ", ".join(map(str, seconds.astype("i8").astype("M8[s]")))
    return f"{values.tolist()} {units or ''}".strip()


def check_one_time(name: str, members: Any, labelled: Any) -> None:
    """Raises if a Dataset's or a DataArray's members, along that dimension, hold at other times."""
    variables = labelled.variables if hasattr(labelled, "data_vars") else labelled.coords.variables
    time = valid_time({key: it.attrs for key, it in variables.items() if key != members})
    if time is None or members not in variables[time].dims:
        return
    times = variables[time].transpose(members, ...).values
    if other := next((n for n, it in enumerate(times) if np.any(it != times[0])), None):
        raise InvalidError(
            f"Member {other} of `{name}` has the {time} {times[other]}, but the first has "
            f"{times[0]}. If they are one ensemble all the same, `drop_vars({time!r})`."
        )
