"""Simulated scientists who run small experiments beside the forecast, each with their own token.

A user repeatedly creates a `tiny` storm, sends its batches, runs it, reads it, deletes it and
pauses. The data is generated once and the results are checked afterwards, so that these clients use
little CPU. A few users instead repeat one case of `misuse` each.
"""

import multiprocessing
import random
import threading
import time
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from typing import NamedTuple

import pyarrow as pa

import stratus
from bench import check, job, misuse
from bench.job import Box
from stratus.client.credential import Credential
from stratus.client.transport import Transport

MEAN_THINK_S = 1.0
#: How long a careless user holds a resource before releasing it.
HOLD_S = 15.0
# With more users in a process, they would wait for the GIL.
_USERS_A_PROCESS = 5
_ALL = slice(None)


class Experiment(NamedTuple):
    seed: int
    taken_s: float
    #: Whether the experiment ended during a timed cycle of the forecast.
    timed: bool
    digest: str | None
    error: str | None
    #: For a careless user, the name of the case in `misuse`. Such an experiment has no digest.
    case: str | None = None


class Users:
    """This machine's users. The constructor returns once each has done a first experiment."""

    def __init__(self, cluster: stratus.Cluster, numbers: Sequence[int], first_seed: int) -> None:
        context = multiprocessing.get_context("spawn")
        self._pipes: list[Connection] = []
        for first in range(0, len(numbers), _USERS_A_PROCESS):
            group = numbers[first : first + _USERS_A_PROCESS]
            logins = {number: _login(cluster, f"user-{first_seed + number}") for number in group}
            ours, theirs = context.Pipe()
            context.Process(target=_work, args=(theirs, logins, first_seed), daemon=True).start()
            theirs.close()
            self._pipes.append(ours)
        for pipe in self._pipes:
            pipe.recv()

    def stop(self, clocks: Sequence[tuple[float, float]]) -> list[Experiment]:
        """Waits for the running experiments to finish, and returns all the experiments."""
        for pipe in self._pipes:
            pipe.send(clocks)
        return [experiment for pipe in self._pipes for experiment in pipe.recv()]


def are_right(experiments: Sequence[Experiment]) -> bool:
    if any(each.error for each in experiments):
        return False
    experiments = [each for each in experiments if not each.case]
    seeds = {experiment.seed for experiment in experiments}
    with ThreadPoolExecutor(min(job.cores(), 4)) as pool:
        right = dict(zip(seeds, pool.map(_reference_digest, seeds), strict=True))
    return bool(seeds) and all(each.digest == right[each.seed] for each in experiments)


def _reference_digest(seed: int) -> str:
    storm = job.workload(job.TINY, seed)
    initial = storm.initial(_ALL, _ALL, _ALL)
    batches = [(1, storm.batch(0, index)) for index in range(storm.batches)]
    right = stratus.reference(
        stratus.models.storm, initial, batches, job.ITERATIONS, progress=False
    )
    return job.digest(check.read(right, Box.whole(storm.shape)))


def _login(cluster: stratus.Cluster, name: str) -> stratus.Cluster:
    secret = cluster.create_token(name, "write")
    own = cluster._transport
    return stratus.Cluster(Transport(own.endpoints.urls, Credential.of(secret), own.trust))


class _User:
    def __init__(self, cluster: stratus.Cluster, number: int, seed: int) -> None:
        self._cluster, self._seed = cluster, seed
        self._misuse = misuse.CASES[number] if number < len(misuse.CASES) else None
        storm = job.workload(job.TINY, seed)
        self._initial, self._box = storm.initial(_ALL, _ALL, _ALL), Box.whole(storm.shape)
        self._batches = [pa.table(storm.batch(0, index)) for index in range(storm.batches)]
        self._ended: list[tuple[float, Experiment]] = []
        self.has_begun = threading.Event()

    def work(self, stopped: threading.Event) -> None:
        def hold() -> None:
            self.has_begun.set()
            stopped.wait(HOLD_S)

        case = self._misuse.__name__ if self._misuse else None
        while not stopped.wait(random.uniform(0, 2 * MEAN_THINK_S)):
            start, digest, error = time.monotonic(), None, None
            name = f"trial-{self._seed}-{len(self._ended)}"
            try:
                if self._misuse:
                    self._misuse(self._cluster, name, hold)
                else:
                    digest = self._experiment(name)
            except Exception as failure:
                error = repr(failure)
            end = time.monotonic()
            experiment = Experiment(self._seed, end - start, False, digest, error, case)
            self._ended.append((end, experiment))
            self.has_begun.set()

    def experiments(self, clocks: Sequence[tuple[float, float]]) -> list[Experiment]:
        return [
            experiment._replace(timed=any(start <= ended <= end for start, end in clocks))
            for ended, experiment in self._ended
        ]

    def _experiment(self, name: str) -> str:
        sim = self._cluster.simulation(name, stratus.models.storm, self._initial, progress=False)
        for index, batch in enumerate(self._batches):
            sim.observe(batch, id=str(index))
        sim.run(job.ITERATIONS, progress=False)
        digest = job.digest(check.read(sim.read(job.ITERATIONS), self._box))
        sim.delete()
        return digest


def _work(pipe: Connection, logins: Mapping[int, stratus.Cluster], first_seed: int) -> None:
    users = [_User(cluster, number, first_seed + number) for number, cluster in logins.items()]
    stopped = threading.Event()
    with ThreadPoolExecutor(len(users)) as pool:
        try:
            for user in users:
                pool.submit(user.work, stopped)
            for user in users:
                user.has_begun.wait()
            pipe.send("ready")
            clocks = pipe.recv()
        finally:
            stopped.set()
    pipe.send([experiment for user in users for experiment in user.experiments(clocks)])
