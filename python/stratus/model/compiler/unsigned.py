"""Integers from 0 to `2**64 - 1`, as hashes use them.

An `np.uint64` is unsigned. So is a Python integer that has been masked to 64 bits, and whatever is
computed from it, until a shift, a mask or a remainder makes it smaller. Like every integer, it
wraps round at 64 bits.
"""

import operator
from collections.abc import Callable
from typing import Any

import numpy as np

from stratus.model.compiler.errors import UserCodeError
from stratus.model.compiler.flow import Flow
from stratus.model.compiler.ir import BOOL, I64, Value
from stratus.model.compiler.merging import convert, unsigned_bits
from stratus.model.compiler.values import NumberType, Origin, is_constant, number_type, typed

_WRAPPING = {"+": "add", "-": "sub", "*": "mul", "&": "and", "|": "or", "^": "xor"}
_PREDICATES = {"<": "ult", "<=": "ule", ">": "ugt", ">=": "uge", "==": "eq", "!=": "ne"}


def _is_unsigned(value: Any) -> bool:
    is_large = type(value) is int and 2**63 <= value < 2**64
    return is_large or getattr(number_type(value), "dtype", None) == "u8"


def applies(symbol: str, a: Any, b: Any) -> bool:
    """Whether an operator on two integers is this module's."""
    if symbol == "/":
        return False
    if symbol == "%" and type(b) is int and b == 2**64:
        return True
    if symbol in _PREDICATES and any(type(it) is int and it >= 2**64 for it in (a, b)):
        return True
    # With other operators, a signed integer and a large constant give a signed result.
    counts = symbol in ("&", "|", "^") or symbol in _PREDICATES
    return any(_is_unsigned(it) and (counts or type(it) is not int) for it in (a, b))


def binary(flow: Flow, symbol: str, a: Any, b: Any, origin: Origin) -> Any:
    if symbol in _PREDICATES:
        return typed(_compare(flow, symbol, a, b), NumberType("b1", origin))
    if origin is not Origin.PYTHON:
        _check_numpy_operands(flow, a, b)
    if symbol == "%" and type(b) is int and b == 2**64:
        symbol, b = "&", 2**64 - 1
    x, y = (flow.value(unsigned_bits(it), I64) for it in (a, b))
    is_small = [is_constant(it) and 0 <= it < 2**63 for it in (a, b)]
    if symbol in _WRAPPING:
        result, fits = x.apply(_WRAPPING[symbol], y), symbol == "&" and any(is_small)
    elif symbol in ("<<", ">>") and _is_unsigned(a):
        flow.require(y >= 0, "ValueError: negative shift count")
        result = x.apply("shl" if symbol == "<<" else "lshr", y.at_most(63)).where(y < 64, 0)
        fits = symbol == ">>" and is_small[1] and b > 0
    elif symbol in ("%", "//") and _is_unsigned(a):
        is_positive = y.compare("!=", 0) if _is_unsigned(b) else y > 0
        flow.require(is_positive, "ValueError: a 64-bit hash needs a divisor above zero")
        result = x.apply("urem" if symbol == "%" else "udiv", y)
        fits = not _is_unsigned(b) if symbol == "%" else is_small[1] and b > 1
    else:
        raise UserCodeError(f"`{symbol}` does not take an unsigned 64-bit integer here.")
    return typed(result, NumberType("i8" if fits and origin is Origin.PYTHON else "u8", origin))


def unary(function: Callable[[Any], Any], x: Value, origin: Origin) -> Any:
    """`-` and `~` make Python's integer negative, and wrap NumPy's round."""
    if function in (operator.abs, operator.pos):
        return typed(x, NumberType("u8", origin))
    if origin is Origin.EITHER:
        raise UserCodeError("this is an `np.uint64` on some paths only. Use `int(...)`.")
    return typed(function(x), NumberType("i8" if origin is Origin.PYTHON else "u8", origin))


def _check_numpy_operands(flow: Flow, *operands: Any) -> None:
    """NumPy makes a float of an `np.uint64` and a signed integer of its own."""
    kinds: list[Any] = [number_type(it) for it in operands]
    if not any(it.dtype == "u8" and it.origin is not Origin.PYTHON for it in kinds):
        raise UserCodeError("it mixes a 64-bit hash with a number of NumPy. Use `int(...)`.")
    for operand, kind in zip(operands, kinds, strict=True):
        if kind.origin is not Origin.PYTHON and not np.can_cast(kind.dtype, "u8"):
            raise UserCodeError("it mixes `np.uint64` with a signed integer. Use `int(...)`.")
        if not _is_unsigned(operand):
            is_valid = flow.value(convert(operand, I64), I64) >= 0
            flow.require(is_valid, "OverflowError: a number does not fit in uint64")


def _compare(flow: Flow, symbol: str, a: Any, b: Any) -> Value:
    """A negative number is below every unsigned one, and `2**64` is above."""
    for left, right, is_less in ((a, b, False), (b, a, True)):
        if type(left) is int and left >= 2**64 and not is_constant(right):
            return flow.value(symbol in (("<", "<=", "!=") if is_less else (">", ">=", "!=")), BOOL)
    x, y = (flow.value(unsigned_bits(it), I64) for it in (a, b))
    result = flow.add("compare", BOOL, f"icmp {_PREDICATES[symbol]} i64 {{}}, {{}}", x, y)
    if not _is_unsigned(a):
        return result.where(x >= 0, symbol in ("<", "<=", "!="))
    return result if _is_unsigned(b) else result.where(y >= 0, symbol in (">", ">=", "!="))
