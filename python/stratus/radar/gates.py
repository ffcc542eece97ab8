"""Turns a volume into a table of observations, and counts the gates that are left out."""

import math
import os
from collections import Counter
from collections.abc import Collection, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, Literal, NamedTuple

import numpy as np
import pandas as pd
import pyarrow as pa
import xarray as xr

from stratus.errors import InvalidError
from stratus.grid import Grid
from stratus.mesh import Mesh
from stratus.radar import files, trees
from stratus.radar.formats.odim_codes import Undetect
from stratus.radar.placement import fixed_site, place
from stratus.radar.quantities import REFLECTIVITY, VELOCITY, find, is_named_unfolded, to_outward_m_s
from stratus.radar.superobs import Averaging
from stratus.radar.unfolding import Velocities, unfolded
from stratus.radar.volume import Floats, Site, Sweep, Values, Volume, common_range_m

_THREADS = 8


@dataclass(frozen=True)
class Gates:
    """The usable gates of one volume, and a count of the others by reason."""

    table: pa.Table
    dropped: dict[str, int]
    without_velocity: int
    site: Site
    #: How many of the volume's velocities were unfolded, and how many were left out as ambiguous.
    unfolded: int = 0
    ambiguous: int = 0

    def __repr__(self) -> str:
        dropped = ", ".join(f"{count:,} {reason}" for reason, count in self.dropped.items())
        return (
            f"<Gates: {len(self.table):,} kept, {self.without_velocity:,} of them without "
            f"velocity; dropped {dropped or 'none'}; {self.unfolded:,} velocities unfolded, "
            f"{self.ambiguous:,} ambiguous>"
        )


def read(
    source: str | os.PathLike[str] | xr.DataTree,
    grid: Grid | Mesh,
    *,
    reflectivity: str | None = None,
    velocity: str | None = None,
    site: tuple[float, float, float] | None = None,
    unfold: bool = True,
    max_wind: float | None = None,
    ambiguous: Literal["raise", "drop"] = "raise",
    partial: bool = False,
    whole: bool = False,
    sweeps: int | None = None,
    undetect: Undetect = "usual",
    outside: int | Sequence[int] = 0,
    superob: float | None = None,
    clear_air: float | None = None,
) -> Gates:
    """Places a radar volume's gates on a grid of three dimensions that has a projection.

    On a mesh with heights, gates have `latitude`, `longitude` and `height` for z, y and x.

    Args:
        source: A NEXRAD Level II, CfRadial, ODIM, IRIS, GAMIC, Rainbow, Furuno or UF file, perhaps
            compressed by gzip or bzip2; or a DataTree from `open_volume` or from xradar.
        reflectivity: The variable that holds the reflectivity, if it has no usual name.
        velocity: The variable that holds the radial velocity, if it has no usual name.
        site: The antenna's latitude, longitude and altitude, if the file lacks them.
        unfold: Whether the velocities may be folded. With `False`, all are taken as they are.
        max_wind: A speed in m/s that no wind in the volume exceeds, as a forecast may say. It can
            settle an echo that no other does.
        ambiguous: What becomes of a volume in which most velocities cannot be unfolded. A velocity
            that cannot be is always left out.
        partial: Whether to take a file that lacks some rays, such as a volume in progress.
        whole: Whether the file is known to be whole. Uncompressed UF needs this, or `sweeps`.
        sweeps: How many sweeps the file must have.
        undetect: For ODIM whose converter has lost it: the stored number that means no echo, or
            `None` if no gate has one. A dict gives it for each quantity.
        outside: How many cells beyond the grid's edges gates are kept, for a model that takes them.
        superob: The side in metres of the boxes in which each sweep's gates are averaged.
        clear_air: The side in metres of the boxes that count as 0 dBZ if they are clear.

    With `superob` or `clear_air`, the table is for an ensemble filter, like those of
    `stratus.observations`. Its kinds are `reflectivity`, `radial_velocity` and `clear_air`.

    Gates are dropped as `no_echo`, `range_folded`, `no_direction`, `off_grid` or `aliased`.
    With `clear_air`, a gap that the format does not call clear is `not_measured`.
    """
    grid = grid._grid if isinstance(grid, Mesh) else grid
    if grid.crs is None or len(grid.shape) != 3 or grid.vertical:
        raise InvalidError(
            "Radar gates need a projected grid of z, y and x, with heights for z: "
            "see `Grid.around`."
        )
    if ambiguous not in ("raise", "drop"):
        raise InvalidError(f'`ambiguous` is "raise" or "drop", not {ambiguous!r}.')
    if max_wind is not None and not 0 < max_wind < math.inf:
        raise InvalidError(f"`max_wind` is a speed in m/s, not {max_wind!r}.")
    stated = files.Stated(partial, whole, sweeps, undetect)
    if isinstance(source, xr.DataTree):
        opened = trees.opened(source, reflectivity, velocity, stated)
    else:
        opened = files.opened(source, stated)
    if not all(side is None or 1 < side < math.inf for side in (superob, clear_air)):
        raise InvalidError("`superob` and `clear_air` are the sides of boxes, in metres.")
    # Most of the time goes to geodesics, for which pyproj releases the GIL, so threads help.
    with ThreadPoolExecutor(_THREADS) as pool, opened as volume:
        _require_moments(volume, reflectivity, velocity)
        antenna = fixed_site(volume) if site is None else Site(*site)
        found = [
            _Scan(it, find(it, reflectivity, REFLECTIVITY), find(it, velocity, VELOCITY))
            for it in volume.sweeps
        ]
        scans = [scan for scan in found if scan.reflectivity or scan.velocity]
        winds = _Winds(scans, pool, unfold, max_wind)
        if ambiguous == "raise":
            winds.require_most()
        if superob or clear_air:
            averaging = Averaging(grid, outside, antenna, superob, clear_air)
            gates = _observations(scans, winds, pool, averaging)
        else:
            gates = _placed(scans, winds, pool, antenna, grid, outside)
    return replace(gates, unfolded=winds.unfolded, ambiguous=winds.ambiguous)


def read_for(columns: Collection[str], path: Path, grid: Grid, **options: Any) -> Gates:
    """`read`, for a model with these columns. Folds matter only to one that takes `vr`."""
    if "vr" not in columns:
        options["unfold"] = False
    return read(path, grid, **options)


class _Scan(NamedTuple):
    """A sweep, with the names of those two moments that it has."""

    sweep: Sweep
    reflectivity: str | None
    velocity: str | None


class _Winds:
    """The velocities of the scans that have any, in m/s away from the radar, by their positions."""

    def __init__(
        self, scans: list[_Scan], pool: ThreadPoolExecutor, unfold: bool, max_wind: float | None
    ) -> None:
        self.as_measured: dict[int, Values] = {}
        given = []
        for number, (sweep, _, name) in enumerate(scans):
            if name:
                self.as_measured[number] = values = (moment := sweep.moments[name]).decode()
                values.measured[...] *= to_outward_m_s(name, moment)
                is_named = is_named_unfolded(name, moment)
                given.append(Velocities(sweep, moment.range_m, values.measured, is_named))
        found, self._settled, self._unsettled = (
            unfolded(given, pool.map, max_wind) if unfold else ([it.values for it in given], 0, 0)
        )
        #: They have NaN where they are ambiguous.
        self.true = dict(zip(self.as_measured, found, strict=True))
        pairs = [(it.values, true) for it, true in zip(given, found, strict=True)]
        self._count = sum(np.count_nonzero(np.isfinite(it.values)) for it in given)
        self.ambiguous = int(self._count - sum(np.count_nonzero(np.isfinite(it)) for it in found))
        self.unfolded = int(sum(np.count_nonzero(abs(true - it) > 0) for it, true in pairs))

    def require_most(self) -> None:
        if self._unsettled > self._settled or (self.ambiguous and not self._settled):
            raise InvalidError(
                f"{self.ambiguous:,} of this volume's {self._count:,} velocities may be folded, "
                "and nothing in it tells. Give the greatest possible wind in m/s, as in "
                "`max_wind=30` or `--radar-max-wind 30`. To leave out those that remain, give "
                '`ambiguous="drop"` or `--radar-ambiguous drop`. If no wind exceeds the Nyquist '
                "velocity, or you have unfolded them, give `unfold=False` or `--radar-no-unfold`."
            )


def _placed(
    scans: list[_Scan],
    winds: _Winds,
    pool: ThreadPoolExecutor,
    antenna: Site,
    grid: Grid,
    outside: int | Sequence[int],
) -> Gates:
    """A row for each gate."""
    dropped, placing = Counter[str](), []
    for number, (sweep, reflectivity, velocity) in enumerate(scans):
        range_m = common_range_m(sweep.moments[it] for it in (reflectivity, velocity) if it)
        dbz, folded, _ = _values(sweep, reflectivity, range_m)
        measured = vr = np.full(dbz.shape, np.nan)
        if velocity:
            moment, values = sweep.moments[velocity], winds.as_measured[number]
            measured = moment.resampled(values, range_m).measured
            vr = moment.resampled(values._replace(measured=winds.true[number]), range_m).measured
        neither = ~np.isfinite(dbz) & ~np.isfinite(measured)
        reasons = {"range_folded": neither & folded, "no_echo": neither & ~folded}
        reasons["aliased"] = ~np.isfinite(dbz) & ~np.isfinite(vr) & ~neither
        dropped.update({reason: int(np.count_nonzero(it)) for reason, it in reasons.items()})
        placing.append(pool.submit(place, sweep, range_m, dbz, vr, antenna, grid, outside))
    tables, unplaced = zip(*(sweep.result() for sweep in placing), strict=True)
    table = pa.concat_tables(tables)
    beams = sum(np.abs(table[name].to_numpy()) for name in ("ez", "ey", "ex"))
    return Gates(table, dict(+sum(unplaced, dropped)), int(np.sum(beams == 0)), antenna)


def _observations(
    scans: list[_Scan], winds: _Winds, pool: ThreadPoolExecutor, averaging: Averaging
) -> Gates:
    """A row for each box of each moment."""
    jobs = []
    for number, (sweep, *names) in enumerate(scans):
        for kind, name in zip(("reflectivity", "radial_velocity"), names, strict=True):
            if name:
                moment = sweep.moments[name]
                values = (
                    moment.decode()
                    if kind == "reflectivity"
                    else winds.as_measured[number]._replace(measured=winds.true[number])
                )
                jobs.append(pool.submit(averaging.rows, sweep, kind, moment.range_m, values))
    frames, counts = zip(*(job.result() for job in jobs), strict=True)
    dropped = sum(counts, Counter(aliased=winds.ambiguous)) - Counter(no_echo=winds.ambiguous)
    rows = pd.concat(frames)
    others = int((rows["kind"] != "radial_velocity").sum())
    table = pa.Table.from_pandas(rows, preserve_index=False)
    return Gates(table, dict(dropped), others, averaging.site)


def _require_moments(volume: Volume, reflectivity: str | None, velocity: str | None) -> None:
    found = sorted({name for sweep in volume.sweeps for name in sweep.moments})
    if not found:
        raise InvalidError("This volume holds no sweeps of rays and gates.")
    if not any(find(sweep, reflectivity, REFLECTIVITY) for sweep in volume.sweeps):
        raise InvalidError(f"Found no reflectivity. Give `reflectivity=`, one of {found}.")
    if velocity and not any(find(sweep, velocity, VELOCITY) for sweep in volume.sweeps):
        raise InvalidError(f"No sweep has a variable {velocity!r}. There are {found}.")


def _values(sweep: Sweep, name: str | None, range_m: Floats) -> Values:
    if name:
        return sweep.moments[name].at(range_m)
    shape = len(sweep.azimuth), len(range_m)
    return Values(np.full(shape, np.nan), *np.zeros((2, *shape), bool))
