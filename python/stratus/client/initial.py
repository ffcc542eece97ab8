"""Initial or assigned cells, produced one piece at a time so that no process holds them all."""

import hashlib
import itertools
import math
import os
import secrets
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, Protocol

import numpy as np

from stratus.client import coordinates, exports, members
from stratus.client.bounded_map import bounded_map
from stratus.client.checked_exports import CheckedExports
from stratus.client.rechunk import unchunked
from stratus.client.sources import local_path, paths_behind
from stratus.client.spool import Box, corner, spooled
from stratus.decoding import PACKING, coding_of, decoded, is_labelled, without_stale_range
from stratus.errors import ConflictError, InvalidError
from stratus.grid import AXES, Grid
from stratus.model import vectors
from stratus.model.resolved import record_dtype
from stratus.progress import bar
from stratus.units import conversion, split_units

#: Fields by name; an xarray Dataset; a Zarr, NetCDF or .npz path; or a function of slices.
InitialLike = Mapping[Any, Any] | Callable[..., Mapping[str, Any]] | str | os.PathLike[str]
#: A function may be slow. Once a larger state is loaded, only a sample of it is compared.
MAX_HASHED_FUNCTION_BYTES = 64 << 20
SLAB_BYTES = 16 << 20
SAMPLES, SAMPLE_SIDE = 32, 4
THREADS = 4
#: Sparse noise soon gives a slab's hashed cells again. A source that has changed never does.
MAX_READS = 64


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
        is_shared: Whether other processes load most of the cells, so that no copy is made.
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
        paths = paths_behind(source, list(model.state))
        self._versions = {path: found for path in paths if (found := exports.version(path))}
        #: Each slab with its digest, once all the cells have been hashed.
        self._hashed: list[tuple[Box, bytes]] = []
        self._cutting = threading.Lock()
        #: Whether a box was found to have other cells alone than in the slabs.
        self.has_cut_boxes = False
        self._exports = CheckedExports(list(model.state))
        self._exports.check(source)
        opened = _opened(source, model)
        if not isinstance(opened, Mapping) and not callable(opened):
            raise InvalidError(
                "`initial` is a dict of fields, an xarray Dataset, the path of a Zarr or NetCDF "
                f"store, or a function of slices; not a {type(source).__name__}."
            )
        self._model, self.names = model, list(model.state)
        self._dtype = record_dtype(vectors.flattened(model.state))
        self._function = None if isinstance(opened, Mapping) else opened
        is_whole_path = isinstance(source, str | os.PathLike) and self._exports.is_whole(source)
        self._doubted = set() if is_whole_path else self._exports.doubted(opened)
        self._plain = self._exports.plain(opened)
        if not self._exports.is_whole(source):
            exports.check_zeros(opened, list(model.state))
        given, known = opened, shape or (resumed or {}).get("shape")
        if isinstance(opened, Mapping) and not is_shared:
            given = {
                name: unchunked(_supported(name, opened[name]))
                for name in _names(model.state, opened)
            }
        self._fields = {} if self._function else self._prepared(given, known, _is_commit(opened))
        is_computed = bool(self._function) or any(map(_is_computed, self._fields.values()))
        #: Whether two reads may differ though nothing has changed, as with unseeded random numbers.
        self._may_be_noise = is_computed and not isinstance(source, str | os.PathLike)
        self._may_load_noise = self._may_be_noise and resumed is None and not is_shared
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
        #: The axes that wrap round, by the caller's grid or else by the source's label.
        self.periodic = tuple(
            grid.periodic if grid else coordinates.periodic_axes(opened, self.shape)
        )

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
                self._checked(name, decoded(name, given, exact=True))

    def fingerprint(self, *, in_full: bool = False) -> str:
        """Hashes of the state, as "SAMPLE-ALL". A large function gives ALL only `in_full`."""
        if self._function and self.size_bytes > MAX_HASHED_FUNCTION_BYTES and not in_full:
            return self._sample()
        slabs = self._slabs()
        digests = self._settled(slabs) if self._may_load_noise else self._digests(slabs)
        self._check_exports_again()
        if digests is None:
            # No other call can have these cells, so none may go on with their load.
            return f"{self._sample()}-{secrets.token_hex(8)}"
        self._hashed = list(zip(slabs, digests, strict=True))
        return f"{self._sample()}-{_combined(digests)}"

    def reader(self, boxes: Sequence[Box]) -> Callable[[Box], np.ndarray]:
        """Reads the cells that these boxes had in the hashed slabs, or raises if it cannot.

        A box that gives other cells when it is read alone, as a function of its box or noise does,
        is cut from the slabs. It overlaps many, so all such boxes are cut in one pass, onto disk.
        """
        if not boxes or not self._hashed:
            return self._unhashed_reader(len(boxes))
        own, hashed = self._digests(boxes), self._digests_in_slabs(boxes)
        digests = dict(zip(map(corner, boxes), hashed, strict=True))
        odd = [
            box for box, digest in zip(boxes, own, strict=True) if digest != digests[corner(box)]
        ]
        self.has_cut_boxes |= bool(odd)
        spool = spooled(odd, self._dtype, self._parts_in_slabs(odd)) if odd else None

        def read(box: Box) -> np.ndarray:
            cells = spool.cells(box) if spool and box in spool else self.cells(box)
            return cells if _digest(cells) == digests[corner(box)] else self._from_slabs(box)

        return read

    def all_cells(self) -> np.ndarray:
        """The whole state. A function is asked for the same boxes as when a cluster is loaded."""
        if self._function:
            cells = np.empty(self.shape, self._dtype)
            for slab in self._slabs():
                cells[slab] = self.cells(slab)
        else:
            cells = self.cells(self.whole)
        self._check_exports_again()
        return cells.view(record_dtype(self._model.state))

    def cells(self, box: Box) -> np.ndarray:
        """The packed cells of one box."""
        extent = tuple(side.stop - side.start for side in box)
        fields, shape, window = self._fields, self.shape, box
        doubted, plain = self._doubted, self._plain
        if self._function:
            self._exports.check(given := self._function(*box))
            fields = self._prepared(given, extent, _is_commit(given))
            doubted, plain = self._exports.doubted(given), self._exports.plain(given)
            _check_shapes(fields, extent)
            fields, shape = self._fitted(fields, box), extent
            window = tuple(slice(0, length) for length in extent)
        cells = np.zeros(extent, self._dtype)
        for name, field in fields.items():
            values = self._checked(name, _read(name, field, shape, window, self._dtype[name]))
            if name.partition("[")[0] in doubted:
                exports.check_read(name, values)
            elif name.partition("[")[0] in plain:
                exports.check_plain(name, values)
            cells[name] = values
        return cells

    def _unhashed_reader(self, count: int) -> Callable[[Box], np.ndarray]:
        """Reads `count` boxes. The last, without which no load ends, checks the exports again."""
        finished = itertools.count(1)

        def read(box: Box) -> np.ndarray:
            cells = self.cells(box)
            if next(finished) == count:
                self._check_exports_again()
            return cells

        return read

    def _check_exports_again(self) -> None:
        """Raises if cells that have been read may not be those that passed the check."""
        if (export := self._exports.changed()) is not None:
            raise _replaced(export)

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

    def _prepared(self, source: Any, shape: Sequence[int] | None, is_commit: bool) -> dict[str, Any]:
        """The model's fields, in the model's units and with the grid's axes.

        Each member of a vector is a field of its own.
        """
        fields: dict[str, Any] = {}
        for name in _names(self._model.state, source):
            field, units = split_units(_supported(name, source[name]))
            attributes = self._model.attributes.get(name, {})
            dtype = vectors.numpy_type(self._model.state[name]).base
            _check_packing(name, field, attributes, dtype, is_commit)
            wanted = attributes.get("units")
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

    def _digests(self, boxes: Iterable[Box]) -> list[bytes]:
        return list(bounded_map(lambda box: _digest(self.cells(box)), boxes, THREADS))

    def _digests_in_slabs(self, boxes: Sequence[Box]) -> list[bytes]:
        """The digests of the cells that these boxes had when the slabs were hashed."""
        hashes = [hashlib.sha256() for _ in boxes]
        for n, part in self._parts_in_slabs(boxes):
            hashes[n].update(part)
        return [each.digest() for each in hashes]

    def _parts_in_slabs(self, boxes: Sequence[Box]) -> Iterator[tuple[int, memoryview]]:
        """The bytes that the hashed slabs have of each box, in order, with the box's position."""
        slabs = self._slabs_of(_hull(boxes))
        sides = np.array([[(side.start, side.stop) for side in box] for box in boxes])
        read = bounded_map(self._hashed_cells, slabs, THREADS)
        # The slabs are in C order, so the parts of each box are too.
        for (slab, _), cells in zip(slabs, read, strict=True):
            starts, stops = np.array([(side.start, side.stop) for side in slab]).T
            overlaps = ((sides[..., 0] < stops) & (starts < sides[..., 1])).all(axis=1)
            for n in np.flatnonzero(overlaps).tolist():
                yield (
                    n,
                    np.ascontiguousarray(cells[_within(boxes[n], slab)]).ravel().view("u1").data,
                )

    def _slabs(self) -> list[Box]:
        return list(_slabs(self.shape, SLAB_BYTES // self._dtype.itemsize))

    def _sample(self) -> str:
        return _combined(self._digests(_samples(self.shape)))

    def _settled(self, slabs: Sequence[Box]) -> list[bytes] | None:
        """The digests on which two reads in a row agree. `None` if a slab changes twice first."""
        digests, changed = self._digests(slabs), set[int]()
        while (again := self._digests(slabs)) != digests:
            differing = {n for n, digest in enumerate(again) if digest != digests[n]}
            if differing & changed:
                return None
            digests, changed = again, changed | differing
        return digests

    def _slabs_of(self, box: Box) -> list[tuple[Box, bytes]]:
        return [(slab, digest) for slab, digest in self._hashed if _overlap(slab, box)]

    def _hashed_cells(self, hashed: tuple[Box, bytes]) -> np.ndarray:
        """The cells that a slab had when it was hashed. Raises if the source has changed."""
        slab, digest = hashed
        for _ in range(MAX_READS if self._may_be_noise else 1):
            if _digest(cells := self.cells(slab)) == digest:
                return cells
        raise _replaced("The source of `initial`")

    def _from_slabs(self, box: Box) -> np.ndarray:
        """The cells of a box, cut from the slabs as they were hashed."""
        cells = np.empty([side.stop - side.start for side in box], self._dtype)
        # A slab is far larger than a piece, and many threads read pieces.
        with self._cutting:
            for slab, digest in self._slabs_of(box):
                cells[_within(slab, box)] = self._hashed_cells((slab, digest))[_within(box, slab)]
        return cells


def _is_computed(field: Any) -> bool:
    """Whether a field's values are made anew for each read."""
    if is_labelled(field):
        return not field.variable._in_memory
    return hasattr(field, "shape") and not isinstance(field, np.ndarray | np.generic)


def _within(box: Box, outer: Box) -> Box:
    """The part of a box that lies in `outer`, counted from the corner of `outer`."""
    return tuple(
        slice(max(a.start, b.start) - b.start, min(a.stop, b.stop) - b.start)
        for a, b in zip(box, outer, strict=True)
    )


def _digest(cells: np.ndarray) -> bytes:
    return hashlib.sha256(cells.reshape(-1).view("u1").data).digest()


def _combined(digests: Iterable[bytes]) -> str:
    return hashlib.sha256(b"".join(digests)).hexdigest()[:16]


def _replaced(what: object) -> ConflictError:
    return ConflictError(
        f"{what} was replaced while it was read. Start from a copy of it, after deleting the "
        "simulation if that is still loading. If it draws random numbers, seed them in each call."
    )


def _hull(boxes: Sequence[Box]) -> Box:
    return tuple(
        slice(min(side.start for side in sides), max(side.stop for side in sides))
        for sides in zip(*boxes, strict=True)
    )


def _overlap(one: Box, other: Box) -> bool:
    return all(a.start < b.stop and b.start < a.stop for a, b in zip(one, other, strict=True))


def _samples(shape: Sequence[int]) -> list[Box]:
    """Small boxes spread evenly over the grid, by a low-discrepancy sequence."""
    axes = list(zip(np.sqrt([2, 3, 5]), shape, strict=False))
    corners = [[int(k * s % 1 * n) for s, n in axes] for k in range(SAMPLES)]
    return [
        tuple(slice(low, min(low + SAMPLE_SIDE, n)) for low, n in zip(lows, shape, strict=True))
        for lows in corners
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


def _supported(name: str, field: Any) -> Any:
    """The field, as a DataArray if it has named dimensions."""
    if is_labelled(field):
        import xarray as xr

        if not hasattr(field, "coords"):
            field, encoding = xr.DataArray(field), field.encoding
            field.encoding = encoding
        field = without_stale_range(name, field)
    elif hasattr(field, "dims") or hasattr(field, "ncattrs"):
        raise InvalidError(
            f"Initial `{name}` is a variable of an open file, which several threads cannot read. "
            "Give the file's path, or open it with xarray."
        )
    return field


def _is_commit(source: Any) -> bool:
    """Whether a source is a commit's Dataset, or has been made from one."""
    return hasattr(source, "data_vars") and "stratus_digest" in source.attrs


def _check_packing(
    name: str, field: Any, declared: Mapping[str, Any], dtype: np.dtype, is_commit: bool
) -> None:
    """Refuses an array whose packing may only be a model's attributes, which a commit shows."""
    encoding = getattr(field, "encoding", {})
    stated = encoding | coding_of(field)
    for key, neutral in ("scale_factor", 1), ("add_offset", 0):
        if np.array_equal(stated.get(key, neutral), neutral):
            continue
        is_the_models = key in declared and np.array_equal(stated[key], declared[key])
        # Only a file is packed, from floats into integers. A commit's cells may have been cast.
        is_file = "dtype" in encoding or not is_labelled(field)
        stored = np.dtype(stated.get("dtype", field.dtype))
        is_packed = is_file and stored.kind != "f" and dtype.kind == "f"
        if (is_the_models and is_commit) or ((is_the_models or is_commit) and not is_packed):
            raise InvalidError(
                f"Initial `{name}` is {stored} with a model's `{key}`, so it may not be packed. "
                "If it is from Stratus, give the path of an export. Otherwise give plain values."
            )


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


def _read(name: str, field: Any, shape: Sequence[int], box: Box, dtype: np.dtype) -> np.ndarray:
    """Reads and decodes the part of a field that broadcasts to a box."""
    axes, exact = AXES[-len(shape) :], dtype.kind == "i"
    if is_labelled(field):
        part = field.variable.isel(dict(zip(axes, box, strict=True)), missing_dims="ignore")
        order = [part.dims.index(axis) for axis in axes if axis in part.dims]
        values = decoded(name, part, exact=exact).transpose(order)
        return values.reshape([part.sizes.get(axis, 1) for axis in axes])
    field = field if hasattr(field, "shape") else decoded(name, field)
    sides = zip(field.shape, box[len(box) - len(field.shape) :], strict=True)
    window = tuple(slice(None) if length == 1 else side for length, side in sides)
    return decoded(name, field, window, exact=exact)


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
            'Fill them first, for example with `fillna`, or declare a type such as "f4?". Values '
            "beyond a `valid_range` count as missing, so drop that attribute if it no longer "
            "applies."
        )
    if dtype.kind == "i" and values.dtype.kind == "f" and (values != np.rint(values)).any():
        raise InvalidError(f"Field `{name}` has fractions, but the model declares it {dtype}.")


def _opened(source: Any, model: Declaration) -> Any:
    """The source, opened if it is a path. A state that Stratus gave is taken bit for bit."""
    is_path = isinstance(source, str | os.PathLike)
    is_export = is_path and exports.is_export(local_path(source))
    opened: Any = open_fields(source, list(model.state)) if is_path else source
    if not _is_commit(opened):
        return opened
    opened = opened.copy()
    for name in opened.data_vars.keys() & model.state.keys():
        field, declared = opened.variables[name], model.attributes.get(name, {})
        if any(key in declared and field.encoding.get(key) == declared[key] for key in PACKING):
            raise InvalidError(
                f"xarray has scaled `{name}` by the model's attributes, though its cells were not "
                "packed. Give the path, or open it with `mask_and_scale=False`."
            )
        # A model's attributes describe its cells, and do not say how they are stored.
        coding, is_unchanged = coding_of(field), field.dtype == vectors.item_of(model.state[name])
        for key in coding:
            is_declared = key in declared and np.array_equal(coding[key], declared[key])
            if is_export or (is_declared and is_unchanged):
                del field.attrs[key]
    return opened


def open_fields(path: str | os.PathLike[str], fields: Sequence[str]) -> Mapping[Any, Any]:
    import xarray as xr

    try:
        if Path(path).suffix == ".npz":
            return dict(np.load(local_path(path)))
        is_zarr = local_path(path).is_dir() or "://" in str(path)
        dataset = xr.open_dataset(
            path,
            engine="zarr" if is_zarr else None,
            cache=False,
            mask_and_scale=dict.fromkeys(fields, False),
            decode_times=False,
            decode_timedelta=False,
        )
    except (OSError, TypeError, ValueError) as error:
        raise InvalidError(
            f"Cannot open {path}: {error} (NetCDF needs `pip install netcdf4`.)"
        ) from error
    return dataset.squeeze([d for d, n in dataset.sizes.items() if n == 1 and d not in AXES])
