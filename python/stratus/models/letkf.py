"""The local ensemble transform Kalman filter (Hunt, Kostelich and Szunyogh, 2007)."""

import math
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from typing import Any

import numpy as np

from stratus.errors import ModelError
from stratus.grid import Grid
from stratus.model import Model, Ordered, Sum, nearby, solve_root
from stratus.models import localisation
from stratus.models.kinds import Kind
from stratus.models.localisation import Levels, gaspari_cohn
from stratus.models.spacing import OTHER_LEVELS

#: With a `half_width`, an observation is ignored where its taper is below this.
MIN_TAPER = 1e-3
#: With a `half_width`, only a gross error is rejected.
GROSS_OUTLIER = 10.0
#: What becomes of a row. These are DART's codes.
ASSIMILATED, EVALUATED, OPERATOR_FAILED, BAD_INPUT, OUTLIER = 0, 1, 4, 6, 7
#: A row's variance must be at least this share of the ensemble's, or rounding would swamp the rest.
MIN_VARIANCE_RATIO = 1e-10
#: A miss of this many spreads is always an outlier. Its analysis could overflow.
MAX_OUTLIER = 1e12
#: A cell weighs this many values of anomalies at a time, however many rows reach it.
MAX_WEIGHED = 1 << 20
#: Shares a little above 1 are in use. Much more is a percentage.
MAX_RTPS = 2
#: Adaptive inflation: the default standard deviation of its estimate, and its greatest value.
INFLATION_DEVIATION, MAX_INFLATION = 0.04, 2.0


def letkf(
    members: int,
    half_width: float | Sequence[float] | None = None,
    fields: Sequence[str] = ("u",),
    inflation: float = 1.0,
    dtype: str = "f8",
    *,
    kinds: Mapping[str, Kind] | None = None,
    grid: Grid | None = None,
    rtps: float = 0.0,
    adaptive: bool | float = False,
    positive: Collection[str] = (),
    max_qc: float = 3.0,
) -> Model:
    """Each iteration is one analysis of the batches that it takes in.

    An observation has a `value` and the `variance` of its error. A cell that no observation reaches
    keeps its bits. The diagnostics are `miss`, `spread`, `qc` and each member's prediction `hx`.

    Args:
        members: The size of the ensemble. Each of `fields` is a vector of this size.
        half_width: For a filter without `kinds`, that of the Gaspari-Cohn taper in cells. If there
            are several `fields`, a row then has the number of the `field` that it measures.
        inflation: The factor by which each analysis widens the ensemble.
        kinds: A `Kind` for each name in the tables' column `kind`.
        grid: The simulation's grid. Radii are then in its units, and levels have their heights.
        rtps: The share of the spread that an analysis removed which is given back to it.
        adaptive: Whether to estimate the background's inflation in each cell (Miyoshi, 2011), as
            the field `inflation`. A number is the standard deviation of that estimate.
        positive: The fields whose negative values become zero.
        max_qc: A row whose column `qc` is higher is rejected.
    """
    names = _names(fields)
    if (half_width is None) == (not kinds):
        raise ModelError("Give either `half_width` or `kinds`.")
    if not (members >= 2 and inflation > 0 and rtps >= 0 and adaptive >= 0):
        raise ModelError(
            "Give at least 2 members, a positive inflation, and no negative `rtps` or `adaptive`."
        )
    if rtps > MAX_RTPS:
        raise ModelError(f"`rtps` is a share such as 0.9, up to {MAX_RTPS}. It cannot be {rtps}.")
    if not isinstance(grid, Grid | None):
        raise ModelError(f"`grid` must be a Grid, such as `files.grid`, and not {grid!r}.")
    if kinds and not (
        isinstance(kinds, Mapping) and all(isinstance(it, Kind) for it in kinds.values())
    ):
        raise ModelError("`kinds` needs a Kind for each name, as in {'T': Kind('T', radius=3)}.")
    if half_width is not None and grid is not None:
        raise ModelError("`half_width` is in cells. For radii in a grid's units, give `kinds`.")
    used = dict(kinds or {"any": _any_field(names, half_width)})
    operators = [kind.resolved_operator() for kind in used.values()]
    _require_fields("`positive`", _names(positive), names)
    for (name, kind), operator in zip(used.items(), operators, strict=True):
        _require_fields(f"Kind {name!r}", (*operator.fields, *_updated(kind, names)), names)
    columns: dict[str, Any] = {name: "f4?" for operator in operators for name in operator.columns}
    columns |= {"hx": ("f8?", members)} if "hx" in columns else {}
    columns |= {"height": "f4?", "qc": "f4?"} if kinds else {"field": "i4"} if names[1:] else {}
    reaches = _reaches(used, grid)
    model = Model(
        state=dict.fromkeys(names, (dtype, members)) | ({"inflation": "f4"} if adaptive else {}),
        observation={"value": "f8?", "variance": "f8?"} | columns,
        transition={
            "squared": Ordered(),
            "about": Ordered(size=4),
            "anomaly": Ordered(size=members),
        },
        statistics={"count": Sum(quantum=1), "miss": Sum(), "miss_squared": Sum()},
        diagnostics={"miss": "f8", "spread": "f8", "qc": "i4", "hx": ("f8", members)},
        reach=np.max(list(reaches.values()), axis=0).tolist(),
        kinds=reaches if kinds else None,
        outside=True,
        read=1,
        parameters={"inflation": float(inflation), "rtps": float(rtps), "max_qc": float(max_qc)},
        defaults={"inflation": 1.0} if adaptive else None,
    ).on(grid)
    model.made_for = grid
    deviation = INFLATION_DEVIATION if adaptive is True else float(adaptive)
    least = 0.0 if kinds else MIN_TAPER
    model.trigger(_trigger(members, names, list(used.values()), grid, bool(kinds)))
    model.aggregate(
        _aggregate(names, list(used.values()), grid, least, deviation, _names(positive))
    )
    return model


def _names(given: Iterable[str]) -> tuple[str, ...]:
    return (given,) if isinstance(given, str) else tuple(given)


def _updated(kind: Kind, names: tuple[str, ...]) -> tuple[str, ...]:
    return names if kind.updates is None else _names(kind.updates)


def _require_fields(user: str, wanted: Iterable[str], names: tuple[str, ...]) -> None:
    if unknown := [name for name in wanted if name not in names]:
        raise ModelError(f"{user} needs the field {unknown[0]!r}, but `fields` is {names}.")


def _any_field(names: tuple[str, ...], half_width: Any) -> Kind:
    """The one kind of a filter whose rows each measure a field."""

    def measured(obs, at, height):
        field = obs.field if names[1:] else 0
        predicted = math.nan * getattr(at, names[0])
        for number, name in enumerate(names):
            if number == field:
                predicted = getattr(at, name)
        return predicted

    return Kind(measured, (2 * np.asarray(half_width)).tolist(), outlier=GROSS_OUTLIER)


def _reaches(kinds: Mapping[str, Kind], grid: Grid | None) -> dict[str, Any]:
    """Each kind's reach along the grid's axes, or as one number if their number is not known."""
    shown = [
        3 if it.vertical_radius else np.ndim(it.radius) and np.size(it.radius)
        for it in kinds.values()
    ]
    ndim = len(grid.shape) if grid else max(shown)
    reaches = {name: localisation.reach(name, kind.radii, grid) for name, kind in kinds.items()}
    return {name: reach[-ndim:] if ndim else reach[-1] for name, reach in reaches.items()}


def _trigger(
    members: int, names: tuple[str, ...], kinds: list[Kind], grid: Grid | None, has_kinds: bool
) -> Callable[..., None]:
    # A missing `hx` shows in the prediction itself.
    operators = tuple(
        (it.function, tuple(name for name in it.columns if name != "hx"))
        for it in map(Kind.resolved_operator, kinds)
    )
    radii = np.array([kind.radii for kind in kinds])
    steps = localisation.cell_sizes(grid) / radii
    outliers = np.array([min(kind.outlier or math.inf, MAX_OUTLIER) for kind in kinds], float)
    fates = np.array([ASSIMILATED if _updated(kind, names) else EVALUATED for kind in kinds])
    levels = None if grid and grid.periodic[0] else Levels.of(grid)
    by_column = grid is not None and grid.heights is not None
    side, lowest, highest = localisation.patches(grid, levels)
    last_row, last_column = (side * length - 1 for length in lowest.shape[:2])

    is_altitude, metres = localisation.altitudes(grid)
    widths = np.array([localisation.reach("", kind.radii, grid) for kind in kinds]) * 2 + 1

    def level_of(obs, at):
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

    def predict(obs, kind, at, level):
        given = obs.height if has_kinds and not is_altitude else math.nan
        height, predicted = level * metres if math.isnan(given) else given, np.zeros(members)
        for number, (function, columns) in enumerate(operators):
            if number == kind:
                if any(math.isnan(getattr(obs, name)) for name in columns):
                    predicted[:] = math.nan
                else:
                    predicted[:] = function(obs, at, height)
        return predicted

    def spread_out(obs, state, emit, kind, level, about, anomaly, is_used):
        """Gives a used row to each cell within its radius. Returns whether there is such a cell."""
        (dz, dy, dx), per_height, has_reached = steps[kind], 1 / radii[kind, 0], False
        deep, long, wide = localisation.half_periods(obs, state.shape, widths[kind])
        for cell in nearby(obs):
            k, j, i = localisation.indices(cell, state.shape)
            across = ((j - obs.y) * dy) ** 2 + ((i - obs.x) * dx) ** 2
            if across >= 1:
                continue
            is_nearest = -long <= j - obs.y < long and -wide <= i - obs.x < wide
            if not (is_nearest and -deep <= k - obs.z < deep):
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
                up = max(lowest[patch] - level, level - highest[patch], 0.0) * per_height
            if across + up**2 < 1:
                has_reached = True
                if not is_used:
                    break
                emit(
                    cell, squared=across + (0 if by_column else up**2), about=about, anomaly=anomaly
                )
        return has_reached

    def localise(obs, state, emit):
        assert levels is None or state.shape[0] <= len(levels.lowest), OTHER_LEVELS
        kind, at = obs.kind if has_kinds else 0, state.interpolate(obs)
        level = level_of(obs, at)
        predicted = predict(obs, kind, at, level)
        miss, anomaly = obs.value - predicted.mean(), predicted - predicted.mean()
        variance = anomaly @ anomaly / (members - 1)
        qc = fate(obs, kind, miss, variance, state.parameters.max_qc)
        if qc not in (BAD_INPUT, OPERATOR_FAILED):
            about = np.array([float(kind), level if by_column else 0.0, 1 / obs.variance, miss])
            if not spread_out(obs, state, emit, kind, level, about, anomaly, qc == ASSIMILATED):
                if localisation.is_outside(obs, state.shape):
                    qc, miss, variance = OPERATOR_FAILED, math.nan, math.nan
                    predicted[:] = math.nan
                elif qc == ASSIMILATED:
                    qc = EVALUATED
        emit.diagnostics(miss=miss, spread=np.sqrt(variance), qc=qc, hx=predicted)
        if qc == ASSIMILATED:
            emit.statistics(count=1, miss=miss, miss_squared=miss * miss)

    return localise


def _aggregate(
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
        weights, members = np.zeros(len(total)), total.anomaly.shape[1]
        scaled = np.zeros((min(len(total), MAX_WEIGHED // members), members))
        for uses, updated, floors in groups:
            for n, seen in enumerate(total):
                weights[n] = tapers[n] * seen.about[2] * uses[int(seen.about[0])]
            if weights.any():
                values = [getattr(cell, name) for name in updated]
                _update(
                    values,
                    floors,
                    (total.anomaly, misses, weights, scaled),
                    widening,
                    state.parameters,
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


def _information(anomalies, misses, weights, scaled):
    """What the observations add to the precision of the members' weights, and to their pull.

    They are weighed in `scaled`, as many at a time as it has rows.
    """
    members, pulls, count = anomalies.shape[1], np.zeros(len(scaled)), 0
    precision, pull = np.zeros((members, members)), np.zeros(members)
    for n, weight in enumerate(weights):
        root, row, anomaly = np.sqrt(weight), scaled[count], anomalies[n]
        # Two members that are read before either is written share an instruction.
        for m in range(0, len(row) - 1, 2):
            row[m], row[m + 1] = anomaly[m] * root, anomaly[m + 1] * root
        row[-1] = anomaly[-1] * root
        pulls[count] = root * misses[n]
        count += int(weight > 0)
        if count == len(scaled) or (count and n == len(weights) - 1):
            part = scaled[:count]
            precision += part.T @ part
            pull += pulls[:count] @ part
            count = 0
    return precision, pull


def _moments(values):
    """The mean and the standard deviation."""
    mean, squares = values.mean(), 0.0
    for value in values:
        squares += (value - mean) ** 2
    return mean, np.sqrt(squares / len(values))


def _varies(values):
    return any(value != values[0] for value in values)


def _estimate(inflation, deviation, anomalies, misses, tapers, precisions):
    """Moves a cell's inflation towards the value that explains the size of the misses."""
    count, missed, expected = 0.0, 0.0, 0.0
    for n in np.flatnonzero(tapers):
        weight = tapers[n] * precisions[n]
        count, missed = count + tapers[n], missed + weight * misses[n] ** 2
        expected += weight * (anomalies[n] @ anomalies[n]) / (anomalies.shape[1] - 1)
    if expected <= 1e-6:
        return inflation
    noise = 2 / count * ((inflation * expected + count) / expected) ** 2
    gain = deviation**2 / (deviation**2 + noise)
    return min(
        max(inflation + gain * ((missed - count) / expected - inflation), 1.0), MAX_INFLATION
    )
