"""Initial or assigned cells, produced one piece at a time so that no process holds them all."""

import hashlib
import itertools
import math
import os
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, Protocol

import numpy as np

from stratus.client import coordinates, members
from stratus.client.bounded_map import bounded_map
from stratus.client.rechunk import unchunked
from stratus.client.transport import Request, Transport
from stratus.errors import InvalidError
from stratus.grid import AXES, Grid
from stratus.model import vectors
from stratus.model.resolved import record_dtype
from stratus.progress import bar
from stratus.units import conversion, split_units

#: Fields by name; an xarray Dataset; a Zarr, NetCDF or .npz path; or a function of slices.
InitialLike = Mapping[Any, Any] | Callable[..., Mapping[str, Any]] | str | os.PathLike[str]
Box = tuple[slice, ...]
#: A function may be slow, so a larger state that comes from one is only sampled.
MAX_HASHED_FUNCTION_BYTES = 64 << 20
SLAB_BYTES = 16 << 20
SAMPLES, SAMPLE_SIDE = 32, 4
THREADS = 4
#: Sending a piece waits for the log, and a large cluster has thousands of small pieces. So the
#: client sends as many at once as fit in `LOADING_BYTES`, within these bounds.
LOADING_THREADS = (8, 128)
LOADING_BYTES = 32 << 20
_PACKING = {"scale_factor", "add_offset", "_FillValue", "missing_value"}


class Declaration(Protocol):
    """What a model says of the fields of its state."""

    @property
    def state(self) -> dict[str, str]: ...
    @property
    def missing_state(self) -> tuple[str, ...]: ...
    @property
    def attributes(self) -> Mapping[str, Any]: ...


class Initial:
    """Some or all fields of a simulation's cells, and the grid that they lie on.

    Args:
        grid, shape: What the caller says. Without either, the source must show the shape.
        resumed: The description of the simulation that is being resumed.
        is_shared: Whether other processes load most of the cells, so that this one reads few.
        finds_grid: Whether the source's coordinates describe the grid, if none is given.
    """

    def __init__(
        self,
        source: InitialLike,
        model: Declaration,
        grid: Grid | None,
        shape: Sequence[int] | None,
        resumed: dict[str, Any] | None = None,
        is_shared: bool = False,
        finds_grid: bool = True,
    ) -> None:
        opened = open_fields(source) if isinstance(source, str | os.PathLike) else source
        if not isinstance(opened, Mapping) and not callable(opened):
            raise InvalidError(
                "`initial` is a dict of fields, an xarray Dataset, the path of a Zarr or NetCDF "
                f"store, or a function of slices; not a {type(source).__name__}."
            )
        self._model, self.names = model, list(model.state)
        self._dtype = record_dtype(vectors.flattened(model.state))
        self._function = None if isinstance(opened, Mapping) else opened
        given, known = opened, shape or (resumed or {}).get("shape")
        if isinstance(opened, Mapping) and not is_shared:
            given = {name: unchunked(opened[name]) for name in _names(model.state, opened)}
        self._fields = {} if self._function else self._prepared(given, known)
        shape = shape or _implied_shape(self._fields) or (resumed or {}).get("shape")
        if shape is None:
            raise InvalidError(
                "`initial` does not show the grid's shape. Give `shape=` or `grid=`."
            )
        self.shape = Grid(shape).shape
        self.size_bytes = math.prod(self.shape) * self._dtype.itemsize
        _check_shapes(self._fields, self.shape)
        self._crs = coordinates.projection([opened, *self._fields.values()])
        if grid is None and resumed and tuple(resumed["shape"]) == self.shape:
            placed = resumed["metadata"].get("coordinates")
            grid = Grid.from_metadata(self.shape, resumed["periodic"], placed) if placed else None
        #: The grid, if the caller or the source's coordinates give one.
        self.grid = grid
        if grid is None and finds_grid:
            self.grid = coordinates.described_grid(self._fields, self.shape, self._crs)
        self._fields = self._fitted(self._fields, self.whole)

    @property
    def whole(self) -> Box:
        """The box of all the cells."""
        return tuple(slice(0, length) for length in self.shape)

    def attributes(self, field: str) -> dict[str, Any]:
        """A field's attributes in the source Dataset, such as its units."""
        first = vectors.member_names(field, self._model.state[field])[0]
        known = getattr(self._fields.get(first), "attrs", {})
        return {key: known[key] for key in ("units", "standard_name", "long_name") if key in known}

    def check(self) -> None:
        """Does the cheap checks, so that a bad state is refused before the name is taken."""
        if self._function:
            self.cells(tuple(slice(0, 1) for _ in self.shape))
        for name, given in self._fields.items():
            if isinstance(given, np.ndarray) or np.ndim(given) == 0:
                self._checked(name, np.asanyarray(given))

    def fingerprint(self) -> str:
        """Hashes of the state, as "SAMPLE-ALL". For a large state from a function, only SAMPLE."""
        sample = self._hash(_samples(self.shape))
        if self._function and self.size_bytes > MAX_HASHED_FUNCTION_BYTES:
            return sample
        return f"{sample}-{self._hash(_slabs(self.shape, SLAB_BYTES // self._dtype.itemsize))}"

    def cells(self, box: Box) -> np.ndarray:
        """The packed cells of one box."""
        extent = tuple(side.stop - side.start for side in box)
        fields, shape, window = self._fields, self.shape, box
        if self._function:
            fields = self._prepared(self._function(*box), extent)
            _check_shapes(fields, extent)
            fields, shape = self._fitted(fields, box), extent
            window = tuple(slice(0, length) for length in extent)
        cells = np.zeros(extent, self._dtype)
        for name, field in fields.items():
            cells[name] = self._checked(name, _read(field, shape, window))
        return cells.view(record_dtype(self._model.state))

    def _checked(self, name: str, values: np.ndarray) -> np.ndarray:
        """The values of a field, with the same NaN for each that is missing."""
        if (
            name.partition("[")[0] not in self._model.missing_state
            or values.dtype.kind not in "iuf"
        ):
            _check_values(name, values, self._dtype[name])
            return values
        is_missing = np.ma.getmaskarray(values) | np.isnan(np.ma.getdata(values))
        _check_values(name, np.where(is_missing, 0, values), self._dtype[name])
        return np.where(is_missing, np.nan, values)

    def _prepared(self, source: Any, shape: Sequence[int] | None) -> dict[str, Any]:
        """The model's fields, unpacked, in the model's units and with the grid's axes.

        Each member of a vector is a field of its own.
        """
        fields: dict[str, Any] = {}
        for name in _names(self._model.state, source):
            field, units = split_units(_unpacked(source[name]))
            wanted = self._model.attributes.get(name, {}).get("units")
            if units and wanted and conversion(units, wanted) != 1:
                raise InvalidError(
                    f"Field `{name}` is in {units}, but the model declares {wanted}. "
                    "Convert it, or correct its units."
                )
            size = vectors.size_of(declared := self._model.state[name])
            parts = members.split(name, field, size, shape) if size else [field]
            fields |= dict(zip(vectors.member_names(name, declared), parts, strict=True))
        return coordinates.with_grid_axes(fields)

    def _fitted(self, fields: dict[str, Any], box: Box) -> dict[str, Any]:
        return fields | {
            name: coordinates.fitted(name, field, self.grid, box, self._crs)
            for name, field in fields.items()
            if self.grid and hasattr(field, "coords")
        }

    def _hash(self, boxes: Iterable[Box]) -> str:
        def digest(box: Box) -> bytes:
            return hashlib.sha256(self.cells(box).reshape(-1).view("u1").data).digest()

        return hashlib.sha256(b"".join(bounded_map(digest, boxes, THREADS))).hexdigest()[:16]


def share_of(pieces: list[Any], part: tuple[int, int] | None) -> list[Any]:
    """Share `i` of `n`. Adjacent pieces go to the same nodes, so clients load different nodes."""
    index, count = part or (0, 1)
    if not 0 <= index < count:
        raise InvalidError(f"`part` is (i, n) with 0 <= i < n, not {part}.")
    return pieces[index * len(pieces) // count : (index + 1) * len(pieces) // count]


def send_pieces(
    transport: Transport,
    source: Initial,
    pieces: Sequence[dict[str, Any]],
    paths: Sequence[str],
    label: str,
    progress: bool | None,
) -> list[bytes]:
    """Sends the cells of each piece to its path, many at once. Returns the answers in order."""
    boxes = [tuple(map(slice, piece["low"], piece["high"])) for piece in pieces]
    largest = max((math.prod(it.stop - it.start for it in box) for box in boxes), default=1)
    fitting = LOADING_BYTES * math.prod(source.shape) // (largest * source.size_bytes)
    threads = min(max(fitting, LOADING_THREADS[0]), LOADING_THREADS[1])

    def send(job: tuple[Box, str]) -> bytes:
        body = source.cells(job[0]).reshape(-1).view("u1").data
        return transport.send(Request("PUT", job[1], body, kind="piece"))[1]

    answers = []
    with bar(progress, label, len(pieces), " pieces") as shown:
        for answer in bounded_map(send, zip(boxes, paths, strict=True), threads):
            answers.append(answer)
            shown.update()
    return answers


def _samples(shape: Sequence[int]) -> list[Box]:
    """Small boxes spread evenly over the grid, by a low-discrepancy sequence."""
    axes = list(zip(np.sqrt([2, 3, 5]), shape, strict=False))
    corners = [[int(k * s % 1 * n) for s, n in axes] for k in range(SAMPLES)]
    return [
        tuple(slice(low, min(low + SAMPLE_SIDE, n)) for low, n in zip(corner, shape, strict=True))
        for corner in corners
    ]


def _slabs(shape: Sequence[int], max_cells: int) -> Iterable[Box]:
    """The whole grid in C order, as boxes of at most `max_cells`."""
    sides = []
    for axis, length in enumerate(shape):
        step = max(max_cells // math.prod(shape[axis + 1 :]), 1)
        sides.append([slice(low, min(low + step, length)) for low in range(0, length, step)])
    return itertools.product(*sides)


def _implied_shape(fields: Mapping[str, Any]) -> tuple[int, ...] | None:
    named = {axis: n for v in fields.values() for axis, n in getattr(v, "sizes", {}).items()}
    shapes = [np.shape(value) for value in fields.values() if not hasattr(value, "dims")]
    if named:
        first = min(AXES.index(axis) if axis in AXES else 0 for axis in named)
        shapes.append(tuple(named.get(axis, 1) for axis in AXES[first:]))
    try:
        return np.broadcast_shapes(*shapes) or None
    except ValueError:
        listed = ", ".join(f"{name} is {np.shape(value)}" for name, value in fields.items())
        raise InvalidError(f"The fields differ in shape: {listed}.") from None


def _names(state: Mapping[str, str], source: Any) -> Sequence[str]:
    names = list(state)
    if not isinstance(source, Mapping):
        raise InvalidError(f"The `initial` function must return a dict of {', '.join(names)}.")
    if missing := [name for name in names if name not in source]:
        raise InvalidError(
            f"The initial state has no {', '.join(missing)}. Give an array or a number for each "
            f"of the model's fields: {', '.join(names)}."
        )
    return names


def _unpacked(field: Any) -> Any:
    """Applies the CF scale, offset and fill value to a DataArray that was opened undecoded."""
    if not hasattr(field, "dims"):
        return field
    import xarray as xr

    field = field if hasattr(field, "coords") else xr.DataArray(field)
    if _PACKING & set(field.attrs):
        return xr.decode_cf(field.to_dataset(name="packed"), decode_times=False)["packed"]
    return field


def _check_shapes(fields: Mapping[str, Any], shape: tuple[int, ...]) -> None:
    lengths = dict(zip(AXES[-len(shape) :], shape, strict=True))
    for name, value in fields.items():
        if hasattr(value, "dims"):
            own: Any = dict(value.sizes)
            fits = own.items() <= lengths.items()
        else:
            own = np.shape(value)
            pairs = zip(own[::-1], shape[::-1], strict=False)
            fits = len(own) <= len(shape) and all(n in (1, length) for n, length in pairs)
        if not fits:
            raise InvalidError(f"Field `{name}` has shape {own}, which does not fit {lengths}.")


def _read(field: Any, shape: Sequence[int], box: Box) -> np.ndarray:
    """Reads the part of a field that broadcasts to a box. Masks are kept."""
    axes = AXES[-len(shape) :]
    if hasattr(field, "dims"):
        variable = field.variable.isel(dict(zip(axes, box, strict=True)), missing_dims="ignore")
        return variable.compute().set_dims(axes).to_numpy()
    field = field if hasattr(field, "shape") else np.ma.asarray(field)
    sides = zip(field.shape, box[len(box) - len(field.shape) :], strict=True)
    values = field[tuple(slice(None) if length == 1 else side for length, side in sides)]
    return np.asanyarray(values.compute() if hasattr(values, "compute") else values)


def _check_values(name: str, values: np.ndarray, dtype: np.dtype) -> None:
    if values.dtype.kind not in "biuf":
        raise InvalidError(f"Field `{name}` holds {values.dtype}, which is not numbers.")
    highest = float(np.finfo(dtype).max) if dtype.kind == "f" else np.iinfo(dtype).max
    lowest = -highest if dtype.kind == "f" else -highest - 1
    # Python compares integers with floats exactly, and NaN fails both comparisons.
    in_range = lowest <= values.min().item() and values.max().item() <= highest
    if np.ma.is_masked(values) or not in_range:
        raise InvalidError(
            f"Field `{name}` has values that are missing, not finite or beyond {dtype}. "
            'Fill them first, for example with `fillna`, or declare a type such as "f4?".'
        )
    if dtype.kind == "i" and values.dtype.kind == "f" and (values != np.rint(values)).any():
        raise InvalidError(f"Field `{name}` has fractions, but the model declares it {dtype}.")


def open_fields(path: str | os.PathLike[str]) -> Mapping[Any, Any]:
    import xarray as xr

    try:
        if Path(path).suffix == ".npz":
            return dict(np.load(path))
        is_zarr = Path(path).is_dir() or "://" in str(path)
        dataset = xr.open_dataset(path, engine="zarr" if is_zarr else None, cache=False)
    except (OSError, ValueError) as error:
        raise InvalidError(
            f"Cannot open {path}: {error} (NetCDF needs `pip install netcdf4`.)"
        ) from error
    return dataset.squeeze([d for d, n in dataset.sizes.items() if n == 1 and d not in AXES])
