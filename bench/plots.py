"""Draws the pictures of docs/performance.md from the table beside them."""

import csv
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from statistics import median

from matplotlib.axes import Axes
from matplotlib.figure import Figure

_FOLDER = Path(__file__).resolve().parents[1] / "docs" / "performance"
_BASELINE = "550ae3b"


def main() -> None:
    runs = list(csv.DictReader((_FOLDER / "runs.csv").read_text().splitlines()))
    _cycles(runs).savefig(_FOLDER / "cycles.png", dpi=110)
    newest = {run["nodes"]: run for run in runs if len(run["each_cycle_s"].split()) >= 20}
    _long_runs(list(newest.values())).savefig(_FOLDER / "long-run.png", dpi=110)


def _cycles(runs: list[dict]) -> Figure:
    figure = Figure((8, 4.5), layout="constrained")
    axes = figure.subplots()
    ours = [run for run in runs if run["commit"] != _BASELINE]
    _series(axes, "Stratus", "oC0", _calm(ours))
    _series(axes, "its first version", "sC1", _calm(run for run in runs if run not in ours))
    mpi = [(run["nodes"], float(run["mpi_s"])) for run in ours if run["mpi_s"]]
    _series(axes, "MPI with durable writes, on the same 32 cores", "^C3", mpi)
    floors_s = [(run["nodes"], float(run["floor_s"])) for run in ours if run["floor_s"]]
    _series(axes, "commit floor: two raw copies, no arithmetic", "_k", floors_s)
    counts = sorted({int(run["nodes"]) for run in runs})
    axes.set(xscale="log", ylim=0, xlabel="nodes on one 32-core machine", ylabel="seconds")
    axes.set_xticks(counts, [f"{count:,}" for count in counts])
    axes.minorticks_off()
    axes.set_title("A first calm stand-in cycle: each run, and the line through the medians")
    axes.grid(alpha=0.3)
    axes.legend(loc="upper center")
    return figure


def _calm(runs: Iterable[dict]) -> list[tuple[str, float]]:
    """Each run's first cycle. Most scenarios with faults begin with a calm one."""
    return [
        (run["nodes"], _first(run["calm_cycle_s"] or run["each_cycle_s"] or run["cycle_s"]))
        for run in runs
        if run["calm_cycle_s"] or run["scenario"] == "calm"
    ]


def _first(cell: str) -> float:
    return float(cell.split()[0])


def _series(axes: Axes, label: str, style: str, points: list[tuple[str, float]]) -> None:
    seen = defaultdict(list)
    for nodes, seconds in points:
        seen[int(nodes)].append(seconds)
        axes.plot(int(nodes), seconds, style, alpha=0.6)
    counts = sorted(seen)
    medians = [median(seen[count]) for count in counts]
    axes.plot(counts, medians, color=style[1:], linewidth=1)
    axes.plot([], [], style, label=label)


def _long_runs(runs: list[dict]) -> Figure:
    figure = Figure((9, 2.8), layout="constrained")
    panels = (
        ("each_cycle_s", 1, "cycle, s"),
        ("each_memory_mb", 1000, "all nodes' memory, GB"),
        ("each_disk_mb", 1000, "all nodes' disk, GB"),
    )
    for axes, (column, unit, title) in zip(figure.subplots(1, 3), panels, strict=True):
        for run in runs:
            values = [float(value) / unit for value in run[column].split()]
            axes.plot(range(1, len(values) + 1), values, ".-", label=f"{int(run['nodes']):,} nodes")
        axes.set(title=title, xlabel="cycle", ylim=0, xticks=[1, 5, 10, 15, 20])
        axes.grid(alpha=0.3)
    axes.legend()
    return figure


if __name__ == "__main__":
    main()
