"""`--memory` bounds a small node under the audit's load and faults (P60)."""

import subprocess
import sys
from pathlib import Path

import pytest

AUDIT = ["--scenario", "memory", "--seed", "924720", "--duration-s", "80"]


@pytest.mark.soak
def test_nodes_of_128_mib_keep_every_promise(tmp_path: Path) -> None:
    """The audit needs a process of its own, to enter the namespaces in which it drops packets."""
    command = [sys.executable, "-m", "audit", *AUDIT, "--out", str(tmp_path)]
    assert subprocess.run(command, cwd=Path(__file__).parents[1]).returncode == 0
