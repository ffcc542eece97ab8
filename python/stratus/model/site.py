"""A place in the user's code."""

import linecache
from typing import NamedTuple


class Site(NamedTuple):
    """It prints in the manner of a traceback. Only the user's own process can find the text of a
    notebook's line, so the compiler passes on just the numbers."""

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
