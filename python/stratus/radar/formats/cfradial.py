"""CfRadial 1 and 2, and any DataTree that is laid out like them.

Version 2 has a group for each sweep. Version 1 has all rays in its root, and lists where each sweep
starts and ends. Its moments may be one long row, along `n_points`.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr

from stratus.decoding import FILLS, decoded, without_stale_range
from stratus.netcdf import LOCK
from stratus.radar.formats import nexrad
from stratus.radar.volume import (
    LIGHT_M_S,
    MIN_NYQUIST_M_S,
    Floats,
    Moment,
    Packing,
    Sweep,
    Values,
    Volume,
    nyquist_of_pulses_m_s,
)
from stratus.units import conversion, in_units, split_units
from stratus.zarr_chunks import require_chunks

#: The masks by which a sweep of a tree says why its reflectivity has gaps.
RANGE_FOLDED, NO_ECHO = "range_folded", "no_echo"
IN_TRANSITION = "antenna_transition"
_SITE_UNITS = {"latitude": "degrees", "longitude": "degrees", "altitude": "m"}
_FROM_IRIS = (
    "xradar made it from IRIS (Sigmet), whose empty gates it may show as measurements. Give the "
    "RAW file's path, or open that file with `stratus.radar.open_volume`"
)
#: By the engine that xradar used, or the `source` that it gives the root.
_REFUSED = {
    "iris": _FROM_IRIS,
    "sigmet": _FROM_IRIS,
    "datamet": "it is from DataMet, which is not read",
    "imd netcdf": "it is from IMD's NetCDF, which is not read",
    "hpl": "it is from a Halo Photonics lidar, which measures no reflectivity",
    "metek": "it is from a Metek MRR, which does not scan",
}


@contextmanager
def opened(source: bytes | Path) -> Iterator[xr.DataTree]:
    """The content of a NetCDF file, or a folder of Zarr."""
    if isinstance(source, bytes):
        import netCDF4  # noqa: F401  (xarray would not say that it is this package that is missing.)
    engine = "netcdf4" if isinstance(source, bytes) else "zarr"
    options: dict[str, Any] = {"decode_times": False, "decode_timedelta": False}
    # xarray does not lock the library while it reads metadata.
    with LOCK.own, xr.open_datatree(source, engine=engine, **options) as tree:
        yield tree


def read(tree: xr.DataTree) -> Volume:
    marks = [tree.attrs.get("source"), *(node.encoding.get("engine") for node in tree.subtree)]
    for mark in ["imd netcdf"] if "radialAzim" in tree else marks:
        if reason := _REFUSED.get(str(mark).lower()):
            raise NotImplementedError(reason)
    root = tree.to_dataset()
    place = [in_units(n, root.get(n, np.nan), units).ravel() for n, units in _SITE_UNITS.items()]
    if is_from_nexrad(tree) and not place[0].any():
        raise NotImplementedError(
            "xradar made it from NEXRAD of before 2008, whose velocities it may misplace. Give the "
            "Level II file's path, or open that file with `stratus.radar.open_volume`"
        )
    found = [sweep for node in sweep_nodes(tree) for sweep in sweeps(node, tree)]
    return Volume(found, np.transpose(np.broadcast_arrays(*place)))


def is_from_nexrad(tree: xr.DataTree) -> bool:
    """A sweep that was changed or saved loses its engine, but the root keeps its attributes."""
    engines = {node.encoding.get("engine") for node in tree.subtree}
    return "nexradlevel2" in engines or str(tree.attrs.get("scan_name")).startswith("VCP-")


def sweep_nodes(tree: xr.DataTree) -> list[xr.DataTree]:
    return [it for it in tree.subtree if {"range", "azimuth", "elevation"} <= it.variables.keys()]


def sweeps(node: xr.DataTree, tree: xr.DataTree) -> Iterator[Sweep]:
    """The sweeps of one group of a tree."""
    group, is_nexrad = node.to_dataset(), is_from_nexrad(tree)
    if "frequency" in tree.variables and "frequency" not in group.variables:
        group = group.assign_coords(frequency=tree["frequency"].variable)
    if "sweep_start_ray_index" not in group or group["sweep_start_ray_index"].ndim != 1:
        numbers = np.unique(group.get("sweep_number", np.nan))
        yield _sweep(group, tuple(int(it) for it in numbers if np.isfinite(it)), is_nexrad)
        return
    (ray,), (each,) = group["azimuth"].dims, group["sweep_start_ray_index"].dims
    for number in range(group.sizes[each]):
        part = group.isel({each: number})
        first, last = (int(part[f"sweep_{end}_ray_index"]) for end in ("start", "end"))
        if last >= group.sizes[ray]:
            raise NotImplementedError(
                f"it is incomplete: sweep {number} ends at ray {last}, of {group.sizes[ray]} rays"
            )
        for rays in _by_gates(part.isel({ray: slice(first, last + 1)})):
            yield _sweep(rays, (number,), is_nexrad)


def _by_gates(rays: xr.Dataset) -> Iterator[xr.Dataset]:
    """Version 1 has one `range`, but each ray may state gates of another start or length."""
    names = "ray_start_range", "ray_gate_spacing"
    if not all(name in rays for name in names) or rays.sizes["range"] < 2:
        yield rays
        return
    range_m = in_units("range", rays["range"], "m")
    usual = range_m[0], range_m[1] - range_m[0]
    gates = np.transpose([in_units(name, rays[name], "m") for name in names])
    is_stated = np.isfinite(gates[:, 0]) & (gates[:, 1] > 0)
    gates[~is_stated | np.isclose(gates, usual, atol=0.01).all(axis=1)] = usual
    for first_m, length_m in np.unique(gates, axis=0):
        part = rays.isel({rays["azimuth"].dims[0]: (gates == (first_m, length_m)).all(axis=1)})
        own_m = first_m + length_m * np.arange(len(range_m))
        yield part if (first_m, length_m) == usual else part.assign_coords(range=own_m)


def _sweep(rays: xr.Dataset, numbers: tuple[int, ...], is_nexrad: bool) -> Sweep:
    for angle in "azimuth", "elevation":
        require_chunks(angle, rays[angle])
    angles = (in_units(name, rays[name], "degrees") for name in ("azimuth", "elevation"))
    azimuth, elevation = np.broadcast_arrays(*angles)
    dims = {*rays["azimuth"].dims, *rays["elevation"].dims, "range"}
    range_m = in_units("range", rays["range"], "m")
    moments = {}
    for name, values in rays.data_vars.items():
        is_moment = (values.ndim == 2 and set(values.dims) == dims) or values.dims == ("n_points",)
        if is_moment and values.dtype.kind in "iuf":
            packing = _packing(values, is_nexrad)
            about = {
                it: str(values.attrs[it]) for it in ("units", "standard_name") if it in values.attrs
            }
            decode = partial(_values, rays, str(name), packing)
            moments[str(name)] = Moment(decode, range_m, packing, about)
    speeds = _nyquist_m_s(rays)
    if speeds.shape != azimuth.shape:
        speeds = np.fmax.reduce(speeds, initial=np.nan)
    moving = np.ravel(rays.get(IN_TRANSITION, 0)) == 1
    in_transition = moving if moving.shape == azimuth.shape else False
    return Sweep(numbers, azimuth, elevation, moments, _start(rays), speeds, in_transition)


def _nyquist_m_s(rays: xr.Dataset) -> Floats:
    """The stated Nyquist velocities, or else those that follow from the pulses."""

    def stated(name: str, units: str) -> Floats:
        # xradar gives `None` if the file has none.
        values = np.ravel(variable := rays.get(name, np.nan)).astype("f8")
        return values * (conversion(split_units(variable)[1] or units, units) or 1)

    if ((speeds := stated("nyquist_velocity", "m s-1")) >= MIN_NYQUIST_M_S).any():
        return speeds
    is_fixed = np.ravel(rays.get("prt_mode", "")).astype(str).tolist() == ["fixed"]
    with np.errstate(divide="ignore", invalid="ignore"):
        rate_hz = 1 / stated("prt", "s")
        length_m = LIGHT_M_S / np.fmax.reduce(stated("frequency", "Hz"), initial=np.nan)
    other_hz = rate_hz * (1 if is_fixed else stated("prt_ratio", "1"))
    speeds = nyquist_of_pulses_m_s(length_m, rate_hz, other_hz)
    return np.where(np.isfinite(speeds), speeds, np.nan)


def _start(rays: xr.Dataset) -> np.datetime64:
    """When the first ray was measured. Gates are placed without it, so it may be unknown."""
    try:
        times = xr.decode_cf(xr.Dataset({"at": rays["time"].variable.to_base_variable()}))["at"]
        return times.min().values.astype("M8[ms]", casting="same_kind").flat[0]
    except (KeyError, TypeError, ValueError, OverflowError):
        return np.datetime64("NaT", "ms")


def _packing(moment: xr.DataArray, is_nexrad: bool) -> Packing | None:
    """How a moment was stored, if it still says so, with the codes that CF does not know.

    xradar keeps those codes when it converts a volume.
    """
    stored: dict[Any, Any] = {"dtype": moment.dtype} | moment.encoding | moment.attrs
    if "dtype" not in moment.encoding and "scale_factor" not in stored:
        return None
    packing = Packing(stored.get("scale_factor", 1), stored.get("add_offset", 0))
    is_unsigned = np.dtype(stored["dtype"]).kind == "u" and "scale_factor" in stored
    if is_nexrad and is_unsigned:
        return nexrad.CODES._replace(gain=packing.gain, offset=packing.offset)
    if "_Undetect" in stored:
        return packing._replace(empty=(stored["_Undetect"],), clear=stored["_Undetect"])
    # Radars that pack into unsigned numbers keep 0 for no data, unless they name a fill value.
    if is_unsigned and all(stored.get(fill) is None for fill in FILLS):
        return packing._replace(empty=(0,))
    return packing


def _values(rays: xr.Dataset, name: str, packing: Packing | None) -> Values:
    moment = rays[name]
    measured = (
        _in_rows(moment, rays) if moment.ndim == 1 else _unpacked(moment.transpose(..., "range"))
    )
    folded, clear = (np.isnan(measured) & _mask(rays, it) for it in (RANGE_FOLDED, NO_ECHO))
    if packing and packing.empty:
        numbers = (measured - packing.offset) / packing.gain
        for code in packing.empty:
            is_code = np.isclose(numbers, code, rtol=1e-6, atol=1e-6 if packing.gain == 1 else 0.05)
            measured[is_code] = np.nan
            folded = is_code if code == packing.folded else folded
            clear = is_code if code == packing.clear else clear
    is_measured = np.isfinite(measured) if moment.ndim == 2 else True
    require_chunks(
        name, moment if moment.ndim == 1 else moment.transpose(..., "range"), among=is_measured
    )
    return Values(measured, folded, clear)


def _mask(rays: xr.Dataset, name: str) -> Any:
    if name not in rays.variables or rays[name].ndim != 2:
        return False
    return rays[name].transpose(..., "range").to_numpy() == 1


def _unpacked(moment: xr.DataArray) -> Floats:
    name = str(moment.name)
    # Unfolded velocities exceed the valid range of the folded ones, and may have kept it.
    values = decoded(name, without_stale_range(name, moment.compute(), partly=True))
    return np.ma.filled(values.astype("f8"), np.nan)


def _in_rows(moment: xr.DataArray, rays: xr.Dataset) -> Floats:
    gate = np.arange(rays.sizes["range"])
    is_stored = gate < rays["ray_n_gates"].values[:, None]
    points = (rays["ray_start_index"].values[:, None] + gate)[is_stored].astype(int)
    rows = np.full(is_stored.shape, np.nan)
    if points.size:
        first = points.min()
        rows[is_stored] = _unpacked(moment[first : points.max() + 1])[points - first]
    return rows
