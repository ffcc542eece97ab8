"""The functions of the stock filter that storage format 9 had otherwise.

A stored module is recognised by compiling these with the script's arguments, so they must not
change. No new simulation gets them.
"""

import math
from collections.abc import Callable
from dataclasses import replace

import numpy as np

from stratus.grid import Grid
from stratus.model import nearby, solve_root
from stratus.models import localisation
from stratus.models.kinds import Kind
from stratus.models.letkf import (
    ASSIMILATED,
    BAD_INPUT,
    EVALUATED,
    MIN_VARIANCE_RATIO,
    OPERATOR_FAILED,
    OUTLIER,
    _estimate,
    _moments,
    _updated,
    _varies,
)
from stratus.models.localisation import Levels, gaspari_cohn
from stratus.models.spacing import OTHER_LEVELS


def trigger(
    members: int, names: tuple[str, ...], kinds: list[Kind], grid: Grid | None, has_kinds: bool
) -> Callable[..., None]:
    def measured(obs, at, height):
        field = obs.field if names[1:] else 0
        assert 0 <= field < len(names), "an observation's field is not one of the model's"
        predicted = getattr(at, names[0])
        for number, name in enumerate(names):
            if number == field:
                predicted = getattr(at, name)
        return predicted

    kinds = kinds if has_kinds else [replace(kinds[0], operator=measured)]
    functions = tuple(kind.resolved_operator().function for kind in kinds)
    radii = np.array([kind.radii for kind in kinds])
    steps = localisation.cell_sizes(grid) / radii
    outliers = np.array([kind.outlier or math.inf for kind in kinds], float)
    fates = np.array([ASSIMILATED if _updated(kind, names) else EVALUATED for kind in kinds])
    levels = None if grid and grid.periodic[0] else Levels.of(grid)
    by_column = grid is not None and grid.heights is not None
    side, lowest, highest = localisation.patches(grid, levels)
    last_row, last_column = (side * length - 1 for length in lowest.shape[:2])

    def height_of(obs, at):
        given = obs.height if has_kinds else math.nan
        if by_column:
            return at.height if math.isnan(given) else given
        if levels is None:
            return given
        below = max(min(int(obs.z), len(levels.lowest) - 2), 0)
        gap = levels.lowest[min(below + 1, len(levels.lowest) - 1)] - levels.lowest[below]
        return levels.lowest[below] + (obs.z - below) * gap

    def fate(obs, kind, miss, variance, max_qc):
        if math.isnan(obs.value) or (has_kinds and obs.qc > max_qc):
            return BAD_INPUT
        if not math.isfinite(variance):
            return OPERATOR_FAILED
        if not obs.variance > MIN_VARIANCE_RATIO * variance + 1e-100:
            return BAD_INPUT
        is_near = abs(miss) <= min(outliers[kind] * math.sqrt(variance + obs.variance), 1e100)
        return fates[kind] if is_near else OUTLIER

    def localise(obs, state, emit):
        assert levels is None or state.shape[0] <= len(levels.lowest), OTHER_LEVELS
        kind, at = obs.kind if has_kinds else 0, state.interpolate(obs)
        height, predicted = height_of(obs, at), np.zeros(members)
        for number, function in enumerate(functions):
            if number == kind:
                predicted[:] = function(obs, at, height)
        miss, anomaly = obs.value - predicted.mean(), predicted - predicted.mean()
        variance = anomaly @ anomaly / (members - 1)
        qc = fate(obs, kind, miss, variance, state.parameters.max_qc)
        emit.diagnostics(miss=miss, spread=np.sqrt(variance), qc=qc, hx=predicted)
        if qc != ASSIMILATED:
            return
        emit.statistics(count=1, miss=miss, miss_squared=miss * miss)
        about = np.array([float(kind), height if by_column else 0.0, 1 / obs.variance, miss])
        (dz, dy, dx), per_height = steps[kind], 1 / radii[kind, 0]
        for cell in nearby(obs):
            k, j, i = (0, 0, cell) if len(state.shape) == 1 else (0, *cell)[-3:]
            across = ((j - obs.y) * dy) ** 2 + ((i - obs.x) * dx) ** 2
            if across >= 1:
                continue
            if levels is None:
                up = (k - obs.z) * dz
            else:
                # Heights that vary by column are not read here, which would double the halo.
                patch = (
                    (min(j, last_row) // side, min(i, last_column) // side, k)
                    if side
                    else (0, 0, k)
                )
                up = max(lowest[patch] - height, height - highest[patch], 0.0) * per_height
            if across + up**2 < 1:
                emit(
                    cell, squared=across + (0 if by_column else up**2), about=about, anomaly=anomaly
                )

    return localise


def aggregate(
    names: tuple[str, ...],
    kinds: list[Kind],
    grid: Grid | None,
    min_taper: float,
    deviation: float,
    positive: tuple[str, ...],
) -> Callable[..., None]:
    by_column = grid is not None and grid.heights is not None
    per_height = np.array([1 / kind.radii[0] for kind in kinds])
    # The fields that the same kinds update share one analysis.
    sources = {name: tuple(name in _updated(kind, names) for kind in kinds) for name in names}
    groups = []
    for uses in filter(any, dict.fromkeys(sources.values())):
        updated = tuple(name for name in names if sources[name] == uses)
        floors = np.array([0 if name in positive else -math.inf for name in updated], float)
        groups.append((np.array(uses, float), updated, floors))

    def analyse(cell, total, state):
        tapers, precisions, misses = np.zeros(len(total)), total.about[:, 2], total.about[:, 3]
        for n, seen in enumerate(total):
            kind, height = int(seen.about[0]), seen.about[1]
            up = (height - cell.height) * per_height[kind] if by_column else 0.0
            taper = gaspari_cohn(2 * math.sqrt(seen.squared + up**2))
            tapers[n] = taper if taper > min_taper else 0.0
        widening = cell.inflation if deviation else 1.0
        for uses, updated, floors in groups:
            weights = np.zeros(len(total))
            for n, seen in enumerate(total):
                weights[n] = tapers[n] * seen.about[2] * uses[int(seen.about[0])]
            if weights.any():
                values = [getattr(cell, name) for name in updated]
                _update(
                    values, floors, (total.anomaly, misses, weights), widening, state.parameters
                )
        if deviation:
            cell.inflation = _estimate(
                cell.inflation, deviation, total.anomaly, misses, tapers, precisions
            )

    return analyse


def _update(values, floors, seen, widening, parameters):
    """Replaces each field's members, an array in `values`, by their analysis."""
    members, count = seen[0].shape[1], 0
    rows, means, spreads = np.zeros(len(values), int), np.zeros(len(values)), np.zeros(len(values))
    sides = np.zeros((len(values) + 1, members))
    for row, old in enumerate(values):
        # A field that is missing here, or on which the members agree, keeps its bits.
        mean, spread = _moments(old) if _varies(old) else (0.0, 0.0)
        if spread > 0:
            rows[count], means[count], spreads[count] = row, mean, spread
            count += 1
            for member in range(members):
                sides[count, member] = old[member] - mean
    precision, sides[0] = _information(*seen)
    for member in range(members):
        precision[member, member] += (members - 1) / widening
    solved = solve_root(precision, sides[: count + 1].T).T
    for n in range(count):
        new, anomalies, floor = values[rows[n]], solved[n + 1], floors[rows[n]]
        mean, spread = means[n] + anomalies @ solved[0], _moments(anomalies)[1]
        factor = math.sqrt(members - 1)
        factor += parameters.rtps * (spreads[n] / spread - factor) if spread > 0 else 0.0
        for member in range(members):
            new[member] = max(mean + anomalies[member] * (factor * parameters.inflation), floor)


def _information(anomalies, misses, weights):
    """What the observations add to the precision of the members' weights, and to their pull."""
    scaled, pulls, count = np.zeros(anomalies.shape), np.zeros(len(weights)), 0
    for n, weight in enumerate(weights):
        root, row, anomaly = np.sqrt(weight), scaled[count], anomalies[n]
        # Two members that are read before either is written share an instruction.
        for m in range(0, len(row) - 1, 2):
            row[m], row[m + 1] = anomaly[m] * root, anomaly[m + 1] * root
        row[-1] = anomaly[-1] * root
        pulls[count] = root * misses[n]
        count += int(weight > 0)
    scaled = scaled[:count]
    return scaled.T @ scaled, pulls[:count] @ scaled
