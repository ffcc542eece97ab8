"""Real partitions between processes, with no privileges.

Each node advertises an address that this proxy listens on, and makes its own connections from an
IP of its own, so the proxy knows both ends of each. While one direction is cut its bytes wait, and
nothing is closed: what TCP shows of lost packets. Healing delivers them, however stale.

It runs as a process of its own, so that busy clients cannot slow the cluster's links.
"""

import asyncio
import contextlib
import json
import subprocess
import sys
from collections.abc import Iterable
from functools import partial

CHUNK_BYTES = 1 << 18


class Switch:
    """The proxy process. Each call returns once it has taken effect."""

    def __init__(self) -> None:
        pipe = subprocess.PIPE
        self._process = subprocess.Popen([sys.executable, __file__], stdin=pipe, stdout=pipe)

    def forward(self, outer_ip: str, inner_ip: str, port: int) -> None:
        self._tell({"forward": [outer_ip, inner_ip, port]})

    def cut(self, directions: Iterable[tuple[str, str]]) -> None:
        """Stops bytes from each first IP to its second, and heals every other direction."""
        self._tell({"cut": list(directions)})

    def close(self) -> None:
        self._process.communicate()

    def _tell(self, order: dict[str, object]) -> None:
        assert self._process.stdin
        assert self._process.stdout
        self._process.stdin.write(json.dumps(order).encode() + b"\n")
        self._process.stdin.flush()
        assert self._process.stdout.readline(), "the switch has died"


class _Proxy:
    def __init__(self) -> None:
        self._cut: set[tuple[str, str]] = set()
        self._changed = asyncio.Condition()

    async def obey(self) -> None:
        while line := await asyncio.to_thread(sys.stdin.readline):
            match json.loads(line):
                case {"forward": [outer_ip, inner_ip, port]}:
                    await asyncio.start_server(partial(self._join, inner_ip, port), outer_ip, port)
                case {"cut": directions}:
                    async with self._changed:
                        self._cut = set(map(tuple, directions))
                        self._changed.notify_all()
            print(flush=True)

    async def _join(
        self, callee: str, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        caller = writer.get_extra_info("peername")[0]
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            # A connection, and its refusal, both need a packet each way.
            await self._until_open((caller, callee))
            await self._until_open((callee, caller))
            inner_reader, inner_writer = await asyncio.open_connection(callee, port)
            await asyncio.gather(
                self._pump(reader, inner_writer, (caller, callee)),
                self._pump(inner_reader, writer, (callee, caller)),
            )

    async def _pump(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, direction: tuple[str, str]
    ) -> None:
        with contextlib.suppress(OSError):
            while chunk := await reader.read(CHUNK_BYTES):
                await self._until_open(direction)
                writer.write(chunk)
                await writer.drain()
        await self._until_open(direction)
        writer.close()

    async def _until_open(self, direction: tuple[str, str]) -> None:
        while direction in self._cut:
            async with self._changed:
                await self._changed.wait_for(lambda: direction not in self._cut)


if __name__ == "__main__":
    asyncio.run(_Proxy().obey())
