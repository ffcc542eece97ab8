"""A commit on a mesh, along the mesh's own cells. Nodes hold its slots, which nobody else sees."""

import json
import math
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

import numpy as np
import xarray as xr
from xarray.backends import BackendArray
from xarray.core import indexing

from stratus.cached import cached_property
from stratus.client.coordinates import DIRECTION_KEY
from stratus.client.lazy_indexing import read_at
from stratus.errors import ConflictError
from stratus.mesh import Mesh, ugrid
from stratus.mesh.contents import PLACES_ATTRIBUTE, RADIUS_ATTRIBUTE
from stratus.mesh.definition import METADATA_KEY
from stratus.mesh.layout import CELL_FIELD, CENTRE_FIELDS, HIDDEN_STATE, KNOWN, Layout
from stratus.placing.vertical import UPWARDS_KEY

if TYPE_CHECKING:
    from stratus.client.state import State

#: The most that is read from the slots at once, and the side of the smallest box that is read.
MAX_BOX_BYTES, MIN_BOX_SIDE = 64 << 20, 32
#: About the size of an export's chunks.
CHUNK_BYTES = 32 << 20
#: What UGRID asks of each field in an export.
ON_FACES = {"mesh": ugrid.TOPOLOGY, "location": "face"}

#: The layout that was fetched last, so that each `read` of one simulation need not fetch it again.
_LATEST: list[Layout] = []


class _Slots:
    """A Dataset of slots, and the layout in its hidden fields, which is fetched when it is used."""

    def __init__(self, dataset: xr.Dataset) -> None:
        self.dataset, self.stated = dataset, dataset[METADATA_KEY].attrs
        if (known := KNOWN.get(self.stated["layout"])) is not None:
            self.layout = known

    @cached_property
    def layout(self) -> Layout:
        def plane(name: str) -> np.ndarray:
            field = self.dataset.variables[name]
            return field.isel(dict.fromkeys(field.dims[:-2], -1)).values

        found = Layout.from_fields(
            plane(CELL_FIELD), [*map(plane, CENTRE_FIELDS)], self.stated["up"]
        )
        if found.digest != self.stated["layout"]:
            raise ConflictError("The fields that hold this simulation's mesh have been changed.")
        _LATEST[:] = [found]
        return found


class _Degrees(BackendArray):
    """The latitudes (0) or the longitudes (1)."""

    def __init__(self, slots: _Slots, column: int) -> None:
        self._slots, self._column = slots, column
        self.shape, self.dtype = (slots.stated["cells"],), np.dtype("f8")

    def __getitem__(self, key: Any) -> np.ndarray:
        support = indexing.IndexingSupport.OUTER
        return read_at(key, self.shape, support, self._read)

    def _read(self, key: tuple[Any, ...]) -> np.ndarray:
        return np.array(self._slots.layout.degrees[key[0], self._column])


class _Field(BackendArray):
    """A field, whose y and x have become one axis of cells."""

    def __init__(self, slots: _Slots, field: xr.Variable) -> None:
        self._slots, self._field, self._axis = slots, field, field.dims.index("y")
        before, after = field.shape[: self._axis], field.shape[self._axis + 2 :]
        self.shape, self.dtype = (*before, slots.stated["cells"], *after), field.dtype

    def __getitem__(self, key: Any) -> np.ndarray:
        support = indexing.IndexingSupport.OUTER
        return read_at(key, self.shape, support, self._read)

    def _read(self, key: tuple[Any, ...]) -> np.ndarray:
        kept = [it if isinstance(it, slice | np.ndarray) else [it] for it in key]
        before, after = kept[: self._axis], kept[self._axis + 1 :]
        slots = self._slots.layout.slots[kept[self._axis]].astype(np.intp)
        shape = [len(np.arange(n)[it]) for n, it in zip(self.shape, kept, strict=True)]
        values: Any = np.empty(shape, self.dtype)
        leading = (slice(None),) * self._axis
        column_bytes = self.dtype.itemsize * math.prod(shape) // max(len(slots), 1)
        for cells, low, high in _boxes(slots, np.arange(len(slots)), column_bytes):
            box = self._field[(*before, *map(slice, low, high), *after)].values
            values[(*leading, cells)] = box[(*leading, *(slots[cells] - low).T)]
        return values[
            tuple(slice(None) if it is own else 0 for it, own in zip(key, kept, strict=True))
        ]


def _boxes(
    slots: np.ndarray, cells: np.ndarray, column_bytes: int
) -> Iterator[tuple[np.ndarray, list[int], list[int]]]:
    """Boxes round some cells' slots, each with its cells. None is large, or mostly unwanted."""
    if not (len(cells) and column_bytes):
        return
    own = slots[cells]
    low, high = ([int(extreme(it)) for it in own.T] for extreme in (np.min, np.max))
    high = [it + 1 for it in high]
    area, axis = math.prod(np.subtract(high, low)), int(np.subtract(high, low).argmax())
    is_dense = area <= max(4 * len(cells), MIN_BOX_SIDE**2)
    if area == 1 or (is_dense and area * column_bytes <= MAX_BOX_BYTES):
        yield cells, low, high
        return
    is_first = own[:, axis] < (low[axis] + high[axis]) // 2
    for half in cells[is_first], cells[~is_first]:
        yield from _boxes(slots, half, column_bytes)


def along_cells(dataset: xr.Dataset) -> xr.Dataset:
    """A Dataset of a mesh's slots as a lazy one of its cells. Any other is returned as it is."""
    if METADATA_KEY not in dataset.coords:
        return dataset
    slots = _Slots(dataset)
    dimension, fields = slots.stated["dimension"], {}
    for name, field in dataset.data_vars.variables.items():
        if name not in HIDDEN_STATE:
            dimensions = [dimension if it == "y" else it for it in field.dims if it != "x"]
            values: Any = indexing.LazilyIndexedArray(_Field(slots, field))
            chunks = chunks_of(dict(zip(dimensions, values.shape, strict=True)), dimension, field)
            encoding = field.encoding | {"preferred_chunks": chunks} if field.encoding else {}
            fields[name] = xr.Variable(dimensions, values, field.attrs, encoding)
    coordinates: dict[Any, Any] = {
        k: v for k, v in dataset.coords.variables.items() if k != METADATA_KEY
    }
    for column, (name, labels) in enumerate(
        [("latitude", ugrid.LATITUDE), ("longitude", ugrid.LONGITUDE)]
    ):
        degrees = indexing.LazilyIndexedArray(_Degrees(slots, column))
        coordinates[name] = xr.Variable([dimension], degrees, labels, {"_FillValue": None})
    # On coordinates, these outlast a selection of fields and any arithmetic.
    coordinates["latitude"].attrs |= json.loads(slots.stated.get("marks", "{}"))
    if "z" in coordinates:
        z = coordinates["z"] = coordinates["z"].copy(deep=False)
        z.attrs[DIRECTION_KEY] = rising = 1 if z.values[-1] > z.values[0] else -1
        z.attrs |= {UPWARDS_KEY: up * rising} if (up := slots.stated.get("upwards")) else {}
    attributes = {
        PLACES_ATTRIBUTE: slots.stated["places"],
        RADIUS_ATTRIBUTE: slots.stated["radius"],
    }
    return xr.Dataset(fields, coordinates, dataset.attrs | attributes)


def chunks_of(sizes: dict[Any, int], cells: str, field: Any) -> dict[Any, int]:
    """The shape of one read. It has all the cells, because their slots may be in any order."""
    room, chunks = CHUNK_BYTES // (sizes[cells] * field.dtype.itemsize), {}
    for name, length in reversed(sizes.items()):
        chunks[name] = length if name == cells else max(min(length, room), 1)
        room //= 1 if name == cells else max(length, 1)
    return {name: chunks[name] for name in sizes if name != "iteration"}


def layout_of(state: "State") -> Layout:
    """The layout that a commit holds."""
    return _Slots(state.slots()).layout


def stored_mesh(state: "State") -> Mesh:
    """The mesh that a commit holds."""
    slots = _Slots(dataset := state.slots())
    heights = _Field(slots, dataset["height"].variable) if slots.stated["heights"] else None
    values = heights and heights._read((slice(None),) * 2)
    mesh = Mesh._stored(slots.layout, state.description["metadata"]["coordinates"], values)
    if mesh._heights_digest != slots.stated["heights"]:
        name = state.description["name"]
        raise ConflictError(f"The field `height` of {name} is its mesh's, but has been changed.")
    return mesh


def with_topology(labels: xr.Dataset, state: "State") -> xr.Dataset:
    """A commit's coordinates and attributes, with UGRID's description of its cells."""
    slots = _Slots(state.slots())
    topology = ugrid.topology(slots.layout, slots.stated["dimension"])
    return labels.assign(topology.data_vars.variables).assign_attrs(topology.attrs)
