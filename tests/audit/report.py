"""What `make audit` prints."""

import textwrap
from collections import Counter
from itertools import pairwise

from . import rows
from .record import Event
from .verdict import Promise, Verdict, commit_seen

EXAMPLES = 3


def report(events: list[Event], verdict: Verdict) -> int:
    """Prints the results of the checks, and returns the exit status."""
    requests = [event for event in events if event.node]
    faults = Counter(event.sent["name"] for event in events if event.kind == "fault")
    leaders = sum(event.sent["leader"] for event in events if event.kind == "victims")
    batches = {event.sent["id"] for event in requests if event.kind == "observe" and event.ok}
    commits = max((commit_seen(event) or 0 for event in requests), default=0)
    print(f"{len(requests)} requests, {len(batches)} batches acknowledged, {commits} commits")
    print(f"answers (0 is none): {listing(Counter(str(event.status) for event in requests))}")
    print(f"{faults.total()} faults, {leaders} blows at the leader: {listing(faults)}")
    print(plans(events))
    print("\n checked  violations  promise")
    for promise in Promise:
        violations = verdict.violations.get(promise, [])
        print(f"{verdict.checked[promise]:8}  {len(violations):10}  {promise.value}")
    print("\nThe rows of docs/promises.md, with the number of checks:", *by_row(verdict), sep="\n")
    for promise, violations in verdict.violations.items():
        print(f"\n{promise.value}", *violations[:EXAMPLES], sep="\n  ")
    return 1 if verdict.violations else 0


def by_row(verdict: Verdict) -> list[str]:
    checked, broken, ids = verdict.rows_checked, verdict.rows_broken, rows.documented()
    groups = {
        "BROKEN": [f"{id} ({broken[id]} of {checked[id]})" for id in ids if broken[id]],
        "held": [f"{id} ({checked[id]})" for id in ids if checked[id] and not broken[id]],
        "not checked in this run": [id for id in ids if not checked[id]],
    }
    return [
        textwrap.fill(f"{name}: {', '.join(group)}", 100, subsequent_indent="  ")
        for name, group in groups.items()
        if group
    ]


def plans(events: list[Event]) -> str:
    """Describes how the sampled plans changed, to show whether the load exercised the planner."""
    samples = [
        {str(block[:2]): block[2] for block in event.got["blocks"]}
        for event in events
        if event.kind == "blocks" and event.ok
    ]
    reshaped = sum(len(new.keys() - old.keys()) for old, new in pairwise(samples))
    moved = sum(new[box] != old[box] for old, new in pairwise(samples) for box in new.keys() & old)
    sizes = [len(sample) for sample in samples] or [0]
    twinned = sum(bool(event.got.get("twins")) for event in events if event.kind == "blocks")
    return (
        f"{min(sizes)} to {max(sizes)} blocks; {reshaped} made by a split or a merge, "
        f"{moved} moved; twins in {twinned} of {len(samples)} plans"
    )


def listing(counts: Counter[str]) -> str:
    return ", ".join(f"{name}: {count}" for name, count in sorted(counts.items()))
