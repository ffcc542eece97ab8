"""A place in the user's code."""

import linecache
from typing import NamedTuple


class Site(NamedTuple):
    """A line, and a note on what fails there. It prints as an entry of a traceback does."""

    file: str
    line: int
    function: str = ""
    note: str = ""

    def __str__(self) -> str:
        within = f", in {self.function}" if self.function else ""
        text = linecache.getline(self.file, self.line).strip()
        lines = [
            f'  File "{self.file}", line {self.line}{within}',
            text and f"    {text}",
            self.note,
        ]
        return "\n".join(line for line in lines if line)
