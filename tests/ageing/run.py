"""Ages a cluster in ten equal parts, and then restarts it with many more nodes."""

import json
import math
import time
from pathlib import Path
from typing import Any

import stratus

from . import herd, measure
from .workload import PASSING_NODES, Forecast

#: The length of a run at scale 1, which makes 2 million batches and 100,000 iterations.
CYCLES, FORKS, DEPARTURES = 2000, 1000, 5000
#: Nodes in the last restart, at scale 1.
HERD = 1000
NODES = 5
MAX_GROWTH = 1.2
#: Growth below these amounts is ignored. The bytes read at startup vary by less than this with the
#: records that happen to be live. The batch table grows by over a hundred times as much on each of
#: three nodes, so reading it would still show.
NOISE = {"bytes_read_before_joining": 1e6}


def age(folder: Path, scale: float, keep_forks: bool = False) -> dict[str, Any]:
    """Returns the costs after a tenth of the run and at its end, and those of a large restart.

    The early times come from a second cluster, which is aged by only a tenth. Unless `keep_forks`
    is set, the oldest forks are deleted, so that both clusters have the same number of forks.
    """
    with _cluster(folder) as old_cluster, _cluster(None) as young_cluster:
        old, young = Forecast(old_cluster), Forecast(young_cluster)
        memory = [_age_one_tenth(old, scale, keep_forks) for _ in range(10)]
        report: dict[str, Any] = {"age": old.age()}
        _age_one_tenth(young, scale, keep_forks)
        early, late = measure.times([young, old])
        for costs, forecast in [(early, young), (late, old)]:
            costs["bytes_read_before_joining"] = measure.bytes_read_before_joining(forecast)
        print(json.dumps({"early": early, "late": late}), flush=True)
        old.check()
    report["large_restart"] = herd.grow_and_restart(
        str(folder), max(round(HERD * scale), NODES + PASSING_NODES)
    )
    return report | {"early": memory[0] | early, "late": memory[-1] | late}


def violations(report: dict[str, Any]) -> list[str]:
    early, late = report["early"], report["late"]
    grown = [name for name in early if late[name] >= early[name] * MAX_GROWTH]
    grown = [name for name in grown if late[name] - early[name] >= NOISE.get(name, 0)]
    found = [f"{name} grew from {early[name]:.3g} to {late[name]:.3g}" for name in grown]
    if (peak := report["large_restart"]["largest_bytes"]) >= herd.MAX_LEADER_BYTES:
        found.append(f"a node took {peak / 1e6:.0f} MB in the large restart")
    return found


def _cluster(folder: Path | None) -> stratus.LocalCluster:
    return stratus.LocalCluster(NODES, folder, threads=1, memory="1GiB", disk="4GiB")


def _age_one_tenth(forecast: Forecast, scale: float, keep_forks: bool) -> dict[str, float]:
    cycles, forks, departures = (math.ceil(n * scale / 10) for n in (CYCLES, FORKS, DEPARTURES))
    began, samples = time.monotonic(), []
    forecast.replace_nodes(departures)
    for cycle in range(cycles):
        forecast.cycle()
        for _ in range(cycle * forks // cycles, (cycle + 1) * forks // cycles):
            forecast.fork()
        if not keep_forks:
            forecast.delete_forks(keep=forks)
        samples.append(measure.memory_mb(forecast.nodes))
    forecast.check()
    forecast.await_repair()
    memory = measure.mean_memory(samples[cycles // 2 :])
    print(json.dumps(forecast.age() | memory | {"took_s": time.monotonic() - began}), flush=True)
    return memory
