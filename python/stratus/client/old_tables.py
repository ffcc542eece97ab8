"""The tables that an earlier release sent with no id, any of which may be a radar volume.

A volume may now give other rows than it did, and so another default id. Nothing that is stored ties
the two, so the caller must say whether such a table is new.
"""

import re
from collections.abc import Callable, Collection, Iterable
from typing import Any

import pyarrow as pa

from stratus.client.batch_ids import PREFIX
from stratus.client.table_files import sparse_columns
from stratus.errors import ConflictError

#: The `source` of a batch with a default id. Earlier releases gave none.
PRESENT_SOURCE = 1
_DEFAULT_ID = re.compile(PREFIX + r"[0-9a-f]{32}(.*)")


def is_from_radar(table: Any, columns: Collection[str]) -> bool:
    """Whether a table has the superobservations or the gates of `radar.read`."""
    has_gates = isinstance(table, pa.Table) and bool(sparse_columns(table.schema, ()))
    return has_gates or {"gates", "radar_latitude"} <= {*columns}


class OldTables:
    """Those tables of one simulation, as one handle knows them. Threads may share it."""

    def __init__(self) -> None:
        #: How each was booked, by its id.
        self._suffixes: dict[str, str] | None = None
        #: The ids that the handle has sent. They are accounted for.
        self.sent: set[str] = set()

    def check_new(
        self, id: str, suffix: str, batches_from: Callable[[int], Iterable[dict[str, Any]]]
    ) -> None:
        """Raises if a radar's table, with this default id, may be one of them."""
        if self._suffixes is None:
            ids = (_DEFAULT_ID.fullmatch(it["id"]) for it in batches_from(0) if "source" not in it)
            self._suffixes = {match[0]: match[1] for match in ids if match}
        for old, booked in self._suffixes.items():
            if booked == suffix and old not in self.sent:
                raise ConflictError(
                    f"An earlier release sent tables with no id, such as {old}, and read radar "
                    "volumes otherwise. If it sent this volume, leave the volume out. If not, give "
                    f"it an id, such as its file's name or {id!r}."
                )
