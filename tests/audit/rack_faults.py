"""Faults of a whole rack, and of more nodes than a rack explains."""

import signal
from functools import partial

from .membership_faults import MembershipFaults
from .nodes import Node


class RackFaults(MembershipFaults):
    def rack_loses_power(self) -> None:
        """No connection is closed, so the other nodes hear only silence."""
        self.network.cut(self._around(rack := self._rack()))
        self._kill(rack)
        self._go_on_without()
        self._heal()
        self._start(rack)

    def rack_is_cut_off(self) -> None:
        self.network.cut(self._around(rack := self._rack()))
        self.question(rack, 1, 2)
        self._go_on_without()
        self._ambush(rack)
        self._heal()

    def rack_is_destroyed(self) -> None:
        self._destroy(rack := self._rack())
        self.load.insist(partial(self.client.read, iteration=self.load.newest), done=(410,))
        self._go_on_without()
        self._start(rack, rack, "empty")

    def rack_is_paused(self) -> None:
        for node in (rack := self._rack()):
            node.send(signal.SIGSTOP)
        self._go_on_without()
        self._ambush(rack)
        for node in rack:
            node.send(signal.SIGCONT)

    def rooms_are_parted(self) -> None:
        """Two rooms lose each other, and both still reach the witness."""
        self.settle()
        holders = [node for node in self.nodes if not node.witness]
        self.network.cut((a.ip, b.ip) for a in holders for b in holders if a.rack != b.rack)
        self._go_on_without()
        self._heal()

    def drain_beside_a_down_rack(self) -> None:
        """The drained disk is discarded. If three machines are left, so may the rack's disks be."""
        self._kill(rack := self._rack())
        self._linger(0, 14)
        leaver = self.rng.choice([node for node in self.voters if node not in rack])
        self._drain_and_discard([leaver])
        emptied = [leaver]
        if self.machines - len(rack) > 3:
            self.load.await_progress()
            if self.rng.random() < 0.5:
                self._destroy(rack)
                emptied += rack
        self._start([*rack, leaver], emptied, "empty")

    def silence_many(self) -> None:
        """Pauses up to all nodes but one, for less or more than makes them count as down."""
        silent = self._victims(self.rng.randint(len(self.nodes) // 2, len(self.nodes) - 1))
        for node in silent:
            node.send(signal.SIGSTOP)
        self._linger(1, 16)
        for node in silent:
            node.send(signal.SIGCONT)
            self._linger(0, 4 / len(silent))
        self.load.await_progress()

    def _rack(self) -> list[Node]:
        self.settle()
        (chosen,) = self._victims(1)
        return [node for node in self.nodes if node.rack == chosen.rack]

    def _go_on_without(self) -> None:
        """The rack returns before, during or after the repair, which starts at 10 s."""
        self.load.await_progress()
        self._linger(0, 12)
