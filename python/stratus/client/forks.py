"""Forks that reuse a name, and forks whose model has other fields than their parent's.

The latter is created with no cells. Nodes fill each of its pieces from the parent's commit, and
the client sends only the defaults of the new fields. Like an initial state, those are placed,
checked and hashed before the fork exists.
"""

from collections.abc import Callable, Mapping
from dataclasses import replace
from typing import TYPE_CHECKING, Any

from stratus.bounded_map import bounded_map
from stratus.client.definition import FINGERPRINT
from stratus.client.fields import Declaration
from stratus.client.initial import Initial
from stratus.client.lease import Lease, reading_again
from stratus.client.mesh_initial import MeshInitial
from stratus.client.pieces import box_of
from stratus.client.transport import Request, Transport
from stratus.client.trust import node_url
from stratus.errors import ConflictError, InvalidError
from stratus.mesh import Mesh
from stratus.model.surfaces import is_marked

if TYPE_CHECKING:
    from stratus.model import Model

#: How many pieces are filled at once.
THREADS = 32
#: The tag of a fork that a script has made in place of another of the same name and first commit.
REUSED = "stratus:reused-name"


def mark_reuse(transport: Transport, fork: Mapping[str, Any]) -> None:
    """Tags a fork if this client has had another in its place, as a sweep has for each case."""
    identity, first = fork["identity"], fork["first"]
    if transport.first_forks.setdefault((fork["name"], first), identity) != identity:
        transport.change("PUT", f"/v1/simulations/~{identity}/tags/{REUSED}", {"iteration": first})


def check_name(fork: Mapping[str, Any]) -> None:
    """Raises if a sweep that runs again may have found a later case's fork."""
    if REUSED in fork["tags"]:
        raise ConflictError(
            f"{fork['name']} exists, and was made in place of another fork of that name, so it may "
            "be another case of a sweep. Give each fork a name of its own, or delete this one "
            f"first. To go on with it, use `cluster.open({fork['name']!r})`."
        )


def check_surfaces(model: "Model", parent: Mapping[str, Any]) -> None:
    """Raises if a field that stays would gain or lose its levels. The nodes store both alike."""
    before, shape = parent["metadata"].get("fields", {}), parent["shape"]
    for name in (name for name in Declaration.of(parent).state if name in model.state):
        if is_marked(before.get(name), shape) != is_marked(model.attributes.get(name), shape):
            raise InvalidError(
                f"A fork cannot change the type of `{name}` to or from a Surface. Give the new "
                "field another name."
            )


def new_fields(
    model: "Model", parent: Mapping[str, Any], mesh: Mesh | None, heights: Callable[[], Any]
) -> Initial | None:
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
    values = {name: model.defaults[name] for name in added}
    if mesh:
        return MeshInitial(values, declared, mesh, parent, is_assigned=True)
    return Initial(
        values, declared, None, parent["shape"], parent, is_assigned=True, heights=heights
    )


def attributes(
    model: "Model", added: Initial, parent: Mapping[str, Any], existing: Mapping[str, Any] | None
) -> dict[str, Any]:
    """What output is to say of each new field, with a hash of all their first values.

    Raises if the fork is `existing`, and began with other values.
    """
    stated = {"grid_mapping": "crs"} if "crs" in parent["metadata"].get("coordinates", {}) else {}
    own, fields = added.fingerprint(), existing["metadata"].get("fields", {}) if existing else {}
    kept = {fields[name].get(FINGERPRINT) for name in added.names if name in fields}
    # A fork of storage format 11 has no hash. If it is loaded, no values can be mixed into it.
    if not (existing and kept == {None} and existing["committed"] is not None):
        stated[FINGERPRINT] = own
        if existing and kept - {own}:
            raise ConflictError(
                f"{existing['name']} exists, and began with other values of "
                f"{', '.join(added.names)}. Choose another name, or delete it first."
            )
    return {name: dict(model.attributes.get(name, {})) | stated for name in added.names}


def fill(transport: Transport, path: str, commit: Lease, added: Initial | None) -> None:
    """Has the pieces that the fork at `path` lacks made from its parent's `commit`."""

    def make(piece: dict[str, Any]) -> bytes:
        body = b""
        if read:
            records = read(box_of(piece)).reshape(-1, 1).view("u4")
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
    read = added and added.reader(list(map(box_of, lacking)))
    list(bounded_map(make, lacking, THREADS))
