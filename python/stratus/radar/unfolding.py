"""Unfolds a volume's radial velocities, and tells which of them the volume leaves ambiguous."""

from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np

from stratus.radar.echoes import (
    Field,
    Integers,
    extended,
    field_of,
    is_beyond_front,
    joined,
    without_noise,
)
from stratus.radar.placement import EFFECTIVE_EARTH_RADIUS_M
from stratus.radar.volume import MIN_NYQUIST_M_S, Floats, Sweep
from stratus.radar.wind_profile import BOX_DEGREES, BOX_KM, Patches, turns_of_echoes

#: Packing may round a velocity to this many times the Nyquist velocity. More has been unfolded.
_MAX_ROUNDED = 1.05
#: A sweep shows a fold if so many pairs of neighbours differ by a turn, give or take this share.
_FOLD_PAIRS, _FOLD_SLACK = 10, 0.2
#: A sweep that has been unfolded is checked only if this share of its pairs do.
_FOLD_SHARE = 0.0005
#: A volume that neither states nor shows its Nyquist velocity is checked for at least this one.
_LOW_NYQUIST_M_S = 13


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


class _Folding(NamedTuple):
    """What is known of a sweep's folds."""

    #: Each gate's turn. It is infinite if the sweep has no folds.
    period_m_s: Floats
    #: Otherwise a gate that seems to be folded is left out.
    may_change: bool = True


class _Echoes(NamedTuple):
    #: The gates that are not noise.
    field: Field
    echo: Integers
    #: The fewest that make each echo smooth. It then lacks only turns that all its gates share.
    turns: Integers
    period_m_s: Floats
    patches: Patches


def unfolded(
    sweeps: Sequence[Velocities],
    map_: Callable[..., Iterable[Any]],
    max_wind_m_s: float | None = None,
) -> Unfolded:
    """Unfolds the sweeps of one volume. `map_` is like `map`, and may use threads."""
    fields = list(map_(_field, sweeps))
    foldings = _foldings(sweeps, fields)
    found, periods = [it.values.copy() for it in sweeps], [it.period_m_s for it in foldings]
    if all(np.isinf(it).all() for it in periods):
        return Unfolded(found, sum(map(len, periods)), 0)
    parts = list(map_(_echoes, sweeps, fields, periods))
    firsts = np.cumsum([0, *(it.echo.max(initial=-1) + 1 for it in parts)])[:-1]
    patches = [
        it.patches._replace(echo=it.patches.echo + n) for it, n in zip(parts, firsts, strict=True)
    ]
    turns = turns_of_echoes(Patches(*map(np.concatenate, zip(*patches, strict=True))), max_wind_m_s)
    own_turns = np.split(turns, firsts[1:])
    settled = unsettled = 0
    for at, true in enumerate(map_(_true, sweeps, foldings, parts, own_turns)):
        values, field, (period, may_change), sound = found[at], fields[at], foldings[at], parts[at]
        unsettled += (unknown := int(np.isnan(true).sum()))
        settled += len(true) - unknown
        values[field.ray, field.gate] = np.nan
        values[sound.field.ray, sound.field.gate] = true
        # Noise hides the sound gates beside it too.
        if np.isnan(true := values[field.ray, field.gate]).any():
            true = extended(field, period, true)
        values[field.ray, field.gate] = np.where(may_change | (true == field.values), true, np.nan)
    return Unfolded(found, settled, unsettled)


def _true(velocities: Velocities, folding: _Folding, echoes: _Echoes, lacking: Floats) -> Floats:
    """The velocities of a sweep's echoes. `lacking` has the turns of each echo, or NaN."""
    field, echo, turns, period, _ = echoes
    if np.isinf(period).all():
        return field.values
    if velocities.is_named_unfolded:
        # The file's word holds for the bulk of an echo, unless the volume shows otherwise.
        lacking = np.nan_to_num(lacking)
    added = turns + lacking[echo]
    in_doubt = is_beyond_front(field, period, echo, added)
    added[in_doubt] = 0 if velocities.is_named_unfolded else np.nan
    return np.where(folding.may_change | (added == 0), field.values + added * period, np.nan)


def _field(velocities: Velocities) -> Field:
    sweep, range_m, values, _ = velocities
    placed = np.where(sweep.is_aimed(range_m), values, np.nan)
    return field_of(placed, sweep.azimuth, sweep.elevation, range_m)


def _foldings(sweeps: Sequence[Velocities], fields: list[Field]) -> list[_Folding]:
    """Each sweep folds at its stated Nyquist velocity, or else at one that the volume shows."""
    speeds = [abs(it.values).max(initial=0) for it in fields]
    shown = [
        most if most >= MIN_NYQUIST_M_S and _folds(field, most) >= _FOLD_PAIRS else 0
        for field, most in zip(fields, speeds, strict=True)
    ]
    foldings = []
    for (sweep, *_, is_named), field, most, own in zip(sweeps, fields, speeds, shown, strict=True):
        nyquist_m_s: float | Floats = own or max(shown)
        may_change = not is_named
        if sweep.states_nyquist:
            nyquist_m_s = _stated_nyquist_m_s(sweep, field, is_named)
        elif is_named:
            nyquist_m_s = np.inf
        elif most > nyquist_m_s:
            # No speed exceeds the Nyquist velocity, and a lower one leaves more in doubt.
            nyquist_m_s, may_change = max(*speeds, _LOW_NYQUIST_M_S), False
        foldings.append(_Folding(np.full(len(field.values), 2 * nyquist_m_s), may_change))
    return foldings


def _folds(field: Field, nyquist_m_s: float) -> int:
    """How many pairs of neighbours differ by about twice this speed."""
    turns = abs(np.subtract(*field.values[field.pairs])) / (2 * nyquist_m_s)
    return int(np.count_nonzero(abs(turns - 1) < _FOLD_SLACK))


def _stated_nyquist_m_s(sweep: Sweep, field: Field, is_named_unfolded: bool) -> float | Floats:
    """The speed at which each gate folds. It is infinite if the sweep has been unfolded."""
    greatest = sweep.greatest_nyquist_m_s
    stated = np.broadcast_to(sweep.nyquist_m_s, sweep.azimuth.shape)[field.ray]
    stated = np.where(stated >= MIN_NYQUIST_M_S, stated, greatest)
    beyond = np.count_nonzero(abs(field.values) > _MAX_ROUNDED * stated)
    if not is_named_unfolded and beyond < _FOLD_PAIRS:
        return stated
    # A radar's own unfolding may leave whole regions folded. A jump across a gap shows none.
    touching = field.pairs[:, abs(np.subtract(*field.gate[field.pairs])) <= 1]
    least = max(_FOLD_PAIRS, _FOLD_SHARE * touching.shape[1])
    return stated if _folds(field._replace(pairs=touching), greatest) >= least else np.inf


def _echoes(velocities: Velocities, field: Field, period: Floats) -> _Echoes:
    if np.isinf(period).all():
        echo = turns = np.zeros(len(period), "i8")
        smooth = field
    else:
        # Noise spans all velocities, so a sweep that has any shows folds.
        if _folds(field, period.min() / 2) >= _FOLD_PAIRS:
            by_ray = np.zeros(len(velocities.sweep.azimuth))
            by_ray[field.ray] = period
            period = by_ray[(field := without_noise(field, period)).ray]
        echo, turns = joined(field, period)
        turns -= np.rint(np.bincount(echo, turns) / np.bincount(echo)).astype("i8")[echo]
        smooth = field._replace(values=field.values + turns * period)
    return _Echoes(field, echo, turns, period, _patches(velocities, smooth, echo, period))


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
    variance = np.bincount(patch, (values - mean[patch]) ** 2) / gates
    where = echo[first], box[first], box[first] // shape[-1]
    return Patches(*where, gates, mean, variance, period[first], *place)
