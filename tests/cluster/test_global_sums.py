"""Statistics that aggregates add to and that models read, and runs that stop by a rule."""

import numpy as np
import pytest

import stratus
from cluster.cases import assert_same_bits
from stratus import Below, Sum
from stratus.client.waiting import Wait

SHAPE = (60, 90)
relaxing = stratus.Model(
    {"t": "f8"},
    {"t": "f8"},
    {"pull": Sum(2**-40)},
    lifetime=None,
    neighbours=1,
    statistics={"cells": Sum(1), "heat": Sum(2**-40), "change": Sum(2**-56)},
)


def mean(state):
    return state.statistics.heat / max(state.statistics.cells, 1)


@relaxing.trigger
def pull(obs, state, emit):
    emit(int(obs.y + 0.5), int(obs.x + 0.5), pull=obs.t - mean(state))


@relaxing.aggregate
def relax(cell, total, state, emit):
    goal = (mean(state) + state[cell.y, cell.x + 1].t) / 4 + total.pull / 8
    emit.statistics(cells=1, heat=cell.t, change=(goal - cell.t) ** 2)
    cell.t += 0.3 * (goal - cell.t)


def problem(shape=SHAPE):
    random = np.random.default_rng(0)
    y, x = random.uniform(0, np.subtract(shape, 1), (40, 2)).T
    return {"t": random.random(shape)}, {"y": y, "x": x, "t": random.random(40)}


INITIAL, BATCH = problem()
RULE = Below("change", 1e-6)


def test_compiled_code_and_plain_python_read_the_same_sums_and_stop_together():
    initial, batch = problem((6, 7))
    compiled, plain = (
        stratus.reference(relaxing, initial, [(1, batch)], 500, stop=RULE, compiled=compiled)
        for compiled in (True, False)
    )
    assert_same_bits(compiled, plain)
    assert compiled.statistics == plain.statistics
    *before, last = compiled.statistics["change"]
    assert min(before) >= RULE.threshold > last
    assert compiled.attrs["iteration"] == plain.attrs["iteration"] == len(before) + 1


def test_a_run_stops_where_the_reference_does_and_a_repeated_call_computes_nothing(cluster, name):
    expected = stratus.reference(relaxing, INITIAL, [(1, BATCH)], 500, stop=RULE)
    stop, simulation = expected.attrs["iteration"], cluster.simulation(name, relaxing, INITIAL)
    simulation.observe(BATCH)
    for _ in range(2):
        assert_same_bits(simulation.run(500, stop=RULE), expected)
        assert simulation.committed == simulation.status()["stopped_at"] == stop
    assert len(simulation.blocks()) > 1
    assert simulation.observe(BATCH, id="again").first_iteration == stop + 1
    simulation.run(500, stop=RULE)
    assert stop + 1 < simulation.committed < 500
    simulation.run(end := simulation.committed + 2, stop=Below("change", 0))
    assert (simulation.committed, simulation.status()["stopped_at"]) == (end, None)


@pytest.fixture(scope="module")
def stop():
    return stratus.reference(relaxing, INITIAL, [(1, BATCH)], 500, stop=RULE).attrs["iteration"]


def next_cycle(simulation):
    simulation.run(500, stop=RULE)
    simulation.observe(BATCH, id="again")
    simulation.run(500, stop=RULE)


@pytest.mark.parametrize(
    "interfere",
    [
        next_cycle,
        lambda it: [it.run(500, stop=rule) for rule in (RULE, Below("change", 1e-8))],
        lambda it: it.run(500),
    ],
    ids=["next cycle", "another rule", "no rule"],
)
def test_a_caller_gets_its_commit_whatever_another_does_before_it_looks(
    cluster, name, stop, interfere, monkeypatch
):
    simulation = cluster.simulation(name, relaxing, INITIAL)
    simulation.observe(BATCH)
    finish = Wait.finish

    def finish_late(*arguments):
        monkeypatch.undo()
        interfere(cluster.open(name))
        return finish(*arguments)

    monkeypatch.setattr(Wait, "finish", finish_late)
    assert simulation.run(500, stop=RULE).stratus_iteration == stop < simulation.committed


def test_a_late_caller_gets_the_same_commit_or_a_conflict(cluster, name, stop):
    simulation = cluster.simulation(name, relaxing, INITIAL)
    simulation.observe(BATCH)
    simulation.run(500, stop=RULE)
    simulation.run(stop + 9)
    for until in 500, stop + 1:
        assert simulation.run(until, stop=RULE).stratus_iteration == stop
    with pytest.raises(stratus.ConflictError, match=f"already at iteration {stop + 9}"):
        simulation.run(stop + 1, stop=Below("change", 1))
    simulation.observe(BATCH, id="again")
    simulation.run(stop + 10)
    assert simulation.run(500, stop=RULE).stratus_iteration > stop + 10


def test_kills_replays_and_forks_keep_the_bits():
    expected = stratus.reference(relaxing, INITIAL, [(1, BATCH)], 500, stop=RULE)
    with stratus.LocalCluster(nodes=4) as cluster:
        simulation = cluster.simulation("sums", relaxing, INITIAL)
        simulation.observe(BATCH)
        simulation.run(500, stop=RULE, wait=False)
        for node in cluster.nodes[:3]:
            node.kill()
            node.start()
        assert_same_bits(simulation.run(500, stop=RULE), expected)
        early = stratus.reference(relaxing, INITIAL, [(1, BATCH)], 9)
        assert simulation.read(9).t[5, 5] == early.t[5, 5]
        assert_same_bits(simulation.read(9), early)
        assert_same_bits(simulation.fork("a", 9).fork("b").run(500, stop=RULE), expected)


def test_a_fork_with_another_model_takes_the_statistics_by_name(cluster, name):
    statistics = {"new": Sum(1), "cells": Sum(0.5)}
    other = stratus.Model({"t": "f8"}, {"t": "f8"}, statistics=statistics)

    @other.aggregate
    def aggregate(cell, total, state):
        cell.t = state.statistics.cells - state.statistics.new

    simulation = cluster.simulation(name, relaxing, INITIAL)
    state = simulation.run(2)
    expected = stratus.reference(other, state, until=3, start=2, statistics={"cells": 5400})
    assert other.fast_path(2)
    assert (expected.t == 5400).all()
    assert_same_bits(simulation.fork(f"{name}-fork", model=other).run(3), expected)


def test_mistakes_are_named(cluster, name):
    simulation = cluster.simulation(name, relaxing, INITIAL)
    with pytest.raises(stratus.InvalidError, match=r"no statistic 'rr'\. It has: cells, heat"):
        simulation.run(5, stop=Below("rr", 1))
    with pytest.raises(stratus.InvalidError, match="a finite number"):
        Below("change", float("nan"))
    assert simulation.status()["until"] == 0

    model = stratus.Model({"t": "f8"}, statistics={"t": Sum(1)}, cross_check=False)
    model.aggregate(lambda cell, total, state, emit: emit.statistics(t=cell.t))
    with pytest.raises(stratus.ModelError, match=r"aggregate of cell \(x=1\) emitted t=1e30"):
        stratus.reference(model, {"t": [0, 1e30]})
    model.aggregate(lambda cell, total, state, emit: emit.statistics(t=state.statistics.u))
    with pytest.raises(stratus.ModelError, match=r"`state\.statistics` has no `u`"):
        model.compile(1)
