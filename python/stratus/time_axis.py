"""The time of each iteration."""

import datetime
import re
from collections.abc import Mapping
from dataclasses import dataclass
from fractions import Fraction
from numbers import Real
from typing import TYPE_CHECKING, Any, Self

import numpy as np

from stratus.errors import InvalidError

if TYPE_CHECKING:
    import xarray as xr

_MAX_NS = 2**63 - 1
#: Rounding never explains more than a step divided by this.
_SLACK_DIVISOR = 1000
#: pandas guesses at other text. It takes "1.2.2026" for January, "12:00" for today, "1,5h" for 15
#: hours and "PT0.5H" for 5 hours, and gives "UTC+2" the opposite sign.
_DATE = re.compile(r"\d{4}-?\d\d-?\d\d([T ]\d\d(:?\d\d(:?\d\d(\.\d+)?)?)? ?(Z|UTC|[+-][\d:]+)?)?")
_DURATION = re.compile(
    r"(\d+(\.\d+)? ?[a-zA-Zµ]+ ?)*(\d+:\d\d:\d\d(\.\d+)?)?"
    r"|P(\d+W)?(\d+D)?(T(\d+H)?(\d+M)?(\d+(\.\d+)?S)?)?"
)


@dataclass(frozen=True)
class TimeAxis:
    """Commit `k` has the time `start + k * step`. Both are in whole nanoseconds."""

    #: The time of iteration 0, counted from 1970 UTC. Without it, times are durations.
    start_ns: int | None
    step_ns: int

    @classmethod
    def of(cls, start: Any, step: Any, stored: "TimeAxis | None" = None) -> Self:
        """From a date such as "2026-05-01" or `None`, and a duration such as "2s" or in seconds.

        One that is `None` keeps its `stored` value.
        """
        if stored and step is None:
            step = np.timedelta64(stored.step_ns, "ns")
        if stored and start is None and stored.start_ns is not None:
            start = np.datetime64(stored.start_ns, "ns")
        if step is None:
            raise InvalidError('A time axis needs `step`, such as step="2s".')
        if (step_ns := _duration_ns("step", scalar(step))) <= 0:
            raise InvalidError(f"`step` must be at least a nanosecond, unlike {step!r}.")
        return cls(None if start is None else _date_ns("start", scalar(start)), step_ns)

    @classmethod
    def from_metadata(cls, metadata: Mapping[str, Any]) -> Self | None:
        """A simulation's time axis, if it has one."""
        return cls(**metadata["time"]) if metadata.get("time") else None

    def times(self, iterations: Any) -> np.ndarray:
        """The time of each iteration. A time that NumPy cannot hold is NaT."""
        iterations, start_ns = np.asarray(iterations, "i8"), self.start_ns or 0
        fits = iterations <= (_MAX_NS - max(start_ns, 0)) // self.step_ns
        ns = np.where(fits, start_ns + np.where(fits, iterations, 0) * self.step_ns, -_MAX_NS - 1)
        return ns.view("m8[ns]" if self.start_ns is None else "M8[ns]")

    def locate(self, time: Any) -> tuple[int, bool]:
        """The first iteration at or after a date or a duration, and whether it is exactly then."""
        time = scalar(time)
        if self.start_ns is None or isinstance(time, datetime.timedelta | np.timedelta64):
            elapsed_ns = _duration_ns("time", time)
        else:
            elapsed_ns = _date_ns("time", time) - self.start_ns
        # A step such as 10/3 s was rounded, by up to half a nanosecond for each iteration.
        nearest = round(Fraction(elapsed_ns, self.step_ns))
        slack_ns = min(nearest / 2, self.step_ns // _SLACK_DIVISOR) if self.step_ns % 1000 else 0
        if abs(elapsed_ns - nearest * self.step_ns) <= slack_ns:
            return nearest, True
        return -(-elapsed_ns // self.step_ns), elapsed_ns % self.step_ns == 0


def scalar(value: Any) -> Any:
    """The value, or that of an array with no dimensions, such as a Dataset's `time`."""
    return np.asarray(value)[()] if getattr(value, "shape", None) == () else value


def is_time(value: Any) -> bool:
    """Whether this is a date or a duration, and not the number of an iteration."""
    return isinstance(
        scalar(value), str | datetime.date | datetime.timedelta | np.datetime64 | np.timedelta64
    )


def locate(axis: TimeAxis | None, time: Any) -> tuple[int, bool]:
    """`TimeAxis.locate`, for a simulation that may have no time axis."""
    if axis is None:
        raise InvalidError(
            f"{time!r} is not an iteration, and this simulation has no time axis. Create it with "
            "`start=` and `step=`."
        )
    return axis.locate(time)


def with_times(dataset: "xr.Dataset", axis: TimeAxis | None) -> "xr.Dataset":
    """Adds `time` to a Dataset that has `iteration`. A dimension `iteration` becomes `time`."""
    if axis is None:
        return dataset
    iteration = dataset["iteration"]
    dataset = dataset.assign_coords(time=(iteration.dims, axis.times(iteration.values)))
    return (
        dataset.swap_dims(iteration="time").set_xindex("iteration") if iteration.dims else dataset
    )


def _date_ns(name: str, value: Any) -> int:
    import pandas as pd

    try:
        if isinstance(value, str) and not _DATE.fullmatch(value := str(value).strip()):
            raise ValueError("it is not in ISO 8601")
        if isinstance(value, Real) or pd.isna(stamp := pd.Timestamp(value)):
            raise ValueError("it is not a date")
        return stamp.as_unit("ns").value
    except (TypeError, ValueError, OverflowError) as error:
        raise InvalidError(
            f"`{name}` is a date from 1678 to 2261, in a form of ISO 8601 such as "
            f'"2026-05-01T12:00", not {value!r}.'
        ) from error


def _duration_ns(name: str, value: Any) -> int:
    import pandas as pd

    try:
        if isinstance(value, str) and not _DURATION.fullmatch(value := str(value).strip()):
            raise ValueError("it is not numbers with units")
        if isinstance(value, np.timedelta64) and np.datetime_data(value.dtype)[0] == "generic":
            raise ValueError("it has no unit")
        is_seconds = isinstance(value, Real) and not isinstance(value, np.timedelta64)
        # A file's 32-bit number would overflow or be rounded if it were multiplied as it is.
        duration = pd.Timedelta(round(Fraction(str(value)) * 10**9) if is_seconds else value)
        if pd.isna(duration):
            raise ValueError("it is missing")
        return duration.as_unit("ns").value
    except (AttributeError, TypeError, ValueError, OverflowError) as error:
        raise InvalidError(
            f'`{name}` is a duration of under 292 years, such as "2s" or a number of seconds, '
            f"not {value!r}."
        ) from error
