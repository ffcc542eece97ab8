"""The limit: no engine beats both its disks and its cores."""

import json
import subprocess
import sys
from argparse import Namespace
from collections.abc import Sequence
from pathlib import Path

from bench import job
from bench.crew import Crew
from stratus.synthetic import SyntheticStorm

_ROOT = Path(__file__).resolve().parents[1]
_REMEMBERED = _ROOT / "build" / "limits"
_PEERS = {"mpi": "on_mpi", "ray": "on_ray", "dask": "on_dask", "spark": "on_spark"}


def find(args: Namespace, storm: SyntheticStorm, crew: Crew, ips: Sequence[str]) -> dict:
    """The limit and its parts, on rank 0."""
    if args.limit == "skip":
        return {"limit_s": None}
    cores = sum(crew.gather(job.cores()))
    memo = _REMEMBERED / f"{args.size}-{args.nodes}-nodes-{crew.size}-machines-{cores}-cores.json"
    if crew.broadcast(args.limit == "reuse" and memo.exists()):
        return json.loads(memo.read_text()) | {"limit": "reused"} if crew.leads else {}
    floors_s = sorted(crew.gather(_floor_s(args, storm, crew, ips)))
    if not crew.leads:
        return {}
    floor = {
        "floor_s": floors_s[-1],
        "floor_median_machine_s": floors_s[len(floors_s) // 2],
        "floor_iterations": args.floor_iterations,
    }
    job.say(json.dumps(floor))
    if args.limit == "floor":
        return floor | {"limit_s": floors_s[-1], "limit": "floor"}
    single_s = _single_s(args, storm)
    found = floor | {
        "limit_s": round(max(floors_s[-1], single_s / cores), 3),
        "single_s": round(single_s, 3),
        "cores": cores,
    }
    memo.parent.mkdir(parents=True, exist_ok=True)
    memo.write_text(json.dumps(found))
    return found | {"limit": "measured"}


def peers(args: Namespace, digest: str) -> dict:
    """The first cycle on each peer, with durable writes, a balanced layout and a worker a core."""
    options = [*_workload(args, args.size, args.nodes), "--layout", "balanced"]
    options += ["--workers", job.cores(), "--durable", args.dir / "peers"]
    results = {name: _run(f"bench.peers.{_PEERS[name]}", *options) for name in args.peers}
    return {
        name: {"cycle_s": result["cycle_s"], "same_bits": result["digest"] == digest}
        for name, result in results.items()
    }


def peer_names(text: str) -> list[str]:
    names = list(_PEERS) if text == "all" else text.split(",")
    if not set(names) <= set(_PEERS):
        raise ValueError(text)
    return names


def _floor_s(args: Namespace, storm: SyntheticStorm, crew: Crew, ips: Sequence[str]) -> float:
    options = ["--dir", args.dir, "--state-bytes", job.state_bytes(storm)]
    options += ["--iterations", args.floor_iterations, "--processes", args.nodes]
    if ips:
        options += ["--hosts", ",".join(ips), "--rank", crew.rank, "--port", args.port + 3]
    return round(
        _run("bench.floor", *options)["seconds"] * job.ITERATIONS / args.floor_iterations, 3
    )


def _single_s(args: Namespace, storm: SyntheticStorm) -> float:
    """One core's time. The larger sizes fit no machine, so one machine's share is scaled up."""
    size = args.size if args.size in ("tiny", "stand-in") else "real-load"
    share = job.workload(size, 1, args.seed).observations / storm.observations
    return _run("bench.peers.single", *_workload(args, size, 1))["cycle_s"] / share


def _workload(args: Namespace, size: str, nodes: int) -> list:
    return ["--size", size, "--nodes", nodes, "--seed", args.seed] + ["--even"] * args.even


def _run(module: str, *options) -> dict:
    job.say(f"timing {module}")
    command = [sys.executable, "-m", module, *map(str, options)]
    output = subprocess.run(command, cwd=_ROOT, stdout=subprocess.PIPE, check=True).stdout
    return json.loads(output.splitlines()[-1])
