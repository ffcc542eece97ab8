"""Shows where the time of each cycle went: in each phase, and in waiting for the last machines.

Run the benchmark with `--logs FOLDER` and `STRATUS_LOG=info,timeline=debug`, and gather every
machine's folder in one. The machines' clocks must agree.
"""

import argparse
import csv
import json
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

import numpy as np

from bench.job import ITERATIONS
from bench.scenarios import FAULT_ITERATION
from bench.timeline import Figures, Timeline, growth

#: What a node can be doing while an iteration is open, and the counter of each.
_STATES = {
    "computing": "computing_s",
    "halos or rows": "halo_wait_s",
    "copies": "copy_wait_s",
    "disk": "flush_wait_s",
    "others' commit": "commit_wait_s",
}
_PHASE_HEADINGS = (
    *("phase", "half, s", "90%, s", "last, s", "cores busy", "in the system"),
    *("sent, MB/s", "written, MB/s", *_STATES),
)
_TAIL_HEADINGS = ("last node", "tail, s", "iterations", "it was mostly", "work", "speed", "link")
_LAST_NODES = 4
#: The machines' counters for the columns that follow the times.
_PROCESSOR = (("user_s", "system_s"), ("system_s",))
_BYTES = ("sent_bytes", "written_bytes")


class Cycle:
    def __init__(self, number: int, found: dict, timeline: Timeline, machines: list) -> None:
        self._found, self._timeline, self._machines = found, timeline, machines
        self._before, self._start = number * ITERATIONS, found["started_at"]

    def phases(self) -> Iterator[list[str]]:
        """When the machines ended each phase, and what they did until 90% had."""
        clients = self._start + np.array(self._found["batches"]["clients_done_s"])
        ends = {
            "ingest": clients,
            "iteration 1": self._finished(1).values(),
            f"2 to {FAULT_ITERATION}": self._finished(FAULT_ITERATION).values(),
            f"{FAULT_ITERATION + 1} to {ITERATIONS}": self._finished(ITERATIONS).values(),
        }
        start = self._start
        for name, times in ends.items():
            half, most, last = _quantiles(times)
            span = [start, most]
            row = [name, *(f"{at - self._start:.1f}" for at in (half, most, last))]
            row += [f"{self._rate(self._machines, names, span):.0%}" for names in _PROCESSOR]
            row += [f"{self._rate(self._machines, (name,), span) / 1e6:.0f}" for name in _BYTES]
            nodes = self._timeline.reports.values()
            states = [f"{self._rate(nodes, (name,), span):.0%}" for name in _STATES.values()]
            yield row + ([""] * len(states) if times is clients else states)
            start = last

    def tails(self) -> Iterator[list[str]]:
        """The time in which the next commit lacked only the last tenth of the nodes, by the last.

        Beside each is its work, its speed and its link's rate, over the median node's.
        """
        spans, previous = defaultdict(list), self._start
        for iteration in range(1, ITERATIONS + 1):
            finished = self._finished(iteration)
            _, most, last = _quantiles(finished.values())
            if last > max(most, previous):
                spans[max(finished, key=finished.__getitem__)].append([max(most, previous), last])
            previous = max(last, previous)
        tail_s = {node: float(np.diff(each).sum()) for node, each in spans.items()}
        yield ["all", f"{sum(tail_s.values()):.1f}", str(sum(map(len, spans.values()))), *[""] * 4]
        for node in sorted(tail_s, key=tail_s.__getitem__, reverse=True)[:_LAST_NODES]:
            cause = self._mostly(node, spans[node])
            yield [str(node), f"{tail_s[node]:.1f}", str(len(spans[node])), cause, *self._of(node)]

    def _finished(self, iteration: int) -> dict[int, float]:
        return self._timeline.finished[self._before + iteration]

    @staticmethod
    def _rate(sources: Iterable[list[Figures]], names: tuple[str, ...], span: list[float]) -> float:
        return float(np.mean([growth(it, names, span) for it in sources]) / (span[1] - span[0]))

    def _mostly(self, node: int, spans: list[list[float]]) -> str:
        reports = self._timeline.reports[node]
        spent = {
            state: sum(growth(reports, (name,), span)[0] for span in spans)
            for state, name in _STATES.items()
        }
        state = max(spent, key=spent.__getitem__)
        return f"{state}, {spent[state] / np.diff(spans).sum():.0%}"

    def _of(self, node: int) -> list[str]:
        span = [self._start, self._start + self._found["cycle_s"]]
        work, speed, link = {}, {}, {}
        for each, reports in self._timeline.reports.items():
            cells, step_s, aggregate_s = (
                growth(reports, (name,), span)[0] for name in ("cells", "step_s", "aggregate_s")
            )
            if cells and aggregate_s:
                work[each], speed[each] = step_s, cells / aggregate_s
            rates = [it["link_bytes_per_s"] for it in reports if "link_bytes_per_s" in it]
            if rates:
                link[each] = np.median(rates)
        return [
            f"{it[node] / np.median(list(it.values())):.2f}" if node in it else ""
            for it in (work, speed, link)
        ]


def _quantiles(times: Iterable[float]) -> list[float]:
    return np.quantile(list(times), [0.5, 0.9, 1], method="inverted_cdf").tolist()


def _samples(path: Path) -> list[Figures]:
    with path.open(newline="") as file:
        return [{name: float(it) for name, it in row.items()} for row in csv.DictReader(file)]


def _table(headings: tuple[str, ...], rows: Iterable[list[str]]) -> str:
    lines = [headings, ["---"] * len(headings), *rows]
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)


def report(folder: Path) -> str:
    timeline = Timeline([folder])
    if not timeline.finished:
        raise SystemExit("These logs have no receipt. Set STRATUS_LOG=info,timeline=debug.")
    machines = [_samples(path) for path in folder.glob("machine-*.csv")]
    parts = []
    for number, found in enumerate(json.loads((folder / "cycles.json").read_text())):
        cycle, batches = Cycle(number, found, timeline, machines), found["batches"]
        parts += [
            f"Cycle {number + 1} took {found['cycle_s']:.1f} s. A typical batch took "
            f"{batches['median_s']:.2f} s, "
            f"and the slowest 1% {batches['slowest_1_percent_s']:.2f} s.",
            _table(_PHASE_HEADINGS, cycle.phases()),
            _table(_TAIL_HEADINGS, cycle.tails()),
        ]
    return "\n\n".join(parts)


def main() -> None:
    parser = argparse.ArgumentParser("python -m bench.phases", description=__doc__)
    parser.add_argument("folder", type=Path)
    print(report(parser.parse_args().folder))


if __name__ == "__main__":
    main()
