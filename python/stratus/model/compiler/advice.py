"""Finds the lines that make a model several times slower than it need be."""

import math
from collections.abc import Iterator
from typing import Any

from numba import types
from numba.core import analysis, ir

from stratus.model.compiler.abi import MOST_BOXES_BYTES
from stratus.model.compiler.boxes import record_bytes
from stratus.model.compiler.views import Views
from stratus.model.layout import Layout

#: With fewer cells within reach, the form of a loop makes little difference.
MIN_CELLS = 25

REGROUP = (
    "This loop would be about twice as fast if each value were written `((wz * wy) * wx) * value`, "
    "with the same weights for every field. Mind the brackets: `w * (a * b)`, not `w * a * b`."
)
_SINGLY = "These transitions are added one at a time, which is two to five times slower. "
NOT_PLAIN = _SINGLY + (
    "Emit only to the turn's own cell, not from an inner loop, and use no `break` or `return`."
)
ORDERED = " With `Ordered` fields, have one `emit` that every turn reaches."
TOO_LARGE = _SINGLY + "Use a shorter reach, fewer fields, or `emit.spread`."
NOT_NEARBY = _SINGLY + "Loop over `nearby(obs)`, or use `emit.spread`."
IN_HELPER = _SINGLY + "Call `emit` in the loop itself, or use `emit.spread`."


def slow_emits(
    blocks: dict[int, ir.Block], typemap: Any, views: Views, fast: list[ir.Expr]
) -> Iterator[tuple[ir.Loc, str]]:
    """The calls that emit to many cells one by one, each with advice. `fast` are those that are
    logged as boxes or spreads."""
    layout, graph = views.layout, analysis.compute_cfg_from_blocks(blocks)
    if math.prod(2 * cells + 1 for cells in layout.emit) < MIN_CELLS:
        return
    for label, block in blocks.items():
        headers = [blocks[loop.header] for loop in graph.in_loops(label)]
        steps = [step for header in headers for step in header.find_exprs("iternext")]
        in_nearby = any(typemap[step.value.name] == views.cells for step in steps)
        if not in_nearby and len(headers) < max(layout.ndim, 2):
            continue
        for call in block.find_exprs("call"):
            callee, *given = [typemap[var.name] for var in [call.func, *call.list_vars()]]
            if isinstance(callee, types.Dispatcher) and views.emit in given:
                yield call.loc, IN_HELPER
            elif callee != views.emit or any(call is other for other in fast):
                continue
            elif not in_nearby:
                yield call.loc, NOT_NEARBY
            else:
                yield call.loc, _advise_on_nearby(layout)


def _advise_on_nearby(layout: Layout) -> str:
    if record_bytes(layout) > MOST_BOXES_BYTES:
        return TOO_LARGE
    return NOT_PLAIN + ORDERED * layout.ordered
