"""One run of the benchmark: the baselines, the cycles, the check and the result line."""

import json
import os
import signal
import sys
import tempfile
import time
from argparse import Namespace
from contextlib import closing
from pathlib import Path

from bench import arguments, baselines, check, figures, job, links, machine, site, users
from bench.baselines import Baselines
from bench.cycles import Day, Record
from bench.ranks import Ranks
from bench.scenarios import SCENARIOS
from stratus.folder import ClusterFolder
from stratus.synthetic import SyntheticStorm

_EACH_CYCLE = (
    "cycle_s",
    "core_s",
    "slowest_iteration_s",
    "migrated_share",
    "cluster_memory_bytes",
    "cluster_disk_bytes",
)


def run(args: Namespace, ranks: Ranks) -> dict | None:
    """Runs the benchmark. Rank 0 returns the result, and the other ranks return `None`."""
    ips = ranks.addresses(args.hosts) if args.hosts else []
    args.seed = ranks.broadcast(args.seed)
    storm = job.workload(args.shares, args.seed, even=args.even)
    job.say(f"seed {args.seed}: {storm.observations:,} observations a cycle on {storm.shape}")
    result = {name: getattr(args, name) for name in ("size", "shares", "scenario", "nodes", "seed")}
    result |= {
        "model": args.model,
        "machines": ranks.size,
        "load_average_before": os.getloadavg()[0],
    }
    cores = sum(ranks.gather(job.cores() * (ranks.rank < args.nodes)))
    compared = baselines.measure(args, storm, cores) if ranks.leads else Baselines()

    ranks.barrier()
    job.say(f"starting {args.nodes} nodes")
    start = time.monotonic()
    with site.on_this_host(args, ranks, ips) if args.hosts else site.on_one_box(args) as nodes:
        result["ready_s"] = time.monotonic() - start
        with machine.sampled(args.logs, ranks.rank, ips[ranks.rank] if ips else "127.0.0.1"):
            record = Day(args, storm, ranks, nodes).run()
    if not ranks.leads:
        return None

    result["lost_machines"] = ranks.size - len(ranks.present)
    result |= record.start_up | record.path | _verdict(args, storm, record, compared)
    if args.link_mb_s or not args.hosts:
        check.settle(result)
    (args.logs / "cycles.json").write_text(json.dumps(figures.rounded(record.cycles)))
    return figures.rounded(result | _summary(args, storm, record, compared))


def _verdict(args: Namespace, storm: SyntheticStorm, record: Record, compared: Baselines) -> dict:
    job.say("checking the answer")
    checks = {"batches_on_time": all(cycle["batches_on_time"] for cycle in record.cycles)}
    if SCENARIOS[args.scenario].users:
        checks["experiments"] = users.are_right(record.experiments)
    if compared.digests:
        ours = record.digests[0] if record.digests else record.first_cycle_window["digest"]
        checks["baselines"] = set(compared.digests) == {ours}
    if args.check == "whole":
        right = list(check.whole_digests(storm, len(record.cycles), args.model))
        checks["whole_state"] = record.digests == right
        return {"checks": checks, "correct": all(checks.values())}
    checks["single_iterations"] = all(step.is_right(storm, args.model) for step in record.steps)
    later = record.first_cycle_window
    return {"checks": checks, "correct": all(checks.values()), "unchecked": later}


def _summary(args: Namespace, storm: SyntheticStorm, record: Record, compared: Baselines) -> dict:
    """All the figures of the slowest cycle, and a few figures for each of the others."""
    scenario = SCENARIOS[args.scenario]
    cycles = record.cycles[scenario.calm_first :]
    slowest = max(cycles, key=lambda cycle: cycle["cycle_s"])
    summary = {"input_bytes": storm.observations * job.OBSERVATION_BYTES, **slowest}
    summary |= compared.compare(slowest)
    del summary["batches_on_time"]
    summary["peak_memory_bytes"] = max(cycle["peak_memory_bytes"] for cycle in record.cycles)
    if len(cycles) > 1:
        summary["each_cycle"] = {name: [cycle[name] for cycle in cycles] for name in _EACH_CYCLE}
    if scenario.readers:
        summary["reads"] = figures.reads(record.reads)
    if scenario.users:
        summary["experiments"] = figures.experiments(record.experiments)
    if scenario.map_readers:
        summary["maps"] = figures.maps(cycles)
    elif scenario.calm_first:
        summary["calm_cycle_s"] = record.cycles[0]["cycle_s"]
        summary["cycle_over_calm"] = slowest["cycle_s"] / summary["calm_cycle_s"]
        delay_s = slowest["cycle_s"] - summary["calm_cycle_s"]
        summary["cost_in_iterations"] = delay_s / record.cycles[0]["median_iteration_s"]
    return summary


def _ranks(args: Namespace) -> Ranks:
    if not args.hosts:
        return Ranks()
    return Ranks(args.hosts, args.rank, args.port + 2, ClusterFolder(args.cluster).token())


def main() -> None:
    args = arguments.parse()
    # Turn the signal into an exception, so that cleanup stops the nodes and deletes their data.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    if args.cores:
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: args.cores])
    if args.dir:
        args.dir.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="stratus-bench-", dir=args.dir) as scratch:
        args.dir = Path(scratch).resolve()
        if args.link_mb_s and not args.hosts:
            sys.exit(links.run(args))
        if SCENARIOS[args.scenario].rack_fault == "cut" and not args.hosts:
            links.isolate()
        args.logs = args.logs or args.dir / "logs"
        args.logs.mkdir(parents=True, exist_ok=True)
        with closing(_ranks(args)) as ranks:
            result = run(args, ranks)
    if result is not None:
        print(json.dumps(result), flush=True)
        sys.exit(not result["correct"])


if __name__ == "__main__":
    main()
