"""Initial or assigned cells on a mesh. They are copied once, into the order of the mesh's slots."""

import contextlib
import math
import os
import tempfile
from collections.abc import Mapping
from dataclasses import replace
from typing import TYPE_CHECKING, Any

import numpy as np

from stratus.bounded_map import bounded_map
from stratus.boxes import in_c_order
from stratus.client import fields, members
from stratus.client.fields import Declaration
from stratus.client.initial import SLAB_BYTES, Initial, InitialLike
from stratus.errors import InvalidError
from stratus.folder import local_path
from stratus.member_files import as_member_files
from stratus.mesh import Mesh, files
from stratus.mesh.layout import HIDDEN_STATE
from stratus.model import vectors
from stratus.model.resolved import record_dtype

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
        if member_files := as_member_files(source):
            bound = member_files._on(mesh)
            if member is None:
                copied = bound.fields(own.state, own.missing_state)
            else:
                copied = bound.fields_of_member(own.state, own.missing_state)
            for name in () if is_assigned else own.defaults.keys() - copied.keys():
                default = np.broadcast_to(own.defaults[name], mesh.shape)
                is_number = not np.ndim(own.defaults[name])
                copied[name] = own.defaults[name] if is_number else mesh._layout.in_slots(default)
        else:
            stored = existing and {**existing, "shape": mesh.shape}
            plain = _without_coordinates(source, own, mesh)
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

    def attributes(self, field: str) -> dict[str, Any]:
        return self._inner.attributes(field) if self._inner and field in self._inner.names else {}


def own_mesh(source: Any) -> Mesh | None:
    """The mesh of a Dataset, a NetCDF file or an export that says where its cells are."""
    is_path, has_places = isinstance(source, str | os.PathLike), False
    # A source that cannot be opened is opened again for its fields, and that says why.
    with contextlib.suppress(InvalidError, ValueError):
        if is_path and not local_path(source).is_file():
            from stratus.client.export_store import document, zarr_store

            stated = document(zarr_store(source), "zarr.json").get("attributes", {})
            has_places = files.PLACES_ATTRIBUTE in stated
        elif is_path or hasattr(source, "data_vars"):
            with files.opened(source) as contents:
                has_places = files.has_places(contents)
    return Mesh.read(source) if has_places else None


def _without_coordinates(source: Any, model: Declaration, mesh: Mesh) -> Any:
    """The source, with its levels as y and its cells as x, once they are known to be the mesh's."""
    found: Any = fields.opened(source, model)
    if not hasattr(found, "items"):
        return found
    if hasattr(found, "data_vars"):
        dimension = _checked(found, mesh)
        names = found.data_vars.keys() & model.state.keys()
        kept = found[list(names)].drop_vars(found.coords.keys() - {*_member_labels(found)})
        kept.attrs = {k: v for k, v in found.attrs.items() if k == members.LABELS}
        return kept.assign({it: _renamed(it, kept[it], dimension, model, mesh) for it in names})
    plain = dict(found)
    if mesh.heights is not None and np.array_equal(plain.get("height", 0), mesh.heights):
        del plain["height"]
    elif mesh.heights is not None and "height" in plain:
        raise InvalidError(
            "`height` differs from the mesh's, which a simulation keeps. Leave it out."
        )
    for name, field in plain.items():
        if hasattr(field, "coords") and name in model.state:
            dimension = _checked(field.to_dataset(name="_"), mesh) if field.ndim else ""
            field = field.drop_vars(field.coords.keys() - {*_member_labels(field)})
            plain[name] = _renamed(name, field, dimension, model, mesh)
    return plain


def _member_labels(labelled: Any) -> list[str]:
    return [it for it in labelled.indexes if members.MEMBER_NAME.fullmatch(str(it))]


def _checked(dataset: Any, mesh: Mesh) -> str:
    """The dimension of a Dataset's cells. Raises unless they and its levels are the mesh's."""
    with files.opened(dataset) as contents:
        return mesh._cells.check(contents)


def _renamed(name: str, field: Any, cells: str, model: Declaration, mesh: Mesh) -> Any:
    """A field whose dimensions are y, x and its members, as far as it has those."""
    size = vectors.size_of(model.state[name])
    field = field.squeeze(
        [it for it in field.dims if field.sizes[it] == 1 and size != 1], drop=True
    )
    others = [it for it in field.dims if it != cells and not members.MEMBER_NAME.fullmatch(str(it))]
    count, names = mesh.shape[0] if len(mesh.shape) == 2 else -2, {cells: "x"}
    levels = [it for it in others if field.sizes[it] in (count, count + 1)]
    if len(levels) > 1 or len(field.dims) - len(levels) - (cells in field.dims) > bool(size):
        raise InvalidError(
            f"Field `{name}` has the dimensions {dict(field.sizes)}, but the mesh's shape is "
            f"{mesh.shape}. Select one time, and name any members' dimension `member`."
        )
    for level in levels:
        names[level] = "y"
        if field.sizes[level] > count:
            above, below = field.isel({level: slice(1, None)}), field.isel({level: slice(-1)})
            field = ((above + below) / 2).assign_attrs(field.attrs)
    return field.rename({old: new for old, new in names.items() if old in field.dims})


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
