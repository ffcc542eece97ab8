"""Draws the plot of docs/performance.md from the lines in bench/results.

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

#: Each forecast day's file and title.
DAYS = {
    "day-50": "0.3.0 on 50 (Zen 5)",
    "day-50-released": "0.2.3 on the same 50",
    "day-50-again": "0.3.0 again",
    "day-200": "bb832eb9 on 200 (Zen 4)",
}
PHASES = {
    "ingest": ("ingest", "#e69f00"),
    "first_iteration": ("the first iteration", "#56b4e9"),
    "other_iterations": ("the other 49", "#0072b2"),
}


def lines(name: str) -> list[dict]:
    return [json.loads(line) for line in (RESULTS / f"{name}.jsonl").read_text().splitlines()]


def draw_day(axes: Axes, name: str) -> None:
    """Draws one bar for each cycle, divided into its phases."""
    cycles = lines(name)
    numbers, top_s = np.arange(len(cycles)) + 1, np.zeros(len(cycles))
    for phase, (label, colour) in PHASES.items():
        taken_s = [cycle["time_s"][phase] for cycle in cycles]
        bars = axes.bar(numbers, taken_s, 0.7, bottom=top_s, color=colour, label=label)
        top_s += taken_s
    axes.bar_label(bars, [f"{cycle['cycle_s']:.1f}" for cycle in cycles], padding=2)
    axes.set(xticks=range(1, 6), xlim=(0.4, 5.6), xlabel="cycle", ylabel="seconds")
    axes.set_title(DAYS[name], fontsize="medium")


def days() -> Figure:
    figure = Figure(figsize=(11, 3.8), layout="constrained")
    panels = figure.subplots(1, len(DAYS), sharey=True)
    for axes, name in zip(panels, DAYS, strict=True):
        draw_day(axes, name)
        axes.label_outer()
        axes.spines[["top", "right"]].set_visible(False)
    panels[0].set_ylim(0, 32)
    handles, labels = panels[0].get_legend_handles_labels()
    figure.legend(handles, labels, loc="outside lower center", ncols=len(labels), frameon=False)
    return figure


def main() -> None:
    days().savefig(IMAGES / "performance-days.png", dpi=120)


if __name__ == "__main__":
    main()
