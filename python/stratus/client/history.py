"""What a simulation has committed, and what went into it."""

from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, Self

if TYPE_CHECKING:
    import pandas as pd


@dataclass(frozen=True)
class Ack:
    """The cluster's word that a batch is durable."""

    id: str
    #: Its place among the simulation's batches, which is the order that `reference` takes.
    sequence: int
    #: It takes part in this iteration and those that follow, for the model's lifetime.
    first_iteration: int
    rows: int

    @classmethod
    def from_json(cls, answer: dict[str, Any]) -> Self:
        return cls(answer["id"], answer["sequence"], answer["first_iteration"], answer["rows"])


@dataclass(frozen=True)
class Commit:
    """One committed iteration."""

    iteration: int
    #: The same for the same state, on any number of nodes.
    digest: str
    #: The exact sums that the model declares, over this iteration's observations.
    statistics: dict[str, float]
    #: The ids of the batches that took part.
    inputs: tuple[str, ...]
    tags: tuple[str, ...]


@dataclass(frozen=True, repr=False)
class History:
    """A simulation's commits and batches, oldest first."""

    commits: list[Commit]
    batches: list[Ack]

    @classmethod
    def from_json(cls, answer: dict[str, Any], lifetime: int | None, tags: dict[str, int]) -> Self:
        batches = sorted(map(Ack.from_json, answer["batches"]), key=lambda ack: ack.sequence)

        def inputs(iteration: int) -> tuple[str, ...]:
            oldest = 0 if lifetime is None else iteration - lifetime + 1
            return tuple(ack.id for ack in batches if oldest <= ack.first_iteration <= iteration)

        commits = [
            Commit(
                commit["iteration"],
                commit["digest"],
                commit["statistics"],
                inputs(commit["iteration"]),
                tuple(tag for tag, at in tags.items() if at == commit["iteration"]),
            )
            for commit in answer["commits"]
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
