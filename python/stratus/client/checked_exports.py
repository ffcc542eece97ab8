"""Checks the exports that an initial state is read from, each of them once.

A function of slices shows its exports only in what it returns, and it is called many times.
"""

import threading
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from stratus.client import exports
from stratus.client.sources import paths_behind, paths_given, remotes_given
from stratus.decoding import is_labelled


class CheckedExports:
    """The exports behind these fields. It is thread-safe."""

    def __init__(self, fields: Sequence[str]) -> None:
        self._fields = fields
        #: For each path, and each store's name, whether it holds an export.
        self._found: dict[Path | str, bool] = {}
        #: For each local export that is still to be read, its files' versions when it was checked.
        self._versions: dict[Path, dict[str, tuple[int, int] | None]] = {}
        #: Each other export, with the digest that it had.
        self._remotes: list[tuple[Any, str]] = []
        self._lock = threading.Lock()

    def check(self, source: Any) -> None:
        """Raises if a source claims to have the cells of an export that is damaged."""
        with self._lock:
            for path in paths_given(source, self._fields) - self._found.keys():
                if is_export := exports.is_export(path):
                    if path in paths_behind(source, self._fields):
                        files = exports.zarr_files(path)
                        self._versions[path] = {it: exports.version(path / it) for it in files}
                    exports.check(path, self._fields)
                self._found[path] = is_export
            for remote in remotes_given(source, self._fields):
                if str(remote) not in self._found:
                    if digest := exports.check_remote(remote, self._fields):
                        self._remotes.append((remote, digest))
                    self._found[str(remote)] = bool(digest)
        for name in self.doubted(source):
            exports.check_loaded(name, source[name])

    def changed(self) -> object:
        """An export that has changed since it was checked, if any. A remote one is read again."""
        with self._lock:
            for path, versions in self._versions.items():
                if any(exports.version(path / name) != was for name, was in versions.items()):
                    return path
            for remote, digest in self._remotes:
                if exports.check_remote(remote, self._fields) != digest:
                    return remote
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
