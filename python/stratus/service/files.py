"""Takes one file, so that it counts once, and whole or not at all."""

import logging
import sqlite3
import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any

from stratus import errors
from stratus.client.batches import is_too_large
from stratus.client.history import Ack
from stratus.client.simulation import Simulation
from stratus.service import metrics, reading
from stratus.service.dividing import FileSender
from stratus.service.inbox import Arrival, Inbox
from stratus.service.journal import Cycle, Journal
from stratus.service.settings import Settings

#: A file that cannot be decoded is rejected once it has not changed for this many settling times.
PATIENCE = 30
#: How long a file waits after the cluster had no room for it.
RETRY_S = 10.0

log = logging.getLogger(__name__)

#: Any other exception while a file is read or encoded rejects the file.
NOT_THE_FILES = errors.Error, OSError, MemoryError, ImportError, sqlite3.Error
#: Gives the cycle that takes files, if any, and keeps it open within its block.
OpenCycle = Callable[[], AbstractContextManager[Cycle | None]]


class Files:
    """What becomes of each file."""

    def __init__(
        self, simulation: Simulation, settings: Settings, journal: Journal, inbox: Inbox
    ) -> None:
        self._simulation, self._settings = simulation, settings
        self._journal, self._inbox = journal, inbox
        self._sender = FileSender(simulation, journal, settings.invalid)
        schema = simulation._description["model"]["observation"]
        self._fields = {field["name"]: field["dtype"] for field in schema}

    def is_for(self, file: Arrival, cycle: Cycle) -> bool:
        """Whether `cycle` may take the file, which otherwise waits for a later one."""
        try:
            is_dated = self._settings.name_time or self._settings.backlog == "each"
            return not is_dated or self._date(file) <= cycle.date_s
        except errors.InvalidError:
            return True

    def take(self, file: Arrival, open_cycle: OpenCycle) -> None:
        """Sends a file for the cycle that is open once it has been read, and moves it."""
        try:
            self._take(file, open_cycle)
        except (OSError, MemoryError, ImportError) as error:
            log.error("%a stays where it is: %a", file.path.name, error)
            file.retry_s = time.monotonic() + RETRY_S

    def _take(self, file: Arrival, open_cycle: OpenCycle) -> None:
        try:
            date_s, table = self._date(file), self._read(file.path)
            with open_cycle() as cycle:
                if cycle is None or file.has_changed():
                    return
                ack = self._send(file.path.name, table, date_s, cycle)
                if not file.has_changed():
                    self._inbox.mark_taken(file.path)
        except Exception as error:
            return self._refuse(file, error)
        metrics.taken_files.inc()
        log.info("%s: %d rows from iteration %d", ack.id, len(table), ack.first_iteration)

    def send_again(self, id: str, first: int) -> None:
        """Gives a simulation a batch that the journal has from iteration `first` on."""
        name, starts = self._journal.file_of(id)
        if id not in starts:
            return None
        if not (path := self._inbox.find(name)):
            self._inbox.explain(name, "The cluster has lost this batch, and taken/ lacks its file.")
            metrics.rejected_files.inc()
            return self._journal.forget_batch(id)
        try:
            table, start = self._read(path), starts[id]
            end = min((it for it in starts.values() if it > start), default=len(table))
            self._sender.send_batch(id, table.slice(start, end - start), first)
            return None
        except errors.ConflictError:
            log.warning("%s is late, since someone else has run iteration %d", name, first)
            self._inbox.put_back(path)
        except errors.InvalidError as refusal:
            self._inbox.reject(path, refusal)
        for part in starts:
            self._journal.forget_batch(part)

    def _date(self, file: Arrival) -> float:
        if self._settings.name_time:
            return self._settings.date_in_name(file.path.name)
        return file.written_s - self._settings.cut_off_s

    def _read(self, path: Path) -> Any:
        return reading.read(path, self._fields, self._simulation.grid, self._settings)

    def _send(self, name: str, table: Any, date_s: float, cycle: Cycle) -> Ack:
        if known := self._simulation.batch(name):
            return self._sender.send_known(known, table, cycle.first)
        if (age_s := cycle.date_s - date_s) > self._settings.max_age_s:
            raise errors.InvalidError(
                f"It is {age_s:.0f} s older than the analysis of {cycle.date()}, and --max-age "
                f"allows {self._settings.max_age_s:g} s."
            )
        ack = self._sender.send_new(name, table, cycle.first)
        metrics.late_files.inc(age_s >= self._settings.period_s)
        return ack

    def _refuse(self, file: Arrival, error: Exception) -> None:
        """Rejects a file, or has it wait. An error that is not about the file is raised again."""
        is_refusal = isinstance(error, errors.InvalidError | errors.ConflictError) or is_too_large(
            error
        )
        patience_s = PATIENCE * self._settings.settle_s
        if isinstance(error, errors.CapacityError) and not is_refusal:
            log.warning("%s stays until there is room: %s", file.path.name, error)
            file.retry_s = time.monotonic() + RETRY_S
        elif isinstance(error, NOT_THE_FILES) and not is_refusal:
            raise error
        elif isinstance(error, reading.UnreadableError) and file.unchanged_s < patience_s:
            log.warning("%a cannot be read, and may still be being written", file.path.name)
            file.retry_s = file.seen_s + patience_s
        elif not file.has_changed():
            self._inbox.reject(file.path, error)
