"""A handle's index of the batches that a simulation has, as far as they may be files."""

import re
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any, Self

from stratus.client.history import Ack
from stratus.client.table_files import stem

PART_ID = re.compile(r"(.+)#(0|[1-9][0-9]*)")

#: Lists the batches from a sequence on.
BatchesFrom = Callable[[int], Iterable[dict[str, Any]]]


@dataclass(frozen=True)
class Known:
    """A batch that the simulation has."""

    ack: Ack
    #: A list of batches has only those of earlier releases.
    fingerprint: str | None
    #: The digest of the file that it begins, if this release sent it.
    digest: str | None
    is_from_earlier_release: bool
    #: Whether its first iteration has started. Only a look-up by id says so.
    has_started: bool

    @classmethod
    def from_json(cls, answer: dict[str, Any]) -> Self:
        return cls(
            Ack.from_json(answer),
            answer.get("fingerprint"),
            answer.get("source") if "key" in answer else None,
            answer.get("is_from_earlier_release", False),
            answer.get("has_started", False),
        )


#: Looks a batch up by its id.
Find = Callable[[str], Known | None]


class StoredBatches:
    """The batches by their files' names, which are ids with no `#row`. Threads may share it."""

    def __init__(self) -> None:
        self._parts: dict[str, dict[int, int]] = {}
        self._leading: dict[str, tuple[int, Known]] = {}
        self._by_stem: dict[str, set[str]] = {}
        self._by_digest: dict[str, set[str]] = {}
        self._old_by_end: dict[int, set[str]] = {}
        self._old_by_base_name: dict[str, set[str]] = {}
        self.keys: set[str] = set()
        #: All the batches with lower sequences have been read.
        self._next_sequence = 0

    def update(self, batches_from: BatchesFrom) -> None:
        """Reads the batches that were added since the last call."""
        for answer in batches_from(self._next_sequence):
            if not (known := Known.from_json(answer)).ack.is_assignment:
                self._add(known)
            # A thread that sees the key must also see its batch.
            self.keys.update([answer["key"]] if "key" in answer else [])
            self._next_sequence = known.ack.sequence + 1

    def _add(self, known: Known) -> None:
        name, start, rows = known.ack.id, 0, known.ack.sent_rows
        if rows and (match := PART_ID.fullmatch(name)):
            name, start = match[1], int(match[2])
            self._parts.setdefault(name, {})[start] = rows
        if not (known.digest or known.is_from_earlier_release or stem(name) != name):
            return
        first_row, first = self._leading.get(name, (start, None))
        if not first or (rows and (start < first_row or not first.ack.sent_rows)):
            self._leading[name] = start, known
        self._by_stem.setdefault(stem(name), set()).add(name)
        if known.digest:
            self._by_digest.setdefault(known.digest, set()).add(name)
        if known.is_from_earlier_release:
            self._old_by_end.setdefault(start + rows, set()).add(name)
            self._old_by_base_name.setdefault(name.rpartition("/")[2], set()).add(name)

    def parts(self, name: str) -> dict[int, int]:
        """The sizes of a file's batches that are called `name#row`, by their first rows."""
        return self._parts.get(name, {}).copy()

    def leading(self, name: str) -> tuple[int, Known]:
        """The batch with the first of a file's stored rows, after the number of that row."""
        return self._leading[name]

    def in_any_format(self, name: str) -> set[str]:
        """The names that differ from this one at most in their ending."""
        return self._by_stem.get(stem(name), set()).copy()

    def with_digest(self, digest: str) -> set[str]:
        """The names under which a file with this digest was sent."""
        return self._by_digest.get(digest, set()).copy()

    def old_ending_at(self, row: int) -> set[str]:
        """The names under which an earlier release sent a batch that ends before this row."""
        return self._old_by_end.get(row, set()).copy()

    def old_called(self, base_name: str) -> set[str]:
        """The names under which an earlier release sent a file of this name, from any folder."""
        return self._old_by_base_name.get(base_name, set()).copy()
