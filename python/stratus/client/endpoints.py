"""Which node to ask next, and how long to wait before asking another as well."""

import random
import statistics
import time
from collections import defaultdict, deque
from collections.abc import Collection, Hashable, Iterable

#: A client takes turns among this many nodes. A node that serves a read connects to all that hold
#: a part of it, so in a large cluster one that has done so before is much the quicker.
REGULARS = 16
AVOID_S = 20.0
MIN_HEDGE_S = 0.2
FIRST_HEDGE_S = 1.0
MIN_BYTES_PER_S = 10e6

# Seeding the global generator, as scripts do, must not send every client to the same node.
_random = random.SystemRandom()


class Endpoints:
    """The nodes that a client knows of. Threads share it without a lock: it only holds hints."""

    def __init__(self, seeds: Iterable[str]) -> None:
        self.seeds = list(seeds)
        self._urls: list[str] = []
        self.unwell: set[str] = set()
        self._avoided_until: dict[str, float] = {}
        self._last_good: str | None = None
        self._turn = _random.randrange(1 << 30)
        self._salt = _random.random()
        self._know(self.seeds)

    @property
    def urls(self) -> list[str]:
        """Every node that is known."""
        return self._urls

    def learn(self, well: Collection[str], unwell: Collection[str]) -> None:
        """Takes the cluster's own list. Seeds stay, in case that list is all out of reach."""
        self._know({*self.seeds, *well, *unwell})
        self.unwell = set(unwell)

    def add(self, seeds: Collection[str]) -> None:
        """Takes more seeds."""
        self.seeds = list(dict.fromkeys([*self.seeds, *seeds]))
        self._know({*self._urls, *seeds})

    def choose(self, tried: Collection[str], busy: Collection[str]) -> str | None:
        """The best node that is not `busy`. First tries take turns, to spread the load."""
        if tried and self._last_good and self._last_good not in {*tried, *busy}:
            return self._last_good
        now, urls = time.monotonic(), self._urls
        best: tuple[tuple[bool, ...], str] | None = None
        regulars, start = min(len(urls), REGULARS), self._turn
        for step in range(1, len(urls) + 1):
            url = urls[(start + step) % regulars if step <= regulars else step - 1]
            faults = (url in tried, self._avoided_until.get(url, 0) > now, url in self.unwell)
            if url not in busy and (best is None or faults < best[0]):
                best, self._turn = (faults, url), start + step
                if not any(faults):
                    break
        return best[1] if best else None

    def answered(self, url: str) -> None:
        """Notes that a node gave an answer."""
        self._avoided_until.pop(url, None)
        self._last_good = url

    def avoid(self, url: str) -> None:
        """Notes that a node failed, or was overtaken."""
        self._avoided_until[url] = time.monotonic() + AVOID_S
        if self._last_good == url:
            self._last_good = None

    def _know(self, urls: Collection[str]) -> None:
        """Keeps them in an order that is this client's own, and that survives a new list."""
        self._urls = sorted(set(urls), key=lambda url: hash((self._salt, url)))


class LatencyTracker:
    """How long requests of each kind and size have lately taken."""

    def __init__(self) -> None:
        self._recent_s: dict[Hashable, deque[float]] = defaultdict(lambda: deque(maxlen=15))

    def record(self, kind: str, size_bytes: int, took_s: float) -> None:
        """Notes an answered request."""
        self._recent_s[kind, size_bytes.bit_length()].append(took_s)

    def hedge_after_s(self, kind: str, size_bytes: int) -> float:
        """When a request is late. Following the median keeps a busy cluster from more load."""
        if recent_s := self._recent_s[kind, size_bytes.bit_length()].copy():
            return max(MIN_HEDGE_S, 3 * statistics.median(recent_s))
        return FIRST_HEDGE_S + size_bytes / MIN_BYTES_PER_S
