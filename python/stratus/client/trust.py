"""Whom a client trusts. A node shows its certificate before a token or a cell is sent."""

import ipaddress
import os
import socket
import ssl
from collections.abc import Iterable
from pathlib import Path
from typing import Any, Self
from urllib.parse import urlsplit

from stratus import native
from stratus.errors import InvalidError
from stratus.folder import state_folder


def node_url(url: str) -> str:
    """The URL to dial. `http://` means HTTPS too, as old folders and programs still say it.

    With `STRATUS_PLAIN_HTTP=1` it stays plain on loopback. That lets tests read and relay the
    traffic, and gives the token to whoever takes a stopped node's port (journal 1480).
    """
    scheme, _, rest = url.rstrip("/").partition("://")
    has_opted_out = os.environ.get("STRATUS_PLAIN_HTTP") == "1" and _loopback_ip(url)
    return f"{scheme if has_opted_out else 'https'}://{rest}"


class _SecureSocket(socket.socket):
    """What `http.client` needs of a TLS socket. It takes the GIL once a call, not once a record."""

    session: native.Session

    def sendall(self, data: Any, flags: int = 0) -> None:
        self.session.send(data)

    def recv_into(self, buffer: Any, nbytes: int = 0, flags: int = 0) -> int:
        into = memoryview(buffer)[: nbytes or None]
        return self.session.receive(into, fill=bool(flags & socket.MSG_WAITALL))


class Trust(ssl.SSLContext):
    """A TLS context that can be pickled. It trusts the certificates in `pem`, and the system's."""

    def __new__(cls, pem: str, with_system: bool = True) -> Self:
        return super().__new__(cls, ssl.PROTOCOL_TLS_CLIENT)

    def __init__(self, pem: str, with_system: bool = True) -> None:
        self._arguments = pem, with_system
        self._settings: native.TlsSettings | None = None
        if pem:
            self.load_verify_locations(cadata=pem)
        if with_system:
            self.load_default_certs()

    def secure(self, plain: socket.socket, host: str, timeout_s: float) -> socket.socket:
        """Takes over a connected socket. Raises `native.UntrustedError` for a stranger."""
        secure = _SecureSocket(fileno=plain.detach())
        try:
            secure.setblocking(True)
            self._settings = self._settings or native.TlsSettings(*self._arguments)
            secure.session = native.Session(self._settings, host, secure.fileno(), timeout_s)
        except BaseException:
            secure.close()
            raise
        return secure

    def __reduce__(self) -> tuple[Any, ...]:
        return Trust, self._arguments

    def __deepcopy__(self, _: object) -> Self:
        return self


def trusting(ca: Path, *, with_system: bool = True) -> Trust:
    """Trusts the certificates in a file."""
    try:
        # Bundles have comments in any encoding, and the certificates themselves are ASCII.
        return Trust(ca.read_text("ascii", "ignore"), with_system)
    except OSError as error:
        raise InvalidError(f"{ca} is not a readable certificate: {error}") from error


def trusting_own_nodes(urls: Iterable[str]) -> Trust:
    """Trusts the clusters that this account last ran at these URLs, and elsewhere the system."""
    folder = state_folder() / "authorities" / socket.gethostname()
    files = [folder / f"{_loopback_ip(url)}-{url.rpartition(':')[2]}.pem" for url in urls]
    found = [file.read_text() for file in files if os.access(file, os.R_OK)]
    return Trust("".join(set(found)), with_system=len(found) < len(files))


def _loopback_ip(url: str) -> str | None:
    try:
        host = urlsplit(url).hostname or ""
        address = ipaddress.ip_address("127.0.0.1" if host == "localhost" else host)
    except ValueError:
        return None
    return str(address) if address.is_loopback else None
