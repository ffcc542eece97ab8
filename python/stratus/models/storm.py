"""Wind and reflectivity from several Doppler radars, by successive corrections.

A radar measures only the wind along its beam. Each observation compares that with the present
analysis, and nudges the cells around it along the beam; where beams cross, the nudges add up to
the whole wind. There is no ensemble and no mass continuity, so `w` is weak.

An observation has its beam's unit vector (`ez`, `ey`, `ex`), the wind along it (`vr`, m/s) and a
reflectivity (`dbz`). The statistics give each iteration's misses in `vr`: their bias is
`miss / count`, and their RMS is `sqrt(miss_squared / count)`.
"""

from stratus.model import Model, Sum

#: Damping that is added to a cell's total weight. With only 0.5, errors grow by 1% each cycle.
DAMPING = 32

#: Sums in whole quanta are two or three times as fast as exact ones.
ROUNDED = Sum(quantum=2**-24)

storm = Model(
    state={"u": "f4", "v": "f4", "w": "f4", "dbz": "f4"},
    observation={"ez": "f4", "ey": "f4", "ex": "f4", "vr": "f4", "dbz": "f4"},
    transition=dict.fromkeys(["u", "v", "w", "dbz", "weight"], ROUNDED),
    statistics={"count": Sum(quantum=1), "miss": ROUNDED, "miss_squared": ROUNDED},
    reach=2,
    lifetime=50,
    attributes={
        "u": {"standard_name": "x_wind", "units": "m s-1"},
        "v": {"standard_name": "y_wind", "units": "m s-1"},
        "w": {"standard_name": "upward_air_velocity", "units": "m s-1"},
        "dbz": {"standard_name": "equivalent_reflectivity_factor", "units": "dBZ"},
    },
)


def window(distance):
    """A weight that falls smoothly from 1 at the observation to 0 at a distance of 2.5 cells."""
    t = distance * 0.4
    s = 1 - t
    return ((s * s) * s) * (1 + 3 * t)


@storm.trigger
def trigger(obs, state, emit):
    here = state.interpolate(obs)
    miss = obs.vr - ((obs.ex * here.u + obs.ey * here.v) + obs.ez * here.w)
    emit.spread(
        obs,
        window,
        u=miss * obs.ex,
        v=miss * obs.ey,
        w=miss * obs.ez,
        dbz=obs.dbz - here.dbz,
        weight=1,
    )
    emit.statistics(count=1, miss=miss, miss_squared=miss * miss)


@storm.aggregate
def aggregate(cell, total):
    weight = total.weight + DAMPING
    cell.u += total.u / weight
    cell.v += total.v / weight
    cell.w += total.w / weight
    cell.dbz += total.dbz / weight
