"""`for k, j, i in nearby(obs)`: made into real nested loops, and clipped where that is safe.

As one flat iterator it would hide from LLVM that most of a weight is the same along a row. And an
observation outside a block reaches only a few of the block's cells, so most turns can be skipped,
provided that nothing but the skipped cells could tell.
"""

from collections import defaultdict
from typing import Any

from llvmlite import ir as llvm
from numba.core import analysis, cgutils, ir

from stratus.model.compiler.abi import Slot
from stratus.model.compiler.scope import Scope
from stratus.model.compiler.values import I64, Value
from stratus.model.compiler.views import Mistake, Views

#: Set once the whole trigger is compiled.
MAY_CLIP = "may_clip"

RAISES = (ir.Raise, ir.StaticRaise, ir.DynamicRaise)


class NearbyLoop:
    """One loop's code. Its counters are offsets from the centre."""

    def __init__(self, iterator: ir.Var, body: set[int], clipped: bool) -> None:
        self.iterator, self.body, self.clipped = iterator, body, clipped

    def prepare(self, builder: llvm.IRBuilder, axes: range, header: llvm.Block) -> None:
        """`header` is the block that asks for the next cell. A turn ends by going to `latch`."""
        self.counters = {axis: cgutils.alloca_once(builder, I64) for axis in axes}
        self.heads = {axis: builder.append_basic_block("nearby") for axis in axes}
        self.header, self.latch = header, builder.append_basic_block("nearby.next")
        with builder.goto_block(self.latch):
            builder.store(builder.add(builder.load(self.counters[2]), I64(1)), self.counters[2])
            builder.branch(header)

    def _bounds(self, scope: Scope, axis: int) -> tuple[Value, Value]:
        first, last = scope.edges(axis)
        if self.clipped:
            may_clip, shift = _may_clip(scope), scope[f"shift.{axis}"]
            first = (scope.frame(Slot.REGION_LOW + axis) - shift).where(may_clip, first)
            last = (scope.frame(Slot.REGION_HIGH + axis) - 1 - shift).where(may_clip, last)
        centre, reach = scope[f"centre.{axis}"], scope.layout.emit[axis]
        return (first - centre).at_least(-reach), (last - centre).at_most(reach)

    def enter(self, scope: Scope) -> None:
        """Opens the loops. No range is empty, since the observation is within reach."""
        builder = scope.builder
        for axis in scope.layout.axes:
            # Along x the count is constant, so LLVM can unroll it and hoist its weights.
            first = self._bounds(scope, axis)[0].raw if axis < 2 else I64(-scope.layout.emit[2])
            builder.store(first, self.counters[axis])
            builder.branch(self.heads[axis])
            builder.position_at_end(self.heads[axis])
        builder.branch(self.header)

    def advance(self, scope: Scope) -> tuple[list[Value], Value]:
        """The next cell, and whether there is one."""
        builder = scope.builder
        offsets = {axis: scope.value(builder.load(at)) for axis, at in self.counters.items()}
        more = offsets[2] <= scope.layout.emit[2]
        with builder.if_else(more.raw) as (in_row, after_row):
            with in_row:
                first, last = self._bounds(scope, 2)
                with builder.if_then(((offsets[2] < first) | (offsets[2] > last)).raw):
                    builder.branch(self.latch)
            with after_row:
                for axis in reversed(scope.layout.axes[:-1]):
                    with builder.if_then((offsets[axis] < self._bounds(scope, axis)[1]).raw):
                        builder.store((offsets[axis] + 1).raw, self.counters[axis])
                        builder.branch(self.heads[axis])
        return [scope[f"centre.{axis}"] + offset for axis, offset in offsets.items()], more


def _may_clip(scope: Scope) -> Value:
    module = scope.builder.module
    flag = module.globals.get(MAY_CLIP) or llvm.GlobalVariable(module, I64, MAY_CLIP)
    return scope.value(scope.builder.load(flag)) > 0


def find_loops(blocks: dict[int, ir.Block], typemap: Any, views: Views) -> dict[int, NearbyLoop]:
    """A function's loops over `nearby`, by the label of the block that asks for the next cell."""
    graph, found = analysis.compute_cfg_from_blocks(blocks), {}
    for header, block in blocks.items():
        for step in block.find_exprs("iternext"):
            if typemap[step.value.name] == views.cells:
                if header not in graph.loops():
                    raise Mistake("this loop always ends in its first turn.", step.loc)
                body = graph.loops()[header].body
                clipped = _Turns(blocks, graph, header, body).are_independent(step, typemap, views)
                found[header] = NearbyLoop(step.value, body, clipped)
    return found


class _Turns:
    """The turns of one loop. Each may be left to the block that holds its cell if it emits only
    to that cell, and leaves nothing behind. Even one that raises still does so in some block."""

    def __init__(self, blocks: dict[int, ir.Block], graph: Any, header: int, body: set[int]):
        self.blocks, self.graph, self.header, self.body = blocks, graph, header, body
        self.definitions = defaultdict(list)
        for block in blocks.values():
            for assignment in block.find_insts(ir.Assign):
                self.definitions[assignment.target.name].append(assignment.value)

    def are_independent(self, step: ir.Expr, typemap: Any, views: Views) -> bool:
        calls = [call for label in self.body for call in self.blocks[label].find_exprs("call")]
        emits = [
            call
            for call in calls
            if any(views.emit.name in str(typemap[var.name]) for var in call.list_vars())
        ]
        direct = all(typemap[call.func.name] == views.emit for call in emits)
        own = direct and all(self._is_to_own_cell(call, step) for call in emits)
        return bool(emits) and own and self._runs_to_its_end() and self._leaves_nothing()

    def _runs_to_its_end(self) -> bool:
        inner = self.body - {self.header}
        exits = {to for label in inner for to, _ in self.graph.successors(label)} - self.body
        return all(isinstance(self.blocks[label].terminator, RAISES) for label in exits)

    def _leaves_nothing(self) -> bool:
        uses = analysis.compute_use_defs(self.blocks)
        live = analysis.compute_live_map(self.graph, self.blocks, uses.usemap, uses.defmap)
        return not any(uses.defmap[label] & live[self.header] for label in self.body)

    def _is_to_own_cell(self, call: ir.Expr, step: ir.Expr) -> bool:
        def is_cell(var: Any) -> bool:
            pair = self._operand(var, "pair_first")
            return pair is not None and self._definition(pair) is step

        def is_index(var: ir.Var, axis: int) -> bool:
            unpacked = self._operand(self._operand(var, "static_getitem"), "exhaust_iter")
            return is_cell(unpacked) and self._definition(var).index == axis

        given = [*call.args, call.vararg] if call.vararg else call.args
        if len(given) == 1:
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
