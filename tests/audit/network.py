"""A forwarding proxy in front of each node, which can cut either direction of any link."""

import asyncio
import math
import threading
from collections.abc import Coroutine, Iterable
from contextlib import suppress
from functools import partial
from typing import Any

Direction = tuple[str, str]
SHORTEST_SLEEP_S = 0.002


class Network:
    """The proxies. A node is identified by its IP address.

    A cut link buffers bytes, as TCP does while packets are being lost.
    """

    def __init__(self, link_bytes_per_s: float = math.inf) -> None:
        self._link_bytes_per_s = link_bytes_per_s
        self._busy_until_s: dict[str, float] = {}
        self._loop = asyncio.new_event_loop()
        self._cuts: frozenset[Direction] = frozenset()
        self._servers: list[asyncio.Server] = []
        self._links: dict[asyncio.Task[Any], Direction] = {}
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    def forward(self, ip: str, port: int, to_port: int) -> None:
        self._servers.append(
            self._do(asyncio.start_server(partial(self._link, ip, to_port), ip, port))
        )

    def cut(self, directions: Iterable[Direction]) -> None:
        """Replaces the set of cut links. After this returns, no byte crosses them."""
        self._cuts = frozenset(directions)
        self._do(asyncio.sleep(0))

    def heal(self, reset: bool) -> None:
        """Ends all cuts. Buffered bytes are delivered, or with `reset` their connections close."""
        if reset:
            self._do(self._reset(self._cuts))
        self.cut([])

    def close(self) -> None:
        for server in self._servers:
            self._loop.call_soon_threadsafe(server.close)
        self._do(self._reset(None))
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def _do(self, work: Coroutine[Any, Any, Any]) -> Any:
        return asyncio.run_coroutine_threadsafe(work, self._loop).result()

    async def _reset(self, cuts: frozenset[Direction] | None) -> None:
        links = [
            task
            for task, (a, b) in self._links.items()
            if cuts is None or (a, b) in cuts or (b, a) in cuts
        ]
        for task in links:
            task.cancel()
        await asyncio.gather(*links, return_exceptions=True)

    async def _open(self, direction: Direction) -> None:
        while direction in self._cuts:
            await asyncio.sleep(0.05)

    async def _carry(self, size: int, to: str) -> None:
        """Waits until the receiver's link has carried this many more bytes."""
        now_s = self._loop.time()
        end_s = max(now_s, self._busy_until_s.get(to, 0)) + size / self._link_bytes_per_s
        self._busy_until_s[to] = end_s
        if end_s - now_s > SHORTEST_SLEEP_S:
            await asyncio.sleep(end_s - now_s)

    async def _link(
        self, ip: str, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        task, peer = asyncio.current_task(), writer.get_extra_info("peername")
        assert task
        source = peer[0] if peer else ip
        self._links[task] = (source, ip)
        writers = [writer]
        with suppress(OSError, ExceptionGroup, asyncio.CancelledError):
            await self._open((source, ip))
            back, onward = await asyncio.open_connection(ip, port, local_addr=(source, 0))
            writers.append(onward)
            async with asyncio.TaskGroup() as pumps:
                pumps.create_task(self._pump(reader, onward, (source, ip)))
                pumps.create_task(self._pump(back, writer, (ip, source)))
        del self._links[task]
        for each in writers:
            each.transport.abort()

    async def _pump(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, direction: Direction
    ) -> None:
        while data := await reader.read(1 << 20):
            await self._carry(len(data), direction[1])
            await self._open(direction)
            writer.write(data)
            await writer.drain()
        await self._open(direction)
        writer.write_eof()
