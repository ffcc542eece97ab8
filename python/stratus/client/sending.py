"""Sends batches so that each row counts once, however often and in whatever parts it is sent."""

import contextlib
import copy
import itertools
import json
import os
import subprocess
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from dataclasses import dataclass, replace
from functools import cache, partial
from typing import Any, Self
from urllib.parse import quote_plus, urlencode

from stratus import binary, errors
from stratus.bounded_map import bounded_map
from stratus.client import batches, kinds
from stratus.client.batch_ids import default_id, ids_in_format_9, spelt_values
from stratus.client.column_types import usable_types
from stratus.client.columns import with_ranges_applied
from stratus.client.connections import body_bytes
from stratus.client.division import Division, Known, Parts, Sizes, division
from stratus.client.file_marks import FileMark
from stratus.client.history import Ack
from stratus.client.iterations import first_iteration, positive
from stratus.client.members import Labels
from stratus.client.old_tables import PRESENT_SOURCE, OldTables, is_from_radar
from stratus.client.stored_model import is_from_earlier_release
from stratus.client.table_files import InputFile, Rows
from stratus.client.transport import MIN_LARGE_BODY_BYTES, Request, Transport, segment
from stratus.grid import Grid, for_kernel
from stratus.time_axis import TimeAxis
from stratus.units import check_like_fields

#: Sends one batch.
Job = Callable[[], Ack]
#: A node takes a request's line and headers up to 16 KiB.
MAX_ALIASES_BYTES = 8192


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

    def id_suffix(self) -> str:
        """The end of a default id: one table that is booked in two ways is two batches."""
        reach = self.reach and "x".join(map(str, self.reach))
        parts = {"at": self.at, "for": self.lifetime, "within": reach}
        return "".join(f"-{word}{value}" for word, value in parts.items() if value)

    def fits(self, ack: Ack) -> bool:
        """Whether a stored batch takes part in the iterations that this asks for."""
        is_same = (self.lifetime, self.reach) == (ack.lifetime, ack.reach)
        return is_same and self.at in (None, ack.first_iteration)


@dataclass(frozen=True)
class FormerId:
    """The default id that an earlier release gave a table, under which it may be stored."""

    id: str
    #: Whether another table could have had that id, which did not cover all of this one.
    is_ambiguous: bool


@dataclass(frozen=True)
class Batch:
    """A batch that is ready to be sent."""

    id: str
    body: batches.Pieces
    former_ids: tuple[FormerId, ...] = ()
    #: The ids under which another client may send it, and which no batch had.
    aliases: tuple[str, ...] = ()
    #: What its acknowledgment is to keep, such as a `FileMark`.
    source: int = 0
    #: Whether an earlier release may have sent it under a default id that cannot be made again.
    may_be_read_otherwise: bool = False

    def copied(self) -> "Batch":
        """The same batch, in memory that its caller cannot change."""
        return replace(self, body=(memoryview(b"".join(self.body)),))


class OvertakenError(errors.ConflictError):
    """A batch has come under another name of a file. The file must be compared with that."""


@dataclass(frozen=True)
class Handle:
    """What a sender tells and asks the handle that it works for."""

    sent: Callable[[Ack, batches.Pieces], None]
    batches_from: Callable[[int], Iterable[dict[str, Any]]]
    old_tables: OldTables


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
        self._transport, self._grid, self._handle, self._booking = transport, grid, handle, booking
        self._path = f"/v1/simulations/~{description['identity']}"
        self._schema = description["model"]["observation"]
        self._fields = {field["name"]: field["dtype"] for field in self._schema}
        self._is_old = is_from_earlier_release(description)
        # A fork has the ids of its parent, which may be older.
        self._may_have_shorter_ids = self._is_old or description["first"]
        self._attributes = description["metadata"].get("fields", {})
        self._outside = description["model"]["outside"]
        self._kinds = [kind["name"] for kind in description["model"]["kinds"]]
        self._labels = Labels.from_metadata(description["metadata"])
        #: The most rows in a batch that any node takes.
        self.small_rows = batches.rows_for_any_node(self._fields)
        #: Whether files always get such batches, since random numbers depend on their division.
        self.divides_small: bool = description["model"]["reads_row_numbers"]

    def prepare(self, observations: Any, id: str | None) -> Batch:
        """Encodes a table. The body may refer to the table's memory."""
        observations = self._labels.aligned_table(observations, self._fields)
        if id is None:
            return self._with_default_id(observations)
        return Batch(id, batches.encode(self._adapted(observations), self._fields, self._grid))

    def every_row(self, observations: Any) -> batches.Pieces:
        """Encodes a table with all its rows, also those that a batch would leave out."""
        table = self._labels.aligned_table(observations, self._fields)
        table = kinds.adapted(table, self._kinds, self._schema, self._grid, keeps_rows=True)
        return batches.encode(table, self._fields, self._grid)

    def _adapted(self, table: Any) -> Any:
        check_like_fields(table, self._attributes)
        if self._booking.invalid == "drop":
            table = with_ranges_applied(table, self._fields)
        return kinds.adapted(table, self._kinds, self._schema, self._grid)

    def _with_default_id(self, given: Any) -> Batch:
        """The id covers the whole table as it was given, and not only what the model takes."""
        model, suffix = (self._fields, self._grid), self._booking.id_suffix()
        file = InputFile.of(given) if isinstance(given, str | os.PathLike) else None
        whole = self._rows(file).table() if file and self._kinds else given
        whole = batches.rereadable(whole, *model)
        adapted = self._adapted(whole)
        body = batches.encode(adapted, *model)
        kept = batches.all_columns(adapted, body, *model)
        columns = kept if adapted is whole else batches.all_columns(whole, body, *model) | kept
        if file:
            columns = file.partition_columns(max(map(len, columns.values()))) | columns
        former = []
        if self._may_have_shorter_ids:
            is_shorter = columns.keys() != kept.keys()
            with contextlib.suppress(errors.InvalidError, TypeError, ValueError):
                before = batches.all_columns(self._as_in_format_9(file, whole), body, *model)
                former += [FormerId(it + suffix, is_shorter) for it in ids_in_format_9(before)]
        if not suffix:
            own_id, old_body = batches.content_id(body), batches.undecoded(adapted, *model)
            old_id = batches.content_id(old_body) if old_body else own_id
            is_covered = old_id == own_id and batches.covered(body, kept, *model)
            former.append(FormerId(old_id, is_ambiguous=not is_covered))
        if spelt := spelt_values(columns):
            former.insert(0, FormerId(default_id(columns) + suffix, is_ambiguous=False))
        is_doubtful = (
            bool(self._may_have_shorter_ids) and not file and is_from_radar(whole, columns)
        )
        id = default_id(columns | spelt) + suffix
        return Batch(
            id, body, tuple(former), source=PRESENT_SOURCE, may_be_read_otherwise=is_doubtful
        )

    def _as_in_format_9(self, file: InputFile | None, table: Any) -> Any:
        """The table from which the ids of storage format 9 were made. Raises if it gave none."""
        if file and file.csv:
            types = usable_types(self._fields, self._grid)
            types = {**({"level": "f8"} if self._grid.levels else {}), **types}
            table = Rows(
                file, {k: v for k, v in types.items() if k != "kind" or not self._kinds}
            ).table()
        return kinds.adapted(table, self._kinds, self._schema, self._grid, as_in_format_9=True)

    def _rows(self, file: InputFile) -> Rows:
        types = usable_types(self._fields, self._grid, self._kinds)
        return Rows(file, types, kinds.optional_fields(self._schema))

    def send(self, batch: Batch, known: Known | None = None) -> Ack:
        """Uploads a batch, unless it has the values of the one that is `known` under its id."""
        if known and self._is_same(known, batch):
            ack = known.ack
        else:
            ack = self._sent_by_old_release(batch) or self._upload(batch)
        if self._may_have_shorter_ids and batch.source == PRESENT_SOURCE:
            self._handle.old_tables.sent.add(ack.id)
        self._handle.sent(ack, batch.body)
        return ack

    def send_again(self, id: str, table: Any) -> Ack:
        """Sends a table that the simulation may have already."""
        return _naming(id, partial(self._send_table, id, table, self.find(id)))

    def send_file(self, file: InputFile, table: Any, parts: Parts) -> Ack:
        """Sends the table of a file, which may have been sent through another folder."""
        while True:
            parts.update(self._handle.batches_from)
            stored = self._stored_names(file, parts)
            sent = (name for name in stored if self._has_rows(self.find(name), table))
            id = next(filter(file.claim, sent), None) or file.unclaimed_name()
            free, source = self._free_names(file, stored), FileMark.of(file.path).source
            send = partial(self._send_table, id, table, self.find(id), aliases=free, source=source)
            with contextlib.suppress(OvertakenError):
                return _naming(id, send)

    def find(self, id: str) -> Known | None:
        """The batch with this id, if the simulation has it."""
        path = f"{self._path}/acknowledgments/{segment(id)}"
        try:
            answer = self._transport.json("GET", path, kind="acknowledgment")
        except errors.NotFoundError:
            return None
        return Known(Ack.from_json(answer), answer["fingerprint"], FileMark.from_json(answer))

    def jobs_of_pairs(self, pairs: Iterable[Any], *, copy: bool) -> Iterator[Job]:
        """With `copy`, each table is read before the next is asked for, which may change it."""
        for pair in pairs:
            if not isinstance(pair, tuple) or len(pair) != 2:
                raise errors.InvalidError("`ingest` takes paths, or (id, observations) pairs.")
            id, table = pair
            if copy:
                batch = _naming(id, partial(self.prepare, table, id)).copied()
                yield partial(_naming, id, partial(self.send, batch))
            else:
                yield partial(_naming, id, partial(self._send_table, id, table))

    def jobs_of_files(
        self,
        files: Iterable[InputFile],
        batch_rows: int,
        threads: int,
        parts: Parts,
        *,
        small: bool = False,
    ) -> Iterator[Job]:
        """A file's first batch has its name, and each later one has `name#first_row`.

        The later ones wait for the first. So the first batch fixes how a file is divided, and a
        client that would divide it in another way gets a conflict before it adds any row. For the
        same reason, the batches that fill gaps wait for each other. With `small`, each new batch
        is one that any node takes.
        """
        sizes = Sizes(batch_rows, self.small_rows, small)
        divide = partial(self._divisions, sizes=sizes, parts=parts)
        for listed, under, sent, free in bounded_map(divide, files, threads):
            # Files claim in the order of their listing, so that all clients agree.
            file = next((it for it in sent if self._claim(listed, it.name, sizes, parts)), None)
            if file and not (
                self._is_old
                or file.name in (listed.name, *parts.linked_ids(listed))
                or listed.may_be_sent_as(file.name)
            ):
                raise errors.ConflictError(
                    f"{file.name} has the rows of {listed.path}, and may be its old id. If so, "
                    f"leave the file out. If not, `observe` it with id={listed.name!r}."
                )
            file = file or under(listed.unclaimed_name())
            if (size := file.other_size) and self._has_rows(file.known, file.rows_of_known()):
                raise errors.ConflictError(
                    f"{file.name} was first sent with other values: only its first {size} rows. It "
                    f"has grown, or a call was interrupted. For the rest, give batch_rows={size}."
                )
            if file.is_half_sent:
                self._compare_stored(file)
            yield from self._jobs_of_file(file, free)

    def _divisions(
        self, file: InputFile, sizes: Sizes, parts: Parts
    ) -> tuple[InputFile, Callable[[str], Division], list[Division], tuple[str, ...]]:
        """The file, its division under any name, those that are stored, and its free names."""
        parts.update(self._handle.batches_from)
        if (original := file.original) and not self.find(file.name):
            if self._was_sent(original, sizes, parts):
                file = original
            elif self._may_have_been_sent(original, parts) and not self._was_sent(
                replace(file, original=None), sizes, parts
            ):
                raise errors.ConflictError(
                    f"{original.name} was first sent with other values, or other options, and "
                    f"{file.path} may be that table. If it is a new one, move {original.path} away."
                )
        rows, sent = self._rows(file), []
        stored = self._stored_names(file, parts)
        for name in stored:
            # Another file may have that name.
            with contextlib.suppress(errors.ConflictError):
                found = division(rows, name, sizes, self.find, parts)
                if self._has_rows(found.known, found.rows_of_known()):
                    sent.append(found)
        under = cache(lambda name: division(rows, name, sizes, self.find, parts))
        if not sent:
            self._check_not_cut_short(rows, [it for it in stored if it != file.name])
            # Its requests are made on this thread. A conflict comes again if the name is used.
            with contextlib.suppress(errors.ConflictError):
                under(file.name)
        return file, under, sent, self._free_names(file, stored)

    def _check_not_cut_short(self, rows: Rows, names: list[str]) -> None:
        """Raises if this very file's first rows are stored, but its other batches no longer fit."""
        for known in filter(None, map(self.find, names)):
            whole = Division(rows, known.ack.id, known.ack.id, known, starts=[0])
            is_its = known.is_from(rows.file) and 0 < known.ack.sent_rows <= rows.count
            if is_its and self._has_rows(known, whole.rows_of_known()):
                raise errors.ConflictError(
                    f"{rows.file.path} has fewer rows than were sent, as {known.ack.id}."
                )

    def _was_sent(self, file: InputFile, sizes: Sizes, parts: Parts) -> bool:
        """Whether the simulation has a file's first rows, under any of its names."""
        if not any(map(self.find, parts.possible_ids(file))):
            return False
        _, under, sent, _ = self._divisions(file, sizes, parts)
        with contextlib.suppress(errors.ConflictError):
            own = sent[0] if sent else under(file.name)
            return self._has_rows(own.known, own.rows_of_known())
        return False

    def _may_have_been_sent(self, file: InputFile, parts: Parts) -> bool:
        """Whether a batch has a file's name, or another of its names and its path or size."""
        count = cache(lambda: self._rows(file).count)
        return any(
            it.ack.id == file.name or it.is_from(file) or it.begins_file_of(count())
            for it in filter(None, map(self.find, parts.possible_ids(file)))
        )

    def _claim(self, file: InputFile, name: str, sizes: Sizes, parts: Parts) -> bool:
        """Takes a stored batch that has a file's rows, unless another file with them has."""
        if not file.claim(name):
            with contextlib.suppress(errors.ConflictError):
                other = division(self._rows(file.claims[name]), name, sizes, self.find, parts)
                if self._has_rows(other.known, other.rows_of_known()):
                    return False
            file.claims[name] = file
        return True

    def _stored_names(self, file: InputFile, parts: Parts) -> list[str]:
        """The names to compare, if a file has a stored alias: the longest first, links last."""
        aliases: Iterable[str] = parts.possible_aliases(file)
        if not self._may_have_shorter_ids:
            aliases = filter(file.may_be_sent_as, aliases)
        stored = list(filter(self.find, aliases))
        linked = list(filter(self.find, parts.linked_ids(file)))
        names = [*sorted([*stored, file.name], key=len, reverse=True), *linked]
        return names if stored or linked else []

    def _free_names(self, file: InputFile, stored: list[str]) -> tuple[str, ...]:
        """The file's other names that no batch has: the nearest, as many as a request holds."""
        names = sorted(filter(file.may_be_sent_as, {*file.aliases} - {*stored}), key=len)
        ends = itertools.accumulate(len(quote_plus(f"{it}\n")) for it in names)
        return tuple(it for it, end in zip(names, ends, strict=True) if end <= MAX_ALIASES_BYTES)

    def _has_rows(self, known: Known | None, table: Any) -> bool:
        if known is None:
            return False
        as_sent = copy.copy(self)
        if known.ack.dropped:
            as_sent._booking = replace(self._booking, invalid="drop")
        return known.fingerprint == as_sent._fingerprint(as_sent.prepare(table, known.ack.id).body)

    def _jobs_of_file(self, file: Division, aliases: tuple[str, ...]) -> Iterator[Job]:
        before: Future[Ack] = Future()
        may_be_known = file.known is not None or bool(file.gaps)
        mark = FileMark.of(file.rows.file.path, file.rows.count if file.starts[1:] else 0)
        first = {"aliases": aliases, "source": mark.source}
        for start, table in file.batches():
            id = f"{file.name}#{start}" if start else file.first_id
            if start == 0:
                send = partial(
                    _naming, id, partial(self._send_table, id, table, file.known, **first)
                )
            else:
                send = partial(self._send_after, before, id, table, may_be_known)
            if start == 0 or start in file.gaps:
                before = Future()
                yield partial(_resolving, before, send)
            else:
                yield send

    def _compare_stored(self, file: Division) -> None:
        """Raises if the stored batches are of another file, whose gaps this one must not fill."""
        for start, table in file.batches():
            id = f"{file.name}#{start}"
            if start not in file.gaps and (known := self.find(id)):
                batch = _naming(id, partial(self.prepare, table, id))
                if not self._is_same(known, batch):
                    _naming(id, partial(self._upload, batch))

    def _send_table(self, id: str, table: Any, known: Known | None = None, **of_file: Any) -> Ack:
        return self.send(replace(self.prepare(table, id), **of_file), known)

    def _send_after(self, before: "Future[Ack]", id: str, table: Any, may_be_known: bool) -> Ack:
        before.result()
        if may_be_known:
            return self.send_again(id, table)
        return _naming(id, partial(self._send_table, id, table))

    def _upload(self, batch: Batch) -> Ack:
        path = f"{self._path}/batches/{segment(batch.id)}?{self._booking.query()}"
        if aliases := [it for it in batch.aliases if it != batch.id]:
            path += "&" + urlencode({"aliases": "\n".join(aliases)})
        path += f"&source={batch.source:016x}" if batch.source else ""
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
        except errors.ConflictError as refusal:
            if any(map(self.find, aliases)):
                raise OvertakenError(str(refusal)) from None
            # An earlier release gave this table the same id, but may have read it otherwise.
            was_ours = FormerId(batch.id, is_ambiguous=False) in batch.former_ids
            if was_ours and (known := self.find(batch.id)) and self._booking.fits(known.ack):
                return known.ack
            raise
        return Ack.from_json(json.loads(answer))

    def _sent_by_old_release(self, batch: Batch) -> Ack | None:
        """The acknowledgment that an earlier release got for this table, under its default id."""
        stored = ((it, known) for it in batch.former_ids if (known := self.find(it.id)))
        former, old = next(stored, (None, None))
        if not old and batch.may_be_read_otherwise and not self.find(batch.id):
            suffix = self._booking.id_suffix()
            self._handle.old_tables.check_new(batch.id, suffix, self._handle.batches_from)
        if not former or not old or self.find(batch.id):
            return None
        if former.is_ambiguous:
            raise errors.ConflictError(
                "A stored batch has this table's values, but its id does not cover all of the "
                "table's columns, partitions and index, as with ids of earlier releases. If this "
                f"is that table, give id={former.id!r}. If it is a new one, give id={batch.id!r}."
            )
        return old.ack

    def _is_same(self, known: Known, batch: Batch) -> bool:
        """False if that cannot be told here. A node then compares the upload."""
        with contextlib.suppress(errors.LaunchError):
            return self._booking.fits(known.ack) and known.fingerprint == self._fingerprint(
                batch.body
            )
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


def _resolving(outcome: "Future[Ack]", job: Job) -> Ack:
    try:
        outcome.set_result(job())
    except BaseException as error:
        outcome.set_exception(error)
    return outcome.result()


def _naming(id: str | None, work: Callable[[], Any]) -> Any:
    """Does the work, and says in a refusal which of many batches it was for."""
    try:
        return work()
    except errors.InvalidError as refusal:
        if id is None:
            raise
        named = errors.InvalidError(f"{id}: {refusal}")
        named.reasons, named.code = refusal.reasons, refusal.code
        raise named from refusal.__cause__
