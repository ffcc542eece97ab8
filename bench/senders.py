"""The clients that send a cycle's observations. Each is a process with its own batches."""

import math
import multiprocessing
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from typing import NamedTuple

import pyarrow as pa

from bench.ranks import Ranks
from stratus import Simulation
from stratus.synthetic import SyntheticStorm

_MIN_CLIENTS = 4
# This makes 16 clients at full size.
_MAX_ROWS_A_CLIENT = 18_750_000
_SMALL_ROWS = 100
# Batches in flight for each client: the default of `Simulation.ingest`.
_IN_FLIGHT = 16
# Small batches come from 40 senders, in enough processes that Python is not the bottleneck.
_SMALL_PROCESSES = 10
_SMALL_IN_FLIGHT = 4


class TimedAck(NamedTuple):
    first_iteration: int
    #: Both times are in seconds since the cycle began.
    sent_s: float
    acknowledged_s: float
    client: int


class Senders:
    """This machine's clients. They generate their batches, and then wait for `go`."""

    def __init__(
        self, sim: Simulation, storm: SyntheticStorm, cycle: int, ranks: Ranks, small: bool
    ) -> None:
        count = max(_MIN_CLIENTS, math.ceil(storm.observations / _MAX_ROWS_A_CLIENT))
        count = _SMALL_PROCESSES if small else count
        #: The ranks that run at least one client.
        self.sending_ranks = ranks.doers(count)
        context = multiprocessing.get_context("spawn")
        self._pipes: list[Connection] = []
        for client in ranks.share(count):
            ours, theirs = context.Pipe()
            work = (theirs, sim, storm, cycle, (client, count), small)
            context.Process(target=_send, args=work, daemon=True).start()
            theirs.close()
            self._pipes.append(ours)
        self._hear()

    def go(self) -> None:
        for pipe in self._pipes:
            pipe.send(None)

    def wait_half(self) -> None:
        self._hear()

    def acks(self) -> list[TimedAck]:
        """Waits for every acknowledgment, and returns them. Call `wait_half` first."""
        return [ack for theirs in self._hear() for ack in theirs]

    def _hear(self) -> list:
        return [pipe.recv() for pipe in self._pipes]


def _tables(storm: SyntheticStorm, cycle: int, part: tuple[int, int], small: bool) -> dict:
    client, count = part
    tables = {}
    for index in range(storm.batches) if small else range(client, storm.batches, count):
        whole = pa.table(storm.batch(cycle, index))
        if not small:
            tables[f"{cycle}-{index}"] = whole
            continue
        for row in range(client * _SMALL_ROWS, len(whole), count * _SMALL_ROWS):
            tables[f"{cycle}-{index}-{row}"] = whole.slice(row, _SMALL_ROWS)
    return tables


def _send(pipe, sim, storm, cycle, part, small) -> None:
    tables = _tables(storm, cycle, part, small)
    sim.status()
    pipe.send("ready")
    pipe.recv()
    start = time.monotonic()

    def observe(id: str) -> TimedAck:
        sent_s = time.monotonic() - start
        ack = sim.observe(tables[id], id=id)
        return TimedAck(ack.first_iteration, sent_s, time.monotonic() - start, part[0])

    with ThreadPoolExecutor(_SMALL_IN_FLIGHT if small else _IN_FLIGHT) as pool:
        answers = pool.map(observe, tables)
        acks = [next(answers) for _ in range(len(tables) // 2)]
        pipe.send("half")
        pipe.send([*acks, *answers])
