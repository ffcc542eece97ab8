"""Initial or assigned cells, produced one piece at a time so that no process holds them all."""

import hashlib
import math
import os
import secrets
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import TYPE_CHECKING, Any

import numpy as np

from stratus import buffers, native
from stratus.bounded_map import bounded_map, cores
from stratus.boxes import Box, extent, hull, in_c_order, overlap, within
from stratus.client import coordinates, fields, grid_mappings, members
from stratus.client.box_sums import BoxSums
from stratus.client.described_grid import described_grid
from stratus.client.fields import Declaration
from stratus.client.given import Given
from stratus.client.opened_exports import OpenedExports
from stratus.client.spool import Spool, corner, spooled
from stratus.decoding import is_in_memory, is_labelled
from stratus.errors import ConflictError, InvalidError
from stratus.folder import StrPath
from stratus.grid import Grid, circles_the_earth, heights_digest
from stratus.member_files import MemberFiles, as_member_files
from stratus.member_files.spooled import TILE_BYTES, spooled_digest
from stratus.mesh import Mesh
from stratus.model import vectors
from stratus.model.resolved import record_dtype
from stratus.placing.domain import Domain

if TYPE_CHECKING:
    from stratus.model import Model

#: Fields by name; an xarray Dataset; a Zarr, NetCDF or .npz path; member files; or a function.
InitialLike = (
    Mapping[Any, Any] | Callable[..., Mapping[str, Any]] | StrPath | Sequence[StrPath] | MemberFiles
)
SLAB_BYTES = 16 << 20
SAMPLES, SAMPLE_SIDE = 32, 4
MAX_THREADS = 16
#: Sparse noise soon gives a slab's hashed cells again. A source that has changed never does.
MAX_READS = 64


class Initial:
    """Some or all fields of a simulation's cells, and the grid that they lie on.

    Every cell that a user gives passes through here, for a cluster and for the reference alike.

    Args:
        grid, shape: What the caller says. Without either, the source must show the shape.
        existing: The description of the simulation, if that exists already.
        is_shared: Whether other processes send most of the cells, so that no copy is made.
        is_assigned: Whether the source replaces some fields of the `existing` simulation.
        member: The one member of each field that it replaces.
        is_copied: Whether the source is a dict of arrays that nobody else can change.
        heights: Fetches the heights of the `existing` simulation, if they vary by column.
    """

    def __init__(
        self,
        source: InitialLike,
        model: "Model | Declaration",
        grid: Grid | None,
        shape: Sequence[int] | None,
        existing: Mapping[str, Any] | None = None,
        is_shared: bool = False,
        is_assigned: bool = False,
        member: int | None = None,
        is_copied: bool = False,
        heights: Callable[[], Any] | None = None,
    ) -> None:
        self._model = model if isinstance(model, Declaration) else Declaration.of_model(model)
        self._source, self._version = source, fields.version(source)
        #: Each slab with its digest, once all the cells have been hashed.
        self._hashed: list[tuple[Box, bytes]] = []
        self._sums: BoxSums | None = None
        self._cutting = threading.Lock()
        #: Whether a box was found to have other cells alone than in the slabs.
        self.has_cut_boxes = False
        if files := as_member_files(source):
            files.check(
                Domain.described(existing, heights) if existing and is_assigned else Domain.of(grid)
            )
        stated = grid or (Grid(shape) if shape and is_assigned else None)
        opened = fields.opened(source, self._model, stated.axes if stated else ())
        #: A path is read through its manifest instead.
        self._exports = None if isinstance(source, str | os.PathLike) else OpenedExports()
        self._heights = opened.get("height") if hasattr(opened, "data_vars") else None
        #: Member files have been copied, so they cannot change, and are read as whole vectors.
        self._is_copied = is_copied or files is not None
        if not isinstance(opened, Mapping) and not callable(opened):
            raise InvalidError(
                f"{'An assignment' if is_assigned else '`initial`'} is a dict of fields, an xarray "
                "Dataset, the path of a Zarr or NetCDF store, a list of member files, or a "
                f"function of slices; not a {type(source).__name__}."
            )
        self._function = None if isinstance(opened, Mapping) else opened
        stored_shape = existing["shape"] if existing else None
        if is_assigned:
            first = [slice(0, 1)] * len(stored_shape or ())
            self._model = self._model.narrowed(self._function(*first) if self._function else opened)
        if member is not None:
            self._model = self._model.of_member(member)
        self.member = member
        self.names = list(self._model.state)
        self._dtype = record_dtype(vectors.flattened(self._model.state))
        self.labels = (
            members.Labels.from_metadata(existing["metadata"]) if existing else members.Labels()
        )
        given = Given(self._model, {}, {}, {})
        if not self._function:
            given = self._prepared(opened, shape or stored_shape, may_copy=not is_shared)
        is_computed = bool(self._function) or any(map(_is_computed, given.split.values()))
        #: Whether two reads may differ though nothing has changed, as with unseeded random numbers.
        self._may_be_noise = is_computed and not (
            self._is_copied or isinstance(source, str | os.PathLike)
        )
        is_first = is_assigned or existing is None
        self._may_load_noise = self._may_be_noise and is_first and not is_shared
        shape = shape or fields.implied_shape(given.split) or stored_shape
        if shape is None:
            raise InvalidError(
                "`initial` does not show the grid's shape. Give `shape=` or `grid=`."
            )
        self.shape = Grid(shape).shape
        self.size_bytes = math.prod(self.shape) * self._dtype.itemsize
        #: The size of one member, if the state is an ensemble. A client should hold about as much.
        sizes = (vectors.size_of(declared) or 1 for declared in self._model.state.values())
        self.member_bytes = self.size_bytes // max(sizes, default=1)
        #: How many threads read at once, and the most cells that each is asked for.
        self.threads = max(2, min(self.member_bytes // (2 * SLAB_BYTES), cores(), MAX_THREADS))
        self.box_cells = (TILE_BYTES if self._is_copied else SLAB_BYTES) // self._dtype.itemsize
        given.check_shapes(self.shape, self.shape)
        is_own = coordinates.has_own_grid(opened)
        self._crs = grid_mappings.projection(opened, given.split)
        first_labels = None
        if existing and tuple(existing["shape"]) == self.shape:
            grid = grid or Domain.described(existing).grid
            first_labels = existing["metadata"].get("attributes")
        #: The grid, if the caller or the source's coordinates give one.
        self.grid = grid
        if grid is None and not is_assigned:
            self.grid = described_grid(given.split, self.shape, self._crs, is_own)
        self._domain = Domain.of(self.grid, self.shape, heights=heights).since(first_labels)
        self._given = given.placed_on(self._domain, self.whole, self._crs)
        #: What the source of a new simulation says of its places, and its grid does not.
        arrays = self._given.split.values()
        self.places = {} if existing else self._domain.first_labels(arrays, opened, self.shape)
        #: The axes that wrap round, by the caller's grid or else by the source's label.
        self.periodic = tuple(
            grid.periodic if grid else coordinates.periodic_axes(opened, self.shape)
        )
        if not (grid or is_own) and self.grid and self.grid.crs and self.grid.crs.is_geographic:
            wraps = circles_the_earth(self.shape[-1], self.grid.mean_spacing[-1])
            self.periodic = (*self.periodic[:-1], self.periodic[-1] or wraps)
        if grid and "height" in given.split and "height" in opened:
            self._check_heights(grid)

    def _check_heights(self, grid: Grid) -> None:
        """Over terrain, the field `height` is the grid's, and no source may give another."""
        if not (digest := heights_digest(grid.to_metadata())):
            return
        (own,) = self._given.values("height", self.shape, self.whole)
        own = np.broadcast_to(own[..., 0], self.shape)
        if heights_digest(Grid(self.shape, levels=own).to_metadata()) != digest:
            raise InvalidError(
                "`height` differs from the grid's heights, which a simulation keeps. Leave it out."
            )

    @classmethod
    def assigned(
        cls,
        source: InitialLike,
        description: Mapping[str, Any],
        member: int | None,
        is_shared: bool = False,
        mesh: Mesh | None = None,
        heights: Callable[[], Any] | None = None,
    ) -> "Initial":
        """New values for some fields of the simulation that has this description and mesh."""
        model, shape = Declaration.of(description), description["shape"]
        if mesh:
            from stratus.client.mesh_initial import MeshInitial

            return MeshInitial(source, model, mesh, description, is_assigned=True, member=member)
        if member is not None and (files := as_member_files(source)):
            files.check(Domain.described(description, heights))
            source = files.fields_of_member(model.state, model.missing_state, model.attributes)
        return cls(
            source, model, None, shape, description, is_shared, True, member, heights=heights
        )

    @property
    def whole(self) -> Box:
        """The box of all the cells."""
        return tuple(slice(0, length) for length in self.shape)

    def grid_over_terrain(self) -> Grid | None:
        """The grid with its heights, if the source's z says that those are its field `height`."""
        if self._heights is None or not (self.grid and heights_digest(self.grid.to_metadata())):
            return None
        heights = self._heights.transpose(*self.grid.axes).to_numpy()
        return self.grid.replace(levels=heights, vertical=None, periodic=self.periodic)

    def attributes(self, field: str) -> dict[str, Any]:
        """A field's attributes in the source Dataset, such as its units."""
        first = vectors.member_names(field, self._model.state[field])[0]
        known = getattr(self._given.split.get(first), "attrs", {})
        return {key: known[key] for key in ("units", "standard_name", "long_name") if key in known}

    def check(self) -> None:
        """Does the cheap checks, so that a bad state is refused before the name is taken."""
        if self._function:
            self.cells(tuple(slice(0, 1) for _ in self.shape))

    def fingerprint(self) -> str:
        """Hashes of the state, as "SAMPLE-ALL". 0.2.0 kept only SAMPLE of a large function."""
        if self._is_copied:
            return f"files-{_combined(map(spooled_digest, self._given.whole.values()))}"
        slabs = self._slabs()
        digests = self._settled(slabs) if self._may_load_noise else self._hash(slabs)
        if digests is None:
            # No other call can have these cells, so none may go on with their load.
            return f"{self._sample()}-{secrets.token_hex(8)}"
        self._hashed = list(zip(slabs, digests, strict=True))
        return f"{self._sample()}-{_combined(digests)}"

    def reader(self, boxes: Sequence[Box]) -> Callable[[Box], np.ndarray]:
        """Reads the cells that these boxes had in the hashed slabs, or raises if it cannot.

        A box that gives other cells when it is read alone, as a function of its box or noise does,
        is cut from the slabs. It overlaps many, so all unread boxes are cut in one pass, onto disk.
        """
        if not self._hashed or (sums := self._sums) is None:
            return self.cells
        unread, spools = {corner(box): box for box in boxes}, list[Spool | None]()

        def read(box: Box) -> np.ndarray:
            if not any(spool and box in spool for spool in spools) and sums.has(
                box, cells := self.cells(box)
            ):
                unread.pop(corner(box), None)
                return cells
            self.has_cut_boxes = True
            with self._cutting:
                if not spools:
                    rest = list((unread | {corner(box): box}).values())
                    spools.append(spooled(rest, self._dtype, self._parts_in_slabs(rest)))
            return spools[0].cells(box) if spools[0] and box in spools[0] else self._from_slabs(box)

        return read

    def all_cells(self) -> np.ndarray:
        """The whole state. A function is asked for the same boxes as when a cluster is loaded."""
        cells = np.empty(self.shape, self._dtype)
        for slab in self._slabs():
            _bytes(cells[slab])[:] = _bytes(self.cells(slab))
        return cells.view(record_dtype(self._model.state))

    def cells(self, box: Box) -> np.ndarray:
        """The packed cells of one box."""
        given, shape, window, sides = self._given, self.shape, box, extent(box)
        if self._function:
            given = self._prepared(self._function(*box), sides, may_copy=False)
            given.check_shapes(sides, self.shape)
            given, shape = given.placed_on(self._domain, box, self._crs), sides
            window = tuple(slice(0, length) for length in sides)
        columns = [
            np.asarray(values, vectors.item_of(declared))
            for name, declared in self._model.state.items()
            for values in given.values(name, shape, window)
        ]
        cells, axes = buffers.empty(sides, self._dtype), (1, 1, *sides)[-3:]
        native.pack(_bytes(cells), [np.broadcast_to(it, (*axes, it.shape[-1])) for it in columns])
        if self._version and fields.version(self._source) != self._version:
            raise _replaced(self._source)
        if self._exports:
            self._exports.check_not_replaced()
        return cells

    def _prepared(self, source: Any, shape: Sequence[int] | None, *, may_copy: bool) -> Given:
        given = Given.of(source, self._model, self.labels, shape, self._exports, may_copy=may_copy)
        return given._replace(is_copied=self._is_copied)

    def _hash(self, slabs: Sequence[Box]) -> list[bytes]:
        """The digest of each slab. The same read gives the sums by which boxes are checked."""
        self._sums = sums = BoxSums(self.shape)

        def digest(slab: Box) -> bytes:
            sums.add(slab, cells := self.cells(slab))
            return _digest(cells)

        return list(bounded_map(digest, slabs, self.threads))

    def _parts_in_slabs(self, boxes: Sequence[Box]) -> Iterator[tuple[int, memoryview]]:
        """The bytes that the hashed slabs have of each box, in order, with the box's position."""
        slabs = self._slabs_of(hull(boxes))
        sides = np.array([[(side.start, side.stop) for side in box] for box in boxes])
        read = bounded_map(self._hashed_cells, slabs, self.threads)
        # The slabs are in C order, so the parts of each box are too.
        for (slab, _), cells in zip(slabs, read, strict=True):
            starts, stops = np.array([(side.start, side.stop) for side in slab]).T
            overlaps = ((sides[..., 0] < stops) & (starts < sides[..., 1])).all(axis=1)
            for n in np.flatnonzero(overlaps).tolist():
                yield n, _bytes(np.ascontiguousarray(cells[within(boxes[n], slab)])).data

    def _slabs(self) -> list[Box]:
        return in_c_order(self.whole, SLAB_BYTES // self._dtype.itemsize)

    def _sample(self) -> str:
        return _combined(
            bounded_map(lambda box: _digest(self.cells(box)), _samples(self.shape), self.threads)
        )

    def _settled(self, slabs: Sequence[Box]) -> list[bytes] | None:
        """The digests on which two reads in a row agree. `None` if a slab changes twice first."""
        digests, changed = self._hash(slabs), set[int]()
        while (again := self._hash(slabs)) != digests:
            differing = {n for n, digest in enumerate(again) if digest != digests[n]}
            if differing & changed:
                return None
            digests, changed = again, changed | differing
        return digests

    def _slabs_of(self, box: Box) -> list[tuple[Box, bytes]]:
        return [(slab, digest) for slab, digest in self._hashed if overlap(slab, box)]

    def _hashed_cells(self, hashed: tuple[Box, bytes]) -> np.ndarray:
        """The cells that a slab had when it was hashed. Raises if the source has changed."""
        slab, digest = hashed
        for _ in range(MAX_READS if self._may_be_noise else 1):
            if _digest(cells := self.cells(slab)) == digest:
                return cells
        raise _replaced("The source of the cells")

    def _from_slabs(self, box: Box) -> np.ndarray:
        """The cells of a box, cut from the slabs as they were hashed."""
        cells = np.empty(extent(box), self._dtype)
        # A slab is far larger than a piece, and many threads read pieces.
        with self._cutting:
            for slab, digest in self._slabs_of(box):
                cells[within(slab, box)] = self._hashed_cells((slab, digest))[within(box, slab)]
        return cells


def _is_computed(field: Any) -> bool:
    """Whether a field's values are made anew for each read."""
    if is_labelled(field):
        return not is_in_memory(field)
    return hasattr(field, "shape") and not isinstance(field, np.ndarray | np.generic)


def _bytes(cells: np.ndarray) -> np.ndarray:
    return cells.reshape(-1).view("u1")


def _digest(cells: np.ndarray) -> bytes:
    return hashlib.sha256(_bytes(cells).data).digest()


def _combined(digests: Iterable[bytes]) -> str:
    return hashlib.sha256(b"".join(digests)).hexdigest()[:16]


def _replaced(what: object) -> ConflictError:
    return ConflictError(
        f"{what} was replaced while it was read. Start from a copy of it, after deleting the "
        "simulation if that is still loading. If it draws random numbers, seed them in each call."
    )


def _samples(shape: Sequence[int]) -> list[Box]:
    """Small boxes spread evenly over the grid, by a low-discrepancy sequence."""
    axes = list(zip(np.sqrt([2, 3, 5]), shape, strict=False))
    corners = [[int(k * s % 1 * n) for s, n in axes] for k in range(SAMPLES)]
    return [
        tuple(slice(low, min(low + SAMPLE_SIDE, n)) for low, n in zip(lows, shape, strict=True))
        for lows in corners
    ]
