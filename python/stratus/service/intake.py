"""Takes in files in the background, for whichever cycle is open."""

import contextlib
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from functools import partial
from typing import Self

from stratus.errors import UnavailableError
from stratus.service.files import Files
from stratus.service.inbox import Arrival, Inbox
from stratus.service.journal import Cycle

POLL_S = 0.2
THREADS = 8


class Intake:
    """Books each file for the open cycle's first iteration, even while the last cycle runs."""

    def __init__(self, files: Files, inbox: Inbox, settle_s: float, is_ordered: bool) -> None:
        self._files, self._inbox, self._settle_s = files, inbox, settle_s
        self._pool = ThreadPoolExecutor(1 if is_ordered else THREADS)
        self._poller = threading.Thread(target=self._poll, daemon=True)
        self._stop = threading.Event()
        #: Guards all that follows.
        self._changed = threading.Condition()
        self._cycle: Cycle | None = None
        self._jobs: dict[Future[None], Arrival] = {}
        #: How many files are being sent for the first time.
        self._uploads = 0
        self._error: Exception | None = None

    def __enter__(self) -> Self:
        self._poller.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stop.set()
        self.open(None)
        self._pool.shutdown(wait=False, cancel_futures=True)

    def open(self, cycle: Cycle | None) -> None:
        """Has the uploads that begin from now on booked for `cycle`."""
        with self._changed:
            self._cycle = cycle

    def close(self, timeout_s: float) -> None:
        """Ends the open cycle's intake, once each file that is there now has been tried.

        It gives up on files that are being read after `timeout_s`. It never waits
        for a file that has failed before. Such a file's booking puts it in this cycle or in none.
        """
        with self._changed:
            now, files = time.monotonic(), self._inbox.scan()
            # A file that came while nobody looked may have been whole for a long time.
            unwatched = [it for it in files if it.absent_s + self._settle_s <= now]
            seen = [it.seen_s for it in unwatched if self._is_for_open_cycle(it)]
        time.sleep(max([0, *(it + self._settle_s - now for it in seen)]))
        self._start_jobs()
        with self._changed:
            jobs = {job for job, file in self._jobs.items() if not file.has_failed}
        wait(jobs, min(timeout_s, threading.TIMEOUT_MAX))
        with self._changed:
            self._cycle = None
            self._changed.wait_for(lambda: not self._uploads)
        self.check()

    def check(self) -> None:
        """Raises the error that has kept a file from being sent, if there was one."""
        if self._error:
            raise self._error

    def _poll(self) -> None:
        with self._recording_errors():
            while not self._stop.wait(POLL_S):
                self._start_jobs()

    def _start_jobs(self) -> None:
        with self._changed:
            self._jobs = {job: file for job, file in self._jobs.items() if not job.done()}
            paths = {file.path for file in self._jobs.values()}
            versions = {file.version for file in self._jobs.values()}
            for file in filter(self._is_due, self._inbox.scan()):
                # Two names of one file take turns, so that the second finds the first.
                if file.path not in paths and file.version not in versions:
                    versions.add(file.version)
                    self._jobs[self._pool.submit(self._take, file)] = file

    def _is_due(self, file: Arrival) -> bool:
        is_ready = file.unchanged_s >= self._settle_s and time.monotonic() >= file.retry_s
        return is_ready and self._is_for_open_cycle(file)

    def _is_for_open_cycle(self, file: Arrival) -> bool:
        return bool(self._cycle and not self._error and self._files.is_for(file, self._cycle))

    def _take(self, file: Arrival) -> None:
        with self._recording_errors():
            if not self._error:
                self._files.take(file, partial(self._uploading, not file.has_failed))

    @contextlib.contextmanager
    def _uploading(self, is_awaited: bool) -> Iterator[Cycle | None]:
        """The open cycle. It stays open within the block, if the upload `is_awaited`."""
        with self._changed:
            cycle = self._cycle
            self._uploads += is_awaited
        try:
            yield cycle
        except UnavailableError as error:
            # This must be known by the time that `close` stops waiting.
            self._error = error if is_awaited else self._error
            raise
        finally:
            with self._changed:
                self._uploads -= is_awaited
                self._changed.notify_all()

    @contextlib.contextmanager
    def _recording_errors(self) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            self._error = error
