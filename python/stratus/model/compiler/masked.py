"""Masked arrays in which nothing is masked, which is how netCDF4 gives every table.

They differ from plain arrays in two ways. Their operators take a Python number as int64 or
float64, so they widen a narrow table. And they mask a result that is outside a function's domain.
Compiled code has no masks, so that makes the model fail.
"""

import dataclasses
import functools
import math
import operator
from collections.abc import Callable
from typing import Any

import numpy as np

from stratus.model.compiler import arithmetic, arrays, elementwise, lists, registry
from stratus.model.compiler.errors import UserCodeError
from stratus.model.compiler.flow import Flow
from stratus.model.compiler.values import (
    Array,
    Choice,
    Mark,
    MaskedTable,
    NumberType,
    Origin,
    Scalar,
    is_constant,
    number_type,
)

_EITHER = Mark.MASKED | Mark.MAY_BE_MASKED
_ADVICE = "Make the table a plain array, with `np.asarray(...)`"
_WOULD_MASK = f"ValueError: NumPy masks this result of a masked array. {_ADVICE}"

#: Given a masked array, these give a plain one.
_TO_PLAIN = {
    *("array", "asarray", "copy", "digitize", "full", "interp", "outer", "searchsorted", "where"),
}
#: These give a masked array, as ufuncs and methods do.
_TO_MASKED = {
    *("clip", "cumsum", "diff", "flip", "ones_like", "ravel", "reshape", "roll", "round", "sort"),
    *("full_like", "max", "min", "transpose", "unique", "zeros_like"),
}
#: These apply the operators of a masked array to their arguments.
_COMPARING = {"__contains__", "allclose", "isclose"}
_DIVISIONS = {"/", "//", "%", "divide", "floor_divide", "fmod", "remainder"}
_PARTIAL = {
    *("**", "arccos", "arccosh", "arcsin", "arctanh", "log", "log10", "log2", "sqrt", *_DIVISIONS)
}


def marks_of(flow: Flow, value: Any) -> Mark:
    """Whether a value is a masked array, or is a short sequence that holds one."""
    if isinstance(value, Array):
        return value.marks & _EITHER
    if isinstance(value, MaskedTable) or type(value) is np.ma.MaskedArray:
        return Mark.MASKED
    items = value.options if isinstance(value, Choice) else lists.known_items(flow, value) or ()
    arrays_only = (it for it in items if isinstance(it, Array | np.ndarray))
    return functools.reduce(operator.or_, (marks_of(flow, it) for it in arrays_only), Mark.NONE)


def binary(flow: Flow, symbol: str, a: Any, b: Any) -> Any:
    """An operator that works by element, on operands of which one may be a masked array."""
    marks = marks_of(flow, a) | marks_of(flow, b)
    if not marks or not any(
        isinstance(it, Array | np.ndarray) for it in (a, b) if marks_of(flow, it)
    ):
        return elementwise.binary(flow, symbol, a, b)
    is_narrow = any(NumberType(it.dtype.str[1:]).is_narrow for it in (a, b) if hasattr(it, "dtype"))
    # The bitwise operators are those of a plain array.
    if is_narrow and symbol not in ("&", "|", "^", "<<", ">>"):
        widened = [_as_numpys(flow, it) for it in (a, b)]
        if Mark.MASKED not in marks and (widened[0] is not a or widened[1] is not b):
            raise UserCodeError(f"this may be a masked array, which NumPy would widen. {_ADVICE}.")
        a, b = widened
    return _marked(flow, symbol, elementwise.binary(flow, symbol, a, b), b, marks)


def _as_numpys(flow: Flow, value: Any) -> Any:
    type = number_type(value)
    if type is None or type.origin is Origin.NUMPY:
        return value
    if is_constant(value):
        return np.array(value)[()]
    strong = dataclasses.replace(type, origin=Origin.NUMPY, may_be_integer=False)
    return Scalar(arithmetic.cast(flow, value, type.dtype), strong)


def call(flow: Flow, function: Any, arguments: Any, keywords: Any, run: Callable[..., Any]) -> Any:
    """Calls one of NumPy's functions on plain arrays, by `run(arguments, keywords)`."""
    is_method = is_array_method(function)
    given = arguments[:1] if is_method else [*arguments, *keywords.values()]
    marks = functools.reduce(operator.or_, (marks_of(flow, it) for it in given), Mark.NONE)
    if not marks and not any(marks_of(flow, it) for it in arguments):
        return run(arguments, keywords)
    name, plain = function.__name__, functools.partial(_unmarked, flow)
    if marks and name in _COMPARING:
        arguments = [_as_numpys(flow, it) for it in arguments]
        keywords = {key: _as_numpys(flow, it) for key, it in keywords.items()}
    result = run(tuple(map(plain, arguments)), {k: plain(v) for k, v in keywords.items()})
    if not marks or (name in _TO_PLAIN and not is_method):
        return result
    is_known = is_method or isinstance(function, np.ufunc) or name in _TO_MASKED
    is_known &= all(isinstance(it, Array | np.ndarray) for it in given if marks_of(flow, it))
    return _marked(flow, name, result, given[-1], marks if is_known else Mark.MAY_BE_MASKED)


def is_array_method(function: Any) -> bool:
    owner = registry.METHODS[np.ndarray].__qualname__
    return registry.has_own_code(function) and function.__qualname__.startswith(f"{owner}.")


def _unmarked(flow: Flow, value: Any) -> Any:
    if not marks_of(flow, value):
        return value
    if isinstance(value, Choice):
        return flow.cases(value, lambda option: _unmarked(flow, option))
    if isinstance(value, Array | np.ndarray):
        value = flow.stand_in(value)
        return dataclasses.replace(value, marks=value.marks & ~_EITHER)
    return tuple(_unmarked(flow, it) for it in lists.known_items(flow, value) or ())


def _marked(flow: Flow, name: str, result: Any, last: Any, marks: Mark) -> Any:
    """The result of the function or operator `name`, whose last argument was `last`."""
    if isinstance(result, Choice):
        return flow.cases(result, lambda option: _marked(flow, name, option, last, marks))
    if name == "eigh":
        return result._replace(eigenvectors=arrays.marked(flow, result.eigenvectors, marks))
    if not isinstance(result, Array | np.ndarray):
        return result
    result = flow.stand_in(result)

    def require(values: Any, is_good: Callable[[Any], Any]) -> None:
        def check(value: Any) -> None:
            flow.require(is_good(arithmetic.as_float(flow, value)), _WOULD_MASK)

        if number_type(values):
            return check(values)
        items = [arrays.as_array(flow, values)]
        arrays.for_each(flow, items, lambda item: check(arrays.load(flow, item)))

    if name in _PARTIAL and result.dtype.kind == "f":
        require(result, lambda value: value.abs() < math.inf)
    elif name in _DIVISIONS:
        require(last, lambda value: value.compare("!=", 0))
    return arrays.marked(flow, result, Mark.MASKED if Mark.MASKED in marks else marks)
