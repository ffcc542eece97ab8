"""The library functions, methods and attributes that a model may use.

Numba knows many more. Each one here has been compared with Python's own, on edge cases too
(`tests/model/test_library.py`), and a new one must be as well.
"""

import math
from typing import Any

import numpy as np
from numba import types


def _all(module: Any, names: str) -> set[Any]:
    return {getattr(module, name) for name in names.split()}


#: These raise in Python where C's give a NaN or an infinity.
PARTIAL_MATH = _all(
    math,
    "acos acosh asin atanh cos cosh exp expm1 gamma ldexp lgamma log log10 log1p log2 pow sin sinh "
    "sqrt tan",
)
TO_INTEGER = {int, round, math.ceil, math.floor, math.trunc}
MATH = PARTIAL_MATH | _all(
    math,
    "asinh atan atan2 ceil copysign degrees erf erfc fabs floor gcd hypot isfinite isinf isnan "
    "nextafter radians tanh trunc",
)

#: NumPy computes these in a narrower type if it is given booleans.
FLOAT_UFUNCS = _all(
    np,
    "arccos arccosh arcsin arcsinh arctan arctan2 arctanh cbrt ceil copysign cos cosh deg2rad "
    "degrees exp exp2 expm1 fabs floor hypot log log10 log1p log2 rad2deg radians rint sin sinh "
    "sqrt tan tanh trunc",
)
NUMBER_UFUNCS = _all(np, "abs add divide maximum minimum multiply negative sign square subtract")
UFUNCS = FLOAT_UFUNCS | NUMBER_UFUNCS | {np.power, np.isfinite, np.isinf, np.isnan}
UFUNCS |= _all(np, "logical_and logical_not logical_or")

#: What NumPy offers both as a function and as a method of an array.
_REDUCTIONS = "all any argmax argmin cumsum max mean min prod std sum var"

#: For each function, the most positional arguments and the keywords that it may be given.
FUNCTIONS: dict[Any, tuple[int, str]] = {
    **dict.fromkeys(MATH | {complex, divmod, pow, sum}, (2, "")),
    **dict.fromkeys({abs, bool, float, int, len, list, round, tuple}, (1, "")),
    **dict.fromkeys({max, min, zip}, (1000, "")),
    **dict.fromkeys({range, slice}, (3, "")),
    enumerate: (2, ""),
    **{ufunc: (ufunc.nin, "") for ufunc in UFUNCS},
    **dict.fromkeys(_all(np, _REDUCTIONS), (1, "")),
    **dict.fromkeys(_all(np, "copy diag diff median ravel sort trace transpose"), (1, "")),
    **dict.fromkeys(_all(np, "nanmax nanmean nanmin nansum"), (1, "")),
    **dict.fromkeys(_all(np, "array asarray empty identity ones zeros"), (2, "dtype")),
    **dict.fromkeys(_all(np, "empty_like ones_like zeros_like"), (1, "")),
    **dict.fromkeys(_all(np, "append full outer percentile quantile reshape round"), (2, "")),
    **dict.fromkeys(_all(np, "arange clip interp linspace where"), (3, "")),
    np.argsort: (1, "kind"),
    np.concatenate: (1, ""),
    np.count_nonzero: (1, ""),
    np.eye: (1, ""),
    np.searchsorted: (2, "side"),
    np.sum: (1, "axis"),
}

ARRAY_METHODS: dict[str, tuple[int, str]] = {
    **dict.fromkeys([*_REDUCTIONS.split(), "copy", "flatten", "ravel", "sort"], (0, "")),
    "argsort": (0, "kind"),
    "astype": (1, ""),
    "fill": (1, ""),
    "reshape": (32, ""),
    "sum": (0, "axis"),
}
ARRAY_ATTRIBUTES = {"T", "dtype", "ndim", "shape", "size"}
COMPLEX_ATTRIBUTES = {"imag", "real"}

LIST_METHODS: dict[str, tuple[int, str]] = {
    **dict.fromkeys(["clear", "copy", "reverse"], (0, "")),
    **dict.fromkeys(["append", "count", "extend", "index", "pop", "remove"], (1, "")),
    "insert": (2, ""),
    "sort": (0, "reverse"),
}

#: For those in which Numba would cut a float to an integer, the first argument that must be whole.
TAKE_INTEGERS = {range: 0, slice: 0, math.gcd: 0, math.ldexp: 1, enumerate: 1, np.round: 1}
TAKE_A_DTYPE = {"astype", *(it for it, (_, keywords) in FUNCTIONS.items() if keywords == "dtype")}

#: What takes a narrow number or table, such as float32, and treats it as NumPy does.
TAKE_NARROW = MATH | TO_INTEGER | {bool, float, len, enumerate, range, zip, "astype", "copy"}


def identify(callee: types.Type) -> Any:
    """The Python function of which `callee` is the type, or the name of a method."""
    if isinstance(callee, types.BoundFunction):
        key = callee.typing_key
        return (key[1] if isinstance(key, tuple) else str(key)).rpartition(".")[2]
    return getattr(callee, "typing_key", None if isinstance(callee, types.Type) else callee)


def widens(callee: types.Type) -> bool:
    """Whether Python's function turns a NumPy number into a Python number first."""
    return identify(callee) in MATH | TO_INTEGER | {float, range}


def widened(kind: types.Type) -> types.Type:
    if isinstance(kind, types.Boolean):
        return types.int64
    if isinstance(kind, types.Integer | types.Float) and kind.bitwidth < 64:
        return types.int64 if isinstance(kind, types.Integer) else types.float64
    return kind


def element(kind: types.Type) -> types.Type:
    """The type of the items of an array, list or uniform tuple. Any other type is its own."""
    kind = present(kind)
    if isinstance(kind, types.Array | types.List | types.UniTuple):
        return element(kind.dtype)
    return kind


def present(kind: types.Type) -> types.Type:
    """The type of a value, if it is not `None`."""
    return types.unliteral(kind.type if isinstance(kind, types.Optional) else kind)
