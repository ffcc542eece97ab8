"""Takes in files in the background, for whichever cycle is open."""

import contextlib
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from pathlib import Path
from typing import Self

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
        self._jobs: dict[Path, Future[None]] = {}
        self._uploads = 0
        self._error: Exception | None = None

    def __enter__(self) -> Self:
        self._poller.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stop.set()
        self._poller.join()
        self._pool.shutdown(wait=False, cancel_futures=True)
        self.open(None)

    def open(self, cycle: Cycle | None) -> None:
        """Waits for the uploads that are under way. Later ones are for `cycle`."""
        with self._changed:
            self._cycle = None
            self._changed.wait_for(lambda: not self._uploads)
            self._cycle = cycle

    def take_arrived(self, timeout_s: float) -> None:
        """Waits for the files that are there now. Those that take longer join the next cycle."""
        wait(self._start_jobs(), timeout_s)

    def check(self) -> None:
        """Raises the error that has kept a file from being sent, if there was one."""
        if self._error:
            raise self._error

    def _poll(self) -> None:
        with self._recording_errors():
            while not self._stop.wait(POLL_S):
                self._start_jobs()

    def _start_jobs(self) -> list[Future[None]]:
        with self._changed:
            self._jobs = {path: job for path, job in self._jobs.items() if not job.done()}
            for file in filter(self._is_due, self._inbox.scan()):
                self._jobs[file.path] = self._pool.submit(self._take, file)
            return list(self._jobs.values())

    def _is_due(self, file: Arrival) -> bool:
        if not self._cycle or self._error or file.path in self._jobs:
            return False
        is_ready = file.unchanged_s >= self._settle_s and time.monotonic() >= file.retry_s
        return is_ready and self._files.is_for(file, self._cycle)

    def _take(self, file: Arrival) -> None:
        with self._recording_errors():
            self._files.take(file, self._uploading)

    @contextlib.contextmanager
    def _uploading(self) -> Iterator[Cycle | None]:
        """The open cycle, which stays open within the block."""
        with self._changed:
            cycle = self._cycle
            self._uploads += 1
        try:
            yield cycle
        finally:
            with self._changed:
                self._uploads -= 1
                self._changed.notify_all()

    @contextlib.contextmanager
    def _recording_errors(self) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            self._error = error
