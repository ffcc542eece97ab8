"""Checks the exports behind a Dataset or arrays that the user has opened."""

import sys
import threading
from collections.abc import Callable, Mapping
from functools import partial
from pathlib import Path
from typing import Any

from stratus.decoding import is_labelled
from stratus.zarr_chunks import arrays_behind


class OpenedExports:
    """The exports that one source reads. Each is compared with its manifest once."""

    def __init__(self) -> None:
        self._checked: set[str] = set()
        self._watches: dict[str, Callable[[], None] | None] = {}
        self._lock = threading.Lock()

    def check(self, source: Any, fields: Mapping[str, Any]) -> None:
        """Raises if these fields of a source are from an export that is damaged or was replaced.

        `drop_encoding()` is how a user vouches for labelled values.
        """
        if "zarr" not in sys.modules:
            return
        from stratus.client import export_store

        stated = getattr(source, "attrs", {}).get("stratus_digest")
        name = getattr(source, "encoding", {}).get("source")
        lazy = list(
            arrays_behind([it for it in fields.values() if not is_labelled(it) or it.encoding])
        )
        for array in lazy:
            if (group := str(array.store_path).rpartition("/")[0]) not in self._watches:
                self._watches.setdefault(group, export_store.watch(array))
            self._once(str(array.store_path), partial(export_store.check_array, array))
        # Values that are in memory lead nowhere, but their Dataset may name its folder.
        if stated and name and Path(name).is_dir():
            store = export_store.zarr_store(name)
            if (listed := export_store.manifest(store)) is None:
                return
            if listed["commit"].get("digest") == stated:
                self._once(name, export_store.ExportStore(store, listed["files"]).check_all)
            elif lazy:
                raise export_store.damaged(
                    store, "its manifest is of another commit than the Dataset"
                )

    def check_not_replaced(self) -> None:
        """Raises unless all that has been read so far is from the exports that were checked."""
        for check in filter(None, self._watches.copy().values()):
            check()

    def _once(self, where: str, check: Callable[[], None]) -> None:
        with self._lock:
            if where not in self._checked:
                check()
                self._checked.add(where)
