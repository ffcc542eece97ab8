"""How long commits stop when one node is killed, at the stand-in's size.

The figure is the longest interval between commits, from the kill until twelve more commits. The
time to the first commit would be too optimistic, because iterations that were already flushed can
commit just after the kill.
"""

import argparse
import itertools
import json
import secrets
import statistics
import time
from pathlib import Path
from random import Random
from typing import Any

import stratus
from bench import job
from stratus.client.simulation import Simulation
from stratus.local.node import LocalNode
from stratus.models import storm

RECOVERY_TIMEOUT_S = 120.0
COMMITS_AFTER = 12


def measure(nodes: int, tries: int, seed: int, folder: Path | None) -> dict[str, Any]:
    """Runs one cycle for each trial. Trials alternately kill the leader and another node."""
    weather, random = job.workload(job.STAND_IN, seed), Random(seed)
    gaps_s: dict[str, list[float]] = {"leader": [], "other": []}
    with stratus.LocalCluster(nodes, folder) as cluster:
        sim = cluster.simulation("recovery", storm, weather.initial, shape=weather.shape)
        for cycle, role in zip(range(tries), itertools.cycle(gaps_s), strict=False):
            batches = ((f"{cycle}-{i}", weather.batch(cycle, i)) for i in range(weather.batches))
            sim.ingest(batches, progress=False)
            start = sim.committed
            sim.run(start + storm.lifetime, wait=False)
            sim.wait(start + random.randint(5, 25), timeout_s=RECOVERY_TIMEOUT_S)
            leader = next(n["address"] for n in cluster.status()["nodes"] if n["leader"])
            victims = [n for n in cluster.nodes if (n.address == leader) == (role == "leader")]
            victim = random.choice(victims)
            gaps_s[role].append(_longest_gap_s(sim, victim, start + storm.lifetime))
            job.say(f"try {cycle + 1}: {role}, {gaps_s[role][-1]:.2f} s")
            victim.start()
            sim.wait(start + storm.lifetime, timeout_s=RECOVERY_TIMEOUT_S)
            cluster.wait()
    figures: dict[str, Any] = {"nodes": nodes, "tries": tries, "seed": seed}
    for role, gaps in (gaps_s | {"all": [*itertools.chain(*gaps_s.values())]}).items():
        if gaps:
            figures[role] = {
                "median_s": round(statistics.median(gaps), 2),
                "worst_s": round(max(gaps), 2),
            }
    return figures


def _longest_gap_s(sim: Simulation, victim: LocalNode, last: int) -> float:
    seen = sim.committed
    times_s = [time.monotonic()]
    victim.kill()
    for iteration in range(seen + 1, min(seen + COMMITS_AFTER, last) + 1):
        sim.wait(iteration, timeout_s=RECOVERY_TIMEOUT_S)
        times_s.append(time.monotonic())
    return max(later - earlier for earlier, later in itertools.pairwise(times_s))


def main() -> None:
    parser = argparse.ArgumentParser("python -m bench.recovery", description=__doc__)
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--tries", type=int, default=20)
    parser.add_argument("--seed", type=int, default=secrets.randbits(32))
    parser.add_argument("--dir", type=Path, help="for the cluster; default: a temporary folder")
    args = parser.parse_args()
    print(json.dumps(measure(args.nodes, args.tries, args.seed, args.dir)))


if __name__ == "__main__":
    main()
