"""Senders, a runner and readers, who record what they see and judge none of it.

Most calls go to one node chosen at random and give up soon, so that a node which is cut off, stale
or catching up is asked too. The rest fail over, as users' calls do.
"""

import dataclasses
import itertools
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

import numpy as np

import stratus
from stratus.client.simulation import Simulation
from stratus.models import storm

from .history import Call, Recorder
from .workload import digest

#: Turns a hang into a failure. It is no claim about speed.
PATIENCE_S = 120.0
ONE_NODE_TIMEOUT_S = 1.5
FAILOVER_TIMEOUT_S = 10.0
SENDERS = 3
READERS = 2
#: Few, so that a batch that is put off by even a few iterations is found out.
MOST_ITERATIONS_AHEAD = 8


class Clients:
    """Creates a simulation, and keeps it under load from `start` until `finish`."""

    def __init__(
        self, recorder: Recorder, urls: Sequence[str], token: str, ca: Path | None = None
    ) -> None:
        self.recorder, self.workload, self.urls = recorder, recorder.workload, list(urls)
        self._login = {"token": token, "ca": ca}
        self.patient = stratus.connect(urls, **self._login, timeout_s=PATIENCE_S).simulation(
            f"faults-{self.workload.seed}",
            storm,
            self.workload.initial(),
            retention=self.workload.retention,
            progress=False,
        )
        self._handles: dict[str | None, Simulation] = {}
        self._stopping = threading.Event()
        self._pool = ThreadPoolExecutor(SENDERS + READERS + 2)
        self._probes = itertools.count()
        #: The newest commit that anyone has seen, and the ids that have been acknowledged.
        self._newest = 0
        self._acknowledged: list[str] = []

    def start(self) -> None:
        roles = [self._send] * SENDERS + [self._read] * READERS + [self._run, self._watch]
        self._roles = [
            self._pool.submit(role, Random(f"{self.workload.seed}/{index}"), index)
            for index, role in enumerate(roles)
        ]

    def stop(self) -> None:
        self._stopping.set()
        for role in self._roles:
            role.result()

    def progress(self) -> Call:
        """Demands a new batch, three commits that include it, and a read of the last of them."""
        with self.recorder.call("progress") as call:
            sent = self.observe(f"probe-{next(self._probes)}", None, self.patient)
            until = _required(sent).answer["first_iteration"] + 2
            _required(self.run(until, None, self.patient))
            self.patient.wait(until, timeout_s=PATIENCE_S)
            _required(self.read(None, None, self.patient))
        return call

    def finish(self) -> None:
        """Stops the load. Then records the cluster's own account, and reads back what it keeps."""
        self.stop()
        self.progress()
        with self.recorder.call("audit") as call:
            self.patient.wait(self.patient.status()["until"], timeout_s=PATIENCE_S)
            history = self.patient.history(start=0)
            call.answer["commits"] = [
                [commit.iteration, commit.digest, commit.statistics] for commit in history.commits
            ]
            call.answer["batches"] = [dataclasses.asdict(ack) for ack in history.batches]
            newest = history.commits[-1].iteration
            oldest = max(newest - self.workload.retention, 0)
            for iteration in {oldest, (oldest + newest) // 2, newest}:
                _required(self.read(iteration, None, self.patient))

    def observe(self, id: str, node: str | None, sim: Simulation | None = None) -> Call:
        with self.recorder.call("observe", node, id=id) as call:
            ack = (sim or self._at(node)).observe(self.workload.batch(id), id=id)
            call.answer = dataclasses.asdict(ack)
            self._acknowledged.append(id)
        return call

    def run(self, until: int, node: str | None, sim: Simulation | None = None) -> Call:
        with self.recorder.call("run", node, until=until) as call:
            (sim or self._at(node)).run(until, wait=False)
        return call

    def status(self, node: str | None) -> Call:
        with self.recorder.call("status", node) as call:
            status = self._at(node).status()
            call.answer = {"iteration": status["committed"]}
            call.answer |= {name: status[name] for name in ("digest", "until", "failure")}
            self._newest = max(self._newest, status["committed"])
        return call

    def read(self, iteration: int | None, node: str | None, sim: Simulation | None = None) -> Call:
        """Reads a whole commit in eight windows, between which the simulation moves on."""
        with self.recorder.call("read", node, iteration=iteration) as call:
            state = (sim or self._at(node)).read(iteration)
            call.answer["iteration"] = state.attrs["stratus_iteration"]
            call.answer["digest"] = state.attrs["stratus_digest"]
            cut = 1 + call.number % (self.workload.shape[2] - 1)
            fields = {
                str(name): np.concatenate([field[..., :cut].values, field[..., cut:].values], -1)
                for name, field in state.data_vars.items()
            }
            call.answer["digest_of_cells"] = digest(fields)
        return call

    def _at(self, node: str | None) -> Simulation:
        if node not in self._handles:
            cluster = stratus.connect(
                node or self.urls,
                **self._login,
                timeout_s=ONE_NODE_TIMEOUT_S if node else FAILOVER_TIMEOUT_S,
                discover=False,
            )
            self._handles[node] = cluster.open(self.patient.name)
        return self._handles[node]

    def _any_node(self, random: Random) -> str | None:
        return random.choice(self.urls) if random.random() < 0.7 else None

    def _repeat(self, random: Random, mean_pause_s: float, act: Callable[[], object]) -> None:
        while not self._stopping.wait(random.uniform(0, 2 * mean_pause_s)):
            act()

    def _send(self, random: Random, index: int) -> None:
        ids, in_doubt = (f"{index}-{n}" for n in itertools.count()), []

        def act() -> None:
            node, choice = self._any_node(random), random.random()
            if choice < 0.15 and self._acknowledged:
                self.observe(random.choice(self._acknowledged), node)
            elif choice < 0.2 and self._acknowledged:
                id = random.choice(self._acknowledged)
                with self.recorder.call("forge", node, id=id):
                    self._at(node).observe(self.workload.batch(f"not {id}"), id=id)
            else:
                id = in_doubt.pop() if in_doubt else next(ids)
                # Some are never sent again, and must end up wholly in or wholly out.
                if not self.observe(id, node).ok and random.random() < 0.6:
                    in_doubt.append(id)

        self._repeat(random, 0.1, act)

    def _run(self, random: Random, _: int) -> None:
        def act() -> None:
            if self.status(None).ok:
                self.run(self._newest + random.randint(1, MOST_ITERATIONS_AHEAD), None)

        self._repeat(random, 0.05, act)

    def _watch(self, random: Random, _: int) -> None:
        self._repeat(random, 0.03, lambda: self.status(random.choice(self.urls)))

    def _read(self, random: Random, _: int) -> None:
        def act() -> None:
            past = max(self._newest - random.randint(0, self.workload.retention + 60), 0)
            self.read(past if random.random() < 0.25 else None, self._any_node(random))

        self._repeat(random, 0.15, act)


def _required(call: Call) -> Call:
    if not call.ok:
        raise stratus.Error(f"{call.kind} {call.asked} failed: {call.error}: {call.message}")
    return call
