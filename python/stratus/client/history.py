"""A simulation's commits, and the batches that took part in them."""

from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cache
from typing import TYPE_CHECKING, Any, Self

if TYPE_CHECKING:
    import pandas as pd

#: Unless a first iteration is given, a history has this many of the newest commits.
DEFAULT_COMMITS = 10_000
#: The two lists that the history route returns, and the key by which each is ordered.
_LISTS = {"commits": "iteration", "batches": "sequence"}


def listed(
    get: Callable[[str], dict[str, Any]], what: str, start: int, stop: int | None
) -> Iterator[dict[str, Any]]:
    """Commits by iteration, or batches by sequence, fetched a page at a time by `get(query)`."""
    key, (other,) = _LISTS[what], _LISTS.keys() - {what}
    position: int | None = start
    while position is not None and (stop is None or position < stop):
        limit = "" if stop is None else f"&{what}={stop - position}"
        page = get(f"from_{key}={position}&{other}=0{limit}")
        yield from (item for item in page[what] if stop is None or item[key] < stop)
        position = page[f"next_{key}"]


@dataclass(frozen=True)
class Ack:
    """The acknowledgment that a batch is durable."""

    id: str
    #: The batch's position among the simulation's batches. Give them to `reference` in this order.
    sequence: int
    #: The first iteration that the batch takes part in. It stays for the model's lifetime.
    first_iteration: int
    rows: int

    @classmethod
    def from_json(cls, answer: dict[str, Any]) -> Self:
        return cls(answer["id"], answer["sequence"], answer["first_iteration"], answer["rows"])


@dataclass(frozen=True)
class Commit:
    """One committed iteration."""

    iteration: int
    #: A hash of the state, which is the same on any number of nodes.
    digest: str
    #: The exact sums that the model declares, over this iteration's observations.
    statistics: dict[str, float]
    #: The ids of the batches that took part.
    inputs: tuple[str, ...]
    tags: tuple[str, ...]


@dataclass(frozen=True, repr=False)
class History:
    """Some of a simulation's commits, and their batches, oldest first."""

    commits: list[Commit]
    batches: list[Ack]

    @classmethod
    def of(
        cls,
        listed: list[dict[str, Any]],
        batches: list[Ack],
        lifetime: int | None,
        tags: dict[str, int],
    ) -> Self:
        in_order = sorted(batches, key=lambda ack: ack.first_iteration)
        firsts = [ack.first_iteration for ack in in_order]

        # Commits with the same batches share one tuple, to save memory.
        @cache
        def ids(start: int, stop: int) -> tuple[str, ...]:
            return tuple(ack.id for ack in sorted(in_order[start:stop], key=lambda a: a.sequence))

        def inputs(iteration: int) -> tuple[str, ...]:
            oldest = 0 if lifetime is None else iteration - lifetime + 1
            return ids(bisect_left(firsts, oldest), bisect_right(firsts, iteration))

        commits = [
            Commit(
                commit["iteration"],
                commit["digest"],
                commit["statistics"],
                inputs(commit["iteration"]),
                tuple(tag for tag, at in tags.items() if at == commit["iteration"]),
            )
            for commit in listed
        ]
        return cls(commits, batches)

    def to_pandas(self) -> "pd.DataFrame":
        """One row for each commit, with a column for each statistic."""
        import pandas as pd

        rows = [
            {
                "digest": commit.digest,
                "batches": len(commit.inputs),
                "tags": " ".join(commit.tags),
                **commit.statistics,
            }
            for commit in self.commits
        ]
        return pd.DataFrame(rows, pd.Index([c.iteration for c in self.commits], name="iteration"))

    def __repr__(self) -> str:
        summary = f"<History: {len(self.commits)} commits, {len(self.batches)} batches>"
        return f"{summary}\n{self.to_pandas().to_string(max_rows=12)}"

    def _repr_html_(self) -> str:
        return self.to_pandas().to_html(max_rows=12)
