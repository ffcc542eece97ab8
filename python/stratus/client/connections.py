"""One request to one node, over a pooled connection, which another thread can abort.

It uses `http.client`, because hedging must close a socket that is blocked in a send to a paused
node. The pools of larger libraries do not expose their sockets.
"""

import contextlib
import http.client
import json
import os
import select
import socket
import ssl
import struct
import sys
import threading
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import urlsplit

from stratus import __version__
from stratus.client.trust import Trust

#: Every request states these, so that a node can refuse a client that it would misunderstand.
VERSION_HEADERS = {"Stratus-Client": "5", "User-Agent": f"stratus-python/{__version__}"}
MAX_IDLE = 64
AVOID_HEADER = "Stratus-Avoid"
REDIRECTED = 307
#: The statuses of a node that may succeed later, or whose request another node may serve.
RETRIED = {408, 429, 500, 502, 503, 504}
#: `tcpi_bytes_acked` and `tcpi_bytes_received`, in Linux's `struct tcp_info`.
_TCP_BYTES = struct.Struct("120x2Q")

#: Bytes, or several runs of bytes that are sent one after another.
Body = bytes | memoryview | tuple[memoryview, ...]


def body_bytes(body: Body | None) -> int:
    """A body's length."""
    return sum(map(len, body)) if isinstance(body, tuple) else len(body or b"")


@contextlib.contextmanager
def _full_packets(sock: socket.socket) -> Iterator[None]:
    """Sends no partial packet until the block ends. TLS would send one for each record."""
    if sys.platform == "linux":
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
    try:
        yield
    finally:
        if sys.platform == "linux":
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)


@dataclass(frozen=True)
class Answer:
    """A node's response."""

    status: int
    body: bytes
    #: The URLs of nodes that are degraded, or whose machines are busy sending batches.
    avoid: tuple[str, ...] = ()
    headers: dict[str, str] = field(default_factory=dict)

    @property
    def complaint(self) -> dict[str, Any]:
        """The error that the body describes."""
        with contextlib.suppress(ValueError, KeyError, TypeError):
            if isinstance((error := json.loads(self.body)["error"])["message"], str):
                return error
        return {"message": f"HTTP status {self.status}, which is not from a Stratus node"}


class Pool:
    """Idle connections. Beyond `MAX_IDLE`, the one unused for longest is closed."""

    def __init__(self, trust: Trust) -> None:
        self._trust = trust
        self._idle: deque[tuple[str, http.client.HTTPConnection]] = deque()
        self._lock = threading.Lock()
        self._pid = os.getpid()

    def take(self, url: str) -> http.client.HTTPConnection | None:
        """An idle connection to `url`, if there is one."""
        if self._pid != os.getpid():
            # A forked child must not share its parent's connections.
            self._idle, self._lock, self._pid = deque(), threading.Lock(), os.getpid()
        with self._lock:
            entry = next((entry for entry in reversed(self._idle) if entry[0] == url), None)
            if entry is None:
                return None
            self._idle.remove(entry)
        if _has_ended(connection := entry[1]):
            # A request that is sent on it would look as if only its answer had been lost.
            connection.close()
            return None
        return connection

    def open(self, url: str, timeout_s: float) -> http.client.HTTPConnection:
        """A new connection to `url`."""
        connection = connection_to(url, self._trust, timeout_s)
        http.client.HTTPConnection.connect(connection)
        if isinstance(connection, http.client.HTTPSConnection):
            connection.sock = self._trust.secure(connection.sock, connection.host, timeout_s)
        # A connection that reopened by itself could not be abandoned.
        connection.auto_open = 0
        connection.sock.settimeout(None)
        return connection

    def keep(self, url: str, connection: http.client.HTTPConnection) -> None:
        """Keeps a connection that has finished its request."""
        with self._lock:
            self._idle.append((url, connection))
            if len(self._idle) > MAX_IDLE:
                self._idle.popleft()[1].close()

    def close(self) -> None:
        """Closes the idle connections. The pool stays usable."""
        with self._lock:
            while self._idle:
                self._idle.pop()[1].close()


def connection_to(url: str, tls: ssl.SSLContext, timeout_s: float) -> http.client.HTTPConnection:
    """A connection that is not open yet."""
    parts = urlsplit(url)
    if parts.scheme == "https":
        return http.client.HTTPSConnection(parts.netloc, timeout=timeout_s, context=tls)
    return http.client.HTTPConnection(parts.netloc, timeout=timeout_s)


def _has_ended(idle: http.client.HTTPConnection) -> bool:
    """Whether the other end has hung up. It sends nothing else on an idle connection."""
    if idle.sock is None:
        return True
    poll = select.poll()
    poll.register(idle.sock, select.POLLIN)
    return bool(poll.poll(0))


def _transferred_bytes(sock: socket.socket) -> int:
    """What a connection has delivered and received, or 0 if the system does not tell."""
    if sys.platform == "linux":
        with contextlib.suppress(OSError):
            info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_BYTES.size)
            return sum(_TCP_BYTES.unpack(info.ljust(_TCP_BYTES.size, b"\0")))
    return 0


def _read_cells(response: http.client.HTTPResponse, sock: socket.socket) -> Any:
    """A body, as a `memoryview`. `response.read` would take the GIL for each TLS record."""
    from stratus import buffers

    size = response.length or 0
    body, first = buffers.empty([size], "u1").data, response.read1(size)
    body[: (done := len(first))] = first
    while done < size:
        if not (count := sock.recv_into(body[done:], 0, socket.MSG_WAITALL)):
            raise http.client.IncompleteRead(b"", size - done)
        done += count
    response.close()
    return body


class Attempt:
    """One request to one node."""

    CONNECT_TIMEOUT_S = 10.0

    def __init__(self, pool: Pool, url: str, *, expects_cells: bool = False) -> None:
        self.url, self._expects_cells = url, expects_cells
        self.sent = False
        #: Whether the node hung up before it had the whole request.
        self.is_cut_short = False
        #: Whether a first copy was sent whole, and its connection broke. It may still take effect.
        self.has_lost_copy = False
        self._pool = pool
        self._socket: socket.socket | None = None
        self._earlier_bytes = 0
        self._abandoned = False
        self._lock = threading.Lock()

    def send(
        self, method: str, path: str, headers: dict[str, str], body: Body | None, *, reuse: bool
    ) -> Answer:
        """Returns the node's answer, or raises `OSError` or `HTTPException`."""
        if reuse and (kept := self._pool.take(self.url)):
            # The node may have closed the idle connection. If so, retry on a new connection.
            with contextlib.suppress(OSError, http.client.HTTPException):
                return self._exchange(kept, method, path, headers, body)
            self.has_lost_copy = self.sent and not self.is_cut_short
        connection = self._pool.open(self.url, self.CONNECT_TIMEOUT_S)
        return self._exchange(connection, method, path, headers, body)

    def abandon(self) -> None:
        """Makes `send` fail at once, from any thread."""
        with self._lock, contextlib.suppress(OSError):
            self._abandoned = True
            if self._socket is not None:
                self._socket.shutdown(socket.SHUT_RDWR)

    def moved_bytes(self) -> int:
        """How much of the request has reached the node, plus how much of its answer has come."""
        with self._lock:
            if self._socket is not None:
                return _transferred_bytes(self._socket) - self._earlier_bytes
        return 0

    def _use(self, connection: http.client.HTTPConnection) -> None:
        with self._lock:
            if self._abandoned:
                raise ConnectionAbortedError("abandoned")
            self._socket, self._earlier_bytes = connection.sock, _transferred_bytes(connection.sock)

    def _exchange(
        self,
        connection: http.client.HTTPConnection,
        method: str,
        path: str,
        headers: dict[str, str],
        body: Body | None,
    ) -> Answer:
        reusable = False
        if isinstance(body, tuple):
            headers = headers | {"Content-Length": str(body_bytes(body))}
        try:
            self._use(connection)
            self.sent, self.is_cut_short = True, False
            try:
                with _full_packets(connection.sock):
                    connection.request(method, urlsplit(self.url).path + path, body, headers)
            except (BrokenPipeError, ConnectionResetError):
                # A node may refuse a request and hang up before it has read the body.
                self.is_cut_short = True
            response = connection.getresponse()
            avoid = tuple(response.getheader(AVOID_HEADER, "").split())
            received = {name.lower(): value for name, value in response.getheaders()}
            is_kept = response.status in (200, REDIRECTED) and not response.will_close
            is_large = is_kept and self._expects_cells and response.length
            content = _read_cells(response, connection.sock) if is_large else response.read()
            reusable = is_kept
            return Answer(response.status, content, avoid, received)
        finally:
            with self._lock:
                self._socket = None
                if reusable and not self._abandoned:
                    self._pool.keep(self.url, connection)
                else:
                    connection.close()
