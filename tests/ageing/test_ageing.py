"""A cluster's costs must not grow with its age. `STRATUS_AGEING_SCALE` shortens the run."""

import os
from pathlib import Path

import pytest

from .run import age, violations


@pytest.mark.soak
@pytest.mark.timeout(4 * 3600)
def test_costs_do_not_grow_with_age_and_a_thousand_nodes_restart_together(tmp_path: Path) -> None:
    scale = float(os.environ.get("STRATUS_AGEING_SCALE", 1))
    report = age(tmp_path, scale)
    assert violations(report) == [], report
