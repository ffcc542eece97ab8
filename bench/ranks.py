"""Synchronises the copies of the benchmark that run on separate machines.

Every copy runs the same program, as under MPI, and they exchange only small JSON values through
rank 0. On one machine there is only rank 0.
"""

import contextlib
import ipaddress
import json
import socket
import time
from collections.abc import Collection, Iterator, Sequence
from multiprocessing.connection import Client, Connection, Listener
from typing import Any

from bench import job

_CONNECT_TIMEOUT_S = 600
# A machine that is destroyed does not close its connections. A rank counts as lost after this long
# without a response.
_SILENCE_S = 40


class Ranks:
    """This rank's connections to the others.

    If rank 0 exits early, the others fail at their next exchange. If any other rank is lost, the
    rest continue without it.
    """

    def __init__(self, hosts: Sequence[str] = (), rank: int = 0, port: int = 0, secret: str = ""):
        self.rank, self.size = rank, max(len(hosts), 1)
        self.leads = rank == 0
        #: The ranks that reached the last barrier.
        self.present = list(range(self.size))
        self._links: dict[int, Connection] = {}
        if self.size > 1 and self.leads:
            self._links = _accept(hosts, port, secret.encode())
        elif self.size > 1:
            self._links = {0: _dial((hosts[0], port), rank, secret.encode())}

    def close(self) -> None:
        for link in self._links.values():
            link.close()

    def broadcast(self, value: Any = None) -> Any:
        """Returns rank 0's value on every rank."""
        if not self.leads:
            return json.loads(self._links[0].recv_bytes())
        message = json.dumps(value).encode()
        for rank in list(self._links):
            with self._unless_lost(rank) as link:
                link.send_bytes(message)
        return value

    def gather(self, value: Any = None, among: Collection[int] | None = None) -> list[Any]:
        """Collects values at rank 0, from all ranks or those `among`. Other ranks return `[]`."""
        others = self.present[1:] if among is None else sorted(set(among) - {0})
        if not self.leads:
            if self.rank in others:
                self._links[0].send_bytes(json.dumps(value).encode())
            return []
        values = [value]
        for rank in filter(self._links.__contains__, others):
            with self._unless_lost(rank) as link:
                values.append(json.loads(link.recv_bytes()))
        return values

    def gather_lists(self, values: list[Any], among: Collection[int] | None = None) -> list[Any]:
        return [value for theirs in self.gather(values, among) for value in theirs]

    def barrier(self) -> None:
        self.gather()
        self.present = self.broadcast([0, *self._links])

    def doers(self, count: int) -> list[int]:
        """Assigns `count` tasks evenly to the ranks. Rank 0 is busy, so it is chosen last."""
        return [self.present[-1 - n * len(self.present) // count] for n in range(count)]

    def share(self, count: int) -> list[int]:
        """The numbers of the tasks that this rank does, out of `count`."""
        return [n for n, rank in enumerate(self.doers(count)) if rank == self.rank]

    def addresses(self, hosts: Sequence[str]) -> list[str]:
        """Each host's IP address.

        A neighbour resolves each name, because a host often resolves its own name to loopback.
        """
        found = self.gather(socket.gethostbyname(hosts[(self.rank + 1) % self.size]))
        return self.broadcast(found[-1:] + found[:-1])

    @contextlib.contextmanager
    def _unless_lost(self, rank: int) -> Iterator[Connection]:
        try:
            yield self._links[rank]
        except (OSError, EOFError) as error:
            job.say(f"going on without rank {rank}: {error!r}")
            self._links.pop(rank).close()


def _accept(hosts: Sequence[str], port: int, secret: bytes) -> dict[int, Connection]:
    one_box = ipaddress.ip_address(socket.gethostbyname(hosts[-1])).is_loopback
    address = (hosts[0] if one_box else "0.0.0.0", port)
    links: dict[int, Connection] = {}
    with Listener(address, backlog=len(hosts), authkey=secret) as listener:
        while len(links) < len(hosts) - 1:
            link = listener.accept()
            links[int(link.recv_bytes())] = _tuned(link)
    return dict(sorted(links.items()))


def _dial(address: tuple[str, int], rank: int, secret: bytes) -> Connection:
    deadline = time.monotonic() + _CONNECT_TIMEOUT_S
    while True:
        try:
            link = Client(address, authkey=secret)
            link.send_bytes(str(rank).encode())
            return _tuned(link)
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.5)


def _tuned(link: Connection) -> Connection:
    with socket.fromfd(link.fileno(), socket.AF_INET, socket.SOCK_STREAM) as twin:
        # Nagle's algorithm would delay the announcement of a fault by tens of milliseconds.
        twin.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        twin.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        twin.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, _SILENCE_S // 2)
        twin.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, _SILENCE_S // 10)
        twin.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * _SILENCE_S)
    return link
