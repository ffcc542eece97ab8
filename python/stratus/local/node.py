"""One node process of a local cluster, and the faults that it can be given."""

import argparse
import contextlib
import http.client
import ipaddress
import json
import logging
import os
import shutil
import signal
import subprocess
import threading
import time
import warnings
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Any

from stratus.client.connections import connection_to
from stratus.client.trust import Trust, node_url, trusting
from stratus.errors import InvalidError, LaunchError
from stratus.folder import (
    ClusterFolder,
    make_private,
    open_private,
    permit_founding,
    permit_founding_anew,
)

JOIN_TIMEOUT_S = 300.0
#: After this long, a wait prints what the nodes are waiting for.
SILENT_WAIT_S = 20.0
LOG_TAIL_BYTES = 2000


@dataclass(frozen=True)
class Home:
    """What a node needs from its `LocalCluster`."""

    dir: Path
    #: Return a node's present command line, and the process group that it must join.
    command: Callable[["LocalNode"], list[str]]
    group: Callable[[], int]
    #: Records the nodes' processes in `dir`, where `stratus down` finds them.
    save: Callable[[], None]
    status: Callable[[], dict[str, Any]]
    #: Whether the cluster has yet to get its second voter.
    is_forming: Callable[[], bool]

    @cached_property
    def trust(self) -> Trust:
        """Trusts this cluster's nodes, and nobody else."""
        return trusting(ClusterFolder(self.dir).ca, with_system=False)


@dataclass(eq=False, repr=False)
class LocalNode:
    """A node of a `LocalCluster`. Changes to its fields take effect at its next start."""

    _home: Home
    index: int
    #: Nodes with the same label are treated as one machine: they never hold both copies.
    machine: str
    port: int
    http_port: int
    #: No rack holds every copy of anything. On three or more, none has half of the votes.
    rack: str | None = None
    #: The loopback address for connections between nodes. Clients always use 127.0.0.1.
    ip: str = "127.0.0.1"
    #: The address that other nodes use, if there is a proxy in front of `listen`.
    advertise: str | None = None
    #: More arguments for `stratus-node run`.
    arguments: list[str] = field(default_factory=list)
    environment: dict[str, str] = field(default_factory=dict)
    #: A command that prefixes the node's and then executes it, such as `["taskset", "-c", "3"]`.
    wrapper: list[str] = field(default_factory=list)
    #: Whether the node only votes, and holds no cells or observations.
    witness: bool = False
    _process: subprocess.Popen[bytes] | None = field(default=None, init=False)

    @property
    def dir(self) -> Path:
        """The folder that holds the node's data."""
        return self._home.dir / "nodes" / str(self.index)

    @property
    def log(self) -> Path:
        """The node's log file, which is kept across restarts and wipes."""
        return self._home.dir / "logs" / f"{self.index}.log"

    @property
    def url(self) -> str:
        """The node's HTTP address, for clients."""
        return node_url(f"http://127.0.0.1:{self.http_port}")

    @property
    def listen(self) -> str:
        """The address at which the node listens for other nodes."""
        return f"{self.ip}:{self.port}"

    @property
    def address(self) -> str:
        """The address that other nodes use to reach this node."""
        return self.advertise or self.listen

    @property
    def pid(self) -> int | None:
        """The id of the node's latest process, even if that process has ended."""
        return None if self._process is None else self._process.pid

    @property
    def running(self) -> bool:
        """Whether the node's process exists. A paused node counts as running."""
        return self._process is not None and self._process.poll() is None

    @property
    def returncode(self) -> int | None:
        """The latest process's exit status, or minus the number of the signal that killed it."""
        return None if self._process is None else self._process.poll()

    @property
    def id(self) -> int | None:
        """The node's id in `cluster.status()`."""
        known = [n["id"] for n in self._home.status()["nodes"] if n["address"] == self.address]
        return max(known, default=None)

    def start(self) -> None:
        """Starts the node if it is not running, and returns once it listens.

        The node may be unable to catch up until other nodes start. Call `wait` to wait for that.
        """
        if not self.running:
            self.spawn(found=False)
            self._home.save()
            self.wait_to_listen()

    def wait_to_listen(self) -> None:
        """Returns once the node responds to HTTP requests."""
        self._await("listen", lambda: self.health() is not None, None)

    def wait(self, timeout_s: float | None = None) -> None:
        """Returns once the node has joined and caught up."""
        self._await("join and catch up", lambda: self.health() == 200, timeout_s)

    def kill(self) -> None:
        """Simulates a crash, with SIGKILL."""
        self.end(signal.SIGKILL)

    def stop(self, *, drain: bool = False) -> None:
        """Stops the node in an orderly way.

        With `drain`, the node first moves its work and data to other nodes. If it cannot, it still
        stops, and a warning says that its folder is still needed.
        """
        self.end(signal.SIGTERM if drain else signal.SIGINT)
        if drain and self.returncode != 0:
            message = f"The node stopped without draining. Keep {self.dir}, and see {self.log}."
            warnings.warn(message, stacklevel=2)

    def pause(self) -> None:
        """Freezes the node with SIGSTOP. Its connections stay open."""
        self.signal(signal.SIGSTOP)

    def resume(self) -> None:
        """Undoes `pause`."""
        self.signal(signal.SIGCONT)

    def wipe(self) -> None:
        """Kills the node and deletes its data."""
        self.kill()
        shutil.rmtree(self.dir, ignore_errors=True)

    def signal(self, number: int) -> None:
        """Sends a signal to the node's process, if there is one."""
        if self._process is not None:
            self._process.send_signal(number)

    def end(self, number: int, timeout_s: float | None = None) -> None:
        """Signals the process and waits for it to exit. Kills the process after `timeout_s`."""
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
        """The HTTP status of the node's health check, or `None` if there is no response."""
        return self._ask_health()[0]

    def _ask_health(self) -> tuple[int | None, str]:
        connection = connection_to(self.url, self._home.trust, timeout_s=2)
        try:
            connection.request("GET", "/v1/health")
            response, complaint = connection.getresponse(), ""
            with contextlib.suppress(ValueError, LookupError, TypeError):
                complaint = json.load(response)["error"]["message"]
            return response.status, complaint
        except (OSError, http.client.HTTPException):
            return None, ""
        finally:
            connection.close()

    def spawn(self, *, found: bool) -> None:
        """Starts the node's process, and returns at once."""
        if not ipaddress.ip_address(self.ip).is_loopback:
            raise InvalidError(f"A local node listens on loopback only, not on {self.ip}.")
        command = [*self.wrapper, *self._home.command(self)]
        for folder in self.dir.parent, self.dir, self.log.parent:
            make_private(folder)
        # `arguments` may give the node another folder.
        options = argparse.ArgumentParser(add_help=False, allow_abbrev=False)
        options.add_argument("--dir", type=Path, default=self.dir)
        folder = options.parse_known_args([*map(str, self.arguments)])[0].dir
        if found:
            make_private(folder)
            permit_founding(folder)
        elif self._home.is_forming():
            permit_founding_anew(folder)
        with open(self.log, "ab", opener=open_private) as log:
            self._process = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=os.environ | self.environment if self.environment else None,
                process_group=self._home.group(),
            )

    def record(self) -> dict[str, Any]:
        """The node's entry in `nodes.json`."""
        kept = ("machine", "rack", "url", "address", "ip", "port", "http_port", "advertise")
        entry = {name: getattr(self, name) for name in kept}
        pid = self.pid if self.running else None
        return entry | {"witness": self.witness, "dir": str(self.dir), "pid": pid}

    def __repr__(self) -> str:
        state = f"pid {self.pid}" if self.running else "stopped"
        return f"<LocalNode {self.index} on {self.machine}: {self.url}, {state}>"

    def _await(self, what: str, done: Callable[[], bool], timeout_s: float | None) -> None:
        timeout_s = timeout_s or JOIN_TIMEOUT_S
        deadline = time.monotonic() + timeout_s
        # An answer at the port of a node that has exited is another program's.
        while not (done() and self.running):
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


@contextlib.contextmanager
def explaining_wait(nodes: Sequence[LocalNode]) -> Iterator[None]:
    """Shows what the nodes are waiting for, if the wait inside is long or fails."""

    def reason() -> str:
        said = [f"{it.url} says: {why}" for it in nodes if (why := it._ask_health()[1])]
        # Only a voter knows which command ends the wait.
        return max(said, key=lambda it: "`stratus " in it, default="")

    def warn() -> None:
        if why := reason():
            logging.getLogger(__name__).warning("The nodes are not ready yet. %s", why)

    timer = threading.Timer(SILENT_WAIT_S, warn)
    timer.daemon = True
    timer.start()
    try:
        yield
    except LaunchError as error:
        raise LaunchError(f"{error}\n{reason()}".rstrip()) from None
    finally:
        timer.cancel()
