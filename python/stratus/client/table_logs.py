"""Recognises the folders of tables that keep a log, whose files are not simply their rows.

Such a table keeps the files that it has replaced, compacted or never committed, and may delete
single rows of the others. Only its own reader knows which rows count.
"""

import contextlib
import os
from collections.abc import Iterable
from pathlib import Path

from stratus.client.table_files import absolute
from stratus.errors import InvalidError

#: Each kind of table, with the folder of its records and what that holds.
_RECORDS = {
    "Delta Lake": ("_delta_log", "*"),
    "Hudi": (".hoodie", "*"),
    "Iceberg": ("metadata", "*.metadata.json*"),
    "Paimon": ("snapshot", "snapshot-[0-9]*"),
    "Spark streaming": ("_spark_metadata", "*"),
}


def check_outside_tables(files: Iterable[Path]) -> None:
    """Raises if one of these files lies in such a table, as it is named or behind any links."""
    ways = (way for it in files for way in (absolute(it), Path(os.path.realpath(it))))
    for folder in sorted({folder for way in ways for folder in way.parents}):
        if kind := _kind(folder):
            raise InvalidError(
                f"{folder} is a table of {kind}, which keeps files and rows that no longer count. "
                "Read it with that format's own reader, and give `observe` or `ingest` the rows."
            )


def _kind(folder: Path) -> str | None:
    for kind, (records, pattern) in _RECORDS.items():
        with contextlib.suppress(OSError):
            if any((folder / records).glob(pattern)):
                return kind
    return None
