"""Operators on single numbers, with Python's rules or NumPy's as the operands require."""

import dataclasses
import math
import operator
from collections.abc import Callable
from typing import Any

import numpy as np

from stratus.model.compiler import unsigned
from stratus.model.compiler.errors import UserCodeError
from stratus.model.compiler.flow import Flow
from stratus.model.compiler.folding import MAX_MULTIPLIED_EXPONENT, multiplied, small_exponent
from stratus.model.compiler.ir import BOOL, F32, F64, I64, Value
from stratus.model.compiler.merging import convert
from stratus.model.compiler.values import (
    Choice,
    NumberType,
    Origin,
    describe,
    is_constant,
    number_type,
    python_type,
    typed,
)

COMPARISONS = ("<", "<=", ">", ">=", "==", "!=")

DOMAIN = "ValueError: math domain or range error"
BY_ZERO = "ZeroDivisionError: division by zero"
NOT_AN_INTEGER = "ValueError: a NaN, an infinity or a number beyond 64 bits is not an integer"
NEGATIVE_POWER = "ValueError: an integer has a negative power. Make the base a float, as in 2.0"
UNKNOWN_BOOLEAN = "Python's and NumPy's booleans differ here. Use `int(...)`, `or` or `not`."


def type_of(flow: Flow, value: Any) -> NumberType:
    if (type := number_type(value)) is None:
        flow.refuse(f"it needs a number here, not {describe(value)}.", value)
    return type


def as_float(flow: Flow, value: Any) -> Value:
    """`float(value)`."""
    if isinstance(value, Choice):
        return flow.cases(value, lambda option: as_float(flow, option))
    type_of(flow, value)
    return flow.value(convert(value, F64), F64)


def as_index(flow: Flow, value: Any) -> Any:
    """Like `as_integer`, where Python calls `__index__`. NumPy's booleans have none since 2.3."""
    if isinstance(value, Choice):
        return flow.cases(value, lambda option: as_index(flow, option))
    if python_type(value) is np.bool_:
        flow.fail("TypeError: a boolean of NumPy is not an integer. Use `int`")
    return as_integer(flow, value)


def as_integer(flow: Flow, value: Any) -> Any:
    """An integer, as a Python `int` or an `ir.Value`. A float is refused, as it is by Python."""
    if isinstance(value, Choice):
        return flow.cases(value, lambda option: as_integer(flow, option))
    if (type := number_type(value)) is None or type.dtype[0] == "f":
        advice = " Use `round` or `int`." if type else ""
        flow.refuse(f"it needs an integer here, not {describe(value)}.{advice}", value)
    return (
        cast(flow, value, "i8")
        if type.dtype == "u8" and not is_constant(value)
        else convert(value, I64)
    )


def to_integer(flow: Flow, value: Value) -> Value:
    """Drops the fraction of a float."""
    flow.require(value.abs() < 2.0**63, NOT_AN_INTEGER)
    return value.to(I64)


def truth(flow: Flow, value: Any) -> Value:
    raw = flow.value(convert(value, type_of(flow, value).ir_type), type_of(flow, value).ir_type)
    return raw if raw.type == BOOL else raw.compare("!=", 0)


def cast(flow: Flow, value: Any, dtype: str) -> Value:
    """Converts a number as storing it in an array does. A value that does not fit is an error."""
    source = type_of(flow, value).dtype
    if dtype == "b1":
        return truth(flow, value)
    if dtype[0] == "f":
        exact = as_float(flow, value)
        return exact if dtype in ("f8", source) else exact.to(F32).to(F64)
    whole = to_integer(flow, as_float(flow, value)) if source[0] == "f" else convert(value, I64)
    if source == "u8" != dtype:
        flow.require(
            flow.value(whole, I64) >= 0,
            f"OverflowError: a number does not fit in {np.dtype(dtype)}",
        )
    if dtype not in ("i8", source):
        low, high = np.iinfo(dtype).min, min(np.iinfo(dtype).max, 2**63 - 1)
        note = f"OverflowError: a number does not fit in {np.dtype(dtype)}"
        flow.require((whole >= low) & (whole <= high), note)
    return flow.value(whole, I64)


def narrow(value: Value, dtype: str) -> Value:
    """Rounds or wraps a result to a narrow type, and widens it again."""
    if dtype in ("b1", "i8", "f8"):
        return value
    if dtype == "f4":
        return value.to(F32).to(F64)
    return value.to(f"i{8 * int(dtype[1])}").cast("zext" if dtype[0] == "u" else "sext", I64)


def narrow_refusal(dtype: str) -> UserCodeError:
    wide = "float" if dtype[0] == "f" else "int"
    return UserCodeError(
        f"this is not supported for {np.dtype(dtype)}. Wrap the number in `{wide}(...)`, or "
        f"convert its table with `.astype({wide})`."
    )


def common_dtype(*types: NumberType) -> str:
    """NumPy's rule, under which a Python number takes the width of the other operand."""
    # Python's own unsigned integers are integers like any other, to a float.
    types = tuple(NumberType("i8") if it == NumberType("u8") else it for it in types)
    narrow_ones = [type.dtype for type in types if type.is_narrow]
    if not narrow_ones:
        return max((type.dtype for type in types), key=lambda dtype: "bif".find(dtype[0]))

    def with_unknown_as(origin: Origin) -> str:
        weak = (Origin.PYTHON, Origin.EITHER) if origin is Origin.PYTHON else (Origin.PYTHON,)
        samples = [
            np.dtype(it.dtype).type(0).item() if it.origin in weak else np.dtype(it.dtype)
            for it in types
        ]
        return np.result_type(*samples).str[1:]

    dtype = with_unknown_as(Origin.PYTHON)
    if dtype != with_unknown_as(Origin.NUMPY) or any(
        it.may_be_integer for it in types if dtype != "f4"
    ):
        raise narrow_refusal(narrow_ones[0])
    return dtype


def _common_origin(*types: NumberType) -> Origin:
    origins = {type.origin for type in types}
    return next(it for it in (Origin.NUMPY, Origin.EITHER, Origin.PYTHON) if it in origins)


def may_all_be_booleans(*types: NumberType) -> bool:
    """Whether the path that was taken decides if every one of these numbers is a boolean."""
    could_be = [type.may_be_boolean or type.dtype == "b1" for type in types]
    return all(could_be) and any(type.may_be_boolean for type in types)


def binary(flow: Flow, symbol: str, a: Any, b: Any, is_ufunc: bool = False) -> Any:
    """`is_ufunc` applies NumPy's rules even to Python's numbers."""
    types = type_of(flow, a), type_of(flow, b)
    origin = Origin.NUMPY if is_ufunc else _common_origin(*types)
    whole = all(type.dtype[0] != "f" for type in types)
    if whole and unsigned.applies(symbol, a, b):
        return unsigned.binary(flow, symbol, a, b, origin)
    if symbol in COMPARISONS:
        dtype = "i8" if whole else common_dtype(*types)
        result = cast(flow, a, dtype).compare(symbol, cast(flow, b, dtype))
        return typed(result, NumberType("b1", origin))
    dtype = common_dtype(*types)
    if dtype == "b1" and (logical := _on_booleans(flow, symbol, a, b, origin)) is not None:
        if origin is Origin.EITHER and symbol == "*":
            # The product of Python's booleans is an integer.
            return typed(logical.to(I64), NumberType("i8", origin, may_be_boolean=True))
        return typed(logical, NumberType("b1", origin))
    is_boolean = may_all_be_booleans(*types)
    if is_boolean and origin is not Origin.PYTHON and symbol not in ("&", "|", "^", "*", "/"):
        raise UserCodeError(UNKNOWN_BOOLEAN)
    is_boolean &= symbol in ("&", "|", "^") or (symbol == "*" and origin is not Origin.PYTHON)
    is_reciprocal = symbol == "**" and origin is Origin.PYTHON and is_constant(b) and b < 0
    if whole and (symbol == "/" or is_reciprocal):
        dtype = "f8"
    if dtype[0] == "f":
        result = narrow(_on_floats(flow, symbol, a, b, dtype, origin), dtype)
        type = _float_type(symbol, dtype, origin, *types)
        return typed(result, dataclasses.replace(type, may_be_boolean=is_boolean))
    if dtype == "u8":
        raise narrow_refusal(dtype)
    dtype = "i8" if dtype == "b1" else dtype
    result = narrow(_on_integers(flow, symbol, a, b, dtype, origin), dtype)
    is_flag = symbol in ("&", "|", "^") and any(type.may_be_flag for type in types)
    if is_flag:
        flow.require(result >= 0, "ValueError: a combination of flags is negative")
    return typed(result, NumberType(dtype, origin, may_be_flag=is_flag, may_be_boolean=is_boolean))


def _float_type(symbol: str, dtype: str, origin: Origin, *operands: NumberType) -> NumberType:
    integer = symbol != "/" and all(it.may_be_integer or it.dtype[0] != "f" for it in operands)
    doubtful = any(it.doubtful_zero for it in operands)
    doubtful |= integer and symbol in ("*", "//", "%", "neg")
    empty = symbol != "/" and any(it.may_be_empty for it in operands)
    empty &= all(it.may_be_empty or it.may_be_integer or it.dtype[0] != "f" for it in operands)
    if dtype != "f8":
        return NumberType(dtype, origin)
    return NumberType(dtype, origin, integer, doubtful, may_be_empty=empty)


def _on_booleans(flow: Flow, symbol: str, a: Any, b: Any, origin: Origin) -> Value | None:
    """The result, if it is a boolean too."""
    if origin is not Origin.PYTHON and symbol not in ("&", "|", "^", "*", "/"):
        if origin is Origin.EITHER and symbol == "-":
            return None
        if origin is Origin.EITHER or symbol != "+":
            raise UserCodeError(UNKNOWN_BOOLEAN)
    logic = {"&": "and", "|": "or", "^": "xor"}
    logic |= {} if origin is Origin.PYTHON else {"+": "or", "*": "and"}
    return truth(flow, a).apply(logic[symbol], truth(flow, b)) if symbol in logic else None


def power(flow: Flow, x: Value, y: Value) -> Value:
    """C's `pow`. The shortcuts give the same bits as the nodes' own function."""
    exponent = y.detail if y.op == "constant" else None
    if exponent == 0.5:
        return x.like(math.inf).where(x.equals(-math.inf), x.intrinsic("sqrt").abs())
    if exponent in (-1, 1, 2):
        return x.like(1) / x if exponent == -1 else multiplied(x, int(exponent), x.like(1))
    return x.inexact("pow", y)


def _multiplied_if_small(x: Value, exponent: Value, otherwise: Value) -> Value:
    """A power has the same bits whether or not unrolling has made its exponent a constant."""
    result = x.like(1)
    for bit in range(MAX_MULTIPLIED_EXPONENT.bit_length()):
        result, x = (result * x).where((exponent & 1 << bit).compare("!=", 0), result), x * x
    return result.where((exponent >= 0) & (exponent <= MAX_MULTIPLIED_EXPONENT), otherwise)


def _on_floats(flow: Flow, symbol: str, a: Any, b: Any, dtype: str, origin: Origin) -> Value:
    x, y = cast(flow, a, dtype), cast(flow, b, dtype)
    if symbol in ("/", "//", "%") and origin is not Origin.NUMPY:
        flow.require(bool(b) if is_constant(b) else y.compare("!=", 0), BY_ZERO)
    if symbol in ("+", "-", "*", "/"):
        return x.apply({"+": "fadd", "-": "fsub", "*": "fmul", "/": "fdiv"}[symbol], y)
    if symbol not in ("**", "//", "%"):
        raise UserCodeError(f"`{symbol}` needs integers or booleans, not floats.")
    exponent = small_exponent(b) if symbol == "**" else None
    if dtype == "f4" and exponent != 2:
        raise narrow_refusal(dtype)
    if exponent is not None:
        return multiplied(x, exponent, x.like(1))
    if symbol == "**":
        result = power(flow, x, y)
        if origin is not Origin.NUMPY:
            require_in_domain(flow, result, x, y)
        if type_of(flow, b).dtype[0] in "iu" and not is_constant(b):
            return _multiplied_if_small(x, convert(b, I64), result)
        return result
    remainder = flow.call_math("fmod", x, y)
    wrong_side = remainder.compare("!=", 0) & ((y < 0) ^ (remainder < 0))
    if symbol == "%":
        zero = y.like(0).intrinsic("copysign", y)
        return (remainder + y).where(wrong_side, zero.where(remainder.equals(0), remainder))
    # CPython's and NumPy's algorithm, which corrects the rounding of the quotient.
    quotient = (x - remainder) / y
    quotient = (quotient - 1).where(wrong_side, quotient)
    whole = (quotient.floor() + 1).where(quotient - quotient.floor() > 0.5, quotient.floor())
    whole = y.like(0).intrinsic("copysign", x / y).where(quotient.equals(0), whole)
    return (x / y).where(y.equals(0), whole)


def require_in_domain(flow: Flow, result: Value, *arguments: Value) -> None:
    """CPython's rule: only a NaN may give a NaN, and only an infinity may give an infinity."""
    with flow.if_then(~(result.abs() < math.inf), "unlikely"):
        finite = ordered = flow.value(True, BOOL)
        for argument in arguments:
            finite &= argument.abs() < math.inf
            ordered &= argument.equals(argument)
        flow.require(~(finite | (ordered & ~result.equals(result))), DOMAIN)


def _wrapped(symbol: str, value: Any) -> Any:
    """These operators give the same low 64 bits if a large constant is wrapped first."""
    if type(value) is int and symbol in ("+", "-", "*", "|", "^") and abs(value) < 2**64:
        return (value + 2**63) % 2**64 - 2**63
    return value


def _on_integers(flow: Flow, symbol: str, a: Any, b: Any, dtype: str, origin: Origin) -> Value:
    x = cast(flow, _wrapped(symbol, a), dtype)
    is_power_of_two = type(b) is int and 0 < b <= 2**63 and b.bit_count() == 1
    if symbol in ("%", "//") and is_power_of_two and dtype == "i8":
        return x & (b - 1) if symbol == "%" else x >> (b.bit_length() - 1)
    y = cast(flow, _wrapped(symbol, b), dtype)
    if op := {"+": "add", "-": "sub", "*": "mul", "&": "and", "|": "or", "^": "xor"}.get(symbol):
        return x.apply(op, y)
    if symbol in ("<<", ">>"):
        flow.require(y >= 0, "ValueError: negative shift count")
        # WebAssembly takes the count modulo 64.
        return x >> y.at_most(63) if symbol == ">>" else (x << y.at_most(63)).where(y < 64, 0)
    if symbol == "**":
        if (exponent := small_exponent(b)) is not None:
            return multiplied(x, exponent, x.like(1))
        flow.require(y >= 0, NEGATIVE_POWER)
        return flow.value(flow.invoke(_integer_power, x, y), I64)
    if origin is not Origin.NUMPY:
        flow.require(y.compare("!=", 0), BY_ZERO)
    # WebAssembly traps on a divisor of 0, and may on one of -1.
    is_ordinary = (y > 0) | (y < -1)
    divisor = y.where(is_ordinary, 1)
    remainder = x.apply("srem", divisor)
    wrong_side = remainder.compare("!=", 0) & ((remainder ^ divisor) < 0)
    if symbol == "%":
        return (remainder + divisor).where(wrong_side, remainder)
    return (x.apply("sdiv", divisor) - wrong_side.to(I64)).where(is_ordinary, x * y)


def _integer_power(base: int, exponent: int) -> int:
    """`base ** exponent`, by repeated squaring. This function is compiled into the model."""
    result = 1
    while exponent:
        if exponent & 1:
            result *= base
        base, exponent = base * base, exponent >> 1
    return result


def unary(flow: Flow, function: Callable[[Any], Any], value: Any) -> Any:
    """`function` is `neg`, `pos`, `invert` or `abs`, from the module `operator`."""
    type = type_of(flow, value)
    if function is operator.invert:
        if type.dtype[0] == "f":
            raise UserCodeError("`~` needs an integer or a boolean, not a float.")
        if type.may_be_flag or (type.dtype == "b1" and type.origin is Origin.EITHER):
            raise UserCodeError(
                "`~` of this value differs between its types. Use `int(...)` or `not`."
            )
    if type.may_be_boolean and type.origin is Origin.PYTHON:
        type = dataclasses.replace(type, may_be_boolean=False)
    elif type.may_be_boolean and function is operator.invert:
        raise UserCodeError(UNKNOWN_BOOLEAN)
    if type.dtype == "b1":
        if type.origin is Origin.NUMPY and function in (operator.invert, operator.abs):
            if function is operator.invert:
                return typed(~truth(flow, value), type)
            # `value` itself may stand for an array of no dimensions, and the result does not.
            return typed(truth(flow, value), type)
        if type.origin is Origin.NUMPY:
            raise UserCodeError(UNKNOWN_BOOLEAN)
        type = NumberType("i8", type.origin)
    if type.dtype == "u8":
        return unsigned.unary(function, cast(flow, value, "u8"), type.origin)
    x = cast(flow, value, type.dtype)
    result = x.abs() if function is operator.abs else x if function is operator.pos else function(x)
    if type.dtype == "f8" and function is operator.neg:
        type = _float_type("neg", "f8", type.origin, type)
    elif type.dtype == "f8" and function is operator.abs:
        type = dataclasses.replace(type, doubtful_zero=False)
    return typed(narrow(result, type.dtype), type)
