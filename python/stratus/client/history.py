"""A simulation's commits, and the batches that took part in them."""

import math
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any, Self

from stratus.client.iterations import whole

if TYPE_CHECKING:
    import pandas as pd

#: Unless a first iteration is given, a history has this many of the newest commits.
DEFAULT_COMMITS = 10_000
#: The two lists that the history route returns, and the key by which each is ordered.
_LISTS = {"commits": "iteration", "batches": "sequence"}


def listed(
    get: Callable[[str], dict[str, Any]], what: str, start: int, stop: int | None
) -> Iterator[dict[str, Any]]:
    """Commits by iteration, or batches by sequence, fetched a page at a time by `get(route)`."""
    key, (other,) = _LISTS[what], _LISTS.keys() - {what}
    position: int | None = whole(start)
    stop = None if stop is None else whole(stop)
    while position is not None and (stop is None or position < stop):
        limit = "" if stop is None else f"&{what}={stop - position}"
        page = get(f"/history?from_{key}={position}&{other}=0{limit}")
        yield from (item for item in page[what] if stop is None or item[key] < stop)
        position = page[f"next_{key}"]


@dataclass(frozen=True)
class Ack:
    """The acknowledgment that a batch or an assignment is durable."""

    id: str
    #: The batch's position among the simulation's batches. Give them to `reference` in this order.
    sequence: int
    #: The first iteration that the batch takes part in. Unless it was booked, it moves up if the
    #: run is cancelled or fails before it. `sim.batch(id)` then gives the new one.
    first_iteration: int
    #: The number of observations that were kept.
    rows: int
    #: How many iterations the batch takes part in, or `None` for the model's lifetime.
    lifetime: int | None = None
    is_assignment: bool = False
    #: How many rows were dropped for each reason: "null", "not_finite", "out_of_range", "off_grid"
    #: or "imprecise". A history has only their sum, under "any".
    dropped: dict[str, int] = field(default_factory=dict, compare=False)
    #: How far its triggers emit along each axis, or `None` for the model's reach.
    reach: tuple[int, ...] | None = None
    #: Whether it was left out after it had made the model fail. Its `lifetime` may then be 0.
    is_set_aside: bool = False
    #: The one member that an assignment replaces, or `None` if it replaces all.
    member: int | None = None

    def end(self, model_lifetime: int | None) -> float:
        """The iteration after the last that it takes part in."""
        own = self.lifetime
        return self.first_iteration + ((model_lifetime or math.inf) if own is None else own)

    @property
    def sent_rows(self) -> int:
        """The number of the table's rows, whether they were kept or dropped."""
        return self.rows + sum(self.dropped.values())

    @classmethod
    def from_json(cls, answer: dict[str, Any]) -> Self:
        dropped: Counter[str] = Counter()
        for reason in answer.get("reasons", [{"reason": "any", "rows": answer.get("dropped", 0)}]):
            dropped[reason["reason"]] += reason["rows"]
        known = {key: answer[key] for key in cls.__annotations__ if key in answer}
        known["dropped"] = dict(+dropped)
        known["reach"] = tuple(answer["reach"]) if "reach" in answer else None
        return cls(**known)


@dataclass(frozen=True)
class Commit:
    """One committed iteration."""

    iteration: int
    #: A hash of the state, which is the same on any number of nodes.
    digest: str
    #: The exact sums that the model declares, over this iteration's observations.
    statistics: dict[str, float]
    #: The ids of the batches and assignments that took part.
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
        waiting = sorted(batches, key=lambda ack: -ack.first_iteration)
        live: list[Ack] = []
        ids: tuple[str, ...] = ()

        def end(ack: Ack) -> float:
            return ack.end(lifetime)

        # Commits with the same batches share one tuple, to save memory and time.
        commits, next_end = [], math.inf
        for commit in listed:
            iteration, count = commit["iteration"], len(live)
            while waiting and waiting[-1].first_iteration <= iteration:
                live.append(waiting.pop())
            if len(live) > count or next_end <= iteration:
                live = sorted((it for it in live if iteration < end(it)), key=lambda a: a.sequence)
                ids, next_end = tuple(it.id for it in live), min(map(end, live), default=math.inf)
            own_tags = tuple(tag for tag, at in tags.items() if at == iteration)
            commits.append(Commit(iteration, commit["digest"], commit["statistics"], ids, own_tags))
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
