"""The counters that the cluster reports, measured over one cycle."""

import time
from collections import Counter
from collections.abc import Collection

from bench.site import Site

_TOTALS = ("planning_s", "declared_late", "declared_dead")
# An idle node reports at least this often.
_REPORT_S = 1.0


class NodeCounters:
    """The increase in each node's counters. A node that dies keeps its last reported values."""

    def __init__(self, site: Site, restarted: Collection[int]) -> None:
        self._cluster, self._racks = site.cluster, site.racks
        self._index = {address: index for index, address in enumerate(site.addresses)}
        self.nodes = len(site.addresses)
        self.leader = 0
        self.totals: Counter[str] = Counter()
        self._last_totals: dict[str, float] = {}
        self._latest: list[Counter[str]] = [Counter() for _ in site.addresses]
        self.refresh()
        self.totals = Counter(dict.fromkeys(self.totals, 0))
        for index in restarted:
            self._latest[index] = Counter()
        self._start = self._settled = [counters.copy() for counters in self._latest]

    def refresh(self) -> None:
        status = self._cluster.status()
        # A node that returned with an empty disk has its old address and a higher id.
        newest = {n["address"]: n for n in sorted(status["nodes"], key=lambda n: n["id"])}
        for address, node in newest.items():
            self._latest[self._index[address]] |= Counter(node["counters"])
            if node["leader"]:
                self.leader = self._index[address]
        for name in status.keys() & _TOTALS:
            # A new leader restarts these totals from 0.
            last = self._last_totals.get(name, 0)
            self.totals[name] += status[name] - last if status[name] >= last else status[name]
            self._last_totals[name] = status[name]

    def mark_first_commit(self) -> None:
        self.refresh()
        self._settled = [counters.copy() for counters in self._latest]

    def finish(self) -> None:
        time.sleep(_REPORT_S)
        self.refresh()

    def names(self) -> list[str]:
        return sorted({name for counters in self._latest for name in counters})

    def each(self, name: str) -> list[float]:
        pairs = zip(self._start, self._latest, strict=True)
        return [latest[name] - start[name] for start, latest in pairs]

    def each_after_first_commit(self, name: str) -> list[float]:
        """Each node's increase in a counter since the cycle's first commit.

        A short cycle can end before its first commit is noticed. Then this covers the whole cycle.
        """
        pairs = zip(self._settled, self._latest, strict=True)
        growth = [latest[name] - settled[name] for settled, latest in pairs]
        return growth if any(growth) else self.each(name)

    def holders_of_costliest_block(self, name: str) -> list[int]:
        addresses = {node["id"]: node["address"] for node in self._cluster.status()["nodes"]}
        block = max(self._cluster.open(name).blocks(), key=lambda block: block["cost"])
        return [self._index[addresses[block[holder]]] for holder in ("node", "replica")]

    def busiest(self) -> int:
        work = self.each("step_s")
        return work.index(max(work))

    def rack(self, which: str) -> list[int]:
        """The nodes of the rack that `--rack` names."""
        work, racks = self.each("step_s"), self._racks
        others = [node for node in range(self.nodes) if racks[node] != racks[self.leader]]
        other = max(others, key=lambda node: work[node])
        chosen = {"busiest": self.busiest(), "leader": self.leader, "other": other}[which]
        return [node for node in range(self.nodes) if racks[node] == racks[chosen]]
