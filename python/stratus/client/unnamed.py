"""The rules for input that is given no id.

A table's default id is a hash of its values, so a new reading that equals an earlier one looks like
a repeat. Equal tables for one first iteration are one batch. Once that iteration has started, only
the caller can say which is meant.

An earlier release may have given the same input another default id, since it hashed or read it
otherwise. So new input needs an id beside such batches.
"""

import contextlib
import itertools
import re
import warnings
from collections.abc import Iterator

from stratus.client.batch_ids import PREFIX
from stratus.client.history import Ack
from stratus.client.stored_batches import BatchesFrom, Known
from stratus.errors import ConflictError, EqualTableWarning

#: The default ids of earlier releases. The group is a table's booking.
_OLD_ID = re.compile(rf"[0-9a-f]{{32}}|{PREFIX}[0-9a-f]{{32}}(.*)")


class UnnamedInput:
    """What one handle knows of such input. Threads may share it.

    Args:
        batch_count: How many batches the simulation had when the handle was made.
    """

    def __init__(self, batch_count: int) -> None:
        self._batch_count = batch_count
        #: The batches that earlier releases gave default ids, once they have been read.
        self._old: list[Ack] | None = None if batch_count else []
        #: The sequences of those that this handle has sent again, which no other input can be.
        self._resent: set[int] = set()
        #: The ids of the last calls, if those raised. They may have taken effect.
        self._unsettled: set[str] = set()

    def note(self, ack: Ack) -> None:
        """A batch or an assignment was acknowledged, with an id or without."""
        self.end_retries()
        if ack.sequence < self._batch_count and _OLD_ID.fullmatch(ack.id):
            self._resent.add(ack.sequence)

    def end_retries(self) -> None:
        """The caller has gone on, so its next table is no retry of one that failed."""
        self._unsettled.clear()

    @contextlib.contextmanager
    def sending(self, id: str) -> Iterator[None]:
        """Lets a table be sent again if the block raises."""
        try:
            yield
        except BaseException:
            self._unsettled.add(id)
            raise

    def check_repeat(self, known: Known, *, is_booked: bool) -> None:
        """Raises unless a table is for the same iteration as the stored one that it equals."""
        id, first = known.ack.id, known.ack.first_iteration
        if id in self._unsettled:
            return
        advice = (
            f"If this repeats it, as in a script that runs again, give id={id!r}, or "
            'if_equal="same" for any table. If it is a new one, give it an id of its own.'
        )
        if known.has_started and not is_booked:
            raise ConflictError(f"An equal table was sent for iteration {first}. {advice}")
        warnings.warn(
            f"An equal table was sent for iteration {first}, and the two count once. {advice}",
            EqualTableWarning,
            stacklevel=5,
        )

    def check_new_table(self, id_suffix: str, batches_from: BatchesFrom) -> None:
        """Raises if an earlier release may have sent this table, which has this booking."""
        for ack in self._old_batches(batches_from):
            match = _OLD_ID.fullmatch(ack.id)
            if match and not ack.is_assignment and (match[1] or "") == id_suffix:
                raise _may_be_old("table", ack)

    def check_new_assignment(self, batches_from: BatchesFrom) -> None:
        """Raises if an earlier release may have made this assignment, under a random id."""
        for ack in self._old_batches(batches_from):
            if ack.is_assignment:
                raise _may_be_old("assignment", ack)

    def _old_batches(self, batches_from: BatchesFrom) -> Iterator[Ack]:
        if self._old is None:
            old = itertools.takewhile(lambda it: "is_from_earlier_release" in it, batches_from(0))
            self._old = [Ack.from_json(it) for it in old if _OLD_ID.fullmatch(it["id"])]
        return (ack for ack in self._old if ack.sequence not in self._resent)


def _may_be_old(what: str, ack: Ack) -> ConflictError:
    return ConflictError(
        f"An earlier release sent {what}s with no id, such as {ack.id}, and this may be one of "
        f"them. Leave out those that it sent, and give every new {what} an id."
    )
