"""The table of known issues lists exactly what is expected to fail, and the README links to it."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]
TABLE = ROOT / "docs/known-issues.md"


def marked(files: str, pattern: str) -> list[tuple[str, str]]:
    return [
        (name, str(file.relative_to(ROOT)))
        for file in ROOT.glob(files)
        for name in re.findall(pattern, file.read_text(), re.MULTILINE | re.DOTALL)
    ]


def test_the_table_lists_exactly_what_is_expected_to_fail():
    tests = marked("tests/known_issues/test_*.py", r"^@open_bug\(.*?^def (\w+)")
    scenarios = [
        scenario
        for crate in ("simulator", "consensus", "planner")
        for scenario in marked(f"crates/{crate}/tests/**/*.rs", r"^#\[should_panic.*?^fn (\w+)")
    ]
    listed = re.findall(r'\[(?:test|scenario)\]\(\.\./(\S+) "(\w+)"\)', TABLE.read_text())
    assert sorted((name, file) for file, name in listed) == sorted(tests + scenarios)


def test_the_readme_has_a_line_for_each_section_of_the_table():
    readme = (ROOT / "README.md").read_text()
    linked = re.findall(r"^- .*\(docs/known-issues\.md#([\w-]+)\)", readme, re.MULTILINE)
    sections = re.findall(r"^## (.*)", TABLE.read_text(), re.MULTILINE)
    assert linked == [re.sub(r"[^\w -]", "", it).lower().replace(" ", "-") for it in sections]
