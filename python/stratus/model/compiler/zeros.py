"""Finds the floats that may be a negative zero where Python has the integer 0.

`max(x, 0)` is an integer in Python when `x` is negative, and always a float here. The two differ
only once a sign is applied: `-0` is 0, but `-0.0` is negative to `atan2` and `copysign`.
"""

import operator
from typing import Any

from numba import types
from numba.core import ir

from stratus.model.compiler.allowed import identify, present

KEEP_INTEGERS = {operator.add, operator.sub, operator.pos, operator.pow, abs, max, min}
APPLY_A_SIGN = {operator.neg, operator.mul, operator.floordiv, operator.mod}


def find_doubtful_zeros(func_ir: Any, typemap: Any) -> set[str]:
    """The names of such variables, as far as one function shows them."""
    flows = [
        (inst.target.name, *_flow(inst.value, typemap))
        for block in func_ir.blocks.values()
        for inst in block.find_insts(ir.Assign)
        if present(typemap[inst.target.name]) == types.float64
    ]
    integers = {name for name, kind in typemap.items() if present(kind) == types.int64}
    doubtful: set[str] = set()
    count = -1
    while count != len(integers) + len(doubtful):
        count = len(integers) + len(doubtful)
        for target, function, sources in flows:
            chooses = function in (None, max, min)
            if sources & integers if chooses else sources <= integers:
                if chooses or function in KEEP_INTEGERS | APPLY_A_SIGN:
                    integers.add(target)
                if function in APPLY_A_SIGN:
                    doubtful.add(target)
            if sources & doubtful:
                doubtful.add(target)
    return doubtful


def _flow(value: Any, typemap: Any) -> tuple[Any, set[str]]:
    """The function that makes a value, which is `None` for a copy, and the variables it reads."""
    if isinstance(value, ir.Var):
        return None, {value.name}
    operation = getattr(value, "op", "")
    if operation == "call":
        return identify(typemap[value.func.name]) or "call", {var.name for var in value.args}
    if operation in ("unary", "binop", "inplace_binop"):
        function = value.immutable_fn if operation == "inplace_binop" else value.fn
        return function, {var.name for var in value.list_vars()}
    return None, set()
