"""A script resumes a simulation that an earlier release compiled, only if the model is the same."""

import copy
import re
from unittest import mock

import numpy as np
import pytest

import stratus
from stratus import Model, Sum
from stratus.errors import ConflictError

INITIAL, BATCH = {"t": np.arange(40.0) % 7}, {"x": [3.2, 20.5], "t": [0.1, 9.0]}


def nudging(fold, rate=0.1):
    model = Model(
        {"t": "f8"}, {"t": "f8"}, {"pull": fold}, 1, None,
        neighbours=1, statistics={"miss": fold}, parameters={"rate": rate},
    )  # fmt: skip

    @model.trigger
    def trigger(obs, state, emit):
        emit.statistics(miss=(miss := obs.t - state.interpolate(obs).t))
        emit.spread(obs, lambda distance: max(1 - distance, 0.0), pull=miss)

    @model.aggregate
    def aggregate(cell, total, state):
        cell.t += state.parameters.rate * (total.pull + state[cell.x - 1].t - cell.t)

    return model


ROUNDED = nudging(Sum(2**-24))


def of_interface_2(model):
    older = copy.copy(model)
    older.cross_check, older.compile = False, mock.Mock(return_value=model.compile(1, interface=2))
    return older


@pytest.fixture
def stored(cluster, name):
    simulation = cluster.simulation(name, of_interface_2(ROUNDED), INITIAL)
    simulation.observe(BATCH)
    simulation.run(2)
    return simulation


def assert_goes_on(simulation):
    wanted = stratus.reference(ROUNDED, INITIAL, [(1, BATCH)], 5)
    assert simulation.run(5)["t"].values.tobytes() == wanted["t"].values.tobytes()


def test_a_bare_sum_is_refused_and_the_quantum_that_is_named_resumes(cluster, name, stored):
    with pytest.raises(ConflictError, match=r"`pull` as Sum.*statistic `miss` as Sum") as refusal:
        cluster.simulation(name, nudging(Sum()), INITIAL)
    named = eval(re.search(r"as (Sum\(.*?\))", str(refusal.value))[1])
    assert_goes_on(cluster.simulation(name, nudging(named), INITIAL))


def test_a_module_that_differs_is_refused_and_its_simulation_still_opens(cluster, name, stored):
    with pytest.raises(ConflictError, match=r"(?s)another model.*earlier release.*cluster.open"):
        cluster.simulation(name, nudging(Sum(2**-24), rate=0.2), INITIAL)
    exact = nudging(Sum())
    fork = cluster.open(name).fork(f"{name}-exact", model=exact, later_batches=True)
    wanted = stratus.reference(exact, stored.read(2), [(1, BATCH)], 5, start=2)
    assert np.array_equal(fork.run(5)["t"], wanted["t"])
    assert_goes_on(cluster.open(name))


def test_a_fork_with_a_model_resumes_too(name, stored):
    stored.fork(f"{name}-fork", 2, model=of_interface_2(ROUNDED)).run(3)
    assert_goes_on(stored.fork(f"{name}-fork", 2, model=ROUNDED))
