"""Input that is sent with no booking while a run is under way."""

import contextlib
import math

import pytest

import stratus
from cluster.cases import eventually
from known_issues.marks import defect, open_bug

#: Its iteration never ends if a cell is 0, and fails after about a second if one is 1.
slow = stratus.Model({"t": "f8"}, cross_check=False)


@slow.aggregate
def aggregate(cell, total):
    x = 0.5
    for _ in range(10**15 if cell.t == 0 else 50_000_000 if cell.t == 1 else 0):
        x = math.sin(x + 1)
    if cell.t == 1 and x < 2:
        raise ValueError("it has blown up")
    cell.t += x > 2


@contextlib.contextmanager
def waiting_assignment(cluster, name, initial):
    """A simulation whose first iteration has started, with an assignment of 5 for a later one."""
    sim = cluster.simulation(name, slow, {"t": initial}, shape=(1,))
    try:
        sim.run(1, wait=False)
        ids = map(str, range(1000))
        marks = (sim.assign({"t": initial}, id=id) for id in ids)
        eventually(lambda: next(marks).first_iteration > 1)
        yield sim, sim.assign({"t": 5}, id="waiting")
    finally:
        sim.cancel()


@open_bug("other", "P22")
def test_a_booking_holds_although_its_id_was_first_sent_without_one(cluster, name):
    """The repeat is acknowledged for the iteration that it books, and a cancel then moves it."""
    with waiting_assignment(cluster, name, 0) as (sim, ack):
        with contextlib.suppress(stratus.ConflictError):
            sim.assign({"t": 5}, id=ack.id, at=ack.first_iteration)
            sim.cancel()
        with defect():
            assert sim.batch(ack.id).first_iteration == ack.first_iteration


@open_bug("other", "P22")
def test_a_forks_new_input_follows_the_later_batches_that_it_took(cluster, name):
    """The fork treats what waited in its parent as booked."""
    with waiting_assignment(cluster, name, 0) as (sim, ack):
        fork = sim.fork(f"{name}-fork", later_batches=True)
        newer = fork.assign({"t": 6}, id="newer")
        with defect():
            assert newer.first_iteration >= fork.batch(ack.id).first_iteration


@open_bug("other", "P34", by_timing=True)
def test_a_failed_iteration_fails_with_the_input_that_the_history_lists(cluster, name):
    """The failure moves an assignment into the failed iteration, which would pass with it."""
    with contextlib.suppress(stratus.ModelError), waiting_assignment(cluster, name, 1) as (sim, _):
        with pytest.raises(stratus.ModelError):
            sim.wait(1)
        fork = sim.fork(f"{name}-fork", later_batches=True)
        with defect(pytest.fail.Exception), pytest.raises(stratus.ModelError):
            fork.run(1)
