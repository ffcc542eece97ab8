"""`make planted` is slow, so this notices sooner that a planted bug no longer fits the source."""

import shutil

import pytest

from planted.bugs import ROOT, Bug, find


@pytest.mark.skipif(shutil.which("patch") is None, reason="needs the program `patch`")
@pytest.mark.parametrize("bug", find([]), ids=lambda bug: bug.name)
def test_a_planted_bug_still_applies(bug: Bug) -> None:
    tried = bug.apply(ROOT, "--dry-run")
    assert tried.returncode == 0, f"Refit the patch, and run `make planted` on it.\n{tried.stdout}"
