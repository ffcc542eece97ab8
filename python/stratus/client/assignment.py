"""New values for some fields of a simulation, which are sent piece by piece."""

import contextlib
import hashlib
import json
import random
import re
import time
from collections.abc import Callable, Iterator
from typing import Any
from urllib.parse import urlencode

from stratus import errors
from stratus.client.history import Ack
from stratus.client.initial import Initial
from stratus.client.pieces import prepared, send_pieces, share_of
from stratus.client.transport import Transport
from stratus.locks import ProcessLock
from stratus.progress import bar

#: How often the pieces are sent. The cluster drops pieces only if another client has interfered.
MAX_ATTEMPTS = 6
#: The longest wait after such an attempt, in times its own length.
BACKOFF_ATTEMPTS = 4
DISCARD_TIMEOUT_S = 2.0

#: The ids that the cycling service gives to first guesses. Each is made from the commit before it.
FORECAST_ID = re.compile(r"forecast/\d+(\.\d+)?")

_NAMING = ProcessLock()


def source_of(cells: Initial, at: int | None) -> str:
    """A hash of all the cells and of `at`."""
    return hashlib.sha256(f"{cells.fingerprint()} {at}".encode()).hexdigest()[:16]


class DefaultIds:
    """Names the assignments that one handle makes without an id. Each call is a new assignment.

    A script that runs again makes the same names, so it is noticed. It looks like another program
    that means to assign the same values again, so only the caller can say which it is.
    """

    def __init__(self, simulation: str) -> None:
        #: It keeps a fork's names apart from those that it has inherited.
        self._simulation = simulation
        self._counts: dict[str, int] = {}
        #: For each name, the ids of calls that raised. They may have taken effect.
        self._unsettled: dict[str, list[str]] = {}

    @contextlib.contextmanager
    def next(self, cells: Initial, source: str, exists: Callable[[str], Any]) -> Iterator[str]:
        """The id for one call."""
        key = repr([self._simulation, cells.names, cells.member and int(cells.member), source])
        name = f"fields-{hashlib.sha256(key.encode()).hexdigest()[:24]}"
        with _NAMING:
            id = unsettled.pop() if (unsettled := self._unsettled.get(name)) else None
            count = self._counts[name] = self._counts.get(name, 0) + (id is None)
        try:
            if id is None and exists(new := f"{name}-{count}"):
                raise _may_be_repeat(new)
        except BaseException:
            with _NAMING:
                self._counts[name] -= self._counts[name] == count
            raise
        try:
            yield (id := id or new)
        except BaseException:
            self._unsettled.setdefault(name, []).append(id or new)
            raise


def _may_be_repeat(id: str) -> errors.ConflictError:
    return errors.ConflictError(
        "The simulation has an assignment of these values from another handle. If this "
        f"repeats it, as in a script that runs again, give id={id!r}. If it is a new "
        "one, give it an id of its own."
    )


def _query(cells: Initial, source: str) -> str:
    member = {} if cells.member is None else {"member": cells.member}
    return "?" + urlencode({"fields": ",".join(cells.names), "source": source, **member})


def send(
    transport: Transport,
    path: str,
    cells: Initial,
    source: str,
    at: int | None,
    part: tuple[int, int] | None,
    progress: bool | None,
    room_until: int | None = None,
) -> Ack | None:
    """Sends and confirms the pieces of the assignment at `path`, or one share of them.

    The cluster joins only pieces that have the same `source`, so
    clients that disagree cannot commit a mixture.
    """
    query = _query(cells, source)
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
        return transport.json("POST", path + query, sent, kind="batch")

    try:
        for _ in range(MAX_ATTEMPTS):
            began = time.monotonic()
            with contextlib.suppress(errors.NotFoundError):
                return Ack.from_json(answer) if (answer := send_and_confirm()) else None
            # Two clients that displace each other's pieces must not meet again.
            time.sleep(random.uniform(0, BACKOFF_ATTEMPTS) * (time.monotonic() - began))
        raise errors.ConflictError(
            "Another client keeps sending other values under this assignment's id, or over 16 "
            "assignments are being sent at once. Give each its own id, and send fewer at a time."
        )
    except BaseException:
        # The pieces of other clients may be confirmed already, and must stay.
        if part is None:
            discard(transport, path)
        raise


def discard(transport: Transport, path: str) -> None:
    """Drops the unconfirmed draft at `path`, if the cluster answers soon."""
    with contextlib.suppress(errors.Error):
        transport.change("DELETE", f"{path}?if_unconfirmed=true", timeout_s=DISCARD_TIMEOUT_S)
