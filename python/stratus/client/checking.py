"""Gives the cross-check a simulation's newest cells."""

import json
from typing import TYPE_CHECKING

import numpy as np

from stratus import errors
from stratus.client.history import Ack, listed
from stratus.client.lease import box_query
from stratus.client.transport import Request, Transport
from stratus.client.waiting import committed

if TYPE_CHECKING:
    from stratus.crosscheck import CrossCheck

#: How long the cross-check waits for an answer before it lets the run begin unchecked.
CHECK_TIMEOUT_S = 2.0
#: Among how many of the latest batches the cross-check looks for rows that it has not seen.
CHECKED_BATCHES = 256


def run_pending(check: "CrossCheck", transport: Transport, simulation: str) -> None:
    """Checks the simulation at this path. If no commit can be read at once, the next run does."""
    if not (check.has_work() or check.lacks_observations()):
        return
    dtype = check.cell_dtype

    def get(path: str) -> bytes:
        return transport.send(Request("GET", simulation + path), CHECK_TIMEOUT_S)[1]

    def read(box: tuple[slice, ...]) -> np.ndarray:
        cells = get(f"/iterations/{newest}/cells?{box_query(box)}&if_stored=true")
        return np.frombuffer(cells, dtype).reshape([side.stop - side.start for side in box])

    def has_live_rows() -> bool:
        count, lifetime = status["batch_count"], status["model"]["lifetime"]
        start = max(count - CHECKED_BATCHES, 0)
        latest = listed(lambda it: json.loads(get(it)), "batches", start, count)
        acks = (ack for ack in map(Ack.from_json, latest) if not ack.is_assignment)
        return any(ack.rows and ack.end(lifetime) > newest + 1 for ack in acks)

    try:
        status = json.loads(get(""))
        if (newest := committed(status)) >= 0:
            had_observations = check.has_observations()
            check.run(newest, read, stacklevel=4)
            if not had_observations and check.lacks_observations() and has_live_rows():
                check.warn_of_trigger(stacklevel=4)
    except (errors.ConflictError, errors.ExpiredError, errors.UnavailableError):
        return
