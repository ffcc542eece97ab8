"""`for k, j, i in nearby(obs)`: made into real nested loops, and clipped where that is safe.

As one flat iterator it would hide from LLVM that most of a weight is the same along a row. And an
observation outside a block reaches only a few of the block's cells, so most turns can be skipped,
provided that nothing but the skipped cells could tell.
"""

from collections.abc import Callable
from typing import Any

from llvmlite import ir as llvm
from numba.core import analysis, cgutils, ir

from stratus.model.compiler.abi import Slot
from stratus.model.compiler.boxes import Box, close_boxes, plan_boxes
from stratus.model.compiler.scope import Scope
from stratus.model.compiler.turns import Turns
from stratus.model.compiler.values import I64, Value
from stratus.model.compiler.views import Mistake, Views

#: Set once the whole trigger is compiled.
MAY_CLIP = "may_clip"


class NearbyLoop:
    """One loop's code. Its counters are offsets from the centre."""

    def __init__(self, iterator: ir.Var, body: set[int], clipped: bool, boxes: list[Box]) -> None:
        self.iterator, self.body, self.clipped, self.boxes = iterator, body, clipped, boxes
        # A test before each turn would cut a row into pieces, in each of which the node's compiler
        # works out afresh all that they share. So a turn beyond the row's ends repeats the one at
        # the end, into a part of the box that the host ignores.
        self.repeats = clipped and any(not box.sparse for box in boxes)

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

    def offsets(self, scope: Scope) -> dict[int, Value]:
        """Where the present turn's cell lies from the centre."""
        return {axis: scope.value(scope.builder.load(at)) for axis, at in self.counters.items()}

    def advance(self, scope: Scope) -> tuple[list[Value], Value]:
        """The next cell, and whether there is one."""
        builder, offsets = scope.builder, self.offsets(scope)
        more = offsets[2] <= scope.layout.emit[2]
        first, last = self._bounds(scope, 2)
        with builder.if_else(more.raw) as (in_row, after_row):
            with in_row:
                skipped = (offsets[2] < first) | (offsets[2] > last)
                if self.repeats:
                    skipped &= ~_may_clip(scope)
                with builder.if_then(skipped.raw):
                    builder.branch(self.latch)
                for box in self.boxes:
                    if box.sparse:
                        box.fill(scope, offsets, {})
            with after_row:
                for axis in reversed(scope.layout.axes[:-1]):
                    with builder.if_then((offsets[axis] < self._bounds(scope, axis)[1]).raw):
                        builder.store((offsets[axis] + 1).raw, self.counters[axis])
                        builder.branch(self.heads[axis])
                if self.boxes:
                    close_boxes(scope, self.boxes)
        if self.repeats:
            offsets[2] = offsets[2].at_least(first).at_most(last)
        return [scope[f"centre.{axis}"] + offset for axis, offset in offsets.items()], more


def _may_clip(scope: Scope) -> Value:
    module = scope.builder.module
    flag = module.globals.get(MAY_CLIP) or llvm.GlobalVariable(module, I64, MAY_CLIP)
    return scope.value(scope.builder.load(flag)) > 0


def find_loops(
    blocks: dict[int, ir.Block], typemap: Any, views: Views, cite: Callable[[ir.Loc], int]
) -> dict[int, NearbyLoop]:
    """A function's loops over `nearby`, by the label of the block that asks for the next cell."""
    graph, found = analysis.compute_cfg_from_blocks(blocks), {}
    for header, block in blocks.items():
        for step in block.find_exprs("iternext"):
            if typemap[step.value.name] == views.cells:
                if header not in graph.loops():
                    raise Mistake("this loop always ends in its first turn.", step.loc)
                turns = Turns(blocks, graph, header, step)
                emits = turns.own_emits(typemap, views)
                # A turn that raises still does so in the block that holds its cell.
                clipped = bool(emits) and turns.leave_nothing(typemap)
                boxes = plan_boxes(views.layout, turns, emits, cite)
                found[header] = NearbyLoop(step.value, turns.body, clipped, boxes)
    return found
