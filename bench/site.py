"""The nodes that this machine runs: the whole cluster, or one node of a larger cluster."""

import contextlib
import shutil
import signal
import subprocess
import time
import urllib.request
from argparse import Namespace
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass
from ipaddress import ip_address
from pathlib import Path

import psutil

import stratus
from bench.ranks import Ranks
from bench.scenarios import SCENARIOS
from stratus import binary
from stratus.client.trust import node_url
from stratus.folder import ClusterFolder, permit_founding
from stratus.local import LocalNode
from stratus.process_group import ProcessGroupGuard
from stratus.status import has_its_voters

_SEEDS = 7
_JOIN_TIMEOUT_S = 600


class HostNode:
    """This machine's node, with the part of `LocalNode`'s interface that the faults need."""

    def __init__(self, args: Namespace, ips: Sequence[str], group: int) -> None:
        ip, self.dir = ips[args.rank], args.dir / "node"
        self.url = _url(ip, args.port)
        seeds = [f"{seed}:{args.port}" for seed in ips[: min(_SEEDS, args.nodes)] if seed != ip]
        self._command = [
            *(binary.path(), "run", "--dir", self.dir, "--cluster", args.cluster),
            *("--listen", f"{ip}:{args.port}", "--http", f"{ip}:{args.port + 1}"),
            *("--machine", args.hosts[args.rank], "--join", ",".join(seeds)),
            *(("--memory", args.memory) if args.memory else ()),
            *(("--disk", args.disk) if args.disk else ()),
            *(("--rack", racks(args)[args.rank % args.nodes]) if args.racks else ()),
        ]
        self._log = args.logs / f"{args.rank}.log"
        self._folder, self._group = args.cluster, group

    @property
    def pid(self) -> int:
        return self._process.pid

    @property
    def running(self) -> bool:
        return self._process.poll() is None

    def start(self, *, found: bool = False) -> None:
        self.dir.mkdir(exist_ok=True)
        if found:
            permit_founding(self.dir)
        with self._log.open("ab") as log:
            self._process = subprocess.Popen(
                self._command, stdout=log, stderr=log, process_group=self._group
            )

    def wait(self) -> None:
        """Returns once the node has joined and caught up."""
        deadline = time.monotonic() + _JOIN_TIMEOUT_S
        while self.running and time.monotonic() < deadline:
            with contextlib.suppress(stratus.UnavailableError):
                if _connect(self.url, self._folder, timeout_s=2, discover=False).url:
                    return
        raise stratus.LaunchError(f"The node did not join. See {self._log}.")

    def pause(self) -> None:
        self._process.send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        self._process.send_signal(signal.SIGCONT)

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()

    def wipe(self) -> None:
        self.kill()
        shutil.rmtree(self.dir)


@dataclass(frozen=True)
class Site:
    cluster: stratus.Cluster
    #: This machine's nodes, keyed by their index in `addresses`.
    nodes: dict[int, LocalNode | HostNode]
    addresses: list[str]
    #: The label of each node's rack, if there are racks.
    racks: list[str]

    def usage(self, without: Collection[int] = ()) -> list[dict]:
        """The CPU time, memory, disk and network that each running local node has used so far."""
        found = []
        for index, node in self.nodes.items():
            with contextlib.suppress(psutil.NoSuchProcess, FileNotFoundError):
                if node.running and index not in without:
                    found.append({"node": index, **_usage(node.pid, node.dir)})
        return [usage | {"wire_bytes": self._wire_bytes(usage["node"])} for usage in found]

    def _wire_bytes(self, index: int) -> int:
        """The bytes that a node's connections have carried. Only that node can report them."""
        options = self.cluster.storage_options
        secure = urllib.request.HTTPSHandler(context=options.get("ssl"))
        web = urllib.request.build_opener(secure, urllib.request.ProxyHandler({}))
        web.addheaders = list(options["headers"].items())
        with web.open(f"{self.nodes[index].url}/metrics") as answer:
            lines = answer.read().decode().splitlines()
        return sum(int(line.split()[-1]) for line in lines if line.startswith("stratus_wire_bytes"))


def racks(args: Namespace) -> list[str]:
    """The rack of each node."""
    nodes = range(args.nodes if args.racks else 0)
    return [f"rack-{node * args.racks // args.nodes}" for node in nodes]


@contextlib.contextmanager
def on_one_box(args: Namespace) -> Iterator[Site]:
    def place(node: LocalNode) -> None:
        # A firewall tells nodes apart by their addresses.
        if SCENARIOS[args.scenario].rack_fault == "cut":
            node.ip = str(ip_address("127.1.0.1") + node.index)

    with stratus.LocalCluster(
        args.nodes,
        args.dir / "cluster",
        racks=racks(args) or None,
        configure=place,
        memory=args.memory,
        disk=args.disk,
        timeout_s=args.timeout_s,
    ) as local:
        try:
            yield Site(
                local, dict(enumerate(local.nodes)), [n.address for n in local.nodes], racks(args)
            )
        finally:
            shutil.copytree(local.dir / "logs", args.logs, dirs_exist_ok=True)


@contextlib.contextmanager
def on_this_host(args: Namespace, ranks: Ranks, ips: Sequence[str]) -> Iterator[Site]:
    with contextlib.ExitStack() as stack:
        guard = ProcessGroupGuard()
        stack.callback(guard.end)
        node = HostNode(args, ips, guard.group)
        nodes = {ranks.rank: node} if ranks.rank < args.nodes else {}
        for turn in (ranks.leads, not ranks.leads):
            if turn and nodes:
                node.start(found=ranks.leads)
                stack.callback(node.kill)
                node.wait()
            ranks.barrier()
        url = _url(ips[ranks.rank % args.nodes], args.port)
        cluster = stack.enter_context(_connect(url, args.cluster, timeout_s=args.timeout_s))
        while ranks.leads and not has_its_voters(cluster.status()):
            time.sleep(0.1)
        ranks.barrier()
        yield Site(cluster, nodes, [f"{ip}:{args.port}" for ip in ips[: args.nodes]], racks(args))
        ranks.barrier()


def _url(ip: str, port: int) -> str:
    return node_url(f"http://{ip}:{port + 1}")


def _connect(url: str, path: Path, **options) -> stratus.Cluster:
    folder = ClusterFolder(path)
    return stratus.connect(url, folder.token(), ca=folder.ca, **options)


def _usage(pid: int, folder: Path) -> dict:
    process = psutil.Process(pid)
    times = process.cpu_times()
    status = Path(f"/proc/{pid}/status").read_text().split()
    return {
        "cpu_s": times.user + times.system,
        "threads_s": _thread_times(process),
        "memory_bytes": process.memory_info().rss,
        "peak_memory_bytes": 1024 * int(status[status.index("VmHWM:") + 1]),
        "disk_bytes": sum(_allocated_bytes(file) for file in folder.rglob("*")),
    }


def _thread_times(process: psutil.Process) -> dict[str, float]:
    """The processor time of each thread that takes no steps, by its id."""
    times = {}
    for thread in process.threads():
        with contextlib.suppress(OSError):
            if Path(f"/proc/{process.pid}/task/{thread.id}/comm").read_text() != "step\n":
                times[str(thread.id)] = thread.user_time + thread.system_time
    return times


def _allocated_bytes(file: Path) -> int:
    try:
        return 512 * file.stat().st_blocks
    except FileNotFoundError:
        return 0
