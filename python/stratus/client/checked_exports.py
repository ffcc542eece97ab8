"""Checks the exports that an initial state is read from, each of them once.

A function of slices shows its exports only in what it returns, and it is called many times.
"""

import threading
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from stratus.client import exports, switching
from stratus.client.sources import paths_behind, paths_given, remotes_given
from stratus.decoding import is_labelled


class CheckedExports:
    """The exports behind these fields. It is thread-safe."""

    def __init__(self, fields: Sequence[str]) -> None:
        self._fields = fields
        #: For each path, and each store's name, whether it holds an export.
        self._found: dict[Path | str, bool] = {}
        #: For each local export that is still to be read, its version and files when checked.
        self._checked: dict[Path, tuple[tuple[int, int] | None, set[str]]] = {}
        self._lock = threading.Lock()

    def check(self, source: Any) -> None:
        """Raises if a source claims to have the cells of an export that is damaged."""
        with self._lock:
            for path in paths_given(source, self._fields) - self._found.keys():
                if is_export := exports.is_export(path):
                    if path in paths_behind(source, self._fields):
                        self._checked[path] = exports.version(path), switching.files(path)
                    exports.check(path, self._fields)
                self._found[path] = is_export
            for remote in remotes_given(source, self._fields):
                if str(remote) not in self._found:
                    self._found[str(remote)] = exports.check_remote(remote, self._fields)
        for name in self.doubted(source):
            exports.check_loaded(name, source[name])

    def changed(self) -> Path | None:
        """A local export that has been replaced since it was checked, or has lost a file."""
        with self._lock:
            for path, (version, files) in self._checked.items():
                if exports.version(path) != version or not all((path / f).exists() for f in files):
                    return path
        return None

    def is_whole(self, source: Any) -> bool:
        """Whether a source is still to be read from an export that has passed the check."""
        stores = {str(remote) for remote in remotes_given(source, self._fields)}
        return any(self._found.get(place) for place in paths_given(source, self._fields) | stores)

    def doubted(self, source: Any) -> set[str]:
        """The fields of which only the values can show a lost chunk.

        Such a field is in memory, or xarray has copied its export, or that has been deleted.
        """
        names = filter(source.__contains__, self._fields) if isinstance(source, Mapping) else ()
        return {
            name
            for name in names
            if exports.marks_lost_chunks(source[name]) and not self.is_whole({name: source[name]})
        }

    def plain(self, source: Any) -> set[str]:
        """The fields that xarray does not hold, and that are not read from a whole export."""
        names = filter(source.__contains__, self._fields) if isinstance(source, Mapping) else ()
        return {
            name
            for name in names
            if not is_labelled(source[name]) and not self.is_whole({name: source[name]})
        }
