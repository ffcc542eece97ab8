"""Chooses a file's id, so that the file counts once through whatever folder it is found.

1. A file is a stored batch if it has that batch's rows, and the id is its path from some folder. A
   batch stands for only one of a call's files.
2. Any other file that equals a stored batch, for which the call has no file, is refused. It may
   have been moved, or be a new reading, and only the caller can say which.
3. Any other file is new, and its id is its path from the given folder. Its first batch records a
   key, which the cluster accepts only once. So of two clients that send it at once, under different
   ids, one is refused and decides again.
"""

import contextlib
import hashlib
import itertools
import json
import threading
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple, Protocol

from stratus.client.stored_batches import Known, StoredBatches
from stratus.client.table_files import InputFile, are_compatible, partitions_of
from stratus.errors import ConflictError, InvalidError


class Content(Protocol):
    """The rows of a file."""

    @property
    def count(self) -> int: ...

    def has(self, start: int, known: Known) -> bool:
        """Whether a stored batch has its rows from `start` on."""


class Choice(NamedTuple):
    """How a file is sent."""

    name: str
    digest: str
    #: `None` if the simulation has the file, or a part of it.
    key: str | None = None


class FileIds:
    """The ids of one call's files. Threads may share it.

    Args:
        batch_sizes: The usual numbers of rows in the first batch of a divided file.
        if_equal: What the caller has said of the files of rule 2: "same" or "new".
    """

    def __init__(
        self,
        files: Sequence[InputFile],
        stored: StoredBatches,
        read: Callable[[InputFile], Content],
        batch_sizes: Sequence[int],
        if_equal: str | None,
    ) -> None:
        self._stored, self._read = stored, read
        self._batch_sizes, self._if_equal = batch_sizes, if_equal
        self._listed_names = {file.name for file in files}
        self._by_tail: dict[str, list[InputFile]] = {}
        for file in files:
            for tail in file.tails:
                self._by_tail.setdefault(tail, []).append(file)
        self._digests: dict[Path, str] = {}
        self._owners: dict[str, InputFile | None] = {}
        self._key_holders: dict[str, Path] = {}
        self._key_lock = threading.Lock()

    def choose(self, file: InputFile, content: Content) -> Choice:
        """Raises `ConflictError` if the caller must say whether the file is new."""
        digest = self._digest(file)
        # Only a new file takes a key, or clients with other listings would number it differently.
        if name := self._stored_name(file):
            return Choice(name, digest)
        # A batch that has arrived since is either seen below, or has this key.
        key = self._free_key(file, digest)
        if name := self._stored_name(file):
            return Choice(name, digest)
        if self._if_equal != "new" and (other := next(self._doubts(file, content), None)):
            if self._if_equal == "same":
                return Choice(other, digest)
            raise ConflictError(
                f"{file.path} may be the file that was sent as {other}. If it is, give "
                'if_equal="same". If it is a new one, give if_equal="new". `stratus run` has '
                "--if-equal."
            )
        return Choice(file.name, digest, key)

    def _stored_name(self, file: InputFile) -> str | None:
        """The name of rule 1, or else the file's own name if that is taken."""
        names = self._stored_tails(file)
        owned = (it for it in names if names == [file.name] or self._owner(it) == file)
        return next(owned, file.name if file.name in names else None)

    def _digest(self, file: InputFile) -> str:
        if file.path not in self._digests:
            self._digests[file.path] = file.digest()
        return self._digests[file.path]

    def _free_key(self, file: InputFile, digest: str) -> str:
        """Equal files, such as those of two days with no rain, get the keys in turn."""
        with self._key_lock:
            for number in itertools.count():
                named = json.dumps([digest, file.partitions(), number], sort_keys=True)
                key = hashlib.sha256(named.encode()).hexdigest()[:16]
                is_stored = key in self._stored.keys
                if not is_stored and self._key_holders.setdefault(key, file.path) == file.path:
                    break
        return key

    def _stored_tails(self, file: InputFile) -> list[str]:
        """The stored names that are a file's path from some folder, the longest first."""
        names = (it for it in file.tails if it in self._stored.in_any_format(it))
        own = file.partitions()
        return sorted((it for it in names if partitions_of(it) == own), key=len, reverse=True)

    def _owner(self, name: str) -> InputFile | None:
        """The call's file for which a stored name stands."""
        if name not in self._owners:
            self._owners[name] = self._find_owner(name)
        return self._owners[name]

    def _find_owner(self, name: str) -> InputFile | None:
        start, known = self._stored.leading(name)

        def is_free(file: InputFile) -> bool:
            names = self._stored_tails(file)
            longer = (it for it in names if len(it) > len(name))
            return name in names and all(self._owner(it) != file for it in longer)

        def has_bytes(file: InputFile) -> bool:
            return known.digest is not None and self._digest(file) == known.digest

        def has_rows(file: InputFile) -> bool:
            return self._read(file).has(start, known)

        files = sorted(filter(is_free, self._by_tail.get(name, ())), key=lambda it: it.name != name)
        for is_equal, file in itertools.product((has_bytes, has_rows), files):
            # A file that cannot be read is refused in its own turn.
            with contextlib.suppress(InvalidError):
                if is_equal(file):
                    return file
        return None

    def _doubts(self, file: InputFile, content: Content) -> Iterator[str]:
        """The stored names of rule 2."""
        if not content.count:
            return
        stored = self._stored
        # The batches of earlier releases have no digest, and may have any id through a link.
        sizes = {content.count, *(it for it in self._batch_sizes if it < content.count)}
        old = set().union(*map(stored.old_ending_at, sizes))
        namesakes = set().union(*map(stored.in_any_format, file.tails))
        if not file.is_table:
            namesakes |= stored.old_called(file.path.name) - self._listed_names
        moved = stored.with_digest(self._digest(file))
        for name in [*sorted(moved), *sorted(namesakes | old)]:
            if not are_compatible(partitions_of(name), file.partitions()):
                continue
            start, known = stored.leading(name)
            # An earlier release may have read other rows from the same file.
            is_reread = known.is_from_earlier_release and name in namesakes
            if (name in moved or is_reread or content.has(start, known)) and not self._owner(name):
                yield name
