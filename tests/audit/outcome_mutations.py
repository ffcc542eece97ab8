"""Mutations that the checks of whole outcomes must report."""

from typing import Any

from . import arithmetic, outcomes, rivals, workload
from .mutations import Events, breaks, last, note
from .verdict import Promise

SHAPE = (2, 4, 4)


def sound_drill() -> dict[str, Any]:
    batch = arithmetic.Batch(1, workload.observations(SHAPE, 7))
    states = list(arithmetic.states(workload.initial(SHAPE, 1), [batch], 2))
    facts: dict[str, Any] = {"shape": SHAPE, "seed": 1, "until": 2, "problems": []}
    facts |= {"digests": [*map(workload.digest, states)], "cells": outcomes.cells(states[-1])}
    return facts | {"batches": {"7": 1}, "acknowledged": {"7": 1}}


def publish(events: Events, good: dict[str, int], inputs: dict[str, int]) -> None:
    analyses = [{"iteration": 2, "inputs": inputs, "cells": sound_drill()["cells"]}]
    facts: dict[str, Any] = {"shape": SHAPE, "seed": 1, "iterations": 2, "bad": [], "rejected": []}
    note(events, "published", good=good, analyses=analyses, **facts)


def restore(events: Events, **changes: Any) -> None:
    history = last(events, "history").got
    facts: dict[str, Any] = {"problems": [], "reported": 1, "cells": "0", "batches": {}}
    facts["digests"] = [commit["digest"] for commit in history["commits"]]
    note(events, "restored", **facts | changes)


@breaks(Promise.RESTORED, "a commit is lost")
def restore_less_than_was_archived(events: Events) -> None:
    restore(events, reported=99)


@breaks(Promise.RESTORED, "other bits")
def restore_other_cells(events: Events) -> None:
    restore(events)


@breaks(Promise.RESTORED, "other batches")
def restore_no_batch(events: Events) -> None:
    restore(events)


@breaks(Promise.PUBLISHED, "a file is lost")
def lose_a_file(events: Events) -> None:
    publish(events, {"a": 7, "b": 8}, {"a": 1})


@breaks(Promise.PUBLISHED, "other bits")
def state_other_inputs(events: Events) -> None:
    publish(events, {"a": 7}, {"a": 2})


@breaks(Promise.OVERRULED, "other bits")
def commit_the_wrong_twin(events: Events) -> None:
    note(events, "drill", promise="OVERRULED", **sound_drill() | {"cells": "0"})


@breaks(Promise.UPGRADED, "other batches")
def lose_a_batch_in_an_upgrade(events: Events) -> None:
    note(events, "drill", promise="UPGRADED", **sound_drill() | {"acknowledged": {"8": 3}})


def race(events: Events, second_outcome: str, cells_of: int) -> None:
    answers = [{"content": 1, "outcome": "acknowledged"}, {"content": 2, "outcome": second_outcome}]
    note(events, "rivals", answers=answers, bits=rivals.expected_bits(cells_of))


@breaks(Promise.UNMIXED, "not one winner")
def accept_a_share_of_the_loser(events: Events) -> None:
    race(events, "accepted", cells_of=1)


@breaks(Promise.UNMIXED, "not the winner's cells")
def commit_the_losers_cells(events: Events) -> None:
    race(events, "conflict", cells_of=2)


@breaks(Promise.EXPORTED, "other cells")
def export_other_cells(events: Events) -> None:
    note(events, "exported", committed="a", copies=["a", "b"])
