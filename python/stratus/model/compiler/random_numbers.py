"""`random()` and `normal()` of `cell` and `obs`. `stratus.model.random_numbers` defines them."""

import math
from collections.abc import Callable

from stratus.model.compiler.abi import Slot
from stratus.model.compiler.ir import F64, I32, I64, Value
from stratus.model.compiler.model_flow import ModelFlow
from stratus.model.random_numbers import MULTIPLIER, PARITY, ROTATIONS, ROW_SHIFT, STREAM_SHIFT
from stratus.model.resolved import record_dtype

#: Gives the two words of the counter for the present cell or observation.
Place = Callable[[ModelFlow], tuple[Value, Value]]


def of_cell(flow: ModelFlow) -> tuple[Value, Value]:
    scope, index = flow.scope, flow.scope.word(0)
    for axis in flow.model.axes:
        index = index * scope.frame(Slot.SHAPE + axis) + scope[f"centre.{axis}"]
    return index, scope.word((1 + flow.model.stage) << STREAM_SHIFT)


def of_observation(flow: ModelFlow) -> tuple[Value, Value]:
    scope, hashed = flow.scope, flow.scope.word(0)
    for offset in range(0, record_dtype(flow.model.observation).itemsize, 4):
        hashed = (hashed ^ scope["obs"].load(I32, offset).cast("zext", I64)) * MULTIPLIER
        hashed ^= hashed.apply("lshr", 32)
    flow.note_obstacle("only the sandbox knows an observation's row, which keys this number.")
    row = flow.call("row", scope["item"].to(I32), result=I32)
    return hashed, row.to(I64) << ROW_SHIFT


def uniform(flow: ModelFlow, place: Place) -> Value:
    return _draw(flow, place)[0]


def normal(flow: ModelFlow, place: Place) -> Value:
    a, b = _draw(flow, place)
    radius = (flow.call_math("log", 1 - a) * -2).intrinsic("sqrt")
    return radius * flow.call_math("cos", b * math.tau)


def _draw(flow: ModelFlow, place: Place) -> list[Value]:
    scope, (first, second) = flow.scope, place(flow)
    draws = scope["draws"]
    scope["draws"] = draws + 1
    step = (scope.frame(Slot.ITERATION) - 1) * flow.model.substeps
    if flow.model.substeps > 1:
        step += scope.frame(Slot.SUBSTEP)
    words = _threefry((scope.frame(Slot.SEED), step), (first, second + draws))
    return [word.apply("lshr", 11).to(F64) * 2.0**-53 for word in words]


def _threefry(key: tuple[Value, Value], counter: tuple[Value, Value]) -> tuple[Value, Value]:
    keys = (*key, key[0] ^ key[1] ^ PARITY)
    a, b = counter[0] + keys[0], counter[1] + keys[1]
    for number in range(1, 21):
        bits = ROTATIONS[(number - 1) % 8]
        a += b
        b = ((b << bits) | b.apply("lshr", 64 - bits)) ^ a
        if number % 4 == 0:
            turn = number // 4
            a, b = a + keys[turn % 3], b + keys[(turn + 1) % 3] + turn
    return a, b
