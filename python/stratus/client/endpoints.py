"""Chooses the node for each request, and how long to wait before hedging to another node."""

import random
import statistics
import time
from collections import defaultdict, deque
from collections.abc import Collection, Hashable, Iterable

#: A client spreads its requests over only this many nodes. To serve a read, a node must connect to
#: every node that holds part of it, so a node that has served reads before is much faster.
REGULARS = 16
AVOID_S = 20.0
MIN_HEDGE_S = 0.2
FIRST_HEDGE_S = 1.0
MIN_BYTES_PER_S = 10e6
#: A node on the client's machine takes all its batches, so the first test of it comes this much
#: sooner.
NEARBY_HASTE = 3

# Scripts often seed the global generator, which would send every client to the same node.
_random = random.SystemRandom()


class Endpoints:
    """The nodes that a client knows. Threads share it without a lock, since it is only hints."""

    def __init__(self, seeds: Iterable[str]) -> None:
        self.seeds = list(seeds)
        #: The URL of every known node.
        self.urls: list[str] = []
        self.unwell: set[str] = set()
        #: The nodes on this machine that should take its large batches. `None` until it has asked.
        self.nearby: tuple[str, ...] | None = None
        self._avoided_until: dict[str, float] = {}
        self._last_good: str | None = None
        self._turn = _random.randrange(1 << 30)
        self._salt = _random.random()
        self._know(self.seeds)

    def learn(self, well: Collection[str], unwell: Collection[str]) -> None:
        """Takes the cluster's list of nodes. The seeds are kept, in case those are unreachable."""
        self._know({*self.seeds, *well, *unwell})
        self.unwell = set(unwell)

    def add(self, seeds: Collection[str]) -> None:
        """Takes more seeds."""
        self.seeds = list(dict.fromkeys([*self.seeds, *seeds]))
        self._know({*self.urls, *seeds})

    def suggest(self, urls: Collection[str]) -> None:
        """Takes nodes that were members once. They are tried last, until the next `learn`."""
        self.unwell = self.unwell | ({*urls} - {*self.urls})
        self._know({*self.urls, *urls})

    def choose(
        self,
        tried: Collection[str],
        busy: Collection[str],
        *,
        among_all: bool = False,
        preferred: Iterable[str] = (),
    ) -> str | None:
        """The best node that is not `busy`.

        First attempts rotate, to spread the load: over the `preferred` nodes that are well, or else
        over `REGULARS` nodes, or `among_all` of them.
        """
        if tried and self._last_good and self._last_good not in {*tried, *busy}:
            return self._last_good
        now, urls = time.monotonic(), self.urls
        well = [url for url in preferred if url in urls and self.is_well(url)]
        if well and not tried:
            return _random.choice(well)
        best: tuple[tuple[bool, ...], str] | None = None
        regulars, start = len(urls) if among_all else min(len(urls), REGULARS), self._turn
        for step in range(1, len(urls) + 1):
            url = urls[(start + step) % regulars if step <= regulars else step - 1]
            faults = (url in tried, self._avoided_until.get(url, 0) > now, url in self.unwell)
            if url not in busy and (best is None or faults < best[0]):
                best, self._turn = (faults, url), start + step
                if not any(faults):
                    break
        return best[1] if best else None

    def is_well(self, url: str) -> bool:
        """Whether nothing is known against a node."""
        return url not in self.unwell and self._avoided_until.get(url, 0) <= time.monotonic()

    def answered(self, url: str) -> None:
        """Records that a node responded."""
        self._avoided_until.pop(url, None)
        self._last_good = url

    def avoid(self, url: str) -> None:
        """Avoids a node for a while, because it failed or a later attempt responded first."""
        self._avoided_until[url] = time.monotonic() + AVOID_S
        if self._last_good == url:
            self._last_good = None

    def _know(self, urls: Collection[str]) -> None:
        """Sorts the URLs in a random order that is fixed for this client, whatever the list."""
        self.urls = sorted(set(urls), key=lambda url: hash((self._salt, url)))


class LatencyTracker:
    """The recent latencies of requests, by kind and size."""

    def __init__(self) -> None:
        self._recent_s: dict[Hashable, deque[float]] = defaultdict(lambda: deque(maxlen=15))
        #: When each node last completed a large request of each kind.
        self.answered_at: dict[tuple[str, str], float] = {}

    def record(self, kind: str, size_bytes: int, took_s: float) -> None:
        """Records the latency of a successful request."""
        self._recent_s[kind, size_bytes.bit_length()].append(took_s)

    def hedge_after_s(self, kind: str, size_bytes: int, is_nearby: bool = False) -> float:
        """When to hedge. It follows the median latency, so a busy cluster gets no extra load."""
        if recent_s := self._recent_s[kind, size_bytes.bit_length()].copy():
            return max(MIN_HEDGE_S, 3 * statistics.median(recent_s))
        return (FIRST_HEDGE_S + size_bytes / MIN_BYTES_PER_S) / (NEARBY_HASTE if is_nearby else 1)
