"""New values for some fields of a simulation, which are sent piece by piece."""

import contextlib
import json
import os
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any
from urllib.parse import quote

from stratus import errors
from stratus.client.history import Ack
from stratus.client.initial import Initial, InitialLike, open_fields
from stratus.client.pieces import send_pieces, share_of, uploads
from stratus.client.transport import Request, Transport
from stratus.grid import Grid
from stratus.model import vectors

#: How often the pieces are sent. The cluster drops pieces only if another client has interfered.
MAX_ATTEMPTS = 3
DISCARD_TIMEOUT_S = 2.0


@dataclass(frozen=True)
class _Declaration:
    """The part of a model that describes the assigned fields."""

    state: dict[str, str]
    missing_state: tuple[str, ...]
    attributes: Mapping[str, Any]


def assigned_cells(
    fields: InitialLike,
    state: Sequence[Mapping[str, Any]],
    attributes: Mapping[str, Any],
    shape: Sequence[int],
    grid: Grid | None,
    is_shared: bool = False,
) -> Initial:
    """Checks `fields` against the `state` that a node describes, and prepares to read them."""
    types = vectors.declared_types(state)
    source = open_fields(fields) if isinstance(fields, str | os.PathLike) else fields
    given = source(*(slice(0, 1) for _ in shape)) if callable(source) else source
    if not isinstance(given, Mapping):
        raise errors.InvalidError(
            "`assign` takes a dict of fields, an xarray Dataset, the path of a Zarr or NetCDF "
            f"store, or a function of slices that returns a dict; not a {type(given).__name__}."
        )
    unknown = [name for name in given if name not in types]
    # A forecast's file has many variables, but an unknown key of a dict is a mistake.
    if len(unknown) == len(given) or (unknown and not hasattr(given, "data_vars")):
        lacking = f"The state has no field `{unknown[0]}`" if unknown else "No field was given"
        raise errors.InvalidError(f"{lacking}. The state's fields are {', '.join(types)}.")
    missing = tuple(it["name"].partition("[")[0] for it in state if it["may_be_missing"])
    declaration = _Declaration({k: v for k, v in types.items() if k in given}, missing, attributes)
    cells = Initial(source, declaration, grid, shape, is_shared=is_shared, finds_grid=False)
    cells.check()
    return cells


def send(
    transport: Transport,
    path: str,
    cells: Initial,
    at: int | None,
    part: tuple[int, int] | None,
    progress: bool | None,
) -> Ack | None:
    """Sends and confirms the pieces of the assignment at `path`, or one share of them."""
    query = f"?fields={quote(','.join(cells.names))}"
    listed = transport.json("GET", f"{path}/pieces{query}", kind="pieces")["pieces"]
    if not (pieces := share_of(listed, part)):
        return None

    def send_and_confirm() -> dict[str, Any]:
        answers = send_pieces(transport, cells, [uploads(cells, pieces, path, query)], "assignment", progress)
        digests = [json.loads(answer)["digest"] for answer in answers]
        sent = {"digests": digests, "first_piece": pieces[0]["index"], "at": at}
        request = Request("POST", path + query, json.dumps(sent).encode(), kind="batch")
        return json.loads(transport.send(request)[1])

    try:
        for _ in range(MAX_ATTEMPTS - 1):
            with contextlib.suppress(errors.NotFoundError):
                answer = send_and_confirm()
                break
        else:
            answer = send_and_confirm()
    except BaseException:
        # The pieces of other clients may be confirmed already, and must stay.
        if part is None:
            with contextlib.suppress(errors.Error):
                transport.send(Request("DELETE", path), DISCARD_TIMEOUT_S)
        raise
    return Ack.from_json(answer) if answer else None
