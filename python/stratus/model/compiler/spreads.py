"""Code for separable loops. Each runs only enough iterations to find every weight, writes the
weights at the end of the log, and logs one spread."""

import functools
import operator
from collections.abc import Callable
from typing import Any

from stratus.model.compiler.flow import Loop
from stratus.model.compiler.ir import BOOL, F64, I64, Block, Value
from stratus.model.compiler.loop_analysis import Factors, LoopAnalysis
from stratus.model.compiler.model_flow import ModelFlow
from stratus.model.folds import Sum

#: With at most this many weights, the loops that compute them are unrolled.
MAX_UNROLLED_WEIGHTS = 33


def count_weights(flow: ModelFlow) -> int:
    return sum(2 * flow.model.emit[axis] + 1 for axis in flow.model.axes)


def suits(flow: ModelFlow, analysis: LoopAnalysis) -> bool:
    """Whether a loop's only effect is one separable emit."""
    if len(analysis.effects) != 1:
        return False
    (emit,) = analysis.emits
    analysis.trace(emit.block)
    if not analysis.decisions_have_one_axis():
        return False
    if analysis.factorise(emit.values):
        return True
    if analysis.could_be_regrouped(emit.values):
        flow.regroupable.append(emit.line)
    return False


def _factorise_here(
    flow: ModelFlow, start: int, indices: dict[Value, int], values: Any
) -> Factors | None:
    """The factors of an emit that is being generated, in a body that began at block `start`."""
    analysis = LoopAnalysis(flow.function.blocks[start:], indices)
    analysis.trace(flow.block)
    return analysis.factorise(values)


def _is_one(emits: list[Block]) -> bool:
    """Whether just one of the blocks that emitted has not been rolled back."""
    return sum(not block.discarded for block in emits) == 1


def _write_values(flow: ModelFlow, factors: Factors) -> None:
    one = flow.value(1, F64)
    flow.scope.write_values({k: one if v is None else v for k, v in factors.values.items()})


def along_each_axis(
    flow: ModelFlow, place: int, since: int, body: Callable[[list[Value]], None]
) -> list[Loop]:
    """A loop over `nearby`, as one loop along each edge from its first cell.

    The order is x, y, z, so that errors come in the order of the whole loop. Beyond the grid or
    the reach an iteration repeats the last cell, for a weight that the host ignores.
    """
    scope, reach, sites, loops = flow.scope, flow.model.emit, [], []

    def along(moving: int) -> Loop:
        def visit(loop: Loop) -> None:
            offset = loop.counter - reach[moving]
            indices = {
                scope.reached_index(a, offset if a == moving else -reach[a]): a
                for a in flow.model.axes
            }
            flow.start_block(flow.block)
            start, emits = len(flow.function.blocks) - 1, []

            def keep(_index: list[Value], values: dict[str, Value]) -> None:
                is_direct = flow.loops[-1:] == (loop,)
                factors = _factorise_here(flow, start, indices, values) if is_direct else None
                if factors is None:
                    flow.emit_singly(place, since)
                emits.append(flow.block)
                weight = flow.value(factors.weights.get(moving, 1), F64)
                scope.weight_address(moving, offset).store(weight)
                if moving == 2:
                    _write_values(flow, factors)
                sites.append(flow.site())

            with flow.emitting_by(keep):
                body(list(indices))
            if not _is_one(emits):
                flow.emit_singly(place, since)

        count = 2 * reach[moving] + 1
        return flow.repeat(
            flow.place("spread", place, moving), lambda it: it.counter < count, visit
        )

    for axis in reversed(flow.model.axes):
        loops.append(loop := along(axis))
        if loop.back_edge and count_weights(flow) <= MAX_UNROLLED_WEIGHTS:
            loop.back_edge.hint = "unroll"
    scope.finish_spread(sites[-1])
    return loops


def loop_over_range(flow: ModelFlow, place: int, count: Any, visit: Callable[[Loop], None]) -> None:
    """A loop over a range. With the loops inside it, it may be a spread."""
    bound = flow.value(count, I64)
    if flow.range_spread and place in flow.range_spread.axes:
        flow.range_spread.loop(place, bound, visit)
        return
    since, point = flow.clock(), flow.checkpoint()
    loop = flow.repeat(place, lambda it: it.counter < bound, visit)
    if axes := _separable_ranges(flow, loop):
        flow.roll_back(point)
        _RangeSpread(flow, axes, place, since).generate(bound, visit)


def _separable_ranges(flow: ModelFlow, outer: Loop) -> dict[int, int] | None:
    """Maps each loop's `place` to the axis that it runs along, if the nested loops are a spread."""
    # A cell that the ranges leave out gets a weight of zero, which only a sum ignores.
    only_sums = all(isinstance(fold, Sum) for fold in flow.model.transition.values())
    if not only_sums or outer.place in flow.hints.complete | flow.hints.single_emits:
        return None
    blocks = flow.function.blocks[outer.start : -1]
    emits = LoopAnalysis(blocks, {}).emits
    nest = emits[0].loops[-flow.model.ndim :] if len(emits) == 1 else ()
    if len(nest) != flow.model.ndim or nest[0] is not outer:
        return None
    if any(loop.over != "range" or loop.carries or loop.exits_early for loop in nest):
        return None
    by_loop = LoopAnalysis(blocks, {loop.counter: number for number, loop in enumerate(nest)})
    by_loop.trace(emits[0].block)
    order = [_counted_by(by_loop, nest, index) for index in emits[0].index]
    if set(order) != set(nest):
        return None
    axes = dict(zip(order, flow.model.axes, strict=True))
    analysis = LoopAnalysis(blocks, {loop.counter: axes[loop] for loop in nest})
    return {loop.place: axes[loop] for loop in nest} if suits(flow, analysis) else None


def _counted_by(analysis: LoopAnalysis, nest: tuple[Loop, ...], index: Value) -> Any:
    """The loop of whose index this is a shifted copy, so that no two iterations share a value."""
    if len(analysis.axes(index)) != 1:
        return None
    loop = nest[min(analysis.axes(index))]
    while index is not loop.index and index.op in ("add", "sub"):
        varying = [side for side in index.operands if analysis.axes(side)]
        if len(varying) != 1:
            return None
        index = varying[0]
    return loop if index is loop.index else None


class _Flag:
    """A boolean on the stack, which starts as false."""

    def __init__(self, flow: ModelFlow) -> None:
        self.flow, self.pointer = flow, flow.slot(1)
        self.set(False)

    def get(self) -> Value:
        return self.pointer.load(BOOL)

    def set(self, value: Any) -> None:
        self.pointer.store(self.flow.value(value, BOOL))


class _RangeSpread:
    """A separable nest of loops over ranges.

    Once an inner loop has run to its end and has emitted, its weights are known. Each later run of
    that loop stops after its first emit.
    """

    site: Value

    def __init__(self, flow: ModelFlow, axes: dict[int, int], outermost: int, since: int) -> None:
        self.flow, self.axes, self.outermost, self.since = flow, axes, outermost, since
        self.emitted, self.known, self.on_grid = (
            {axis: _Flag(flow) for axis in flow.model.axes} for _ in range(3)
        )
        self.emits: list[Block] = []
        #: They are on the stack until the end, so that LLVM can keep them in registers.
        self.weights = {axis: flow.slot(self._table_bytes(axis)) for axis in flow.model.axes}

    def _table_bytes(self, axis: int) -> int:
        return 8 * (2 * self.flow.model.emit[axis] + 1)

    def generate(self, bound: Value, visit: Callable[[Loop], None]) -> None:
        flow, scope = self.flow, self.flow.scope
        for axis, table in self.weights.items():
            flow.clear(table, self._table_bytes(axis))
        try:
            flow.range_spread = self
            with flow.emitting_by(self._emit):
                self.loop(self.outermost, bound, visit)
        finally:
            flow.range_spread = None
        if not _is_one(self.emits):
            flow.emit_singly(self.outermost, self.since)
        # A value that reaches no cell is not an error, even if it is not finite.
        with flow.if_then(functools.reduce(operator.and_, map(_Flag.get, self.on_grid.values()))):
            for axis, table in self.weights.items():
                start = scope.weight_address(axis, -flow.model.emit[axis])
                for offset in range(0, self._table_bytes(axis), 8):
                    start.store(table.load(F64, offset), offset)
            scope.finish_spread(self.site)

    def loop(self, place: int, bound: Value, visit: Callable[[Loop], None]) -> None:
        emitted, known = self.emitted[self.axes[place]], self.known[self.axes[place]]
        emitted.set(False)

        def more(loop: Loop) -> Value:
            return (loop.counter < bound) & ~(known.get() & emitted.get())

        loop = self.flow.repeat(place, more, visit)
        known.set(known.get() | emitted.get())
        self.flow.forget(loop, self.outermost, self.since)

    def _emit(self, index: list[Value], values: dict[str, Value]) -> None:
        flow, scope, self.site = self.flow, self.flow.scope, self.flow.site()
        nest = flow.loops[-len(self.axes) :]
        if [loop.place for loop in nest] != list(self.axes):
            flow.emit_singly(self.outermost, self.since)
        indices = {loop.counter: self.axes[loop.place] for loop in nest}
        if (factors := _factorise_here(flow, nest[0].start, indices, values)) is None:
            flow.emit_singly(self.outermost, self.since)
        self.emits.append(flow.block)
        offsets = dict(zip(flow.model.axes, scope.emit_offsets(index, self.site), strict=True))
        _write_values(flow, factors)
        for axis, along in zip(flow.model.axes, index, strict=True):
            weight = flow.value(factors.weights.get(axis, 1), F64)
            self.weights[axis].store(weight, 8 * (offsets[axis] + flow.model.emit[axis]))
            first, last = scope.edges(axis)
            self.on_grid[axis].set(self.on_grid[axis].get() | (along >= first) & (along <= last))
            self.emitted[axis].set(True)
