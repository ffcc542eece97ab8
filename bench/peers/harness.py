"""What every peer shares: its command line, inputs, clock and result line."""

import argparse
import json
import os
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from bench import job
from bench.peers.layout import to_columns, to_fields, to_rows


@dataclass(frozen=True)
class Cycle:
    """What a worker needs to know of the job."""

    grid: tuple[int, int, int]
    iterations: int
    # A block's box is not known until the clock runs, so it copies its start from this file.
    initial: Path
    durable: Path | None


def arguments(description, layout="balanced", blocks_per_worker=None):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--size", choices=job.SIZES, default="stand-in")
    parser.add_argument("--nodes", type=int, default=1, help="how many machines' real load")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--even", action="store_true", help="spread the observations evenly")
    parser.add_argument("--iterations", type=int, default=job.ITERATIONS)
    parser.add_argument("--durable", type=Path, metavar="DIR", help="flush two copies of the state")
    parser.add_argument("--layout", choices=("uniform", "balanced"), default=layout)
    if blocks_per_worker:
        parser.add_argument("--blocks-per-worker", type=int, default=blocks_per_worker)
    return parser.parse_args()


@contextmanager
def inputs(args) -> Iterator[tuple[Cycle, np.ndarray]]:
    """The first cycle, and its observations as rows."""
    storm = job.workload(args.size, args.nodes, args.seed, even=args.even)
    rows = np.concatenate([to_rows(b) for b in job.batches(storm, 0, range(storm.batches))])
    if args.durable:
        args.durable.mkdir(parents=True, exist_ok=True)
    with tempfile.NamedTemporaryFile(suffix=".npy") as file:
        np.save(file, to_columns(storm.initial(slice(None), slice(None), slice(None))))
        file.flush()
        # Left dirty, these pages would compete with the timed flushes.
        os.fsync(file.fileno())
        durable = args.durable and args.durable.resolve()
        yield Cycle(storm.shape, args.iterations, Path(file.name), durable), rows


class Clock:
    """Starts with the observations in one process's memory; stops at the last commit."""

    def __init__(self):
        self.marks = [time.perf_counter()]

    def partitioned(self):
        self.marks.append(time.perf_counter())

    def committed(self):
        self.marks.append(time.perf_counter())


def report(cycle, clock, boxes, pieces):
    """Prints the result line. pieces[n] is the state of boxes[n], shaped (y, x, z, field)."""
    nz, ny, nx = cycle.grid
    state = np.empty((ny, nx, nz, 4), np.float32)
    for (y0, y1, x0, x1), piece in zip(boxes, pieces, strict=True):
        state[y0:y1, x0:x1] = piece
    partition_s, *iterations_s = np.diff(clock.marks)
    result = {
        "cycle_s": round(clock.marks[-1] - clock.marks[0], 3),
        "partition_s": round(partition_s, 3),
        "slowest_iteration_s": round(max(iterations_s), 4),
        "blocks": len(boxes),
        "digest": job.digest(to_fields(state)),
    }
    print(json.dumps(result), flush=True)
