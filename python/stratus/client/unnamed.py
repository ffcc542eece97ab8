"""The rules for input that is given no id.

Each such table is new. It is refused wherever it may instead repeat one that the simulation has:

- if another handle has sent the same bytes, or a call of this handle that raised;
- on a script's handle that finds tables with no id, since the script may be running again;
- beside the default ids of earlier releases, which were made in other ways.
"""

import hashlib
import itertools
import re
from collections import Counter
from collections.abc import Iterable, Iterator
from typing import Any

from stratus.client.stored_batches import BatchesFrom, short_hash
from stratus.errors import ConflictError
from stratus.locks import ProcessLock

_OLD_ID = re.compile(r"[0-9a-f]{32}|rows-[0-9a-f]{32}.*")
_ID = re.compile(r"table-([0-9a-f]{8})-[0-9a-f]{24}-[0-9]+")
_NAMING = ProcessLock()


class UnnamedInput:
    """What one handle knows of such input. Threads may share it.

    Args:
        found: The simulation's description when the handle was made.
    """

    def __init__(self, found: dict[str, Any], *, is_at_start: bool) -> None:
        self._batch_count, self._is_at_start = found["batch_count"], is_at_start
        #: It keeps a fork's ids apart from those that it has inherited.
        self._simulation = short_hash(found["identity"])[:8]
        #: How often the handle has sent each table.
        self._counts: Counter[str] = Counter()
        #: The kinds of input that are known to need no id.
        self._allowed: set[str] = set()

    def next_id(self, booking: str, body: Iterable[memoryview], batches_from: BatchesFrom) -> str:
        """The id of a table that is about to be sent."""
        self._check_tables(batches_from)
        whole = hashlib.sha256(booking.encode())
        for piece in body:
            whole.update(piece)
        name = f"table-{self._simulation}-{whole.hexdigest()[:24]}"
        with _NAMING:
            self._counts[name] += 1
            return f"{name}-{self._counts[name]}"

    def take_back(self, ids: Iterable[str]) -> None:
        """A call has raised. Equal tables get its ids again, and are refused if those are taken."""
        with _NAMING:
            for name, _, count in (it.rpartition("-") for it in ids):
                self._counts[name] = min(self._counts[name], int(count) - 1)

    def check_new_assignment(self, batches_from: BatchesFrom) -> None:
        """Raises if an earlier release may have made this assignment, under a random id."""
        found = self._found("assignment", batches_from)
        for it in itertools.takewhile(lambda it: "is_from_earlier_release" in it, found):
            if it.get("is_assignment") and _OLD_ID.fullmatch(it["id"]):
                raise _may_be_old("assignment", it["id"])
        self._allowed.add("assignment")

    def _check_tables(self, batches_from: BatchesFrom) -> None:
        for it in self._found("table", batches_from):
            id, is_old = it["id"], "is_from_earlier_release" in it or it["id"].startswith("rows-")
            if is_old and _OLD_ID.fullmatch(id) and not it.get("is_assignment"):
                raise _may_be_old("table", id)
            if (match := _ID.fullmatch(id)) and not self._is_at_start:
                # No older id can follow, since this table would have been refused.
                break
            if match and match[1] == self._simulation:
                raise may_be_repeat(id)
        self._allowed.add("table")

    def _found(self, what: str, batches_from: BatchesFrom) -> Iterator[dict[str, Any]]:
        """The batches that the handle found, unless they have been checked."""
        count = 0 if what in self._allowed else self._batch_count
        return itertools.islice(batches_from(0) if count else (), count)


def may_be_repeat(id: str) -> ConflictError:
    """The refusal of a table that may be this stored one, or one that was sent after it."""
    return ConflictError(
        "This table has no id, and may repeat one from another handle or from a call that raised, "
        f"such as {id}. If it does, give `id=` that batch's id, which `sim.batches()` lists. If it "
        "is new, give it an id of its own."
    )


def _may_be_old(what: str, id: str) -> ConflictError:
    return ConflictError(
        f"An earlier release sent {what}s with no id, such as {id}, and this may be one of "
        f"them. Leave out those that it sent, and give every new {what} an id."
    )
