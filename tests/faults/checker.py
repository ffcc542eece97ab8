"""Holds a history against each promise. It needs no cluster, and trusts nothing that one said.

Each rule yields the ways in which it was broken. One call is *before* another only if it ended
before the other began; nothing else is assumed about time.
"""

import bisect
import itertools
import math
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from functools import cached_property
from typing import Any

import stratus
from stratus.models import storm

from .history import Call, History
from .workload import digest


class Highest:
    """The highest of the values that had been reached before any given time."""

    def __init__(self, timed: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(timed)
        self._times = [time_s for time_s, _ in ordered]
        self._values = list(itertools.accumulate((v for _, v in ordered), max, initial=-1))

    def before(self, time_s: float) -> int:
        return self._values[bisect.bisect_left(self._times, time_s)]


class Facts:
    """What follows from a history that ends with an audit."""

    def __init__(self, history: History, audit: Call) -> None:
        self.history, self.workload = history, history.workload
        self.commits: list[list[Any]] = audit.answer["commits"]
        self.batches = {batch["id"]: batch for batch in audit.answer["batches"]}
        self.listed: list[dict[str, Any]] = audit.answer["batches"]
        self.acks = [call for call in history.of("observe") if call.ok]
        self.sightings = [call for call in history.of("status", "read") if call.answer]
        self.first_sent_s: dict[str, float] = {}
        for call in sorted(history.of("observe"), key=lambda call: call.start_s):
            self.first_sent_s.setdefault(call.asked["id"], call.start_s)
        #: A commit that was surely made, and an iteration past which none can have been opened.
        self.seen = Highest((call.end_s, call.answer["iteration"]) for call in self.sightings)
        runs = [(call.start_s, call.asked["until"]) for call in history.of("run")]
        self.asked_for = Highest([(-math.inf, 0), *runs])

    @cached_property
    def digests(self) -> list[str]:
        """The reference's, for every iteration that anyone saw."""
        initial = self.workload.initial()
        batches = [(b["first_iteration"], self.workload.batch(b["id"])) for b in self.listed]
        until = max(self.seen.before(math.inf), self.commits[-1][0])
        result = stratus.reference(storm, initial, batches, until, progress=False)
        return [digest(initial), *result.attrs["digests"]]


def commits_are_never_lost(facts: Facts) -> Iterator[str]:
    """Promise 1."""
    numbers = [iteration for iteration, *_ in facts.commits]
    if numbers != list(range(numbers[0], numbers[-1] + 1)):
        yield "the list of commits has gaps"
    if numbers[-1] < facts.seen.before(math.inf):
        yield f"commit {facts.seen.before(math.inf)} was seen, but the last is {numbers[-1]}"
    for call in facts.history.of("read"):
        wanted = call.answer.get("iteration", call.asked["iteration"])
        was_committed = wanted is None or wanted <= facts.seen.before(call.start_s) or call.answer
        if call.error == "NotFoundError" and was_committed:
            yield f"a commit was not found: {call}"
        oldest = facts.asked_for.before(call.end_s) - facts.workload.retention
        if call.error == "ExpiredError" and (wanted is None or wanted >= oldest):
            yield f"a commit expired within its retention: {call}"


def every_commit_and_read_equals_the_reference(facts: Facts) -> Iterator[str]:
    """Promises 2 and 3. A batch that was in doubt counts wholly if listed, or else not at all."""
    for iteration, claimed, _ in facts.commits:
        if claimed != facts.digests[iteration]:
            yield f"commit {iteration} is {claimed}, not {facts.digests[iteration]}"
    for call in facts.sightings:
        expected = facts.digests[call.answer["iteration"]]
        if {call.answer["digest"], call.answer.get("digest_of_cells", expected)} != {expected}:
            yield f"expected {expected}: {call}"
        if call.asked.get("iteration") not in (None, call.answer["iteration"]):
            yield f"another iteration was served: {call}"


def each_observation_counts_once(facts: Facts) -> Iterator[str]:
    """Promise 3, by the model's own count, which says more about a cause than a digest does."""
    if len(facts.batches) != len(facts.listed):
        yield "a batch is listed twice"
    rows: Counter[int] = Counter()
    for id, batch in facts.batches.items():
        if id not in facts.first_sent_s or batch["rows"] != len(facts.workload.batch(id)["x"]):
            yield f"a batch is listed that nobody sent: {batch}"
        rows[batch["first_iteration"]] += batch["rows"]
    for iteration, _, statistics in facts.commits:
        live = sum(rows[iteration - age] for age in range(storm.lifetime))
        if iteration > 0 and statistics["count"] != live:
            yield f"iteration {iteration} triggered {statistics['count']} of {live} observations"
    for call in facts.history.of("forge"):
        if call.ok:
            yield f"an id was taken again with other values: {call}"


def acknowledgments_are_kept(facts: Facts) -> Iterator[str]:
    """Promise 4: durable, and the same whenever the batch is sent again."""
    for call in facts.acks:
        if (listed := facts.batches.get(call.asked["id"])) != call.answer:
            yield f"listed at the end as {listed}: {call}"


def batches_join_the_first_iteration_that_has_not_started(facts: Facts) -> Iterator[str]:
    """Promise 4: not one that had committed, nor later than one that nobody had asked for."""
    earlier = {
        name: Highest((call.end_s, call.answer[name]) for call in facts.acks)
        for name in ("first_iteration", "sequence")
    }
    for id in facts.batches.keys() & facts.first_sent_s.keys():
        batch, sent_s = facts.batches[id], facts.first_sent_s[id]
        if batch["first_iteration"] <= max(facts.seen.before(sent_s), 0):
            yield f"it joined an iteration that had committed before it was sent: {batch}"
        overtook = batch["sequence"] <= earlier["sequence"].before(sent_s)
        if overtook or batch["first_iteration"] < earlier["first_iteration"].before(sent_s):
            yield f"it overtook a batch that was acknowledged before it was sent: {batch}"
    for call in facts.acks:
        if call.answer["first_iteration"] > facts.asked_for.before(call.end_s) + 1:
            yield f"it skipped an iteration that had not started: {call}"


def the_newest_is_never_stale(facts: Facts) -> Iterator[str]:
    """Promises 5 and 6: whichever node answers, it knows all that any had said before."""
    runs = Highest((call.end_s, call.asked["until"]) for call in facts.history.of("run") if call.ok)
    for call in facts.sightings:
        iteration, known = call.answer["iteration"], facts.seen.before(call.start_s)
        if call.asked.get("iteration") is None and iteration < known:
            yield f"{known} had been seen: {call}"
        if call.answer.get("until", math.inf) < runs.before(call.start_s):
            yield f"an acknowledged run was forgotten: {call}"
        if iteration > facts.asked_for.before(call.end_s):
            yield f"nobody had asked for this iteration: {call}"


def a_minority_promises_nothing(facts: Facts) -> Iterator[str]:
    """Promise 5, for the nodes that the nemesis says were too few, and for as long."""
    calls = [*facts.acks, *facts.sightings, *(c for c in facts.history.of("run") if c.ok)]
    for span in facts.history.of("minority"):
        for call in calls:
            if call.node in span.asked["nodes"] and call.end_s < span.end_s:
                # An old commit, or the old answer to a batch sent again, promises nothing new.
                since_s = facts.first_sent_s.get(call.asked.get("id", ""), call.start_s)
                if since_s > span.start_s and call.asked.get("iteration") is None:
                    yield f"answered from a minority: {call}"


def progress_resumes(facts: Facts) -> Iterator[str]:
    """Promise 5. A client demands progress only when enough of the cluster is well."""
    for call in facts.history.of("progress"):
        if not call.ok:
            yield f"no progress: {call}"


def faults_cost_only_time(facts: Facts) -> Iterator[str]:
    """No call that was right is refused as wrong, and no fault is taken for the model's."""
    allowed = {
        "observe": {"CapacityError"},
        "forge": {"CapacityError", "ConflictError"},
        "read": {"NotFoundError", "ExpiredError"},
        "run": set(),
        "status": set(),
    }
    for call in facts.history.of(*allowed):
        expected = {None, "Unfinished", "UnavailableError", *allowed[call.kind]}
        if call.error not in expected or call.answer.get("failure"):
            yield f"unexpected: {call}"


RULES: list[Callable[[Facts], Iterator[str]]] = [
    commits_are_never_lost,
    every_commit_and_read_equals_the_reference,
    each_observation_counts_once,
    acknowledgments_are_kept,
    batches_join_the_first_iteration_that_has_not_started,
    the_newest_is_never_stale,
    a_minority_promises_nothing,
    progress_resumes,
    faults_cost_only_time,
]


def violations(history: History) -> dict[str, list[str]]:
    """The first few violations of each rule that is broken."""
    audits = history.of("audit")
    if not audits or not audits[-1].ok:
        return {
            "audit": [f"the history does not end with a whole audit: {a.message}" for a in audits]
            or ["there is none"]
        }
    facts = Facts(history, audits[-1])
    found = {rule.__name__: list(itertools.islice(rule(facts), 3)) for rule in RULES}
    return {name: broken for name, broken in found.items() if broken}


def summary(history: History) -> str:
    """How much there was to check."""
    counts = Counter((call.kind, call.ok) for call in history.calls)
    kinds = ("observe", "read", "status", "fault", "minority")
    calls = [f"{kind} {counts[kind, True]} (+{counts[kind, False]} failed)" for kind in kinds]
    newest = max((call.answer.get("iteration", 0) for call in history.calls), default=0)
    return f"seed {history.workload.seed}: {newest} commits; {', '.join(calls)}"
