"""A simulation's iteration 0, produced one piece at a time so that no process holds it all."""

import hashlib
import math
import os
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np

from stratus.errors import InvalidError
from stratus.grid import AXES, Grid

#: Fields by name; an xarray Dataset; a Zarr, NetCDF or .npz path; or a function of slices.
InitialLike = Mapping[Any, Any] | Callable[..., Mapping[str, Any]] | str | os.PathLike[str]
#: A larger state is not read whole just to resume.
FINGERPRINT_BYTES = 64 << 20


class Initial:
    """Where a simulation's first cells come from."""

    def __init__(self, source: InitialLike) -> None:
        self._source = _open(source) if isinstance(source, str | os.PathLike) else source
        if not isinstance(self._source, Mapping) and not callable(self._source):
            raise InvalidError(
                "`initial` is a dict of fields, an xarray Dataset, the path of a Zarr or NetCDF "
                f"store, or a function of slices; not a {type(source).__name__}."
            )

    def shape(self, fields: Sequence[str]) -> tuple[int, ...] | None:
        """The shape that the model's fields imply, if any of them is an array."""
        if not isinstance(self._source, Mapping):
            return None
        values = {name: self._source[name] for name in fields if name in self._source}
        named = {axis: n for v in values.values() for axis, n in getattr(v, "sizes", {}).items()}
        if named and set(named) == set(AXES[-len(named) :]):
            return tuple(named[axis] for axis in AXES[-len(named) :])
        try:
            return np.broadcast_shapes(*map(np.shape, values.values())) or None
        except ValueError:
            shapes = ", ".join(f"{name} is {np.shape(value)}" for name, value in values.items())
            raise InvalidError(f"The initial fields differ in shape: {shapes}.") from None

    def grid(self, shape: Sequence[int]) -> Grid | None:
        """The grid that a Dataset's regular z, y and x coordinates and its projection describe."""
        dataset: Any = self._source
        axes = AXES[-len(shape) :]
        if not all(axis in getattr(dataset, "coords", ()) for axis in axes):
            return None
        centres = [np.asarray(dataset[axis], "f8") for axis in axes]
        steps = [(c[-1] - c[0]) / (len(c) - 1) if len(c) > 1 else 1.0 for c in centres]
        for axis, centre, step in zip(axes, centres, steps, strict=True):
            if not np.allclose(np.diff(centre), step, rtol=1e-3, atol=0):
                raise InvalidError(
                    f"The initial state's `{axis}` is unevenly spaced. Interpolate it to a "
                    "regular grid, or drop that coordinate to count in cells."
                )
        origin = [centre[0] for centre in centres]
        return Grid(shape, origin=origin, spacing=steps, projection=_projection(dataset))

    def attributes(self, field: str) -> dict[str, Any]:
        """What a Dataset says that a field means."""
        given = self._source.get(field) if isinstance(self._source, Mapping) else None
        known = getattr(given, "attrs", {})
        return {key: known[key] for key in ("units", "standard_name", "long_name") if key in known}

    def check(self, dtype: np.dtype, shape: Sequence[int]) -> None:
        """Refuses all that can be refused cheaply, before the simulation's name is taken."""
        if not isinstance(self._source, Mapping):
            self.cells(dtype, shape, tuple(slice(0, 1) for _ in shape))
            return
        for name in _names(dtype, self._source):
            _aligned(name, self._source[name], shape)
            if isinstance(given := self._source[name], np.ndarray) or np.ndim(given) == 0:
                _check_values(name, np.asanyarray(given), dtype[name])

    def fingerprint(self, dtype: np.dtype, shape: Sequence[int]) -> str | None:
        """A hash of all the cells, if they are cheap to get. A function's may not be."""
        if callable(self._source) or math.prod(shape) * dtype.itemsize > FINGERPRINT_BYTES:
            return None
        cells = self.cells(dtype, shape, tuple(slice(0, length) for length in shape))
        return hashlib.sha256(cells.reshape(-1).view("u1").data).hexdigest()[:16]

    def cells(self, dtype: np.dtype, shape: Sequence[int], box: tuple[slice, ...]) -> np.ndarray:
        """The packed cells of one box."""
        extent = [side.stop - side.start for side in box]
        if isinstance(self._source, Mapping):
            source = self._source
            fields = {n: _aligned(n, source[n], shape)(box) for n in _names(dtype, source)}
        else:
            source = self._source(*box)
            fields = {n: _aligned(n, source[n], extent)(...) for n in _names(dtype, source)}
        cells = np.zeros(extent, dtype)
        for name, values in fields.items():
            _check_values(name, values, dtype[name])
            cells[name] = values
        return cells


def _names(dtype: np.dtype, source: Any) -> Sequence[str]:
    names = dtype.names or ()
    if not isinstance(source, Mapping):
        raise InvalidError(f"The `initial` function must return a dict of {', '.join(names)}.")
    if missing := [name for name in names if name not in source]:
        raise InvalidError(
            f"The initial state has no {', '.join(missing)}. Give an array or a number for each "
            f"of the model's fields: {', '.join(names)}."
        )
    return names


def _aligned(name: str, value: Any, shape: Sequence[int]) -> Callable[[Any], np.ndarray]:
    """A reader of boxes of `value`, broadcast to `shape`. Lazy arrays stay lazy."""
    axes = AXES[-len(shape) :]
    try:
        if getattr(value, "dims", None) and set(value.dims) <= set(axes):
            if any(n != shape[axes.index(axis)] for axis, n in value.sizes.items()):
                raise ValueError
            return lambda box: _read_named(value.variable, axes, box)
        if tuple(getattr(value, "shape", ())) == tuple(shape):
            return lambda box: np.asanyarray(value[box])
        whole = np.broadcast_to(value, shape)
        return lambda box: whole[box]
    except ValueError:
        raise InvalidError(
            f"Initial `{name}` has shape {np.shape(value)}, which does not fit {tuple(shape)}."
        ) from None


def _read_named(variable: Any, axes: Sequence[str], box: Any) -> np.ndarray:
    if box is not ...:
        variable = variable.isel(dict(zip(axes, box, strict=True)), missing_dims="ignore")
    return variable.compute().set_dims(axes).to_numpy()


def _check_values(name: str, values: np.ndarray, dtype: np.dtype) -> None:
    if values.dtype.kind not in "biuf":
        raise InvalidError(f"Initial `{name}` holds {values.dtype}, which is not numbers.")
    limits = np.finfo(dtype) if dtype.kind == "f" else np.iinfo(dtype)
    # NaN fails both comparisons.
    in_range = float(limits.min) <= float(values.min()) and float(values.max()) <= float(limits.max)
    if np.ma.is_masked(values) or not in_range:
        raise InvalidError(
            f"Initial `{name}` has values that are missing, not finite or beyond {dtype}. "
            "Fill them first, for example with `fillna`."
        )
    if dtype.kind == "i" and values.dtype.kind == "f" and (values != np.rint(values)).any():
        raise InvalidError(f"Initial `{name}` has fractions, but the model declares it {dtype}.")


def _open(path: str | os.PathLike[str]) -> Mapping[Any, Any]:
    import xarray as xr

    try:
        if Path(path).suffix == ".npz":
            return dict(np.load(path))
        is_zarr = Path(path).is_dir() or "://" in str(path)
        dataset = xr.open_dataset(path, engine="zarr" if is_zarr else None, cache=False)
    except (OSError, ValueError) as error:
        raise InvalidError(
            f"Cannot open the initial state {path}: {error} (NetCDF needs `pip install netcdf4`.)"
        ) from error
    return dataset.squeeze([d for d, n in dataset.sizes.items() if n == 1 and d not in AXES])


def _projection(dataset: Any) -> Any:
    for variable in dataset.variables.values():
        if {"crs_wkt", "grid_mapping_name"} & set(variable.attrs):
            import pyproj

            return pyproj.CRS.from_cf(variable.attrs)
    return None
