"""Clients that send batches and run a simulation, and record all that is confirmed to them."""

import contextlib
import itertools
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import stratus

SHAPE = (192, 256)
SENDERS = 3

model = stratus.Model(
    state={"t": "f8"},
    observation={"t": "f8"},
    transition={"push": stratus.Sum()},
    reach=1,
    neighbours=1,
    lifetime=30,
    cross_check=False,
)


@model.trigger
def trigger(obs, state, emit):
    emit(int(obs.y), int(obs.x), push=obs.t)


@model.aggregate
def aggregate(cell, total, state):
    j, i = int(cell.y), int(cell.x)
    around = state[j - 1, i].t + state[j + 1, i].t + state[j, i - 1].t + state[j, i + 1].t
    cell.t = 0.9 * cell.t + 0.025 * around + total.push


def initial_state() -> dict[str, np.ndarray]:
    return {"t": np.random.default_rng(1).random(SHAPE)}


def batch(id: str) -> dict[str, np.ndarray]:
    """A batch whose rows derive from its id, so it can be checked even if its reply is lost."""
    random = np.random.default_rng(list(id.encode()))
    y, x, t = random.random((3, random.choice([1, 50, 3000])))
    return {"y": y * (SHAPE[0] - 1), "x": x * (SHAPE[1] - 1), "t": t}


class Clients:
    def __init__(self) -> None:
        self.acks: dict[str, stratus.Ack] = {}
        self.digests: dict[int, str] = {}
        self._numbers = itertools.count()

    @contextlib.contextmanager
    def running(self, sim: stratus.Simulation) -> Iterator[None]:
        stop = threading.Event()

        def repeat(action: Callable[[stratus.Simulation], None]) -> None:
            while not stop.wait(0.005):
                with contextlib.suppress(stratus.UnavailableError):
                    action(sim)

        actions = [self.run, *[self.send] * SENDERS]
        with ThreadPoolExecutor(len(actions)) as pool:
            clients = [pool.submit(repeat, action) for action in actions]
            try:
                yield
            finally:
                stop.set()
        for client in clients:
            client.result()

    def send(self, sim: stratus.Simulation) -> None:
        id = f"batch-{next(self._numbers)}"
        self.acks[id] = sim.observe(batch(id), id=id)

    def run(self, sim: stratus.Simulation) -> None:
        status = sim.status()
        committed, digest = status["committed"], status["digest"]
        assert self.digests.setdefault(committed, digest) == digest, f"commit {committed} changed"
        if status["until"] < committed + 10:
            sim.run(committed + 20, wait=False)
