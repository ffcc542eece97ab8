"""Measures the costs that must not grow with a cluster's age."""

import re
import statistics
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from http_api.client import Client
from stratus.local import LocalNode

from .workload import Forecast

#: A time is the median of this many tries.
TRIES = 11
ITERATIONS = 100


def memory_mb(nodes: Sequence[LocalNode]) -> list[float]:
    """Each node's private memory (`RssAnon`), which excludes the shared program pages."""
    statuses = [Path(f"/proc/{node.pid}/status").read_text() for node in nodes]
    return [int(re.findall(r"RssAnon:\s+(\d+)", status)[0]) * 1024 / 1e6 for status in statuses]


def mean_memory(samples: Sequence[Sequence[float]]) -> dict[str, float]:
    """The mean of several samples, since a voter's log grows and shrinks with snapshots."""
    return {
        "median_node_mb": statistics.mean(map(statistics.median, samples)),
        "largest_node_mb": statistics.mean(map(max, samples)),
    }


def times(forecasts: Sequence[Forecast]) -> list[dict[str, float]]:
    """Times the same operations on each forecast.

    The forecasts take turns, so that other load on the machine slows them equally. Restarts come
    last, since they would hide what has built up in a process.
    """
    results: list[dict[str, float]] = [{} for _ in forecasts]
    for name, timed in [("iteration_s", _iteration), ("join_s", _join), ("restart_s", _restart)]:
        tries = [[timed(forecast) for forecast in forecasts] for _ in range(TRIES)]
        for result, own in zip(results, zip(*tries, strict=True), strict=True):
            result[name] = statistics.median(own)
    return results


def bytes_read_before_joining(forecast: Forecast) -> int:
    """The most bytes that any node reads at startup, as the operating system counts them.

    Each node is started alone, so that it cannot join. The voter's log is set aside: its size is
    bounded, but it rises and falls with each snapshot.
    """
    for node in forecast.nodes:
        node.kill()
    read_bytes = []
    for node in forecast.nodes:
        log = node.dir / "raft.redb"
        aside = log.rename(log.with_suffix(".aside"))
        node.spawn(found=False)
        while node.health() != 503:
            assert node.running, node.log
            time.sleep(0.01)
        counts = Path(f"/proc/{node.pid}/io").read_text()
        read_bytes.append(int(re.findall(r"rchar: (\d+)", counts)[0]))
        node.kill()
        aside.replace(log)
    _start(forecast.nodes)
    return max(read_bytes)


def _iteration(forecast: Forecast) -> float:
    return forecast.run(ITERATIONS) / ITERATIONS


def _join(forecast: Forecast) -> float:
    node = forecast.passing[0]
    node.wipe()
    taken = _start([node])
    node.stop(drain=True)
    return taken


def _restart(forecast: Forecast) -> float:
    """The time from a power cut until every node has joined, and an iteration is committed.

    The nodes then verify their tables, which grow with every batch. That must end before the next
    restart is timed, or it would slow the other cluster.
    """
    for node in forecast.nodes:
        node.kill()
    taken = _start(forecast.nodes, _has_joined) + forecast.run(1)
    _await(forecast.nodes, _is_healthy)
    return taken


def _is_healthy(node: LocalNode) -> bool:
    return node.health() == 200


def _has_joined(node: LocalNode) -> bool:
    """Whether the node votes and works. It may still be verifying its tables."""
    try:
        answer = Client(node.url, None).send("GET", "/v1/health")
    except OSError:
        return False
    return answer.status == 200 or b"still verifying" in answer.body


def _start(nodes: Sequence[LocalNode], is_done: Callable[[LocalNode], bool] = _is_healthy) -> float:
    began = time.monotonic()
    for node in nodes:
        node.spawn(found=False)
    _await(nodes, is_done)
    return time.monotonic() - began


def _await(nodes: Sequence[LocalNode], is_done: Callable[[LocalNode], bool]) -> None:
    for node in nodes:
        while not is_done(node):
            assert node.running, node.log
            time.sleep(0.002)
