"""The checker can fail: each rule catches a true history that has been falsified in its way."""

import contextlib
import copy
import dataclasses
from collections.abc import Callable

import pytest

from .checker import RULES, violations
from .history import Call, History
from .rig import Rig
from .workload import Workload


@pytest.fixture(scope="module")
def truth(tmp_path_factory: pytest.TempPathFactory) -> History:
    folder = tmp_path_factory.mktemp("truth")
    with contextlib.closing(Rig(folder, Workload(seed=1), nodes=3)) as rig:
        rig.clients.patient.wait(20)
        rig.progress()
        assert rig.clients.observe("pinned", rig.nodes[0].url, rig.clients.patient).ok
        rig.verify()
    return History.load(folder / "history.jsonl")


def last(history: History, kind: str) -> Call:
    return [call for call in history.of(kind) if call.ok][-1]


def audited(history: History, what: str) -> list:
    return last(history, "audit").answer[what]


def pinned(history: History) -> Call:
    return next(call for call in history.of("observe") if call.asked["id"] == "pinned")


def lose_commits(history: History) -> None:
    audited(history, "commits").pop()


def expire_the_newest(history: History) -> None:
    newest = [call for call in history.of("read") if call.asked["iteration"] is None][-1]
    newest.answer, newest.error = {}, "ExpiredError"


def serve_a_mixed_read(history: History) -> None:
    last(history, "read").answer["digest_of_cells"] = "0" * 16


def apply_a_batch_that_is_not_listed(history: History) -> None:
    audited(history, "batches").remove(pinned(history).answer)
    pinned(history).error = "UnavailableError"


def trigger_an_observation_twice(history: History) -> None:
    audited(history, "commits")[-1][2]["count"] += 1


def lose_an_acknowledged_batch(history: History) -> None:
    audited(history, "batches").remove(pinned(history).answer)


def put_off_a_batch(history: History) -> None:
    pinned(history).answer["first_iteration"] += 100


def backdate_a_batch(history: History) -> None:
    audited(history, "batches")[-1]["first_iteration"] = 1


def serve_an_old_commit_as_the_newest(history: History) -> None:
    iteration, digest, _ = audited(history, "commits")[1]
    late_s = last(history, "audit").end_s + 1
    answer = {"iteration": iteration, "digest": digest}
    history.calls.append(Call(-1, "read", None, {"iteration": None}, late_s, late_s, answer, None))


def acknowledge_from_a_minority(history: History) -> None:
    call = pinned(history)
    span = {"asked": {"nodes": [call.node]}, "start_s": call.start_s - 1, "end_s": call.end_s + 1}
    history.calls.append(dataclasses.replace(call, kind="minority", **span))


def stall(history: History) -> None:
    last(history, "progress").error = "UnavailableError"


def blame_the_model(history: History) -> None:
    last(history, "run").error = "ModelError"


LIES: dict[Callable[[History], None], str] = {
    lose_commits: "commits_are_never_lost",
    expire_the_newest: "commits_are_never_lost",
    serve_a_mixed_read: "every_commit_and_read_equals_the_reference",
    apply_a_batch_that_is_not_listed: "every_commit_and_read_equals_the_reference",
    trigger_an_observation_twice: "each_observation_counts_once",
    lose_an_acknowledged_batch: "acknowledgments_are_kept",
    put_off_a_batch: "batches_join_the_first_iteration_that_has_not_started",
    backdate_a_batch: "batches_join_the_first_iteration_that_has_not_started",
    serve_an_old_commit_as_the_newest: "the_newest_is_never_stale",
    acknowledge_from_a_minority: "a_minority_promises_nothing",
    stall: "progress_resumes",
    blame_the_model: "faults_cost_only_time",
}


def test_every_rule_catches_its_lie(truth: History) -> None:
    assert set(LIES.values()) == {rule.__name__ for rule in RULES}
    for lie, rule in LIES.items():
        lie(history := copy.deepcopy(truth))
        assert rule in violations(history), lie.__name__
