"""Where a simulation's steps spend their time, and why some of it is off the fast path."""

from dataclasses import dataclass
from typing import Any

from stratus.status import table


@dataclass(frozen=True)
class Part:
    """What one of the model's functions has cost."""

    #: `stage 1` and so on, `trigger` or `aggregate`.
    part: str
    #: The function's name, or `None` if the model has none or an earlier release compiled it.
    function: str | None
    seconds: float
    #: The observations or cells that it was run for, and those of them that took the fast path.
    items: int
    fast_items: int
    #: Why the others did not, and the lines that are responsible.
    reason: str | None
    lines: tuple[str, ...]

    @property
    def path(self) -> str | None:
        """`fast`, `sandbox` or `mixed`; or `None` if the function has not run."""
        return _path(self.items, self.fast_items)


@dataclass(frozen=True)
class Profile:
    """Processor time, summed over the steps that each node has taken since it started."""

    parts: tuple[Part, ...]
    #: The time of the whole steps. They also digest and encode their cells.
    step_s: float
    #: The instruction sets with which the fast path ran.
    instructions: tuple[str, ...]
    #: How many nodes did not answer, and so are left out.
    silent_nodes: int

    @classmethod
    def from_json(cls, found: dict[str, Any]) -> "Profile":
        parts = tuple(Part(**it | {"lines": tuple(it["lines"])}) for it in found["parts"])
        return cls(parts, found["step_s"], tuple(found["instructions"]), found["silent_nodes"])

    def __getitem__(self, name: str) -> Part:
        """The part that has this name, or else the first whose function has it."""
        found = [it for it in self.parts if it.part == name]
        found += [it for it in self.parts if it.function == name]
        if not found:
            raise KeyError(f"There is no {name!r}. There are: {[it.part for it in self.parts]}.")
        return found[0]

    @property
    def path(self) -> str | None:
        """As for a `Part`, over all of them."""
        items, fast = (sum(getattr(it, n) for it in self.parts) for n in ("items", "fast_items"))
        return _path(items, fast)

    def __repr__(self) -> str:
        used = [it for it in self.parts if it.items]
        lines = [self._table(used) if used else "No running node has taken a step. Run it first."]
        for part in (it for it in used if it.reason):
            subject = part.part.capitalize() if part.part[-1].isdigit() else f"The {part.part}"
            lines += ["", f"{subject} {part.reason}.", *part.lines]
        if self.silent_nodes:
            lines += ["", f"Nodes that did not answer, and are left out: {self.silent_nodes}."]
        return "\n".join(lines)

    def _table(self, parts: list[Part]) -> str:
        def times(seconds: float) -> list[str]:
            return [f"{seconds:.3f}", f"{seconds / self.step_s:.0%}" if self.step_s else ""]

        rows = []
        for it in parts:
            path = f"{it.fast_items / it.items:.0%} fast" if it.path == "mixed" else it.path
            each = f"{1e9 * it.seconds / it.items:.1f}"
            rows.append(
                [it.part, it.function or "", *times(it.seconds), f"{it.items:,}", each, path]
            )
        rest = max(self.step_s - sum(it.seconds for it in parts), 0)
        rows.append(["the rest", "", *times(rest), "", "", ""])
        return table(["part", "function", "seconds", "share", "items", "ns each", "path"], rows)


def _path(items: int, fast_items: int) -> str | None:
    if not items:
        return None
    return "fast" if fast_items == items else "mixed" if fast_items else "sandbox"
