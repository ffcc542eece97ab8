"""Ages a cluster in ten equal parts, and then restarts it with many more nodes."""

import json
import math
import time
from pathlib import Path
from typing import Any

import stratus

from . import measure
from .forecast import Forecast

#: At scale 1. The cycles have 2 million batches and 100,000 iterations.
CYCLES, FORKS, DEPARTURES, RESTARTED_NODES = 2000, 1000, 5000, 1000
NODES = 5
MAX_GROWTH = 1.2
MAX_LEADER_MB = 200


def age(folder: Path, scale: float, restarted_nodes: int) -> dict[str, Any]:
    """Gives the costs after the first tenth and at the end, and those of the large restart."""
    cycles, forks, departures = (math.ceil(n * scale / 10) for n in (CYCLES, FORKS, DEPARTURES))
    with stratus.LocalCluster(NODES, folder, threads=1, memory="1GiB", disk="8GiB") as cluster:
        forecast, report, began = Forecast(cluster), {}, time.monotonic()
        for tenth in range(1, 11):
            forecast.replace_nodes(departures)
            for cycle in range(cycles):
                forecast.cycle()
                while forecast.forks < (tenth - 1) * forks + (cycle + 1) * forks / cycles:
                    forecast.fork()
            forecast.check()
            print(f"{time.monotonic() - began:.0f} s: {json.dumps(forecast.age())}", flush=True)
            if tenth in (1, 10):
                report["early" if tenth == 1 else "late"] = costs = measure.costs(forecast)
                print(json.dumps(costs), flush=True)
        report["age"] = forecast.age()
        report["large_restart"] = _large_restart(forecast, restarted_nodes)
        forecast.check()
    return report


def violations(report: dict[str, Any]) -> list[str]:
    early, late, leader_mb = report["early"], report["late"], report["large_restart"]["leader_mb"]
    grown = [name for name in early if late[name] >= early[name] * MAX_GROWTH]
    found = [f"{name} grew from {early[name]:.3g} to {late[name]:.3g}" for name in grown]
    return found + [f"the leader took {leader_mb:.0f} MB"] * (leader_mb >= MAX_LEADER_MB)


def _large_restart(forecast: Forecast, count: int) -> dict[str, float]:
    nodes = list(forecast.nodes)
    while len(nodes) < count:
        nodes.append(forecast.cluster.add_node())
    restart_s = measure.restart(forecast, nodes)
    # Whichever nodes have led since, none has used more than this.
    leader_mb = max(measure.memory_mb(node, "VmHWM") for node in nodes)
    return {"nodes": len(nodes), "restart_s": restart_s, "leader_mb": leader_mb}
