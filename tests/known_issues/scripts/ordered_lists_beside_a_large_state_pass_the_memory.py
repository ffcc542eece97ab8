"""A node passes its `--memory` when an ordered model's lists and its state do not fit together.

Each fits alone. The leader cannot know the size of the lists, and the only large step on a node may
take the whole pool. Journal 708 says what a fix needs.
"""

import re
import sys
import traceback
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np

import stratus

MEMORY_MIB = 256

model = stratus.Model({"t": "f4"}, {"t": "f4"}, {"t": stratus.Ordered()}, cross_check=False)


@model.trigger
def _(obs, state, emit):
    for _ in range(1000):
        emit(int(obs.y + 0.5), int(obs.x + 0.5), t=obs.t)


@model.aggregate
def _(cell, total):
    cell.t = cell.t * 1.37 % 1
    for reading in total:
        cell.t += reading.t


def resident_mib(node):
    status = Path(f"/proc/{node.pid}/status").read_text()
    return int(re.search(r"RssAnon:\s+(\d+)", status)[1]) >> 10


def peak_mib(cluster):
    initial = {"t": np.random.default_rng(0).random((7000, 7000), "f4")}
    sim = cluster.simulation("station", model, initial, retention=0)
    rows = np.arange(8300, dtype="f4") % 4
    sim.observe({"y": rows, "x": 0 * rows, "t": rows})
    sim.run(3, wait=False)
    with ThreadPoolExecutor(1) as thread:
        waiting, peak = thread.submit(sim.wait, 3, timeout_s=120), 0
        while not wait([waiting], 0.005).done:
            peak = max(peak, *map(resident_mib, cluster.nodes))
    print(waiting.exception())
    return peak


try:
    with stratus.LocalCluster(3, threads=1, memory=f"{MEMORY_MIB}MiB", disk="20GB") as cluster:
        peak = peak_mib(cluster)
except Exception:
    traceback.print_exc()
    sys.exit(2)
print(f"{'DEFECT: ' if peak > MEMORY_MIB else ''}nodes of {MEMORY_MIB} MiB reached {peak} MiB")
sys.exit(int(peak > MEMORY_MIB))
