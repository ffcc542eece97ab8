"""Sends a file as one batch, or as parts that the cluster acknowledges together or not at all."""

import hashlib
import itertools
import secrets
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

from stratus import errors
from stratus.client import batches
from stratus.client.assignment import discard
from stratus.client.history import Ack
from stratus.client.sending import Batch, Booking
from stratus.client.simulation import Simulation
from stratus.client.transport import Request, segment
from stratus.service.faults import BadFileError, NotNowError, T, confirmed

#: Tables, by the numbers of their first rows in their file.
Parts = dict[int, Any]


class LateError(NotNowError):
    """The iteration that a file was booked for has started."""


@dataclass(frozen=True)
class CycleBooking(Booking):
    """A booking with the options that only the service uses."""

    #: A batch is refused unless there is still room to run to this iteration.
    room_until: int | None = None
    #: The draft that the batch joins, and its place there.
    part: str | None = None


def part_id(name: str, start: int) -> str:
    """The id that `ingest` gives a file's batch."""
    return f"{name}#{start}" if start else name


def discard_draft(simulation: Simulation, name: str) -> None:
    """Frees the room that a file's parts take, unless they have been acknowledged."""
    discard(simulation._transport, f"{simulation._path}/assignments/{_draft_id(name)}")


class FileSender:
    """Sends the rows of one file."""

    def __init__(self, simulation: Simulation, name: str, booking: CycleBooking) -> None:
        self._simulation, self._name, self._booking = simulation, name, booking
        self._sender = simulation._sender(booking)

    def find(self, start: int) -> Ack | None:
        """The batch that begins with this row of the file, if the simulation has one."""
        return self._confirmed(self._simulation.batch, part_id(self._name, start))

    def parts_as_sent(self, first: Ack, recorded_rows: int | None, table: Any) -> Parts:
        """A file, divided as it was when it got this first batch.

        A volume's batch lacks the unusable gates, so only the `recorded_rows` say where it ended.
        """
        for rows in filter(None, [first.sent_rows, recorded_rows]):
            parts = _cut({0: table}, rows)
            if rows == self._sender.small_rows or all(map(self.find, parts)):
                return parts
        return {0: table}

    def send(self, parts: Parts) -> list[Ack]:
        """Sends the parts that the simulation lacks, cut smaller if need be.

        Raises `BadFileError`, and adds nothing, if they are refused or their ids have other rows.
        """
        parts = self._smaller(parts) if self._sender.divides_small else parts
        try:
            return self._complete(parts)
        except errors.Error as refusal:
            if not batches.is_too_large(refusal):
                raise
            if len(smaller := self._smaller(parts)) == len(parts):
                # The same rows would have been acknowledged again, whatever their size.
                if isinstance(refusal, errors.InvalidError) and all(map(self.find, parts)):
                    raise BadFileError(f"{self._name} was first sent with other rows.") from refusal
                raise
        return self._complete(smaller)

    def _smaller(self, parts: Parts) -> Parts:
        """The same rows, with the new parts cut so that any node takes them."""
        new = {start: it for start, it in parts.items() if not self.find(start)}
        return dict(sorted((parts | _cut(new, self._sender.small_rows)).items()))

    def _complete(self, parts: Parts) -> list[Ack]:
        new = {start: it for start, it in parts.items() if not self.find(start)}
        comparer = self._simulation._sender(Booking(invalid=self._booking.invalid))
        old = (self._prepared(it, parts[it]) for it in parts if it not in new)
        acks = [self._confirmed(comparer.send, batch) for batch in old]
        try:
            return acks + self._add(new)
        except BadFileError as refusal:
            if not isinstance(refusal.__cause__, errors.ConflictError) or any(map(self.find, new)):
                raise
            kind = LateError if "has already started" in str(refusal) else NotNowError
            raise kind(str(refusal)) from refusal

    def _add(self, parts: Parts) -> list[Ack]:
        prepared = itertools.starmap(self._prepared, parts.items())
        if len(parts) <= 1:
            return [self._confirmed(self._sender.send, batch) for batch in prepared]
        attempt = f"{_draft_id(self._name)},{secrets.token_hex(8)}"
        try:
            for index, batch in enumerate(prepared):
                self._confirmed(self._send_part, batch, f"{attempt},{index},{len(parts)}")
        finally:
            discard_draft(self._simulation, self._name)
        if len(acks := [*filter(None, map(self.find, parts))]) < len(parts):
            raise NotNowError("The cluster dropped some of its parts before the last had arrived.")
        return acks

    def _send_part(self, batch: Batch, part: str) -> None:
        simulation, query = self._simulation, replace(self._booking, part=part).query()
        path = f"{simulation._path}/batches/{segment(batch.id)}?{query}"
        try:
            simulation._transport.send(Request("POST", path, batch.body, kind="batch"))
        except errors.InvalidError as refusal:
            refusal.args = (f"{batch.id}: {batches.explained(refusal, simulation._grid)}",)
            raise

    def _prepared(self, start: int, table: Any) -> Batch:
        def prepare() -> Batch:
            try:
                return self._sender.prepare(table, part_id(self._name, start))
            except errors.Error:
                raise
            except Exception as error:  # Libraries refuse a strange table in their own ways.
                raise errors.InvalidError(str(error) or repr(error)) from error

        return self._confirmed(prepare)

    def _confirmed(self, step: Callable[..., T], *arguments: Any) -> T:
        return confirmed(partial(step, *arguments), self._simulation.status)


def _cut(parts: Parts, rows: int) -> Parts:
    return {
        start + offset: table.slice(offset, rows)
        for start, table in parts.items()
        for offset in range(0, len(table) or 1, rows)
    }


def _draft_id(name: str) -> str:
    return hashlib.sha256(name.encode()).hexdigest()[:16]
