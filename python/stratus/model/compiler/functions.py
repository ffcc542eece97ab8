"""The built-in functions, `math` functions and ufuncs that take single numbers and need
instructions of their own. The others are written in Python, in `library`."""

import dataclasses
import math
import operator
from collections.abc import Callable
from typing import Any

import numpy as np

from stratus.model.compiler import arithmetic, elementwise, registry
from stratus.model.compiler.arithmetic import (
    DOMAIN,
    as_float,
    as_index,
    as_integer,
    to_integer,
    type_of,
)
from stratus.model.compiler.errors import UserCodeError
from stratus.model.compiler.flow import Flow
from stratus.model.compiler.ir import I32, Value
from stratus.model.compiler.registry import Intrinsic, intrinsic, primitive
from stratus.model.compiler.values import (
    NUMPY_DTYPES,
    NumberType,
    Origin,
    Scalar,
    is_constant,
    number_type,
    python_type,
    typed,
)

#: The greatest `x` whose `exp` is finite.
MAX_EXPONENT = math.log(np.finfo(float).max)

#: LLVM has its own instructions for these. It replaces `exp` late, as `late.ll` explains.
_INSTRUCTIONS = {"sqrt", "exp", "fabs", "floor", "ceil", "trunc", "rint", "pow"}
#: These are exactly rounded, so computing a float32 result in float64 gives the same bits.
_EXACT = _INSTRUCTIONS - {"exp", "pow"} | {"copysign"}
#: These raise in Python where C gives a NaN or an infinity.
_PARTIAL = {
    *("acos", "acosh", "asin", "atanh", "cos", "cosh", "exp", "exp2", "expm1", "fmod", "gamma"),
    *("lgamma", "log", "log10", "log1p", "log2", "pow", "sin", "sinh", "sqrt", "tan"),
}
_TOTAL = {
    *("asinh", "atan", "atan2", "cbrt", "copysign", "erf", "erfc", "fabs", "hypot", "nextafter"),
    "tanh",
}
_BINARY = {"atan2", "copysign", "fmod", "hypot", "nextafter", "pow"}

DOUBTFUL_ZERO = (
    "the result depends on the sign of a zero, which an integer does not have. Where an argument "
    "comes from an integer such as 0, write a float such as 0.0."
)
SIGN_OF_A_NAN = (
    "ValueError: `copysign` cannot take its sign from a NaN, since that sign depends on the "
    "processor. Test it with `math.isnan` first"
)


def _with_sign_of(flow: Flow, size: Any, sign: Any) -> Value:
    """`copysign`, which takes a NaN as positive."""
    x, y = as_float(flow, size), as_float(flow, sign)
    _refuse_doubtful_zeros(flow, sign)
    return x.intrinsic("copysign", y.where(y.equals(y), 1.0))


def _refuse_doubtful_zeros(flow: Flow, *arguments: Any) -> None:
    if any(type_of(flow, argument).doubtful_zero for argument in arguments):
        raise UserCodeError(DOUBTFUL_ZERO)


def _copysign(flow: Flow, size: Any, sign: Any) -> Value:
    """This is the only way to see the sign of a NaN. So a result that is a NaN may have any."""
    x, y = as_float(flow, size), as_float(flow, sign)
    if y.op != "constant" or math.isnan(y.detail):
        flow.require(y.equals(y) | x.compare("!=", x), SIGN_OF_A_NAN)
    _refuse_doubtful_zeros(flow, sign)
    return _with_sign_of(flow, x, y)


def _compute(flow: Flow, name: str, *arguments: Any) -> Value:
    """C's function of this name."""
    if name == "copysign":
        return _copysign(flow, *arguments)
    first, *others = (as_float(flow, argument) for argument in arguments)
    if name == "atan2":
        _refuse_doubtful_zeros(flow, *arguments)
    if name == "pow":
        return arithmetic.power(flow, first, others[0])
    if name == "exp":
        return first.inexact(name)
    if name in _INSTRUCTIONS:
        return first.intrinsic(name, *others)
    return flow.call_math("tgamma" if name == "gamma" else name, first, *others)


def _with_arity(count: int, function: Callable[..., Any]) -> Callable[..., Any]:
    if count == 1:
        return lambda flow, a, /: function(flow, a)
    return lambda flow, a, b, /: function(flow, a, b)


def _math_function(name: str) -> Callable[..., Any]:
    def apply(flow: Flow, *arguments: Any) -> Value:
        result, x = _compute(flow, name, *arguments), as_float(flow, arguments[0])
        # These two are common in inner loops, so their checks do not wait for the result.
        if name == "sqrt":
            flow.require(~(x < 0), DOMAIN)
        elif name == "exp":
            with flow.if_then(x > MAX_EXPONENT, "unlikely"):
                flow.require(x.equals(math.inf), DOMAIN)
        elif name in _PARTIAL:
            arithmetic.require_in_domain(flow, result, *(as_float(flow, it) for it in arguments))
        return result

    return _with_arity(1 + (name in _BINARY), apply)


def _ufunc_dtype(flow: Flow, ufunc: np.ufunc, arguments: Any) -> str:
    """The type of a ufunc's result. NumPy computes in a narrow type if the arguments have one."""
    types = [type_of(flow, argument) for argument in arguments]
    if arithmetic.may_all_be_booleans(*types):
        raise UserCodeError(arithmetic.UNKNOWN_BOOLEAN)
    common = arithmetic.common_dtype(*types)
    dtypes = [it.dtype if it.origin is Origin.NUMPY else common for it in types]
    with np.errstate(all="ignore"):
        return ufunc(*[np.ones(1, dtype) for dtype in dtypes]).dtype.str[1:]


def _float_ufunc(ufunc: np.ufunc, name: str) -> Callable[..., Any]:
    def on_numbers(flow: Flow, *arguments: Any) -> Any:
        dtype = _ufunc_dtype(flow, ufunc, arguments)
        if dtype[0] != "f" and name in ("floor", "ceil", "trunc"):
            return typed(
                arithmetic.cast(flow, arguments[0], dtype), NumberType(dtype, Origin.NUMPY)
            )
        if dtype != "f8" and not (dtype == "f4" and name in _EXACT):
            types = [type_of(flow, argument) for argument in arguments]
            raise arithmetic.narrow_refusal(arithmetic.common_dtype(*types))
        result = arithmetic.narrow(_compute(flow, name, *arguments), dtype)
        return Scalar(result, NumberType(dtype, Origin.NUMPY))

    return _mapped(ufunc.nin, on_numbers)


def _mapped(count: int, on_numbers: Callable[..., Any]) -> Callable[..., Any]:
    def apply(flow: Flow, *arguments: Any) -> Any:
        return elementwise.apply(flow, lambda *items: on_numbers(flow, *items), *arguments)

    return _with_arity(count, apply)


def _fail_for_an_array(flow: Flow, value: Any) -> None:
    """An array of no dimensions passes for a number, but has no `__round__` or `__trunc__`."""
    if flow.is_array(value):
        flow.fail("TypeError: only NumPy's functions round an array. Use `float` first")
    if isinstance(value, Scalar):
        flow.refuse_for_an_array(value, "only NumPy's functions round an array. Use `float` first.")


def _rounding(name: str) -> Callable[..., Any]:
    def apply(flow: Flow, value: Any = 0, /) -> Any:
        if name in ("rint", "trunc"):
            _fail_for_an_array(flow, value)
        if type_of(flow, value).dtype == "u8" and not is_constant(value):
            return typed(value.value, NumberType("u8"))
        if type_of(flow, value).dtype[0] != "f":
            return as_index(flow, value) if name == "trunc" else as_integer(flow, value)
        x = as_float(flow, value)
        return to_integer(flow, x if name in ("", "trunc") else x.intrinsic(name))

    return apply


def _test(name: str) -> Callable[..., Any]:
    def apply(flow: Flow, value: Any, /) -> Value:
        x = as_float(flow, value)
        if name == "isnan":
            return x.compare("!=", x)
        return x.abs() < math.inf if name == "isfinite" else x.abs().equals(math.inf)

    return apply


def _numpy_test(name: str) -> Callable[..., Any]:
    type = NumberType("b1", Origin.NUMPY)
    return _mapped(1, lambda flow, value: Scalar(_test(name)(flow, value), type))


def _converter(dtype: str) -> Callable[..., Any]:
    type = NumberType(dtype, Origin.NUMPY)
    return _mapped(1, lambda flow, value: Scalar(arithmetic.cast(flow, value, dtype), type))


def _binary_ufunc(symbol: str) -> Callable[..., Any]:
    return lambda flow, a, b, /: elementwise.binary(flow, symbol, a, b)


def _unary_ufunc(function: Callable[[Any], Any]) -> Callable[..., Any]:
    return _mapped(1, lambda flow, it: arithmetic.unary(flow, function, _promote(flow, it)[0]))


def _promote(flow: Flow, *values: Any) -> tuple[Any, ...]:
    """Some numbers as NumPy numbers of one type."""
    types = [type_of(flow, value) for value in values]
    dtype = arithmetic.common_dtype(*types)
    type = NumberType(dtype, Origin.NUMPY, may_be_boolean=arithmetic.may_all_be_booleans(*types))
    return tuple(Scalar(arithmetic.cast(flow, value, dtype), type) for value in values)


@intrinsic(float)
def to_float(flow: Flow, value: Any = 0.0, /) -> Any:
    doubtful = type_of(flow, value).doubtful_zero
    return typed(as_float(flow, value), NumberType("f8", doubtful_zero=doubtful))


@intrinsic(math.ldexp)
def ldexp(flow: Flow, value: Any, exponent: Any, /) -> Value:
    x, count = as_float(flow, value), flow.value(as_index(flow, exponent), "i64")
    result = flow.call_math("ldexp", x, count.at_least(-9999).at_most(9999).to(I32))
    arithmetic.require_in_domain(flow, result, x)
    return result


def _origin(flow: Flow, value: Any) -> str:
    return type_of(flow, value).origin.name


def _assume_float(flow: Flow, value: Any) -> Any:
    """Forgets that a float is an integer on some path, as the sum of no floats is."""
    type = number_type(value)
    if type is None or is_constant(value) or not type.may_be_integer:
        return value
    return typed(value.value, dataclasses.replace(type, may_be_integer=False, may_be_empty=True))


# What `library` builds on.
promote, origin, assume_float = primitive(_promote), primitive(_origin), primitive(_assume_float)
fma = primitive(lambda flow, *values: flow.call_math("fma", *(as_float(flow, it) for it in values)))
rint = primitive(lambda flow, value: as_float(flow, value).intrinsic("rint"))
is_numpys_boolean = primitive(lambda flow, value: python_type(value) is np.bool_)
with_sign_of = primitive(_with_sign_of)
fail_for_an_array = primitive(_fail_for_an_array)
round_to_integer = primitive(_rounding("rint"))
logarithm, hypot_of_two = primitive(_math_function("log")), primitive(_math_function("hypot"))


def _register() -> None:
    for name in {*_PARTIAL, *_TOTAL} - {"log", "hypot"}:
        intrinsic(getattr(math, name))(_math_function(name))
    for name in {*_PARTIAL, *_TOTAL, *_EXACT} - {"erf", "erfc", "gamma", "lgamma", "pow"}:
        ufunc = getattr(np, f"arc{name[1:]}" if name.startswith(("acos", "asin", "atan")) else name)
        intrinsic(ufunc)(_float_ufunc(ufunc, name))
    for name, own in {"erf": "erf", "erfc": "erfc", "gamma": "gamma", "gammaln": "lgamma"}.items():
        registry.OPTIONAL["scipy.special", name] = Intrinsic(_float_ufunc(np.exp, own))
    for function in (math.floor, math.ceil, math.trunc, int):
        intrinsic(function)(_rounding("" if function is int else function.__name__))
    for name in ("isnan", "isinf", "isfinite"):
        intrinsic(getattr(math, name))(_test(name))
        intrinsic(getattr(np, name))(_numpy_test(name))
    for dtype in NUMPY_DTYPES:
        intrinsic(np.dtype(dtype).type)(_converter(dtype))
    symbols = "+ - * / // % ** < <= > >= == != & | ^"
    names = (
        "add subtract multiply divide floor_divide mod power less less_equal greater greater_equal "
        "equal not_equal bitwise_and bitwise_or bitwise_xor"
    )
    for symbol, name in zip(symbols.split(), names.split(), strict=True):
        intrinsic(getattr(np, name))(_binary_ufunc(symbol))
    intrinsic(np.abs)(_unary_ufunc(operator.abs))
    intrinsic(np.negative)(_unary_ufunc(operator.neg))


_register()
