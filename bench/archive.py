"""What archiving every cycle costs the main job.

    python -m bench.archive --nodes 16 --cycles 6 [--archive FOLDER_OR_S3_URL]
    python -m bench.archive --nodes 4 --pairs 3

The cycles follow each other with no pause, so each one runs while the last is being archived.
Compare `cycle_s` with and without `--archive`. `--pairs` runs both in turn, into a new folder.
"""

import argparse
import json
import tempfile
import time
from statistics import median

import pyarrow as pa

import stratus
from bench import job


def run(args: argparse.Namespace, folder: str) -> dict:
    storm = job.workload(args.shares or job.sizes(args.nodes)[args.size], args.seed)
    cycles = [
        [
            (f"{cycle}-{index}", pa.table(storm.batch(cycle, index)))
            for index in range(storm.batches)
        ]
        for cycle in range(args.cycles + 1)
    ]
    with stratus.LocalCluster(args.nodes, folder) as cluster:
        if args.archive:
            cluster.archive.set(args.archive)
        model, options = stratus.models.storm, {"shape": storm.shape, "priority": 1}
        sim = cluster.simulation("storm", model, storm.initial, progress=False, **options)
        ends = []
        for cycle, batches in enumerate(cycles, 1):
            sim.ingest(batches, progress=False)
            sim.run(cycle * job.ITERATIONS, wait=False)
            sim.wait(cycle * job.ITERATIONS)
            ends.append(time.monotonic())
        if args.archive:
            cluster.archive.wait()
        return {
            "digest": sim.status()["digest"],
            "archived_after_s": round(time.monotonic() - ends[-1], 2),
            # The first cycle has no earlier one to archive, so it is not counted.
            "cycle_s": round((ends[-1] - ends[0]) / args.cycles, 3),
        }


def main() -> None:
    parser = argparse.ArgumentParser("python -m bench.archive", description=__doc__)
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--size", choices=job.sizes(1), default="stand-in")
    parser.add_argument("--shares", type=int, help="any size, in place of --size")
    parser.add_argument("--cycles", type=int, default=6)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--archive", help="an empty folder, or s3://BUCKET/PREFIX")
    parser.add_argument("--pairs", type=int, default=0)
    args, times = parser.parse_args(), []
    for number in range(2 * args.pairs or 1):
        with tempfile.TemporaryDirectory(prefix="stratus-bench-") as folder:
            if args.pairs:
                args.archive = tempfile.mkdtemp(dir=folder) if number % 2 else None
            result = run(args, f"{folder}/cluster")
        print(json.dumps({"is_archived": bool(args.archive), **result}), flush=True)
        times.append(result["cycle_s"])
    if args.pairs:
        print(json.dumps({"ratio": round(median(times[1::2]) / median(times[::2]), 3)}))


if __name__ == "__main__":
    main()
