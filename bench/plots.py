"""Draws the plots of docs/performance.md from the lines in bench/results.

    python -m bench.plots

bench/results/README.md says where each file came from, and how to replace it.
"""

import json
from pathlib import Path

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure

RESULTS = Path(__file__).parent / "results"
IMAGES = Path(__file__).parents[1] / "docs" / "images"

#: Each forecast day's file and title. The name of an unchecked day ends in `unchecked`.
DAYS = {
    "day-18": "18 machines, at c6006ea7\nanswers checked",
    "day-270": "270 machines, at e9d5464\nanswers checked",
    "day-270-unchecked": "270 machines, at aca802cc\ncut off; answers NOT checked",
}
PHASES = {
    "ingest": ("ingest", "#e69f00"),
    "first_iteration": ("the first iteration", "#56b4e9"),
    "other_iterations": ("the other 49", "#0072b2"),
}
#: The label of each fault, and the most that it should add to a cycle, in percent.
FAULTS = {
    "slow-node": ("a node at a tenth of its speed", 15),
    "slow-disk": ("a disk at 5 MiB/s", 15),
    "slow-link": ("a link at 60 Mbit/s", 15),
    "rotating-pause": ("another node paused in every iteration", 50),
    "shared": ("40 other users", 15),
}


def lines(name: str) -> list[dict]:
    return [json.loads(line) for line in (RESULTS / f"{name}.jsonl").read_text().splitlines()]


def draw_day(axes: Axes, name: str) -> None:
    """Draws one bar for each cycle, divided into its phases."""
    cycles = lines(name)
    style = {"hatch": "///", "edgecolor": "white", "alpha": 0.5} if "unchecked" in name else {}
    numbers, top_s = np.arange(len(cycles)) + 1, np.zeros(len(cycles))
    for phase, (label, colour) in PHASES.items():
        taken_s = [cycle["time_s"][phase] for cycle in cycles]
        bars = axes.bar(numbers, taken_s, 0.7, bottom=top_s, color=colour, label=label, **style)
        top_s += taken_s
    axes.bar_label(bars, [f"{cycle['cycle_s']:.1f}" for cycle in cycles], padding=2)
    axes.set(xticks=range(1, 6), xlim=(0.4, 5.6), xlabel="cycle", ylabel="seconds")
    axes.set_title(DAYS[name], fontsize="medium")


def days() -> Figure:
    figure = Figure(figsize=(9, 3.8), layout="constrained")
    panels = figure.subplots(1, len(DAYS), sharey=True)
    for axes, name in zip(panels, DAYS, strict=True):
        draw_day(axes, name)
        axes.label_outer()
    panels[0].set_ylim(0, 47)
    handles, labels = panels[0].get_legend_handles_labels()
    figure.legend(handles, labels, loc="outside lower center", ncols=len(labels), frameon=False)
    return figure


def faults() -> Figure:
    """One dot for each run. A run with no calm cycle of its own is compared with the median."""
    runs = lines("calm") + lines("faults")
    alike = [run for run in runs if run["nodes"] == runs[0]["nodes"]]
    calm_s = [run["cycle_s"] for run in alike if run["scenario"] == "calm"]
    calm_s += [run["calm_cycle_s"] for run in alike if "calm_cycle_s" in run]
    figure = Figure(figsize=(9, 2.8), layout="constrained")
    axes = figure.subplots()
    for row, (fault, (_, target)) in enumerate(FAULTS.items()):
        ours = [run for run in runs if run["scenario"] == fault]
        ratios = [run["cycle_s"] / run.get("calm_cycle_s", np.median(calm_s)) for run in ours]
        (dots,) = axes.plot(100 * (np.array(ratios) - 1), [row] * len(ours), "o", color="#0072b2")
        (mark,) = axes.plot(target, row, "|", color="#d55e00", markersize=14, markeredgewidth=2)
    axes.set_yticks(range(len(FAULTS)), [label for label, _ in FAULTS.values()])
    axes.set(xlabel="time added to a calm cycle, %", xlim=(0, None), ylim=(len(FAULTS) - 0.5, -0.5))
    axes.grid(axis="y", color="#dddddd")
    axes.legend([dots, mark], ["one run", "the target"], loc="upper right", framealpha=1)
    return figure


def main() -> None:
    for name, figure in ("days", days()), ("faults", faults()):
        for axes in figure.axes:
            axes.spines[["top", "right"]].set_visible(False)
        figure.savefig(IMAGES / f"performance-{name}.png", dpi=120)


if __name__ == "__main__":
    main()
