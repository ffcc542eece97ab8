"""Faults that aim at the voters: hangs, unfinished drains, long absences and declarations."""

import json
import signal
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

from .membership_faults import MembershipFaults
from .nodes import Node
from .workflows import PROGRESS_TIMEOUT_S

# docs/http.md: the cluster remembers the last 1,024 callers.
CALLERS = 1100
# docs/consensus.md: a silent voter has given up its vote by then.
DEMOTION_S = 10
ANOTHER_CLUSTER = "0123456789abcdef"


class VoterFaults(MembershipFaults):
    def block_leaders_log(self) -> None:
        self.settle()
        with self.leader.blocked_log():
            self._linger(3, 8)
            self.load.await_progress()

    def hang_main_thread(self) -> None:
        """The node's other threads go on, so a leader still sends heartbeats."""
        self.settle()
        (node,) = self._victims(1)
        with node.hung_main_thread():
            self._linger(2, 12)
            self.load.await_progress()

    def drain_founder_early(self) -> None:
        """Drains the founder once two other machines have joined, and perhaps before they vote."""
        founder, joined = self.nodes[0], set[str]()
        for node in self.nodes:
            if len(joined - {founder.machine}) < 2:
                self._await_health(node)
                joined.add(node.machine)
        self._linger(0, self.rng.choice([0, 0.3, 2]))
        self._drain_and_discard([founder])
        founder.start("empty")

    def unfinished_drain(self) -> None:
        """Kills a voter in its drain. Its machine still counts, so as many disks may be lost."""
        self.settle()
        id = self._id(node := self.rng.choice(self.voters))
        node.stop(signal.SIGTERM, self.rng.choice([0.01, 0.05, 0.2, 0.5]) * self.rng.random())
        self._linger(12, 14)
        lost = []
        if id in self.load.insist(self.client.members).got["ids"]:
            self.settle(away=[node])
            self._destroy(lost := self.voters[: self.disks_to_spare])
        self._start([node, *lost], lost, "empty")
        self._declare_if_promised(lost)

    def drain_beside_two_down(self) -> None:
        """A vote may pass to a machine that is off. Its disk is then lost, or the rest restart."""
        self.settle()
        leaver, *down = self._victims(3)
        self._kill(down)
        self._linger(0, 14)
        self._drain_and_discard(emptied := [leaver])
        if self.rng.random() < 0.5:
            self._destroy(down)
            emptied += down
        else:
            self._kill(rest := [node for node in self.nodes if node.running])
            self._start(rest)
        self.load.await_progress()
        self._start([leaver, *down], emptied, "empty")

    def terminate_all(self) -> None:
        """Every node gets SIGTERM, and SIGKILL soon after, as when a machine room shuts down."""
        self.settle()
        for node in self.rng.sample(self.nodes, len(self.nodes)):
            node.send(signal.SIGTERM)
            self._linger(0, 0.4)
        self._linger(0, 3)
        for node in self.nodes:
            node.stop(signal.SIGCONT, grace_s=0)
        self._start(self.nodes)

    def restart_in_turn(self) -> None:
        """Follows docs/operations.md, while the Python client is called at each restart."""
        self.settle()
        with ThreadPoolExecutor(len(self.nodes)) as pool:
            calls = []
            for node in self.rng.sample(self.nodes, len(self.nodes)):
                calls.append(pool.submit(self.load.await_progress))
                node.stop(signal.SIGINT, PROGRESS_TIMEOUT_S)
                node.start()
                self._await_health(node)
        for call in calls:
            call.result()

    def _await_health(self, node: Node) -> None:
        self.load.insist(lambda _: self.client.health(node.url))

    def lasting_repair(self) -> None:
        """Machines stay down until all is repaired. Then as many others lose their disks."""
        self.settle()
        self._kill(away := self._whole_machines(self._victims(self.disks_to_spare)))
        self.settle(away)
        self.load.await_progress()
        self._start(away)
        self.settle()
        others = [node for node in self.nodes if node not in away]
        self._destroy(lost := self._whole_machines(self.rng.sample(others, self.disks_to_spare)))
        self._start(lost, lost, "empty")

    def wipe_in_a_chain(self) -> None:
        """The next disks are destroyed as soon as the last loss counts as repaired."""
        for _ in range(3):
            self.settle()
            self._destroy(lost := self._whole_machines(self._victims(self.disks_to_spare)))
            self._start(lost, lost, "empty")

    def sleep_through_new_disks(self) -> None:
        """While some voters are down, every other disk is replaced. Then only those voters run."""
        self.settle()
        asleep: list[Node] = []
        while len(asleep) < max(len(self.nodes) - 4, 1):
            asleep.append(self.rng.choice(self.voters))
            asleep[-1].kill()
            self.settle(asleep)
        for node in (awake := [node for node in self.nodes if node not in asleep]):
            self._destroy([node])
            node.start("empty")
            self.settle(asleep)
        self._kill(awake)
        self._start(asleep)
        self.question(asleep, 5, 8)
        self._start(awake)

    def two_of_four_left(self) -> None:
        """A batch cannot get its third copy, although two of the three voters that are left run."""
        self.settle()
        first, second = dead = self.rng.sample(self.nodes, 2)
        first.kill()
        self._linger(DEMOTION_S, DEMOTION_S)
        self.settle(away=[first])
        second.kill()
        self.question([node for node in self.nodes if node not in dead], 12, 15, "short")
        self._start(dead)

    def remove_then_return(self) -> None:
        self.settle()
        (node,) = self._victims(1)
        id = self._id(node)
        node.kill()
        self._remove(node, id)
        self._linger(0, 3)
        node.start()

    def many_callers(self) -> None:
        """Makes the cluster forget every caller."""

        def call(number: int) -> None:
            index = 0
            for sequence in (1, 2):
                client = replace(self.client, call_id=f"{prefix}-{number} {sequence} {index}")
                node = client.urls[number % len(client.urls)]
                event = client.call("new_caller", node, "POST $/run", {"until": 0}, lambda _: {})
                if event.status != 412:
                    return
                index = json.loads(event.got["error"])["error"]["index"]

        prefix = f"{self.rng.getrandbits(64):x}"
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(call, range(CALLERS)))

    def declare_lost(self) -> None:
        """A pair loses a disk. Its declaration is later sent again, to an old disk, in vain."""
        self.settle()
        gone, survivor = self.rng.sample(self.nodes, 2)
        self._destroy([gone])
        self.question([survivor], 2, 4)
        copy = survivor.snapshot()
        survivor.kill()
        survivor.start()
        declaration = self._declaration(survivor, [gone])
        foreign = [ANOTHER_CLUSTER + name[16:] for name in declaration["voters"]]
        self._declare(survivor, declaration | {"voters": foreign}, valid=False)
        self._declare(survivor, declaration, valid=True)
        self._linger(0, 3)
        gone.start("empty")
        self.load.await_progress()
        self.settle()
        self.network.cut(self._around([survivor]))
        survivor.kill()
        survivor.restore(copy)
        survivor.start("old")
        self._declare(survivor, declaration, valid=False)
        self.question([survivor], 6, 8)
        self._heal()
