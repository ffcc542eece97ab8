"""Initial or assigned cells on a mesh. They are copied once, into the order of the mesh's slots."""

import contextlib
import functools
import math
import os
import tempfile
from collections.abc import Callable, Mapping
from dataclasses import replace
from typing import TYPE_CHECKING, Any

import numpy as np

from stratus.bounded_map import bounded_map
from stratus.boxes import Box, in_c_order
from stratus.client import coordinates, fields, members
from stratus.client.fields import Declaration
from stratus.client.initial import SLAB_BYTES, Initial, InitialLike
from stratus.errors import InvalidError
from stratus.folder import local_path
from stratus.member_files import as_member_files
from stratus.mesh import Mesh
from stratus.mesh.centres import each_member, has_places
from stratus.mesh.contents import PLACES_ATTRIBUTE, opened
from stratus.mesh.layout import HIDDEN_STATE
from stratus.model import vectors
from stratus.model.resolved import record_dtype
from stratus.placing.domain import Domain, placed

if TYPE_CHECKING:
    from stratus.model import Model

#: A larger copy waits in a temporary file.
MAX_BYTES_IN_MEMORY = 64 << 20


class MeshInitial(Initial):
    """Its source has the mesh's cells, in any form that a grid's may have."""

    def __init__(
        self,
        source: InitialLike,
        model: "Model | Declaration",
        mesh: Mesh,
        existing: Mapping[str, Any] | None,
        *,
        is_assigned: bool = False,
        member: int | None = None,
    ) -> None:
        whole = model if isinstance(model, Declaration) else Declaration.of_model(model)
        given = {*HIDDEN_STATE, *(() if mesh.heights is None else ["height"])}
        own = replace(whole, state={k: v for k, v in whole.state.items() if k not in given})
        # Coordinates have been compared with the mesh, and are of no use to a grid of slots.
        existing = existing and {**existing, "metadata": existing["metadata"] | {"coordinates": {}}}
        self._inner: Initial | None = None
        defaults = {k: v for k, v in own.defaults.items() if k in own.state and not is_assigned}
        own = replace(own, defaults=_on_cells(defaults, own, mesh))
        stored = existing and {**existing, "shape": mesh.shape}
        self._is_empty = None
        if member_files := as_member_files(source):
            bound = member_files._on(mesh)
            read = bound.fields if member is None else bound.fields_of_member
            copied = read(own.state, own.missing_state, own.attributes)
            for name in defaults.keys() - copied.keys():
                copied[name] = _default_in_slots(name, own, mesh, stored)
            if not all(map(np.ndim, copied.values())):
                self._is_empty = mesh._layout.in_slots(np.ones(mesh.shape[-1], bool)) == 0
        else:
            plain = _on_cells(fields.opened(source, own), own, mesh)
            self._inner = Initial(plain, own, None, mesh.shape, stored, False, is_assigned, member)
            copied = _in_slots(self._inner, own, mesh)
        if not is_assigned:
            copied |= mesh._layout.fields()
            copied |= (
                {} if mesh.heights is None else {"height": mesh._layout.in_slots(mesh.heights)}
            )
        shape = mesh._grid.shape
        super().__init__(copied, whole, None, shape, existing, False, is_assigned, member, True)
        self.grid = mesh._grid
        self.labels = self._inner.labels if self._inner else self.labels

    def cells(self, box: Box) -> np.ndarray:
        """An empty slot has zeros, even if one number stands for a whole field."""
        cells = super().cells(box)
        if self._is_empty is not None:
            cells[..., self._is_empty[box[-2:]]] = np.zeros((), cells.dtype)
        return cells

    def attributes(self, field: str) -> dict[str, Any]:
        return self._inner.attributes(field) if self._inner and field in self._inner.names else {}


def own_mesh(source: Any) -> Mesh | None:
    """The mesh of a Dataset, a NetCDF file or an export that says where its cells are."""
    is_path, is_placed = isinstance(source, str | os.PathLike), False
    # A source that cannot be opened is opened again for its fields, and that says why.
    with contextlib.suppress(InvalidError, ValueError):
        if is_path and not local_path(source).is_file():
            from stratus.client.export_store import document, zarr_store

            stated = document(zarr_store(source), "zarr.json").get("attributes", {})
            is_placed = PLACES_ATTRIBUTE in stated
        elif is_path or hasattr(source, "data_vars"):
            with opened(source) as contents:
                is_placed = has_places(contents)
    return Mesh.read(source) if is_placed else None


def _on_cells(found: Any, model: Declaration, mesh: Mesh) -> Any:
    """A source whose arrays have been placed, with their levels as y and their cells as x."""
    if not hasattr(found, "items"):
        return functools.partial(_checked_box, found, mesh) if callable(found) else found
    if hasattr(found, "data_vars"):
        names = [it for it in model.state if it in found.data_vars]
        kept = found[names].drop_vars(found.coords, errors="ignore")
        moved = _placed({it: found[it] for it in names}, found, model, mesh)
        kept = kept.drop_vars(names).assign(moved)
        kept.attrs = {k: v for k, v in found.attrs.items() if k == members.LABELS}
        return kept
    plain = dict(found)
    if mesh.heights is not None and np.array_equal(plain.get("height", 0), mesh.heights):
        del plain["height"]
    elif mesh.heights is not None and "height" in plain:
        raise InvalidError(
            "`height` differs from the mesh's, which a simulation keeps. Leave it out."
        )
    for name, field in plain.items():
        if hasattr(field, "coords") and field.ndim and name in model.state:
            plain |= _placed({name: field}, field.to_dataset(name="_"), model, mesh)
    return plain


def _checked_box(function: Callable[..., Any], mesh: Mesh, *box: slice) -> Any:
    """What a function gives for a box. Any centres that it has must be those of the box's cells."""
    found, cells = function(*box), mesh._cells
    domain = Domain(
        None, cells=cells._replace(degrees=cells.degrees[box[-1]], marks={}, heights=None)
    )
    for name, field in found.items() if isinstance(found, Mapping) else ():
        # A box of one cell has no dimension by which its centres could be told.
        if hasattr(field, "coords") and box[-1].stop - box[-1].start > 1:
            placed(name, field, domain)
    return found


def _placed(arrays: dict[str, Any], dataset: Any, model: Declaration, mesh: Mesh) -> dict[str, Any]:
    """Some of a Dataset's arrays. They keep no coordinates but the labels of their members."""
    domain, moved = Domain.of(mesh), {}
    with opened(dataset) as contents:
        is_profile = not any(
            n == mesh.shape[-1] or n > mesh.shape[0] + 1 for it in arrays.values() for n in it.shape
        )
        cells = "" if is_profile and len(mesh.shape) == 2 else mesh._cells.check(contents)
        first = next(each_member(contents))
        numbers = dataset.indexes.get(cells)
        if not (
            numbers is None or numbers.is_monotonic_increasing or mesh._cells.is_shown_by(first)
        ):
            raise ValueError(
                f"its cells are not in the order of `{cells}`. Sort them, or drop that"
            )
    for name, field in arrays.items():
        size = vectors.size_of(model.state[name])
        field = field.squeeze([it for it in field.dims if field.sizes[it] == 1 and size != 1])
        level = _level_dimension(name, field, cells, size, mesh)
        labels = {k: it for k, it in field.coords.variables.items() if not it.ndim}
        labels = {"_z" if k == "z" else k: it for k, it in labels.items() if k != "latitude"}
        members_of = [it for it in field.indexes if coordinates.MEMBER_NAME.fullmatch(str(it))]
        field = field.drop_vars(field.coords.keys() - {*members_of})
        field = field.rename(
            {k: it for k, it in {cells: "x", level: "z"}.items() if k in field.dims}
        )
        if size:
            members.check_time(name, field, size, dataset)
        if level:
            labels = domain.level_labels(first, cells, level, model.state)
        elif "_z" in labels:
            labels["_z"] = labels["_z"].copy()
            labels["_z"].attrs["original_name"] = "z"
        field = placed(name, field.assign_coords(labels), domain).drop_vars(labels)
        if level and field.sizes["z"] > mesh.shape[0]:
            above, below = field.isel(z=slice(1, None)), field.isel(z=slice(-1))
            field = ((above + below) / 2).assign_attrs(field.attrs)
        moved[name] = field.rename(z="y") if level else field
    return moved


def _level_dimension(name: str, field: Any, cells: str, size: int | None, mesh: Mesh) -> Any:
    """That of a field's levels or their faces, if it has one. Raises if it has any other."""
    others = [it for it in field.dims if it != cells and not coordinates.is_no_axis(it)]
    count = mesh.shape[0] if len(mesh.shape) == 2 else -2
    levels = [it for it in others if field.sizes[it] in (count, count + 1)]
    if len(levels) > 1 or len(field.dims) - len(levels) - (cells in field.dims) > bool(size):
        raise InvalidError(
            f"Field `{name}` has the dimensions {dict(field.sizes)}, but the mesh's shape is "
            f"{mesh.shape}. Select one time, and name any members' dimension `member`."
        )
    return next(iter(levels), None)


def _default_in_slots(name: str, model: Declaration, mesh: Mesh, stored: Any) -> Any:
    """The default of a field that member files lack. A number stays one."""
    if not np.ndim(default := model.defaults[name]):
        return default
    if type(default) is np.ndarray and members.fits(default.shape, mesh.shape):
        return mesh._layout.in_slots(np.broadcast_to(default, mesh.shape))
    alone = replace(model, state={name: model.state[name]})
    return _in_slots(Initial({}, alone, None, mesh.shape, stored), alone, mesh)[name]


def _in_slots(cells: Initial, model: Declaration, mesh: Mesh) -> dict[str, np.ndarray]:
    """Each field of a source on the mesh's cells, as an array of slots."""
    is_scalar = cells.member is not None
    types = {it: model.state[it] for it in cells.names}
    dtype = record_dtype({k: vectors.item_of(v) if is_scalar else v for k, v in types.items()})
    shape, opaque = mesh._grid.shape, np.dtype((np.void, dtype.itemsize))
    if (size := math.prod(shape) * dtype.itemsize) <= MAX_BYTES_IN_MEMORY:
        records = np.zeros(shape, opaque)
    else:
        with tempfile.TemporaryFile() as file:
            try:
                # A full disk would otherwise end the process, when the map is written.
                os.posix_fallocate(file.fileno(), 0, size)
            except OSError as error:
                raise InvalidError(
                    f"$TMPDIR has no room for a copy of the state: {error}"
                ) from error
            records = np.asarray(np.memmap(file, opaque, "r+", shape=shape))

    def copy(slab: tuple[slice, ...]) -> None:
        records[(*slab[:-1], *mesh._layout.slots[slab[-1]].T)] = cells.cells(slab).view(opaque)

    slabs = in_c_order(cells.whole, SLAB_BYTES // dtype.itemsize)
    for _ in bounded_map(copy, slabs, cells.threads):
        pass
    return {name: records.view(dtype)[name] for name in types}
