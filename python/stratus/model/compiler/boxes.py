"""A box is a dense record with a transition for every cell within reach.

It suits an emit that goes at most once to each cell of a `nearby` loop. The module then only stores
the values, with no address and no check, and the host adds a whole row at a time.
"""

import math
from dataclasses import dataclass

from stratus.model.compiler.abi import BOX_PADDING_WORDS, MAX_BOXES_BYTES, Record
from stratus.model.compiler.ir import Block, Value
from stratus.model.compiler.loop_analysis import Emit
from stratus.model.compiler.scope import Scope
from stratus.model.resolved import ResolvedModel


@dataclass
class Box:
    """A record that stays open while its loop runs."""

    #: In bytes from the log's end, which does not move during the loop.
    start: int
    #: Whether an iteration may leave its cell without a transition.
    sparse: bool
    site: Value

    def fill(self, scope: Scope, offsets: dict[int, Value], values: dict[str, Value]) -> None:
        """Sets the cell at `offsets` from the centre."""
        reach, cell_bytes = scope.model.emit, 8 * len(scope.model.lanes)
        z, y, x = (offsets.get(axis, 0) + reach[axis] for axis in range(3))
        row = scope["log"] + (z * (2 * reach[1] + 1) + y) * ((2 * reach[2] + 1) * cell_bytes)
        cell = row.offset(x * cell_bytes)
        for number, value in enumerate(scope.transition(values), 1 + BOX_PADDING_WORDS):
            cell.store(value, self.start + 8 * number)


def plan_boxes(model: ResolvedModel, emits: list[Emit], always_run: set[Block]) -> list[Box]:
    """A box for each emit, or no boxes. `always_run` has the blocks that no iteration skips."""
    size = record_bytes(model)
    boxes = [Box(n * size, emit.block not in always_run, emit.site) for n, emit in enumerate(emits)]
    # An empty cell would be taken for a transition, and several boxes would lose their order.
    if model.ordered and (len(boxes) != 1 or boxes[0].sparse):
        return []
    return boxes if size * len(boxes) <= MAX_BOXES_BYTES else []


def close_boxes(scope: Scope, boxes: list[Box]) -> None:
    for box in boxes:
        scope["log"].store(scope.header(Record.BOX, box.site), box.start)
    scope.extend_log(len(boxes) * record_bytes(scope.model))


def record_bytes(model: ResolvedModel) -> int:
    """The size of one box in the log."""
    cells = math.prod(2 * reach + 1 for reach in model.emit)
    return 8 * (1 + 2 * BOX_PADDING_WORDS + cells * len(model.lanes))
