"""The documents' links lead somewhere, and their lists are complete."""

import re
from pathlib import Path

import pytest

from audit import rows
from programs import bug_index
from stratus import cli

ROOT = Path(__file__).parents[2]
FOLDERS = [".", "bench", "crates/*", "docs", "examples", "journal", "journal/bugs", "tests"]
DOCUMENTS = [path for folder in FOLDERS for path in sorted(ROOT.glob(f"{folder}/*.md"))]


def linked_files(document: Path) -> set[Path]:
    """The targets of its relative links. `make docs` checks the anchors too."""
    prose = re.sub(r"(?s)```.*?```|`[^`\n]*`", "", document.read_text())
    targets = re.findall(r"\]\(([^):#\s]+)(?:#[^)\s]*)?\)", prose)
    return {(document.parent / target).resolve() for target in targets}


def test_every_link_leads_to_a_file():
    links = [(document, target) for document in DOCUMENTS for target in linked_files(document)]
    assert links
    assert [(document.name, target) for document, target in links if not target.exists()] == []


@pytest.mark.parametrize("folder", ["journal", "journal/bugs"])
def test_the_journals_index_lists_every_entry(folder):
    entries = {path.resolve() for path in ROOT.glob(f"{folder}/[0-9]*.md")}
    assert entries
    assert entries - linked_files(ROOT / folder / "README.md") == set()


def test_the_index_of_bugs_is_current():
    is_current = bug_index.INDEX.read_text() == bug_index.index()
    assert is_current, "run `.venv/bin/python tests/programs/bug_index.py`"


def test_every_promise_has_tests():
    tested = re.findall(r"^\| (P\d+) \| \S", (ROOT / "tests/README.md").read_text(), re.MULTILINE)
    assert len(set(tested)) == len(tested) > 80
    assert sorted(rows.documented()) == sorted(tested)


def test_no_guide_is_long():
    """Divide a guide that outgrows this by task. Only pages for look-up may be longer."""
    words = {path.stem: len(path.read_text().split()) for path in ROOT.glob("docs/*.md")}
    assert {page for page, count in words.items() if count > 2000} <= {"http", "promises"}


def test_the_client_guide_lists_every_command():
    section = (ROOT / "docs/reference.md").read_text().split("\n## The command line\n")[1]
    first_cells = " ".join(re.findall(r"^\| (.*?) \|", section, re.MULTILINE))
    assert set(cli.stratus.commands) <= set(re.findall(r"`([\w-]+)", first_cells))


def test_the_changelog_gives_the_present_formats():
    def number(name: str, file: str) -> str:
        return re.findall(rf"const {name}: u32 = (\d+);", (ROOT / "crates" / file).read_text())[0]

    newest_release = (ROOT / "CHANGELOG.md").read_text().split("\n## ")[1]
    assert (
        f"Storage format {number('FORMAT', 'store/src/superblock.rs')}, "
        f"wire version {number('WIRE_VERSION', 'node/src/start.rs')}."
    ) in newest_release
