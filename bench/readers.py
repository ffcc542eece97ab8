"""Simulated forecasters, who each read one window of the newest commit every second.

A read starts on time even if the one before it is still waiting, and is timed from when it was
due. Otherwise a stall would hide all but one of the reads that it delays.
"""

import itertools
import math
import multiprocessing
import random
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection

import stratus
from stratus.client.windows import Fetched
from stratus.synthetic import FIELDS

_SIDE = 64
_TIMEOUT_S = 30


class Readers:
    """This machine's readers, in a process of their own."""

    def __init__(self, sim: stratus.Simulation, count: int) -> None:
        self._pipe: Connection | None = None
        if count:
            context = multiprocessing.get_context("spawn")
            self._pipe, theirs = context.Pipe()
            context.Process(target=_read, args=(theirs, sim, count), daemon=True).start()
            theirs.close()
            self._pipe.recv()

    def stop(self, clocks: Sequence[tuple[float, float]]) -> list[tuple[float, str | None]]:
        """The seconds and the error of each read that failed or was due during a timed cycle."""
        if self._pipe is None:
            return []
        self._pipe.send(None)
        return [
            (taken_s, error)
            for due, taken_s, error in self._pipe.recv()
            if error or any(start <= due <= end for start, end in clocks)
        ]


def composite_s(sim: stratus.Simulation, iteration: int) -> float:
    """The seconds that the composite of the whole grid takes to arrive."""
    start = time.monotonic()
    sim.derive(iteration, composite=stratus.products.composite())
    return time.monotonic() - start


def _read(pipe: Connection, sim: stratus.Simulation, count: int) -> None:
    reads = []

    def timed(due: float) -> None:
        error = None
        try:
            _read_window(sim)
        except Exception as failure:
            error = repr(failure)
        reads.append((due, time.monotonic() - due, error))

    pipe.send("ready")
    start = time.monotonic() + random.random() / count
    with ThreadPoolExecutor(count * _TIMEOUT_S) as pool:
        for number in itertools.count():
            due = start + number / count
            if pipe.poll(max(due - time.monotonic(), 0)):
                break
            pool.submit(timed, due)
    pipe.send(reads)


def _read_window(sim: stratus.Simulation) -> None:
    """Sends the requests of `sim.window(field, ...)` directly. xarray would take the nodes' CPU."""
    sides = [sim.shape[0], *(min(_SIDE, cells) for cells in sim.shape[1:])]
    low = [random.randint(0, cells - side) for cells, side in zip(sim.shape, sides, strict=True)]
    box = tuple(slice(start, start + side) for start, side in zip(low, sides, strict=True))
    size_bytes, start = 4 * math.prod(sides), time.monotonic()

    selection = f"field={random.choice(FIELDS)}"
    body = Fetched(sim._transport, sim._path, box, selection, size_bytes).body
    if len(body) != size_bytes:
        raise ValueError(f"{box} gave {len(body)} bytes, not {size_bytes}")
    if time.monotonic() - start > _TIMEOUT_S:
        raise TimeoutError(f"a read took over {_TIMEOUT_S} s")
