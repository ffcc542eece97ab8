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

#: Each run's file and title.
RUNS = {"day-1": "a forecast day", "day-2": "the next", "lost-rack": "calm; a rack lost"}
TARGET_S = 25
PHASES = {
    "ingest": ("ingest", "#e69f00"),
    "first_iteration": ("the first iteration", "#56b4e9"),
    "other_iterations": ("the other 49", "#0072b2"),
}


def lines(name: str) -> list[dict]:
    return [json.loads(line) for line in (RESULTS / f"{name}.jsonl").read_text().splitlines()]


def draw_run(axes: Axes, name: str) -> None:
    """Draws one bar for each cycle, divided into its phases."""
    cycles = lines(name)
    numbers, top_s = np.arange(len(cycles)) + 1, np.zeros(len(cycles))
    for phase, (label, colour) in PHASES.items():
        taken_s = [cycle["time_s"][phase] for cycle in cycles]
        bars = axes.bar(numbers, taken_s, 0.7, bottom=top_s, color=colour, label=label)
        top_s += taken_s
    axes.bar_label(bars, [f"{cycle['cycle_s']:.1f}" for cycle in cycles], padding=2)
    axes.axhline(TARGET_S, color="#d55e00", linestyle="--", label="the target")
    axes.set(xticks=numbers, xlabel="cycle", ylabel="seconds")
    axes.set_title(RUNS[name], fontsize="medium")
    axes.spines[["top", "right"]].set_visible(False)
    axes.label_outer()


def main() -> None:
    figure = Figure(figsize=(9, 3.6), layout="constrained")
    widths = [len(lines(name)) for name in RUNS]
    panels = figure.subplots(1, len(RUNS), sharey=True, width_ratios=widths)
    for axes, name in zip(panels, RUNS, strict=True):
        draw_run(axes, name)
    handles, labels = panels[0].get_legend_handles_labels()
    figure.legend(handles, labels, loc="outside lower center", ncols=len(labels), frameon=False)
    figure.savefig(IMAGES / "performance-days.png", dpi=120)


if __name__ == "__main__":
    main()
