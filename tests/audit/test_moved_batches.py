"""The checkers let a batch move only to where a cancel can have put it."""

from collections import defaultdict

import pytest

from .family_checks import Member
from .owner_checks import placed_batches
from .record import NO_ANSWER, Event
from .verdict import Judge

ACK = {"id": "7", "sequence": 0, "first_iteration": 9}
BEFORE, AFTER, TOO_LATE = 2, 6, 10
moves = pytest.mark.parametrize(
    ("cancel_s", "status", "listed", "is_fair"),
    [
        (AFTER, 200, {"first_iteration": 6}, True),
        (AFTER, 200, {"first_iteration": 5}, False),
        (AFTER, 200, {"first_iteration": 7}, False),
        (AFTER, 200, {"first_iteration": 6, "id": "8"}, False),
        (BEFORE, 200, {"first_iteration": 6}, False),
        (TOO_LATE, NO_ANSWER, {"first_iteration": 6}, False),
        (BEFORE, NO_ANSWER, {"first_iteration": 4}, True),
        (AFTER, NO_ANSWER, {"first_iteration": 9}, True),
        (AFTER, NO_ANSWER, {"first_iteration": 3}, False),
        (AFTER, NO_ANSWER, {"first_iteration": 10}, False),
    ],
)


def record(side: str, cancel: Event, listed: dict[str, object]) -> list[Event]:
    """Commit 3 is seen, a batch is acknowledged for iteration 9, and a history lists it."""
    history = {"batches": [ACK | listed], "commits": [{"iteration": k} for k in range(6)]}
    events = [
        Event(f"{side}_run", 0, 0, {"until": 20}, status=200, got={"committed": 0}),
        Event(f"{side}_describe", 1, 1, {}, status=200, got={"committed": 3}),
        Event(f"{side}_observe", 4, 5, {"id": "7", "content": 7}, status=200, got=ACK),
        Event(f"{side}_history", 8, 9, {}, status=200, got=history),
    ]
    return sorted([*events, cancel], key=lambda event: event.end_s)


@moves
def test_an_owners_batch(
    cancel_s: int, status: int, listed: dict[str, object], is_fair: bool
) -> None:
    call = {"change": "cancel", "status": status, "answer": {"committed": 5}}
    judge = Judge([])
    placed_batches(judge, record("owned", Event("owned_call", cancel_s, cancel_s, call), listed))
    assert (not judge.verdict.violations) == is_fair


@moves
def test_a_familys_batch(
    cancel_s: int, status: int, listed: dict[str, object], is_fair: bool
) -> None:
    cancel = Event("family_cancel", cancel_s, cancel_s, {}, status=status, got={"committed": 5})
    events = defaultdict(list, root=record("family", cancel, listed))
    member = Member(judge := Judge([]), events, Event("family_create", 0, 0, {}), "root", [], {})
    member.ids_count_once()
    member.only_cancels_move_batches()
    member.histories_list_the_batches()
    assert (not judge.verdict.violations) == is_fair
