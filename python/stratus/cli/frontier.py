"""The newest entry of the log that some node knows to be committed, as the nodes report it."""

from collections.abc import Iterable
from typing import Any, NamedTuple


class Frontier(NamedTuple):
    """A committed entry. Later entries compare greater."""

    term: int
    entry: int
    #: The index of the ledger that has applied it.
    version: int

    def __str__(self) -> str:
        return f"entry {self.entry} of term {self.term}"


def highest_frontier(nodes: Iterable[dict[str, Any]]) -> Frontier | None:
    """The highest in the answers of some nodes of one cluster."""
    known = (node["frontier"] for node in nodes if node["frontier"])
    return max((Frontier(it["term"], it["index"], it["version"]) for it in known), default=None)


def missing_frontier(nodes: list[dict[str, Any]]) -> Frontier | None:
    """The highest frontier, if none of these nodes has a log that reaches it."""
    frontier = highest_frontier(nodes)
    longest = max((tuple(node["last_entry"]) for node in nodes if node["last_entry"]), default=())
    return frontier if frontier and frontier[:2] > longest else None
