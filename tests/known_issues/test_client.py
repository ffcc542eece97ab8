"""Open bugs of the Python client."""

import numpy as np
import pytest

import stratus
from known_issues.marks import defect, open_bug
from model.test_cross_check_scope import differs, leading


@open_bug("other", "P128")
def test_a_small_statistic_is_compared_too():
    """The cross-check passes any difference in a statistic or a diagnostic of under 1e-7."""
    model = stratus.Model({"a": "f8"}, {"a": "f8"}, statistics={"q": stratus.Sum()})
    model.trigger(lambda obs, state, emit: emit.statistics(q=1e-8 * leading(obs.a)))
    model.aggregate(lambda cell, total: None)
    with defect(pytest.fail.Exception), differs():
        stratus.reference(model, {"a": np.zeros(4)}, [(1, {"x": [1], "a": [3]})])
