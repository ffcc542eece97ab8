"""Run-time tests, for the values at which Numba's operations and Python's part ways.

Each costs a comparison or two, and only where the user's code has such an operation.
"""

import math
import operator
from collections.abc import Callable
from typing import Any

import numpy as np
from numba import types
from numba.core import cgutils, ir

from stratus.model.compiler import allowed, library
from stratus.model.compiler.allowed import element, present
from stratus.model.compiler.subset import READ_ONLY, is_small_power
from stratus.model.compiler.unbound import require_assigned
from stratus.model.compiler.values import Value

DOMAIN = "ValueError: math domain or range error"
NOT_AN_INTEGER = "ValueError: a NaN, an infinity or a number beyond 64 bits is not an integer"
NEGATIVE_POWER = "ValueError: an integer has a negative power. Make the base a float, as in 2.0"
#: The greatest `x` whose `exp` is finite.
MAX_EXPONENT = math.log(np.finfo(float).max)
#: Numba's versions of these treat a NaN differently from Python's or NumPy's.
NEED_ORDER = {np.argsort, np.clip, np.median, "argsort", "sort"}
#: These do so for an infinity as well.
NEED_FINITE = {np.arange, np.percentile, np.quantile}


class Guards:
    """Lowers the user's operations with their tests. `fail` adds a failure with a note."""

    def __init__(self, lower: Any, fail: Callable[[str], None]) -> None:
        self.lower, self.builder, self.fail = lower, lower.builder, fail

    def expression(self, expr: ir.Expr, kind: types.Type, as_numba: Callable[[], Any]) -> Any:
        """The value of `expr`, of type `kind`. `as_numba` lowers it with no tests."""
        if expr.op == "call":
            return self._call(expr, kind, as_numba)
        if expr.op in ("binop", "inplace_binop"):
            return self._binary(expr, kind, as_numba)
        if expr.op == "getitem":
            self._check_index(expr.value, expr.index)
        return as_numba()

    def store(self, inst: ir.Inst) -> None:
        """The tests that precede a store to an item or a field."""
        self._require_writable(inst.target)
        if isinstance(inst, ir.SetItem):
            self._check_index(inst.target, inst.index)

    def _kind(self, var: ir.Var) -> types.Type:
        """A bound method stands for its object, whose own variable may be gone by now."""
        kind = self.lower.typeof(var.name)
        return present(kind.this if isinstance(kind, types.BoundFunction) else kind)

    def _load(self, var: ir.Var, kind: types.Type | None = None) -> Any:
        if isinstance(self.lower.typeof(var.name), types.BoundFunction):
            return self.lower.loadvar(var.name)
        return self.lower._cast_var(var, self._kind(var) if kind is None else kind)

    def _number(self, var: ir.Var, kind: types.Type = types.float64) -> Value:
        return Value(self.builder, self._load(var, kind))

    def _cast(self, raw: Any, source: types.Type, target: types.Type) -> Any:
        return self.lower.context.cast(self.builder, raw, source, target)

    def _refuse(self, condition: Value, note: str) -> None:
        with self.builder.if_then(condition.raw, likely=False):
            self.fail(note)

    def _run(self, function: Any, result: types.Type, *args: ir.Var) -> Any:
        signature, values = result(*map(self._kind, args)), [self._load(var) for var in args]
        return self.lower.context.compile_internal(self.builder, function, signature, values)

    def _require(self, test: Any, note: str, *args: ir.Var) -> None:
        self._refuse(~Value(self.builder, self._run(test, types.boolean, *args)), note)

    def _require_writable(self, var: ir.Var) -> None:
        """Some views of a table lose its readonly type, but none gains an owner of its memory."""
        if isinstance(kind := self._kind(var), types.Array):
            array = self.lower.context.make_array(kind)(
                self.lower.context, self.builder, self._load(var)
            )
            constant = Value(self.builder, cgutils.is_null(self.builder, array.meminfo))
            self._refuse(constant, f"ValueError: {READ_ONLY}")

    def _check_index(self, subject: ir.Var, index: ir.Var) -> None:
        if isinstance(kind := self._kind(index), types.Array):
            test = library.mask_fits if kind.dtype == types.boolean else library.indices_fit
            self._require(test, "IndexError: the indices do not fit the array", subject, index)

    def _binary(self, expr: ir.Expr, kind: types.Type, as_numba: Callable[[], Any]) -> Any:
        function = expr.fn if expr.op == "binop" else expr.immutable_fn
        left, right = self._kind(expr.lhs), self._kind(expr.rhs)
        if expr.op == "inplace_binop" and isinstance(left, types.Array):
            self._require_writable(expr.lhs)
            if isinstance(right, types.Array):
                updated = self._run(library.in_place(function), left, expr.lhs, expr.rhs)
                return self._cast(updated, left, kind)
        if not all(
            isinstance(it, types.Integer | types.Float | types.Boolean) for it in (left, right)
        ):
            return as_numba()
        if function in (operator.lshift, operator.rshift):
            return self._cast(self._shift(function, expr.lhs, expr.rhs), types.int64, kind)
        if function is operator.pow and not is_small_power(self.lower.typeof(expr.rhs.name)):
            return self._power(expr.lhs, expr.rhs, kind)
        return as_numba()

    def _shift(self, function: Any, number: ir.Var, by: ir.Var) -> Any:
        """WebAssembly takes the count modulo 64."""
        value, count = self._number(number, types.int64), self._number(by, types.int64)
        self._refuse(count < 0, "ValueError: negative shift count")
        if function is operator.rshift:
            return self.builder.ashr(value.raw, count.at_most(63).raw)
        return (value << count.at_most(63)).where(count < 64, 0).raw

    def _power(self, base: ir.Var, exponent: ir.Var, kind: types.Type) -> Any:
        if types.float64 not in (self._kind(base), self._kind(exponent)):
            self._refuse(self._number(exponent, types.int64) < 0, NEGATIVE_POWER)
            power = self._run(library.integer_power, types.int64, base, exponent)
            return self._cast(power, types.int64, kind)
        args = [self._number(base), self._number(exponent)]
        result = args[0].power(args[1])
        self._check_domain(args, result)
        return self._cast(result.raw, types.float64, kind)

    def _call(self, call: ir.Expr, kind: types.Type, as_numba: Callable[[], Any]) -> Any:
        callee = self.lower.typeof(call.func.name)
        function = allowed.identify(callee)
        args = [call.func, *call.args] if isinstance(callee, types.BoundFunction) else call.args
        if function is pow:
            return self._power(args[0], args[1], kind)
        if function is np.power and not isinstance(self._kind(args[1]), types.Array):
            return self._run(library.numpy_power, kind, *args)
        if function in allowed.PARTIAL_MATH:
            return self._math(function, call, kind, as_numba)
        if function is require_assigned:
            note = "UnboundLocalError: this line reads a variable that has not been assigned"
            self._refuse(~self._number(args[0], types.boolean), note)
        elif function in ("fill", "sort"):
            self._require_writable(args[0])
        for var in args:
            if isinstance(element(self._kind(var)), types.Float):
                self._check_floats(function, var, kind)
        return as_numba()

    def _check_floats(self, function: Any, argument: ir.Var, result: types.Type) -> None:
        if function in allowed.TO_INTEGER:
            self._refuse(~(self._number(argument).abs() < 2.0**63), NOT_AN_INTEGER)
        elif function in (np.array, np.asarray, "astype") and element(result) == types.int64:
            self._require(library.all_fit_integers, NOT_AN_INTEGER, argument)
        elif function in NEED_ORDER:
            self._require(library.has_order, "ValueError: a NaN cannot be put in order", argument)
        elif function in NEED_FINITE:
            self._require(library.all_finite, "ValueError: an argument is not finite", argument)

    def _math(self, function: Any, call: ir.Expr, kind: Any, as_numba: Callable[[], Any]) -> Any:
        args, result = [self._number(var) for var in call.args], as_numba()
        if function is math.ldexp:
            self._refuse(~args[1].within(2**31 - 1), DOMAIN)
        # These two are common in inner loops, and one comparison decides each.
        if function is math.sqrt:
            self._refuse(args[0] < 0.0, DOMAIN)
        elif function is math.exp:
            with self.builder.if_then((args[0] > MAX_EXPONENT).raw, likely=False):
                self._refuse(args[0] < math.inf, DOMAIN)
        else:
            self._check_domain(args, Value(self.builder, self._cast(result, kind, types.float64)))
        return result

    def _check_domain(self, args: list[Value], result: Value) -> None:
        """CPython's rule: only a NaN may give a NaN, and only an infinity an infinity."""
        with self.builder.if_then((~(result.abs() < math.inf)).raw, likely=False):
            finite = ordered = Value(self.builder, cgutils.true_bit)
            for arg in args:
                finite &= arg.abs() < math.inf
                ordered &= arg.abs() <= math.inf
            self._refuse(finite | (ordered & ~(result.abs() <= math.inf)), DOMAIN)
