"""The processor time of a cycle's member files, in and out, beside plain netCDF4. It checks them.

    OMP_NUM_THREADS=1 python -m bench.member_files --shape 30 96 96

Plain netCDF4 reads each variable and writes it back, and flushes nothing. A cycle assigns the
files, and writes the analysis into them. Each phase has the seconds of the nodes and the client.
"""

import argparse
import contextlib
import json
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import psutil

import stratus

FIELDS = stratus.TwinExperiment.fields


def scaling(members: int) -> stratus.Model:
    """A model that costs little, and changes every value."""
    model = stratus.Model(state=dict.fromkeys(FIELDS, ("f4", members)))

    @model.aggregate
    def scale(cell: Any, total: Any) -> None:
        cell.U, cell.V, cell.W, cell.T = 0.9 * cell.U, 0.9 * cell.V, 0.9 * cell.W, 0.9 * cell.T
        cell.QVAPOR, cell.QRAIN = 0.9 * cell.QVAPOR, 0.9 * cell.QRAIN
        cell.QSNOW, cell.QGRAUP = 0.9 * cell.QSNOW, 0.9 * cell.QGRAUP

    return model


def cycles(folder: Path, given: argparse.Namespace) -> dict[str, Any]:
    paths = stratus.TwinExperiment(folder, given.members, tuple(given.shape)).paths
    files, found = stratus.MemberFiles(paths), dict[str, list[list[float]]]()
    with stratus.LocalCluster(nodes=given.nodes, threads=1) as cluster:
        nodes = [psutil.Process(node.pid) for node in cluster.nodes]

        @contextlib.contextmanager
        def timed(phase: str) -> Iterator[None]:
            def clocks() -> np.ndarray:
                return np.array([sum(sum(it.cpu_times()[:4]) for it in nodes), time.process_time()])

            before = clocks()
            yield
            found.setdefault(phase, []).append((clocks() - before).round(2).tolist())

        sim = cluster.simulation("members", scaling(given.members), files, retention=0)
        for cycle in range(1, given.cycles + 1):
            with timed("plain_s"):
                for path in paths:
                    with netCDF4.Dataset(path, "r+") as file:
                        for name in FIELDS:
                            file[name][:] = file[name][:]
            with timed("in_s"):
                sim.assign(files, f"cycle-{cycle}")
            state = sim.run(until=cycle)
            with timed("out_s"):
                files.write(state)
        with netCDF4.Dataset(paths[-1]) as file:
            is_right = np.array_equal(file["QVAPOR"][0], state.QVAPOR[..., -1])
    plain_s, in_s, out_s = (np.sum(found[it], axis=1) for it in ("plain_s", "in_s", "out_s"))
    ratio = round(float(np.median((in_s + out_s) / plain_s)), 1)
    return found | {"over_plain": ratio, "correct": bool(is_right)}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--shape", type=int, nargs=3, default=(30, 96, 96))
    parser.add_argument("--members", type=int, default=40)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--cycles", type=int, default=3)
    with tempfile.TemporaryDirectory() as temporary:
        print(json.dumps(cycles(Path(temporary), parser.parse_args())))
