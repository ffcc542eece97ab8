"""Shortens result lines on standard input to rows of docs/performance/runs.csv."""

import csv
import json
import sys

_MB = 10**6
PEERS = ("mpi", "ray", "dask", "spark")

#: A column's name, its place in the result line, and what to divide it by.
COLUMNS = {
    "scenario": ("scenario", 1),
    "nodes": ("nodes", 1),
    "seed": ("seed", 1),
    "correct": ("correct", 1),
    "whole_state": ("checks.whole_state", 1),
    "cycle_s": ("cycle_s", 1),
    "calm_cycle_s": ("calm_cycle_s", 1),
    "floor_s": ("floor_s", 1),
    "single_s": ("single_s", 1),
    "ingest_s": ("time_s.ingest", 1),
    "first_iteration_s": ("time_s.first_iteration", 1),
    "slowest_iteration_s": ("slowest_iteration_s", 1),
    "planning_s": ("time_s.planning", 1),
    "step_s": ("time_s.mean_node.step", 1),
    "trigger_s": ("time_s.mean_node.trigger", 1),
    "aggregate_s": ("time_s.mean_node.aggregate", 1),
    "other_s": ("time_s.mean_node.other", 1),
    "computing_s": ("time_s.mean_node.computing", 1),
    "halo_wait_s": ("time_s.mean_node.halo_wait", 1),
    "copy_wait_s": ("time_s.mean_node.copy_wait", 1),
    "flush_wait_s": ("time_s.mean_node.flush_wait", 1),
    "commit_wait_s": ("time_s.mean_node.commit_wait", 1),
    "flush_s": ("time_s.mean_node.flush", 1),
    "work_max_over_mean": ("work_max_over_mean", 1),
    "flushed_max_over_mean": ("flushed_max_over_mean", 1),
    "repeated_cells_share": ("repeated_cells_share", 1),
    "repeated_observations_share": ("repeated_observations_share", 1),
    "migrated_share": ("migrated_share", 1),
    "declared_late": ("declared_late", 1),
    "declared_dead": ("declared_dead", 1),
    "halo_mb_per_iteration": ("halo_bytes_per_iteration", _MB),
    "flushed_mb": ("bytes.flushed", _MB),
    "wire_mb": ("wire_bytes", _MB),
    "idle_memory_mb": ("idle_memory_bytes", _MB),
    "second_idle_memory_mb": ("second_idle_memory_bytes", _MB),
    "peak_memory_mb": ("peak_memory_bytes", _MB),
    "leader_cores": ("leader_cores", 1),
    "mean_node_cores": ("mean_node_cores", 1),
    "ready_s": ("ready_s", 1),
    **{f"{peer}_s": (f"peers.{peer}.cycle_s", 1) for peer in PEERS},
    **{f"{peer}_same_bits": (f"peers.{peer}.same_bits", 1) for peer in PEERS},
    "reads": ("reads.count", 1),
    "reads_failed": ("reads.failed", 1),
    "reads_slowest_1_percent_s": ("reads.slowest_1_percent_s", 1),
    "acknowledgments_per_s": ("acknowledgments.per_s", 1),
    "before_kill_per_s": ("acknowledgments.before_kill.per_s", 1),
    "after_kill_slowest_1_percent_s": ("acknowledgments.after_kill.slowest_1_percent_s", 1),
    "each_cycle_s": ("each_cycle.cycle_s", 1),
    "each_migrated_share": ("each_cycle.migrated_share", 1),
    "each_memory_mb": ("each_cycle.cluster_memory_bytes", _MB),
    "each_disk_mb": ("each_cycle.cluster_disk_bytes", _MB),
    "core_s": ("core_s", 1),
    "limit_core_s": ("limit_core_s", 1),
    "rival_s": ("rival_s", 1),
}


def row(result: dict) -> list[str]:
    return [_cell(_at(result, path), unit) for path, unit in COLUMNS.values()]


def _at(value, path: str):
    for name in path.split("."):
        value = (value or {}).get(name)
    return value


def _cell(value, unit: int) -> str:
    if isinstance(value, list):
        return " ".join(_cell(each, unit) for each in value)
    if value is None:
        return ""
    if isinstance(value, float) or unit != 1:
        value /= unit
        return str(round(value) if value >= 100 else round(value, 2 if value >= 1 else 3))
    return str(value)


if __name__ == "__main__":
    rows = (row(json.loads(line)) for line in sys.stdin if line.startswith("{"))
    csv.writer(sys.stdout, lineterminator="\n").writerows(rows)
