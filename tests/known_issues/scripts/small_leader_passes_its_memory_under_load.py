"""A leader of 128 MiB passes its `--memory` by a few percent, under many users' load and faults.

This is the run of the audit that showed it (journal 1065). Timing decides whether it does again.
"""

import subprocess
import sys
import tempfile
from os import environ
from pathlib import Path

OPTIONS = "--scenario memory --nodes 5 --forecast --seed 3471950 --duration-s 130"

with tempfile.TemporaryDirectory() as folder:
    audit = subprocess.run(
        [sys.executable, "-m", "audit", *OPTIONS.split()],
        cwd=Path(__file__).parents[2],
        env=environ | {"TMPDIR": folder},
        capture_output=True,
        text=True,
        check=False,
    )
print(audit.stdout, audit.stderr)
if "too much memory" in audit.stdout:
    print("DEFECT: a node passed its --memory")
    sys.exit(1)
sys.exit(0 if audit.returncode == 0 else 2)
