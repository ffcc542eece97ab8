"""Where an antenna and its gates lie on a grid, and which way the beam points at each gate."""

from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyproj

from stratus.client.column_types import SPARSE
from stratus.errors import InvalidError
from stratus.grid import Grid
from stratus.mesh import mesh_of
from stratus.radar.volume import Floats, Site, Sweep, Volume

_SCHEMA = pa.schema([(n, pa.float32()) for n in ("z", "y", "x", "ez", "ey", "ex", "vr")])
_SCHEMA = _SCHEMA.append(pa.field("dbz", pa.float32(), metadata=SPARSE))
_PLACE = pa.schema([(n, pa.float64()) for n in ("latitude", "longitude", "height")])
# The standard model of refraction: a straight beam over an earth with 4/3 of the true radius.
EFFECTIVE_EARTH_RADIUS_M = 6_371_000 * 4 / 3
_EARTH = pyproj.Geod(ellps="WGS84")
#: More than the GPS fix of a parked radar wanders, and less than a beam is wide at 3 km.
_MAX_WANDER_M = 50
_GIVE_SITE = "`site=(latitude, longitude, altitude)`"


def fixed_site(volume: Volume) -> Site:
    """The median of the positions that a volume gives for its antenna."""
    fixes = np.atleast_2d(np.asarray(volume.positions, "f8"))
    # A radar that does not know its position records zeros.
    fixes = fixes[np.isfinite(fixes).all(1) & fixes[:, :2].any(1) & (abs(fixes[:, 0]) <= 90)]
    if not len(fixes):
        raise InvalidError(f"The file does not say where the radar is. Give {_GIVE_SITE}.")
    site = Site(*np.median(fixes, axis=0).tolist())
    centre = np.full(len(fixes), site.longitude), np.full(len(fixes), site.latitude)
    wander_m = np.max(_EARTH.inv(*centre, fixes[:, 1], fixes[:, 0])[2])
    if wander_m > _MAX_WANDER_M:
        raise InvalidError(
            f"This radar moves: it is up to {wander_m:,.0f} m from its median position. Only a "
            f"fixed site is supported. If the radar stood still, give {_GIVE_SITE}."
        )
    return site


class Beams(NamedTuple):
    """Where some gates are, and which way the beam points at each."""

    latitude: Floats
    longitude: Floats
    height: Floats
    #: In degrees from the north, and in radians above the horizontal.
    bearing: Floats
    slope: Floats
    #: The distance from the antenna along the ground.
    ground_m: Floats


def trace(site: Site, azimuth: Floats, elevation: Floats, range_m: Floats) -> Beams:
    """Follows the beam to each gate. Angles are in degrees."""
    elevation = np.radians(elevation)
    out_m, up_m = range_m * np.cos(elevation), range_m * np.sin(elevation)
    arc = np.arctan2(out_m, EFFECTIVE_EARTH_RADIUS_M + up_m)
    height = np.hypot(out_m, EFFECTIVE_EARTH_RADIUS_M + up_m) - EFFECTIVE_EARTH_RADIUS_M
    start = np.full_like(arc, site.longitude), np.full_like(arc, site.latitude)
    ground_m = arc * EFFECTIVE_EARTH_RADIUS_M
    longitude, latitude, back = _EARTH.fwd(*start, azimuth, ground_m)
    return Beams(latitude, longitude, height + site.altitude, back + 180, elevation + arc, ground_m)


def place(
    sweep: Sweep,
    range_m: Floats,
    dbz: Floats,
    vr: Floats,
    site: Site,
    grid: Grid,
    outside: int | Sequence[int],
) -> tuple[pa.Table, Counter[str]]:
    """A sweep's gates that have a value and lie on the grid, and how many could not be placed.

    The rays come in the order of their azimuths.
    """
    measured, aimed = np.isfinite(dbz) | np.isfinite(vr), sweep.is_aimed(range_m)
    dropped = Counter(no_direction=int(np.count_nonzero(measured & ~aimed)))
    order = np.argsort(sweep.azimuth, kind="stable")
    at, gate = np.nonzero((measured & aimed)[order])
    ray = order[at]
    beams = trace(site, sweep.azimuth[ray], sweep.elevation[ray], range_m[gate])
    cells = grid.cells(*beams[:3])
    inside = grid.contains(cells, outside)
    dropped["off_grid"] += int(np.count_nonzero(~inside))

    columns = {**cells, "dbz": dbz[ray, gate], "vr": vr[ray, gate]}
    columns |= {name: np.zeros(len(ray)) for name in ("ez", "ey", "ex")}
    doppler = inside & np.isfinite(columns["vr"])
    along_y, along_x = grid.headings(
        beams.latitude[doppler], beams.longitude[doppler], beams.bearing[doppler], _EARTH
    )
    slope = beams.slope[doppler]
    columns["ez"][doppler] = np.sin(slope)
    columns["ey"][doppler] = np.cos(slope) * along_y
    columns["ex"][doppler] = np.cos(slope) * along_x
    columns["vr"][~doppler] = 0
    schema = _SCHEMA
    if mesh_of(grid):
        columns |= dict(zip(_PLACE.names, beams, strict=False))
        schema = pa.schema([*_PLACE, *list(_SCHEMA)[3:]])
    return pa.table(
        [pa.array(columns[it.name][inside], from_pandas=True).cast(it.type) for it in schema],
        schema=schema,
    ), dropped
