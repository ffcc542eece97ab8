"""Repeats each experiment's calls with `stratus.reference`, by the rules in docs/reading.md."""

from collections import defaultdict
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np
import xarray as xr
from scipy.ndimage import maximum_filter

import stratus

from . import experiments
from .experiments import bits, fields, masts, table, table_bits
from .record import Event
from .verdict import Judge, Promise


@dataclass
class Lineage:
    """What a simulation starts from, and its inputs."""

    model: stratus.Model
    grid: stratus.Grid
    seed: int
    base: int
    state: Any
    statistics: dict[str, float]
    inputs: list[tuple[stratus.Ack, int]] = field(default_factory=list)
    probes: dict[int, int] = field(default_factory=dict)
    """The first iteration of each probe, by its content."""
    set_aside: frozenset[str] = frozenset()
    """The batches that failed their first iteration, and so take part in none."""

    @property
    def used(self) -> list[tuple[stratus.Ack, int]]:
        return [(ack, content) for ack, content in self.inputs if ack.id not in self.set_aside]

    def live(self, iteration: int) -> list[str]:
        return [
            ack.id
            for ack, _ in self.used
            if 0 <= iteration - ack.first_iteration < (ack.lifetime or experiments.LIFETIME)
        ]

    def results(self, ends: set[int]) -> dict[int, xr.Dataset]:
        """The reference's result from each of `ends` to the next, by its last iteration."""
        batches = [
            (ack, fields(self.grid.shape, it) if ack.is_assignment else table(self.grid, it))
            for ack, it in self.used
        ]
        probes = {str(content): masts(self.grid, content) for content in self.probes}
        results, start, state, sums = {}, self.base, self.state, self.statistics
        for end in sorted(ends | {self.base}):
            options: dict[str, Any] = {"grid": self.grid, "seed": self.seed, "probes": probes}
            results[end] = result = stratus.reference(
                self.model, state, batches, end, start=start, statistics=sums, **options
            )
            start, state = end, {name: result[name].values for name in experiments.FIELDS}
            sums = sums | {k: v[-1] for k, v in result.attrs["statistics"].items() if len(v)}
        return results


def calls_succeed(judge: Judge, events: list[Event]) -> None:
    shrunk = [fault for fault in judge.of("fault") if fault.sent["name"] == "fill_all_disks"]
    for event in events:
        if error := event.sent.get("error"):
            is_full = any(span.start_s < event.end_s < span.end_s for span in shrunk)
            earned = is_full and error.startswith("CapacityError")
            judge.require(Promise.RESUMES, earned, event, "a call failed")


def check(judge: Judge) -> None:
    calls_succeed(judge, judge.of("experiment"))
    calls: dict[str, list[Event]] = defaultdict(list)
    for event in judge.of("experiment"):
        calls[event.sent["name"]].append(event)
    forks: dict[str, Lineage] = {}
    for name, events in calls.items():
        if (made := events[0].sent)["what"] == "create":
            grid = stratus.Grid(made["shape"], periodic=made["periodic"])
            state = fields(grid.shape, made["content"], is_whole=True)
            model = experiments.model(made["substeps"])
            forks[name] = Lineage(model, grid, made["seed"], 0, state, {})
        if name in forks:
            forks |= Repetition(judge, forks.pop(name), events).check()


class Repetition:
    def __init__(self, judge: Judge, lineage: Lineage, events: list[Event]) -> None:
        self._judge, self._lineage, self._events = judge, lineage, events
        self._forks: dict[str, Lineage] = {}
        newest, ends = lineage.base, set()
        # Whether some input was waiting when a run was asked for, and the newest commit then.
        self._before: dict[int, tuple[bool, int]] = {}
        for event in events:
            call = event.sent
            if call["what"] == "input":
                ack = stratus.Ack(**call["ack"])
                booked = (call["at"] or newest + 1, call["lifetime"])
                self._require((ack.first_iteration, ack.lifetime) == booked, event, "not as booked")
                lineage.inputs.append((ack, call["content"]))
            elif call["what"] == "set_aside":
                lineage.set_aside |= {call["id"]}
            elif call["what"] == "probe":
                lineage.probes[call["content"]] = newest + 1
            elif call["what"] == "run":
                is_waiting = any(ack.first_iteration == newest + 1 for ack, _ in lineage.inputs)
                self._before[id(event)], newest = (is_waiting, newest), call["reached"]
            ends.add(call.get("iteration", lineage.base))
        self._results = lineage.results(ends | {newest})
        self._digests, self._sums = {}, {lineage.base: lineage.statistics}
        for end, result in self._results.items():
            digests, sums = result.attrs["digests"], result.attrs["statistics"]
            for place, iteration in enumerate(range(end + 1 - len(digests), end + 1)):
                self._digests[iteration] = digests[place]
                self._sums[iteration] = {name: sums[name][place] for name in sums}

    def check(self) -> dict[str, Lineage]:
        """Checks each call, and returns the forks that were made."""
        for event in self._events:
            if method := getattr(self, f"_{event.sent['what']}", None):
                method(event, event.sent)
        return self._forks

    def _require(self, holds: object, event: Event, otherwise: str) -> None:
        is_assigned = any(ack.is_assignment for ack, _ in self._lineage.inputs)
        is_restored = any(each.sent["what"] == "undelete" for each in self._events)
        rows = "P80 " * is_assigned + "P81" + " P82" * is_restored
        self._judge.require(Promise.REPEATABLE, holds, event, otherwise, rows)

    def _run(self, event: Event, call: dict[str, Any]) -> None:
        is_waiting, newest = self._before[id(event)]
        first = newest + (is_waiting or newest == self._lineage.base)
        ruled = range(first, call["reached"] + 1) if call["below"] is not None else ()
        due = next((k for k in ruled if self._sums[k]["noise"] < call["below"]), call["until"])
        self._require(call["reached"] == due, event, f"the run was to end at {due}")

    def _read(self, event: Event, call: dict[str, Any]) -> None:
        y, x = (slice(low, low + call["size"]) for low in call["low"])
        window = self._results[call["iteration"]].isel(y=y, x=x)
        self._require(bits(window) == call["bits"], event, "other cells")

    def _product(self, event: Event, call: dict[str, Any]) -> None:
        t = self._results[call["iteration"]]["t"].values
        edges = ["wrap" if wraps else "nearest" for wraps in self._lineage.grid.periodic]
        near = maximum_filter(t, 2 * experiments.RADIUS + 1, mode=edges)
        due = xr.Dataset({"near": (("y", "x"), near), "warm": np.float64((t > 0).sum())})
        self._require(bits(due) == call["bits"], event, "other products")

    def _diagnostics(self, event: Event, call: dict[str, Any]) -> None:
        ids = [ack.id for ack, _ in self._lineage.used if not ack.is_assignment]
        tables = dict(zip(ids, self._results[call["iteration"]].attrs["diagnostics"], strict=True))
        self._require(table_bits(tables[call["id"]]) == call["bits"], event, "other diagnostics")

    def _undelete(self, event: Event, call: dict[str, Any]) -> None:
        self._require(call["restored"] == call["newest"], event, "an archived commit is lost")

    def _fork(self, event: Event, call: dict[str, Any]) -> None:
        parent, base = self._lineage, call["iteration"]
        self._forks[call["child"]] = replace(
            parent,
            model=experiments.model(call["substeps"]) if call["substeps"] else parent.model,
            seed=parent.seed if call["seed"] is None else call["seed"],
            base=base,
            state={name: self._results[base][name].values for name in experiments.FIELDS},
            statistics=self._sums[base],
            inputs=[
                (ack, content)
                for ack, content in parent.inputs
                if ack.id not in call["without"]
                and (call["later_batches"] or ack.first_iteration <= base)
            ],
            probes=dict.fromkeys(parent.probes, base + 1),
        )

    def _history(self, event: Event, call: dict[str, Any]) -> None:
        lineage = self._lineage
        self._require(call["ids"] == [ack.id for ack, _ in lineage.inputs], event, "other batches")
        self._require(len(call["commits"]) == len(self._digests), event, "other commits")
        for commit, k in zip(call["commits"], self._digests, strict=False):
            due = [self._digests[k], self._sums[k], lineage.live(k)]
            self._require(commit == due, event, f"commit {k} is {commit}, and not {due}")
        for content, first in lineage.probes.items():
            parts = [result.attrs["probes"][str(content)] for result in self._results.values()]
            readings = xr.concat(parts, "iteration").sel(iteration=slice(first, None))
            self._require(call["probes"][str(content)] == bits(readings), event, "other readings")
