"""The service's own copies of files. It sends only these, since nobody else writes them."""

import hashlib
import secrets
import shutil
from collections.abc import Collection
from pathlib import Path
from typing import Any

from stratus import durable


class Copies:
    """Each copy has its file's name, in a folder of its own. That folder's name is its key."""

    def __init__(self, records: Path) -> None:
        self._folder = durable.make_folder(records.absolute() / "copies")

    def make(self, source: Path) -> Path:
        """A durable copy of a file, or of the one that a link leads to."""
        copy = self.path(secrets.token_hex(8), source.name)
        try:
            for folder in self._folder, copy.parent:
                folder.mkdir(exist_ok=True)
            durable.copy(source, copy)
            durable.flush(self._folder)
        except OSError:
            self.remove(copy.parent.name)
            raise
        return copy

    def path(self, key: str, name: str) -> Path:
        return self._folder / key / name

    def remove(self, key: str | None) -> None:
        if key:
            shutil.rmtree(self._folder / key, ignore_errors=True)

    def remove_all_but(self, keys: Collection[str]) -> None:
        for key in {path.name for path in self._folder.glob("*")} - {*keys}:
            self.remove(key)


def safe_commit(status: dict[str, Any]) -> int:
    """The last commit whose inputs need no copy: the archive has them, or there is no archive."""
    return (status["archived"] or 0) if status["is_archived"] else status["committed"]


def hash_of(path: Path) -> str:
    """The hash of a file's bytes."""
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
