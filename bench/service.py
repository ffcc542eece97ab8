"""What the cycling service adds to a cycle, and how long its archive takes to restore.

    python -m bench.service cycle --nodes 3 --shares 1 --every 40
    python -m bench.service restore --cycles 2000

`cycle` compares the service's time from cut-off to commit with that of `sim.run` on batches that
are already in. `restore` archives many tiny cycles, and restores at several ages.
"""

import argparse
import json
import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

import stratus
from bench import job


def time_cycles(args: argparse.Namespace, root: Path) -> None:
    storm = job.workload(args.shares, args.seed)
    for name in "scans", "analyses":
        (root / name).mkdir()
    with stratus.LocalCluster(args.nodes, root / "cluster") as cluster:
        options = {"shape": storm.shape, "priority": 1, "progress": False}
        alone, served = (
            cluster.simulation(name, stratus.models.storm, storm.initial, **options)
            for name in ("alone", "storm")
        )
        words = [sys.executable, "-m", "stratus", "cycle", "storm", "scans", "--cluster", "cluster"]
        words += ["--every", str(args.every), "--renamed", "--export", "analyses"]
        for cycle in range(args.cycles):
            until = (cycle + 1) * job.ITERATIONS
            for index in range(storm.batches):
                pq.write_table(
                    pa.table(storm.batch(cycle, index)), root / f"scans/{cycle}-{index}.parquet"
                )
            alone.ingest(sorted(root.glob("scans/*.parquet")), progress=False)
            started = time.monotonic()
            alone.run(until, progress=False)
            alone_s = time.monotonic() - started
            # With no journal, the service waits for the next cut-off, which is now a period away.
            shutil.rmtree(root / "scans/.stratus", ignore_errors=True)
            time.sleep(-time.time() % args.every)
            cut_off_s = time.time() + args.every
            log = subprocess.run(
                [*words, "--until", str(until)],
                cwd=root,
                check=True,
                stderr=subprocess.PIPE,
                text=True,
            ).stderr
            assert served.status()["digest"] == alone.status()["digest"]
            times = {
                "alone_s": alone_s,
                "committed_s": float(re.findall(r"after ([\d.]+) s", log)[0]),
                "exported_s": (root / "analyses/latest").lstat().st_mtime - cut_off_s,
            }
            print(json.dumps({key: round(it, 2) for key, it in times.items()}), flush=True)


def time_restores(args: argparse.Namespace, root: Path) -> None:
    (archive := root / "archive").mkdir()
    model = stratus.models.storm
    row = {name: [0.0] for name in ("z", "y", "x", *model.observation)}
    with stratus.LocalCluster(args.nodes) as cluster:
        cluster.archive.set(archive)
        sim = cluster.simulation("storm", model, dict.fromkeys(model.state, 0), shape=(2, 4, 4))
        for cycle in range(1, args.cycles + 1):
            sim.observe(row, id=f"scan-{cycle}")
            sim.run(cycle * job.ITERATIONS, progress=False)
            if cycle in (args.cycles // 16, args.cycles // 4, args.cycles):
                cluster.archive.wait()
                with stratus.LocalCluster(args.nodes) as new:
                    started = time.monotonic()
                    new.archive.restore(archive, read_only=True)
                    seconds = round(time.monotonic() - started, 2)
                stretches = len(list(archive.glob("*/*/history/*/0*.json")))
                print(
                    json.dumps({"cycles": cycle, "stretches": stretches, "restore_s": seconds}),
                    flush=True,
                )


def main() -> None:
    parser = argparse.ArgumentParser("python -m bench.service", description=__doc__)
    parser.add_argument("what", choices=["cycle", "restore"])
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--shares", type=int, default=1)
    parser.add_argument("--cycles", type=int, default=3)
    parser.add_argument("--every", type=int, default=20, help="the period, in seconds")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="stratus-bench-") as folder:
        {"cycle": time_cycles, "restore": time_restores}[args.what](args, Path(folder))


if __name__ == "__main__":
    main()
