"""Seeded faults, within the limits that the documents say are survived.

Faults that spare the disks follow each other with no time to recover. One that harms a disk first
waits until the cluster says that it can stand its next loss.
"""

import random
import signal
import time
from collections.abc import Callable, Sequence

from .load import PATIENCE_S, Load, StuckError
from .network import Direction, Network
from .nodes import Node
from .record import brief


class Nemesis:
    def __init__(self, nodes: list[Node], network: Network, load: Load, seed: int) -> None:
        self.nodes = nodes
        self.network = network
        self.load = load
        self.client = load.client
        self.recorder = load.client.recorder
        self.rng = random.Random(seed)
        self.leader = nodes[0]
        self.voters = nodes[:5]

    def faults(self) -> dict[str, Callable[[], None]]:
        faults = [
            *(
                self.kill,
                self.kill_all,
                self.kill_all_but_one,
                self.drain,
                self.pause,
                self.stutter,
            ),
            *(self.cut_minority, self.cut_one_way, self.cut_pair, self.cut_flapping),
            *(self.wipe, self.roll_back, self.flip_bits, self.swap_disk, self.fill_disk),
            *(self.wipe_and_kill_all, self.roll_back_and_kill_all, self.roll_back_behind_cut),
        ]
        faults += [self.lasting_kill, self.lasting_pause, self.lasting_cut, self.lasting_cut_pair]
        faults += [self.lasting_wipe, self.lasting_full_disk, self.fill_all_disks]
        if len(self.nodes) >= 5:
            faults.append(self.wipe_two)
        return {fault.__name__: fault for fault in faults}

    def run(self, duration_s: float, only: Sequence[str] = ()) -> None:
        """Deals the faults like cards, so each comes once before any comes twice."""
        end_s, faults = time.monotonic() + duration_s, self.faults()
        deck: list[str] = []
        while time.monotonic() < end_s:
            names = list(only or faults)
            deck = deck or self.rng.sample(names, len(names))
            name, start_s = deck.pop(), self.recorder.now_s()
            self._find_leader()
            faults[name]()
            self.recorder.note("fault", start_s, name=name)
            self._linger(0, 4)
        self.settle()

    def settle(self) -> None:
        """Waits until every node is healthy, knows of all the voters, and lacks no copy."""
        start_s = self.recorder.now_s()
        for node in self.nodes * 2:
            while complaint := self._complaint(node):
                if self.recorder.now_s() > start_s + PATIENCE_S:
                    raise StuckError(complaint)
                for each in self.nodes:
                    each.revive()
                time.sleep(0.1)
        self.recorder.note("settled", start_s)
        self._find_leader()

    def _complaint(self, node: Node) -> str | None:
        if not (health := self.client.health(node.url)).ok:
            return brief(health)
        status = self.client.status(node.url)
        wanted = 5 if len(self.nodes) >= 5 else 3
        whole = status.ok and status.got["leader"] and len(status.got["voters"]) == wanted
        return None if whole and status.got["lacking_copies"] == 0 else brief(status)

    def _find_leader(self) -> None:
        for node in self.nodes:
            node.revive()
        status = self.client.status(self.rng.choice(self.nodes).url)
        if status.ok:
            self.leader = next(
                (n for n in self.nodes if n.url == status.got["leader"]), self.leader
            )
            self.voters = [n for n in self.nodes if n.url in status.got["voters"]] or self.voters

    def _victims(self, count: int | None = None) -> list[Node]:
        """By default a minority. Half of the time the leader is among them."""
        count = count or self.rng.randint(1, 2 if len(self.nodes) >= 5 else 1)
        order = self.rng.sample(self.nodes, len(self.nodes))
        if self.rng.random() < 0.5:
            order.sort(key=lambda node: node is not self.leader)
        victims = order[:count]
        self.recorder.note("victims", nodes=[n.url for n in victims], leader=self.leader in victims)
        return victims

    def _linger(self, least_s: float = 0.5, most_s: float = 7) -> None:
        time.sleep(self.rng.uniform(least_s, most_s))

    def _question(self, nodes: list[Node], least_s: float, most_s: float) -> None:
        """Puts questions to nodes that can reach no majority of the voters, and notes when."""
        start_s = self.recorder.now_s()
        for _ in range(int(self.rng.uniform(least_s, most_s) / 0.25)):
            for node in nodes:
                self.load.question(node.url)
            time.sleep(0.25)
        self.recorder.note("stranded", start_s, nodes=[node.url for node in nodes])

    def _around(self, side: list[Node]) -> list[Direction]:
        outward = [(a.ip, b.ip) for a in side for b in self.nodes if b not in side]
        return outward + [(b, a) for a, b in outward]

    def _heal(self) -> None:
        self.network.heal(reset=self.rng.random() < 0.5)

    def _kill(self, nodes: list[Node]) -> None:
        # Stopping them all first makes the deaths simultaneous.
        for node in nodes:
            node.send(signal.SIGSTOP)
        for node in nodes:
            node.kill()

    def _start(self, nodes: list[Node], harmed: Sequence[Node] = (), disk: str = "own") -> None:
        for node in self.rng.sample(nodes, len(nodes)):
            node.start(disk if node in harmed else "own")
            self._linger(0, 0.4)

    def kill(self) -> None:
        victims = self._victims()
        self._kill(victims)
        self._linger(0)
        self._start(victims)

    def kill_all(self) -> None:
        self._kill(self.nodes)
        self._start(self.nodes)

    def kill_all_but_one(self) -> None:
        spared = self._victims(1)
        others = [node for node in self.nodes if node not in spared]
        self._kill(others)
        self._question(spared, 2, 5)
        self._start(others)

    def drain(self) -> None:
        """An orderly stop, which may be cut short."""
        self.settle()
        (node,) = self._victims(1)
        node.stop(self.rng.choice([signal.SIGTERM, signal.SIGINT]), self.rng.uniform(0, 8))
        node.start()

    def pause(self) -> None:
        victims = self._victims()
        for node in victims:
            node.send(signal.SIGSTOP)
        self._linger()
        for node in victims:
            node.send(signal.SIGCONT)

    def stutter(self) -> None:
        (node,) = self._victims(1)
        for _ in range(40):
            node.send(signal.SIGSTOP)
            time.sleep(0.09)
            node.send(signal.SIGCONT)
            time.sleep(0.01)

    def cut_minority(self) -> None:
        self.settle()
        side = self._victims()
        self.network.cut(self._around(side))
        self._question(side, 3, 9)
        self._heal()

    def cut_one_way(self) -> None:
        side, end = self._victims(), self.rng.randrange(2)
        ips = [node.ip for node in side]
        self.network.cut(d for d in self._around(side) if d[end] in ips)
        self._linger()
        self._heal()

    def cut_pair(self) -> None:
        a, b = self._victims(2)
        self.network.cut([(a.ip, b.ip), (b.ip, a.ip)])
        self._linger()
        self._heal()

    def cut_flapping(self) -> None:
        for _ in range(6):
            self.network.cut(self._around(self._victims()))
            self._linger(0.1, 1.5)
            self._heal()

    def fill_disk(self) -> None:
        (node,) = self._victims(1)
        node.kill()
        node.start(room="1MB")
        self._linger(3)
        node.kill()
        node.start()

    def fill_all_disks(self) -> None:
        self._kill(self.nodes)
        for node in self.nodes:
            node.start(room="1MB")
        self._linger(3)
        self.kill_all()

    def lasting_kill(self) -> None:
        """A lasting fault is healed only once work has gone on in spite of it."""
        self.settle()
        self._kill(victims := self._victims())
        self.load.await_progress()
        self._start(victims)

    def lasting_wipe(self) -> None:
        """They come back before, during or after the repair, which starts at about 10 s."""
        self.settle()
        self._kill(victims := self._victims())
        for node in victims:
            node.wipe()
        self.load.await_progress()
        self._linger(5, 14)
        self._start(victims, victims, "empty")

    def lasting_pause(self) -> None:
        self.settle()
        for node in (victims := self._victims()):
            node.send(signal.SIGSTOP)
        self.load.await_progress()
        for node in victims:
            node.send(signal.SIGCONT)

    def lasting_cut(self) -> None:
        self.settle()
        side, ends = self._victims(), self.rng.choice([[0], [1], [0, 1]])
        ips = [node.ip for node in side]
        self.network.cut(d for d in self._around(side) if any(d[end] in ips for end in ends))
        self.load.await_progress()
        self._heal()

    def lasting_cut_pair(self) -> None:
        self.settle()
        a, b = self._victims(2)
        self.network.cut([(a.ip, b.ip), (b.ip, a.ip)])
        self.load.await_progress()
        self._heal()

    def lasting_full_disk(self) -> None:
        self.settle()
        (node,) = self._victims(1)
        node.kill()
        node.start(room="1MB")
        self.load.await_progress()
        node.kill()
        node.start()

    def _harm(self, count: int, disk: str, harm: Callable[[Node], None], everyone: bool) -> None:
        self.settle()
        victims = self._victims(count)
        dead = self.nodes if everyone else victims
        self._kill(dead)
        for node in victims:
            harm(node)
        self._linger(0, 3)
        self._start(dead, victims, disk)

    def wipe(self) -> None:
        self._harm(1, "empty", Node.wipe, everyone=False)

    def wipe_two(self) -> None:
        self._harm(2, "empty", Node.wipe, everyone=self.rng.random() < 0.3)

    def wipe_and_kill_all(self) -> None:
        self._harm(1, "empty", Node.wipe, everyone=True)

    def swap_disk(self) -> None:
        """The node must refuse another cluster's disk, and join once it has an empty one."""

        def swap(node: Node) -> None:
            node.take_foreign_disk()
            node.start_in_vain(PATIENCE_S)
            node.wipe()

        self._harm(1, "empty", swap, everyone=False)

    def flip_bits(self) -> None:
        rng = random.Random(self.rng.random())
        self._harm(1, "damaged", lambda node: node.flip_bits(rng), everyone=False)

    def _roll_back(self, everyone: bool) -> None:
        self.settle()
        (node,) = self._victims(1)
        copy = node.snapshot()
        self._linger(1, 5)
        if self.rng.random() < 0.5:
            # So that the old disk has forgotten a vote as well.
            self.leader.kill()
            self.leader.start()
        self.settle()
        dead = self.nodes if everyone else [node]
        self._kill(dead)
        node.restore(copy)
        self._start(dead, [node], "old")

    def roll_back(self) -> None:
        self._roll_back(everyone=False)

    def roll_back_and_kill_all(self) -> None:
        self._roll_back(everyone=True)

    def roll_back_behind_cut(self) -> None:
        """Offers an old disk the deciding vote, beside voters that missed what it forgot."""
        self.settle()
        voters = self.rng.sample(self.voters, len(self.voters))
        node, *behind = voters[: len(voters) // 2 + 1]
        copy = node.snapshot()
        self.network.cut(self._around(behind))
        self._linger(4, 6)
        node.kill()
        node.restore(copy)
        self.network.cut(self._around(behind) + self._around([node]))
        # Bytes that were held back would teach them what they missed.
        self._kill(behind)
        self._start([node, *behind], [node], "old")
        self.network.cut(self._around([node, *behind]))
        self._linger(4, 6)
        self._heal()
