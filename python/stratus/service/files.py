"""Takes one file, so that it counts once, and whole or not at all.

A file is taken, or bad, or waits. Only a `BadFileError` shows that it is bad.
"""

import logging
import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

from stratus import errors
from stratus.client.simulation import Simulation
from stratus.client.table_files import InputFile
from stratus.service import metrics
from stratus.service.copies import hash_of, safe_commit
from stratus.service.decoding import Decoder, Options
from stratus.service.dividing import CycleBooking, FileSender, discard_draft
from stratus.service.faults import BadFileError, NotNowError
from stratus.service.inbox import Arrival
from stratus.service.journal import AT_LARGE, Cycle, SentFile
from stratus.service.reading import OPEN_ENDED, UnreadableError
from stratus.service.site import Site

#: A file that cannot be decoded is rejected once it has not changed for this many settling times.
PATIENCE = 30
#: The longest that a file waits before it is tried again.
RETRY_S = 10.0

log = logging.getLogger(__name__)

#: Gives the cycle that takes files, if any, and keeps it open within its block.
OpenCycle = Callable[[], AbstractContextManager[Cycle | None]]


class Files:
    """What becomes of each file."""

    def __init__(self, simulation: Simulation, site: Site) -> None:
        self._simulation, self._settings = simulation, site.settings
        self._decoder = Decoder(simulation, site)
        self._journal, self._inbox, self._copies = site.journal, site.inbox, site.copies
        self._now_s = partial(site.clock.now_s, simulation._transport)

    def is_for(self, file: Arrival, cycle: Cycle) -> bool:
        """Whether `cycle` may take the file, which otherwise waits for a later one."""
        try:
            early_s = self._date(file) - cycle.date_s
        except BadFileError:
            return True
        if self._settings.name_time or self._settings.backlog == "each":
            return early_s <= 0
        # A late cycle takes all that has arrived, but for what came when a later one was due.
        return early_s < self._settings.period_s

    def take(self, file: Arrival, open_cycle: OpenCycle) -> None:
        """Sends a file for the cycle that is open once it has been read, and moves it."""
        try:
            self._attempt(file, open_cycle)
        except Exception as error:
            self._refuse(file, error)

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
            file, origin = waiting.get(sent.name), sent.origin.removesuffix(AT_LARGE)
            if not self._journal.has_batch(sent.name) and not self._simulation.batch(sent.name):
                discard_draft(self._simulation, sent.name)
                self._release(sent)
            elif file and file.origin == origin and self._simulation.batch(sent.name):
                self._finish(file, sent)
            elif not sent.has_moved and self._inbox.has_taken(sent.name):
                if all(it.origin != origin for it in waiting.values()):
                    self._journal.mark_gone(origin)
                self._journal.mark_moved(sent.copy)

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
                self._move(file, self._copies.path(sent.copy or "", sent.name))
                self._journal.mark_moved(sent.copy)
                metrics.taken_files.inc()
        except OSError as error:
            self._refuse(file, error)

    def _move(self, file: Arrival, copy: Path) -> None:
        self._inbox.mark_taken(file.path, copy)
        self._journal.mark_gone(file.origin)

    def _attempt(self, file: Arrival, open_cycle: OpenCycle) -> None:
        if (name := file.path.name) != name.encode(errors="replace").decode():
            raise BadFileError("Its name is not UTF-8.")
        # The cluster compares a file that has counted with its batch, so a part is found out.
        is_whole = self._settings.is_renamed or self._journal.has_batch(name)
        if not is_whole and InputFile.of(file.path).csv:
            raise NotNowError(OPEN_ENDED)
        copy = self._copies.make(file.path)
        try:
            self._take(file, copy, is_whole, open_cycle)
        except errors.Error as error:
            error.args = (str(error).replace(str(copy), str(file.path)),)
            raise
        finally:
            if not self._journal.has_copy(copy.parent.name):
                self._copies.remove(copy.parent.name)

    def _other_name(self, file: Arrival, hash: str) -> str | None:
        """The name under which a file has counted, if it is a link or has been renamed since."""
        if self._journal.has_batch(file.path.name):
            return None
        is_link = file.path.is_symlink() or file.path.stat().st_nlink > 1
        for sent in self._journal.other_names(file.origin, hash, file.path.name, is_link):
            # An upload that got no answer may count until its iteration has been committed.
            committed = self._simulation.committed
            try:
                ack = FileSender(self._simulation, sent.name, CycleBooking()).find(0)
            except BadFileError:
                continue
            if ack and not ack.is_set_aside:
                return sent.name
            if not ack and committed < sent.first:
                raise NotNowError(f"It may yet count as {sent.name}, in iteration {sent.first}.")
        return None

    def _take(self, file: Arrival, copy: Path, is_whole: bool, open_cycle: OpenCycle) -> None:
        name, hash = file.path.name, hash_of(copy)
        if other := self._other_name(file, hash):
            log.info("%s is another name for %s, which counts once", name, other)
            return self._move(file, copy)
        # A file that has counted under the first journals must not be rejected by later rules.
        is_old = self._journal.has_batch(name) and not self._journal.file(name)
        decoder = self._decoder
        options = decoder.options_as_sent(None) if is_old else decoder.present_options(is_whole)
        table = decoder.read(copy, options)
        with open_cycle() as cycle:
            if cycle is None or file.has_changed():
                return None
            status = self._simulation.status()
            sent = self._send(file, copy, hash, table, options, cycle, status)
            if not file.has_changed():
                self._move(file, copy)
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
        hash: str,
        table: Any,
        options: Options,
        cycle: Cycle,
        status: dict[str, Any],
    ) -> SentFile:
        settings, name, date_s = self._settings, file.path.name, self._date(file)
        sent = SentFile(
            name,
            copy.parent.name,
            hash,
            file.origin + AT_LARGE,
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
        if known := sender.find(0):
            _, spans = self._journal.file_of(name, known.first_iteration)
            acks = sender.send(sender.parts_as_sent(known, spans.get(0), table))
            self._record(sent := replace(sent, first=known.first_iteration))
        else:
            self._check_age(file, date_s, cycle)
            # The batch may count even if the service never hears so.
            self._record(sent)
            try:
                acks = sender.send({0: table})
            except (BadFileError, errors.CapacityError):
                self._release(sent)
                raise
            if (age_s := cycle.date_s - date_s) >= settings.period_s:
                log.warning(
                    "%s is %.0f s older than its analysis, of %s", name, age_s, cycle.date()
                )
                metrics.late_files.inc()
        self._journal.add_batches(acks)
        return sent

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
        return file.written_s(self._now_s()) - self._settings.cut_off_s

    def _check_age(self, file: Arrival, date_s: float, cycle: Cycle) -> None:
        settings, last = self._settings, self._journal.last_through(cycle.first - 1)
        gap_s = cycle.date_s - last.date_s if last else 0
        most_s = settings.allowed_age_s(gap_s, file.arrived_s - settings.cut_off_s - date_s)
        # A cycle that is dated ahead makes no file old.
        if (age_s := min(cycle.date_s, self._now_s() + settings.period_s) - date_s) > most_s:
            raise BadFileError(
                f"It is {age_s:.0f} s older than the analysis of {cycle.date()}, and --max-age "
                f"allows {most_s:.0f} s."
            )

    def _refuse(self, file: Arrival, error: Exception) -> None:
        """Rejects a file, or has it wait. An error that any file would meet is raised again."""
        name, patience_s = file.path.name, PATIENCE * self._settings.settle_s
        reason = str(error) or repr(error)
        if _is_the_clusters(file, error):
            raise error
        if file.has_changed():
            return None
        if isinstance(error, UnreadableError) and file.unchanged_s < patience_s:
            log.warning("%a cannot be read, and may still be being written", name)
            file.retry_s = file.seen_s + patience_s
            return None
        if isinstance(error, BadFileError):
            try:
                if not self._has_counted(file, error):
                    return self._inbox.reject(file.path, reason)
                log.warning("%a has counted, though it would be refused now: %a", name, reason)
                return self._move(file, file.path)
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
        is_other = isinstance(refusal.__cause__, errors.ConflictError)
        return not (is_other and InputFile.of(file.path).is_table)


def _is_the_clusters(file: Arrival, error: Exception) -> bool:
    if isinstance(error, errors.UnavailableError):
        is_news = not file.has_failed
        file.timeouts += 1
        return is_news
    of_one_file = errors.InvalidError | errors.ConflictError | errors.CapacityError
    return isinstance(error, errors.Error) and not isinstance(error, of_one_file | NotNowError)
