"""A client that makes every change to one simulation, gives some up, and sends late copies.

It makes one call at a time, so `owner_checks.py` knows every state that the simulation can be in.
"""

import itertools
import json
import random
import threading
import time
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import Any

from . import counting, workload
from .client import progress
from .record import NO_ANSWER, Event, brief
from .workflows import PROGRESS_TIMEOUT_S, StuckError, Workflows

RETENTION = 10
RETENTIONS = (0, 2, 10, 60, None)
STEPS = ("tag", "untag", "retention", "run", "cancel") * 8 + ("read", "observe") * 6 + ("delete",)
GONE = (404, 410)
RETRIED = (NO_ANSWER, 429, 503)

Request = Callable[[str], Event]


class Owner:
    def __init__(self, workflows: Workflows, stop: threading.Event, rng: random.Random) -> None:
        self._stop, self._rng = stop, rng
        self._name = name = workflows.name("owned")
        self._by_name = replace(
            workflows.client, simulation=name, shape=counting.SHAPE, side=("owned", name)
        )
        self._by_id = self._by_name
        self._caller, self._sequences, self._index = (
            f"{rng.getrandbits(64):x}",
            itertools.count(1),
            0,
        )
        self._copies: list[Request] = []

    def live(self, steps: int) -> None:
        self._create()
        self._read(0)
        state = self._describe()
        for _ in range(steps):
            if not state.ok or self._stop.wait(self._rng.uniform(0, 0.2)):
                break
            self._step(state.got)
            if self._rng.random() < 0.4:
                self._send_late_copies()
            state = self._describe()
        self._finish()

    def _insist(self, request: Request, enough: Callable[[Event], object] = bool) -> Event:
        """Retries until a response decides the request. The timeout starts when faults end."""
        deadline_s = time.monotonic() + PROGRESS_TIMEOUT_S
        while True:
            event = request(self._rng.choice(self._by_id.urls))
            if event.status not in RETRIED and (not event.ok or enough(event)):
                return event
            if not self._stop.is_set():
                deadline_s = time.monotonic() + PROGRESS_TIMEOUT_S
            if time.monotonic() > deadline_s:
                raise StuckError(brief(event))
            time.sleep(0.1)

    def _change(
        self, change: str, route: str, body: Any = None, give_up: bool = False, **what: Any
    ) -> Event:
        """Makes one named call. If it is given up, its only request may be a late copy."""
        by_name = change.startswith("create") or self._rng.random() < 0.5
        call = [self._caller, next(self._sequences)]
        client = replace(
            self._by_name if by_name else self._by_id, call_id=f"{call[0]} {call[1]} {self._index}"
        )
        sent = {"route": route, "body": body, "decode": outcome, "change": change, "call": call}
        self._copies.append(partial(replace(client, timeout_s=0.5).call, "late", **sent))
        if not give_up:
            event = self._insist(partial(client.call, "change", **sent))
        elif self._rng.random() < 0.5:
            hasty = replace(client, timeout_s=0.002)
            event = hasty.call("change", self._rng.choice(client.urls), **sent)
        else:
            event = Event("unsent", 0, 0, {}, status=NO_ANSWER)
        what |= {"status": event.status, "answer": event.got}
        client.recorder.note("owned_call", name=self._name, change=change, **what)
        if event.status != 412:
            return event
        self._index = json.loads(event.got["error"])["error"]["index"]
        return self._change(change, route, body, give_up, **what)

    def _send_late_copies(self) -> None:
        for copy in self._rng.choices(self._copies[-12:], k=3):
            copy(self._rng.choice(self._by_id.urls))

    def _create(self) -> None:
        body = {"shape": counting.SHAPE, "model": counting.compiled(), "retention": RETENTION}
        while (made := self._change("create", "PUT $", body)).status == 507:
            time.sleep(1)
        if not made.ok:
            raise StuckError(brief(made))
        self._by_id = sim = replace(self._by_name, simulation=f"~{made.got['id']}")
        state = counting.initial(seed := self._rng.getrandbits(32))
        for piece in self._insist(sim.pieces).got["pieces"]:
            cells = state[tuple(map(slice, piece["low"], piece["high"]))].tobytes()
            route = f"PUT $/pieces/{piece['index']}"
            while (
                self._insist(partial(sim.call, "load", route=route, body=cells, seed=seed)).status
                == 507
            ):
                time.sleep(1)
        self._insist(partial(sim.wait, until=0), lambda event: event.got["committed"] == 0)
        self._change("create_again", "PUT $", body)
        self._change("create_another", "PUT $", body | {"shape": (3, 24, 32)})

    def _describe(self) -> Event:
        return self._insist(self._by_id.describe)

    def _step(self, state: dict[str, Any]) -> None:
        rng, tag = self._rng, self._rng.choice("abc")
        change = partial(self._change, give_up=rng.random() < 0.3)
        match rng.choice(STEPS):
            case "tag":
                k = rng.randint(max(state["oldest"] - 1, 0), state["committed"])
                change("tag", f"PUT $/tags/{tag}", {"iteration": k}, tag=tag, iteration=k)
            case "untag":
                change("untag", f"DELETE $/tags/{tag}", tag=tag)
            case "retention":
                retention = rng.choice(RETENTIONS)
                change("retention", "PUT $/retention", {"retention": retention}, value=retention)
            case "run":
                until = state["committed"] + rng.choice([0, 1, 3, 40])
                change("run", "POST $/run", {"until": until}, until=until)
            case "cancel":
                change("cancel", "POST $/cancel")
            case "delete":
                self._insist(self._by_id.history)
                self._change("delete", "DELETE $", give_up=True)
            case "read":
                self._read(rng.choice([*state["tags"].values(), state["oldest"]]))
            case _:
                self._observe(rng.getrandbits(48))

    def _observe(self, content: int) -> None:
        route, body = f"POST $/batches/{content}", counting.arrow(content)
        self._insist(partial(self._by_id.call, "observe", route=route, body=body))

    def _read(self, iteration: int) -> None:
        def decode(cells: bytes) -> dict[str, Any]:
            return {"cells": workload.fingerprint(cells)}

        route = f"GET $/iterations/{iteration}/cells"
        read = partial(self._by_id.call, "read", route=route, decode=decode, iteration=iteration)
        self._insist(read)

    def _finish(self) -> None:
        """Ends the calls that were given up, awaits the run, reads, and deletes the simulation."""
        if self._change("run", "POST $/run", {"until": 0}, until=0).ok:
            state = self._insist(
                self._by_id.describe, lambda e: e.got["committed"] >= e.got["until"]
            )
            for iteration in (
                (*state.got["tags"].values(), state.got["committed"]) if state.ok else ()
            ):
                self._read(iteration)
            self._insist(self._by_id.history)
        self._change("delete", "DELETE $")
        for copy in self._copies[:2] + self._copies[-3:]:
            copy(self._rng.choice(self._by_id.urls))
        self._describe()
        self._insist(partial(self._by_name.call, "lookup", route="GET $", decode=outcome))


def outcome(answer: bytes) -> dict[str, Any]:
    return progress(answer) if "id" in json.loads(answer) else {}
