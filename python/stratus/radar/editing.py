"""A radar file as a DataTree that is safe to change."""

import os
from typing import Any

import numpy as np
import xarray as xr

from stratus.radar import files
from stratus.radar.formats.cfradial import IN_TRANSITION, NO_ECHO, RANGE_FOLDED
from stratus.radar.formats.odim_codes import Undetect
from stratus.radar.placement import fixed_site
from stratus.radar.quantities import REFLECTIVITY, VELOCITY, find
from stratus.radar.volume import Site, Sweep, common_range_m, signed

_UNITS = dict.fromkeys(REFLECTIVITY, "dBZ") | dict.fromkeys(VELOCITY, "m s-1")


def open_volume(
    path: str | os.PathLike[str],
    *,
    site: tuple[float, float, float] | None = None,
    partial: bool = False,
    whole: bool = False,
    sweeps: int | None = None,
    undetect: Undetect = "usual",
) -> xr.DataTree:
    """Reads a radar file into a DataTree, to be changed and then passed to `read`.

    The tree is laid out like xradar's, with the groups `sweep_0`, `sweep_1` and so on. Every gate
    with no data is NaN, so arithmetic cannot turn it into a measurement. The coordinates `no_echo`
    and `range_folded` mark the gaps in the reflectivity that the file explains. All rays of a sweep
    have the time of its start. Velocities are as the file has them. The options are `read`'s.
    """
    with files.opened(path, files.Stated(partial, whole, sweeps, undetect)) as volume:
        antenna = fixed_site(volume) if site is None else Site(*site)
        found = [sweep for sweep in volume.sweeps if sweep.moments]
        groups = {f"sweep_{n}": _dataset(n, sweep) for n, sweep in enumerate(found)}
    return xr.DataTree.from_dict({"/": xr.Dataset(coords=antenna._asdict())} | groups)


def _dataset(number: int, sweep: Sweep) -> xr.Dataset:
    range_m = common_range_m(sweep.moments.values())
    variables: dict[str, Any] = {}
    gaps: dict[str, Any] = {}
    for name, moment in sweep.moments.items():
        attributes = ({"units": _UNITS[name]} if name in _UNITS else {}) | dict(moment.attributes)
        values, gates = moment.at(range_m), ("ray", "range")
        variables[name] = gates, values.measured.astype("f4"), attributes
        if name == find(sweep, None, REFLECTIVITY):
            gaps = {NO_ECHO: (gates, values.clear), RANGE_FOLDED: (gates, values.folded)}
    turn, climb = (np.nansum(abs(signed(np.diff(it)))) for it in (sweep.azimuth, sweep.elevation))
    is_rhi, rays = climb > turn, len(sweep.azimuth)
    variables |= {
        "sweep_number": number,
        "sweep_mode": "rhi" if is_rhi else "azimuth_surveillance",
        "sweep_fixed_angle": np.nanmedian(sweep.azimuth if is_rhi else sweep.elevation),
        "nyquist_velocity": ("ray", np.full(rays, sweep.nyquist_m_s), {"units": "m s-1"}),
        IN_TRANSITION: ("ray", np.full(rays, sweep.in_transition, "i1")),
    }
    coordinates = {
        "azimuth": ("ray", sweep.azimuth, {"units": "degrees"}),
        "elevation": ("ray", sweep.elevation, {"units": "degrees"}),
        "time": ("ray", np.full(rays, sweep.start, "M8[ns]")),
        "range": ("range", range_m, {"units": "m"}),
    }
    angle = "elevation" if is_rhi else "azimuth"
    return xr.Dataset(variables, coordinates | gaps).sortby(angle).swap_dims(ray=angle)
