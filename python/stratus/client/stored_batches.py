"""A handle's index of the batches that a simulation has, as far as they may be files.

A file's first batch has a `source`, which is a hash of the file's path, and a `key`. The key is a
hash of the file's bytes. The cluster takes each key once, so the key of a later file with the same
bytes is mixed with its source. That of a file which the caller has called new is a `dated_key`.

A file that the caller has called the same as a stored one leaves a batch with no rows, whose id
names that stored file, and which has the source and the key of its own path and bytes.

A batch of 0.3.0 has no path, and its source is a hash of the file's base name and bytes. Earlier
batches, and those that were given an id, have neither.
"""

import hashlib
import os
import re
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any, NamedTuple, Self

from stratus.client.history import Ack
from stratus.client.table_files import stem
from stratus.locks import ProcessLock

PART_ID = re.compile(r"(.+)#(0|[1-9][0-9]*)")
#: It tells the hash of a path from a source of 0.3.0.
PATH_MARK = "f11e"
#: Digests are compared by this many of their first digits.
DIGITS = 11
_ANSWER_ID = re.compile(r"same-([0-9a-f]{16})-[0-9a-f]{16}")

#: While this is held, no index changes.
INDEXING = ProcessLock()

#: Lists the batches from a sequence on.
BatchesFrom = Callable[[int], Iterable[dict[str, Any]]]


def short_hash(text: str) -> str:
    """16 hexadecimal digits. They are stored, so this must never change."""
    return hashlib.sha256(os.fsencode(text)).hexdigest()[:16]


def mixed(key: str, source: str) -> str:
    """Mixing twice gives the key again."""
    return f"{int(key, 16) ^ int(source, 16):016x}"


def dated_key(digest: str, source: str, changed_ns: int) -> str:
    """Its last digits tell a repeated call from one for an equal later file at the same path."""
    return mixed(digest, source)[:DIGITS] + short_hash(str(changed_ns))[DIGITS:]


def answer_id(name: str, key: str) -> str:
    """The id of the empty batch which says that the file with this key is the stored `name`."""
    return f"same-{short_hash(name)}-{key}"


@dataclass(frozen=True)
class Known:
    """A batch that the simulation has."""

    ack: Ack
    #: A list of batches has only those of earlier releases.
    fingerprint: str | None
    source: str | None
    key: str | None
    #: Whether it is from before 0.3.0.
    is_from_earlier_release: bool

    @classmethod
    def from_json(cls, answer: dict[str, Any]) -> Self:
        return cls(
            Ack.from_json(answer),
            answer.get("fingerprint"),
            answer.get("source"),
            answer.get("key"),
            answer.get("is_from_earlier_release", False),
        )

    @property
    def has_path(self) -> bool:
        """Whether its source is the hash of a file's path."""
        return bool(self.key and self.source and self.source.startswith(PATH_MARK))


#: Looks a batch up by its id.
Find = Callable[[str], Known | None]


class Sighting(NamedTuple):
    """A path and bytes that the stored file `name` has had."""

    name: str
    source: str
    sequence: int


class StoredBatches:
    """The batches by their files' names, which are ids with no `#row`. Threads may share it."""

    def __init__(self) -> None:
        self._parts: dict[str, dict[int, int]] = {}
        #: For each name, the batch with the first of its stored rows, after the number of that row.
        self.leading: dict[str, tuple[int, Known]] = {}
        self._by_hash: dict[str, str] = {}
        self._by_source: dict[str, dict[str, str]] = {}
        self._by_digest: dict[str, set[Sighting]] = {}
        self.keys: set[str] = set()
        #: All the batches with lower sequences have been read.
        self.count = 0

    def update(self, batches_from: BatchesFrom) -> None:
        """Reads the batches that were added since the last call."""
        for answer in batches_from(self.count):
            with INDEXING:
                if not (known := Known.from_json(answer)).ack.is_assignment:
                    self._add(known)
                self.count = max(self.count, known.ack.sequence + 1)

    def _add(self, known: Known) -> None:
        name, start, rows = known.ack.id, 0, known.ack.sent_rows
        if rows and (match := PART_ID.fullmatch(name)):
            name, start = match[1], int(match[2])
            self._parts.setdefault(name, {})[start] = rows
        if known.key and (match := _ANSWER_ID.fullmatch(name)):
            # A fork may have left out the file that it names. All its copies then get one name.
            name, rows = self._by_hash.get(match[1], f"same-{match[1]}-rows"), 1
        elif known.key or known.is_from_earlier_release or stem(name) != name:
            first_row, first = self.leading.get(name, (start, None))
            if not first or (rows and (start < first_row or not first.ack.sent_rows)):
                self.leading[name] = start, known
            self._by_hash[short_hash(name)] = name
        if key := known.key:
            source = known.source or ""
            self.keys.add(key)
            digests = (key, mixed(key, source)) if known.has_path else (source,)
            for digest in (it[:DIGITS] for it in digests):
                self._by_source.setdefault(source, {})[digest] = name
                if rows:
                    seen = Sighting(name, source, known.ack.sequence)
                    self._by_digest.setdefault(digest, set()).add(seen)

    def parts(self, name: str) -> dict[int, int]:
        """The sizes of a file's batches that are called `name#row`, by their first rows."""
        return self._parts.get(name, {}).copy()

    def from_path(self, source: str) -> dict[str, str]:
        """The names of the files that were sent from a path, by their digests."""
        return self._by_source.get(source, {}).copy()

    def with_digest(self, digest: str) -> set[Sighting]:
        """Where these bytes have been seen, unless they have no rows."""
        return self._by_digest.get(digest[:DIGITS], set()).copy()
