"""The weights of `emit.spread`, from its window along each axis."""

from typing import Any

from stratus.model.compiler.abi import WHOLE_WINDOW_VERSION
from stratus.model.compiler.arithmetic import as_float
from stratus.model.compiler.errors import UserCodeError
from stratus.model.compiler.flow import Loop
from stratus.model.compiler.ir import F64, Value, instructions
from stratus.model.compiler.loop_analysis import LoopAnalysis
from stratus.model.compiler.model_flow import ModelFlow
from stratus.model.compiler.spreads import MAX_UNROLLED_WEIGHTS, count_weights


def write_weights(flow: ModelFlow, axis: int, window: Any) -> None:
    """Writes a weight for each offset within the model's reach.

    The host ignores those beyond the grid or the row's own reach. Python does not call the window
    there, so one that could fail is called for the last cell again.
    """
    scope, reach = flow.scope, flow.model.emit[axis]
    is_clipped = flow.interface > WHOLE_WINDOW_VERSION and _may_fail(flow, axis, window)
    is_unrolled = count_weights(flow) <= MAX_UNROLLED_WEIGHTS and not flow.model.outside
    if is_unrolled and not is_clipped:
        for offset, distance in enumerate(scope.distances(axis), -reach):
            weight = _weigh(flow, window, distance)
            scope.weight_address(axis, offset).store(weight)
        return

    def visit(loop: Loop) -> None:
        offset = loop.counter - reach
        index = (
            scope.reached_index(axis, offset) if is_clipped else scope[f"centre.{axis}"] + offset
        )
        weight = _weigh(flow, window, (index.to(F64) - scope.position(axis)).abs())
        scope.weight_address(axis, offset).store(weight)

    loop = flow.repeat(flow.place("window", axis), lambda loop: loop.counter <= 2 * reach, visit)
    if is_unrolled and loop.back_edge:
        loop.back_edge.hint = "unroll"


def _may_fail(flow: ModelFlow, axis: int, window: Any) -> bool:
    """Whether the window could raise at some distance, or never return."""
    point = flow.checkpoint()
    _weigh(flow, window, flow.scope.position(axis).abs())
    blocks = flow.function.blocks[point.blocks :]
    order = {block: number for number, block in enumerate(blocks)}
    has_loop = any(
        order.get(it, -1) >= order[block] for block in blocks for it in block.predecessors
    )
    has_check = any(it.op in ("check", "allocate", "recurse") for it in instructions(blocks))
    raises = any(block.ending is not None for block in blocks)
    flow.roll_back(point)
    return has_loop or has_check or raises


def _weigh(flow: ModelFlow, window: Any, distance: Value) -> Value:
    """Python calls a window once for each cell, so a window must have no effects."""
    older, assigned = set(flow.variables), len(flow.assignments)
    flow.start_block(flow.block)
    start = len(flow.function.blocks) - 1
    weight = as_float(flow, flow.invoke(window, distance))
    blocks = flow.function.blocks[start:]
    if older & set(flow.assignments[assigned:]) or LoopAnalysis(blocks, {}).changes_older_memory():
        raise UserCodeError(
            "a window must only compute a number. It cannot emit or change anything."
        )
    return weight
