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
import sys
import threading
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlsplit

from stratus import __version__
from stratus.client.proof import CLUSTER_HEADER, RejectedError, Verifier, check_tunnel, ends_of

#: Every request states these, so that a node can refuse a client that it would misunderstand.
VERSION_HEADERS = {"Stratus-Client": "3", "User-Agent": f"stratus-python/{__version__}"}
MAX_IDLE = 64
AVOID_HEADER = "Stratus-Avoid"
#: The statuses of a node that may succeed later, or whose request another node may serve.
RETRIED = {408, 429, 500, 502, 503, 504}
MAX_PROOF_BYTES = 1 << 16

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

    @property
    def complaint(self) -> dict[str, Any]:
        """The error that the body describes."""
        with contextlib.suppress(ValueError, KeyError, TypeError):
            if isinstance((error := json.loads(self.body)["error"])["message"], str):
                return error
        return {"message": f"HTTP status {self.status}, which is not from a Stratus node"}


class Pool:
    """Idle connections. Beyond `MAX_IDLE`, the one unused for longest is closed."""

    def __init__(self, tls: ssl.SSLContext | None, verifier: Verifier | None) -> None:
        self._tls, self.verifier = tls, verifier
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
        parts = urlsplit(url)
        if (parts.scheme, parts.hostname) == ("http", "localhost") and parts.port:
            # The name may mean ::1 first, where anybody can listen beside a node at 127.0.0.1.
            with contextlib.suppress(ConnectionRefusedError):
                return self.open(f"http://127.0.0.1:{parts.port}", timeout_s)
        connection = (
            http.client.HTTPSConnection(parts.netloc, timeout=timeout_s, context=self._tls)
            if parts.scheme == "https"
            else http.client.HTTPConnection(parts.netloc, timeout=timeout_s)
        )
        connection.connect()
        # A connection that reopened by itself would not have been proved.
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


def _has_ended(idle: http.client.HTTPConnection) -> bool:
    """Whether the other end has hung up. It sends nothing else on an idle connection."""
    if idle.sock is None:
        return True
    poll = select.poll()
    poll.register(idle.sock, select.POLLIN)
    return bool(poll.poll(0))


class Attempt:
    """One request to one node."""

    CONNECT_TIMEOUT_S = 10.0

    def __init__(self, pool: Pool, url: str) -> None:
        self.url = url
        self.sent = False
        #: Whether the node hung up before it had the whole request.
        self.is_cut_short = False
        #: Whether a first copy was sent whole, and its connection broke. It may still take effect.
        self.has_lost_copy = False
        self._pool = pool
        self._socket: socket.socket | None = None
        self._abandoned = False
        #: What this attempt's proof showed. See `_confirm`.
        self._account: str | None = None
        self._seems_proxy = False
        self._lock = threading.Lock()

    def send(
        self, method: str, path: str, headers: dict[str, str], body: Body | None, *, reuse: bool
    ) -> Answer:
        """Returns the node's answer, or raises `OSError`, `HTTPException` or `RejectedError`."""
        if reuse and (kept := self._pool.take(self.url)):
            # The node may have closed the idle connection. If so, retry on a new connection.
            with contextlib.suppress(OSError, http.client.HTTPException):
                return self._exchange(kept, method, path, headers, body)
            self.has_lost_copy = self.sent and not self.is_cut_short
        verifier = self._pool.verifier
        is_known_proxy = verifier is not None and self.url in verifier.proxies
        connection = self._open(is_checked=is_known_proxy)
        if verifier and not is_known_proxy:
            if refusal := self._challenge(connection, verifier):
                return refusal
            if self._seems_proxy:
                # That connection is closed, so its owner is unknown. Ask again, on one whose owner
                # is checked first, or a stranger's relay could choose the account of the login.
                connection.close()
                with contextlib.closing(self._open(is_checked=True)) as checked:
                    if refusal := self._challenge(checked, verifier):
                        return refusal
                connection = self._open(is_checked=True)
        return self._exchange(connection, method, path, headers, body)

    def abandon(self) -> None:
        """Makes `send` fail at once, from any thread."""
        with self._lock, contextlib.suppress(OSError):
            self._abandoned = True
            if self._socket is not None:
                # Bypass `SSLSocket.shutdown`, which discards state that the sending thread uses.
                socket.socket.shutdown(self._socket, socket.SHUT_RDWR)

    def _open(self, *, is_checked: bool) -> http.client.HTTPConnection:
        """A new connection. If it `is_checked`, it does not end at another user's program."""
        connection = self._pool.open(self.url, self.CONNECT_TIMEOUT_S)
        if is_checked:
            with contextlib.ExitStack() as unless_checked:
                unless_checked.callback(connection.close)
                check_tunnel(self.url, connection.sock)
                unless_checked.pop_all()
        return connection

    def _challenge(
        self, connection: http.client.HTTPConnection, verifier: Verifier
    ) -> Answer | None:
        """Has the node prove itself. Returns its answer if it cannot do so yet."""
        is_proved = False
        try:
            self._use(connection)
            ends = ends_of(connection.sock)
            nonce, path = verifier.challenge(dialled=ends[1])
            connection.request("GET", urlsplit(self.url).path + path, headers=VERSION_HEADERS)
            response = connection.getresponse()
            answer = Answer(response.status, response.read(MAX_PROOF_BYTES))
            cluster = response.getheader(CLUSTER_HEADER)
            if answer.status in RETRIED:
                return answer
            if answer.status != 200:
                is_ours = answer.status == 401 and bool(cluster) and cluster == verifier.cluster
                message = f"{self.url} says: {answer.complaint['message']}"
                if answer.status == 401 and not cluster:
                    message += ". It gave no proof: if it is a node of 0.2.0, upgrade the cluster"
                raise RejectedError(message, by_own_cluster=is_ours)
            is_indirect, self._account = verifier.check(self.url, nonce, ends, answer.body)
            if is_indirect and response.will_close:
                self._seems_proxy = True
            elif is_indirect:
                check_tunnel(self.url, connection.sock)
            verifier.cluster, is_proved = cluster, True
            return None
        finally:
            with self._lock:
                self._socket = None
                if not is_proved:
                    connection.close()

    def _confirm(self, response: http.client.HTTPResponse) -> None:
        """Records what the proof showed, now that the request after it has been answered.

        Until then it may have come from a stranger's relay, whose closed socket has no owner.
        """
        if verifier := self._pool.verifier:
            if self._account is not None:
                verifier.accounts.add(self._account)
            if self._seems_proxy and response.status == 200 and response.will_close:
                verifier.proxies.add(self.url)

    def _use(self, connection: http.client.HTTPConnection) -> None:
        with self._lock:
            if self._abandoned:
                raise ConnectionAbortedError("abandoned")
            self._socket = connection.sock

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
            except (BrokenPipeError, ConnectionResetError, ssl.SSLEOFError):
                # A node may refuse a request and hang up before it has read the body.
                self.is_cut_short = True
            response = connection.getresponse()
            avoid = tuple(response.getheader(AVOID_HEADER, "").split())
            answer = Answer(response.status, response.read(), avoid)
            self._confirm(response)
            reusable = response.status == 200 and not (response.will_close or self._seems_proxy)
            return answer
        finally:
            with self._lock:
                self._socket = None
                if reusable and not self._abandoned:
                    self._pool.keep(self.url, connection)
                else:
                    connection.close()
