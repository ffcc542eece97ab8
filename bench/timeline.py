"""Shows what the nodes did between each two commits of one simulation, from their logs.

Run the nodes with `STRATUS_LOG=info,timeline=debug`, and give this the folders of their logs.
Each figure is the mean of the nodes, their maximum, and that of the node whose receipt came last.
"""

import argparse
import re
from collections import defaultdict
from datetime import datetime
from pathlib import Path

import numpy as np

Figures = dict[str, float]

_FIGURE = re.compile(r'(\w+)"?(?:=|: )(?:Some\()?(\d[\d.e-]*)')
_RECEIPTS = re.compile(r"receipts=\[([\d, ]+)]")
_EVENTS = ("adopting a new plan", "node status changed", "node speed changed")
#: Each column's heading, the counters that it adds up, and its unit.
_COLUMNS = {
    "stepping ms": (("stepping_s",), 1e-3),
    "other jobs ms": (("overhead_s",), 1e-3),
    "halo wait ms": (("halo_wait_s",), 1e-3),
    "copy wait ms": (("copy_wait_s",), 1e-3),
    "disk busy ms": (("flush_s",), 1e-3),
    "flushed MB": (("flushed_bytes",), 1e6),
    "blocks in MB": (("copy_bytes", "migrated_bytes"), 1e6),
    "halos in MB": (("halo_bytes",), 1e6),
    "rows in MB": (("observation_bytes",), 1e6),
}


def growth(samples: list[Figures], names: tuple[str, ...], times: list[float]) -> np.ndarray:
    """By how much the sum of some counters grew between each two of `times`."""
    sums = [sum(sample[name] for name in names) for sample in samples]
    # A node that restarts counts from zero again.
    rising = np.cumsum(np.maximum(np.diff(sums, prepend=sums[0]), 0))
    return np.diff(np.interp(times, [sample["at"] for sample in samples], rising))


class Timeline:
    def __init__(self, folders: list[Path]) -> None:
        self.reports: dict[int, list[Figures]] = defaultdict(list)
        self.commits: list[Figures] = []
        self.events: list[tuple[float, str]] = []
        #: For each iteration, when each node sent its last receipt.
        self.finished: dict[int, dict[int, float]] = defaultdict(dict)
        for path in (path for folder in folders for path in folder.rglob("[0-9]*.log")):
            for line in path.read_text(errors="replace").splitlines():
                self._add(line)
        self.commits.sort(key=lambda commit: commit["at"])

    def _add(self, line: str) -> None:
        event = next((event for event in _EVENTS if event in line), None)
        if event is None and " timeline: " not in line:
            return
        at = datetime.fromisoformat(line.split()[0]).timestamp()
        counters = line.partition(" memory=")[0]
        figures = {name: float(value) for name, value in _FIGURE.findall(counters)} | {"at": at}
        if event is not None:
            self.events.append((at, line[line.index(event) :]))
        elif "iteration" in figures:
            self.commits.append(figures)
        else:
            self.reports[int(figures["node"])].append(figures)
            if receipts := _RECEIPTS.search(line):
                for iteration in receipts[1].split(","):
                    self.finished[int(iteration)][int(figures["node"])] = at

    def growth(self, names: tuple[str, ...], times: list[float]) -> dict[int, np.ndarray]:
        """By how much each node's counters grew between each two of `times`."""
        return {node: growth(reports, names, times) for node, reports in self.reports.items()}

    def lines(self) -> list[str]:
        start = min(reports[0]["at"] for reports in self.reports.values())
        times = [start, *(commit["at"] for commit in self.commits)]
        steps = self.growth(("cells",), times)
        columns = [(self.growth(names, times), unit) for names, unit in _COLUMNS.values()]
        rows = list(self.events)
        for index, commit in enumerate(self.commits):
            last, window = int(commit["last_node"]), commit["opened"] - commit["iteration"] + 1
            working = [node for node in steps if steps[node][index] > 0] or [last]
            row = f"{commit['iteration']:6.0f}{1e3 * (commit['at'] - times[index]):7.0f}"
            row += f"{window:5.0f}{commit['chain_blocks']:6.0f}{last:5}"
            for grown, unit in columns:
                each = [grown[node][index] / unit for node in working]
                row += f" |{np.mean(each):4.0f} {max(each):4.0f} {grown[last][index] / unit:4.0f}"
            rows.append((commit["at"], row))
        heading = "      s commit     ms open chain last" + "".join(f" |{c:>14}" for c in _COLUMNS)
        return [heading, *(f"{at - start:7.2f} {row}" for at, row in sorted(rows))]


def main() -> None:
    parser = argparse.ArgumentParser("python -m bench.timeline", description=__doc__)
    parser.add_argument("folders", type=Path, nargs="+")
    timeline = Timeline(parser.parse_args().folders)
    if not timeline.commits:
        parser.error("these logs have no commit; set STRATUS_LOG=info,timeline=debug for the run")
    print("\n".join(timeline.lines()))


if __name__ == "__main__":
    main()
