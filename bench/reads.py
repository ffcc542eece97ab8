"""The nodes' processor time for one small read, and what such reads take from a run.

python -m bench.reads --nodes 8 --per-second 40

Readers take random windows of the newest commit, first of an idle simulation and then while it
runs. `window` sends the requests of `sim.window`, and `read` those of `sim.read()[field][...]`.
"""

import argparse
import itertools
import json
import math
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import psutil

import stratus
from bench import job
from stratus.client.lease import Lease
from stratus.client.windows import Fetched
from stratus.synthetic import FIELDS


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--shares", type=int, default=2)
    parser.add_argument("--window", type=int, nargs=3, default=[100, 64, 64], metavar="CELLS")
    parser.add_argument("--per-second", type=float, default=40)
    parser.add_argument("--seconds", type=float, default=5, help="of reads of the idle simulation")
    parser.add_argument("--iterations", type=int, default=50, help="beside each kind of read")
    parser.add_argument("--kinds", nargs="+", default=["window", "read"])
    args = parser.parse_args()
    storm, result = job.workload(args.shares, random.getrandbits(30)), vars(args).copy()
    with stratus.LocalCluster(args.nodes) as cluster:
        processes = [psutil.Process(node.pid) for node in cluster.nodes]
        model = stratus.models.storm
        sim = cluster.simulation("storm", model, storm.initial, shape=storm.shape, priority=1)
        sim.run(until=1, progress=False)

        def run() -> None:
            sim.run(until=(sim.committed or 0) + args.iterations, progress=False)

        loads = {"idle": partial(time.sleep, args.seconds), "running": run}
        for name, load in loads.items():
            if name == "running" and not args.iterations:
                continue
            load()
            alone = result[name] = _beside(load, None, 0, processes)
            for kind in args.kinds:
                read = partial(_read, sim, kind, args.window)
                found = result[f"{name}, {kind}"] = _beside(load, read, args.per_second, processes)
                found["cpu_ms_per_read"] = round(
                    1e3 * (found["cpu_s"] - alone["cpu_s"]) / found["reads"], 2
                )
    print(json.dumps(result))


def _read(sim: stratus.Simulation, kind: str, sides: list[int]) -> None:
    low = [random.randint(0, cells - side) for cells, side in zip(sim.shape, sides, strict=True)]
    box = tuple(slice(start, start + side) for start, side in zip(low, sides, strict=True))
    wanted = box, f"field={random.choice(FIELDS)}", 4 * math.prod(sides)
    if kind == "window":
        Fetched(sim._transport, sim._path, *wanted)
    else:
        Lease(sim._transport, sim._path, "newest").cells(*wanted)


def _beside(
    load: Callable[[], None],
    read: Callable[[], None] | None,
    per_second: float,
    processes: list[psutil.Process],
) -> dict[str, float]:
    """Times `load`, while reads start at a steady rate. Each is timed from when it was due."""
    has_ended, waits = threading.Event(), []

    def timed(read: Callable[[], None], due: float) -> float:
        read()
        return time.monotonic() - due

    def start_reads(read: Callable[[], None]) -> None:
        for due in itertools.count(time.monotonic(), 1 / per_second):
            if has_ended.wait(max(due - time.monotonic(), 0)):
                return
            waits.append(pool.submit(timed, read, due))

    cpu_s, start = -_cpu_s(processes), time.monotonic()
    with ThreadPoolExecutor(64) as pool:
        starter = pool.submit(start_reads, read) if read else None
        load()
        has_ended.set()
        wall_s = time.monotonic() - start
        if starter:
            starter.result()
    found = {"wall_s": round(wall_s, 2), "cpu_s": round(cpu_s + _cpu_s(processes), 2)}
    if waits:
        typical, slow = np.quantile([it.result() for it in waits], [0.5, 0.99]) * 1e3
        found |= {"reads": len(waits), "typical_ms": round(typical, 1), "slow_ms": round(slow, 1)}
    return found


def _cpu_s(processes: list[psutil.Process]) -> float:
    return sum(sum(process.cpu_times()[:2]) for process in processes)


if __name__ == "__main__":
    main()
