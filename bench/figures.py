"""Computes the figures of the result line from the measurements. bench/README.md defines each."""

import math
import time
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np

from bench import job
from bench.counters import NodeCounters
from bench.users import Experiment
from stratus.synthetic import SyntheticStorm

# These counters are gauges. Their increase does not measure bytes that were moved.
_LEVELS = ("stored_bytes",)


@dataclass
class Timing:
    """The times of one cycle's events, in seconds since the first observation was sent."""

    start: float
    #: The same moment in Unix time, which the nodes' logs use.
    started_at: float = field(default_factory=time.time)
    ingested_s: float = 0
    cycle_s: float = 0
    killed_s: float | None = None
    commits_s: list[float] = field(default_factory=list)
    #: The longest interval between two commits, as the client saw them.
    longest_gap_s: float = 0
    acks: list = field(default_factory=list)
    faults: list = field(default_factory=list)
    #: How long the composite took after the last commit, and how long each reader of a map waited.
    composite_s: float | None = None
    map_reads_s: list[float] = field(default_factory=list)

    def elapsed_s(self) -> float:
        return time.monotonic() - self.start


def start_up(idle: Sequence[dict], load_s: float) -> dict:
    # In a large cluster the leader uses the most memory, because every node reports to it.
    second, largest = sorted(node["memory_bytes"] for node in idle)[-2:]
    return {"idle_memory_bytes": largest, "second_idle_memory_bytes": second, "load_s": load_s}


def cycle(
    storm: SyntheticStorm,
    number: int,
    timing: Timing,
    counters: NodeCounters,
    usages: tuple[list, list],
) -> dict:
    iterations_s = np.diff(timing.commits_s)
    firsts = {first for first, *_ in timing.acks}
    found = {
        "cycle_s": timing.cycle_s,
        "started_at": timing.started_at,
        "median_iteration_s": float(np.median(iterations_s)),
        "slowest_iteration_s": timing.longest_gap_s,
        "iterations_ms": [round(1000 * taken_s) for taken_s in iterations_s],
        "batches_on_time": firsts == {number * job.ITERATIONS + 1},
        "faults": len(timing.faults),
        "time_s": _time(timing, counters),
        "batches": _batches(timing.acks),
        **_traffic(storm, counters),
        **_balance(storm, counters),
        **_resources(*usages, counters.leader, timing.cycle_s),
    }
    if timing.killed_s is not None:
        found["acknowledgments"] = _acknowledgments(timing.acks, timing.killed_s)
    if timing.composite_s is not None:
        found |= {"composite_s": timing.composite_s, "map_reads": _latency(timing.map_reads_s)}
    return found


def maps(cycles: Sequence[dict]) -> dict:
    """Compares the cycles that had readers of the composite with those that had none."""
    found: dict = {"composite_s": [it["composite_s"] for it in cycles]}
    for name, has_readers in ("readers", True), ("calm", False):
        each = [it["cycle_s"] for it in cycles if bool(it["map_reads"]) == has_readers]
        found[name] = {"cycle_s": each, "median_s": float(np.median(each)) if each else None}
    if found["calm"]["median_s"]:
        found["readers_over_calm"] = found["readers"]["median_s"] / found["calm"]["median_s"]
    return found


def reads(seen: Sequence[Sequence]) -> dict:
    errors = [error for _, error in seen if error]
    latency = _latency([taken_s for taken_s, _ in seen])
    return {"count": len(seen), "failed": len(errors), "errors": errors[:3], **latency}


def experiments(seen: Sequence[Experiment]) -> dict:
    errors = [each.error for each in seen if each.error]
    misuses = Counter(each.case for each in seen if each.case)
    seen = [each for each in seen if not each.case]
    counts = {"count": len(seen), "during_cycle": sum(each.timed for each in seen)}
    latency = _latency([each.taken_s for each in seen])
    return {**counts, "failed": len(errors), "errors": errors[:3], "misuses": misuses, **latency}


def rounded(value):
    if isinstance(value, dict):
        return {name: rounded(inner) for name, inner in value.items()}
    if isinstance(value, list):
        return [rounded(inner) for inner in value]
    return round(value, 4) if isinstance(value, float) else value


def _time(timing: Timing, counters: NodeCounters) -> dict:
    """Where the time went. The first three entries add up to the cycle; the rest overlap them."""
    spent = {name[:-2]: counters.each(name) for name in counters.names() if name.endswith("_s")}
    return {
        "ingest": timing.ingested_s,
        "first_iteration": timing.commits_s[0] - timing.ingested_s,
        "other_iterations": timing.cycle_s - timing.commits_s[0],
        "planning": counters.totals.get("planning_s"),
        "mean_node": {name: float(np.mean(each)) for name, each in spent.items()},
        "worst_node": {name: max(each) for name, each in spent.items()},
    }


def _traffic(storm: SyntheticStorm, counters: NodeCounters) -> dict:
    flows = [name for name in counters.names() if name.endswith("_bytes") and name not in _LEVELS]
    return {
        "halo_bytes_per_iteration": sum(counters.each("halo_bytes")) // job.ITERATIONS,
        "naive_shuffle_bytes_per_iteration": storm.observations * job.NAIVE_SHUFFLE_BYTES,
        "bytes": {name.removesuffix("_bytes"): sum(counters.each(name)) for name in flows},
        "migrated_share": sum(counters.each("migrated_bytes")) / job.state_bytes(storm),
    }


def _balance(storm: SyntheticStorm, counters: NodeCounters) -> dict:
    def beyond(counter: str, needed: int) -> float:
        return sum(counters.each(counter)) / (needed * job.ITERATIONS) - 1

    return {
        "work_max_over_mean": _max_over_mean(counters.each_after_first_commit("step_s")),
        "flushed_max_over_mean": _max_over_mean(counters.each_after_first_commit("flushed_bytes")),
        "whole_cycle": {
            "work_max_over_mean": _max_over_mean(counters.each("step_s")),
            "flushed_max_over_mean": _max_over_mean(counters.each("flushed_bytes")),
        },
        "repeated_cells_share": beyond("cells", math.prod(storm.shape)),
        "repeated_observations_share": beyond("observations", storm.observations),
        "declared_late": counters.totals.get("declared_late"),
        "declared_dead": counters.totals.get("declared_dead"),
    }


def _resources(before: list[dict], after: list[dict], leader: int, cycle_s: float) -> dict:
    started = {node["node"]: node for node in before}

    def growth(name: str) -> dict[int, float]:
        # A node that started during the cycle counts from zero.
        return {it["node"]: it[name] - started.get(it["node"], {}).get(name, 0) for it in after}

    def busiest_thread_s(node: dict) -> float:
        earlier = started.get(node["node"], {}).get("threads_s", {})
        return max((s - earlier.get(id_, 0) for id_, s in node["threads_s"].items()), default=0)

    cores = {node: cpu_s / cycle_s for node, cpu_s in growth("cpu_s").items()}
    return {
        "wire_bytes": sum(growth("wire_bytes").values()),
        "core_s": sum(growth("cpu_s").values()),
        "leader_cores": cores.get(leader),
        "mean_node_cores": float(np.mean(list(cores.values()))),
        "busiest_thread_cores": max(map(busiest_thread_s, after)) / cycle_s,
        "peak_memory_bytes": max(node["peak_memory_bytes"] for node in after),
        "cluster_memory_bytes": sum(node["memory_bytes"] for node in after),
        "cluster_disk_bytes": sum(node["disk_bytes"] for node in after),
    }


def _batches(acks: Sequence[Sequence]) -> dict:
    _, sent_s, acknowledged_s, clients = np.array(acks).T
    done_s = [float(acknowledged_s[clients == client].max()) for client in np.unique(clients)]
    return {"clients_done_s": done_s, **_latency(acknowledged_s - sent_s)}


def _acknowledgments(acks: Sequence[Sequence], killed_s: float) -> dict:
    _, sent_s, acknowledged_s, _ = np.array(acks).T
    calm, taken_s = acknowledged_s <= killed_s, acknowledged_s - sent_s
    return {
        "per_s": len(acks) / float(acknowledged_s.max()),
        "before_kill": {"per_s": int(calm.sum()) / killed_s, **_latency(taken_s[calm])},
        "after_kill": _latency(taken_s[~calm]),
    }


def _latency(taken_s: Sequence[float] | np.ndarray) -> dict:
    if not len(taken_s):
        return {}
    median, slow, slowest = np.quantile(taken_s, [0.5, 0.99, 1], method="higher").tolist()
    return {"median_s": median, "slowest_1_percent_s": slow, "slowest_s": slowest}


def _max_over_mean(values: Sequence[float]) -> float | None:
    return max(values) * len(values) / sum(values) if sum(values) else None
