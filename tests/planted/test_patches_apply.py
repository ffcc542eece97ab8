"""`make planted` is slow, so this notices sooner that a planted bug no longer fits the source."""

import shutil
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
BUGS = sorted((ROOT / "tests/planted").glob("*.patch"))


@pytest.mark.skipif(shutil.which("patch") is None, reason="needs the program `patch`")
@pytest.mark.parametrize("bug", BUGS, ids=lambda bug: bug.stem)
def test_a_planted_bug_still_applies(bug: Path) -> None:
    command = ["patch", "--strip", "1", "--force", "--dry-run", "--input", str(bug)]
    tried = subprocess.run(command, cwd=ROOT, capture_output=True, text=True, check=False)
    assert tried.returncode == 0, f"Refit the patch, and run `make planted` on it.\n{tried.stdout}"
    assert "\nCaught by: " in bug.read_text()
