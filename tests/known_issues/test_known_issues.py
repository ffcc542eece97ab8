"""Each open bug has a script or a scenario that shows it, and a line in the README."""

import contextlib
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.known_issue

ROOT = Path(__file__).parents[2]
SCRIPTS = sorted((Path(__file__).parent / "scripts").glob("[!_]*.py"))
TIMEOUT_S = 600


class DefectError(Exception):
    """A script reached the state that it tests, and its bug showed."""


def expected_to_fail(script):
    """Where timing decides, a script may also pass by chance, or miss the state that it tests."""
    is_strict = "\nDETERMINISTIC = True\n" in script.read_text()
    mark = pytest.mark.xfail(
        reason="a known issue", strict=is_strict, raises=DefectError if is_strict else None
    )
    return pytest.param(script, id=script.stem, marks=mark)


def run(script, log):
    """The script's exit status. Any nodes that it leaves behind are killed."""
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    process = subprocess.Popen(
        [sys.executable, script],
        stdin=subprocess.DEVNULL,
        stdout=log,
        stderr=log,
        env=os.environ | {"PATH": path},
        start_new_session=True,
    )
    try:
        return process.wait(TIMEOUT_S)
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


@pytest.mark.parametrize("script", [expected_to_fail(script) for script in SCRIPTS])
def test_the_bug_is_gone(script, tmp_path):
    with (tmp_path / "log").open("w") as log:
        status = run(script, log)
    output = (tmp_path / "log").read_text(errors="replace")
    if status == 1 and "DEFECT" in output:
        raise DefectError(output)
    assert status == 0, output


def known_issues():
    return (ROOT / "README.md").read_text().split("\n## Known issues\n")[1].split("\n## ")[0]


def test_the_readme_lists_exactly_the_bugs_that_have_a_script():
    listed = re.findall(r"\(tests/known_issues/scripts/(\w+\.py)\)", known_issues())
    assert sorted(listed) == [script.name for script in SCRIPTS]


def test_the_readme_lists_exactly_the_scenarios_that_are_expected_to_fail():
    failing = [
        str(file.relative_to(ROOT))
        for file in (ROOT / "crates/simulator/tests").rglob("*.rs")
        for _ in range(file.read_text().count("#[should_panic"))
    ]
    assert sorted(re.findall(r"\[scenario\]\((.+?)\)", known_issues())) == sorted(failing)


def test_every_known_issue_links_to_what_shows_it():
    link = r"\(tests/known_issues/scripts/\w+\.py\)|\[scenario\]\("
    issues = known_issues().split("\n- ")[1:]
    assert [issue for issue in issues if not re.search(link, issue)] == []
