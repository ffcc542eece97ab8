"""A local cluster under load, with a handle on each thing that can fail."""

import contextlib
import itertools
import json
import resource
import shutil
import signal
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import stratus
from stratus.local.node import LocalNode

from .checker import summary, violations
from .clients import PATIENCE_S, Clients
from .history import History, Recorder
from .switch import Switch
from .workload import Workload


class Rig:
    """Seven machines by default: five voters, and two that can take a voter's place."""

    def __init__(self, folder: Path, workload: Workload, nodes: int = 7, **options: Any) -> None:
        self.folder = folder
        folder.mkdir(parents=True, exist_ok=True)
        with contextlib.ExitStack() as stack:
            self._switch = stack.enter_context(contextlib.closing(Switch()))
            options = {"threads": 2, "memory": "512MiB", "disk": "1GiB"} | options
            self.cluster = stack.enter_context(
                stratus.LocalCluster(
                    nodes, folder / "cluster", configure=self._wire, timeout_s=PATIENCE_S, **options
                )
            )
            self.recorder = Recorder(folder / "history.jsonl", workload)
            stack.callback(self.recorder.close)
            #: The nodes that are meant to be in the cluster.
            self.nodes = list(self.cluster.nodes)
            self.clients = Clients(self.recorder, [n.url for n in self.nodes], self.cluster.token)
            for node in self.nodes:
                self.clients.status(node.url)
            self.clients.start()
            stack.callback(self.clients.stop)
            self.close = stack.pop_all().close

    def _wire(self, node: LocalNode) -> None:
        node.ip, outer_ip = f"127.0.1.{node.index + 1}", f"127.0.2.{node.index + 1}"
        node.advertise = f"{outer_ip}:{node.port}"
        self._switch.forward(outer_ip, node.ip, node.port)
        # So that `fail_disk` makes writes fail, where by default it would kill the process.
        node.wrapper = ["sh", "-c", 'trap "" XFSZ; exec "$@"', "sh"]

    def verify(self) -> None:
        """Ends the load and checks the history."""
        self.clients.finish()
        history = History.load(self.folder / "history.jsonl")
        print(summary(history))
        found = violations(history)
        assert not found, f"{json.dumps(found, indent=2)}\nsee {self.folder}"
        for node in self.cluster.nodes:
            assert "panicked" not in node.log.read_text(errors="replace"), f"see {node.log}"

    def progress(self) -> None:
        call = self.clients.progress()
        assert call.ok, f"no progress: {call.message}\n{self.cluster.status()}"

    def settle(self) -> None:
        """Waits, as an operator would, until the cluster says that it can stand another loss."""
        self.progress()
        self.until(self._unrest)

    def _unrest(self) -> str | None:
        for node in self.nodes:
            assert node.running, f"{node} exited with {node.returncode}; see {node.log}"
            status = stratus.connect(node.url, self.cluster.token, discover=False).status()
            up = {entry["address"]: entry for entry in status["nodes"] if entry["status"] == "up"}
            voters = sum(entry["voter"] for entry in up.values())
            machines = len({node.machine for node in self.nodes})
            if (
                up.keys() != {node.address for node in self.nodes}
                or any(entry["status"] in ("late", "draining") for entry in status["nodes"])
                or voters != (5 if machines >= 5 else min(machines, 3))
                or (up[node.address]["voter"] and status["voting"] not in ("following", "leading"))
                or status["lacking_copies"]
            ):
                return f"{node} says {status}"
        return None

    def until(self, obstacle: Callable[[], object]) -> None:
        """Waits until there is no obstacle."""
        deadline_s = time.monotonic() + PATIENCE_S
        while True:
            try:
                if not (found := obstacle()):
                    return
            except stratus.UnavailableError as error:
                found = error
            assert time.monotonic() < deadline_s, f"still waiting: {found}"
            time.sleep(0.1)

    def having(self, role: str) -> list[LocalNode]:
        """The nodes that are a `voter`, or the `leader`."""
        found: list[LocalNode] = []

        def look() -> bool:
            entries = self.cluster.status()["nodes"]
            addresses = {e["address"] for e in entries if e[role] and e["status"] != "down"}
            found[:] = [node for node in self.nodes if node.address in addresses]
            return not found

        self.until(look)
        return found

    def others(self, nodes: Sequence[LocalNode]) -> list[LocalNode]:
        return [node for node in self.nodes if node not in nodes]

    def cut(self, directions: Iterable[tuple[LocalNode, LocalNode]]) -> None:
        """Nothing passes from each first node to its second. Every other link is healed."""
        self._switch.cut((sender.ip, receiver.ip) for sender, receiver in directions)

    def isolate(self, nodes: Sequence[LocalNode]) -> None:
        """These nodes reach each other and their clients, but no other node."""
        pairs = list(itertools.product(nodes, self.others(nodes)))
        self.cut(pairs + [(other, node) for node, other in pairs])

    def kill(self, nodes: Sequence[LocalNode]) -> None:
        """All are frozen first, so that none outlives another by even one message."""
        for node in nodes:
            node.signal(signal.SIGSTOP)
        for node in nodes:
            node.signal(signal.SIGKILL)
        for node in nodes:
            node.kill()

    def copy_disk(self, node: LocalNode, to: Path) -> None:
        """A snapshot, as of a running machine."""
        shutil.rmtree(to, ignore_errors=True)
        node.pause()
        try:
            # A rename that was under way may still complete, and take its draft with it.
            shutil.copytree(node.dir, to, ignore=shutil.ignore_patterns("*.new"))
        finally:
            node.resume()

    def swap_disk(self, node: LocalNode, disk: Path) -> None:
        node.wipe()
        shutil.copytree(disk, node.dir)

    def fail_disk(self, node: LocalNode, failing: bool = True) -> None:
        """Makes every write to any file fail, or work again, while the node runs."""
        assert node.pid
        most_bytes = 0 if failing else resource.RLIM_INFINITY
        resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (most_bytes, resource.RLIM_INFINITY))

    @contextlib.contextmanager
    def ambush(self, node: LocalNode) -> Iterator[None]:
        """Has questions waiting for a node that returns inside, before it can have caught up."""
        with ThreadPoolExecutor() as pool:
            asked = [pool.submit(self.clients.read, None, node.url)]
            asked.append(pool.submit(self.clients.status, node.url))
            time.sleep(0.1)
            yield
        for question in asked:
            question.result()

    @contextlib.contextmanager
    def minority(self, nodes: Sequence[LocalNode]) -> Iterator[None]:
        """Marks a span in which these nodes must promise nothing, and asks each of them to."""
        with self.recorder.call("minority", nodes=[node.url for node in nodes]) as span:
            yield
            for node in nodes:
                self.clients.observe(f"minority-{span.number}-{node.index}", node.url)
                self.clients.read(None, node.url)
