"""What every format is read into: a volume of sweeps, whose moments have their own gates."""

from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

Floats = NDArray[np.float64]
#: No weather radar folds its velocities at less than the first, or at more than the second.
MIN_NYQUIST_M_S, _MAX_NYQUIST_M_S = 3.0, 1000.0
LIGHT_M_S = 299_792_458


class Site(NamedTuple):
    """Where an antenna is: degrees north, degrees east, and metres above sea level."""

    latitude: float
    longitude: float
    altitude: float


class Packing(NamedTuple):
    """A stored number means `gain * number + offset`, unless it is one of the codes in `empty`."""

    gain: float = 1
    offset: float = 0
    empty: tuple[float, ...] = ()
    #: The code among `empty` for an echo whose range is ambiguous.
    folded: int | None = None
    #: The code among `empty` that means only this: the gate was measured, and had no echo.
    clear: float | None = None
    #: Whether xradar shows all other codes as NaN, so that a value there is the user's own.
    is_masked_by_xradar: bool = False


class Values(NamedTuple):
    """A moment by ray and gate, with NaN for no data, and what its format says of those gaps."""

    measured: Floats
    folded: NDArray[np.bool_]
    #: Measured, with no echo. A gap that is neither folded nor clear says nothing of the weather.
    clear: NDArray[np.bool_]


@dataclass(frozen=True)
class Moment:
    """One quantity of a sweep. Its values are decoded only when they are asked for."""

    decode: Callable[[], Values]
    #: To the centre of each gate.
    range_m: Floats
    packing: Packing | None = None
    #: `units` and `standard_name`, if the file states them.
    attributes: Mapping[str, str] = field(default_factory=dict)

    def at(self, range_m: Floats) -> Values:
        """The values of the gates that contain these ranges."""
        return self.resampled(self.decode(), range_m)

    def resampled(self, values: Values, range_m: Floats) -> Values:
        """The same, for other values at this moment's gates."""
        if np.array_equal(range_m, self.range_m):
            return values
        count = len(self.range_m)
        gate = np.floor((range_m - self.range_m[0]) / _length_m(self.range_m) + 0.5).astype(int)
        inside, gate = (gate >= 0) & (gate < count), gate.clip(0, count - 1)
        measured, folded, clear = (array.take(gate, axis=1) for array in values)
        measured[:, ~inside] = np.nan
        return Values(measured, folded & inside, clear & inside)


@dataclass(frozen=True)
class Sweep:
    """The rays of one turn of the antenna. Angles are in degrees, to the centre of each ray."""

    #: Where the file has this sweep, counting from 0. ODIM may store one in several parts.
    numbers: tuple[int, ...]
    azimuth: Floats
    elevation: Floats
    moments: dict[str, Moment]
    start: np.datetime64
    #: For all rays, or for each.
    nyquist_m_s: float | Floats = np.nan
    #: Which rays were measured while the antenna moved from one sweep to the next.
    in_transition: bool | NDArray[np.bool_] = False

    @property
    def greatest_nyquist_m_s(self) -> float:
        """NaN if no ray has a Nyquist velocity."""
        return float(np.fmax.reduce(np.ravel(self.nyquist_m_s), dtype="f8", initial=np.nan))

    @property
    def states_nyquist(self) -> bool:
        """Whether it has a Nyquist velocity that a weather radar can have."""
        return MIN_NYQUIST_M_S <= self.greatest_nyquist_m_s < _MAX_NYQUIST_M_S

    def is_aimed(self, range_m: Floats) -> NDArray[np.bool_]:
        """By ray and gate: whether the ray has a steady direction, and the gate lies along it."""
        is_steady = np.isfinite(self.azimuth + self.elevation) & np.logical_not(self.in_transition)
        return is_steady[:, None] & (range_m >= 0)


@dataclass(frozen=True)
class Volume:
    """`positions` has a `Site`, or a row like it for each ray. NaN stands for an unknown value."""

    sweeps: list[Sweep]
    positions: ArrayLike
    #: What the file's own headers show that it lacks, as when the radar is still scanning.
    lacking: str | None = None
    #: Whether the bytes of a file that was cut short can be those of a whole one.
    is_open_ended: bool = False


def packed(
    stored: Any, packing: Packing, first_m: float, length_m: float, counts: ArrayLike | None = None
) -> Moment:
    """A moment of stored numbers, by ray and gate. `first_m` is to the first gate's centre.

    `counts` has each ray's number of gates, if some rays are padded.
    """
    if not length_m > 0:
        raise ValueError(f"its gates are {length_m} m long")

    def decode() -> Values:
        numbers = np.asarray(stored)
        measured = numbers.astype("f8") * packing.gain + packing.offset
        for code in packing.empty:
            measured[numbers == code] = np.nan
        folded, clear = (
            np.zeros(numbers.shape, bool) if code is None else numbers == code
            for code in (packing.folded, packing.clear)
        )
        if counts is not None:
            is_padding = np.arange(numbers.shape[1]) >= np.reshape(counts, (-1, 1))
            measured[is_padding], folded[is_padding], clear[is_padding] = np.nan, False, False
        return Values(measured, folded, clear)

    return Moment(decode, first_m + length_m * np.arange(stored.shape[1], dtype="f8"), packing)


def lacking_number(kind: str, numbers: Collection[int], count: int = 0) -> str | None:
    """The first that lacks among a file's numbered parts, of which it states `count`."""
    gaps = {*range(min(numbers, default=0), max(numbers, default=0))}.difference(numbers)
    if gaps:
        return f"its {kind} {min(gaps)}"
    return f"{count - len(numbers)} of its {count} {kind}s" if len(numbers) < count else None


def between(lowest: float, highest: float, bits: int) -> Packing:
    """The packing in which 0 is no data, and the other numbers span these values."""
    gain = (highest - lowest) / (2**bits - 2)
    return Packing(gain, lowest - gain, (0,))


def common_range_m(moments: Iterable[Moment]) -> Floats:
    """The shortest gates of these moments, continued to cover the gates of them all."""
    ranges = [moment.range_m for moment in moments]
    if all(np.array_equal(it, ranges[0]) for it in ranges):
        return ranges[0]
    finest = min(ranges, key=_length_m)
    near = min(it[0] - _length_m(it) / 2 for it in ranges)
    far = max(it[-1] + _length_m(it) / 2 for it in ranges)
    first, end = (np.ceil((edge - finest[0]) / _length_m(finest)) for edge in (near, far))
    return finest[0] + _length_m(finest) * np.arange(first, end)


def nyquist_of_pulses_m_s(wavelength_m: float, one_hz: ArrayLike, other_hz: ArrayLike) -> Floats:
    """The Nyquist velocity of two pulse rates. One of them may be the other, 0 or NaN."""
    low, high = np.fmin(one_hz, other_hz), np.fmax(one_hz, other_hz)
    with np.errstate(divide="ignore", invalid="ignore"):
        rate_hz = np.where((low > 0) & (low < high), high * low / (high - low), high)
    return wavelength_m * rate_hz / 4


def midway(start: ArrayLike, stop: ArrayLike) -> Floats:
    """The angles halfway from `start` to `stop`, whichever way the antenna turns: 0 to 360."""
    first = np.asarray(start, "f8")
    return (first + signed(np.asarray(stop) - first) / 2) % 360


def signed(degrees: ArrayLike) -> Floats:
    """The same angles, from -180 to 180."""
    return (np.asarray(degrees, "f8") + 180) % 360 - 180


def instant(year: int, month: int, day: int, hour: int, minute: int, second: int) -> np.datetime64:
    """A time from its parts. A wrong clock is no reason to refuse a file, so none is checked."""
    date = np.datetime64(12 * (year - 1970) + month - 1, "M") + np.timedelta64(day - 1, "D")
    return date + np.timedelta64(3600 * hour + 60 * minute + second, "s")


def _length_m(range_m: Floats) -> float:
    if len(range_m) < 2:
        raise ValueError("a moment has fewer than two gates, unlike the others of its sweep")
    return float(range_m[1] - range_m[0])
