"""A test that fails leaves its report and its nodes' logs behind."""

import os
import subprocess
import sys
from pathlib import Path

from node_logs import FOLDER

TESTS = """
import stratus

def test_passes():
    with stratus.LocalCluster(nodes=2):
        pass

def test_fails(tmp_path):
    (tmp_path / "other.log").write_text("INFO all is well\\n12:00 WARN a disk is slow\\n")
    with stratus.LocalCluster(nodes=2):
        assert "the cells" == "wrong"
"""


def test_the_logs_of_a_temporary_cluster_outlive_a_failed_test(tmp_path):
    (tmp_path / "test_two.py").write_text(TESTS)
    command = [sys.executable, "-m", "pytest", "-p", "node_logs", f"--rootdir={tmp_path}"]
    command.append(f"--basetemp={tmp_path / 'temporary'}")
    environment = os.environ | {"PYTHONPATH": str(Path(__file__).parents[1])}
    run = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True)
    assert "1 failed, 1 passed" in run.stdout
    (kept,) = (tmp_path / FOLDER).iterdir()
    assert f"kept in {kept}" in run.stdout
    assert "2-other.log was" in run.stdout
    assert "\n    12:00 WARN a disk is slow" in run.stdout
    names = ["0-0.log", "1-1.log", "2-other.log", "report.txt"]
    assert sorted(it.name for it in kept.iterdir()) == names
    assert "leading" in (kept / "0-0.log").read_text()
    assert "the cells" in (kept / "report.txt").read_text()
