"""What can be proved about the turns of a loop over `nearby`, from Numba's IR."""

from collections import defaultdict
from typing import Any

from numba import types
from numba.core import analysis, ir

from stratus.model.compiler.views import Nearby, View, Views

RAISES = (ir.Raise, ir.StaticRaise, ir.DynamicRaise)
IMMUTABLE = (
    *(View, Nearby, types.Number, types.Boolean, types.NoneType, types.Omitted, types.RangeType),
    *(types.Module, types.Dispatcher, types.Function, types.StringLiteral, types.EnumMember),
)


def is_immutable(kind: types.Type) -> bool:
    if isinstance(kind, types.BaseTuple):
        return all(map(is_immutable, kind))
    return isinstance(kind, IMMUTABLE) or (isinstance(kind, types.Array) and not kind.mutable)


class Turns:
    """The loop whose block `header` asks for the next cell, by `step`."""

    def __init__(self, blocks: dict[int, ir.Block], graph: Any, header: int, step: ir.Expr):
        self.blocks, self.graph, self.header, self.step = blocks, graph, header, step
        self.body: set[int] = graph.loops()[header].body
        self.definitions = defaultdict(list)
        for block in blocks.values():
            for assignment in block.find_insts(ir.Assign):
                self.definitions[assignment.target.name].append(assignment.value)

    def own_emits(self, typemap: Any, views: Views) -> list[tuple[int, ir.Expr]]:
        """The loop's emits and their blocks. There are none unless each goes to its turn's own
        cell, nothing else in the loop can write to the log, and only a `raise` leaves early."""
        emits = [
            (label, call)
            for label in sorted(self.body)
            for call in self.blocks[label].find_exprs("call")
            if any(views.emit.name in str(typemap[var.name]) for var in call.list_vars())
        ]
        own = all(
            typemap[call.func.name] == views.emit and self._is_to_own_cell(call)
            for _, call in emits
        )
        return emits if own and self._runs_to_its_end() else []

    def leave_nothing(self, typemap: Any) -> bool:
        """Whether a turn can change nothing that a later turn, or the code after the loop, reads:
        it sets no such variable, and touches no older list, array or iterator."""
        uses = analysis.compute_use_defs(self.blocks)
        live = analysis.compute_live_map(self.graph, self.blocks, uses.usemap, uses.defmap)
        older = live[self.header]
        touched = {name for label in self.body for name in uses.usemap[label] & older}
        sets_older = any(uses.defmap[label] & older for label in self.body)
        return not sets_older and all(is_immutable(typemap[name]) for name in touched)

    def may_repeat(self, label: int) -> bool:
        """Whether one turn can run a block twice."""
        return self.graph.in_loops(label)[0].header != self.header

    def may_skip(self, label: int) -> bool:
        """Whether a turn can end without running a block."""
        ends = {before for before, _ in self.graph.predecessors(self.header)} & self.body
        return not all(label in self.graph.dominators()[end] for end in ends)

    def _runs_to_its_end(self) -> bool:
        inner = self.body - {self.header}
        exits = {to for label in inner for to, _ in self.graph.successors(label)} - self.body
        return all(isinstance(self.blocks[label].terminator, RAISES) for label in exits)

    def _is_to_own_cell(self, call: ir.Expr) -> bool:
        def is_cell(var: Any) -> bool:
            pair = self._operand(var, "pair_first")
            return pair is not None and self._definition(pair) is self.step

        def is_index(var: ir.Var, axis: int) -> bool:
            unpacked = self._operand(self._operand(var, "static_getitem"), "exhaust_iter")
            return is_cell(unpacked) and self._definition(var).index == axis

        given = [*call.args, call.vararg] if call.vararg else call.args
        if len(given) == 1 and getattr(self._definition(given[0]), "op", None) == "build_tuple":
            given = self._definition(given[0]).items
        elif len(given) == 1:
            return is_cell(given[0])
        return all(is_index(var, axis) for axis, var in enumerate(given))

    def _definition(self, value: Any) -> Any:
        """The one expression that a variable can hold, if there is just one."""
        while isinstance(value, ir.Var):
            definitions = self.definitions[value.name]
            value = definitions[0] if len(definitions) == 1 else None
        return value

    def _operand(self, var: Any, operation: str) -> Any:
        definition = self._definition(var)
        matches = isinstance(definition, ir.Expr) and definition.op == operation
        return definition.value if matches else None
