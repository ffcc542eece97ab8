"""A table with no id is new, or is refused. It is never dropped for an equal one."""

import pickle

import pytest

import stratus
from cluster.test_whole_tables import summing
from stratus.client.sending import Sender

READING = {"x": [1.0], "v": [2.0]}


@pytest.fixture
def sim(cluster, name):
    return summing(cluster, name, lifetime=1)


def total(sim, until):
    return float(sim.run(until)["θ"][1])


def test_equal_readings_all_count_in_one_cycle_and_in_the_next(sim):
    sim.observe(READING)
    sim.observe(READING)
    sim.ingest([(None, READING)] * 8)
    assert total(sim, 1) == 20
    sim.observe(READING)
    assert total(sim, 2) == 22


def test_a_fork_takes_a_reading_that_equals_an_inherited_one(sim):
    sim.observe(READING)
    sim.run(1)
    fork = sim.fork(f"{sim.name}-fork")
    fork.observe(READING)
    assert total(fork, 2) == 4


def test_another_handles_equal_table_is_refused_until_it_has_an_id(cluster, sim):
    others = [cluster.open(sim.name), pickle.loads(pickle.dumps(sim))]
    first = sim.observe(READING)
    for other in [*others, cluster.open(sim.name)] * 2:
        with pytest.raises(stratus.ConflictError, match=first.id):
            other.observe(READING)
    assert other.observe(READING, first.id) == first
    other.observe(READING | {"v": [5.0]})
    other.observe(READING, "second")
    assert total(sim, 1) == 9


def test_a_script_that_runs_again_is_refused_any_table_with_no_id(cluster, sim):
    first = sim.observe(READING)
    with pytest.raises(stratus.ConflictError, match=first.id):
        summing(cluster, sim.name, lifetime=1).observe(READING | {"v": [2.5]})
    assert total(sim, 1) == 2


@pytest.mark.parametrize("has_arrived", [False, True])
def test_a_table_is_refused_if_a_call_that_raised_has_stored_it(sim, monkeypatch, has_arrived):
    upload = Sender._upload

    def unanswered(sender, batch):
        if has_arrived:
            upload(sender, batch)
        raise stratus.UnavailableError("No node answers.")

    monkeypatch.setattr(Sender, "_upload", unanswered)
    with pytest.raises(stratus.UnavailableError):
        sim.observe(READING)
    monkeypatch.undo()
    sim.run(1)
    if has_arrived:
        with pytest.raises(stratus.ConflictError, match="a call that raised"):
            sim.observe(READING)
    else:
        sim.observe(READING)
    assert total(sim, 2) == 2


def test_an_ingest_that_raised_halfway_counts_no_table_twice(sim):
    with pytest.raises(stratus.InvalidError):
        sim.ingest([(None, READING), (None, READING | {"x": [99.0]})], threads=1)
    with pytest.raises(stratus.ConflictError):
        sim.ingest([(None, READING)])
    assert total(sim, 1) == 2
