"""Faults of firewalls and routes, which drop some packets of a link and pass the others."""

from collections.abc import Iterable

from . import isolation
from .fault_injector import FaultInjector
from .nodes import Node

LARGE = "meta length > 4000"
A_THIRD = "numgen random mod 3 0"


class PacketFaults(FaultInjector):
    def _calls(self) -> str:
        """Matches the connections that the sender opens."""
        port = self.nodes[0].port
        return f"tcp dport {{ {port}, {port + 1} }}"

    def _links(self, node: Node, inward: bool, outward: bool) -> list[tuple[Node, Node]]:
        others = [other for other in self.nodes if other is not node]
        return [(o, node) for o in others if inward] + [(node, o) for o in others if outward]

    def _drop(self, links: Iterable[tuple[Node, Node]], match: str) -> None:
        directions = [(a.ip, b.ip) for a, b in links]
        self.recorder.note("dropping", match=match, directions=directions)
        isolation.drop(directions, match)

    def _work_through_drops(self) -> None:
        self._linger(3, 12)
        self.load.await_progress()
        self.load.await_progress()
        isolation.drop_nothing()

    def close_leaders_port(self) -> None:
        self.settle()
        self._drop(self._links(self.leader, inward=True, outward=False), self._calls())
        self._work_through_drops()

    def lose_large_packets(self) -> None:
        """As with a wrong MTU on one machine."""
        self.settle()
        (node,) = self._victims(1)
        ways = self.rng.choice([(True, False), (False, True), (True, True)])
        self._drop(self._links(node, *ways), LARGE)
        self._work_through_drops()

    def lose_packets_one_way(self) -> None:
        self.settle()
        (node,), inward = self._victims(1), self.rng.random() < 0.5
        match = self.rng.choice(["", self._calls(), A_THIRD])
        self._drop(self._links(node, inward, not inward), match)
        self._work_through_drops()

    def scattered_cuts(self) -> None:
        """A minority loses some of its links. The others all reach each other."""
        self.settle()
        for node in self._victims():
            for link in self._links(node, inward=True, outward=True):
                if self.rng.random() < 0.3:
                    self._drop([link], self.rng.choice(["", self._calls(), self._calls()]))
        self._work_through_drops()
