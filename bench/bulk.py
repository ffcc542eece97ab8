"""How fast clients load, assign, read and export a whole state. Every value is compared.

Run `python -m bench.bulk --gb 4 --nodes 4`. With `--clients N`, that many processes share each
transfer but the export.
"""

import argparse
import json
import math
import multiprocessing
import shutil
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import psutil
import xarray as xr

import stratus
from stratus.synthetic import FIELDS, SyntheticStorm

LEVELS, CELL_BYTES = 100, 16
State = dict[str, np.ndarray]
Part = tuple[int, int] | None


def made(gb: float, seed: int) -> State:
    side = round(math.sqrt(gb * 1e9 / CELL_BYTES / LEVELS / 1.5))
    storm = SyntheticStorm((LEVELS, side, side * 3 // 2), 0, seed)
    state = {name: np.empty(storm.shape, "f4") for name in FIELDS}

    def fill(z: int) -> None:
        for name, values in storm.initial(slice(z, z + 1), slice(None), slice(None)).items():
            state[name][z] = values

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(fill, range(LEVELS)))
    return state


def _status_bytes(key: str) -> int:
    status = Path("/proc/self/status").read_text().split()
    return 1024 * int(status[status.index(key) + 1])


class Timer:
    """Runs a transfer in new client processes, and prints what it took."""

    def __init__(self, cluster: stratus.LocalCluster, state: State) -> None:
        self._nodes, self._state = [psutil.Process(node.pid) for node in cluster.nodes], state

    def _nodes_usage(self) -> np.ndarray:
        """The nodes' processor seconds, and the bytes that they have written to disk."""
        used = [(sum(it.cpu_times()[:2]), it.io_counters().write_bytes) for it in self._nodes]
        return np.sum(used, axis=0)

    def time(self, what: str, clients: int, work: Callable[[Part], Any]) -> None:
        """`work` may return some rows of the state, as `(slice, Dataset)`, to be compared."""
        context = multiprocessing.get_context("fork")
        barrier, results = context.Barrier(clients + 1, timeout=600), context.SimpleQueue()

        def client(index: int) -> None:
            Path("/proc/self/clear_refs").write_text("5")
            resident = _status_bytes("VmRSS:")
            barrier.wait()
            try:
                found = work((index, clients) if clients > 1 else None)
            finally:
                barrier.wait()
            used = time.process_time(), _status_bytes("VmHWM:") - resident
            rows, values = found if isinstance(found, tuple) else (None, xr.Dataset())
            results.put((used[0], used[1] - values.nbytes))
            assert all(
                np.array_equal(it, self._state[name][:, rows]) for name, it in values.items()
            )

        processes = [context.Process(target=client, args=(index,)) for index in range(clients)]
        for process in processes:
            process.start()
        barrier.wait()
        start, before = time.monotonic(), self._nodes_usage()
        barrier.wait()
        took_s, (nodes_s, written) = time.monotonic() - start, self._nodes_usage() - before
        for process in processes:
            process.join()
            assert process.exitcode == 0, f"{what} failed"
        times, peaks = zip(*(results.get() for _ in processes), strict=True)
        gb = sum(values.nbytes for values in self._state.values()) / 1e9
        figures = {"s": took_s, "gb_per_s": gb / took_s, "clients_s": sum(times)}
        figures |= {
            "nodes_s": nodes_s,
            "nodes_disk_gb": written / 1e9,
            "client_mb": max(peaks) / 1e6,
        }
        print(json.dumps({"what": what} | {k: round(v, 2) for k, v in figures.items()}), flush=True)


def one_round(cluster: stratus.LocalCluster, state: State, clients: int, export: Path) -> None:
    timer, model = Timer(cluster, state), stratus.models.storm

    def read(part: Part) -> tuple[slice, xr.Dataset]:
        (index, count), length = part or (0, 1), sim.shape[1]
        rows = slice(index * length // count, (index + 1) * length // count)
        return rows, sim.read().isel(y=rows).load()

    def load(part: Part) -> None:
        cluster.simulation("bulk", model, state, priority=1, part=part, progress=False).wait(0)

    timer.time("load", clients, load)
    sim = cluster.open("bulk")
    # With no observations an iteration changes no cell, and leaves the state in memory.
    sim.run(1, progress=False)
    timer.time("read", clients, read)
    timer.time("export", 1, lambda _: sim.export(export, progress=False))
    with xr.open_zarr(export) as exported:
        assert all(np.array_equal(exported[name], state[name]) for name in FIELDS)
    shutil.rmtree(export)
    if hasattr(sim, "assign"):
        state.update(zip(FIELDS, [state[name] for name in reversed(FIELDS)], strict=True))
        timer.time("assign", clients, lambda it: [sim.assign(state, "a", part=it, progress=False)])
        timer.time("apply", 1, lambda _: sim.run(2, progress=False))
        timer.time("read", clients, read)
    sim.delete()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gb", type=float, default=1.0)
    for name, default in ("nodes", 4), ("clients", 1), ("rounds", 1):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--dir", type=Path, help="where the nodes and the export write")
    args = parser.parse_args()
    seed = int(np.random.default_rng().integers(1 << 30))
    state = made(args.gb, seed)
    with (
        tempfile.TemporaryDirectory(dir=args.dir) as folder,
        stratus.LocalCluster(args.nodes, Path(folder, "cluster")) as cluster,
    ):
        # This compiles the model, and imports what an export needs.
        corner = {name: values[:8, :8, :8] for name, values in state.items()}
        cluster.simulation("warm", stratus.models.storm, corner).export(Path(folder, "warm.zarr"))
        for _ in range(args.rounds):
            one_round(cluster, state, args.clients, Path(folder, "state.zarr"))
    print(json.dumps({"seed": seed, "correct": True}))


if __name__ == "__main__":
    main()
