"""The documents' links lead somewhere, and their lists are complete."""

import re
from pathlib import Path

import pytest

from stratus import cli

ROOT = Path(__file__).parents[2]
FOLDERS = [".", "bench", "docs", "examples", "journal", "journal/bugs"]
DOCUMENTS = [path for folder in FOLDERS for path in sorted((ROOT / folder).glob("*.md"))]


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
