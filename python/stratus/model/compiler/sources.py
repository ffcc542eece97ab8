"""Finds the sums whose values depend on the state or the iteration.

If such a value is tiny, it may be a misfit that has converged, or a pulse that has yet to grow. So
nodes look further before they stop a run. Conditions do not count: they only choose among values.
"""

from typing import Literal

from stratus.model.compiler.ir import BOOL, Value

#: What a value may be computed from. Each includes those before it.
Source = Literal["observation", "state", "iteration"]
#: The instructions that give memory or results whose origins are not followed.
_OPAQUE = {"slot", "allocate", "parameter", "recurse", "reenter", "write", "flush"}


class Sources:
    """Collects what one trigger reads and emits."""

    def __init__(self) -> None:
        #: The fields of the state that are read, and each reading of the iteration.
        self.state: set[Value] = set()
        self.iteration: set[Value] = set()
        #: For each field of the transition, its values and their weights.
        self._factors: dict[str, list[Value]] = {}

    def note(self, values: dict[str, Value]) -> None:
        for name, value in values.items():
            self._factors.setdefault(name, []).append(value)

    def of_fields(self, scope: Value) -> dict[str, Source]:
        """`scope` points to the observation's fields and its cell."""
        return {name: self._source(factors, scope) for name, factors in self._factors.items()}

    def _source(self, factors: list[Value], scope: Value) -> Source:
        if self._may_read(self.iteration, factors, scope):
            return "iteration"
        return "state" if self._may_read(self.state, factors, scope) else "observation"

    def _may_read(self, changing: set[Value], factors: list[Value], scope: Value) -> bool:
        seen, pending = {scope}, list(factors) if changing else []
        while pending:
            value = pending.pop()
            if value in seen or value.type == BOOL:
                continue
            if value in changing or value.op in _OPAQUE:
                return True
            seen.add(value)
            pending += value.operands
        return False
