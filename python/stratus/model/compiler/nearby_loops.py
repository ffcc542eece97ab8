"""`for k, j, i in nearby(obs)`, in the fastest form that gives the same result.

The loop is first compiled plainly, and analysed. It may then be rolled back and compiled again:

- as a spread, if it is separable;
- with its emits logged as boxes;
- with an ordered transition's vectors logged once, if every cell gets the same;
- *clipped*, so that a block skips the cells that belong to other blocks. An observation outside a
  block reaches only a few of the block's cells, so this saves most of its iterations;
- with no iterations, in the copy of the trigger that gives only diagnostics.
"""

import contextlib
from collections.abc import Callable
from typing import Any

from stratus.model.compiler import advice, spreads
from stratus.model.compiler.abi import Slot
from stratus.model.compiler.boxes import Box, close_boxes, plan_boxes
from stratus.model.compiler.errors import Unreachable
from stratus.model.compiler.flow import Loop
from stratus.model.compiler.ir import Block, Value
from stratus.model.compiler.loop_analysis import LoopAnalysis
from stratus.model.compiler.model_flow import ModelFlow
from stratus.model.compiler.values import Symbolic
from stratus.model.vectors import member_names

#: LLVM unrolls a row if that takes at most this many instructions. It can then compute the terms
#: that depend only on `i` once, and not once for each row.
MAX_UNROLLED_ROW_SIZE = 1500
#: With a longer reach along x, a row runs over only the cells that it needs.
MAX_WHOLE_ROW_REACH = 8


class Nearby(Symbolic):
    """The result of `nearby(obs)`."""

    label = "nearby(obs)"


def loop_over_nearby(flow: ModelFlow, place: int, body: Callable[[Any], None]) -> None:
    since, point = flow.clock(), flow.checkpoint()
    plain = _Nest(flow, place, since, body)
    plain.generate()
    if plain.end is None or any(loop.exits_early for loop in plain.loops):
        return
    analysis = LoopAnalysis(plain.blocks, plain.indices)
    # In a recursive function, every array is in the arena.
    may_skip = not (flow.recursions or place in flow.hints.complete)
    may_skip = may_skip and not (flow.model.ordered and flow.is_absolute)
    may_skip = may_skip and analysis.leaves_no_trace() and not any(it.carries for it in plain.loops)
    if may_skip and flow.only_diagnoses:
        flow.roll_back(point)
        for loop in _Nest(flow, place, since, body, is_skipped=True).generate():
            flow.forget(loop, place, since)
        return
    own_cell = [id(index) for index in plain.indices]
    if not analysis.emits or not analysis.only_emits_write_the_log():
        return
    if any([id(it) for it in emit.index] != own_cell for emit in analysis.emits):
        return
    once = all(emit.loops[-1] is plain.loops[-1] for emit in analysis.emits)
    once = once and place not in flow.hints.single_emits
    always_run = analysis.dominators(plain.end)
    if (
        may_skip
        and once
        and not flow.model.ordered
        and analysis.emits[0].block in always_run
        and spreads.suits(flow, analysis)
    ):
        flow.roll_back(point)
        loops = spreads.along_each_axis(flow, place, since, lambda index: body(cell_from(index)))
    else:
        boxes = plan_boxes(flow.model, analysis.emits, always_run) if once else []
        if not boxes and not may_skip:
            return
        shares = may_skip and once and not boxes and _has_shared_vectors(flow, analysis)
        flow.roll_back(point)
        with flow.emitting_by(_sharing_emit(flow, place, since) if shares else None):
            loops = _Nest(flow, place, since, body, boxes, clipped=may_skip).generate()
    for loop in loops if may_skip else ():
        flow.forget(loop, place, since)


def _has_shared_vectors(flow: ModelFlow, analysis: LoopAnalysis) -> bool:
    vectors = [it for it in flow.model.transition.items() if (it[1].size or 1) > 1]
    members = [member for it in vectors for member in member_names(*it)]
    return flow.model.ordered and bool(members) and analysis.emits_the_same(members)


def _sharing_emit(flow: ModelFlow, place: int, since: int) -> Callable[..., None]:
    """Begins a loop that logs its vectors once, and gives what generates its one emit."""
    flow.scope["shared"] = flow.scope.word(0)
    emits: list[Block] = []

    def emit(index: list[Value], values: dict[str, Value]) -> None:
        if not all(it.discarded for it in emits):
            flow.emit_singly(place, since)
        flow.scope.emit_scalars(index, values, flow.site())
        emits.append(flow.block)

    return emit


def cell_from(index: list[Value]) -> Any:
    for along in index:
        along.detail = "index"
    return index[0] if len(index) == 1 else tuple(index)


class _Nest:
    """One loop for each axis. As a single flat loop it would hide from LLVM that most of a weight
    is the same along a row."""

    def __init__(
        self,
        flow: ModelFlow,
        place: int,
        since: int,
        body: Callable[[Any], None],
        boxes: list[Box] | None = None,
        clipped: bool = False,
        is_skipped: bool = False,
    ) -> None:
        self.is_skipped = is_skipped
        self.flow, self.scope, self.place, self.body = flow, flow.scope, place, body
        self.since, self.boxes, self.clipped = since, boxes or [], clipped
        #: Whether a row has a constant length, so that LLVM can unroll it.
        self.has_whole_rows = flow.is_absolute or flow.model.emit[2] <= MAX_WHOLE_ROW_REACH
        # A test in each iteration would cut an unrolled row into pieces, and the node's compiler
        # would compute what they share again in each. So an iteration beyond the end of a row
        # repeats the last cell, into a part of the box that the host ignores.
        self.repeats = clipped and self.has_whole_rows and any(not it.sparse for it in self.boxes)
        #: The loops, outermost first; the body's indices and blocks; and the block that ends it.
        self.loops: list[Loop] = []
        self.indices: dict[Value, int] = {}
        self.blocks: list[Block] = []
        self.end: Block | None = None

    def generate(self) -> list[Loop]:
        self._along(self.scope.model.axes[0], {})
        if self.boxes:
            close_boxes(self.scope, self.boxes)
        return self.loops

    def _bounds(self, axis: int) -> tuple[Value, Value]:
        """The first and the last offset from the centre at which the body runs."""
        scope = self.scope
        first, last = scope.edges(axis)
        if self.clipped:
            first = scope.frame(Slot.REGION_LOW + axis) - scope[f"shift.{axis}"]
            last = scope.frame(Slot.REGION_HIGH + axis) - 1 - scope[f"shift.{axis}"]
        centre, reach = scope[f"centre.{axis}"], scope.reach(axis)
        return (first - centre).at_least(-reach), (last - centre).at_most(reach)

    def _along(self, axis: int, offsets: dict[int, Value]) -> None:
        flow, reach = self.flow, self.scope.model.emit[axis]
        first, last = self._bounds(axis)
        is_whole = axis == 2 and self.has_whole_rows
        start, count = (-reach, 2 * reach + 1) if is_whole else (first, last - first + 1)
        count = 0 if self.is_skipped else count

        def visit(loop: Loop) -> None:
            loop.over, self.loops[len(offsets) :] = "nearby", [loop]
            inner = offsets | {axis: loop.counter + start}
            if axis < 2:
                self._along(axis + 1, inner)
            else:
                self._visit_cell(inner, first, last)

        size = flow.size
        place = flow.place("nearby", self.place, axis)
        loop = flow.repeat(place, lambda loop: loop.counter < count, visit)
        if is_whole and loop.back_edge and (flow.size - size) * count <= MAX_UNROLLED_ROW_SIZE:
            loop.back_edge.hint = "unroll" if self.boxes else ""

    def _visit_cell(self, offsets: dict[int, Value], first: Value, last: Value) -> None:
        flow, scope, x = self.flow, self.scope, offsets[2]
        ends = [None if self.repeats else flow.branch((x >= first) & (x <= last))]
        for box in self.boxes:
            if box.sparse:
                box.fill(scope, offsets, {})
        seen = offsets | {2: x.at_least(first).at_most(last)} if self.repeats else offsets
        self.indices = {scope[f"centre.{axis}"] + offset: axis for axis, offset in seen.items()}
        flow.start_block(flow.block)
        start, self.end, depth = len(flow.function.blocks) - 1, None, len(flow.loops)
        # The block in which each box is filled. A block that is rolled back fills nothing.
        fills: list[Block] = []

        def fill(_index: list[Value], values: dict[str, Value]) -> None:
            flow.note_obstacle(advice.ONLY_SPREADS)
            fills[:] = [*(it for it in fills if not it.discarded), flow.block]
            if len(fills) > len(self.boxes) or len(flow.loops) != depth:
                flow.emit_singly(self.place, self.since)
            self.boxes[len(fills) - 1].fill(scope, offsets, values)

        with contextlib.suppress(Unreachable), flow.emitting_by(fill if self.boxes else None):
            self.body(cell_from(list(self.indices)))
            self.end = flow.block
            ends.append(flow.leave())
        self.blocks = flow.function.blocks[start:]
        if self.boxes and not self._is_as_planned([it for it in fills if not it.discarded]):
            flow.emit_singly(self.place, self.since)
        flow.merge(ends)

    def _is_as_planned(self, fills: list[Block]) -> bool:
        """Whether each box has one emit, and no iteration leaves a dense box unwritten."""
        if self.end is None or len(fills) != len(self.boxes):
            return False
        always_run = LoopAnalysis(self.blocks, self.indices).dominators(self.end)
        return all(
            box.sparse or it in always_run for box, it in zip(self.boxes, fills, strict=True)
        )
