"""Times the commits of a small heat stencil on a local cluster, and checks the answer.

python -m bench.small_runs --nodes 8 --side 64 --iterations 5000
"""

import argparse
import json
import time

import numpy as np
import psutil

import stratus
from bench.stencils import heat


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--side", type=int, default=64, help="cells along each of two axes")
    parser.add_argument("--iterations", type=int, default=5000)
    args = parser.parse_args()
    initial = {"t": np.random.default_rng().random((args.side, args.side), np.float32)}
    until = 1 + args.iterations
    with stratus.LocalCluster(args.nodes) as cluster:
        processes = [psutil.Process(node.pid) for node in cluster.nodes]
        sim = cluster.simulation("heat", heat, initial=initial)
        sim.run(until=1)
        cpu_s, start = -_cpu_s(processes), time.perf_counter()
        sim.run(until=until, progress=False)
        wall_s, cpu_s = time.perf_counter() - start, cpu_s + _cpu_s(processes)
        right = stratus.reference(heat, initial, until=until)
        result = vars(args) | {
            "commits_per_s": round(args.iterations / wall_s),
            "cpu_ms_per_commit": round(1e3 * cpu_s / args.iterations, 2),
            "blocks": len(sim.blocks()),
            "correct": bool((sim.read(until).t == right.t).all()),
        }
    print(json.dumps(result))
    raise SystemExit(not result["correct"])


def _cpu_s(processes: list[psutil.Process]) -> float:
    return sum(sum(process.cpu_times()[:2]) for process in processes)


if __name__ == "__main__":
    main()
