"""A short audit passes, and the checker catches a record doctored against each promise."""

import copy
import hashlib
import json
from collections.abc import Callable
from contextlib import closing
from dataclasses import replace
from pathlib import Path

import numpy as np
import pyarrow.parquet

from . import arithmetic, runs
from .nodes import cluster
from .promises import Promise, check
from .record import Event, Recorder

VECTORS = Path(__file__).parents[1] / "vectors"
Events = list[Event]


def test_the_auditors_arithmetic_gives_the_published_digests() -> None:
    expected = json.loads((VECTORS / "expected.json").read_text())
    batches = []
    for name, first_iteration in expected["first_iteration"].items():
        table = pyarrow.parquet.read_table(VECTORS / name)
        columns = {column: table[column].to_numpy() for column in table.column_names}
        batches.append(arithmetic.Batch(first_iteration, columns))
    states = arithmetic.states(dict(np.load(VECTORS / "initial.npz")), batches, until=51)
    for iteration, state in enumerate(states):
        for field, digest in expected["sha256"].get(str(iteration), {}).items():
            assert hashlib.sha256(state[field].tobytes()).hexdigest() == digest


def last(events: Events, kind: str) -> Event:
    return [event for event in events if event.kind == kind and event.ok][-1]


def lose_a_commit(events: Events) -> None:
    last(events, "read").status = 404


def expire_the_newest_commit(events: Events) -> None:
    last(events, "read").status = 410


def change_a_digest(events: Events) -> None:
    last(events, "describe").got["digest"] = "0" * 16


def serve_the_iteration_before(events: Events) -> None:
    last(events, "read").sent["iteration"] -= 1


def trigger_an_observation_twice(events: Events) -> None:
    last(events, "history").got["commits"][-1]["statistics"]["count"] += 1


def answer_a_resend_anew(events: Events) -> None:
    last(events, "observe").got["first_iteration"] += 1


def forget_a_batch(events: Events) -> None:
    last(events, "history").got["batches"].pop()


def put_off_a_batch(events: Events) -> None:
    last(events, "observe").got["first_iteration"] += 10_000


def answer_while_cut_off(events: Events) -> None:
    answer = last(events, "describe")
    events.append(Event("stranded", answer.start_s - 1, answer.end_s, {"nodes": [answer.node]}))


def never_finish(events: Events) -> None:
    events.pop()


def answer_from_an_old_disk(events: Events) -> None:
    end_s, node = events[-1].end_s, last(events, "describe").node
    events.append(Event("start", end_s, end_s, {"node": node, "disk": "old"}))
    events.append(Event("status", end_s + 1, end_s + 2, {}, node, 200, {"committed": 0}))


def name_an_old_commit_the_newest(events: Events) -> None:
    first, end_s = next(e for e in events if e.kind == "wait" and e.ok), events[-1].end_s
    events.append(replace(first, kind="describe", start_s=end_s, end_s=end_s + 1))


def run_ahead(events: Events) -> None:
    last(events, "describe").got["committed"] += 20


def crash_a_handler(events: Events) -> None:
    last(events, "describe").status = 500


DOCTORINGS: dict[Callable[[Events], None], Promise] = {
    lose_a_commit: Promise.KEPT,
    expire_the_newest_commit: Promise.KEPT,
    change_a_digest: Promise.KEPT,
    serve_the_iteration_before: Promise.EXACT,
    trigger_an_observation_twice: Promise.ONCE,
    answer_a_resend_anew: Promise.ONCE,
    forget_a_batch: Promise.DURABLE,
    put_off_a_batch: Promise.DURABLE,
    answer_while_cut_off: Promise.REFUSED,
    never_finish: Promise.RESUMES,
    answer_from_an_old_disk: Promise.CAUGHT_UP,
    name_an_old_commit_the_newest: Promise.CURRENT,
    run_ahead: Promise.BOUNDED,
    crash_a_handler: Promise.ERRORS,
}


def test_the_promises_hold_under_faults(tmp_path: Path) -> None:
    faults = ["cut_minority", "wipe", "roll_back_and_kill_all"]
    events = runs.here(tmp_path, 1, 15, runs.installed_program(), 3, faults)
    verdict = check(events)
    assert verdict.violations == {}
    assert verdict.checked[Promise.EXACT] > 0


def test_a_doctored_record_fails(tmp_path: Path) -> None:
    with (
        closing(Recorder(tmp_path / "starts.jsonl")) as starts,
        cluster(runs.installed_program(), tmp_path, 3, starts) as (nodes, _),
    ):
        token = (tmp_path / "cluster" / "token").read_text().strip()
        events = runs.elsewhere(tmp_path, 2, 0, [node.url for node in nodes], token, tls=None)
    assert check(events).violations == {}
    for doctor, promise in DOCTORINGS.items():
        doctored = copy.deepcopy(events)
        doctor(doctored)
        assert promise in check(doctored).violations, doctor.__name__
