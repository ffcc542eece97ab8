"""Has a node prove itself on each new connection, before the token is sent on that connection.

Anybody can listen on the port of a stopped node. `docs/http.md` describes the exchange. Programs
that cannot ask for a proof get a login in place of the token, which no other account can use.
"""

import base64
import contextlib
import hashlib
import hmac
import ipaddress
import json
import os
import secrets
import selectors
import socket
import sys
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

CLUSTER_HEADER = "Stratus-Cluster"
#: Lower user ids are those of root and of system services, such as a web proxy.
FIRST_USER = 1000
LOGIN_PREFIX = "stratus-login."
#: Established, being accepted, and listening, as `/proc/net/tcp` numbers them.
_OPEN_STATES = {"01", "03", "0A"}


class RejectedError(Exception):
    """An address cannot be used with this token. Another address may be."""

    def __init__(self, message: str, *, by_own_cluster: bool = False) -> None:
        super().__init__(message)
        self.by_own_cluster = by_own_cluster


class Verifier:
    """Makes challenges for one token, and checks the answers.

    Args:
        tunnels: The URLs that the user chose. Only these may lead to a node that listens elsewhere.
        home: A local cluster's folder. Its copies have the same secrets, but other nodes.
    """

    def __init__(self, token: str, tunnels: Collection[str], home: Path | None) -> None:
        self._hash = hashlib.sha256(token.encode()).digest()
        self._key = int.from_bytes(self._hash[:8])
        self._tunnels, self._home = {url.rstrip("/") for url in tunnels}, home
        #: The id of the cluster that has proved itself.
        self.cluster: str | None = None
        #: Proxies that have proved themselves, and that close a connection after each response.
        self.proxies: set[str] = set()
        #: The accounts that nodes see this client connect from. "-" is for an unknown one.
        self.accounts: set[str] = set()

    def __getstate__(self) -> dict[str, Any]:
        # A copy may be used on another machine.
        return self.__dict__ | {"accounts": set(), "proxies": set()}

    def login(self, token: str) -> str:
        """The token in a form that works only from the `accounts`, if the nodes can tell them."""
        if "-" in (accounts := sorted(self.accounts.copy())):
            return token
        parts = (f"{account}.{self._masked(token.encode(), account)}" for account in accounts)
        return f"{LOGIN_PREFIX}{self._key}.{'.'.join(parts)}"

    def _masked(self, secret: bytes, account: str) -> str:
        salt = f"login-{account}".encode()
        mask = hashlib.pbkdf2_hmac("sha256", self._hash, salt, 1, len(secret))
        masked = bytes(a ^ b for a, b in zip(secret, mask, strict=True))
        return base64.urlsafe_b64encode(masked).decode().rstrip("=")

    def challenge(self, dialled: str) -> tuple[str, str]:
        """A new nonce, and the path that asks the node at the address `dialled` to sign it."""
        nonce = secrets.token_hex(16)
        query = {"key": self._key, "nonce": nonce, "dialled": dialled}
        query["signature"] = self._sign(f"challenge-{nonce}-{dialled}")
        return nonce, f"/v1/whoami?{urlencode(query)}"

    def _sign(self, text: str) -> str:
        signature = hmac.digest(self._hash, text.encode(), "sha256")
        return base64.urlsafe_b64encode(signature).decode().rstrip("=")

    def check(self, url: str, nonce: str, ends: tuple[str, str], body: bytes) -> tuple[bool, str]:
        """Raises unless `body` is a proof for the connection between these two `ends`.

        Returns whether `url` may be a tunnel or a proxy, and the account that the node sees.
        """
        facts, (own, dialled) = self._signed_facts(body), ends
        if len(facts) != 6 or facts[:2] != [nonce, dialled]:
            raise RejectedError(f"{url} did not prove that it is a node of this cluster")
        address, folder, client, account = facts[2:]
        # With HTTPS, the certificate has shown that the address is the node's.
        is_indirect = url.startswith("https:") or (client, address) != (own, dialled)
        if is_indirect and url.startswith("http:") and url not in self._tunnels:
            raise RejectedError(f"{url} is not a node, but passes requests on to {address}")
        if self._home is not None and folder != self._sign(f"folder-{_identity(self._home)}"):
            raise RejectedError(
                f"{url} is a node that runs from another folder than {self._home}, which is a "
                "copy. Name the other folder, or stop its cluster and start this one"
            )
        return is_indirect, account

    def _signed_facts(self, body: bytes) -> list[str]:
        with contextlib.suppress(ValueError, LookupError, TypeError, AttributeError):
            answer = json.loads(body)
            expected = hmac.digest(self._hash, answer["signed"].encode(), "sha256")
            if hmac.compare_digest(base64.urlsafe_b64decode(answer["proof"] + "="), expected):
                return answer["signed"].split()
        return []


def verifier_for(token: str, tunnels: Collection[str], home: Path | None) -> Verifier | None:
    """A verifier, unless `token` is a login, which cannot check a proof and needs none."""
    return None if token.startswith(LOGIN_PREFIX) else Verifier(token, tunnels, home)


def ends_of(link: socket.socket) -> tuple[str, str]:
    """This end of a connection and the other, as a node writes addresses."""
    own, other = (
        f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
        for host, port, *_ in (link.getsockname(), link.getpeername())
    )
    return own, other


def check_tunnel(url: str, link: socket.socket) -> None:
    """Raises if plain HTTP goes through another user's program on this machine.

    A relay at the port of a node that has left gets a valid proof, just as a tunnel does.
    """
    if not url.startswith("http:"):
        return
    host, port = link.getpeername()[:2]
    if not ipaddress.ip_address(host).is_loopback:
        return
    sockets = list(_sockets(host, port, link.getsockname()[1]))
    for owner, _ in sockets:
        if owner >= FIRST_USER and owner != os.geteuid():
            raise RejectedError(f"{url} is not a node, but a relay of another user ({owner})")
    # A closed socket has no owner, and may have left a false response to the next request.
    if not all(state in _OPEN_STATES for _, state in sockets) or _is_readable(link):
        raise ConnectionResetError(f"{url} closed the connection, or answered too early")


def _is_readable(link: socket.socket) -> bool:
    with selectors.DefaultSelector() as selector:
        selector.register(link, selectors.EVENT_READ)
        return bool(selector.select(0))


def _sockets(host: str, port: int, client_port: int) -> Iterator[tuple[int, str]]:
    """The owner and state of the sockets that listen at an address, or have this client there."""
    for table in "tcp", "tcp6":
        with contextlib.suppress(OSError), Path("/proc/net", table).open() as lines:
            for _, local, remote, state, *rest in map(str.split, lines):
                if local.endswith(f":{port:04X}") and int(remote[-4:], 16) in (0, client_port):
                    words = [int(local[at : at + 8], 16) for at in range(0, len(local) - 5, 8)]
                    packed = b"".join(word.to_bytes(4, sys.byteorder) for word in words)
                    address = ipaddress.ip_address(packed)
                    address = getattr(address, "ipv4_mapped", None) or address
                    if address.is_unspecified or str(address) == host:
                        yield int(rest[3]), state


def _identity(folder: Path) -> str | None:
    try:
        found = folder.stat()
    except OSError:
        return None
    return f"{found.st_dev}:{found.st_ino}"
