"""The load: senders and readers that roam, and a runner and a prober that stay with each node."""

import itertools
import math
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from functools import partial

import stratus

from . import workload
from .arithmetic import FIELDS
from .client import Client
from .record import Event, brief

SENDERS = 4
READERS = 4
QUESTIONS = 150
# Turns a hang into a violation. It is no claim about speed.
PATIENCE_S = 180


class StuckError(Exception):
    """The cluster made no progress although nothing was wrong with it."""


class Load:
    def __init__(self, client: Client, seed: int) -> None:
        self.client = client
        self.seed = seed
        self.newest = 0
        self.until = 0
        self.tagged: list[int] = []
        self.acknowledged: list[tuple[str, int]] = []
        self._numbers = itertools.count()
        self._stop = threading.Event()
        self._questions = ThreadPoolExecutor(QUESTIONS)

    def insist(
        self, request: Callable[[str], Event], enough: Callable[[Event], bool] = bool
    ) -> Event:
        """Tries the nodes in turn, as the conventions of docs/http.md say to."""
        deadline_s = time.monotonic() + PATIENCE_S
        urls = itertools.cycle(random.sample(list(self.client.urls), len(self.client.urls)))
        while not ((event := request(next(urls))).ok and enough(event)):
            if time.monotonic() > deadline_s or event.status in (400, 401, 409, 410):
                raise StuckError(brief(event))
            time.sleep(0.1)
        return event

    def create(self) -> None:
        call = self.client.call
        self.client.recorder.note("workload", seed=self.seed)
        model = stratus.models.storm.compile(3).to_json()
        body = {"shape": workload.SHAPE, "model": model, "retention": workload.RETENTION}
        made = self.insist(lambda node: call("create", node, "PUT $", body))
        self.client.simulation = f"~{made.got['id']}"
        state = workload.initial(self.seed)
        for piece in self.insist(lambda node: call("pieces", node, "GET $/pieces")).got["pieces"]:
            cells = workload.packed(state, piece["low"], piece["high"], None)
            self.insist(partial(call, "load", route=f"PUT $/pieces/{piece['index']}", body=cells))
        self.insist(partial(self.client.wait, until=0), lambda e: e.got["committed"] == 0)
        self.insist(lambda node: call("blocks", node, "GET $/blocks"))

    @contextmanager
    def running(self) -> Iterator[None]:
        turns = [self._send] * SENDERS + [self._read] * READERS
        turns += [self._look_back, self._fork]
        # With a runner for each node, iterations go on while some nodes hang.
        for node in self.client.urls:
            turns += [partial(self._probe, node), partial(self._advance, node)]
        with ThreadPoolExecutor(len(turns)) as pool:
            loops = [pool.submit(self._repeat, turn, n) for n, turn in enumerate(turns)]
            try:
                yield
            finally:
                self._stop.set()
                self._questions.shutdown()
        for loop in loops:
            loop.result()

    def question(self, node: str) -> None:
        """Asks what only a majority may answer, and does not wait."""
        number = next(self._numbers)
        self._questions.submit(self.client.observe, node, f"b{number}", number)
        self._questions.submit(self.client.describe, node)
        self._questions.submit(self.client.pin, node)

    def await_progress(self) -> None:
        """Until a new batch is acknowledged, has had ten commits, and the newest is read."""
        start_s, number = self.client.recorder.now_s(), next(self._numbers)
        ack = self.insist(partial(self.client.observe, id=f"b{number}", content=number))
        until = ack.got["first_iteration"] + 10
        self.insist(self.client.describe, lambda event: event.got["committed"] >= until)
        self.insist(lambda node: self.client.read(node, self.newest))
        self.client.recorder.note("went_on", start_s)

    def finish(self) -> None:
        """With every fault healed: new work must commit, and all that is kept must be readable."""
        client = replace(self.client, timeout_s=60)
        self.insist(partial(client.observe, id="last", content=self.seed))
        until = self.until + 3
        self.insist(partial(client.run, until=until))
        self.insist(partial(client.wait, until=until), lambda e: e.got["committed"] >= until)
        self.insist(client.history)
        for node in client.urls:
            client.describe(node)
        for iteration in [*self.tagged, *range(max(0, until - workload.RETENTION), until + 1)]:
            self.insist(partial(client.read, iteration=iteration))
        for id, content in self.acknowledged[:20]:
            self.insist(partial(client.observe, id=id, content=content))
        client.recorder.note("finished")

    def _repeat(self, turn: Callable[[random.Random], None], number: int) -> None:
        rng = random.Random(f"{self.seed}/{number}")
        while not self._stop.wait(rng.uniform(0, 0.3)):
            turn(rng)

    def _any(self, rng: random.Random) -> str:
        return rng.choice(self.client.urls)

    def _saw(self, event: Event, key: str = "committed") -> None:
        if event.ok:
            self.newest = max(self.newest, event.got[key] or 0)

    def _send(self, rng: random.Random) -> None:
        id, content, draw = f"b{next(self._numbers)}", rng.getrandbits(48), rng.random()
        if draw < 0.03:
            self.client.observe(self._any(rng), id, content, spoiled=True)
            return
        if draw < 0.25 and self.acknowledged:
            old_id, old_content = rng.choice(self.acknowledged)
            variants = [(old_id, old_content)] * 2 + [(old_id, content), (id, old_content)]
            id, content = rng.choice(variants)
        elif draw < 0.35:
            self._race(rng, id, [content, rng.choice([content, content + 1])])
            return
        # A batch may be given up with its fate unknown.
        for _ in range(rng.choice([1, 3, 10])):
            event = self.client.observe(self._any(rng), id, content)
            if event.ok:
                self.acknowledged.append((id, content))
            if event.ok or event.status == 409 or self._stop.wait(0.1):
                return

    def _race(self, rng: random.Random, id: str, contents: list[int]) -> None:
        """One id at two nodes at once."""
        nodes = [self._any(rng) for _ in contents]
        with ThreadPoolExecutor(len(contents)) as pool:
            list(pool.map(self.client.observe, nodes, [id] * len(contents), contents))

    def _advance(self, node: str, rng: random.Random) -> None:
        self._stop.wait(rng.uniform(0, 0.1) * len(self.client.urls))
        until = self.newest + rng.choice([1, 2, 3, 8])
        self.until = max(self.until, until)
        self._saw(self.client.run(node, until))
        self._saw(self.client.wait(node, until))

    def _read(self, rng: random.Random) -> None:
        draw = rng.random()
        if draw < 0.7:
            self._saw(self.client.pin(self._any(rng)), "iteration")
            iteration = self.newest
        elif draw < 0.75 and self.tagged:
            iteration = rng.choice(self.tagged)
        else:
            iteration = max(0, self.newest - rng.choice([1, 2, 3, rng.randrange(130)]))
        low = [rng.randrange(n) for n in workload.SHAPE]
        high = [rng.randint(a + 1, n) for a, n in zip(low, workload.SHAPE, strict=True)]
        node, form = self._any(rng), rng.random()
        if form < 0.6:
            self.client.read(node, iteration)
        elif form < 0.8:
            self.client.read(node, iteration, low, high, rng.choice([*FIELDS, None]))
        else:
            self.client.read_chunk(node, iteration, rng.choice(FIELDS), low)

    def _look_back(self, rng: random.Random) -> None:
        self._stop.wait(2)
        self.client.history(self._any(rng))
        iteration = max(0, self.newest - rng.choice([0, 0, 5]))
        if rng.random() < 0.15 and self.client.tag(self._any(rng), f"t{iteration}", iteration).ok:
            self.tagged.append(iteration)

    def _fork(self, rng: random.Random) -> None:
        """Forks a recent commit without some batches, runs and reads the fork, and deletes it."""
        if self._stop.wait(3) or not self.acknowledged:
            return
        name = f"fork{self.client.simulation.replace('~', '-')}-{next(self._numbers)}"
        base = max(0, self.newest - rng.choice([0, 0, 2, 30]))
        without = sorted({rng.choice(self.acknowledged[-100:])[0] for _ in range(3)})
        made = self._try(rng, partial(self.client.fork, name=name, base=base, without=without))
        if not made:
            return
        fork, until = (
            replace(self.client, simulation=f"~{made.got['id']}", fork_name=name),
            base + 3,
        )
        self._try(rng, partial(fork.run, until=until))
        self._try(rng, partial(fork.wait, until=until), lambda e: e.got["committed"] == until)
        if self._try(rng, fork.history):
            for iteration in (until, base):
                self._try(rng, partial(fork.read, iteration=iteration))
        self._try(rng, lambda node: fork.call("delete", node, "DELETE $"))

    def _try(
        self,
        rng: random.Random,
        request: Callable[[str], Event],
        enough: Callable[[Event], bool] = bool,
    ) -> Event | None:
        """Until it is answered or refused. Patience counts only once the faults are over."""
        deadline_s = math.inf
        while True:
            time.sleep(0.1)
            event = request(self._any(rng))
            if event.ok and enough(event):
                return event
            if event.status in (400, 404, 409, 410):
                return None
            if self._stop.is_set():
                deadline_s = min(deadline_s, time.monotonic() + PATIENCE_S)
            if time.monotonic() > deadline_s:
                raise StuckError(brief(event))

    def _probe(self, node: str, rng: random.Random) -> None:
        draw = rng.random()
        if draw < 0.2:
            self.client.observe(node, f"b{next(self._numbers)}", rng.getrandbits(48))
        elif draw < 0.45:
            self._saw(self.client.describe(node))
        elif draw < 0.6:
            self._saw(self.client.pin(node), "iteration")
        elif draw < 0.75:
            self.client.read(node, self.newest)
        elif self.client.health(node).ok:
            self.client.status(node)
