"""Unfolds a volume's radial velocities, and tells which of them the volume leaves ambiguous."""

from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np

from stratus.radar.echoes import Field, Integers, extended, field_of, joined, without_noise
from stratus.radar.placement import EFFECTIVE_EARTH_RADIUS_M
from stratus.radar.volume import MIN_NYQUIST_M_S, Floats, Sweep
from stratus.radar.wind_profile import BOX_DEGREES, BOX_KM, Patches, turns_of_echoes

#: Packing may round a velocity to this many times the Nyquist velocity. More has been unfolded.
_MAX_ROUNDED = 1.05
#: A sweep shows a fold if so many pairs of neighbours differ by a turn, give or take this share.
_FOLD_PAIRS, _FOLD_SLACK = 10, 0.2
#: A sweep that has been unfolded is unfolded again only if this share of its pairs do.
_FOLD_SHARE = 0.0005


class Velocities(NamedTuple):
    """A sweep's velocities by ray and gate, in m/s away from the radar, with NaN for none."""

    sweep: Sweep
    range_m: Floats
    values: Floats
    #: Whether the moment's name says that it has been unfolded.
    is_named_unfolded: bool


class Unfolded(NamedTuple):
    """Each sweep's true velocities, with NaN for those that are not known."""

    values: list[Floats]
    #: How many gates lie in echoes whose turns are known, and in the others. The rest are noise.
    settled: int
    unsettled: int


def unfolded(sweeps: Sequence[Velocities], map_: Callable[..., Iterable[Any]]) -> Unfolded:
    """Unfolds the sweeps of one volume. `map_` is like `map`, and may use threads."""
    fields = list(map_(_field, sweeps))
    shown = [_shown_nyquist_m_s(field) for field in fields]
    periods = [
        2 * _nyquist_m_s(it, field, own, max(shown))
        for it, field, own in zip(sweeps, fields, shown, strict=True)
    ]
    found = [it.values.copy() for it in sweeps]
    if all(np.isinf(it).all() for it in periods):
        return Unfolded(found, sum(map(len, periods)), 0)
    for values, field in zip(found, fields, strict=True):
        values[field.ray, field.gate] = np.nan
    parts = list(map_(_echoes, sweeps, fields, periods))
    firsts = np.cumsum([0, *(it.echo.max(initial=-1) + 1 for it in parts)])[:-1]
    patches = [
        it.patches._replace(echo=it.patches.echo + n) for it, n in zip(parts, firsts, strict=True)
    ]
    turns = turns_of_echoes(Patches(*map(np.concatenate, zip(*patches, strict=True))))
    settled = unsettled = 0
    for values, first, (field, echo, period, _) in zip(found, firsts, parts, strict=True):
        values[field.ray, field.gate] = true = field.values + turns[first + echo] * period
        unsettled += (unknown := int(np.isnan(true).sum()))
        settled += len(true) - unknown
    # Noise hides the sound gates beside it too.
    for values, field, period in zip(found, fields, periods, strict=True):
        if np.isnan(true := values[field.ray, field.gate]).any():
            values[field.ray, field.gate] = extended(field, period, true)
    return Unfolded(found, settled, unsettled)


def _field(velocities: Velocities) -> Field:
    sweep, range_m, values, _ = velocities
    placed = np.where(sweep.is_aimed(range_m), values, np.nan)
    return field_of(placed, sweep.azimuth, sweep.elevation, range_m)


def _shown_nyquist_m_s(field: Field) -> float:
    """The sweep's greatest speed, if it jumps from that to its opposite. Otherwise 0."""
    most = abs(field.values).max(initial=0)
    return most if most >= MIN_NYQUIST_M_S and _folds(field, most) >= _FOLD_PAIRS else 0


def _folds(field: Field, nyquist_m_s: float) -> int:
    """How many pairs of neighbours differ by about twice this speed."""
    turns = abs(np.subtract(*field.values[field.pairs])) / (2 * nyquist_m_s)
    return int(np.count_nonzero(abs(turns - 1) < _FOLD_SLACK))


def _nyquist_m_s(velocities: Velocities, field: Field, shown: float, by_any: float) -> Floats:
    """The speed at which each gate folds. It is infinite if nothing says that it does.

    `shown` is this sweep's `_shown_nyquist_m_s`, and `by_any` is the volume's greatest.
    """
    sweep, speeds = velocities.sweep, abs(field.values)
    is_unfolded = velocities.is_named_unfolded
    if 0 < (greatest := sweep.greatest_nyquist_m_s) < 1000:
        stated = np.broadcast_to(sweep.nyquist_m_s, sweep.azimuth.shape)[field.ray]
        stated = np.where(stated > 0, stated, greatest)
        is_unfolded |= bool(np.count_nonzero(speeds > _MAX_ROUNDED * stated) >= _FOLD_PAIRS)
        # A radar's own unfolding may leave whole regions folded.
        least = max(_FOLD_PAIRS, _FOLD_SHARE * field.pairs.shape[1])
        if not is_unfolded or _folds(field, greatest) >= least:
            return stated
    if not (shown or is_unfolded) and speeds.max(initial=0) <= by_any:
        shown = by_any
    return np.full(len(speeds), shown or np.inf)


class _Echoes(NamedTuple):
    #: The gates that are not noise. Their velocities lack only the turns of their echoes.
    field: Field
    echo: Integers
    #: Each gate's turn, or 0 if it has no folds.
    period_m_s: Floats
    patches: Patches


def _echoes(velocities: Velocities, field: Field, period: Floats) -> _Echoes:
    sweep = velocities.sweep
    if np.isinf(period).all():
        echo, turn_m_s = np.zeros(len(period), "i8"), np.zeros(len(period))
    else:
        # Noise spans all velocities, so a sweep that has any shows folds.
        if _folds(field, period.min() / 2) >= _FOLD_PAIRS:
            by_ray = np.zeros(len(sweep.azimuth))
            by_ray[field.ray] = period
            period = by_ray[(field := without_noise(field, period)).ray]
        echo, turns = joined(field, turn_m_s := period)
        field = field._replace(values=field.values + turns * period)
    return _Echoes(field, echo, turn_m_s, _patches(velocities, field, echo, period))


def _patches(velocities: Velocities, field: Field, echo: Integers, period: Floats) -> Patches:
    values, sweep = field.values, velocities.sweep
    azimuth, elevation = np.radians(sweep.azimuth), np.radians(sweep.elevation)
    beams = np.cos(elevation) * np.sin(azimuth), np.cos(elevation) * np.cos(azimuth)
    east, north, up = (it[field.ray] for it in (*beams, np.sin(elevation)))
    range_km = velocities.range_m[field.gate] / 1000
    height_km = range_km * up + range_km**2 / (2 * EFFECTIVE_EARTH_RADIUS_M / 1000)
    sides = (sweep.azimuth % 360 / BOX_DEGREES)[field.ray], range_km / BOX_KM, height_km
    shape = 360 // BOX_DEGREES, 32, 32
    box = np.ravel_multi_index([it.astype("i8") for it in sides], shape, "clip")
    _, first, patch = np.unique(echo * np.prod(shape) + box, True, True)
    gates = np.bincount(patch).astype("f8")
    mean, *place = (
        np.bincount(patch, it) / gates for it in (values, range_km, height_km, east, north, up)
    )
    return Patches(echo[first], box[first], gates, mean, period[first], *place)
