"""The job's fixed sizes, and the boxes and digests that describe its results."""

import hashlib
import math
import os
import sys
import time
from collections.abc import Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np

from stratus.synthetic import FIELDS, SyntheticStorm

ITERATIONS = 50
EMIT_REACH = 2
# The cells by which a dependency cone widens in each iteration. An observation reads one cell
# beyond its nearest cell, and emits `EMIT_REACH` cells from it.
WIDENING = EMIT_REACH + 1
CELL_BYTES = 16
OBSERVATION_BYTES = 32
# The bytes for each observation that a MapReduce shuffle would move: 125 transitions, each as large
# as the observation.
NAIVE_SHUFFLE_BYTES = 125 * OBSERVATION_BYTES

#: A share is one four-hundredth of the full job. The tiny size counts as none.
TINY, STAND_IN, FULL = 0, 4, 400


class Box(NamedTuple):
    """A half-open range of columns, at all heights."""

    y0: int
    y1: int
    x0: int
    x1: int

    @classmethod
    def whole(cls, shape: tuple[int, int, int]) -> "Box":
        return cls(0, shape[1], 0, shape[2])

    @property
    def slices(self) -> tuple[slice, slice]:
        return slice(self.y0, self.y1), slice(self.x0, self.x1)

    def grown(self, by: int, shape: tuple[int, int, int]) -> "Box":
        y0, y1, x0, x1 = self
        return Box(max(y0 - by, 0), min(y1 + by, shape[1]), max(x0 - by, 0), min(x1 + by, shape[2]))

    def cone(self, iterations: int, shape: tuple[int, int, int]) -> "Box":
        """The columns that this box depends on, plus those that the outer observations emit to."""
        return self.grown(WIDENING * (iterations - 1) + 2 * EMIT_REACH, shape)

    def within(self, outer: "Box") -> tuple[slice, slice]:
        """Where this box lies in an array that covers `outer`."""
        y0, y1, x0, x1 = self
        return slice(y0 - outer.y0, y1 - outer.y0), slice(x0 - outer.x0, x1 - outer.x0)


def sizes(nodes: int) -> dict[str, int]:
    """The shares of each named size."""
    return {
        "tiny": TINY,
        "stand-in": STAND_IN,
        "real-load": nodes,
        "tenfold": 10 * nodes,
        "full": FULL,
    }


def workload(shares: int, seed: int, *, even: bool = False) -> SyntheticStorm:
    in_disc = 0.0 if even else 0.8
    if shares == TINY:
        return SyntheticStorm((12, 45, 70), 6_000, seed, in_disc, batch_rows=1_000)
    ny = round(180 * math.sqrt(shares))
    shape = (100, ny, round(180 * 280 * shares / ny))
    return SyntheticStorm(shape, 750_000 * shares, seed, in_disc)


def state_bytes(storm: SyntheticStorm) -> int:
    return math.prod(storm.shape) * CELL_BYTES


def say(news: str) -> None:
    """Logs to standard error. Standard output has only the result line."""
    print(time.strftime("%H:%M:%S"), news, file=sys.stderr, flush=True)


def cores() -> int:
    return len(os.sched_getaffinity(0))


def batches(storm: SyntheticStorm, cycle: int, indices: Iterable[int]) -> list[dict]:
    """Generates batches on several threads, which works because NumPy releases the GIL."""
    with ThreadPoolExecutor(min(cores(), 4)) as pool:
        return list(pool.map(lambda index: storm.batch(cycle, index), indices))


def digest(fields: Mapping[str, np.ndarray]) -> str:
    """SHA-256 of the four fields, one after another, each in (z, y, x) order."""
    hasher = hashlib.sha256()
    for name in FIELDS:
        hasher.update(np.ascontiguousarray(fields[name], "<f4"))
    return hasher.hexdigest()
