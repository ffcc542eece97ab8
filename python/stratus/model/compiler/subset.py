"""Accepts typed IR only if Numba would compile it to what Python does.

Types, operators, calls and attributes each have an allow-list. What depends on a value and not on
a type is tested at run time, by `guards`.
"""

import math
import operator
from typing import Any

import numpy as np
from numba import types
from numba.core import ir

from stratus.model.compiler import allowed
from stratus.model.compiler.allowed import element, present
from stratus.model.compiler.unbound import require_assigned
from stratus.model.compiler.views import ONLY_FOR, Method, Mistake, Nearby, View
from stratus.model.compiler.zeros import find_doubtful_zeros

NUMBERS = (types.boolean, types.int64, types.float64)
SEQUENCES = (types.List, types.BaseTuple)
TEXT = (types.UnicodeType, types.StringLiteral)
CALLABLES = (types.Dispatcher, types.RecursiveCall, types.NamedTupleClass)
OTHER_TYPES = (
    *(View, types.Number, types.Boolean, types.NoneType, types.Omitted, types.Record, types.Module),
    *(types.Function, types.BoundFunction, types.NumberClass, types.DType, types.ExceptionClass),
    *(types.ExceptionInstance, types.RangeType, types.SliceType, types.IteratorType, types.Pair),
    *(types.EnumMember, types.UndefVar, *TEXT, *CALLABLES),
)


def _operators(names: str) -> set[Any]:
    return {getattr(operator, name) for name in names.split()}


EQUALITY = _operators("eq ne")
COMPARISONS = EQUALITY | _operators("lt le gt ge")
LOGIC = _operators("and_ or_ xor")
FIELD_ARITHMETIC = _operators("add sub mul truediv neg pos")
ARITHMETIC = FIELD_ARITHMETIC | _operators("floordiv mod pow")
SHIFTS = _operators("lshift rshift")

READ_ONLY = "tables and parameters are readonly. Change a `.copy()` of it."
NOT_A_FLOAT_ARRAY = "an array of integers cannot hold a float. Use `int`, or an array of floats."
#: Advice on the arguments that are not allowed.
ALTERNATIVES = {
    round: " Python and NumPy round to digits differently. Write `round(x * 100) / 100`.",
    "sort": " Use `sorted`, which takes a key.",
}


def check_subset(func_ir: Any, typemap: Any, calltypes: Any) -> None:
    """Raises a `Mistake` at the first statement that is outside the subset."""
    checker = _Checker(typemap, calltypes, find_doubtful_zeros(func_ir, typemap))
    for block in func_ir.blocks.values():
        for inst in block.body:
            try:
                checker.statement(inst)
            except _Refused as refused:
                raise Mistake(str(refused), inst.loc) from None


def is_small_power(exponent: types.Type) -> bool:
    """Whether an exponent is a constant for which `**` is done by multiplying."""
    return isinstance(exponent, types.IntegerLiteral) and 0 <= exponent.literal_value <= 8


def check_array_update(function: Any, target: types.Array, value: types.Type) -> None:
    """Checks `target += value` and the like before Numba types it, which these would crash."""
    if not target.mutable:
        raise Mistake(READ_ONLY)
    floats = function is operator.itruediv or isinstance(element(value), types.Float)
    if floats and not isinstance(target.dtype, types.Float):
        raise Mistake(NOT_A_FLOAT_ARRAY)
    if getattr(value, "ndim", 0) > target.ndim:
        raise Mistake("an array cannot gain a dimension in place.")


class _Refused(Exception):
    pass


def _require(condition: Any, advice: str) -> None:
    if not condition:
        raise _Refused(advice)


class _Checker:
    def __init__(self, typemap: Any, calltypes: Any, doubtful_zeros: set[str]) -> None:
        self.typemap, self.calltypes, self.doubtful_zeros = typemap, calltypes, doubtful_zeros

    def kind(self, var: ir.Var) -> types.Type:
        return present(self.typemap[var.name])

    def statement(self, inst: ir.Inst) -> None:
        if isinstance(inst, ir.Assign):
            _check_type(self.kind(inst.target))
            self.assignment(inst.value, self.kind(inst.target))
        elif isinstance(inst, ir.SetItem | ir.StaticSetItem):
            index = inst.index if isinstance(inst, ir.SetItem) else inst.index_var
            _check_index(self.kind(inst.target), self.kind(index))
            _check_store(self.kind(inst.value), self.kind(inst.target))
            _check_overlap(self.kind(inst.target), self.kind(index), self.kind(inst.value))
        elif isinstance(inst, ir.SetAttr):
            _check_store(self.kind(inst.value), self.kind(inst.target))
        elif isinstance(inst, ir.Branch):
            _require(not isinstance(self.kind(inst.cond), types.Array), "use `.any()` or `.all()`.")
        elif isinstance(inst, ir.Return):
            _check_not_iterator(self.kind(inst.value))
        elif isinstance(inst, ir.Print):
            raise _Refused("nodes cannot print. `stratus.reference(..., compiled=False)` can.")

    def assignment(self, value: Any, result: types.Type) -> None:
        operation = getattr(value, "op", None)
        if operation in ("getitem", "static_getitem", "getiter", "exhaust_iter"):
            is_cell = hasattr(getattr(self.kind(value.value), "instance_class", None), "_is_cell")
            _require(not is_cell, "a field is an attribute of a cell, as in `state[k, j, i].t`.")
        if isinstance(value, ir.Var):
            _check_conversion(self.kind(value), result)
        elif isinstance(value, ir.Arg):
            _check_conversion(present(self.typemap[f"arg.{value.name}"]), result)
        elif operation == "cast":
            _check_conversion(self.kind(value.value), result)
        elif operation == "build_list":
            for item in value.items if isinstance(result, types.List) else ():
                _check_conversion(self.kind(item), result.dtype)
        elif operation == "unary":
            _check_operator(value.fn, [self.kind(value.value)])
        elif operation == "binop":
            product = value.fn is operator.pow and is_small_power(self.typemap[value.rhs.name])
            function = operator.mul if product else value.fn
            _check_operator(function, [self.kind(value.lhs), self.kind(value.rhs)])
        elif operation == "inplace_binop":
            _check_in_place(value.immutable_fn, self.kind(value.lhs), self.kind(value.rhs))
        elif operation == "getitem":
            _check_index(self.kind(value.value), self.kind(value.index))
        elif operation == "static_getitem" and value.index_var is not None:
            _check_index(self.kind(value.value), self.kind(value.index_var))
        elif operation == "getattr":
            _check_attribute(self.kind(value.value), value.attr)
        elif operation == "call":
            self.call(value)

    def call(self, call: ir.Expr) -> None:
        callee, keywords = self.kind(call.func), dict(call.kws)
        args = [*map(self.kind, call.args), *(self.kind(call.vararg) if call.vararg else ())]
        if isinstance(callee, (Method, types.ExceptionClass, *CALLABLES)):
            for kind in [*args, *map(self.kind, keywords.values())]:
                _check_not_iterator(kind)
            return
        if isinstance(callee, types.NumberClass):
            _require(
                all(isinstance(a, types.Number | types.Boolean) for a in args), "use `astype`."
            )
            exact = isinstance(callee.instance_type, types.Float) or args == [callee.instance_type]
            return _require(exact, "make an integer with `int(...)`.")
        function = allowed.identify(callee)
        if function is require_assigned:
            return
        _check_form(callee, function, len(args), keywords)
        starred = call.vararg and function not in (max, min, range, zip, math.hypot)
        _require(not starred, "write out this function's arguments, with no `*`.")
        _require(not any(isinstance(kind, Nearby) for kind in args), ONLY_FOR)
        if function in (math.atan2, math.copysign, np.arctan2, np.copysign):
            _require(
                not self.doubtful_zeros & {var.name for var in call.args},
                "the result depends on the sign of a zero, which an integer does not have. Where "
                "an argument comes from an integer such as 0, write a float such as 0.0.",
            )
        if function in (np.argsort, "argsort"):
            stable = keywords and self.typemap[keywords["kind"].name] == types.literal("mergesort")
            _require(stable, 'NumPy leaves the order of ties open. Add `kind="mergesort"`.')
        subject = [present(callee.this)] if isinstance(callee, types.BoundFunction) else []
        _check_arguments(function, [*subject, *args], present(self.calltypes[call].return_type))


def _check_type(kind: types.Type) -> None:
    if isinstance(kind, types.Array | types.List):
        return _check_type(present(kind.dtype))
    if isinstance(kind, types.DictType | types.LiteralStrKeyDict | types.Set):
        raise _Refused("nodes have no dicts or sets. Use a tuple, a list or an array.")
    _require(not isinstance(kind, types.LiteralList), "a list's items must be of one type.")
    known = isinstance(kind, (*OTHER_TYPES, types.BaseTuple)) or kind == types.code_type
    _require(known, f"nodes have no {kind}.")


def _check_not_iterator(kind: types.Type) -> None:
    """Numba keeps an iterator's position in the stack frame that made it."""
    passed = isinstance(kind, types.IteratorType) and not isinstance(kind, Nearby)
    _require(not passed, "an iterator cannot be passed or returned. Make it a `list`.")


def _is_narrow(kind: types.Type) -> bool:
    """NumPy's result for these depends on whether the other operand is a NumPy or a Python number,
    and Numba does not tell those apart."""
    if isinstance(kind, types.BaseTuple):
        return any(_is_narrow(present(item)) for item in kind)
    kind = element(kind)
    return isinstance(kind, types.Number) and kind not in (*NUMBERS, types.complex128)


def _require_wide(*kinds: types.Type) -> None:
    for kind in filter(_is_narrow, kinds):
        convert = "float" if isinstance(element(kind), types.Float) else "int"
        raise _Refused(
            f"arithmetic is in float64 and int64 only, and this is {element(kind)}. Wrap the "
            f"number in `{convert}(...)`, or convert its table with `.astype({convert})`."
        )


def _check_conversion(source: types.Type, target: types.Type) -> None:
    """Numba gives one type to all the values that a variable or a list can hold."""
    source, target = present(source), present(target)
    if isinstance(source, types.BaseTuple) and isinstance(target, types.BaseTuple):
        for pair in zip(source, target, strict=False):
            _check_conversion(*pair)
    elif isinstance(source, types.List) and isinstance(target, types.List):
        advice = f"a list of {source.dtype} cannot become one of {target.dtype}."
        _require(source.dtype == target.dtype, f"{advice} Begin it with floats, as in `[0.0]`.")
    elif source != target and isinstance(source, types.Number | types.Boolean):
        _require_wide(source, target)
        order = (*NUMBERS, types.complex128)
        _require(
            target in order and order.index(source) < order.index(target),
            f"a list of {target} cannot hold a {source}. Begin it with floats, as in `[0.0]`.",
        )


def _check_store(value: types.Type, container: types.Type) -> None:
    _require(not isinstance(container, types.Record), "a record can only be read.")
    if isinstance(container, types.List):
        whole = isinstance(value, types.List) and not isinstance(container.dtype, types.List)
        _check_conversion(value.dtype if whole else value, container.dtype)
    elif isinstance(container, types.Array):
        _require(container.mutable, READ_ONLY)
        if isinstance(container.dtype, types.Integer):
            _require_wide(container)
            _require(not isinstance(element(value), types.Float), NOT_A_FLOAT_ARRAY)


def _check_overlap(target: types.Type, index: types.Type, value: types.Type) -> None:
    """In these stores Numba would read what it has just written."""
    to_slice = isinstance(target, types.List) and isinstance(index, types.SliceType)
    scatters = isinstance(index, types.Array) and isinstance(value, types.Array)
    _require(not (to_slice or scatters), "assign these items one at a time, in a loop.")


def _check_in_place(function: Any, target: types.Type, value: types.Type) -> None:
    _check_operator(function, [target, value])
    if isinstance(target, types.Array):
        logical = function in LOGIC and element(value) == types.boolean
        _require(target.dtype != types.boolean or logical, "use an array of numbers.")


def _check_operator(function: Any, operands: list[types.Type]) -> None:
    items = [element(kind) for kind in operands]
    shown = " and ".join(map(str, operands))
    unknown = f"`{function.__name__}` of {shown} is not supported."
    if function in (operator.is_, operator.is_not):
        unique = (types.NoneType, types.Omitted, types.EnumMember)
        return _require(any(isinstance(kind, unique) for kind in operands), "compare with `==`.")
    if function is operator.not_:
        return _require(not isinstance(operands[0], types.Array), unknown)
    if any(isinstance(kind, (*TEXT, types.EnumMember)) for kind in operands):
        return _require(function in EQUALITY and operands[0] == operands[-1], unknown)
    # Comparing integers, or mixing one with a float64, is the same whatever their width.
    integers = all(isinstance(kind, types.Integer) and kind != types.uint64 for kind in items)
    exact = integers and function in COMPARISONS | {operator.contains}
    if not (exact or (types.float64 in items and any(isinstance(k, types.Integer) for k in items))):
        _require_wide(*operands)
    if function is operator.contains:
        if isinstance(operands[0], types.List):
            _check_conversion(operands[1], operands[0].dtype)
        return _require(isinstance(operands[0], (*SEQUENCES, types.RangeType)), unknown)
    if any(isinstance(kind, SEQUENCES) for kind in operands):
        return _require(_suits_sequences(function, operands), unknown)
    if all(kind == types.boolean for kind in items) and function in (operator.add, operator.invert):
        mask = function is operator.invert and isinstance(operands[0], types.Array)
        advice = "Python's and NumPy's booleans differ under `+` and `~`. Use `int(...)` or `not`."
        return _require(mask, advice)
    _require(function in _operators_for(operands, items), unknown)


def _suits_sequences(function: Any, operands: list[types.Type]) -> bool:
    if function is operator.mul:
        return types.int64 in operands and any(isinstance(kind, types.List) for kind in operands)
    if all(isinstance(kind, types.BaseTuple) for kind in operands):
        return function in COMPARISONS | {operator.add}
    lists = all(isinstance(kind, types.List) for kind in operands)
    return lists and operands[0].dtype == operands[-1].dtype and function is operator.add


def _operators_for(operands: list[types.Type], items: list[types.Type]) -> set[Any]:
    if not all(isinstance(kind, types.Number | types.Boolean) for kind in items):
        return set()
    arrays = any(isinstance(kind, types.Array) for kind in operands)
    if types.complex128 in items:
        return FIELD_ARITHMETIC | EQUALITY
    if types.float64 in items:
        # Numba's `//` and `%` of float arrays round differently from NumPy's.
        return (FIELD_ARITHMETIC | {operator.pow} if arrays else ARITHMETIC) | COMPARISONS
    bitwise = COMPARISONS | LOGIC | {operator.invert}
    if not arrays:
        return ARITHMETIC | SHIFTS | bitwise
    return bitwise if set(items) == {types.boolean} else ARITHMETIC - {operator.pow} | bitwise


def _check_index(subject: types.Type, index: types.Type) -> None:
    if not isinstance(subject, types.Array):
        return _require(not isinstance(subject, TEXT), "nodes have no strings.")
    if isinstance(index, types.Array):
        simple = index.ndim == 1 or (index.dtype == types.boolean and index.ndim == subject.ndim)
        return _require(simple, "an array of indices must have one dimension.")
    parts = [present(part) for part in index] if isinstance(index, types.BaseTuple) else [index]
    _require(
        all(
            isinstance(it, (types.Integer, types.SliceType, types.NoneType, *TEXT)) for it in parts
        ),
        "index an array with integers and slices, or with one array.",
    )


def _check_attribute(subject: types.Type, name: str) -> None:
    holds_records = isinstance(element(subject), types.Record)
    if holds_records and not isinstance(subject, SEQUENCES) and name in element(subject).fields:
        shadowed = hasattr(np.recarray if isinstance(subject, types.Array) else np.record, name)
        return _require(not shadowed, f'NumPy has a `{name}` of its own. Write `["{name}"]`.')
    known: Any = ()
    if isinstance(subject, View | types.Module):
        known = [name]
    elif isinstance(subject, types.BaseNamedTuple):
        known = subject.fields
    elif isinstance(subject, types.Array):
        known = allowed.ARRAY_ATTRIBUTES | allowed.ARRAY_METHODS.keys()
    elif isinstance(subject, types.List):
        known = allowed.LIST_METHODS
    elif isinstance(subject, types.Complex):
        known = allowed.COMPLEX_ATTRIBUTES
    elif isinstance(subject, types.EnumMember):
        known = ["value"]
    _require(name in known, f"`.{name}` of {subject} is not supported.")


def _check_form(callee: types.Type, function: Any, count: int, keywords: dict[str, Any]) -> None:
    """Checks which function is called, and with which arguments."""
    forms: dict[Any, tuple[int, str]] = allowed.FUNCTIONS
    if isinstance(callee, types.BoundFunction):
        is_list = isinstance(present(callee.this), types.List)
        forms = allowed.LIST_METHODS if is_list else allowed.ARRAY_METHODS
    name = getattr(function, "__name__", function)
    if "random" in f"{getattr(function, '__module__', '')} {function}".lower():
        raise _Refused(
            "it draws random numbers, which would differ between machines. "
            "Hash the cell's position and the iteration instead."
        )
    _require(function in forms, f"`{name}` is not supported. docs/models.md lists what is.")
    most, named = forms[function]
    _require(
        count <= most and keywords.keys() <= set(named.split()),
        f"`{name}` does not take these arguments here.{ALTERNATIVES.get(function, '')}",
    )


def _check_arguments(function: Any, args: list[types.Type], result: types.Type) -> None:
    """`args` begin with a method's own object."""
    items = [element(kind) for kind in args]
    if function not in allowed.TAKE_NARROW:
        _require_wide(*args)
    whole = items[allowed.TAKE_INTEGERS.get(function, len(items)) :]
    _require(not any(isinstance(it, types.Float) for it in whole), "give it integers, not floats.")
    if function is bool:
        _require(not any(isinstance(k, types.Array) for k in args), "use `.any()` or `.all()`.")
    elif function in (pow, np.power):
        _check_operator(operator.pow, args)
        _require(function is pow or element(result) == types.float64, "give it floats.")
    elif function in allowed.FLOAT_UFUNCS | allowed.NUMBER_UFUNCS:
        _require(set(items) != {types.boolean}, "give it numbers, not booleans.")
    elif function in ("append", "count", "index", "insert", "remove"):
        _check_conversion(args[-1], args[0].dtype)
    elif function == "extend":
        _check_conversion(args[1].iterator_type.yield_type, args[0].dtype)
    elif function in (np.ravel, "ravel"):
        advice = "only NumPy knows whether this `ravel` would be a copy. Use `.flatten()`."
        _require(getattr(args[0], "layout", "C") != "A", advice)
    elif function is np.diag:
        _require(args[0].ndim == 1, "NumPy's diagonal is a view. Read `matrix[n, n]` in a loop.")
    elif function is np.clip and types.float64 in items:
        _require(items[0] == types.float64, "convert the array with `.astype(float)` first.")
    elif function == "fill":
        _check_store(args[1], args[0])
    elif function == "sort" and isinstance(args[0], types.Array):
        _require(args[0].mutable, READ_ONLY)
    elif function in (np.array, np.asarray, "astype") and items[0] != element(result):
        _require(element(result) in (*NUMBERS, types.float32), "convert to `float` or `int`.")
