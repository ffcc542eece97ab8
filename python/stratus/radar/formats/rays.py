"""Makes sweeps of formats in which every ray describes itself: NEXRAD and UF."""

import itertools
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from stratus.radar.volume import Packing, Sweep, Volume, packed


class Layout(NamedTuple):
    packing: Packing
    first_m: float
    length_m: float


class Ray(NamedTuple):
    sweep: int
    azimuth: float
    elevation: float
    time: np.datetime64
    position: tuple[float, float, float]
    nyquist_m_s: float
    layouts: dict[str, Layout]
    stored: dict[str, np.ndarray]


def volume_of(rays: Iterable[Ray]) -> Volume:
    """A sweep is split where its gates or its packing change, so every ray keeps its own."""
    rays = list(rays)
    runs = itertools.groupby(rays, lambda ray: (ray.sweep, ray.layouts))
    return Volume([_sweep(list(run)) for _, run in runs], [ray.position for ray in rays])


def _sweep(rays: list[Ray]) -> Sweep:
    first, moments = rays[0], {}
    for name, layout in first.layouts.items():
        rows = [ray.stored[name] for ray in rays]
        kind = np.result_type(*{row.dtype for row in rows})
        stored = np.zeros((len(rows), max(map(len, rows))), kind)
        for padded, row in zip(stored, rows, strict=True):
            padded[: len(row)] = row
        if stored.size:
            moments[name] = packed(stored, *layout, list(map(len, rows)))
    # NEXRAD changes its pulse rate from one sector to the next.
    azimuth, elevation, nyquist_m_s = np.transpose(
        [(ray.azimuth, ray.elevation, ray.nyquist_m_s) for ray in rays]
    )
    return Sweep((first.sweep,), azimuth, elevation, moments, first.time, nyquist_m_s)
