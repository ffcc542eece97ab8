"""The grid that the coordinates of an initial state describe."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np

from stratus.client import altitudes
from stratus.client.coordinates import (
    DEGREES,
    are_geographic,
    by_auxiliaries,
    centres_of,
    continuous,
    degrees_of,
    has_axis,
    in_metres,
    is_close,
)
from stratus.errors import InvalidError
from stratus.grid import AXES, Grid
from stratus.units import conversion, split_units


def described_grid(
    fields: Mapping[str, Any], shape: Sequence[int], crs: Any, is_own: bool
) -> Grid | None:
    """The grid that the fields' coordinates describe. An axis with none counts in cells."""
    axes = AXES[-len(shape) :]
    fields = {k: in_metres(by_auxiliaries(v, True, crs is None), crs) for k, v in fields.items()}
    found = {a: v[a] for v in reversed(list(fields.values())) for a in axes if has_axis(v, a)}
    lacking = [n for axis, n in zip(axes, shape, strict=True) if axis not in {*found, "z"}]
    if crs is not None and len(shape) > 1 and max(lacking, default=1) > 1:
        found |= _projected(fields, crs)
    if not found:
        return None
    if "y" not in found or "x" not in found:
        crs = None
    elif crs is None and are_geographic(found["y"], found["x"]):
        crs = "EPSG:4326"
    is_own_z = is_own and "z" in found and found["z"].attrs.get("axis") == "Z"
    vertical = _vertical(found.get("z"), is_own_z) if len(shape) == 3 else None
    units = Grid(shape, projection=crs, vertical=vertical).units
    centres = [centres_of(found[a], units[a]) if a in found else np.arange(2.0) for a in axes]
    if crs is not None and units["x"] in DEGREES:
        centres[-1] = continuous(centres[-1])
    steps = [_step(found.get(a), centre) for a, centre in zip(axes, centres, strict=True)]
    levels = None
    for axis, centre, step in zip(axes, centres, steps, strict=True):
        has_levels = (
            axis == "z" and is_own_z and len(centre) > 1 and "spacing" not in found["z"].attrs
        )
        if not has_levels and is_close(centre, centre[0] + step * np.arange(len(centre)), step):
            continue
        if axis == "z":
            levels = centre if vertical else centres_of(found[axis], "m")
        else:
            raise InvalidError(
                f"The initial state's `{axis}` is unevenly spaced. Interpolate it to a "
                "regular grid, or drop that coordinate to count in cells."
            )
    origin = [centre[0] for centre in centres]
    # Degrees with no projection are kept as plain numbers.
    stated = {axis: split_units(it)[1] for axis, it in found.items()}
    stated = {a: it for a, it in stated.items() if it and (a == "z" or conversion(it, "m"))}
    return Grid(
        shape,
        origin=origin,
        spacing=steps,
        projection=crs,
        vertical=vertical,
        levels=levels,
        units=stated,
    )


def _projected(fields: Mapping[str, Any], crs: Any) -> dict[str, Any]:
    """The y and x that follow from a projection, and from the first field that has degrees."""
    import xarray as xr

    advice = "Give it `y` and `x`, or give `grid=`. To count in cells, drop the grid mapping."
    planes = (it for it in fields.values() if {"y", "x"} <= {*getattr(it, "dims", ())})
    if (field := next((it for it in planes if degrees_of(it)), None)) is None:
        raise InvalidError(f"The state has a grid mapping, but no coordinates in it. {advice}")
    found, plane = {}, Grid((1, 1), projection=crs)
    for axis, other in "yx", "xy":
        line = (it.isel({other: field.sizes[other] // 2}) for it in degrees_of(field))
        at = plane.horizontal_cells(*line)[axis]
        at = np.unwrap(at, period=360) if crs.is_geographic else at
        even, step = np.linspace(at[0], at[-1], len(at), retstep=True)
        # Degrees of 32 bits are too coarse for the usual tolerance.
        if len(at) > 1 and not (abs(at - even) < abs(step) / 10).all():
            raise InvalidError(f"The state's degrees are uneven in its grid mapping. {advice}")
        found[axis] = xr.DataArray(even, dims=axis, name=axis)
    return found


def _step(coordinate: Any, centres: np.ndarray) -> float:
    """An axis's spacing. That which Stratus recorded is exact, and is known for one cell too."""
    stated: Any = getattr(coordinate, "attrs", {}).get("spacing")
    is_number = isinstance(stated, float | int | np.number)
    if is_number and np.array_equal(centres, centres[0] + stated * np.arange(len(centres))):
        return float(stated) or 1.0
    return (centres[-1] - centres[0]) / (len(centres) - 1) if len(centres) > 1 else 1.0


def _vertical(z: Any, is_own: bool) -> dict[str, str] | None:
    """The CF attributes of the vertical axis, or `None` if its levels are altitudes."""
    if z is None:
        return {"long_name": "level"}
    labels = z.attrs.get("standard_name"), z.attrs.get("units")
    is_stated = is_own and labels not in ((None, None), ("altitude", "m"))
    if altitudes.is_altitude(z) and not is_stated:
        return None
    if is_own or ("spacing" in z.attrs and z.attrs.get("axis") == "Z"):
        # Stratus wrote these.
        own = {
            k: str(v) for k, v in z.attrs.items() if k not in ("axis", "spacing", "original_name")
        }
        return own or {"long_name": "level"}
    kept = "standard_name", "long_name", "units", "positive"
    return {"long_name": str(z.original_name)} | {k: str(z.attrs[k]) for k in kept if k in z.attrs}
