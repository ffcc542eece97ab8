"""What a file's first batch says of the file, in the 64 bits of its acknowledgment's `source`.

Marks are stored, so their form must never change.
"""

import hashlib
import os
from pathlib import Path
from typing import Any, NamedTuple, Self

_ROW_BITS = 24
#: A prime, since files grow by round numbers of rows.
_ROW_MODULUS = 2**_ROW_BITS - 3
_PATH_BYTES = 5


class FileMark(NamedTuple):
    """Each part is 0 if it is not known."""

    #: A hash of the file's path behind any links. An id does not show where those led.
    real_path: int = 0
    #: The number of a divided file's rows, which wraps round.
    rows: int = 0

    @classmethod
    def of(cls, path: Path, rows: int = 0) -> Self:
        """The mark of a file that is divided and has so many rows, or else is sent whole."""
        digest = hashlib.sha256(os.fsencode(os.path.realpath(path))).digest()
        return cls(int.from_bytes(digest[:_PATH_BYTES]), _wrapped(rows))

    @classmethod
    def from_json(cls, acknowledgment: dict[str, Any]) -> Self:
        return cls(*divmod(int(acknowledgment.get("source", "0"), 16), 2**_ROW_BITS))

    @property
    def source(self) -> int:
        """The number that a node keeps."""
        return self.real_path << _ROW_BITS | self.rows

    def has_rows(self, count: int) -> bool:
        """Whether it is of a divided file with so many rows."""
        return 0 < self.rows == _wrapped(count)


def _wrapped(rows: int) -> int:
    return rows and (rows - 1) % _ROW_MODULUS + 1
