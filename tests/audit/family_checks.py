"""Checks of the simulations that `families.py` makes: ids, forks, cancels, retention and bits."""

import itertools
import math
import os
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from typing import Any

from . import arithmetic, workload
from .record import Event
from .verdict import Highest, Judge, Promise, shows


@dataclass(frozen=True)
class Taken:
    """A batch that a simulation has accepted, and when a client first learned that."""

    ack: dict[str, Any]
    content: int
    known_s: float


def _unplaced(ack: dict[str, Any]) -> dict[str, Any]:
    return ack | {"first_iteration": None}


def check(judge: Judge) -> None:
    events = defaultdict(list)
    for event in judge.events:
        if event.kind.startswith("family_"):
            events[event.sent["name"]].append(event)

    def check_family(made: Event) -> None:
        root = Member(judge, events, made, made.sent["name"], made.sent["shape"], {})
        for load in root.of("load")[:1]:
            root.check(workload.initial(tuple(root.shape), load.sent["seed"]))

    with ThreadPoolExecutor(os.cpu_count()) as pool:
        list(pool.map(check_family, judge.answered("family_create")))


class Member:
    def __init__(
        self,
        judge: Judge,
        events: dict[str, list[Event]],
        made: Event,
        name: str,
        shape: list[int],
        inherited: dict[str, Taken],
    ) -> None:
        self.judge, self.require, self.events, self.shape = judge, judge.require, events, shape
        self.made, self.own, self.batches = made, events[name], dict(inherited)
        self.inherited = inherited
        self.base = made.sent.get("iteration", 0)
        states = self.answered("describe", "run", "wait", "cancel")
        self.committed = Highest(
            [(0, self.base), *((e.end_s, e.got["committed"] or 0) for e in states)]
        )
        self.asked = Highest(
            [(0, self.base), *((e.start_s, e.sent["until"]) for e in self.of("run"))]
        )

    def of(self, *kinds: str) -> list[Event]:
        return [event for event in self.own if event.kind.removeprefix("family_") in kinds]

    def answered(self, *kinds: str) -> list[Event]:
        return [event for event in self.of(*kinds) if event.ok]

    def check(self, initial: arithmetic.Columns) -> None:
        self.ids_count_once()
        self.only_cancels_move_batches()
        self.histories_list_the_batches()
        self.progress_holds()
        self.cancels_hold()
        self.commits_are_retained()
        self.bits_are_the_reference(initial)

    def ids_count_once(self) -> None:
        sent_s: dict[str, float] = {}
        sequences = {taken.ack["sequence"] for taken in self.batches.values()}
        for event in self.of("observe"):
            id, content = event.sent["id"], event.sent["content"]
            start_s, taken = sent_s.setdefault(id, event.start_s), self.batches.get(id)
            if event.status == 409:
                fair = taken and taken.content != content
                self.require(
                    Promise.ONCE, fair, event, "a conflict with nothing that it has", "P19"
                )
            elif event.ok and taken:
                same = (_unplaced(taken.ack), taken.content) == (_unplaced(event.got), content)
                self.require(Promise.ONCE, same, event, f"it already had {taken}", "P19 P20")
            elif event.ok:
                self.batches[id] = Taken(event.got, content, event.end_s)
                low, high = self.committed.by(start_s) + 1, self.asked.by(event.end_s) + 1
                due = low <= event.got["first_iteration"] <= high
                self.require(Promise.DURABLE, due, event, f"not in {low} to {high}")
                unused = event.got["sequence"] not in sequences
                self.require(Promise.ONCE, unused, event, "its sequence is taken")
                sequences.add(event.got["sequence"])

    def only_cancels_move_batches(self) -> None:
        """Gives each batch its last first iteration, which is at most the next after any cancel."""
        named = defaultdict(list)
        for event in self.answered("observe", "history"):
            for ack in event.got.get("batches", [event.got]):
                named[ack["id"]].append((event, ack["first_iteration"]))
        sent_s = {event.sent["id"]: event.start_s for event in reversed(self.of("observe"))}
        for id, taken in self.batches.items():
            start_s = math.inf if id in self.inherited else sent_s[id]
            cancels = [
                it for it in self.of("cancel") if (it.end_s if it.ok else math.inf) > start_s
            ]
            after = (it for it in cancels if it.ok and it.start_s > taken.known_s)
            firsts = [taken.ack["first_iteration"], *(it for _, it in named[id])]
            acknowledged = max(firsts)
            first = min([*firsts, *(it.got["committed"] + 1 for it in after)])
            for event, given in named[id]:
                earlier = (it for it in cancels if it.start_s < event.end_s)
                fair = given == acknowledged or (
                    given == first and any(self.may_move(it, start_s, first) for it in earlier)
                )
                why = f"{id} was acknowledged for {acknowledged}, and is in {given}"
                self.require(Promise.ONCE, fair, event, why, "P19 P22")
            self.batches[id] = replace(taken, ack=taken.ack | {"first_iteration": first})

    def may_move(self, cancel: Event, sent_s: float, first: int) -> bool:
        """Whether `first` can have been next when a cancel met the batch that was sent at `sent_s`.

        A response names the commit, unless a late request to run has added more since the cancel.
        """
        is_ahead = first > self.committed.by(max(cancel.start_s, sent_s))
        if not cancel.ok:
            return is_ahead
        if all(run.ok for run in self.of("run") if run.start_s < cancel.end_s):
            return bool(first == cancel.got["committed"] + 1)
        return is_ahead and first <= cancel.got["committed"] + 1

    def histories_list_the_batches(self) -> None:
        for event in self.answered("history"):
            known = [it.ack for it in self.batches.values() if it.known_s < event.start_s]
            same = event.got["batches"] == sorted(known, key=lambda ack: ack["sequence"])
            self.require(Promise.FORKED, same, event, f"it should list {len(known)} batches")
            numbers = [commit["iteration"] for commit in event.got["commits"]]
            end = max(self.committed.by(event.start_s), *numbers) + 1
            whole = numbers == list(range(self.base, end))
            self.require(Promise.KEPT, whole, event, "its history lacks a commit", "P2 P8")

    def progress_holds(self) -> None:
        digests: dict[int, str] = {}
        for event in self.answered("describe", "run", "wait", "cancel"):
            self.require(
                Promise.RESUMES, not event.got["failure"], event, "a sound model failed", "P33"
            )
            if (seen := event.got["committed"]) is not None:
                same = digests.setdefault(seen, event.got["digest"]) == event.got["digest"]
                self.require(Promise.KEPT, same, event, "another digest")
                asked = self.asked.by(event.end_s)
                self.require(Promise.BOUNDED, seen <= asked, event, f"only {asked} was asked for")
        for event in self.answered("describe", "cancel"):
            floor = self.committed.by(event.start_s)
            current = event.got["committed"] >= floor
            self.require(Promise.CURRENT, current, event, f"{floor} was committed before", "P10")

    def cancels_hold(self) -> None:
        """After a cancel, no iteration starts or commits until the next request to run.

        A cancel is skipped if an earlier request to run got no response, since it may arrive late.
        """
        for cancel in self.answered("cancel"):
            if not all(run.ok for run in self.of("run") if run.start_s < cancel.end_s):
                continue
            runs_s = (run.start_s for run in self.of("run") if run.start_s > cancel.end_s)
            end_s, at = min(runs_s, default=math.inf), cancel.got["committed"]
            for state in self.answered("describe"):
                if cancel.end_s < state.start_s and state.end_s < end_s:
                    stopped = state.got["committed"] == state.got["until"] == at
                    self.require(
                        Promise.BOUNDED, stopped, state, f"it was cancelled at {at}", "P31"
                    )
            new = [it for it in self.batches.values() if cancel.end_s < it.known_s < end_s]
            firsts = {taken.ack["first_iteration"] for taken in new}
            due = len(firsts) <= 1 and all(first <= at + 1 for first in firsts)
            self.require(Promise.DURABLE, due, cancel, f"later batches begin in {firsts}")

    def expired_below(self, time_s: float) -> float:
        """The iteration below which commits may have expired by `time_s`.

        A retention applies until the next change. A change with no response may apply at any later
        time.
        """
        changes = [self.made, *self.of("retention")]
        limits = [0.0]
        for change in changes:
            retention = (change.got if change is self.made else change.sent)["retention"]
            ends_s = (e.end_s for e in changes if e.ok and change.ok and e.start_s > change.end_s)
            if retention is not None and change.start_s < time_s:
                limits.append(self.asked.by(min([time_s, *ends_s])) - retention)
        return max(limits)

    def commits_are_retained(self) -> None:
        for event in self.of("read", "fork"):
            if event.status in (200, 410):
                kept = event.ok or event.sent["iteration"] < self.expired_below(event.end_s)
                self.require(Promise.KEPT, kept, event, "expired within its retention", "P3 P5")

    def bits_are_the_reference(self, initial: arithmetic.Columns) -> None:
        batches = [
            arithmetic.Batch(
                it.ack["first_iteration"], workload.observations(self.shape, it.content)
            )
            for it in self.batches.values()
        ]
        due = defaultdict(list)
        for event in self.answered("read", "fork"):
            due[event.sent["iteration"]].append(event)
        states = arithmetic.states(initial, batches, max(due, default=self.base), self.base)
        for iteration, state in zip(itertools.count(self.base), states):
            for event in due[iteration]:
                if event.kind == "family_fork":
                    self.child(event).check(state)
                else:
                    self.require(Promise.EXACT, shows(event, state), event, "other bits")
        for event in self.answered("history"):
            for commit in event.got["commits"][1:]:
                live = [b for b in batches if b.takes_part_in(commit["iteration"])]
                rows = sum(len(batch.columns["z"]) for batch in live)
                why = f"iteration {commit['iteration']} should trigger {rows} observations"
                self.require(Promise.ONCE, commit["statistics"].get("count", 0) == rows, event, why)

    def child(self, fork: Event) -> "Member":
        last = math.inf if fork.sent["later_batches"] else fork.sent["iteration"]
        inherited = {
            id: taken
            for id, taken in self.batches.items()
            if taken.known_s < fork.start_s
            and taken.ack["first_iteration"] <= last
            and id not in fork.sent["without"]
        }
        return Member(self.judge, self.events, fork, fork.sent["child"], self.shape, inherited)
