"""Sends a file as one batch, or as several if the cluster cannot take one so large.

A batch cannot be withdrawn. So all rows are checked before the first part is sent, and the journal
lists every part beforehand, which makes a service that was killed send the rest before the cut-off.
"""

from typing import Any, Literal

from stratus import errors
from stratus.client.batches import is_too_large
from stratus.client.history import Ack
from stratus.client.sending import Booking
from stratus.client.simulation import Simulation
from stratus.service.journal import Journal


def parts_of(name: str, table: Any, rows: int) -> dict[str, Any]:
    """A file's batches of this many rows, by the ids that `ingest` gives them."""
    starts = range(0, len(table), rows)
    return {f"{name}#{start}" if start else name: table.slice(start, rows) for start in starts}


class FileSender:
    """Sends whole tables, and records their batches in the journal."""

    def __init__(
        self, simulation: Simulation, journal: Journal, invalid: Literal["raise", "drop"]
    ) -> None:
        self._simulation, self._journal, self._invalid = simulation, journal, invalid
        self._sender = simulation._sender(Booking(invalid=invalid))

    def send_batch(self, id: str, table: Any, at: int | None) -> Ack:
        ack = self._simulation.observe(table, id, at=at, invalid=self._invalid)
        self._journal.add_batches([ack])
        return ack

    def send_new(self, name: str, table: Any, at: int) -> Ack:
        """Returns the acknowledgment of the first batch."""
        try:
            return self.send_batch(name, table, at)
        except errors.Error as refusal:
            if not is_too_large(refusal) or len(table) <= self._sender.small_rows:
                raise
        return self._send_parts(name, parts_of(name, table, self._sender.small_rows), at)

    def send_known(self, first: Ack, table: Any, at: int) -> Ack:
        """Raises unless the simulation has these rows. Sends the parts that it had no room for."""
        parts = parts_of(first.id, table, first.sent_rows or len(table) or 1)
        is_own = first.sent_rows == self._sender.small_rows
        if len(parts) > 1 and (is_own or all(map(self._simulation.batch, parts))):
            return self._send_parts(first.id, parts, at)
        return self.send_batch(first.id, table, None)

    def _send_parts(self, name: str, parts: dict[str, Any], at: int) -> Ack:
        new = [id for id in parts if not self._simulation.batch(id)]
        acks = {id: self.send_batch(id, parts[id], None) for id in parts if id not in new}
        # A part that will be refused goes first.
        new.sort(key=lambda id: self._is_valid(id, parts[id]))
        self._journal.expect_batches(new, at)
        try:
            for id in new:
                acks[id] = self.send_batch(id, parts[id], at)
        except (errors.InvalidError, errors.ConflictError, errors.CapacityError):
            for id in parts.keys() - acks.keys():
                self._journal.forget_batch(id)
            raise
        return acks[name]

    def _is_valid(self, id: str, table: Any) -> bool:
        return self._sender._fingerprint(self._sender.prepare(table, id).body) is not None
