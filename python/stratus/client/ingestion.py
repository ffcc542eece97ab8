"""Sends files, each as one batch or several, so that every row counts once.

A file's first batch has its name, and each later one has `name#first_row`. The later ones wait for
the first. So the first batch fixes how a file is divided, and a client that would divide it in
another way gets a conflict before it adds any row. For the same reason, the batches that fill gaps
wait for each other.
"""

import contextlib
import operator
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Future
from dataclasses import replace
from functools import cache, partial
from pathlib import Path
from typing import Any

from stratus import errors
from stratus.bounded_map import bounded_map, cores
from stratus.client import batches
from stratus.client.division import Division, Sizes, division
from stratus.client.file_ids import Choice, FileIds
from stratus.client.history import Ack
from stratus.client.sending import Job, Sender, naming
from stratus.client.stored_batches import Known, StoredBatches, answer_id
from stratus.client.table_files import InputFile, Rows, count_rows
from stratus.progress import bar


class OvertakenError(errors.ConflictError):
    """Another client has stored a file's key or id, so the file's id must be chosen again."""


class _Table:
    """A Parquet or CSV file's rows, which are compared with stored batches."""

    def __init__(self, sender: Sender, rows: Rows) -> None:
        self._sender, self.rows, self.count = sender, rows, rows.count
        self._fingerprints: dict[tuple[int, int, bool], str | None] = {}

    def has(self, start: int, known: Known) -> bool:
        size, drops = known.ack.sent_rows, bool(known.ack.dropped)
        if not size or start + size > self.count:
            return size == self.count == 0
        if (span := (start, size, drops)) not in self._fingerprints:
            self._fingerprints[span] = self._sender.fingerprint(self.rows.span(start, size), drops)
        return self._sender.has_fingerprint(known, self._fingerprints[span])


class _Volume:
    """The table that was made of any other file. It is one batch."""

    def __init__(self, sender: Sender, table: Any) -> None:
        self._sender, self._fingerprint = sender, cache(partial(sender.fingerprint, table))
        self.count: int = batches.first_rows(sender.prepare(table, "").body, len(table)).num_rows

    def has(self, start: int, known: Known) -> bool:
        own = self._fingerprint(bool(known.ack.dropped))
        return not start and self._sender.has_fingerprint(known, own)


class Ingestion:
    """Sends the files of one listing, in one call or in several at once.

    Args:
        read_volume: Gives the table of a file that is neither Parquet nor CSV.
        answers: What the caller has said of files that match stored ones in part.
    """

    def __init__(
        self,
        sender: Sender,
        stored: StoredBatches,
        files: Sequence[InputFile],
        batch_rows: int,
        read_volume: Callable[[InputFile], Any] | None = None,
        answers: Mapping[Path, str] | None = None,
    ) -> None:
        self._sender, self._stored, self._read_volume = sender, stored, read_volume
        self._sizes = Sizes(batch_rows, sender.small_rows, sender.divides_small)
        usual = batch_rows, sender.small_rows, batches.DEFAULT_BATCH_ROWS
        self._answered: set[InputFile] = set()
        self._update()
        self._ids = FileIds(files, stored, self._content, usual, answers or {}, cores())
        #: Raises unless the caller has answered for all that need it among some of the files.
        self.check = self._ids.check

    def send_tables(
        self, files: Sequence[InputFile], threads: int, progress: bool | None
    ) -> list[Ack]:
        """Sends some of the Parquet and CSV files."""
        self.check(files)
        # A CSV file's rows are not known until it has been read.
        counts = [count_rows(file.path) for file in files if not file.csv]
        total = sum(counts) if len(counts) == len(files) else None
        small = False
        while True:
            try:
                acks = run_jobs(self.jobs(files, threads, small=small), threads, progress, total)
                for file in files:
                    self._record_answer(file)
                return acks
            except OvertakenError:
                continue
            except errors.Error as refusal:
                if small or self._sizes.must_be_small or not batches.is_too_large(refusal):
                    raise
                small = True

    def send_volume(self, file: InputFile, table: Any) -> Ack:
        """Sends one of the other files, given its table."""
        while True:
            self._update()
            choice = self._ids.choose(file)
            with contextlib.suppress(OvertakenError):
                known = self._sender.find(choice.name)
                ack = self._send_first(file, choice, choice.name, table, known)
                self._record_answer(file)
                return ack

    def jobs(
        self, files: Iterable[InputFile], threads: int, *, small: bool = False
    ) -> Iterator[Job]:
        """With `small`, each new batch is one that any node takes."""
        sizes = self._sizes._replace(must_be_small=True) if small else self._sizes
        self._update()
        for choice, file in bounded_map(partial(self._divide, sizes=sizes), files, threads):
            if file.is_half_sent:
                self._compare_stored(file)
            yield from self._jobs_of_file(file, choice)

    def _update(self) -> None:
        self._stored.update(self._sender.batches_from)

    def _content(self, file: InputFile) -> _Table | _Volume:
        if self._read_volume and not file.is_table:
            return _Volume(self._sender, self._read_volume(file))
        return _Table(self._sender, self._sender.rows(file))

    def _divide(self, file: InputFile, sizes: Sizes) -> tuple[Choice, Division]:
        table = _Table(self._sender, self._sender.rows(file))
        self._ids.hashes(file).check_unchanged()
        self._update()
        choice = self._ids.choose(file)
        parts, find = self._stored.parts(choice.name), self._sender.find
        divided = division(table.rows, choice.name, choice.has_same_bytes, sizes, find, parts)
        if (size := divided.other_size) and divided.known and table.has(0, divided.known):
            raise errors.ConflictError(
                f"{choice.name} was first sent with other values: only its first {size} rows. It "
                f"has grown, or a call was interrupted. For the rest, give batch_rows={size}."
            )
        return choice, divided

    def _compare_stored(self, file: Division) -> None:
        """Raises if the stored batches are of another file, whose gaps this one must not fill."""
        for start, table in file.batches():
            id = f"{file.name}#{start}"
            if start not in file.gaps and (known := self._sender.find(id)):
                self._sender.send_table(id, table, known)

    def _jobs_of_file(self, file: Division, choice: Choice) -> Iterator[Job]:
        before: Future[Ack] = Future()
        may_be_known = file.known is not None or bool(file.gaps)
        for start, table in file.batches():
            if start == 0:
                send = partial(
                    self._send_first, file.rows.file, choice, file.first_id, table, file.known
                )
            else:
                id = f"{file.name}#{start}"
                send = partial(self._send_after, before, id, table, may_be_known)
            if start == 0 or start in file.gaps:
                before = Future()
                yield partial(_resolving, before, send)
            else:
                yield send

    def _send_first(
        self, file: InputFile, choice: Choice, id: str, table: Any, known: Known | None
    ) -> Ack:
        with self._deciding_again(file, choice), naming(id):
            batch = self._sender.prepare(table, id)
            self._ids.hashes(file).check_unchanged()
            if choice.is_answer:
                self._answered.add(file)
                return self._sender.send(batch, known)
            return self._sender.send(replace(batch, options=choice.marks), known)

    def _record_answer(self, file: InputFile) -> None:
        """Stores the new path of a file, once all its rows have proved to be the stored ones."""
        if file in self._answered:
            self._update()
            if (choice := self._ids.choose(file)).is_answer:
                with self._deciding_again(file, choice):
                    id = answer_id(choice.name, choice.marks["key"])
                    self._sender.send_empty(id, choice.marks)

    @contextlib.contextmanager
    def _deciding_again(self, file: InputFile, choice: Choice) -> Iterator[None]:
        try:
            yield
        except errors.ConflictError as refusal:
            self._update()
            if self._ids.choose(file) != choice:
                raise OvertakenError(str(refusal)) from None
            raise

    def _send_after(self, before: "Future[Ack]", id: str, table: Any, may_be_known: bool) -> Ack:
        before.result()
        return self._sender.send_table(id, table, self._sender.find(id) if may_be_known else None)


def run_jobs(
    jobs: Iterable[Job], threads: int, progress: bool | None, total_rows: int | None = None
) -> list[Ack]:
    """Sends batches, a few at a time, and returns their acknowledgments in the same order."""
    acks = []
    with bar(progress, "ingest", total_rows, " rows", unit_scale=True) as shown:
        for ack in bounded_map(operator.call, jobs, threads):
            acks.append(ack)
            shown.update(ack.rows)
    return acks


def _resolving(outcome: "Future[Ack]", job: Job) -> Ack:
    try:
        outcome.set_result(job())
    except BaseException as error:
        outcome.set_exception(error)
    return outcome.result()
