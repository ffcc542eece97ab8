"""Takes one file, so that it counts once, and whole or not at all.

A file is taken, or bad, or waits. It is bad only if its own name or bytes were refused.
"""

import logging
import sqlite3
import time
from collections.abc import Callable, Iterable
from contextlib import AbstractContextManager
from dataclasses import replace
from pathlib import Path
from typing import Any, NamedTuple

from stratus import errors
from stratus.client.column_types import usable_types
from stratus.client.history import Ack
from stratus.client.simulation import Simulation
from stratus.client.table_files import CSV_ENDING, InputFile
from stratus.service import metrics
from stratus.service.copies import hash_of, safe_commit
from stratus.service.dividing import CycleBooking, FileSender, LateError, discard_draft, part_id
from stratus.service.faults import NotNowError, is_the_machines
from stratus.service.inbox import Arrival
from stratus.service.journal import Cycle, SentFile
from stratus.service.reading import Order, UnreadableError
from stratus.service.site import Site

#: A file that cannot be decoded is rejected once it has not changed for this many settling times.
PATIENCE = 30
#: The longest that a file waits before it is tried again.
RETRY_S = 10.0
#: The release that wrote those took every row and every number for data.
_CSV_OF_FIRST_JOURNALS: dict[str, Any] = {"notes": "keep", "missing": ()}
#: Releases that recorded no radar options took velocities as they were, and UF for whole.
_RADAR_OF_EARLIER_JOURNALS = {"unfold": False, "whole": True}

log = logging.getLogger(__name__)

#: Gives the cycle that takes files, if any, and keeps it open within its block.
OpenCycle = Callable[[], AbstractContextManager[Cycle | None]]


class Options(NamedTuple):
    """How a file is read."""

    csv: dict[str, Any]
    radar: dict[str, Any]


class Files:
    """What becomes of each file."""

    def __init__(self, simulation: Simulation, site: Site) -> None:
        self._simulation, self._settings, self._readers = simulation, site.settings, site.readers
        self._journal, self._inbox, self._copies = site.journal, site.inbox, site.copies
        model = simulation._description["model"]
        fields = {field["name"]: field["dtype"] for field in model["observation"]}
        names = [kind["name"] for kind in model["kinds"]]
        self._types = usable_types(fields, simulation._grid, names)

    def is_for(self, file: Arrival, cycle: Cycle) -> bool:
        """Whether `cycle` may take the file, which otherwise waits for a later one."""
        try:
            early_s = self._date(file) - cycle.date_s
        except errors.InvalidError:
            return True
        if self._settings.name_time or self._settings.backlog == "each":
            return early_s <= 0
        # A late cycle takes all that has arrived, but for what came when a later one was due.
        return early_s < self._settings.period_s

    def take(self, file: Arrival, open_cycle: OpenCycle) -> None:
        """Sends a file for the cycle that is open once it has been read, and moves it."""
        copy = None
        try:
            self._take(file, copy := self._copies.make(file.path), open_cycle)
        except Exception as error:
            reason = str(error).replace(str(copy or file.path), str(file.path)) or repr(error)
            self._refuse(file, error, reason)
        finally:
            if copy and not self._journal.has_copy(copy.parent.name):
                self._copies.remove(copy.parent.name)

    def send_again(self, id: str, first: int) -> None:
        """Gives a simulation the file whose batch the journal has from iteration `first` on.

        The file is given up only if its bytes are gone. Any other trouble is raised.
        """
        name, spans = self._journal.file_of(id, first)
        sent = self._journal.file(name)
        if not (source := self._source(name, sent)):
            self._inbox.explain(name, "The cluster has lost this batch, and taken/ lacks its file.")
            return self._forget_lost(name, spans)
        if not sent:
            # In the first journals, the parts of two files may alternate. They keep that order.
            ids = {start: part_id(name, start) for start in spans}
            spans = {
                it: spans[it] for it in spans if ids[it] == id or self._simulation.batch(ids[it])
            }
        copy, acks = self._copies.make(source), []
        try:
            acks = self._send_spans(copy, sent, spans, first)
        except LateError:
            log.warning("%s is late, since someone else has run iteration %d", name, first)
            self._inbox.put_back(copy)
        except (errors.InvalidError, errors.ConflictError) as refusal:
            if id != name and self._simulation.batch(name):
                raise errors.ConflictError(
                    f"Only a part of {name} counts, and the rest cannot be made as it was: "
                    f"{refusal}\nTo go on with that part, move {source} elsewhere. To take it "
                    f"back, also restore a commit from before iteration {first}."
                ) from refusal
            self._inbox.explain(name, f"The cluster has lost this batch. {refusal}")
        finally:
            self._copies.remove(copy.parent.name)
        self._journal.add_batches(acks)
        self._forget_lost(name, {} if acks else spans)

    def tables(self, acks: list[Ack]) -> list[tuple[Ack, Any]]:
        """The rows of batches that the simulation has. Raises `InvalidError` if a file is gone."""
        tables, found = {}, []
        for ack in acks:
            name, spans = self._journal.file_of(ack.id, ack.first_iteration)
            if name not in tables:
                if not (source := self._source(name, sent := self._journal.file(name))):
                    raise errors.InvalidError(f"taken/ has no file for the batch {name}")
                tables[name] = self._read_as_sent(source, sent)
            (start,) = (it for it in spans if part_id(name, it) == ack.id)
            found.append((ack, tables[name].slice(start, spans[start])))
        return found

    def release_copies(self) -> None:
        """Deletes the copies of the files that the archive has, or all if there is no archive."""
        safe = safe_commit(self._simulation.status())
        for file in self._journal.copied_files():
            if file.first <= safe and self._leave_in_taken(file):
                self._release(file)

    def finish_interrupted(self) -> None:
        """Moves the files that counted just before a kill, and frees the room of half-sent ones."""
        waiting = {file.path.name: file for file in self._inbox.scan()}
        for sent in self._journal.copied_files():
            file = waiting.get(sent.name)
            if not self._journal.has_batch(sent.name) and not self._simulation.batch(sent.name):
                discard_draft(self._simulation, sent.name)
                self._release(sent)
            elif file and file.origin == sent.origin and self._simulation.batch(sent.name):
                self._finish(file, sent)
            elif not sent.has_moved and self._inbox.has_taken(sent.name):
                self._journal.mark_moved(sent.copy)

    def _forget_lost(self, name: str, starts: Iterable[int]) -> None:
        ids = (part_id(name, start) for start in starts)
        self._journal.forget_batches([id for id in ids if not self._simulation.batch(id)])

    def _leave_in_taken(self, file: SentFile) -> bool:
        """Gives taken/ a file that has counted but never moved. Returns whether the copy may go."""
        copy = self._copies.path(file.copy or "", file.name)
        if file.has_moved or not self._journal.has_batch(file.name):
            return True
        try:
            if copy.exists() and not self._inbox.has_taken(file.name):
                self._inbox.add_taken(copy)
        except OSError as error:
            log.warning("%a cannot be put in taken/ yet: %s", file.name, error)
            return False
        return True

    def _finish(self, file: Arrival, sent: SentFile) -> None:
        """Moves a file that has counted, whatever the present options would say of it."""
        try:
            if hash_of(file.path) == sent.hash and not file.has_changed():
                self._inbox.mark_taken(file.path, self._copies.path(sent.copy or "", sent.name))
                self._journal.mark_moved(sent.copy)
                metrics.taken_files.inc()
        except OSError as error:
            self._refuse(file, error, str(error))

    def _take(self, file: Arrival, copy: Path, open_cycle: OpenCycle) -> None:
        name, ending = file.path.name, CSV_ENDING.search(file.path.name)
        is_plain = InputFile.of(copy).csv and not (ending and ending[1])
        if is_plain and not self._settings.is_renamed:
            raise UnreadableError(
                "Nothing shows whether a plain CSV file is whole. Compress it. Or have it renamed "
                "into the folder once it is written, and give the service --renamed."
            )
        is_new_link = file.is_link and not self._journal.has_batch(name)
        if is_new_link and (other := self._journal.name_of(file.origin, hash_of(copy), name)):
            log.info("%s is another name for %s, which counts once", name, other)
            return self._inbox.mark_taken(file.path, copy)
        # A file that has counted under the first journals must not be rejected by later rules.
        is_old = self._journal.has_batch(name) and not self._journal.file(name)
        options = self._options_as_sent(None) if is_old else self._present_options()
        table = self._read(copy, options)
        with open_cycle() as cycle:
            if cycle is None or file.has_changed():
                return None
            status = self._simulation.status()
            sent = self._send(file, copy, table, options, cycle, status)
            if not file.has_changed():
                self._inbox.mark_taken(file.path, copy)
            else:
                self._inbox.add_taken(copy)
        if status["is_archived"]:
            self._journal.mark_moved(sent.copy)
        else:
            self._release(sent)
        metrics.taken_files.inc()
        log.info("%s: %d rows from iteration %d", name, len(table), sent.first)

    def _send(
        self,
        file: Arrival,
        copy: Path,
        table: Any,
        options: Options,
        cycle: Cycle,
        status: dict[str, Any],
    ) -> SentFile:
        settings, name, date_s = self._settings, file.path.name, self._date(file)
        sent = SentFile(
            name,
            copy.parent.name,
            hash_of(copy),
            file.origin,
            date_s,
            cycle.first,
            status["rewind_count"],
            settings.invalid,
            options.csv,
            radar=options.radar,
        )
        room_until = settings.room_until(cycle.until, status["retention"])
        booking = CycleBooking(cycle.first, invalid=settings.invalid, room_until=room_until)
        sender = FileSender(self._simulation, name, booking)
        if known := self._simulation.batch(name):
            _, spans = self._journal.file_of(name, known.first_iteration)
            acks = sender.send(sender.parts_as_sent(known, spans.get(0), table))
            self._record(sent := replace(sent, first=known.first_iteration))
        else:
            self._check_age(date_s, cycle)
            # The batch may count even if the service never hears so.
            self._record(sent)
            try:
                acks = sender.send({0: table})
            except (errors.InvalidError, errors.CapacityError):
                self._release(sent)
                raise
            if (age_s := cycle.date_s - date_s) >= settings.period_s:
                log.warning(
                    "%s is %.0f s older than its analysis, of %s", name, age_s, cycle.date()
                )
                metrics.late_files.inc()
        self._journal.add_batches(acks)
        return sent

    def _send_spans(
        self, copy: Path, sent: SentFile | None, spans: dict[int, int | None], first: int
    ) -> list[Ack]:
        table, invalid = self._read_as_sent(copy, sent), (sent or self._settings).invalid
        sender = FileSender(self._simulation, copy.name, CycleBooking(first, invalid=invalid))
        return sender.send({start: table.slice(start, rows) for start, rows in spans.items()})

    def _read_as_sent(self, copy: Path, sent: SentFile | None) -> Any:
        """Without a record, which the first journals lack, the file is trusted."""
        if sent and hash_of(copy) != sent.hash:
            raise errors.InvalidError("Its file has been changed since it was taken.")
        try:
            return self._read(copy, self._options_as_sent(sent))
        except UnreadableError as error:
            if sent:
                raise NotNowError(f"{copy.name} was read before, but not now: {error}") from error
            raise

    def _present_options(self) -> Options:
        settings = self._settings
        return Options(settings.csv, settings.radar | {"whole": settings.is_renamed})

    def _options_as_sent(self, sent: SentFile | None) -> Options:
        """The recorded options. Those that are not recorded are an earlier release's."""
        stated = {key: it for key, it in self._settings.csv.items() if it is not None}
        csv = sent.csv if sent else _CSV_OF_FIRST_JOURNALS | stated
        radar = sent.radar if sent else None
        return Options(csv, radar or self._settings.radar | _RADAR_OF_EARLIER_JOURNALS)

    def _source(self, name: str, sent: SentFile | None) -> Path | None:
        """After a restore to a chosen commit, taken/ decides, so that a file can be taken back."""
        taken = self._inbox.find(name)
        if sent and sent.copy and (own := self._copies.path(sent.copy, name)).exists():
            is_rewound = sent.rewind_count < self._simulation.status()["rewind_count"]
            if is_rewound and sent.has_moved and not self._inbox.has_taken(name):
                # A file of this name in the watched folder is a new one, such as a mended version.
                return taken
            if taken:
                return own
            if not is_rewound:
                self._inbox.add_taken(own)
                return own
        return taken

    def _record(self, file: SentFile) -> None:
        earlier = self._journal.file(file.name)
        self._journal.add_file(file)
        self._copies.remove(earlier.copy if earlier else None)

    def _release(self, file: SentFile) -> None:
        self._journal.release_copy(file.copy)
        self._copies.remove(file.copy)

    def _date(self, file: Arrival) -> float:
        if self._settings.name_time:
            return self._settings.date_in_name(file.path.name)
        return file.written_s - self._settings.cut_off_s

    def _check_age(self, date_s: float, cycle: Cycle) -> None:
        last = self._journal.last_through(cycle.first - 1)
        most_s = self._settings.allowed_age_s(cycle.date_s - last.date_s if last else 0)
        if (age_s := cycle.date_s - date_s) > most_s:
            raise errors.InvalidError(
                f"It is {age_s:.0f} s older than the analysis of {cycle.date()}, and --max-age "
                f"allows {most_s:.0f} s."
            )

    def _read(self, copy: Path, options: Options) -> Any:
        """Reads a copy as if it lay in the watched folder, whose name may be a partition."""
        file = InputFile.of(self._settings.folder / copy.name)
        copied = replace(
            file, path=copy, csv=file.csv and replace(file.csv, path=copy, **options.csv)
        )
        return self._readers.read(Order(copied, self._types, self._simulation._grid, options.radar))

    def _refuse(self, file: Arrival, error: Exception, reason: str) -> None:
        """Rejects a file, or has it wait. An error that any file would meet is raised again."""
        name, patience_s = file.path.name, PATIENCE * self._settings.settle_s
        if _is_the_clusters(file, error):
            raise error
        if file.has_changed():
            return None
        if isinstance(error, UnreadableError) and file.unchanged_s < patience_s:
            log.warning("%a cannot be read, and may still be being written", name)
            file.retry_s = file.seen_s + patience_s
            return None
        if _is_the_files(error):
            try:
                if not self._has_counted(file, error):
                    return self._inbox.reject(file.path, reason)
                log.warning("%a has counted, though it would be refused now: %a", name, reason)
                return self._inbox.mark_taken(file.path, file.path)
            except OSError as failure:
                reason = f"{reason} It cannot be moved: {failure}"
        log.warning("%a stays, and will be tried again: %a", name, reason)
        metrics.failed_uploads.inc()
        file.retry_s = time.monotonic() + min(RETRY_S, self._settings.period_s)

    def _has_counted(self, file: Arrival, refusal: Exception) -> bool:
        """Whether a batch has this file's name, and nothing shows that it was another file's."""
        name = file.path.name
        is_text = name == name.encode(errors="replace").decode()
        if not (is_text and self._journal.has_batch(name) and self._simulation.batch(name)):
            return False
        if sent := self._journal.file(name):
            return sent.hash == hash_of(file.path)
        if self._inbox.has_taken(name) and (taken := self._inbox.find(name)):
            return hash_of(taken) == hash_of(file.path)
        # A table's rows are its own. Those of a radar volume also depend on the release.
        return not (isinstance(refusal, errors.ConflictError) and InputFile.of(file.path).is_table)


def _is_the_clusters(file: Arrival, error: Exception) -> bool:
    if isinstance(error, errors.UnavailableError):
        is_news = not file.has_failed
        file.timeouts += 1
        return is_news
    of_one_file = errors.InvalidError | errors.ConflictError | errors.CapacityError
    return isinstance(error, errors.Error) and not isinstance(error, of_one_file | NotNowError)


def _is_the_files(error: Exception) -> bool:
    if isinstance(error, errors.Error):
        is_refusal = isinstance(error, errors.InvalidError | errors.ConflictError)
    else:
        # Libraries refuse a strange name or table in their own ways.
        is_refusal = not isinstance(error, OSError | sqlite3.Error)
    return is_refusal and not is_the_machines(error)
