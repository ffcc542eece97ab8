"""Ages a cluster, grows it, and restarts every node at once: `python -m ageing.herd --help`."""

import argparse
import json
import re
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import stratus
from ageing.workload import Forecast

#: The grid has this many cells for each node, so that the planner gives every node some blocks.
CELLS_PER_NODE = 64 * 1024
WIDTH = 1024
MAX_LEADER_BYTES = 200e6

drift = stratus.Model(state={"t": "f4"})


@drift.aggregate
def _(cell, total):
    cell.t += 1


def start(nodes: int, folder: str) -> stratus.LocalCluster:
    return stratus.LocalCluster(nodes, folder, threads=1, memory="1GiB", disk="4GiB", timeout_s=300)


def age(cluster: stratus.LocalCluster, options: argparse.Namespace) -> None:
    forecast = Forecast(cluster)
    for _ in range(options.cycles):
        forecast.cycle()
    for _ in range(options.forks):
        forecast.fork()
    forecast.replace_nodes(options.departures)


def peak_bytes(node: stratus.local.LocalNode) -> int:
    status = Path(f"/proc/{node.pid}/status").read_text()
    return int(re.findall(r"VmHWM:\s+(\d+)", status)[0]) * 1024


def restart(cluster: stratus.LocalCluster) -> dict[str, float]:
    """Restarts all nodes. The voters start last, so the others all wait for the first leader."""
    voters = {node["address"] for node in cluster.status()["nodes"] if node["voter"]}
    for node in cluster.nodes:
        node.kill()
    for node in sorted(cluster.nodes, key=lambda node: node.address in voters):
        node.spawn(found=False)
    began = time.monotonic()
    for node in cluster.nodes:
        node.wait(300)
    restart_s = time.monotonic() - began
    peaks = sorted(map(peak_bytes, cluster.nodes))
    median = peaks[len(peaks) // 2]
    return {"restart_s": restart_s, "largest_bytes": peaks[-1], "median_bytes": median}


def grow_and_restart(folder: str, nodes: int) -> dict[str, float]:
    """Grows the stopped cluster in `folder` until all nodes have blocks, and restarts it."""
    with start(nodes, folder) as cluster:
        shape = (nodes * CELLS_PER_NODE // WIDTH, WIDTH)
        wide = cluster.simulation("wide", drift, {"t": np.zeros(shape, "f4")})
        wide.run(2, progress=False)
        figures = restart(cluster)
        wide.run(4, progress=False)
        assert (wide.read()["t"] == 4).all()
        listed = cluster.status()["nodes"]
        assert not any(node["counters"].get("ledger_mismatches") for node in listed)
    return figures


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=1000)
    parser.add_argument("--cycles", type=int, default=200, help="of 1,000 batches each")
    parser.add_argument("--forks", type=int, default=1000)
    parser.add_argument("--departures", type=int, default=5000)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="stratus-") as folder:
        with start(5, folder) as cluster:
            age(cluster, options)
        figures = grow_and_restart(folder, options.nodes)
    print(json.dumps(vars(options) | figures))
    return int(figures["largest_bytes"] > MAX_LEADER_BYTES)


if __name__ == "__main__":
    sys.exit(main())
