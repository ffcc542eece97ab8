"""Turns a volume into a table of observations, and counts the gates that are left out."""

import math
import os
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
import pandas as pd
import pyarrow as pa
import xarray as xr

from stratus.errors import InvalidError
from stratus.grid import Grid
from stratus.radar import files, trees
from stratus.radar.placement import fixed_site, place
from stratus.radar.quantities import REFLECTIVITY, VELOCITY, find, to_outward_m_s
from stratus.radar.superobs import Averaging
from stratus.radar.volume import Floats, Site, Sweep, Values, Volume, common_range_m

_THREADS = 8


@dataclass(frozen=True)
class Gates:
    """The usable gates of one volume, and a count of the others by reason."""

    table: pa.Table
    dropped: dict[str, int]
    without_velocity: int
    site: Site

    def __repr__(self) -> str:
        dropped = ", ".join(f"{count:,} {reason}" for reason, count in self.dropped.items())
        return (
            f"<Gates: {len(self.table):,} kept, {self.without_velocity:,} of them without "
            f"velocity; dropped {dropped or 'none'}>"
        )


def read(
    source: str | os.PathLike[str] | xr.DataTree,
    grid: Grid,
    *,
    reflectivity: str | None = None,
    velocity: str | None = None,
    site: tuple[float, float, float] | None = None,
    partial: bool = False,
    outside: int | Sequence[int] = 0,
    superob: float | None = None,
    clear_air: float | None = None,
) -> Gates:
    """Places a radar volume's gates on a grid of three dimensions that has a projection.

    Args:
        source: A NEXRAD Level II, CfRadial, ODIM, IRIS, GAMIC, Rainbow, Furuno or UF file, perhaps
            compressed by gzip or bzip2; or a DataTree from `open_volume` or from xradar.
        reflectivity: The variable that holds the reflectivity, if it has no usual name.
        velocity: The variable that holds the radial velocity, if it has no usual name.
        site: The antenna's latitude, longitude and altitude, if the file lacks them.
        partial: Whether to take a NEXRAD file that lacks some rays, such as a volume in progress.
        outside: How many cells beyond the grid's edges gates are kept, for a model that takes them.
        superob: The side in metres of the boxes in which each sweep's gates are averaged.
        clear_air: The side in metres of the boxes that count as 0 dBZ if they are clear.

    With `superob` or `clear_air`, the table is for an ensemble filter, like those of
    `stratus.observations`. Its kinds are `reflectivity`, `radial_velocity` and `clear_air`.

    Gates are dropped as `no_echo`, `range_folded`, `velocity_only`, `no_direction`, `off_grid`
    or `aliased`. With `clear_air`, a gap that the format does not call clear is `not_measured`.
    """
    if grid.crs is None or len(grid.shape) != 3 or grid.vertical:
        raise InvalidError(
            "Radar gates need a projected grid of z, y and x, with heights for z: "
            "see `Grid.around`."
        )
    if isinstance(source, xr.DataTree):
        opened = trees.opened(source, reflectivity, velocity)
    else:
        opened = files.opened(source, partial=partial)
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
        if superob or clear_air:
            return _observations(scans, pool, Averaging(grid, outside, antenna, superob, clear_air))
        dropped: Counter[str] = Counter()
        placing = [
            pool.submit(place, *_gates(scan, dropped), antenna, grid, outside) for scan in scans
        ]
    tables, unplaced = zip(*(sweep.result() for sweep in placing), strict=True)
    table = pa.concat_tables(tables)
    beams = sum(np.abs(table[name].to_numpy()) for name in ("ez", "ey", "ex"))
    return Gates(table, dict(+sum(unplaced, dropped)), int(np.sum(beams == 0)), antenna)


class _Scan(NamedTuple):
    """A sweep, with the names of those two moments that it has."""

    sweep: Sweep
    reflectivity: str | None
    velocity: str | None


def _gates(scan: _Scan, dropped: Counter[str]) -> tuple[list[Floats], Floats, Floats]:
    """A sweep's rays in the order of their azimuths, with each gate's reflectivity and velocity."""
    sweep, *names = scan
    range_m = common_range_m(sweep.moments[name] for name in names if name)
    (dbz, folded, _), (vr, *_) = (_values(sweep, name, range_m) for name in names)
    if scan.velocity:
        vr *= to_outward_m_s(scan.velocity, sweep.moments[scan.velocity])
    dropped.update(_unusable(dbz, vr, folded))
    order = np.argsort(sweep.azimuth, kind="stable")
    return [sweep.azimuth[order], sweep.elevation[order], range_m], dbz[order], vr[order]


def _observations(scans: list[_Scan], pool: ThreadPoolExecutor, averaging: Averaging) -> Gates:
    jobs = []
    for sweep, *names in scans:
        for kind, name in zip(("reflectivity", "radial_velocity"), names, strict=True):
            if name:
                values = (moment := sweep.moments[name]).decode()
                values.measured[...] *= (
                    1 if kind == "reflectivity" else to_outward_m_s(name, moment)
                )
                jobs.append(pool.submit(averaging.rows, sweep, kind, moment.range_m, values))
    frames, dropped = zip(*(job.result() for job in jobs), strict=True)
    rows = pd.concat(frames)
    others = int((rows["kind"] != "radial_velocity").sum())
    table = pa.Table.from_pandas(rows, preserve_index=False)
    return Gates(table, dict(sum(dropped, Counter[str]())), others, averaging.site)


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


def _unusable(dbz: Floats, vr: Floats, folded: np.ndarray) -> dict[str, int]:
    neither = ~np.isfinite(dbz) & ~np.isfinite(vr)
    reasons = {
        "range_folded": neither & folded,
        "no_echo": neither & ~folded,
    }
    return {reason: int(np.count_nonzero(gates)) for reason, gates in reasons.items()}
