"""Finds the sums whose values depend on neither the state nor the iteration.

If such a value is tiny, it is not a misfit that has converged, or a pulse that has yet to grow. So
nodes may stop a run that would lose it. Conditions do not count: they only choose among values.
"""

from stratus.model.compiler.ir import BOOL, Value

#: The instructions that give memory or results whose origins are not followed.
_OPAQUE = {"slot", "allocate", "parameter", "recurse", "reenter", "write", "flush"}


class Sources:
    """Collects what one trigger reads and emits."""

    def __init__(self) -> None:
        #: The fields of the state, and the iteration.
        self.changing: set[Value] = set()
        #: For each field of the transition, its values and their weights.
        self._factors: dict[str, list[Value]] = {}

    def note(self, values: dict[str, Value]) -> None:
        for name, value in values.items():
            self._factors.setdefault(name, []).append(value)

    def steady_fields(self, scope: Value) -> list[str]:
        """`scope` points to the observation's fields and its cell."""
        return [name for name, it in self._factors.items() if not self._may_change(it, scope)]

    def _may_change(self, factors: list[Value], scope: Value) -> bool:
        seen, pending = {scope}, list(factors) if self.changing else []
        while pending:
            value = pending.pop()
            if value in seen or value.type == BOOL:
                continue
            if value in self.changing or value.op in _OPAQUE:
                return True
            seen.add(value)
            pending += value.operands
        return False
