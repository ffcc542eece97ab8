"""The local ensemble transform Kalman filter (Hunt, Kostelich and Szunyogh, 2007)."""

import itertools
import math
from collections import namedtuple
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from typing import Any

import numpy as np

from stratus.errors import ModelError
from stratus.grid import Grid
from stratus.levels import Levels
from stratus.mesh import Mesh, as_grid
from stratus.model import Model, Ordered, Sum
from stratus.model.resolved import MAX_REACH
from stratus.models import localisation, reaching, transform
from stratus.models.kinds import Kind
from stratus.models.localisation import gaspari_cohn
from stratus.models.operators import Operator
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
#: Nodes solve for this many members in one call.
MAX_MEMBERS = 1024
#: If a cell's matrices would take more than this, all its analyses share two. It may take 32 MiB.
MAX_MATRICES_BYTES = 20 << 20
#: A cell has 5 s. With over 512 members, it may need a second for each set of fields.
MAX_MEMBERS_OF_MANY_SETS, MAX_SETS = 512, 4
#: Up to this radius, a trigger on a mesh reads where its cells are, which saves a quarter of the
#: time. Beyond it, the doubled halo would cost too much memory.
MAX_READ_SPACINGS = 16
#: Shares a little above 1 are in use. Much more is a percentage.
MAX_RTPS = 2
#: The default standard deviation of the estimate of adaptive inflation.
INFLATION_DEVIATION = 0.04


def letkf(
    members: int,
    half_width: float | Sequence[float] | None = None,
    fields: Sequence[str] = ("u",),
    inflation: float = 1.0,
    dtype: str = "f8",
    *,
    kinds: Mapping[str, Kind] | None = None,
    grid: Grid | Mesh | None = None,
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
        grid: The simulation's grid or mesh. Radii are then in its units, or in metres if it has
            degrees, and levels have their heights.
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
    if members > MAX_MEMBERS:
        raise ModelError(f"The filter takes up to {MAX_MEMBERS} members, and not {members}.")
    if not isinstance(grid, Grid | Mesh | None):
        raise ModelError(
            f"`grid` must be a Grid or a Mesh, such as `files.grid`, and not {grid!r}."
        )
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
    reads_columns = any(operator.column for operator in operators)
    reaches, is_on_a_mesh = _reaches(used, grid, reads_columns), isinstance(grid, Mesh)
    model = Model(
        state=dict.fromkeys(names, (dtype, members)) | ({"inflation": "f4"} if adaptive else {}),
        observation={"value": "f8?", "variance": "f8?"} | columns,
        transition={
            "squared": Ordered(),
            # On a mesh, the row's place follows.
            "about": Ordered(size=7 if is_on_a_mesh else 4),
            "anomaly": Ordered(size=members),
        },
        statistics={"count": Sum(quantum=1), "miss": Sum(), "miss_squared": Sum()},
        diagnostics={"miss": "f8", "spread": "f8", "qc": "i4", "hx": ("f8", members)},
        reach=np.max(list(reaches.values()), axis=0).tolist(),
        kinds=reaches if kinds else None,
        outside=True,
        read=_read(grid, reads_columns, [kind.radii for kind in used.values()]),
        parameters={"inflation": float(inflation), "rtps": float(rtps), "max_qc": float(max_qc)},
        defaults={"inflation": 1.0} if adaptive else None,
    ).on(None if is_on_a_mesh else grid)
    model.made_for = grid
    deviation = INFLATION_DEVIATION if adaptive is True else float(adaptive)
    least = 0.0 if kinds else MIN_TAPER
    model.trigger(_trigger(members, names, list(used.values()), grid, bool(kinds)))
    model.aggregate(
        _aggregate(members, names, list(used.values()), grid, least, deviation, _names(positive))
    )
    # This refuses what a mesh cannot run.
    model.on(grid)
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


def _reaches(kinds: Mapping[str, Kind], grid: Any, reads_columns: bool) -> dict[str, Any]:
    """Each kind's reach along the grid's axes, or as one number if their number is not known."""
    is_round = isinstance(grid, Mesh) or localisation.sphere_radius(grid)
    for name in (name for name, it in kinds.items() if is_round and it.radii[1] != it.radii[2]):
        raise ModelError(f"Kind {name!r} needs one horizontal radius here, in metres.")
    if isinstance(grid, Mesh):
        for name, kind in kinds.items():
            if kind.radii[2] < _finest(grid) / 2:
                raise localisation.too_short(name, kind.radii[2], "m")
        return {name: it.radii[::2][-len(grid.shape) :] for name, it in kinds.items()}
    if is_round and grid.periodic[-2]:
        raise ModelError("A grid in degrees cannot be periodic along its latitudes.")
    shown = [
        3 if it.vertical_radius or reads_columns else np.ndim(it.radius) and np.size(it.radius)
        for it in kinds.values()
    ]
    ndim = len(grid.shape) if grid else max(shown)
    reaches = {
        name: localisation.checked_reach(
            name, localisation.reach(name, kind.radii, grid)[-(ndim or 1) :], grid
        )
        for name, kind in kinds.items()
    }
    return reaches if ndim else {name: reach[0] for name, reach in reaches.items()}


def _read(grid: Grid | Mesh | None, reads_columns: bool, radii: Sequence[Sequence[float]]) -> Any:
    """How far the trigger reads. On a mesh, 0 leaves it the corners of its triangle."""
    is_on_a_mesh, radius = isinstance(grid, Mesh), max(it[2] for it in radii)
    reads_places = isinstance(grid, Mesh) and (
        radius <= MAX_READ_SPACINGS * _finest(grid) or any(_may_miss(grid, it) for it in radii)
    )
    across = (radius if reads_places else 0,) if is_on_a_mesh else (1, 1)
    if not reads_columns:
        return None if reads_places else across[0]
    if grid is not None and len(grid.shape) == len(across):
        raise ModelError(f"An operator with `column=True` needs levels, which {grid} lacks.")
    if grid is not None and grid.shape[0] > MAX_REACH + 1:
        raise ModelError(f"An operator with `column=True` reads up to {MAX_REACH + 1} levels.")
    return MAX_REACH if grid is None else max(grid.shape[0] - 1, 1), *across


def _may_miss(mesh: Mesh, radii: Sequence[float]) -> bool:
    """Whether a row among the levels may miss its nearest cell, and yet reach another.

    Only the other cells' own heights can then tell whether it is assimilated.
    """
    if mesh.heights is None:
        return False
    layer = max(abs(above - below).max() for below, above in itertools.pairwise(mesh.heights))
    return math.hypot(layer / 2 / radii[0], mesh._layout.spacings[1] * mesh.radius / radii[2]) >= 1


def _finest(mesh: Mesh) -> float:
    """The spacing of the smallest cells, in metres."""
    return mesh._layout.spacings[0] * mesh.radius


def _trigger(
    members: int, names: tuple[str, ...], kinds: list[Kind], grid: Any, has_kinds: bool
) -> Callable[..., None]:
    radii = np.array([kind.radii for kind in kinds])
    if isinstance(grid, Mesh):
        way, levels = reaching.on_a_mesh(radii, grid), None
    else:
        way = reaching.on_a_grid(radii, grid, has_kinds)
        levels = None if grid and grid.periodic[0] else Levels.of(grid)
    (level_of, spread_out, is_outside, _), by_column = (
        way,
        getattr(grid, "heights", None) is not None,
    )
    is_altitude, metres = localisation.altitudes(as_grid(grid))
    # A missing `hx` shows in the prediction itself.
    operators = tuple(
        (
            _bound(it, members, names, grid, way),
            tuple(name for name in it.columns if name != "hx"),
        )
        for it in map(Kind.resolved_operator, kinds)
    )
    outliers = np.array([min(kind.outlier or math.inf, MAX_OUTLIER) for kind in kinds], float)
    fates = np.array([ASSIMILATED if _updated(kind, names) else EVALUATED for kind in kinds])

    def fate(obs, kind, miss, variance, max_qc):
        if math.isnan(obs.value) or (has_kinds and obs.qc > max_qc):
            return BAD_INPUT
        if not math.isfinite(variance):
            return OPERATOR_FAILED
        if not obs.variance > MIN_VARIANCE_RATIO * variance + 1e-100:
            return BAD_INPUT
        is_near = abs(miss) <= min(outliers[kind] * math.sqrt(variance + obs.variance), 1e100)
        return fates[kind] if is_near else OUTLIER

    def predict(obs, state, kind, at, level):
        given = obs.height if has_kinds and not is_altitude else math.nan
        height, predicted = level * metres if math.isnan(given) else given, np.zeros(members)
        for number, (function, columns) in enumerate(operators):
            if number == kind:
                if any(math.isnan(getattr(obs, name)) for name in columns):
                    predicted[:] = math.nan
                else:
                    predicted[:] = function(obs, state, at, height)
        return predicted

    def localise(obs, state, emit):
        assert levels is None or state.shape[0] <= len(levels.lowest), OTHER_LEVELS
        kind, at = obs.kind if has_kinds else 0, state.interpolate(obs)
        level = level_of(obs, at)
        predicted = predict(obs, state, kind, at, level)
        miss, anomaly = obs.value - predicted.mean(), predicted - predicted.mean()
        variance = anomaly @ anomaly / (members - 1)
        qc = fate(obs, kind, miss, variance, state.parameters.max_qc)
        if qc not in (BAD_INPUT, OPERATOR_FAILED):
            about = np.array([float(kind), level if by_column else 0.0, 1 / obs.variance, miss])
            if not spread_out(obs, state, emit, kind, level, about, anomaly, qc == ASSIMILATED):
                if is_outside(obs, state.shape):
                    qc, miss, variance = OPERATOR_FAILED, math.nan, math.nan
                    predicted[:] = math.nan
                elif qc == ASSIMILATED:
                    qc = EVALUATED
        emit.diagnostics(miss=miss, spread=np.sqrt(variance), qc=qc, hx=predicted)
        if qc == ASSIMILATED:
            emit.statistics(count=1, miss=miss, miss_squared=miss * miss)

    return localise


def _bound(
    operator: Operator, members: int, names: tuple[str, ...], grid: Any, way: reaching.Way
) -> Callable[..., Any]:
    """An operator as a function of `(obs, state, at, height)`, whatever it reads."""
    function, wind = operator.function, tuple(operator.wind) if isinstance(grid, Mesh) else ()
    if operator.column:
        read_column = _column_reader(operator, members, names, grid, way)
        return lambda obs, state, at, height: function(obs, *read_column(obs, state))
    return lambda obs, state, at, height: function(obs, at._with_wind(wind) if wind else at, height)


def _column_reader(
    operator: Operator, members: int, names: tuple[str, ...], grid: Any, way: reaching.Way
) -> Callable[..., Any]:
    """A function that gives an operator's `at` and `height`, with a row for each level."""
    fields, levels, on_level = _names(operator.fields) or names, Levels.of(grid), way.on_level
    column: Any = namedtuple("column", fields)  # type: ignore[misc]
    by_column = grid is not None and grid.heights is not None
    wind = tuple(operator.wind) if isinstance(grid, Mesh) else ()
    known = None if levels is None else levels.lowest * localisation.altitudes(as_grid(grid))[1]

    def read_column(obs, state):
        count = state.shape[0]
        values, heights = [np.zeros((count, members)) for _ in fields], np.full(count, math.nan)
        for k in range(count):
            at = on_level(obs, state, k)._with_wind(wind) if wind else on_level(obs, state, k)
            for number, name in enumerate(fields):
                values[number][k] = getattr(at, name)
            if known is not None:
                heights[k] = at.height if by_column else known[k]
        return column(*values), heights

    return read_column


def _aggregate(
    members: int,
    names: tuple[str, ...],
    kinds: list[Kind],
    grid: Grid | Mesh | None,
    min_taper: float,
    deviation: float,
    positive: tuple[str, ...],
) -> Callable[..., None]:
    by_column = grid is not None and grid.heights is not None
    per_height, per_metre = (np.array([1 / kind.radii[n] for kind in kinds]) for n in (0, 2))
    is_on_a_mesh = isinstance(grid, Mesh)
    # The fields that the same kinds update share one analysis.
    sources = {name: tuple(name in _updated(kind, names) for kind in kinds) for name in names}
    groups = []
    for uses in filter(any, dict.fromkeys(sources.values())):
        updated = tuple(name for name in names if sources[name] == uses)
        floors = np.array([0 if name in positive else -math.inf for name in updated], float)
        groups.append((np.array(uses, float), updated, floors))
    if members > MAX_MEMBERS_OF_MANY_SETS and len(groups) > MAX_SETS:
        raise ModelError(
            f"The kinds' `updates` divide the fields into {len(groups)} sets, each with its own "
            f"analysis. With over {MAX_MEMBERS_OF_MANY_SETS} members there may be {MAX_SETS}."
        )
    shares_matrices = (
        members > MAX_MEMBERS_OF_MANY_SETS or 16 * members**2 * len(groups) > MAX_MATRICES_BYTES
    )

    def analyse(cell, total, state):
        tapers, precisions, misses = np.zeros(len(total)), total.about[:, 2], total.about[:, 3]
        for n, seen in enumerate(total):
            kind, height = int(seen.about[0]), seen.about[1]
            up = (height - cell.height) * per_height[kind] if by_column else 0.0
            squared = seen.squared + up**2
            if is_on_a_mesh:
                squared += (cell.distance(seen.about[4:]) * per_metre[kind]) ** 2
            taper = gaspari_cohn(2 * math.sqrt(squared))
            tapers[n] = taper if taper > min_taper else 0.0
        widening = cell.inflation if deviation else 1.0
        weights, members = np.zeros(len(total)), total.anomaly.shape[1]
        scaled = np.zeros((min(len(total), MAX_WEIGHED // members), members))
        matrices = None
        if shares_matrices:
            size = members if len(total) else 0
            matrices = np.zeros((size, size)), np.zeros((size, size))
        for uses, updated, floors in groups:
            for n, seen in enumerate(total):
                weights[n] = tapers[n] * seen.about[2] * uses[int(seen.about[0])]
            if weights.any():
                values = [getattr(cell, name) for name in updated]
                transform.update(
                    values,
                    floors,
                    (total.anomaly, misses, weights, scaled, matrices),
                    widening,
                    state.parameters,
                )
        if deviation:
            cell.inflation = transform.estimate_inflation(
                cell.inflation, deviation, total.anomaly, misses, tapers, precisions
            )

    return analyse
