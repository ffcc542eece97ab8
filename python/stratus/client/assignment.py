"""New values for some fields of a simulation, which are sent piece by piece."""

import contextlib
import hashlib
import json
from typing import Any
from urllib.parse import urlencode

from stratus import errors
from stratus.client.history import Ack
from stratus.client.initial import Initial
from stratus.client.pieces import prepared, send_pieces, share_of
from stratus.client.transport import Request, Transport
from stratus.progress import bar

#: How often the pieces are sent. The cluster drops pieces only if another client has interfered.
MAX_ATTEMPTS = 3
DISCARD_TIMEOUT_S = 2.0


def send(
    transport: Transport,
    path: str,
    cells: Initial,
    at: int | None,
    part: tuple[int, int] | None,
    progress: bool | None,
    room_until: int | None = None,
) -> Ack | None:
    """Sends and confirms the pieces of the assignment at `path`, or one share of them.

    Every request has a hash of all the cells and of `at`. The cluster joins only pieces that have
    the same hash, so clients that disagree cannot commit a mixture.
    """
    source = hashlib.sha256(f"{cells.fingerprint(in_full=True)} {at}".encode()).hexdigest()[:16]
    query = "?" + urlencode({"fields": ",".join(cells.names), "source": source})
    query += "" if cells.member is None else f"&member={cells.member}"
    listed = transport.json("GET", f"{path}/pieces{query}", kind="pieces")["pieces"]
    if not (pieces := share_of(listed, part)):
        return None
    upload = prepared(cells, pieces)

    def send_and_confirm() -> dict[str, Any]:
        with bar(progress, "assignment", len(pieces), " pieces") as shown:
            answers = send_pieces(
                transport, cells, upload, lambda index: f"{path}/pieces/{index}{query}", shown
            )
        digests = [json.loads(answers[piece["index"]])["digest"] for piece in pieces]
        sent = {"digests": digests, "first_piece": pieces[0]["index"], "at": at}
        sent |= {"room_until": room_until} if room_until else {}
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
            discard(transport, path)
        raise
    return Ack.from_json(answer) if answer else None


def discard(transport: Transport, path: str) -> None:
    """Drops the draft at `path`, if the cluster answers soon."""
    with contextlib.suppress(errors.Error):
        transport.send(Request("DELETE", path, is_change=True), DISCARD_TIMEOUT_S)
