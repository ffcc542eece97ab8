"""Constant folding, which gives the bits that a node would compute, on any client.

Python itself computes the result, so only exactly rounded operations are folded. NumPy and the C
library choose their code for `exp`, `sin` and the like by the processor, so nodes compute those.
"""

import enum
import math
import operator
from collections.abc import Callable
from typing import Any

import numpy as np

from stratus.model.compiler.flow import Flow
from stratus.model.compiler.values import ConstantList, MaskedTable

_IMMUTABLE = (int, float, complex, str, type(None), enum.Enum, range, np.number, np.bool_, np.dtype)
_CONTAINERS = (list, dict, set, frozenset, np.ndarray)

#: Up to this exponent, a whole power is computed by multiplying.
MAX_MULTIPLIED_EXPONENT = 8

#: The functions of `math` and NumPy whose results are not exactly rounded.
_INEXACT = {
    *("acos", "acosh", "asin", "asinh", "atan", "atan2", "atanh", "cos", "cosh", "sin", "sinh"),
    *("arccos", "arccosh", "arcsin", "arcsinh", "arctan", "arctan2", "arctanh", "tan", "tanh"),
    *("exp", "exp2", "expm1", "log", "log10", "log1p", "log2", "logaddexp", "logaddexp2"),
    *("cbrt", "dist", "erf", "erfc", "float_power", "gamma", "hypot", "lgamma", "sinc"),
    *("pow", "power"),
}
_POWERS = (pow, operator.pow, np.power)
#: NumPy leaves these to BLAS, whose order of addition depends on the processor.
_INNER_PRODUCTS = (np.dot, np.inner, np.matmul, np.vecdot, operator.matmul)
_PRODUCTS = (*_INNER_PRODUCTS, np.linalg.norm)
_SUMS = (np.sum, np.nansum, np.mean, np.nanmean, np.average, np.var, np.std, np.trace, *_PRODUCTS)


def multiplied(base: Any, exponent: int, one: Any) -> Any:
    """A whole power of a number or an `ir.Value`, by repeated squaring."""
    result = one
    while exponent:
        if exponent & 1:
            result *= base
        base, exponent = base * base, exponent >> 1
    return result


def small_exponent(exponent: Any) -> int | None:
    """A float exponent of 2 also qualifies, since a square is exactly rounded either way."""
    if not isinstance(exponent, int | float | np.number | np.bool_):
        return None
    is_whole = isinstance(exponent, int | np.integer) or exponent == 2
    return int(exponent) if is_whole and 0 <= exponent <= MAX_MULTIPLIED_EXPONENT else None


def _is_data(value: Any, containers: tuple[type, ...] = ()) -> bool:
    if isinstance(value, slice):
        return _is_data((value.start, value.stop, value.step))
    if isinstance(value, tuple):
        return type(value) is not ConstantList and all(_is_data(it, containers) for it in value)
    return isinstance(value, (*_IMMUTABLE, *containers))


def _protected(flow: Flow, value: Any) -> Any:
    """A function that is given a table as `out=` must not change the user's own."""
    value, is_masked = flow.as_in_python(value), isinstance(value, MaskedTable)
    if isinstance(value, np.ndarray):
        value = value.view(np.ndarray if is_masked else type(value))
        value.flags.writeable = False
    return np.ma.masked_array(value) if is_masked else value


def fold(flow: Flow, function: Callable[..., Any], /, *arguments: Any, **keywords: Any) -> Any:
    """Calls a function that has no effects, if its arguments are constants.

    Returns `NotImplemented` if they are not, if the function does not take them, or if the result
    could be changed later, since each execution must then make its own.
    """
    if not _is_data((*arguments, *keywords.values()), (*_CONTAINERS, type)):
        return NotImplemented
    try:
        with np.errstate(all="ignore"):
            named = {name: _protected(flow, value) for name, value in keywords.items()}
            given = [_protected(flow, value) for value in arguments]
            result = function(*given, **named)
    except (AttributeError, TypeError):
        # NumPy's functions look for a method of their name on an argument that is no number.
        return NotImplemented
    except (ArithmeticError, LookupError, ValueError) as error:
        flow.fail(f"{type(error).__name__}: {error}")
    if not _is_data(result) or _sees_a_nans_sign(function, given):
        return NotImplemented
    if not _is_rounded(result):
        return result
    with np.errstate(all="ignore"):
        return _as_on_a_node(result, function, given, named)


def _sees_a_nans_sign(function: Any, arguments: list[Any]) -> bool:
    """The sign of a NaN that the client has computed depends on its processor."""
    return function in (math.copysign, np.copysign, np.signbit) and math.isnan(arguments[-1])


def _is_rounded(result: Any) -> bool:
    if isinstance(result, tuple):
        return any(map(_is_rounded, result))
    return isinstance(result, float | complex | np.inexact)


def _as_on_a_node(result: Any, function: Any, arguments: list[Any], named: dict[str, Any]) -> Any:
    """A function's result with a node's rounding, or `NotImplemented` if only a node knows it."""
    if function in _POWERS and len(arguments) == 2:
        base, exponent = arguments
        if isinstance(result, complex) and type(exponent) is int and abs(exponent) <= 100:
            return result
        count, is_single = small_exponent(exponent), isinstance(result, np.float32)
        if count is not None and (isinstance(result, float) or (is_single and count <= 2)):
            return multiplied(type(result)(base), count, type(result)(1))
    if function in _SUMS:
        return _added_in_order(result, function, arguments, named)
    name = getattr(function, "__name__", "")
    is_foreign = isinstance(function, np.ufunc) and getattr(np, name, None) is not function
    is_length = name in ("abs", "absolute") and isinstance(arguments[0], complex)
    return NotImplemented if name in _INEXACT or is_foreign or is_length else result


def _added_in_order(result: Any, function: Any, arguments: list[Any], named: dict[str, Any]) -> Any:
    """NumPy adds an array of Python's floats from left to right, as compiled code does."""
    if not isinstance(result, np.float64):
        return NotImplemented if function in _PRODUCTS else result
    if not math.isfinite(result):
        return result
    if function is np.linalg.norm and (len(arguments) > 1 or named):
        return NotImplemented
    if any(np.ma.is_masked(it) or np.iscomplexobj(it) for it in [*arguments, *named.values()]):
        return NotImplemented

    def as_objects(value: Any) -> Any:
        return np.array(value, float, order="C").astype(object)

    count = 2 if function in _INNER_PRODUCTS else 1
    arguments[:count] = map(as_objects, arguments[:count])
    named = {k: as_objects(v) if k in ("a", "b", "x") else v for k, v in named.items()}
    named.pop("dtype", None)
    try:
        return np.float64(function(*arguments, **named)) + 0.0
    except (ArithmeticError, AttributeError, TypeError):
        return NotImplemented
