"""The copies of the benchmark that run on separate machines, keeping in step.

Every copy runs the same program, as under MPI, and they exchange only small JSON values through
rank 0. One box is a crew of one.
"""

import ipaddress
import json
import socket
import time
from collections.abc import Sequence
from multiprocessing.connection import Client, Connection, Listener
from typing import Any

_PATIENCE_S = 600


class Crew:
    """If any rank ends early, the others fail at their next exchange."""

    def __init__(self, hosts: Sequence[str] = (), rank: int = 0, port: int = 0, secret: str = ""):
        self.rank, self.size = rank, max(len(hosts), 1)
        self.leads = rank == 0
        self._links: list[Connection] = []
        if self.size > 1 and self.leads:
            self._links = _accept(hosts, port, secret.encode())
        elif self.size > 1:
            self._links = [_dial((hosts[0], port), rank, secret.encode())]

    def close(self) -> None:
        for link in self._links:
            link.close()

    def broadcast(self, value: Any = None) -> Any:
        """Rank 0's value, on every rank."""
        if not self.leads:
            return json.loads(self._links[0].recv_bytes())
        message = json.dumps(value).encode()
        for link in self._links:
            link.send_bytes(message)
        return value

    def gather(self, value: Any = None) -> list[Any]:
        """Every rank's value on rank 0, and an empty list elsewhere."""
        if self.leads:
            return [value, *(json.loads(link.recv_bytes()) for link in self._links)]
        self._links[0].send_bytes(json.dumps(value).encode())
        return []

    def gather_lists(self, values: list[Any]) -> list[Any]:
        return [value for theirs in self.gather(values) for value in theirs]

    def barrier(self) -> None:
        self.gather()
        self.broadcast()

    def share(self, count: int) -> list[int]:
        """This rank's part of `count` chores, spread evenly, and last of all to busy rank 0."""
        last = self.size - 1
        return [n for n in range(count) if last - n * self.size // count == self.rank]

    def addresses(self, hosts: Sequence[str]) -> list[str]:
        """Each host's IP address, as a neighbour sees it: its own name often means loopback."""
        found = self.gather(socket.gethostbyname(hosts[(self.rank + 1) % self.size]))
        return self.broadcast(found[-1:] + found[:-1])


def _accept(hosts: Sequence[str], port: int, secret: bytes) -> list[Connection]:
    one_box = ipaddress.ip_address(socket.gethostbyname(hosts[-1])).is_loopback
    address = (hosts[0] if one_box else "0.0.0.0", port)
    links: dict[int, Connection] = {}
    with Listener(address, backlog=len(hosts), authkey=secret) as listener:
        while len(links) < len(hosts) - 1:
            link = listener.accept()
            links[int(link.recv_bytes())] = _prompt(link)
    return [links[rank] for rank in sorted(links)]


def _dial(address: tuple[str, int], rank: int, secret: bytes) -> Connection:
    deadline = time.monotonic() + _PATIENCE_S
    while True:
        try:
            link = Client(address, authkey=secret)
            link.send_bytes(str(rank).encode())
            return _prompt(link)
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.5)


def _prompt(link: Connection) -> Connection:
    """Nagle's algorithm would hold a fault's announcement back by tens of milliseconds."""
    with socket.fromfd(link.fileno(), socket.AF_INET, socket.SOCK_STREAM) as twin:
        twin.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return link
