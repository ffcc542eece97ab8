"""A client that works on a family, meaning a simulation and its forks, in forecast cycles.

It repeats each batch until it gets a response, and forks only while no batch is in flight. So
`family_checks.py` can tell from the record alone which batches each simulation has.
"""

import itertools
import random
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from functools import partial

from . import workload
from .client import Client
from .record import Event, brief
from .workflows import PROGRESS_TIMEOUT_S, StuckError, Workflows

RETENTIONS = (None, None, 100, 10, 0)
MAX_MEMBERS = 3
# Batches for each cycle. There are enough small ones to move ids into the batch table, and enough
# large ones to start prefetching.
SMALL_BATCHES, LARGE_BATCHES = (2, 40), (0, 0, 3, 10, 24)


@dataclass
class Member:
    client: Client
    base: int
    committed: int
    contents: dict[str, int] = field(default_factory=dict)


class Family:
    def __init__(
        self,
        workflows: Workflows,
        stop: threading.Event,
        rng: random.Random,
        shape: Sequence[int],
        priority: int = 0,
    ) -> None:
        self._workflows = workflows
        self._stop = stop
        self._rng = rng
        self._numbers = itertools.count()
        self._sent: list[tuple[str, int]] = []
        root = workflows.loaded(rng, "family", shape, rng.choice(RETENTIONS), priority)
        self._members = [Member(root, base=0, committed=0)]

    def live(self, cycles: int) -> None:
        for _ in range(cycles):
            member = self._rng.choice([*self._members, self._members[-1]])
            self._cycle(member)
            self._fork(member)
            if len(self._members) > MAX_MEMBERS:
                self._close(self._rng.choice(self._members))
            if self._stop.is_set():
                break
        for member in self._members[:]:
            self._close(member)

    def _attempt(self, request: Callable[[str], Event]) -> Event | None:
        return self._workflows.attempt(self._rng, request)

    def _cycle(self, member: Member) -> None:
        rng, sim = self._rng, member.client
        until = member.committed + rng.choice([3, 12, 30, 55])
        self._send(member, rng.choice(SMALL_BATCHES), rng.choice(LARGE_BATCHES))
        self._attempt(partial(sim.run, until=until))
        self._send(member, rng.choice(SMALL_BATCHES), rng.choice([0, 1]))
        for _ in range(rng.choice([0, 1, 3])):
            self._attempt(sim.cancel)
            self._send(member, 2, rng.choice([0, 0, 3]))
            if state := self._attempt(sim.describe):
                member.committed = state.got["committed"]
            if rng.random() < 0.2 and len(self._members) <= MAX_MEMBERS:
                self._fork(member)
            self._attempt(partial(sim.run, until=until))
            time.sleep(rng.uniform(0, 0.3))
        # A cancel that got no response may take effect late, so repeat the request to run.
        moved_s = time.monotonic()
        while member.committed < until:
            self._attempt(partial(sim.run, until=until))
            if not (state := self._attempt(partial(sim.wait, until=until))) or state.got["failure"]:
                return
            if state.got["committed"] > member.committed or not self._stop.is_set():
                moved_s = time.monotonic()
            elif time.monotonic() > moved_s + PROGRESS_TIMEOUT_S:
                sim.recorder.note("starved", last=brief(state))
                raise StuckError(brief(state))
            member.committed = state.got["committed"]
            self._read_windows(member, 2)
        sim.recorder.note("served")
        if rng.random() < 0.3:
            self._attempt(partial(sim.set_retention, retention=rng.choice(RETENTIONS)))
        self._read_windows(member, 8)
        self._attempt(partial(sim.read, iteration=until))

    def _send(self, member: Member, small: int, large: int) -> None:
        """Sends new batches, mixed with ids already sent in this family, some with new values."""
        rng, place = self._rng, self._rng.randrange(1, 4000) << workload.DICE_BITS
        contents = [rng.getrandbits(48) | (place if n < large else 0) for n in range(small + large)]
        new = [(f"b{next(self._numbers)}", content) for content in contents]
        old = dict(rng.sample(self._sent, min(len(self._sent), small)))
        batches = new + [(id, rng.choice([it, it, rng.getrandbits(48)])) for id, it in old.items()]
        self._sent += new

        def send(batch: tuple[str, int]) -> None:
            if self._attempt(partial(member.client.observe, id=batch[0], content=batch[1])):
                member.contents[batch[0]] = batch[1]

        with ThreadPoolExecutor(12) as pool:
            list(pool.map(send, rng.sample(batches, len(batches))))

    def _earlier(self, member: Member) -> int:
        back = self._rng.choice([0, 1, self._rng.randrange(12), self._rng.randrange(120)])
        return max(member.base, member.committed - back)

    def _read_windows(self, member: Member, count: int) -> None:
        """Reads windows that are small enough to be recomputed from their dependency cones."""
        rng, shape = self._rng, member.client.shape
        reads = []
        for _ in range(count):
            low = [rng.choice([0, n - 1, *rng.choices(range(n), k=4)]) for n in shape]
            high = [min(n, a + rng.randint(1, 8)) for a, n in zip(low, shape, strict=True)]
            iteration = self._earlier(member)
            reads.append(partial(member.client.read, iteration=iteration, low=low, high=high))
        with ThreadPoolExecutor(count) as pool:
            list(pool.map(self._attempt, reads))

    def _fork(self, parent: Member) -> None:
        rng, ids = self._rng, list(parent.contents)
        name, base = self._workflows.name("family"), self._earlier(parent)
        without = sorted({*rng.sample(ids, min(len(ids), rng.choice([0, 3]))), *ids[-1:]})
        fork = partial(parent.client.fork, name=name, base=base, without=without)
        if made := self._attempt(partial(fork, later_batches=rng.random() < 0.5)):
            sim = replace(parent.client, simulation=f"~{made.got['id']}", side=("family", name))
            self._members.append(child := Member(sim, base, committed=base))
            if history := self._attempt(sim.history):
                listed = (batch["id"] for batch in history.got["batches"])
                child.contents = {id: parent.contents.get(id, 0) for id in listed}

    def _close(self, member: Member) -> None:
        self._send(member, 10, 0)
        self._read_windows(member, 4)
        self._attempt(partial(member.client.read, iteration=member.committed))
        self._attempt(partial(member.client.derive, iteration=member.committed))
        self._attempt(member.client.history)
        self._attempt(member.client.delete)
        self._members.remove(member)
