"""A window of the newest commit, which one request fetches with no lease."""

from collections.abc import Mapping
from numbers import Integral
from typing import TYPE_CHECKING, Any

from stratus import errors
from stratus.boxes import Box, volume
from stratus.client import doubt
from stratus.client.lease import DeferredLease, Lease, box_query, selection_of
from stratus.client.transport import Request, Transport
from stratus.grid import AXES
from stratus.mesh.definition import stated_mesh
from stratus.model import surfaces, vectors

if TYPE_CHECKING:
    import xarray as xr


class Fetched(DeferredLease):
    """The newest commit, with some of its cells. Any others would be read under a lease."""

    def __init__(
        self, transport: Transport, path: str, box: Box, selection: str, size_bytes: int
    ) -> None:
        route = f"{path}/iterations/newest/cells?{box_query(box)}&{selection}"
        answer = transport.fetch(Request("GET", route, kind="cells", answer_bytes=size_bytes))
        iteration, digest = (answer.headers[f"stratus-{it}"] for it in ("iteration", "digest"))
        super().__init__(transport, path, int(iteration), digest)
        self._window, self.body = (box, selection), answer.body
        self.is_in_doubt = doubt.HEADER in answer.headers

    def cells(self, box: Box, selection: str, size_bytes: int) -> bytes:
        """The packed values in a box. `selection` is the rest of the query."""
        if (box, selection) == self._window:
            return self.body
        return super().cells(box, selection, size_bytes)


def window(
    transport: Transport,
    path: str,
    description: dict[str, Any],
    field: str,
    indexers: Mapping[str, Any],
) -> "xr.DataArray":
    """As `Simulation.window`."""
    from stratus.client.state import WINDOW_BYTES, State

    types = vectors.declared_types(description["model"]["state"])
    if not isinstance(field, str) or field not in types:
        raise errors.InvalidError(f"The state has no field {field!r}. It has {', '.join(types)}.")
    box, ndim = _box(description, field, indexers), len(description["shape"])
    size_bytes = volume(box) * vectors.numpy_type(types[field]).base.itemsize if box else 0
    fetched = None
    if box and size_bytes <= WINDOW_BYTES:
        fetched = Fetched(transport, path, box[:ndim], selection_of(field, box[ndim:]), size_bytes)
    # A lease warns of a doubt, and gives its reason.
    lease = fetched if fetched and not fetched.is_in_doubt else Lease(transport, path, "newest")
    dataset = State(description, lease).dataset()
    try:
        return dataset[field].isel(indexers).load()
    except errors.Error:
        raise
    except (ValueError, IndexError, TypeError) as error:
        sizes = dict(dataset[field].sizes)
        raise errors.InvalidError(f"{field} has the sizes {sizes}: {error}") from error


def _box(description: dict[str, Any], field: str, indexers: Mapping[str, Any]) -> Box | None:
    """The cells and members that `indexers` select, if those fill a box of the grid."""
    shape, metadata = description["shape"], description["metadata"]
    types = vectors.declared_types(description["model"]["state"])
    names = (
        *(metadata.get("dimensions") or AXES[-len(shape) :]),
        *vectors.member_dimensions(types)[field],
    )
    if stated_mesh(description) or not set(indexers) <= set(names):
        return None
    if surfaces.is_marked(metadata.get("fields", {}).get(field), shape):
        indexers = {**indexers, names[0]: 0}
    lengths = (*shape, *vectors.numpy_type(types[field]).shape)
    sides = [_side(indexers.get(it, slice(None)), n) for it, n in zip(names, lengths, strict=True)]
    box = tuple(side for side in sides if side is not None)
    return box if len(box) == len(sides) else None


def _side(index: Any, length: int) -> slice | None:
    """An index as a range of adjacent cells, if it is one."""
    if isinstance(index, Integral) and -length <= int(index) < length:
        return slice(int(index) % length, int(index) % length + 1)
    if not isinstance(index, slice) or index.step not in (None, 1):
        return None
    if not all(end is None or isinstance(end, Integral) for end in (index.start, index.stop)):
        return None
    start, stop, _ = index.indices(length)
    return slice(start, stop) if start < stop else None
