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
from stratus.model.compiler.advice import REGROUP, slow_emits
from stratus.model.compiler.boxes import Box, close_boxes, plan_boxes
from stratus.model.compiler.scope import Scope
from stratus.model.compiler.separable import NotSeparableError, separate
from stratus.model.compiler.spreads import NearbySpread, RangeSpread, Spread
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


class Loops:
    """How each of a function's loops that emit is to be lowered. `cite` numbers a line's site."""

    def __init__(
        self, blocks: dict[int, ir.Block], typemap: Any, views: Views, cite: Callable[[ir.Loc], int]
    ) -> None:
        self.blocks, self.typemap, self.views, self.cite = blocks, typemap, views, cite
        self.graph = analysis.compute_cfg_from_blocks(blocks)
        #: These two are by the label of the block that asks for the next turn.
        self.nearby: dict[int, NearbyLoop | NearbySpread] = {}
        self.ranges: dict[int, RangeSpread] = {}
        self.spreads: list[Spread] = []
        #: The lines that are slower than they need be, each with advice.
        self.advice: list[tuple[ir.Loc, str]] = []
        for label, block in blocks.items():
            for call in block.find_exprs("call"):
                if typemap[call.func.name] == views.emit:
                    self._find_spread(label, call)
        fast = [spread.found.call for spread in self.spreads]
        for header in blocks:
            if self._is_nearby(header) and header not in self.nearby:
                loop = self.nearby[header] = self._plan_nearby(header)
                fast += [box.call for box in loop.boxes]
        self.advice += slow_emits(blocks, typemap, views, fast)

    def _step(self, header: int) -> Any:
        return next(self.blocks[header].find_exprs("iternext"), None)

    def _is_nearby(self, header: int) -> bool:
        step = self._step(header)
        return step is not None and self.typemap[step.value.name] == self.views.cells

    def _find_spread(self, label: int, call: ir.Expr) -> None:
        around = [loop.header for loop in self.graph.in_loops(label)]
        depth = 1 if around and self._is_nearby(around[0]) else self.views.layout.ndim
        if len(around) < depth or not (step := self._step(header := around[depth - 1])):
            return
        turns = Turns(self.blocks, self.graph, header, step)
        try:
            found = separate(turns, label, call, self.typemap, self.views)
        except NotSeparableError as reason:
            self.advice += [(call.loc, REGROUP)] * reason.regroupable
            return
        self.spreads.append(spread := Spread(found, self.cite(call.loc)))
        if self._is_nearby(header):
            self.nearby[header] = NearbySpread(step.value, turns.body, spread)
        else:
            self.ranges |= dict.fromkeys(found.headers, RangeSpread(spread))

    def _plan_nearby(self, header: int) -> NearbyLoop:
        step = self._step(header)
        if header not in self.graph.loops():
            raise Mistake("this loop always ends in its first turn.", step.loc)
        turns = Turns(self.blocks, self.graph, header, step)
        emits = turns.own_emits(self.typemap, self.views)
        # A turn that raises still does so in the block that holds its cell.
        clipped = bool(emits) and turns.leave_nothing(self.typemap)
        boxes = plan_boxes(self.views.layout, turns, emits, self.cite)
        return NearbyLoop(step.value, turns.body, clipped, boxes)

    def prepare(self, builder: llvm.IRBuilder, headers: dict[int, llvm.Block]) -> None:
        """Adds the loops' variables and blocks, at the start of the function."""
        layout = self.views.layout
        for spread in self.spreads:
            spread.allocate(builder, {axis: layout.emit[axis] for axis in layout.axes})
        for label, loop in self.nearby.items():
            loop.prepare(builder, layout.axes, headers[label])
        for nest in dict.fromkeys(self.ranges.values()):
            nest.prepare(builder)

    def emit(
        self, scope: Scope, call: ir.Expr, index: list[Value], values: dict[str, Value]
    ) -> bool:
        """Lowers an emit, if it is one that a loop logs. Returns whether it was."""
        for nest in self.ranges.values():
            if nest.spread.found.call is call:
                nest.emit(scope, index)
                return True
        for loop in (it for it in self.nearby.values() if isinstance(it, NearbyLoop)):
            for box in loop.boxes:
                if box.call is call:
                    box.fill(scope, loop.offsets(scope), values)
                    return True
        return any(spread.found.call is call for spread in self.spreads)
