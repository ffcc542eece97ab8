"""Sends batches so that each counts once, however often it is sent."""

import contextlib
import copy
import json
import secrets
import subprocess
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any, Self
from urllib.parse import urlencode

from stratus import binary, errors
from stratus.client import batches, kinds
from stratus.client.column_types import usable_types
from stratus.client.columns import with_ranges_applied
from stratus.client.connections import body_bytes
from stratus.client.history import Ack
from stratus.client.iterations import first_iteration, positive
from stratus.client.members import Labels
from stratus.client.stored_batches import BatchesFrom, Known
from stratus.client.table_files import InputFile, Rows
from stratus.client.transport import MIN_LARGE_BODY_BYTES, Request, Transport, segment
from stratus.client.unnamed import UnnamedInput, may_be_repeat
from stratus.grid import Grid, for_kernel
from stratus.time_axis import TimeAxis

#: Sends one batch.
Job = Callable[[], Ack]


class TakenError(errors.ConflictError):
    """A batch's id belongs to equal values from another source."""


@dataclass(frozen=True)
class Booking:
    """In which iterations batches take part, how far, and what becomes of their invalid rows."""

    at: int | None = None
    lifetime: int | None = None
    invalid: str = "raise"
    reach: tuple[int, ...] | None = None

    @classmethod
    def of(cls, at: Any, lifetime: int | None, invalid: str, axis: TimeAxis | None) -> Self:
        """From a caller's arguments, which it checks."""
        return cls(
            None if at is None else first_iteration(at, axis),
            None if lifetime is None else positive("lifetime", lifetime),
            batches.check_invalid(invalid),
        )

    def query(self) -> str:
        """The query of the request that adds a batch."""
        options = vars(self) | {"reach": self.reach and ",".join(map(str, self.reach))}
        return urlencode({key: value for key, value in options.items() if value is not None})

    def fits(self, ack: Ack) -> bool:
        """Whether a stored batch takes part in the iterations that this asks for."""
        is_same = (self.lifetime, self.reach) == (ack.lifetime, ack.reach)
        return is_same and self.at in (None, ack.first_iteration)


@dataclass(frozen=True)
class Batch:
    """A batch that is ready to be sent."""

    id: str
    body: batches.Pieces
    #: Whether it is yet to get a default id.
    is_unnamed: bool = False
    #: Its `source` and its `key`. A stored batch of its id is the same only if it has these too.
    options: Mapping[str, str] = field(default_factory=dict)

    def copied(self) -> "Batch":
        """The same batch, in memory that its caller cannot change."""
        return replace(self, body=(memoryview(b"".join(self.body)),))


@dataclass(frozen=True)
class Handle:
    """What a sender tells and asks the handle that it works for."""

    sent: Callable[[Ack, batches.Pieces], Ack]
    batches_from: BatchesFrom
    unnamed: UnnamedInput


class Sender:
    """Sends batches to one simulation."""

    def __init__(
        self,
        transport: Transport,
        description: dict[str, Any],
        grid: Grid,
        handle: Handle,
        booking: Booking,
    ) -> None:
        self.batches_from = handle.batches_from
        self._transport, self._grid, self._handle, self._booking = transport, grid, handle, booking
        self._path = f"/v1/simulations/~{description['identity']}"
        self._schema = description["model"]["observation"]
        self._fields = {field["name"]: field["dtype"] for field in self._schema}
        self._attributes = description["metadata"].get("fields", {})
        self._outside = description["model"]["outside"]
        self._kinds = [kind["name"] for kind in description["model"]["kinds"]]
        self._default_ids: list[str] = []
        self._stored_fingerprints: dict[str, str | None] = {}
        self._labels = Labels.from_metadata(description["metadata"])
        #: The most rows in a batch that any node takes.
        self.small_rows = batches.rows_for_any_node(self._fields)
        #: Whether files always get such batches, since random numbers depend on their division.
        self.divides_small: bool = description["model"]["reads_row_numbers"]

    def prepare(self, observations: Any, id: str | None) -> Batch:
        """Encodes a table. The body may refer to the table's memory."""
        observations = self._labels.aligned_table(observations, self._fields)
        body = batches.encode(self._adapted(observations), self._fields, self._grid)
        return Batch(id or "", body, is_unnamed=id is None)

    def every_row(self, observations: Any) -> batches.Pieces:
        """Encodes a table with all its rows, also those that a batch would leave out."""
        table = self._labels.aligned_table(observations, self._fields)
        table = kinds.adapted(
            table, self._kinds, self._schema, self._grid, self._attributes, keeps_rows=True
        )
        return batches.encode(table, self._fields, self._grid)

    def _adapted(self, table: Any) -> Any:
        if self._booking.invalid == "drop":
            table = with_ranges_applied(table, self._fields)
        return kinds.adapted(table, self._kinds, self._schema, self._grid, self._attributes)

    def rows(self, file: InputFile) -> Rows:
        """A file's rows, as far as the simulation can use them."""
        types = usable_types(self._fields, self._grid, self._kinds)
        return Rows(file, types, kinds.optional_fields(self._schema))

    def send(self, batch: Batch, known: Known | None = None) -> Ack:
        """Uploads a batch, unless it has the values of the one that is `known` under its id."""
        if batch.is_unnamed:
            ack = self._send_unnamed(batch)
        else:
            ack = known.ack if known and self._is_same(known, batch) else self._upload(batch)
        return self._handle.sent(ack, batch.body)

    def _send_unnamed(self, batch: Batch) -> Ack:
        id = self._handle.unnamed.next_id(self._booking.query(), batch.body, self.batches_from)
        self._default_ids.append(id)
        with self.as_one_call():
            try:
                # Only this call has this source, so it is told apart from its own retries.
                return self._upload(replace(batch, id=id, options={"source": secrets.token_hex(8)}))
            except TakenError:
                raise may_be_repeat(id) from None

    @contextlib.contextmanager
    def as_one_call(self) -> Iterator[None]:
        """If the block raises, the tables with no id that were sent are refused from then on."""
        try:
            yield
        except BaseException:
            self._handle.unnamed.take_back(self._default_ids)
            raise

    def send_empty(self, id: str, options: Mapping[str, str]) -> None:
        """Stores a batch with no rows, which is no input of the caller's."""
        unbooked = copy.copy(self)
        unbooked._booking = Booking(lifetime=1)
        unbooked._upload(Batch(id, batches.empty(self._fields), options=options))

    def send_table(self, id: str | None, table: Any, known: Known | None = None) -> Ack:
        """Encodes and sends one of many tables."""
        with naming(id):
            return self.send(self.prepare(table, id), known)

    def find(self, id: str) -> Known | None:
        """The batch with this id, if the simulation has it."""
        path = f"{self._path}/acknowledgments/{segment(id)}"
        try:
            answer = self._transport.json("GET", path, kind="acknowledgment")
        except errors.NotFoundError:
            return None
        return Known.from_json(answer)

    def jobs_of_pairs(self, pairs: Any, *, copy: bool) -> Iterator[Job]:
        """With `copy`, each table is read before the next is asked for, which may change it."""
        for pair in pairs:
            if not isinstance(pair, tuple) or len(pair) != 2:
                raise errors.InvalidError("`ingest` takes paths, or (id, observations) pairs.")
            id, table = pair
            if copy:
                with naming(id):
                    batch = self.prepare(table, id).copied()
                yield partial(naming(id)(self.send), batch)
            else:
                yield partial(self.send_table, id, table)

    def has_fingerprint(self, known: Known, fingerprint: str | None) -> bool:
        """Whether a stored batch has this one."""
        if (id := known.ack.id) not in self._stored_fingerprints:
            stored = known if known.fingerprint else self.find(id)
            self._stored_fingerprints[id] = stored.fingerprint if stored else None
        return fingerprint is not None and self._stored_fingerprints[id] == fingerprint

    def fingerprint(self, table: Any, drops_rows: bool) -> str | None:
        """That of a table's batch. With `drops_rows`, also if this sender would refuse the rows."""
        as_sent = copy.copy(self)
        if drops_rows:
            as_sent._booking = replace(self._booking, invalid="drop")
        # The refusal comes again, with the file's name, when the table is sent.
        with contextlib.suppress(errors.InvalidError):
            return as_sent._fingerprint(as_sent.prepare(table, "").body)
        return None

    def _upload(self, batch: Batch) -> Ack:
        path = f"{self._path}/batches/{segment(batch.id)}?{self._booking.query()}"
        path += f"&{urlencode(batch.options)}" if batch.options else ""
        is_large = body_bytes(batch.body) >= MIN_LARGE_BODY_BYTES
        nearby = self._transport.nearby() if is_large else ()
        request = Request("POST", path, batch.body, kind="batch", preferred=nearby)
        try:
            _, answer = self._transport.send(request)
        except (errors.InvalidError, errors.UnavailableError) as refusal:
            # A small node refuses a large body before it looks at the id.
            known = self.find(batch.id) if batches.is_too_large(refusal) else None
            if known and self._is_same(known, batch):
                return known.ack
            if isinstance(refusal, errors.UnavailableError):
                raise
            raise batches.explained(refusal, self._grid) from None
        if not _has_options(known := Known.from_json(json.loads(answer)), batch):
            raise TakenError(f"Another client has just sent other input as {batch.id}.")
        return known.ack

    def _is_same(self, known: Known, batch: Batch) -> bool:
        """False if that cannot be told here. A node then compares the upload."""
        with contextlib.suppress(errors.LaunchError):
            fits = self._booking.fits(known.ack) and _has_options(known, batch)
            return fits and known.fingerprint == self._fingerprint(batch.body)
        return False

    def _fingerprint(self, body: batches.Pieces) -> str | None:
        """The hash that a node would make of a table's rows, or `None` if it would refuse them."""
        dimensions = len(self._grid.shape)
        target = {
            "grid": for_kernel(self._grid),
            "outside": self._outside,
            "dimensions": dimensions,
            "schema": self._schema,
            "invalid": self._booking.invalid,
        }
        given = b"".join([json.dumps(target).encode(), b"\n", *body])
        try:
            done = subprocess.run([binary.path(), "fingerprint"], input=given, capture_output=True)
        except OSError as error:
            raise errors.LaunchError(
                f"Cannot compare a table with a stored batch: {error}"
            ) from error
        if done.returncode < 0:
            raise errors.LaunchError(
                f"Signal {-done.returncode} ended the process that compares a table with a stored "
                "batch. Try again."
            )
        return None if done.returncode else done.stdout.decode().strip()


def _has_options(known: Known, batch: Batch) -> bool:
    return batch.options.items() <= {"key": known.key, "source": known.source}.items()


@contextlib.contextmanager
def naming(id: str | None) -> Iterator[None]:
    """Says in a refusal which of many batches it was for."""
    try:
        yield
    except errors.InvalidError as refusal:
        if id is None:
            raise
        named = errors.InvalidError(f"{id}: {refusal}")
        named.reasons, named.code = refusal.reasons, refusal.code
        raise named from refusal.__cause__
