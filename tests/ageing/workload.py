"""The workload that ages a cluster: a forecast, its forks, and nodes that join and leave."""

import asyncio
import hashlib
import re
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa

import stratus
from stratus.local import LocalNode

CYCLE_ITERATIONS = 50
CYCLE_BATCHES = 1000
SENDERS = 128
#: Nodes that are wiped and join again. They share a machine, so they never hold two copies.
PASSING_NODES = 6

counter = stratus.Model(
    state={"count": "i8"},
    observation={"weight": "f4"},
    transition={"count": stratus.Sum(quantum=1)},
    lifetime=CYCLE_ITERATIONS,
)


@counter.trigger
def _(obs, state, emit):
    emit(0, count=obs.weight)


@counter.aggregate
def _(cell, total):
    cell.count += int(total.count)


BATCH = pa.table({"x": [0.0], "weight": [1.0]})


def batch_id(number: int) -> str:
    """A batch's id. Ids are scattered, because that makes lookups most costly."""
    return hashlib.md5(str(number).encode()).hexdigest()


class Forecast:
    def __init__(self, cluster: stratus.LocalCluster) -> None:
        self.cluster, self.nodes = cluster, list(cluster.nodes)
        self.simulation = cluster.simulation("forecast", counter, {"count": np.zeros(8, "i8")})
        self.cycles = self.forks = self.departures = 0
        self._live_forks: list[stratus.Simulation] = []
        self.passing = [cluster.add_node("passing") for _ in range(PASSING_NODES)]
        self._drain()

    def age(self) -> dict[str, int]:
        return {
            "batches": self.cycles * CYCLE_BATCHES,
            "iterations": self.simulation.committed,
            "forks": self.forks,
            "departures": self.departures,
        }

    def run(self, iterations: int) -> float:
        """Runs `iterations` more iterations, and returns the time that they took."""
        until, began = self.simulation.committed + iterations, time.monotonic()
        self.simulation.run(until, progress=False)
        return time.monotonic() - began

    def await_repair(self) -> None:
        while self.cluster.status()["lacking_copies"] != 0:
            time.sleep(0.1)

    def cycle(self) -> None:
        """Sends a cycle's batches, and a few old ones again, and runs its iterations."""
        first = self.cycles * CYCLE_BATCHES
        resent = np.random.default_rng(first).integers(first + 1, size=10)
        asyncio.run(self._send([*range(first, first + CYCLE_BATCHES), *map(int, resent)]))
        self.cycles += 1
        self.run(CYCLE_ITERATIONS)

    def fork(self) -> None:
        """Forks the forecast, resends the oldest batch to the fork, runs it once and leaves it."""
        fork = self.simulation.fork(f"experiment-{self.forks}")
        self.forks += 1
        self._live_forks.append(fork)
        assert fork.observe(BATCH, id=batch_id(0)).first_iteration == 1
        fork.run(fork.committed + 1, progress=False)

    def delete_forks(self, keep: int) -> None:
        while len(self._live_forks) > keep:
            self._live_forks.pop(0).delete()

    def replace_nodes(self, count: int) -> None:
        """Adds and removes at least `count` members."""
        each = -(-count // PASSING_NODES)

        def replace(node: LocalNode) -> None:
            for _ in range(each):
                node.wipe()
                node.spawn(found=False)
                node.wait()

        with ThreadPoolExecutor(PASSING_NODES) as pool:
            list(pool.map(replace, self.passing))
        self._drain()
        self.departures += each * PASSING_NODES

    def _drain(self) -> None:
        with ThreadPoolExecutor(PASSING_NODES) as pool:
            list(pool.map(lambda node: node.stop(drain=True), self.passing))

    def check(self) -> None:
        """Checks that every batch is listed, and counted once in each of its iterations."""
        batches = self.cycles * CYCLE_BATCHES
        assert self.simulation.read()["count"][0] == batches * CYCLE_ITERATIONS
        assert [ack.sequence for ack in self.simulation.batches(batches - 1)] == [batches - 1]
        oldest = self.simulation.history(stop=2)
        assert {*oldest.commits[1].inputs} == {*map(batch_id, range(CYCLE_BATCHES))}

    async def _send(self, numbers: Iterable[int]) -> None:
        """Sends batches over raw HTTP, because the Python client would take hours."""
        sink = pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, BATCH.schema) as writer:
            writer.write_table(BATCH)
        body, waiting = sink.getvalue().to_pybytes(), iter(numbers)
        trust = self.cluster.storage_options["ssl"]
        login = self.cluster.storage_options["headers"]["Authorization"]
        headers = f"Host: stratus\r\nAuthorization: {login}\r\nContent-Length: {len(body)}\r\n\r\n"

        async def sender(port: int) -> None:
            reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=trust)
            for number in waiting:
                line = f"POST /v1/simulations/forecast/batches/{batch_id(number)} HTTP/1.1\r\n"
                status = 503
                while status in (429, 503):
                    writer.write((line + headers).encode() + body)
                    head = (await reader.readuntil(b"\r\n\r\n")).decode()
                    length = re.findall(r"content-length: (\d+)", head)[0]
                    status, answer = int(head.split()[1]), await reader.readexactly(int(length))
                assert status == 200, answer
            writer.close()

        ports = [node.http_port for node in self.nodes[:2]]
        await asyncio.gather(*(sender(ports[n % 2]) for n in range(SENDERS)))
