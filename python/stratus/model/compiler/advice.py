"""Finds the lines that make a model several times slower than it need be."""

import math
from collections.abc import Iterator

from stratus.model.compiler.abi import MAX_BOXES_BYTES
from stratus.model.compiler.boxes import record_bytes
from stratus.model.compiler.ir import Function, instructions
from stratus.model.resolved import ResolvedModel
from stratus.model.site import Site

#: No advice is given if fewer cells are within reach, because a loop's form then matters little.
MIN_CELLS = 25

REGROUP = (
    "This loop would be about twice as fast if each value were written `((wz * wy) * wx) * value`, "
    "with the same weights for every field. Mind the brackets: `w * (a * b)`, not `w * a * b`."
)
_SINGLY = "These transitions are added one at a time, which is two to five times slower. "
NOT_PLAIN = _SINGLY + (
    "Emit only to the iteration's own cell, not from an inner loop, and use no `break` or `return`."
)
ORDERED = " With `Ordered` fields, have one `emit` that every iteration reaches."
TOO_LARGE = _SINGLY + "Use a shorter reach, fewer fields, or `emit.spread`."
NOT_NEARBY = _SINGLY + "Loop over `nearby(obs)`, or use `emit.spread`."

# What keeps a model off the fast path.
ONLY_SPREADS = "The fast path takes only `emit.spread`, or a loop that is equivalent to it."
ONLY_INTERPOLATE = (
    "On the fast path, only `state.interpolate(obs)` interpolates or reads for a trigger."
)
FIXED_OFFSETS = "The fast path reads a neighbour only at a constant offset, or at one of a few."
FIXED_LOOPS = "The fast path takes a loop only if its length is constant."
NO_MATRICES = "The fast path takes no decomposition, and only the smallest matrix products."
NO_ARRAYS = "The fast path takes a list or an array only if its length and indices are constant."


def single_emits(functions: list[Function]) -> Iterator[Site]:
    """The emits that log one transition at a time."""
    for function in functions:
        emits = (it.detail for it in instructions(function.blocks) if it.op == "emit")
        yield from (emit.line._replace(note=ONLY_SPREADS) for emit in emits)


def slow_emits(model: ResolvedModel, functions: list[Function]) -> Iterator[tuple[Site, str]]:
    """The emits that send transitions to many cells one at a time, each with advice."""
    if math.prod(2 * cells + 1 for cells in model.emit) < MIN_CELLS:
        return
    # An ordered vector is kept one transition at a time, whatever the loop's form.
    if model.ordered and len(model.lanes) > len(model.transition):
        return
    for function in functions:
        for emit in (it.detail for it in instructions(function.blocks) if it.op == "emit"):
            loops = [loop.over for loop in emit.loops if loop.over]
            if "nearby" in loops:
                too_large = record_bytes(model) > MAX_BOXES_BYTES
                yield emit.line, TOO_LARGE if too_large else NOT_PLAIN + ORDERED * model.ordered
            elif len(loops) >= max(model.ndim, 2):
                yield emit.line, NOT_NEARBY
