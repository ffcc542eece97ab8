"""Checks of the simulations from `Workflows.lease`: their bits, and how long a lease lasts."""

import itertools
import math
from collections import defaultdict

from . import arithmetic, workload
from .disk_faults import ROOM_IS_MEASURED_S
from .record import Event
from .verdict import OPEN_AT_ONCE, Judge, Promise, shows

LEASE_S = 60
# The time that nodes may take to respond again after a fault has ended.
BACK_S = 10
# These faults leave no disk space. The cluster may then drop the copies of leased commits, and end
# the leases of expired ones.
NO_ROOM = ("fill_all_disks", "fail_all_disks")
# These faults never make a copy unreachable.
ORDERLY = ("drain", "drain_many", "remove_the_living")


def check(judge: Judge) -> None:
    simulations = defaultdict(list)
    for event in judge.events:
        if event.kind.startswith("lease_"):
            simulations[event.sent["name"]].append(event)
    faults, harms = judge.of("fault"), judge.of("lost", "drained", "removed")
    for events in simulations.values():
        bits_are_the_reference(judge, events)
        if judge.setup["roomy"]:
            leases_hold(judge, events, faults, harms)
        leases_end(judge, events)
        a_cancel_holds(judge, events)


def only(events: list[Event], *kinds: str) -> list[Event]:
    return [event for event in events if event.kind.removeprefix("lease_") in kinds]


def bits_are_the_reference(judge: Judge, events: list[Event]) -> None:
    if not (reads := [read for read in only(events, "read") if read.ok]):
        return
    initial = workload.initial(workload.LEASED_SHAPE, only(events, "load")[0].sent["seed"])
    content = only(events, "observe")[0].sent["content"]
    batch = arithmetic.Batch(1, workload.observations(workload.LEASED_SHAPE, content))
    *_, state = arithmetic.states(initial, [batch], reads[0].sent["iteration"])
    for read in reads:
        judge.require(Promise.EXACT, shows(read, state), read, "other bits")


def grants(events: list[Event]) -> list[Event]:
    """The requests that take a lease, whether or not they succeeded."""
    return [event for event in only(events, "hold", "read") if not event.sent.get("if_stored")]


def releases(events: list[Event], grant: Event) -> list[Event]:
    return [e for e in only(events, "release") if grant.sent.get("reader") in e.sent["readers"]]


def leases_hold(judge: Judge, events: list[Event], faults: list[Event], harms: list[Event]) -> None:
    """A leased commit stays readable.

    Status 410 means that the lease ended, which it may only for lack of room. Status 409 is
    allowed while a fault makes both copies unreachable.
    """
    granted = [grant for grant in grants(events) if grant.ok]
    for read in only(events, "read"):
        held = any(
            grant.end_s < read.start_s
            and read.end_s < grant.start_s + LEASE_S
            and all(read.end_s < release.start_s for release in releases(events, grant))
            for grant in granted
        )
        if held and read.status in (200, 409, 410):
            since = [f for f in faults if f.start_s < read.end_s and granted[0].start_s < f.end_s]
            made_s = only(events, "run")[0].start_s
            harmed = [harm for harm in harms if made_s < harm.end_s < read.end_s]
            lost = read.status == 409 and may_take_both(harmed)
            lost |= read.status == 409 and any(fault.sent["name"] in NO_ROOM for fault in since)
            lost |= read.status == 410 and any(
                fault.sent["name"] in NO_ROOM
                and fault.start_s < read.end_s
                and granted[0].start_s < fault.end_s + ROOM_IS_MEASURED_S
                for fault in faults
            )
            hiding = [fault for fault in since if fault.sent["name"] not in ORDERLY]
            hidden = read.status == 409 and bool(read.sent.get("if_stored"))
            hidden &= any(read.start_s < fault.end_s + BACK_S for fault in hiding)
            judge.require(Promise.LEASED, read.ok or lost or hidden, read, "it was still leased")


def may_take_both(harms: list[Event]) -> bool:
    """Whether these events may have destroyed both copies of a leased commit.

    Leased commits are not repaired while they can be recomputed. A drain or a loss may leave one
    copy, and the later loss of another node may destroy that copy. That never excuses a 410.
    """
    return any(
        later.kind == "lost" and later.sent["node"] != earlier.sent["node"]
        for earlier, later in itertools.combinations(harms, 2)
    )


def leases_end(judge: Judge, events: list[Event]) -> None:
    """A commit expires once all its leases are released.

    A request for a lease that got no response may arrive after the release. Nothing is required in
    that case.
    """
    ended_s = max(
        (
            min((e.end_s for e in releases(events, grant) if e.ok and grant.ok), default=math.inf)
            for grant in grants(events)
        ),
        default=math.inf,
    )
    for read in only(events, "read"):
        if ended_s < read.start_s and read.status in (200, 409, 410):
            judge.require(Promise.LEASED, not read.ok, read, "all its readers had let go")


def a_cancel_holds(judge: Judge, events: list[Event]) -> None:
    """A cancelled run stops, unless a request to run got no response and may have arrived late."""
    cancels = [cancel for cancel in only(events, "cancel") if cancel.ok]
    if cancels and all(run.ok for run in only(events, "run")):
        limit = cancels[0].got["committed"] + OPEN_AT_ONCE
        for state in (state for state in only(events, "describe") if state.ok):
            stopped = state.got["committed"] <= state.got["until"] <= limit
            judge.require(
                Promise.BOUNDED, stopped, state, f"cancelled with at most {limit} open", "P31"
            )
