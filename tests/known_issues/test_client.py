"""Open bugs of the Python client."""

import contextlib

import numpy as np
import pandas as pd
import pytest

import stratus
from cluster.test_changing_files import OPEN_RACE, race
from cluster.test_linked_files import linked
from cluster.test_scripts_again import SETTLED, halving
from cluster.test_whole_tables import summing, written
from known_issues.marks import defect, open_bug
from model.test_cross_check_scope import differs, emitting, leading
from stratus.client.sending import Sender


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


@open_bug("wrong answer", "P17")
def test_a_file_that_was_sent_through_a_link_is_refused_once_it_is_corrected(
    cluster, name, tmp_path
):
    """By its own path, the corrected file shares neither path nor bytes with the link's batch."""
    sim, real = summing(cluster, name), written(tmp_path / "real/monday.csv")
    sim.ingest(linked(tmp_path / "latest.csv", real), links="follow")
    written(real, pd.read_csv(real).assign(v=[0.25, 5.0]))
    with defect(pytest.fail.Exception), pytest.raises(stratus.ConflictError):
        sim.ingest(real)


@open_bug("lost data", "P17")
def test_a_link_that_is_moved_to_an_equal_file_is_no_repeat(cluster, name, tmp_path):
    """With no answer, the link's path and the bytes make Tuesday's file a repeat of Monday's."""
    sim, link = summing(cluster, name), tmp_path / "latest.csv"
    sim.ingest(linked(link, written(tmp_path / "real/monday.csv")), links="follow")
    link.unlink()
    with defect(pytest.fail.Exception), pytest.raises(stratus.ConflictError):
        sim.ingest(linked(link, written(tmp_path / "real/tuesday.csv")), links="follow")


@open_bug("other", "P99")
def test_an_interrupted_first_ingest_of_equal_files_can_be_repeated(
    cluster, name, tmp_path, monkeypatch
):
    """The files that were not stored look like later copies of the one that was."""
    sim, upload = summing(cluster, name), Sender._upload
    for day in "monday", "tuesday":
        written(tmp_path / day / "rain.csv")

    def interrupted(sender, batch):
        if batch.id.startswith("tuesday"):
            raise stratus.UnavailableError("the cluster is away")
        return upload(sender, batch)

    with monkeypatch.context() as patch:
        patch.setattr(Sender, "_upload", interrupted)
        with pytest.raises(stratus.UnavailableError):
            sim.ingest(tmp_path, threads=1)
    with defect(stratus.ConflictError, "the bytes, but not the path"):
        sim.ingest(tmp_path)


@open_bug("wrong answer", "")
def test_a_script_that_reads_before_it_runs_gets_the_same_commit_again(cluster, name):
    """A handle that has run nothing may be a job that resumes, so it means the present."""
    first = (sim := summing(cluster, name)).read().stratus_iteration
    sim.run(5)
    with defect(), contextlib.suppress(stratus.ConflictError):
        assert summing(cluster, name).read().stratus_iteration == first


@open_bug("wrong answer", "P99")
def test_a_sweep_that_reuses_a_simulations_name_keeps_its_cases_apart(cluster, name):
    """A sweep that was killed in its second case gives the first case both cases' input."""
    summing(cluster, name, lifetime=1).delete()
    summing(cluster, name, lifetime=1).observe({"x": [0], "v": [100.0]}, "wet")
    with defect(), contextlib.suppress(stratus.ConflictError):
        (sim := summing(cluster, name, lifetime=1)).observe({"x": [0], "v": [1.0]}, "dry")
        assert sim.run(1)["θ"][0] == 1


@open_bug("other", "P14, P40")
def test_a_rule_stops_a_fork_where_its_parent_met_it(cluster, name):
    """A fork's first commit has no statistics, so the fork runs one iteration more."""
    (sim := halving(cluster, name, lifetime=20)).observe({"x": [0]}, "scan")
    met = sim.run(50, stop=SETTLED).stratus_iteration
    stopped = sim.fork(f"{name}-fork", met).run(50, stop=SETTLED, after=met - 1)
    with defect():
        assert stopped.stratus_iteration == met
