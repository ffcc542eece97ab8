"""Writes the index of journal/bugs from each entry's title and its line `Area: ...`.

.venv/bin/python tests/programs/bug_index.py
"""

import re
from pathlib import Path
from typing import NamedTuple

INDEX = Path(__file__).parents[2] / "journal/bugs/README.md"
AREAS = [
    "voters and members",
    "leaders and links",
    "copies and disks",
    "memory",
    "security and limits",
    "forks and failed models",
    "the compiler",
    "the client",
    "files and the filter",
    "the archive",
    "the cycling service",
    "tools for operators",
    "checks and costs",
]
INTRODUCTION = """# Bug reports

Each entry says how a bug showed, what caused it, how it was fixed and which test shows it.

This index is generated. Give a new entry a line `Area: ...` that names one of the headings below,
and run `.venv/bin/python tests/programs/bug_index.py`.
"""


class Entry(NamedTuple):
    number: int
    area: str
    line: str


def read(path: Path) -> Entry:
    text, number = path.read_text(), int(path.name.partition("-")[0])
    title = re.match(rf"# {number}\. (.+)", text)
    assert title, f"{path.name} must begin with `# {number}. Its title`"
    area = re.search(f"^Area: ({'|'.join(AREAS)})$", text, re.MULTILINE)
    assert area, f"{path.name} needs a line `Area: ...` with one of {AREAS}"
    is_replaced = re.search(r"^Status: (replaced|superseded)", text, re.MULTILINE)
    note = " *(replaced)*" if is_replaced else ""
    return Entry(number, area[1], f"- [{number}]({path.name}) {title[1]}{note}\n")


def index() -> str:
    entries = sorted(map(read, INDEX.parent.glob("[0-9]*.md")))
    return INTRODUCTION + "".join(
        f"\n## {area.capitalize()}\n\n" + "".join(it.line for it in entries if it.area == area)
        for area in AREAS
    )


if __name__ == "__main__":
    INDEX.write_text(index())
