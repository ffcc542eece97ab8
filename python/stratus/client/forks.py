"""Forks whose model has other fields than their parent's.

Such a fork is created with no cells. Nodes fill each of its pieces from the parent's commit, and
the client sends only the defaults of the new fields.
"""

from collections.abc import Mapping
from dataclasses import replace
from typing import TYPE_CHECKING, Any

from stratus.bounded_map import bounded_map
from stratus.client.fields import Declaration
from stratus.client.initial import Initial
from stratus.client.lease import Lease, reading_again
from stratus.client.transport import Request, Transport
from stratus.client.trust import node_url
from stratus.errors import InvalidError
from stratus.model.surfaces import is_marked

if TYPE_CHECKING:
    from stratus.model import Model

#: How many pieces are filled at once.
THREADS = 32


def check_surfaces(model: "Model", parent: Mapping[str, Any]) -> None:
    """Raises if a field that stays would gain or lose its levels. The nodes store both alike."""
    before, shape = parent["metadata"].get("fields", {}), parent["shape"]
    for name in (name for name in Declaration.of(parent).state if name in model.state):
        if is_marked(before.get(name), shape) != is_marked(model.attributes.get(name), shape):
            raise InvalidError(
                f"A fork cannot change the type of `{name}` to or from a Surface. Give the new "
                "field another name."
            )


def new_fields(model: "Model", parent: Mapping[str, Any]) -> Initial | None:
    """The first values of the fields that the parent lacks, if there are any."""
    kept = Declaration.of(parent).state
    added = {name: dtype for name, dtype in model.state.items() if name not in kept}
    for name in (name for name in added if name not in model.defaults):
        raise InvalidError(
            f"{parent['name']} has no field `{name}`, so the fork needs its first value, as in "
            f"`Model(..., defaults={{{name!r}: 0}})`."
        )
    if not added:
        return None
    declared = replace(Declaration.of_model(model), state=added)
    values = Initial({name: model.defaults[name] for name in added}, declared, None, None, parent)
    values.check()
    return values


def attributes(model: "Model", parent: Mapping[str, Any]) -> dict[str, Any]:
    """What output is to say of each field. The cluster takes only those of the new ones."""
    has_projection = "crs" in parent["metadata"].get("coordinates", {})
    mapping = {"grid_mapping": "crs"} if has_projection else {}
    return {name: dict(model.attributes.get(name, {})) | mapping for name in model.state}


def fill(transport: Transport, path: str, commit: Lease, added: Initial | None) -> None:
    """Has the pieces that the fork at `path` lacks made from its parent's `commit`."""

    def make(piece: dict[str, Any]) -> bytes:
        body, box = b"", tuple(map(slice, piece["low"], piece["high"]))
        if added:
            records = added.cells(box).reshape(-1, 1).view("u4")
            body = (records[0] if (records == records[0]).all() else records).tobytes()
        holder = tuple(map(node_url, piece.get("urls", ())))

        def send() -> bytes:
            route = f"{path}/pieces/{piece['index']}?from={commit.name}"
            return transport.send(Request("PUT", route, body, kind="piece", preferred=holder))[1]

        return reading_again([commit], send)

    pieces = transport.json("GET", f"{path}/pieces", kind="pieces")["pieces"]
    lacking = [piece for piece in pieces if not piece["loaded"]]
    # Neighbours go to the same nodes. In bit-reversed order, all nodes work at once.
    lacking.sort(key=lambda piece: f"{piece['index']:b}"[::-1])
    list(bounded_map(make, lacking, THREADS))
