"""What must not grow with a cluster's age."""

import re
import statistics
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from stratus.local import LocalNode

from .forecast import Forecast

#: A time is the median of this many tries.
TRIES = 7


def costs(forecast: Forecast) -> dict[str, float]:
    """Restarts come last, since they would hide memory that has leaked."""
    forecast.await_repair()
    nodes = forecast.nodes
    return {
        "median_node_mb": statistics.median(memory_mb(node, "RssAnon") for node in nodes),
        "largest_node_mb": max(memory_mb(node, "RssAnon") for node in nodes),
        "iteration_ms": _median(lambda: forecast.run(200)) * 1000 / 200,
        "join_s": _median(lambda: _join(forecast)),
        "restart_s": _median(lambda: restart(forecast, nodes)),
    }


def memory_mb(node: LocalNode, key: str) -> float:
    """`RssAnon` leaves out the program's own pages, which every node shares."""
    status = Path(f"/proc/{node.pid}/status").read_text()
    return int(re.findall(rf"{key}:\s+(\d+)", status)[0]) * 1024 / 1e6


def restart(forecast: Forecast, nodes: Sequence[LocalNode]) -> float:
    """The time from a power cut until every node has joined, and an iteration is committed."""
    for node in nodes:
        node.kill()
    began = time.monotonic()
    for node in nodes:
        node.spawn(found=False)
    for node in nodes:
        node.wait()
    forecast.run(1)
    return time.monotonic() - began


def _join(forecast: Forecast) -> float:
    node = forecast.passing[0]
    node.wipe()
    began = time.monotonic()
    node.spawn(found=False)
    while node.health() != 200:
        time.sleep(0.002)
    taken = time.monotonic() - began
    node.stop(drain=True)
    return taken


def _median(timed: Callable[[], float]) -> float:
    return statistics.median(timed() for _ in range(TRIES))
