"""A user of the Python client, which retries, hedges and fails over by itself.

Its calls are recorded as the requests that they stand for, so the same checks apply to them.
"""

import dataclasses
import json
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np

import stratus

from . import workload
from .answers import KINDS
from .arithmetic import FIELDS
from .client import Client
from .record import Event
from .workflows import PROGRESS_TIMEOUT_S

# Stands in the record for the node, which the client chooses.
ANY_NODE = "any"
TIMEOUT_S = 10
STATUSES = {
    stratus.InvalidError: 400,
    stratus.AccessError: 401,
    stratus.NotFoundError: 404,
    stratus.ConflictError: 409,
    stratus.ExpiredError: 410,
    stratus.ModelError: 422,
    stratus.UnavailableError: 503,
    stratus.CapacityError: 507,
}


class PythonClient:
    def __init__(self, client: Client, name: str) -> None:
        self._client = client
        connect = partial(stratus.connect, list(client.urls), client.token, ca=client.ca)
        self._simulation = connect(timeout_s=TIMEOUT_S).open(name)
        self._patient = connect(timeout_s=PROGRESS_TIMEOUT_S).open(name)

    def observe(self, id: str, content: int, patient: bool = False) -> Event:
        batch = workload.observations(self._client.shape, content)
        simulation = self._patient if patient else self._simulation

        def observe() -> dict[str, Any]:
            # The HTTP responses, with which this one is compared, omit these values.
            omitted: list[Any] = [("lifetime", None), ("is_assignment", False), ("dropped", {})]
            omitted += [("reach", None), ("is_set_aside", False), ("member", None)]
            fields = dataclasses.asdict(simulation.observe(batch, id=id)).items()
            return dict(field for field in fields if field not in omitted)

        return self._record("observe", observe, **{"id": id, "content": content, "spoiled": None})

    def run(self, until: int) -> Event:
        def run() -> dict[str, Any]:
            self._simulation.run(until, wait=False)
            return {}

        return self._record("run", run, until=until)

    def read_newest(self, split: int) -> None:
        """Reads each field in two windows, between which the simulation goes on."""
        state: Any = None

        def pin() -> dict[str, Any]:
            nonlocal state
            state = self._simulation.read()
            return {"iteration": state.stratus_iteration, "digest": state.stratus_digest}

        def read() -> dict[str, Any]:
            halves = [slice(None, split), slice(split, None)]
            parts = {name: [state[name][..., half].values for half in halves] for name in FIELDS}
            fields = {name: np.concatenate(parts[name], axis=-1) for name in FIELDS}
            return {"cells": workload.fingerprint(workload.packed(fields, low, high, None))}

        low, high = (0, 0, 0), self._client.shape
        if self._record("pin", pin, reader=None).ok:
            iteration = state.stratus_iteration
            self._record("read", read, iteration=iteration, low=low, high=high, field=None)

    def _record(self, kind: str, call: Callable[[], dict[str, Any]], **sent: Any) -> Event:
        recorder = self._client.recorder
        start_s = recorder.now_s()
        try:
            status, got = 200, call()
        except stratus.Error as error:
            # A lack of room is reported as a doubt if another attempt may still take effect.
            reason = (
                error.__cause__ if isinstance(error.__cause__, stratus.CapacityError) else error
            )
            status = next((STATUSES[c] for c in type(reason).__mro__ if c in STATUSES), 500)
            body = {"error": {"kind": KINDS.get(status), "message": str(error)}}
            got = {"error": json.dumps(body)}
        return recorder.add(Event(kind, start_s, recorder.now_s(), sent, ANY_NODE, status, got))
