"""An emit that goes at most once to each cell of a loop, logged as one dense box of values.

A transition then costs the module only the storing of its values, with no address and no check,
and the host adds whole rows at a time.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

from numba.core import ir

from stratus.model.compiler.abi import BOX_PADDING_WORDS, MOST_BOXES_BYTES, Record
from stratus.model.compiler.scope import Scope
from stratus.model.compiler.turns import Turns
from stratus.model.compiler.values import Value
from stratus.model.layout import Layout


@dataclass
class Box:
    """A record that stays open for as long as its loop runs."""

    call: ir.Expr
    #: In bytes from the log's end, which nothing moves meanwhile.
    start: int
    #: Whether a turn may leave its cell without a transition.
    sparse: bool
    site: int

    def fill(self, scope: Scope, offsets: dict[int, Value], values: dict[str, Value]) -> None:
        """Sets the cell at `offsets` from the centre."""
        reach, cell_bytes = scope.layout.emit, 8 * len(scope.layout.transition)
        z, y, x = (offsets.get(axis, scope.value(0)) + reach[axis] for axis in range(3))
        cell = scope["log"] + ((z * (2 * reach[1] + 1) + y) * (2 * reach[2] + 1) + x) * cell_bytes
        for number, value in enumerate(scope.transition(values), 1 + BOX_PADDING_WORDS):
            cell.store(value, self.start + 8 * number)


def plan_boxes(
    layout: Layout, turns: Turns, emits: list[tuple[int, ir.Expr]], cite: Callable[[ir.Loc], int]
) -> list[Box]:
    """A box for each of a loop's own emits, or for none. `cite` numbers a line's site."""
    size = record_bytes(layout)
    once = not any(turns.may_repeat(label) for label, _ in emits)
    if layout.ordered and (len(emits) != 1 or turns.may_skip(emits[0][0])):
        # An empty cell would be taken for a transition, and several boxes would lose their order.
        return []
    if not once or size * len(emits) > MOST_BOXES_BYTES:
        return []
    return [
        Box(call, number * size, turns.may_skip(label), cite(call.loc))
        for number, (label, call) in enumerate(emits)
    ]


def close_boxes(scope: Scope, boxes: list[Box]) -> None:
    for box in boxes:
        scope["log"].store(scope.header(Record.BOX, box.site), box.start)
    scope.extend_log(len(boxes) * record_bytes(scope.layout))


def record_bytes(layout: Layout) -> int:
    """The size of one box in the log."""
    cells = math.prod(2 * reach + 1 for reach in layout.emit)
    return 8 * (1 + 2 * BOX_PADDING_WORDS + cells * len(layout.transition))
