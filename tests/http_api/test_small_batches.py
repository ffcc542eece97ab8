"""Decoder processes are reused only within one simulation, and exit soon after use."""

import time
from pathlib import Path

from cluster.cases import eventually
from http_api.client import arrow, table


def children(pid: int) -> set[str]:
    lists = (task / "children" for task in Path(f"/proc/{pid}/task").iterdir())
    return {child for path in lists for child in _read(path).split()}


def _read(path: Path) -> str:
    try:
        return path.read_text()
    except OSError:
        return ""


def test_small_batches_share_a_decoder_only_within_their_simulation(cluster, admin):
    pid, ours, theirs = cluster.nodes[0].pid, admin.simulation("ours"), admin.simulation("theirs")

    def after_a_batch(sim: str) -> set[str]:
        admin.ok("POST", f"{sim}/batches/{time.monotonic_ns()}", arrow(table()))
        return children(pid)

    # A decoder lives for only a moment, and a round tells nothing unless the first outlives it.
    for _ in range(30):
        eventually(lambda: not children(pid))
        first, again, other = after_a_batch(ours), after_a_batch(ours), after_a_batch(theirs)
        if first and first <= other:
            break
    assert len(first) == 1
    assert again == first
    assert len(other - first) == 1
