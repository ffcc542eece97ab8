"""Open bugs of the Python client."""

import numpy as np
import pytest

import stratus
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
