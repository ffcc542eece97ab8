"""Turns a volume into a table of observations, and counts the gates that are left out."""

import os
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import xarray as xr

from stratus.errors import InvalidError
from stratus.grid import Grid
from stratus.radar import files, trees
from stratus.radar.placement import fixed_site, place
from stratus.radar.quantities import REFLECTIVITY, VELOCITY, find, to_outward_m_s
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
) -> Gates:
    """Places a radar volume's gates on a grid of three dimensions that has a projection.

    Args:
        source: A NEXRAD Level II, CfRadial, ODIM, IRIS, GAMIC, Rainbow, Furuno or UF file, perhaps
            compressed by gzip or bzip2; or a DataTree from `open_volume` or from xradar.
        reflectivity: The variable that holds the reflectivity, if it has no usual name.
        velocity: The variable that holds the radial velocity, if it has no usual name.
        site: The antenna's latitude, longitude and altitude, if the file lacks them.
        partial: Whether to take a NEXRAD file that lacks some rays, such as a volume in progress.

    Gates are dropped as `no_echo`, `range_folded`, `velocity_only`, `no_direction` or `off_grid`.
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
    dropped: Counter[str] = Counter()
    placing = []
    # Most of the time goes to geodesics, for which pyproj releases the GIL, so threads help.
    with ThreadPoolExecutor(_THREADS) as pool, opened as volume:
        _require_moments(volume, reflectivity, velocity)
        antenna = fixed_site(volume) if site is None else Site(*site)
        for sweep in volume.sweeps:
            names = find(sweep, reflectivity, REFLECTIVITY), find(sweep, velocity, VELOCITY)
            if not any(names):
                continue
            range_m = common_range_m(sweep.moments[name] for name in names if name)
            (dbz, folded), (vr, _) = (_values(sweep, name, range_m) for name in names)
            dropped.update(_unusable(dbz, vr, folded))
            if names[1]:
                vr *= to_outward_m_s(names[1], sweep.moments[names[1]])
            order = np.argsort(sweep.azimuth, kind="stable")
            rays = [sweep.azimuth[order], sweep.elevation[order], range_m]
            placing.append(pool.submit(place, rays, dbz[order], vr[order], antenna, grid))
    tables, unplaced = zip(*(sweep.result() for sweep in placing), strict=True)
    table = pa.concat_tables(tables)
    beams = sum(np.abs(table[name].to_numpy()) for name in ("ez", "ey", "ex"))
    return Gates(table, dict(+sum(unplaced, dropped)), int(np.sum(beams == 0)), antenna)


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
    return Values(np.full(shape, np.nan), np.zeros(shape, bool))


def _unusable(dbz: Floats, vr: Floats, folded: np.ndarray) -> dict[str, int]:
    no_dbz = ~np.isfinite(dbz)
    neither = no_dbz & ~np.isfinite(vr)
    reasons = {
        "velocity_only": no_dbz & ~neither,
        "range_folded": neither & folded,
        "no_echo": neither & ~folded,
    }
    return {reason: int(np.count_nonzero(gates)) for reason, gates in reasons.items()}
