"""Open bugs of the Python client."""

import contextlib

import numpy as np
import pytest

import stratus
from cluster.cases import eventually
from cluster.test_changing_files import OPEN_RACE, race
from cluster.test_whole_tables import summing
from known_issues.marks import defect, open_bug
from model.test_cross_check_scope import differs, emitting, leading


@open_bug("other", "P128")
def test_a_small_statistic_is_compared_too():
    """The cross-check passes any difference in a statistic or a diagnostic of under 1e-7."""
    model = emitting(True, "f8", lambda observed, _: 1e-8 * leading(observed))
    with defect(pytest.fail.Exception), differs():
        stratus.reference(model, {"a": np.zeros(4)}, [(1, {"x": [1], "a": [3]})])


@open_bug("wrong answer", "P17")
def test_a_file_that_is_edited_during_its_upload_counts_once(cluster, name, tmp_path, monkeypatch):
    """A second client that finds the edited file through another folder stores it too."""
    sim = summing(cluster, name, lifetime=1)
    with defect(match="counted twice"):
        race(cluster, sim, tmp_path, monkeypatch, *OPEN_RACE)


@open_bug("wrong answer", "P99")
def test_a_sweep_that_reuses_a_forks_name_keeps_its_cases_apart(cluster, name):
    """A sweep that was killed in its second case gives the first case both cases' input."""
    sim = summing(cluster, name, lifetime=1)
    sim.fork(f"{name}-trial", 0).observe({"x": [0], "v": [100.0]}, "wet")
    with defect(), contextlib.suppress(stratus.ConflictError):
        (trial := sim.fork(f"{name}-trial", 0)).observe({"x": [0], "v": [1.0]}, "dry")
        assert trial.run(1)["θ"][0] == 1


@open_bug("wrong answer", "P99")
def test_a_batch_that_was_set_aside_is_not_acknowledged_as_if_it_counted(cluster, name):
    """A script that was killed just after `set_aside` goes on without its mended batch."""
    model = stratus.Model({"t": "f8"}, {"v": "f8"}, {"pull": stratus.Sum()}, cross_check=False)

    @model.trigger
    def trigger(obs, state, emit):
        emit(int(obs.x), pull=1 / obs.v)

    @model.aggregate
    def aggregate(cell, total):
        cell.t += total.pull

    sim, table = cluster.simulation(name, model, {"t": [0.0, 0.0]}), {"x": [0], "v": [0.0]}
    sim.observe(table, "scan")
    with pytest.raises(stratus.ModelError):
        sim.run(1)
    sim.set_aside("scan")
    with defect(pytest.fail.Exception), pytest.raises(stratus.ConflictError):
        cluster.simulation(name, model, {"t": [0.0, 0.0]}).observe(table, "scan")


@open_bug("other", "P11")
def test_the_dataset_that_run_returns_keeps_its_commit(cluster, name):
    """It takes no lease until its first read, so a longer run lets its commit expire."""
    before = (sim := summing(cluster, name)).run(10)
    sim.run(300)
    eventually(lambda: sim.status()["oldest"] > 10)
    with defect(stratus.ExpiredError):
        before.load()
