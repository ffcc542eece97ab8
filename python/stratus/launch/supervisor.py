"""Keeping one node running on this machine."""

import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from stratus import binary
from stratus.errors import LaunchError
from stratus.folder import make_private, permit_founding, permit_founding_anew
from stratus.process_group import ProcessGroupGuard

MAX_BACKOFF_S = 30.0
#: Linux keeps the port of a closed connection for 60 s.
PORT_TIMEOUT_S = 90.0


class Supervisor:
    """Runs a node and starts it again when it crashes. The node cannot outlive this process."""

    def __init__(
        self,
        arguments: Sequence[str],
        *,
        found: bool,
        is_forming: Callable[[], bool] = lambda: False,
    ) -> None:
        self._command = [str(binary.path()), "run", *arguments]
        dir = Path(arguments[arguments.index("--dir") + 1])
        self._dir, self._is_forming = dir, is_forming
        make_private(dir.parent)
        make_private(dir)
        self._guard = ProcessGroupGuard()
        self._stopping = threading.Event()
        self._is_to_drain = False
        self._lock = threading.RLock()
        # Every other node waits for the founder, so a port that stays taken is reported early.
        for option in ("--listen", "--http") if found else ():
            _await_free(arguments[arguments.index(option) + 1])
        if found:
            permit_founding(dir)
        self._process = self._spawn()

    def run(self) -> int:
        """Returns the node's exit status, once it has been stopped or has ended a drain."""
        backoff_s = 0.1
        while True:
            started = time.monotonic()
            status = self._process.wait()
            if time.monotonic() - started > MAX_BACKOFF_S:
                backoff_s = 0.1
            if status == binary.INTERRUPTED:
                return binary.NOT_DRAINED if self._is_to_drain else status
            if status in (0, binary.NOT_DRAINED) or self._stopping.wait(backoff_s):
                return status
            backoff_s = min(2 * backoff_s, MAX_BACKOFF_S)
            with self._lock:
                if not self._stopping.is_set():
                    self._process = self._spawn()

    def stop(self, *, drain: bool) -> None:
        """Signals the node to stop, and does not restart it."""
        with self._lock:
            self._stopping.set()
            self._is_to_drain |= drain
            self._process.send_signal(signal.SIGTERM if drain else signal.SIGINT)

    def _spawn(self) -> subprocess.Popen[bytes]:
        if self._is_forming():
            permit_founding_anew(self._dir)
        return subprocess.Popen(
            self._command, stdin=subprocess.DEVNULL, process_group=self._guard.group
        )


def _await_free(address: str) -> None:
    host, _, port = address.rpartition(":")
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    deadline = time.monotonic() + PORT_TIMEOUT_S
    while True:
        try:
            return socket.create_server((host.strip("[]"), int(port)), family=family).close()
        except OSError as error:
            if time.monotonic() > deadline:
                raise LaunchError(f"Cannot listen on {address}: {error}") from error
            time.sleep(0.2)
