"""Applies an operation on numbers to each item of arrays, with NumPy's broadcasting."""

from collections.abc import Callable
from typing import Any

import numpy as np

from stratus.model.compiler import arithmetic, arrays, lists
from stratus.model.compiler.errors import UserCodeError
from stratus.model.compiler.flow import Flow
from stratus.model.compiler.registry import primitive
from stratus.model.compiler.values import (
    Array,
    Mark,
    NumberType,
    Origin,
    Scalar,
    is_constant,
    number_type,
)


def apply(flow: Flow, function: Callable[..., Any], *operands: Any) -> Any:
    """Applies `function` elementwise, with broadcasting. With no arrays, it is called once."""
    if all(map(number_type, operands)):
        return function(*operands)
    for operand in operands:
        if operand is None:
            flow.refuse("it needs a number or an array here, not None.", operand)
    values = [it if number_type(it) else arrays.as_array(flow, it) for it in operands]
    inputs = [it for it in values if isinstance(it, Array)]
    shape = _common_shape(flow, inputs)
    views = [arrays.broadcast_to(flow, it, shape) for it in inputs]

    def compute(*items: Array) -> Any:
        loaded = (arrays.load(flow, item) for item in items)
        return function(*[next(loaded) if isinstance(it, Array) else it for it in values])

    point = flow.checkpoint()
    first = compute(*(arrays.view(it, it.pointer, (), ()) for it in views))
    flow.roll_back(point)
    type = arithmetic.type_of(flow, first)
    result = arrays.allocate(flow, shape, np.dtype(type.dtype), any(it.permuted for it in inputs))
    arrays.for_each(flow, [result, *views], lambda to, *at: arrays.store(flow, to, compute(*at)))
    doubtful = [it for it in inputs if Mark.FLOAT_IF_EMPTY in it.marks]
    if type.dtype != "f8" and any(type.dtype != "b1" or it.dtype == np.bool_ for it in doubtful):
        result = arrays.marked(flow, result, Mark.FLOAT_IF_EMPTY)
    return arrays.marked(flow, result, Mark.MAY_BE_BOOLEAN) if type.may_be_boolean else result


def _common_shape(flow: Flow, inputs: list[Array]) -> tuple[Any, ...]:
    """`broadcast_to` checks that each input fits it."""
    shape: list[Any] = [1] * max(it.ndim for it in inputs)
    for array in inputs:
        for axis, length in enumerate(array.shape, len(shape) - array.ndim):
            if isinstance(length, int) and length != 1:
                shape[axis] = length
            elif shape[axis] is not length:
                shape[axis] = flow.select(flow.compare("==", shape[axis], 1), length, shape[axis])
    return tuple(shape)


def binary(flow: Flow, symbol: str, a: Any, b: Any) -> Any:
    def on_numbers(x: Any, y: Any) -> Any:
        result = arithmetic.binary(flow, symbol, x, y, is_ufunc=True)
        if symbol != "**" or not number_type(b) or result.type.dtype != "f8":
            return result
        if is_constant(b) and b != 0.5:
            return result
        # NumPy takes a square root if the exponent is the single number 0.5. Only -inf and -0.0
        # show the difference.
        root = arithmetic.as_float(flow, x).intrinsic("sqrt")
        chosen = root.where(arithmetic.as_float(flow, y).equals(0.5), result.value)
        return Scalar(chosen, NumberType("f8", Origin.NUMPY))

    return apply(flow, on_numbers, a, b)


def update(flow: Flow, target: Array, result: Array) -> None:
    """Stores the result of `target + other`, or the like, for `target += other`."""
    if not target.writable:
        raise UserCodeError(lists.READ_ONLY)
    if not isinstance(result, Array) or result.ndim > target.ndim:
        raise UserCodeError("an array cannot change its dimensions in place.")
    if not np.can_cast(result.dtype, target.dtype, "same_kind"):
        raise UserCodeError(
            f"an array of {target.dtype} cannot hold {result.dtype}. Write `a = a + b`, or make "
            "the array with floats."
        )
    if target.dtype.kind != "f" and Mark.FLOAT_IF_EMPTY not in target.marks:
        arrays.check_dtype_is_known(flow, result)
    arrays.assign(flow, target, result)


def _map(flow: Flow, function: Any, *operands: Any) -> Any:
    return apply(flow, lambda *items: flow.invoke(function, *items), *operands)


#: For `library`, whose function is then compiled for each item.
map_items = primitive(_map)
