"""Fault injection: rank 0 chooses the faults, and each machine applies them to its own nodes."""

import os
import subprocess
import sys
import threading
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np

from bench import job, throttle
from bench.counters import NodeCounters
from bench.ranks import Ranks
from bench.scenarios import (
    FAULT_ITERATION,
    LONG_PAUSE_S,
    LOST_BLOCK_ITERATION,
    MEND_ITERATION,
    Loss,
    Scenario,
)
from bench.site import Site
from stratus import Simulation


class Fault(NamedTuple):
    nodes: list[int]
    #: How long the nodes are paused. If `None`, they suffer `loss`.
    pause_s: float | None = None
    #: `None` ends a loss of power or a cut.
    loss: Loss | None = "wipe"


def schedule(
    scenario: Scenario,
    sim: Simulation,
    before: int,
    counters: NodeCounters,
    calm_iteration_s: float,
    rack: str,
) -> Iterator[Fault]:
    """Yields each fault when it is due, for the cycle that follows iteration `before`."""
    if scenario.fault == "pause-each":
        order = np.random.default_rng(before).permutation(counters.nodes)
        for done in range(job.ITERATIONS):
            sim.wait(before + done)
            yield Fault([int(order[done % len(order)])], 2 * calm_iteration_s)
    elif scenario.fault == "kill-holders":
        sim.wait(before + LOST_BLOCK_ITERATION - 5)
        holders = counters.holders_of_costliest_block(sim.name)
        sim.wait(before + LOST_BLOCK_ITERATION)
        yield Fault(holders)
    elif scenario.rack_fault in ("power", "cut") and before // job.ITERATIONS % 2 == 0:
        sim.wait(before + MEND_ITERATION)
        yield Fault([], loss=None)
    elif scenario.rack_fault is not None:
        sim.wait(before + FAULT_ITERATION - 5)
        counters.refresh()
        sim.wait(before + FAULT_ITERATION)
        yield Fault(counters.rack(rack), loss=scenario.rack_fault)
    elif scenario.fault is not None:
        # Fetch the status early: in a large cluster that takes a few iterations.
        sim.wait(before + FAULT_ITERATION - 5)
        counters.refresh()
        sim.wait(before + FAULT_ITERATION)
        node = counters.leader if scenario.fault.endswith("-leader") else counters.busiest()
        yield Fault([node], LONG_PAUSE_S if scenario.fault.startswith("pause-") else None)


class FaultInjector:
    """Pauses, throttles and wipes this machine's nodes, and restores them."""

    def __init__(self, site: Site, ranks: Ranks) -> None:
        self._nodes, self._ranks = site.nodes, ranks
        self._pauses: dict[int, threading.Timer] = {}
        self._throttle: subprocess.Popen | None = None
        self._wiped: set[int] = set()
        self.unpowered: list[int] = []
        self._ips = [address.rpartition(":")[0] for address in site.addresses]
        #: The name of the firewall's table, while a rack is cut off.
        self._firewall: str | None = None

    def inflict(self, faults: Iterable[Fault]) -> list[Fault]:
        """Injects rank 0's `faults`. Every rank must call this at the same time."""
        source, done = iter(faults if self._ranks.leads else ()), []
        while announced := self._ranks.broadcast(next(source, None)):
            done.append(fault := Fault(*announced))
            if fault.loss is None:
                self._mend()
            elif fault.loss == "cut":
                self._cut(fault.nodes)
            else:
                self._stop(fault)
        return done

    def slow(self, node: int) -> None:
        """Keeps a node at a tenth of its speed until it dies, or until `close`."""
        if node in self._nodes and (self._throttle is None or self._throttle.poll() is not None):
            command = [sys.executable, "-I", throttle.__file__, str(self._nodes[node].pid)]
            self._throttle = subprocess.Popen(command, stdin=subprocess.PIPE)

    def resume(self) -> None:
        for node, timer in self._pauses.items():
            timer.cancel()
            self._nodes[node].resume()
        self._pauses.clear()

    def revive(self) -> set[int]:
        """Restarts the wiped nodes with empty disks, and returns their numbers."""
        wiped, self._wiped = self._wiped, set()
        for node in wiped & self._nodes.keys():
            self._nodes[node].start()
            self._nodes[node].wait()
        return wiped

    def close(self) -> None:
        self.resume()
        self._mend()
        if self._throttle is not None:
            self._throttle.communicate()

    def _stop(self, fault: Fault) -> None:
        ours = [node for node in fault.nodes if node in self._nodes]
        # Pause all the nodes first, so that they fail together although wiping takes time.
        for node in ours:
            self._nodes[node].pause()
        if fault.loss == "power":
            # A machine without power closes no connection, so these are killed only on its return.
            self.unpowered += ours
            return
        if fault.pause_s is None:
            self._wiped.update(fault.nodes)
            for node in ours:
                self._nodes[node].kill()
        for node in ours:
            self._finish(node, fault.pause_s)

    def _cut(self, nodes: list[int]) -> None:
        inside = {self._ips[node] for node in nodes}
        sides = ",".join(inside), ",".join(set(self._ips) - inside)
        rules = "".join(f"ip saddr {{{a}}} ip daddr {{{b}}} drop;" for a, b in (sides, sides[::-1]))
        table = f"stratus_bench_{os.getpid()}"
        chain = f"chain cut {{ type filter hook input priority 0; {rules} }}"
        subprocess.run(["nft", f"table ip {table} {{ {chain}; }}"], check=True)
        self._firewall = table

    def _mend(self) -> None:
        if self._firewall is not None:
            subprocess.run(["nft", "delete", "table", "ip", self._firewall], check=True)
        for node in self.unpowered:
            self._nodes[node].kill()
            self._nodes[node].start()
        self._firewall, self.unpowered = None, []

    def _finish(self, index: int, pause_s: float | None) -> None:
        node = self._nodes[index]
        if pause_s is None:
            node.wipe()
            return
        if earlier := self._pauses.get(index):
            earlier.cancel()
        self._pauses[index] = threading.Timer(pause_s, node.resume)
        self._pauses[index].start()
