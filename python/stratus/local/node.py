"""One node process of a local cluster, and the faults that it can be given."""

import http.client
import ipaddress
import os
import shutil
import signal
import subprocess
import time
import warnings
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from stratus.errors import InvalidError, LaunchError

JOIN_TIMEOUT_S = 300.0
LOG_TAIL_BYTES = 2000


@dataclass(frozen=True)
class Home:
    """All that a node needs of the cluster that it belongs to."""

    dir: Path
    #: The command line that would start a node now, and the process group for it.
    command: Callable[["LocalNode"], list[str]]
    group: Callable[[], int]
    #: Records the nodes' processes in `dir`, where `stratus down` finds them.
    save: Callable[[], None]
    status: Callable[[], dict[str, Any]]


@dataclass(eq=False, repr=False)
class LocalNode:
    """A node of a `LocalCluster`. Changes to its fields take effect at its next start."""

    _home: Home
    index: int
    #: Nodes with the same label are treated as one machine: they never hold both copies.
    machine: str
    port: int
    http_port: int
    #: The loopback address that its links to other nodes use. Clients always use 127.0.0.1.
    ip: str = "127.0.0.1"
    #: Where other nodes are told to find it, if that is a proxy in front of `listen`.
    advertise: str | None = None
    #: More arguments for `stratus-node run`.
    arguments: list[str] = field(default_factory=list)
    environment: dict[str, str] = field(default_factory=dict)
    #: A command that executes the node in its own place, such as `["taskset", "-c", "3"]`.
    wrapper: list[str] = field(default_factory=list)
    _process: subprocess.Popen[bytes] | None = field(default=None, init=False)

    @property
    def dir(self) -> Path:
        """Its disk."""
        return self._home.dir / "nodes" / str(self.index)

    @property
    def log(self) -> Path:
        """Its log, across restarts and wipes."""
        return self._home.dir / "logs" / f"{self.index}.log"

    @property
    def url(self) -> str:
        """Where it takes clients."""
        return f"http://127.0.0.1:{self.http_port}"

    @property
    def listen(self) -> str:
        """Where it listens for other nodes."""
        return f"{self.ip}:{self.port}"

    @property
    def address(self) -> str:
        """Where other nodes look for it."""
        return self.advertise or self.listen

    @property
    def pid(self) -> int | None:
        """Its process id, which stays until its next start."""
        return None if self._process is None else self._process.pid

    @property
    def running(self) -> bool:
        """Whether its process exists, paused or not."""
        return self._process is not None and self._process.poll() is None

    @property
    def returncode(self) -> int | None:
        """How its last process ended; minus the signal's number if it was killed."""
        return None if self._process is None else self._process.poll()

    @property
    def id(self) -> int | None:
        """The cluster's number for it, as in `cluster.status()`."""
        known = [n["id"] for n in self._home.status()["nodes"] if n["address"] == self.address]
        return max(known, default=None)

    def start(self) -> None:
        """Starts it, unless it is running, and returns once it listens.

        It may need others to return before it can catch up, so that is left to `wait`.
        """
        if not self.running:
            self.spawn(found=False)
            self._home.save()
            self.wait_to_listen()

    def wait_to_listen(self) -> None:
        """Returns once it answers at all."""
        self._await("listen", lambda: self.health() is not None, None)

    def wait(self, timeout_s: float | None = None) -> None:
        """Returns once it has joined and caught up."""
        self._await("join and catch up", lambda: self.health() == 200, timeout_s)

    def kill(self) -> None:
        """A crash: SIGKILL."""
        self.end(signal.SIGKILL)

    def stop(self, *, drain: bool = False) -> None:
        """An orderly stop. With `drain`, it first hands its work and data to the others.

        If it cannot, it stops all the same, with a warning that its folder is still needed.
        """
        self.end(signal.SIGTERM if drain else signal.SIGINT)
        if drain and self.returncode != 0:
            message = f"The node stopped without draining. Keep {self.dir}, and see {self.log}."
            warnings.warn(message, stacklevel=2)

    def pause(self) -> None:
        """Freezes it, with its connections open: SIGSTOP."""
        self.signal(signal.SIGSTOP)

    def resume(self) -> None:
        """Undoes `pause`."""
        self.signal(signal.SIGCONT)

    def wipe(self) -> None:
        """Kills it and empties its disk."""
        self.kill()
        shutil.rmtree(self.dir, ignore_errors=True)

    def signal(self, number: int) -> None:
        """Signals its process, if it has one."""
        if self._process is not None:
            self._process.send_signal(number)

    def end(self, number: int, timeout_s: float | None = None) -> None:
        """Signals its process and waits for it to exit, killing it after `timeout_s`."""
        if (process := self._process) is None:
            return
        process.send_signal(number)
        process.send_signal(signal.SIGCONT)
        try:
            process.wait(timeout_s)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()

    def health(self) -> int | None:
        """The status of its health check, or `None` if it does not answer."""
        connection = http.client.HTTPConnection("127.0.0.1", self.http_port, timeout=2)
        try:
            connection.request("GET", "/v1/health")
            return connection.getresponse().status
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()

    def spawn(self, *, found: bool) -> None:
        """Starts its process, and waits for nothing."""
        if not ipaddress.ip_address(self.ip).is_loopback:
            raise InvalidError(f"A local node listens on loopback only, not on {self.ip}.")
        command = [*self.wrapper, *self._home.command(self), *(["--found"] if found else [])]
        self.dir.mkdir(parents=True, exist_ok=True)
        self.log.parent.mkdir(exist_ok=True)
        with self.log.open("ab") as log:
            self._process = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=os.environ | self.environment if self.environment else None,
                process_group=self._home.group(),
            )

    def record(self) -> dict[str, Any]:
        """Its entry in `nodes.json`."""
        kept = ("machine", "url", "address", "ip", "port", "http_port", "advertise")
        entry = {name: getattr(self, name) for name in kept}
        return entry | {"dir": str(self.dir), "pid": self.pid if self.running else None}

    def __repr__(self) -> str:
        state = f"pid {self.pid}" if self.running else "stopped"
        return f"<LocalNode {self.index} on {self.machine}: {self.url}, {state}>"

    def _await(self, what: str, done: Callable[[], bool], timeout_s: float | None) -> None:
        timeout_s = timeout_s or JOIN_TIMEOUT_S
        deadline = time.monotonic() + timeout_s
        while not done():
            if not self.running:
                raise self._error(f"exited with status {self.returncode}")
            if time.monotonic() > deadline:
                raise self._error(f"did not {what} in {timeout_s:g} s")
            time.sleep(0.01)

    def _error(self, what: str) -> LaunchError:
        tail = self.log.read_bytes()[-LOG_TAIL_BYTES:] if self.log.exists() else b""
        return LaunchError(
            f"Node {self.index} {what}. {self.log} ends:\n{tail.decode(errors='replace')}"
        )
