"""Runs the benchmark's ranks on one box, each with its own cores and a link of a given speed.

A rank lives in a network namespace, and a bridge in another joins them. This needs root.
"""

import contextlib
import ctypes
import os
import subprocess
import sys
from argparse import Namespace
from collections.abc import Iterator
from ipaddress import ip_network

import numpy as np
import psutil

from stratus.folder import ClusterFolder

_CLONE_NEWNET = 0x40000000
# Reserved for benchmarks by RFC 2544.
_NETWORK = ip_network("198.18.0.0/16")
# A link may send this long at once, and queues this long before it drops a packet.
_BURST_S = 0.004
_QUEUE_MS = 20


def run(args: Namespace) -> int:
    """Repeats this command line once for each node, and returns rank 0's exit status."""
    ips = [str(_NETWORK[rank + 1]) for rank in range(args.nodes)]
    ClusterFolder(args.dir / "cluster").init()
    memory = args.memory or f"{psutil.virtual_memory().available // 2 // args.nodes >> 20}M"
    command = [sys.executable, "-m", "bench", *sys.argv[1:], "--hosts", ",".join(ips)]
    command += ["--cluster", args.dir / "cluster", "--dir", args.dir, "--memory", memory]
    with contextlib.ExitStack() as stack:
        switch = stack.enter_context(namespace("switch"))
        call(f"ip -n {switch} link add name switch up type bridge")
        ranks = []
        for rank, cores in enumerate(_divided_cores(args.nodes)):
            host = stack.enter_context(namespace(str(rank)))
            connect(host, ips[rank], switch, f"port{rank}", args.link_mb_s * 1e6)
            confined = ["ip", "netns", "exec", host, "taskset", "-c", cores]
            process = subprocess.Popen([*confined, *command, "--rank", str(rank)])
            ranks.append(stack.enter_context(process))
            stack.callback(process.terminate)
        return ranks[0].wait()


def isolate() -> None:
    """Gives this process a network of its own, so that its firewall's rules affect no other."""
    if ctypes.CDLL(None, use_errno=True).unshare(_CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "cannot make a network namespace")
    call("ip link set lo up")


def _divided_cores(parts: int) -> list[str]:
    cores = sorted(os.sched_getaffinity(0))
    shared = np.resize(cores, max(parts, len(cores)))
    return [",".join(map(str, part)) for part in np.array_split(shared, parts)]


@contextlib.contextmanager
def namespace(label: str) -> Iterator[str]:
    """Makes a network namespace, and gives its name."""
    name = f"stratus-bench-{os.getpid()}-{label}"
    call(f"ip netns add {name}")
    try:
        yield name
    finally:
        call(f"ip netns delete {name}")


def connect(host: str, ip: str, switch: str, port: str, bytes_per_s: float) -> None:
    """Joins the namespace `host` to the bridge in `switch`, with a cap in each direction."""
    call(f"ip -n {switch} link add {port} up master switch type veth peer eth0 netns {host}")
    call(f"ip -n {host} address add {ip}/{_NETWORK.prefixlen} dev eth0")
    for device in ("lo", "eth0"):
        call(f"ip -n {host} link set {device} up")
    cap = f"tbf rate {bytes_per_s:.0f}bps burst {bytes_per_s * _BURST_S:.0f} latency {_QUEUE_MS}ms"
    for namespace, device in ((host, "eth0"), (switch, port)):
        call(f"tc -n {namespace} qdisc add dev {device} root handle 1: {cap}")


def call(command: str) -> None:
    """Runs a command whose arguments have no spaces."""
    subprocess.run(command.split(), check=True)
