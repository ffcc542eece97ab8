"""Narrows a simulation's doubt, by having its commits computed again.

A recheck is a temporary fork with the same batches, in which two machines compute every block.
The cluster compares its commits with the parent's, and ends the doubt about those that are equal.
"""

import contextlib
import math
from typing import Any

from stratus import errors
from stratus.client.transport import Transport, segment
from stratus.client.waiting import POLL_S

#: With this much of a prefix, a name is not too long.
MAX_PREFIX = 80


def recheck(transport: Transport, path: str, prefix: str, last: float = math.inf) -> None:
    """Rechecks the simulation at `path`, until a commit differs or `last` has proved right.

    The fork's name begins with `prefix`.
    """
    status = transport.json("GET", path)
    if (parent := status.get("recheck", {}).get("parent")) is not None:
        # Without its parent, a fork has only its own commits to show that the fault began later.
        with contextlib.suppress(errors.NotFoundError, errors.AccessError, errors.ExpiredError):
            recheck(transport, f"/v1/simulations/~{parent}", prefix, status["first"])
        status = transport.json("GET", path)
    if not _is_in_doubt(status, last):
        return
    done, end = status["recheck"]["iteration"], status["committed"] or 0
    if done >= end:
        return
    name = f"{prefix[:MAX_PREFIX]}.recheck-{status['identity']}"
    request = {"name": name, "iteration": done, "later_batches": True, "verify": "all"}
    # An interrupted call may have left one behind.
    _delete(transport, f"/v1/simulations/{segment(name)}")
    fork = transport.change("POST", f"{path}/fork", request, kind="create")
    own = f"/v1/simulations/~{fork['identity']}"
    try:
        transport.change("POST", f"{own}/run", {"until": end})
        while done < end and _is_in_doubt(transport.json("GET", path), last):
            wait = f"{own}/wait?until={done + 1}&timeout_s={POLL_S}"
            now = transport.json("GET", wait, held_s=POLL_S)
            done = now["committed"]
            if now["failure"] or not now.get("is_recheck"):
                return
    finally:
        _delete(transport, own)


def _is_in_doubt(status: dict[str, Any], last: float) -> bool:
    return bool(status["doubt"]) and status["doubt"]["first"] <= last


def _delete(transport: Transport, path: str) -> None:
    with contextlib.suppress(errors.ExpiredError, errors.NotFoundError):
        transport.change("DELETE", path)
