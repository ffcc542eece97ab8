"""Ages a cluster in ten equal parts."""

import json
import math
import time
from pathlib import Path
from typing import Any

import stratus

from . import measure
from .forecast import Forecast

#: At scale 1. The cycles have 2 million batches and 100,000 iterations.
CYCLES, FORKS, DEPARTURES = 2000, 1000, 5000
NODES = 5
MAX_GROWTH = 1.2


def age(folder: Path, scale: float) -> dict[str, Any]:
    """Gives the costs after the first tenth and at the end, and leaves the cluster in `folder`.

    The early times are those of a second cluster, which is stopped at the first tenth.
    """
    with _cluster(folder) as old_cluster, _cluster(None) as young_cluster:
        old, young = Forecast(old_cluster), Forecast(young_cluster)
        memory = [_age_one_tenth(old, scale) for _ in range(10)]
        report = {"age": old.age()}
        _age_one_tenth(young, scale)
        early, late = measure.times([young, old])
        old.check()
    return report | {"early": memory[0] | early, "late": memory[-1] | late}


def violations(report: dict[str, Any]) -> list[str]:
    early, late = report["early"], report["late"]
    grown = [name for name in early if late[name] >= early[name] * MAX_GROWTH]
    return [f"{name} grew from {early[name]:.3g} to {late[name]:.3g}" for name in grown]


def _cluster(folder: Path | None) -> stratus.LocalCluster:
    return stratus.LocalCluster(NODES, folder, threads=1, memory="1GiB", disk="4GiB")


def _age_one_tenth(forecast: Forecast, scale: float) -> dict[str, float]:
    cycles, forks, departures = (math.ceil(n * scale / 10) for n in (CYCLES, FORKS, DEPARTURES))
    began = time.monotonic()
    forecast.replace_nodes(departures)
    for cycle in range(cycles):
        forecast.cycle()
        for _ in range(cycle * forks // cycles, (cycle + 1) * forks // cycles):
            forecast.fork()
    forecast.check()
    memory = measure.memory(forecast)
    print(json.dumps(forecast.age() | memory | {"took_s": time.monotonic() - began}), flush=True)
    return memory
