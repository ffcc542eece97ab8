"""Sequences of requests. Each request is retried at random nodes until it gets a response."""

import itertools
import json
import math
import random
import threading
import time
from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial

from . import workload
from .client import Client
from .record import Event, brief

# A wait longer than this is reported as a hang. It is not a performance target.
PROGRESS_TIMEOUT_S = 120


class StuckError(Exception):
    """The cluster made no progress although nothing was wrong with it."""


class Workflows:
    def __init__(self, client: Client, stop: threading.Event) -> None:
        self.client = client
        self._stop = stop
        self._numbers = itertools.count()

    def attempt(
        self,
        rng: random.Random,
        request: Callable[[str], Event],
        enough: Callable[[Event], object] = bool,
    ) -> Event | None:
        """Retries a request until it succeeds or is refused. The timeout starts when faults end."""
        deadline_s = math.inf
        while True:
            time.sleep(0.1)
            event = request(rng.choice(self.client.urls))
            if event.ok and enough(event):
                return event
            if event.status in (400, 404, 409, 410, 422):
                return None
            if self._stop.is_set():
                deadline_s = min(deadline_s, time.monotonic() + PROGRESS_TIMEOUT_S)
            if time.monotonic() > deadline_s:
                raise StuckError(brief(event))

    def fork(self, rng: random.Random, base: int, without: list[str], poison: bool) -> None:
        """Forks a commit without some batches, runs and reads the fork, and deletes it."""
        name = self.name("fork")
        made = self.attempt(rng, partial(self.client.fork, name=name, base=base, without=without))
        if not made:
            return
        fork = replace(self.client, simulation=f"~{made.got['id']}", side=("fork", name))
        self._run(rng, fork, base + 3)
        if self.attempt(rng, fork.history):
            for iteration in (base + 3, base):
                self.attempt(rng, partial(fork.derive, iteration=iteration))
                self.attempt(rng, partial(fork.read, iteration=iteration))
            if poison:
                self._poison(rng, fork, base + 3)
        self._delete(rng, fork)

    def lease(self, rng: random.Random, named_only: bool = False) -> None:
        """Two readers lease a commit past its retention. One releases, and the other still reads.

        It uses a separate simulation, because any other read would renew the lease. With
        `named_only`, every lease has a reader's name, so that the releases end them all.
        """
        sim = self.loaded(rng, "lease", workload.LEASED_SHAPE, workload.LEASED_RETENTION)
        iteration = rng.randint(1, 45)
        self.attempt(rng, partial(sim.observe, id="only", content=rng.getrandbits(48)))
        self._run(rng, sim, iteration)
        leaver, keeper, stranger = (rng.getrandbits(64) for _ in range(3))
        hold = partial(sim.hold, iteration=iteration)
        read = partial(sim.read, iteration=iteration)
        keep = rng.choice([partial(hold, reader=keeper)] * 3 + ([] if named_only else [hold, read]))
        takes = [keep, *[partial(hold, reader=leaver)] * rng.randint(1, 2)]
        for take in rng.sample(takes, len(takes)):
            self.attempt(rng, take)
        steps: list[Callable[[], object]] = [partial(self._run, rng, sim, 55)]
        steps += [partial(self.attempt, rng, partial(sim.release, readers=[leaver, stranger]))] * 2
        for step in rng.sample(steps, len(steps)):
            step()
        # The longest pauses add up to more than a lease lasts without renewal.
        pause_s, renew = rng.choice([0.2, 0.2, 1, 2, 2, 15, 25]), rng.random() < 0.3
        for until in (56, 57, 60):
            self._stop.wait(pause_s)
            self._run(rng, sim, until)
            self.attempt(rng, partial(read, if_stored=named_only or not renew))
        self.attempt(rng, partial(sim.release, readers=[keeper]))
        self._run(rng, sim, 63)
        self.attempt(rng, partial(read, if_stored=True))
        self._cancel(rng, sim)
        self.attempt(rng, sim.delete)

    def _cancel(self, rng: random.Random, sim: Client) -> None:
        self.attempt(rng, partial(sim.run, until=200))
        self.attempt(rng, sim.cancel)
        self._stop.wait(rng.uniform(0, 2))
        self.attempt(rng, sim.describe)

    def reorder(self, rng: random.Random) -> None:
        """Raises a retention step by step, and sends copies of the earlier calls again."""
        sim = self.loaded(rng, "order", workload.LEASED_SHAPE, 0)
        caller, index, calls = f"{rng.getrandbits(64):x}", 0, []
        for sequence in range(1, 30):
            call = replace(sim, call_id=f"{caller} {sequence} {index}")
            calls.append(partial(call.set_retention, retention=sequence))
            # Some calls are never sent in their turn, as if the network had delayed them.
            if rng.random() < 0.8 and (event := calls[-1](rng.choice(sim.urls))).status == 412:
                index = json.loads(event.got["error"])["error"]["index"]
            rng.choice(calls)(rng.choice(sim.urls))
            sim.describe(rng.choice(sim.urls))
            if self._stop.wait(0.3):
                break
        self.attempt(rng, sim.delete)

    def loaded(
        self,
        rng: random.Random,
        side: str,
        shape: Sequence[int],
        retention: int | None,
        priority: int = 0,
    ) -> Client:
        """Creates and loads a simulation. An acknowledged piece is never sent again."""
        name, seed = self.name(side), rng.getrandbits(32)
        sim = replace(self.client, simulation=name, shape=shape, side=(side, name))
        sim.priority = priority
        made = self._need(rng, partial(sim.create, retention=retention))
        sim.simulation = f"~{made.got['id']}"
        for piece in self._need(rng, sim.pieces).got["pieces"]:
            self._need(rng, partial(sim.load, piece=piece, seed=seed))
        self.attempt(rng, partial(sim.wait, until=0), lambda event: event.got["committed"] == 0)
        return sim

    def _need(self, rng: random.Random, request: Callable[[str], Event]) -> Event:
        if event := self.attempt(rng, request):
            return event
        raise StuckError("a simulation could not be created")

    def revoke(self, rng: random.Random) -> None:
        """Makes a token, uses it, revokes it, and tries it at every node."""
        name, call = self.name("user"), self.client.call
        # The secret is kept out of the record.
        secret: dict[str, str] = {}

        def keep(answer: bytes) -> dict[str, str]:
            secret.update(json.loads(answer))
            return {}

        body, node = {"name": name, "role": "read"}, rng.choice(self.client.urls)
        if not call("token", node, "POST /v1/tokens", body, keep).ok:
            return
        user = replace(self.client, token=secret["secret"], timeout_s=2)
        use = partial(user.call, "use_token", route="GET /v1/simulations", name=name)
        use(rng.choice(self.client.urls))
        self.attempt(rng, partial(call, "revoke", route=f"DELETE /v1/tokens/{name}", name=name))
        for node in rng.sample(self.client.urls, len(self.client.urls)):
            use(node)

    def name(self, kind: str) -> str:
        return f"{kind}{self.client.simulation.replace('~', '-')}-{next(self._numbers)}"

    def _run(self, rng: random.Random, fork: Client, until: int) -> None:
        self.attempt(rng, partial(fork.run, until=until))
        self.attempt(
            rng,
            partial(fork.wait, until=until),
            lambda event: event.got["committed"] == until or event.got["failure"],
        )

    def _poison(self, rng: random.Random, fork: Client, newest: int) -> None:
        """Makes the model fail by an overflow, then continues in a fork without the bad batch."""
        self.attempt(rng, partial(fork.observe, id="bad", content=1, spoiled=workload.OVERFLOWING))
        self._run(rng, fork, newest + 2)
        self.attempt(rng, partial(fork.observe, id="late", content=2))
        rescue = partial(fork.fork, name=self.name("fork"), base=newest, without=["bad"])
        if made := self.attempt(rng, rescue):
            rescued = replace(fork, simulation=f"~{made.got['id']}")
            self._run(rng, rescued, newest + 2)
            self.attempt(rng, partial(rescued.read, iteration=newest + 2))
            self._delete(rng, rescued)

    def _delete(self, rng: random.Random, fork: Client) -> None:
        self.attempt(rng, fork.delete)
        node = rng.choice(self.client.urls)
        fork.call("ghost", node, "GET $", decode=lambda _: {}, simulation=fork.simulation)
