"""Checks of the simulations that `owners.py` makes: the order of changes, retention and bits."""

import math
from collections import defaultdict
from dataclasses import dataclass, replace
from typing import Any

from . import counting, owners, workload
from .record import Event
from .verdict import Highest, Judge, Promise

# By docs/http.md, only these responses are sure to end a call.
FINAL = (200, 409, 422, 507)
SUPERSEDED = "came after"


@dataclass(frozen=True)
class State:
    """A state that the calls allow. Its `until` is between `low` and `high`."""

    tags: frozenset[tuple[str, int]] = frozenset()
    retention: int | None = owners.RETENTION
    low: int = 0
    high: int = 0
    deleted: bool = False
    passed: int = 0
    """How many of the calls that were given up can no longer take effect."""

    def after(self, call: dict[str, Any]) -> "State":
        tags = frozenset(tag for tag in self.tags if tag[0] != call.get("tag"))
        match call["change"]:
            case _ if self.deleted:
                return self
            case "tag":
                return replace(self, tags=tags | {(call["tag"], call["iteration"])})
            case "untag":
                return replace(self, tags=tags)
            case "retention":
                return replace(self, retention=call["value"])
            case "run":
                until = call["until"]
                return replace(self, low=max(self.low, until), high=max(self.high, until))
            case "cancel":
                high = min(self.high, call["answer"].get("until", self.high))
                return replace(self, low=0, high=high)
        return replace(self, deleted=call["change"] == "delete")

    def explains(self, described: Event) -> bool:
        if self.deleted or not described.ok:
            return self.deleted and not described.ok
        got = described.got
        same = (dict(self.tags), self.retention) == (got["tags"], got["retention"])
        return same and self.low <= got["until"] <= self.high


class Follower:
    """Follows every state that one owner's calls allow, and compares each description."""

    def __init__(self, judge: Judge) -> None:
        self.require = judge.require
        self.states = {State()}
        self.given_up: list[dict[str, Any]] = []
        self.shortest: float = math.inf
        self.may_have_expired: float = 0
        self.reads: list[tuple[Event, bool]] = []

    def follow(self, event: Event) -> None:
        for n, call in enumerate(self.given_up):
            open_to_it = [state for state in self.states if state.passed <= n]
            self.states |= {replace(state.after(call), passed=n + 1) for state in open_to_it}
        retentions = [s.retention for s in self.states if s.retention is not None]
        self.shortest = min([self.shortest, *retentions])
        if event.kind == "owned_call":
            self.called(event.sent)
        elif event.kind == "owned_describe" and event.status in (200, *owners.GONE):
            self.described(event)
        elif event.kind == "owned_read" and event.status in (200, *owners.GONE):
            self.read(event)

    def called(self, call: dict[str, Any]) -> None:
        if call["status"] not in FINAL:
            self.given_up.append(call)
            return
        states = {s.after(call) for s in self.states} if call["status"] == 200 else self.states
        self.states, self.given_up = {replace(state, passed=0) for state in states}, []

    def read(self, event: Event) -> None:
        if not any(state.deleted for state in self.states):
            iteration = event.sent["iteration"]
            tagged = all(iteration in dict(state.tags).values() for state in self.states)
            self.reads.append((event, tagged))

    def described(self, event: Event) -> None:
        fits = {state for state in self.states if state.explains(event)}
        why = f"its owner's calls allow only {list(self.states)[:2]}"
        self.require(Promise.ORDERED, fits, event, why, "P4 P5 P31 P35 P36 P38 P39")
        if not event.ok:
            self.states = fits or {State(deleted=True)}
            return
        got = event.got
        shown = State(frozenset(got["tags"].items()), got["retention"])
        self.states = {replace(s, low=got["until"], high=got["until"]) for s in fits or [shown]}
        self.require(Promise.BOUNDED, got["committed"] <= got["until"], event, "it ran on", "P31")
        self.require(Promise.RESUMES, not got["failure"], event, "a sound model failed", "P33")
        self.retention_holds(event)

    def retention_holds(self, event: Event) -> None:
        limit = self.may_have_expired = max(
            self.may_have_expired, event.got["committed"] - self.shortest
        )
        kept = event.got["oldest"] <= limit
        self.require(Promise.KEPT, kept, event, f"only those before {limit} may expire", "P3 P5")
        for read, tagged in self.reads:
            past = read.status == 410 and read.sent["iteration"] < limit and not tagged
            rows = "P4 P7" if tagged else "P3 P7"
            self.require(Promise.KEPT, read.ok or past, read, "it had not expired", rows)
        self.shortest, self.reads = math.inf, []


def check(judge: Judge) -> None:
    simulations = defaultdict(list)
    for event in judge.events:
        if event.kind.startswith("owned_"):
            simulations[event.sent["name"]].append(event)
    for events in simulations.values():
        follower = Follower(judge)
        for event in events:
            follower.follow(event)
        a_call_has_one_outcome(judge, events)
        names_are_kept_apart(judge, events)
        bits_are_the_reference(judge, events)


def only(events: list[Event], *kinds: str) -> list[Event]:
    return [event for event in events if event.kind.removeprefix("owned_") in kinds]


def a_call_has_one_outcome(judge: Judge, events: list[Event]) -> None:
    outcomes: dict[int, int | None] = {}
    latest = 0
    for event in only(events, "change", "late"):
        sequence = event.sent["call"][1]
        if event.ok:
            why = "it succeeded after a later call"
            judge.require(Promise.ORDERED, sequence >= latest, event, why, "P35 P37")
            latest = max(latest, sequence)
        if event.status in FINAL and SUPERSEDED not in event.got.get("error", ""):
            same = outcomes.setdefault(sequence, event.status) == event.status
            judge.require(Promise.ORDERED, same, event, "a call had two outcomes", "P37")


def names_are_kept_apart(judge: Judge, events: list[Event]) -> None:
    made = None
    for call in (call for call in only(events, "call") if call.sent["status"] in (200, 409)):
        id = call.sent["answer"].get("id")
        match call.sent["change"]:
            case "create":
                made = id
            case "create_again":
                judge.require(Promise.RESUMED, id == made, call, "it was not resumed")
            case "create_another":
                judge.require(Promise.RESUMED, id is None, call, "another definition was accepted")
    for event in only(events, "lookup"):
        judge.require(Promise.GONE, not event.ok, event, "a late copy made it again", "P35 P39")


def may_have_moved(events: list[Event], ack: Event, history: Event, first: int) -> bool:
    """Whether a cancel between the batch and the history explains that it begins in `first`.

    A cancel that was given up may take effect at any commit, until a later call has ended.
    """
    calls = [call for call in only(events, "call") if call.end_s < history.end_s]
    described = (it for it in only(events, "describe") if it.ok)
    committed = Highest((it.end_s, it.got["committed"] or 0) for it in described)

    def explains(cancel: Event) -> bool:
        ended = (it for it in calls if it.sent["status"] in FINAL and it.end_s >= cancel.end_s)
        if min((it.end_s for it in ended), default=math.inf) < ack.start_s:
            return False
        if cancel.sent["status"] not in FINAL:
            return first > committed.by(max(cancel.end_s, ack.start_s))
        return cancel.sent["status"] == 200 and first - 1 == cancel.sent["answer"]["committed"]

    cancels = (call for call in calls if call.sent["change"] == "cancel")
    return first < ack.got["first_iteration"] and any(map(explains, cancels))


def placed_batches(judge: Judge, events: list[Event]) -> list[tuple[int, int]]:
    """The last first iteration and the id of each batch, in order. A cancel may move each once."""
    acks = {ack.got["sequence"]: ack for ack in only(events, "observe") if ack.ok}
    placed = {n: (ack.got["first_iteration"], int(ack.got["id"])) for n, ack in acks.items()}
    for history in (history for history in only(events, "history") if history.ok):
        for batch in history.got["batches"]:
            n, first = batch["sequence"], batch["first_iteration"]
            earlier, id = placed.setdefault(n, (first, int(batch["id"])))
            same = id == int(batch["id"])
            judge.require(Promise.ONCE, same, history, f"{n} has another id", "P19")
            is_unmoved = n in acks and earlier == acks[n].got["first_iteration"]
            fair = first == earlier or (
                is_unmoved and may_have_moved(events, acks[n], history, first)
            )
            judge.require(Promise.ONCE, fair, history, f"{n} moved to {first}", "P19 P22")
            placed[n] = first, id
    return [placed[n] for n in sorted(placed)]


def bits_are_the_reference(judge: Judge, events: list[Event]) -> None:
    if not (reads := [read for read in only(events, "read") if read.ok]):
        return
    batches = placed_batches(judge, events)
    seed, until = only(events, "load")[0].sent["seed"], max(e.sent["iteration"] for e in reads)
    right = [
        workload.fingerprint(state.tobytes()) for state in counting.states(seed, batches, until)
    ]
    for read in reads:
        exact = read.got["cells"] == right[read.sent["iteration"]]
        judge.require(Promise.EXACT, exact, read, "other bits", "P9 P12 P17")
