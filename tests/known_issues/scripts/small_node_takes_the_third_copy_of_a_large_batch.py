"""A small node passes its `--memory` when it must take a copy of a batch that is too large for it.

The batch was accepted before the node joined, and no other machine is left for its third copy. A
record is sent and written whole. Journal 711 says why the copy is made all the same.
"""

import re
import sys
import traceback
from pathlib import Path

import numpy as np

import stratus

DETERMINISTIC = True
SMALL_MIB, ROWS = 128, 6_000_000

model = stratus.Model({"t": "f4"}, {"t": "f4"}, {"t": stratus.Sum()}, cross_check=False)


@model.trigger
def _(obs, state, emit):
    emit(int(obs.y), int(obs.x), t=obs.t)


@model.aggregate
def _(cell, total):
    cell.t += total.t


def peak_mib(cluster):
    sim = cluster.simulation("forecast", model, {"t": np.zeros((8, 8), "f4")})
    sim.observe(dict.fromkeys("yxt", np.ones(ROWS, "f4")))
    small = cluster.add_node(arguments=["--memory", f"{SMALL_MIB}MiB"])
    cluster.nodes[2].stop(drain=True)
    status = Path(f"/proc/{small.pid}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) >> 10


try:
    with stratus.LocalCluster(3, threads=1, memory="2GiB", disk="20GB") as cluster:
        peak = peak_mib(cluster)
except Exception:
    traceback.print_exc()
    sys.exit(2)
print(f"{'DEFECT: ' if peak > SMALL_MIB else ''}a node of {SMALL_MIB} MiB reached {peak} MiB")
sys.exit(int(peak > SMALL_MIB))
