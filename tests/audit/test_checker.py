"""The audit's arithmetic is right, and its checker detects a violation of each promise."""

import copy
import hashlib
import json
import random
import threading
from dataclasses import replace
from pathlib import Path

import numpy as np
import pyarrow.parquet

from . import answers, arithmetic, outcome_mutations, record, runs
from .client import Client
from .experiments import Experiment
from .families import Family
from .load import Load
from .mutations import MUTATIONS
from .nodes import cluster
from .owners import Owner
from .promises import check
from .record import Event
from .scenarios import SCENARIOS
from .verdict import Judge, Promise
from .workflows import Workflows
from .workload import LEASED_SHAPE

VECTORS = Path(__file__).parents[1] / "vectors"
SMALL = SCENARIOS["small"]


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


def test_a_node_that_has_returned_may_be_said_to_respond() -> None:
    silence = Event("silenced", 0, 0, {"node": "back", "id": 9})
    start = Event("start", 20, 20, {"node": "back", "disk": "own"})
    judge = Judge([silence, start, Event("remove", 140, 141, {"id": 9}, "a node", 409)])
    answers.nodes_leave_as_documented(judge)
    assert (judge.verdict.checked[Promise.REMOVED], judge.verdict.violations) == (1, {})


def sound_record(folder: Path) -> list[Event]:
    """Records every kind of request on a cluster with no faults."""
    scenario = replace(SMALL, nodes=3, roomy=True)
    with (
        runs.recording(folder) as recorder,
        cluster(runs.installed_program(), folder, scenario, recorder) as (nodes, _),
    ):
        token = (folder / "cluster" / "token").read_text().strip()
        client = Client(recorder, [node.url for node in nodes], token, "audit", scenario.shape)
        load, rng = Load(client, scenario, seed=2), random.Random(2)
        load.create()
        load.finish()
        hurry = threading.Event()
        hurry.set()
        workflows = Workflows(replace(client, timeout_s=60), hurry)
        workflows.fork(rng, base=2, without=[], poison=True)
        workflows.revoke(rng)
        Workflows(workflows.client, threading.Event()).reorder(rng)
        workflows.lease(random.Random(1), named_only=True)
        Family(workflows, hurry, random.Random(1), LEASED_SHAPE).live(cycles=1)
        Owner(workflows, threading.Event(), random.Random(1)).live(steps=12)
        Experiment(workflows, threading.Event(), random.Random(1)).live(calls=25)
    return record.load(folder / runs.RECORD)


def test_a_mutated_record_fails(tmp_path: Path) -> None:
    events = sound_record(tmp_path)
    outcome_mutations.publish(events, {"a": 7}, {"a": 1})
    assert check(events).violations == {}
    for mutation, (promise, complaint) in MUTATIONS.items():
        # Repeating an experiment takes a second, so only its own mutations do.
        kept = [e for e in events if e.kind != "experiment" or promise is Promise.REPEATABLE]
        mutated = copy.deepcopy(kept)
        mutation(mutated)
        complaints = check(mutated).violations.get(promise, [])
        assert any(complaint in each.partition(": {")[0] for each in complaints), mutation.__name__
    assert {promise for promise, _ in MUTATIONS.values()} == set(Promise)
