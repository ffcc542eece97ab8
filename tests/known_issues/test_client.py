"""Open bugs of the Python client."""

import numpy as np
import pytest

import stratus
from known_issues.marks import defect, open_bug
from model.test_cross_check_scope import differs, emitting, leading


@open_bug("other", "P128")
def test_a_small_statistic_is_compared_too():
    """The cross-check passes any difference in a statistic or a diagnostic of under 1e-7."""
    model = emitting(True, "f8", lambda observed, _: 1e-8 * leading(observed))
    with defect(pytest.fail.Exception), differs():
        stratus.reference(model, {"a": np.zeros(4)}, [(1, {"x": [1], "a": [3]})])
