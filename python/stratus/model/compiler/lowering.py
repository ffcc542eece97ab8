"""Numba's lowering, extended to the views and to failures that know their line."""

import functools
from typing import Any, ClassVar

from llvmlite import ir as llvm
from numba import types
from numba.core import cgutils, ir, lowering

from stratus.grid import AXES
from stratus.model.compiler.abi import Fault, Slot
from stratus.model.compiler.guards import Guards
from stratus.model.compiler.helpers import INLINED_LINES
from stratus.model.compiler.loops import Loops
from stratus.model.compiler.scope import Scope
from stratus.model.compiler.turns import RAISES
from stratus.model.compiler.unit import Unit, is_users
from stratus.model.compiler.values import I32, Value, call
from stratus.model.compiler.views import ONLY_FOR, Method, Mistake, View, Views, compile_for
from stratus.model.layout import Margin
from stratus.model.site import Site


class ModelLower(lowering.Lower):
    """Lowers every function, though only the user's own can hold a view."""

    unit: ClassVar[Unit]
    views: ClassVar[Views]

    def pre_lower(self) -> None:
        super().pre_lower()
        self.is_users = is_users(self.func_ir)
        self.guards = Guards(self, lambda note: self._fail(self._site(note)))
        self.loops = Loops(
            self.blocks, self.fndesc.typemap, self.views, lambda at: self._site(at=at)
        )
        for at, advice in self.loops.advice:
            self.unit.advice.setdefault((at.filename, at.line), advice)
        if self.is_users:
            self.function.attributes.add("alwaysinline")

    def lower_block(self, block: ir.Block) -> None:
        self.label = next(label for label, other in self.blocks.items() if other is block)
        if self.label == self.firstblk:
            self.loops.prepare(self.builder, self.blkmap)
        self.blkmap.update({label: loop.latch for label, loop in self.loops.nearby.items()})
        super().lower_block(block)
        self.blkmap.update({label: loop.header for label, loop in self.loops.nearby.items()})

    def lower_inst(self, inst: ir.Inst) -> None:
        if not self.is_users or isinstance(inst, ir.Return):
            return super().lower_inst(inst)
        if isinstance(inst, ir.Del):
            # It would store a zero, which a skipped turn of a loop could then copy.
            return None
        if isinstance(inst, RAISES):
            self._fail(self._site(_describe_raise(inst)))
            return self.builder.unreachable()
        target = self.typeof(inst.target.name) if isinstance(inst, ir.SetAttr) else None
        if isinstance(target, View | types.BaseTuple):
            return self._assign(inst)
        loop = self.loops.nearby.get(inst.target) if isinstance(inst, ir.Jump) else None
        if loop and self.label not in loop.body:
            return loop.enter(self._scope(loop.iterator))
        started, count = self.builder.block, len(self.function.blocks)
        if isinstance(inst, ir.SetItem | ir.StaticSetItem):
            self.guards.store(inst)
        try:
            super().lower_inst(inst)
        except NotImplementedError as error:
            advice = ONLY_FOR if self.views.cells.name in str(error) else f"unsupported: {error}"
            raise Mistake(advice, self.loc) from None
        # Whatever returns from here, other than a `return`, is an exception on its way up.
        blocks = [started, *self.function.blocks[count:]]
        if exits := [block for block in blocks if isinstance(block.terminator, llvm.Ret)]:
            site = self._site(_describe_exception(inst))
            for block in exits:
                with self.builder.goto_block(block):
                    self._fail(site)

    def lower_expr(self, resty: Any, expr: ir.Expr) -> Any:
        as_numba = functools.partial(super().lower_expr, resty, expr)
        if not self.is_users:
            return as_numba()
        self._keep_factors(expr)
        if expr.op == "iternext" and self.label in self.loops.ranges:
            return self._next_in_range(as_numba(), resty)
        subject = {"call": "func", "getattr": "value", "iternext": "value", "getiter": "value"}
        subject |= {"getitem": "value", "static_getitem": "value"}
        var: Any = getattr(expr, subject[expr.op]) if expr.op in subject else None
        kind: Any = self.typeof(var.name) if var else None
        if not (isinstance(kind, View) or kind == self.views.cells):
            return self.guards.expression(expr, resty, as_numba)
        if expr.op == "getiter":
            return self.loadvar(var.name)
        if expr.op == "iternext":
            return self._next_cell(self._scope(var), resty)
        if expr.op == "call":
            result, result_type = self._call(kind, expr), self.fndesc.calltypes[expr].return_type
        elif expr.op == "getattr":
            result = self._attribute(self._scope(var), kind, expr.attr)
            result_type = kind.attributes[expr.attr]
        else:
            index = expr.index if expr.op == "getitem" else expr.index_var
            scope, index = self._scope(var), self._numbers([index], types.int64)
            cell = scope.read(index, self._reach(kind), self._site())
            result, result_type = self._tuple(self.views.stored, cell), self.views.stored
        return self.context.cast(self.builder, result, result_type, resty)

    def _lower_call_RecursiveCall(self, callee: Any, expr: ir.Expr, signature: Any) -> Any:
        """A function may call a version of itself for other types, which Numba would not link."""
        site = self._site("RecursionError: it recursed too deeply")
        call(self.builder, "check_stack", Value(self.builder, I32(site)))
        compiled = callee.dispatcher_type.dispatcher.overloads.get(signature.args)
        if compiled is None:
            return super()._lower_call_RecursiveCall(callee, expr, signature)
        args = self.fold_call_args(callee, signature, expr.args, expr.vararg, expr.kws)
        self.context.add_linking_libs([compiled.library])
        return self.context.call_internal(self.builder, compiled.fndesc, signature, args)

    def _scope(self, var: ir.Var) -> Scope:
        return Scope(self.unit.layout, self.builder, self.loadvar(var.name))

    def _here(self, note: str = "", at: ir.Loc | None = None) -> Site:
        at = at or self.loc
        function = INLINED_LINES.get((at.filename, at.line), self.func_ir.func_id.func_name)
        return Site(at.filename, at.line, function, note)

    def _site(self, note: str = "", at: ir.Loc | None = None) -> int:
        return self.unit.add_site(self._here(note, at))

    def _fail(self, site: int) -> None:
        numbers = [I32(int(Fault.RAISED)), I32(site), 0, 0, 0]
        call(self.builder, "fail", *(Value(self.builder, number) for number in numbers))

    def _tuple(self, kind: types.Type, values: list[Value]) -> Any:
        return self.context.make_tuple(self.builder, kind, [value.raw for value in values])

    def _numbers(self, variables: list[ir.Var], to: types.Type) -> list[Value]:
        """The values of numbers and of tuples of numbers, in one list."""
        found: list[tuple[Any, Any]] = []
        for var in variables:
            value, kind = self.loadvar(var.name), self.typeof(var.name)
            if isinstance(kind, types.BaseTuple):
                found += zip(
                    cgutils.unpack_tuple(self.builder, value, len(kind)), kind, strict=True
                )
            else:
                found.append((value, kind))
        return [Value(self.builder, self.context.cast(self.builder, *pair, to)) for pair in found]

    def _reach(self, state: View) -> Margin:
        if "aggregate:" in state.name:
            return self.unit.layout.neighbours
        self.unit.note_read(self.unit.layout.read)
        return self.unit.layout.read

    def _attribute(self, scope: Scope, view: View, name: str) -> Any:
        kind = view.attributes[name]
        if isinstance(kind, Method | types.Module):
            return scope.pointer
        if f"{view.label}.{name}" in scope.numbers:
            return scope[f"{view.label}.{name}"].raw
        if name == "iteration":
            return scope.frame(Slot.ITERATION).raw
        if name == "shape":
            return self._tuple(kind, [scope.frame(Slot.SHAPE + a) for a in scope.layout.axes])
        return scope[f"centre.{AXES.index(name)}"].raw

    def _assign(self, inst: ir.SetAttr) -> None:
        view, given = self.typeof(inst.target.name), self.typeof(inst.value.name)
        if view != self.views.cell or inst.attr not in self.unit.layout.state:
            raise Mistake(
                f"`{inst.attr}` can only be read here. Only `aggregate` writes, to its `cell`.",
                self.loc,
            )
        kind = view.attributes[inst.attr]
        allowed = (types.Integer, types.Boolean, *[types.Float] * (kind == types.float64))
        if not isinstance(given, allowed):
            advice = " Use `round` or `int`." if isinstance(given, types.Float) else ""
            raise Mistake(f"`cell.{inst.attr}` cannot hold a {given}.{advice}", self.loc)
        self.unit.assignments.setdefault(inst.attr, []).append(self._here())
        self._scope(inst.target)[f"cell.{inst.attr}"] = self._numbers([inst.value], kind)[0]

    def _next_cell(self, scope: Scope, pair_type: Any) -> Any:
        if self.label not in self.loops.nearby:
            raise Mistake(ONLY_FOR)
        cell, more = self.loops.nearby[self.label].advance(scope)
        pair = self.context.make_helper(self.builder, pair_type)
        pair.first = cell[0].raw if len(cell) == 1 else self._tuple(pair_type.first_type, cell)
        pair.second = more.raw
        return pair._getvalue()

    def _next_in_range(self, step: Any, pair_type: Any) -> Any:
        nest, pair = (
            self.loops.ranges[self.label],
            self.context.make_helper(self.builder, pair_type, step),
        )
        scope = self._scope(nest.spread.found.emit)
        pair.second = nest.advance(scope, self.label, scope.value(pair.second)).raw
        return pair._getvalue()

    def _keep_factors(self, reader: ir.Expr) -> None:
        for spread in self.loops.spreads:
            for factor in spread.factors:
                if factor.reader is reader:
                    spread.latest[factor.name].set(self._numbers([factor.var], types.float64)[0])

    def _call(self, method: Method, expr: ir.Expr) -> Any:
        if method == self.views.nearby:
            return self.loadvar(expr.args[0].name)
        scope = self._scope(expr.func)
        args = [*expr.args, expr.vararg] if expr.vararg else expr.args
        values = {name: self._numbers([var], types.float64)[0] for name, var in expr.kws}
        if method.label == "interpolate":
            return self._tuple(self.views.interpolated, self._interpolate(scope, method, args))
        if method.label == "emit":
            index = self._numbers(args, types.int64)
            if not self.loops.emit(scope, expr, index, values):
                scope.emit(index, values, self._site())
        elif method.label == "emit.spread":
            scope.spread(self._weights(scope, args[1:]), values, self._site())
        else:
            scope.count(values, self._site())
        return self.context.get_dummy_value()

    def _interpolate(self, scope: Scope, method: Method, args: list[ir.Var]) -> list[Value]:
        if self.typeof(args[0].name) == self.views.obs:
            self.unit.note_read([int(axis in scope.layout.axes) for axis in range(3)])
            return scope.interpolate_at_observation()
        place = self._numbers(args, types.float64)
        return scope.interpolate_at(place, self._reach(method), self._site())

    def _weights(self, scope: Scope, windows: list[ir.Var]) -> list[Value]:
        """Each axis's window, at the distance of each index within reach."""
        layout, weights = scope.layout, []
        for axis, window in zip(layout.axes, windows * layout.ndim, strict=False):
            compiled = compile_for(self.typeof(window.name).dispatcher, types.float64)
            self.context.add_linking_libs([compiled.library])
            defaults = [self.context.get_constant_null(it) for it in compiled.signature.args[1:]]
            for distance in scope.distances(axis):
                weight = self.context.call_internal(
                    self.builder, compiled.fndesc, compiled.signature, [distance.raw, *defaults]
                )
                kind = compiled.signature.return_type
                weights.append(scope.value(self.context.cast(self.builder, weight, kind, types.f8)))
        return weights


def _describe_raise(inst: Any) -> str:
    kind = getattr(inst, "exc_class", None)
    constants = [str(a) for a in getattr(inst, "exc_args", None) or () if not isinstance(a, ir.Var)]
    return ": ".join([kind.__name__ if kind else "Exception", *constants])


def _describe_exception(inst: ir.Inst) -> str:
    """Numba's own exceptions are not kept, but each kind of operation raises only one."""
    value = getattr(inst, "value", None)
    operation = value.op if isinstance(value, ir.Expr) else type(inst).__name__.lower()
    if operation.endswith(("getitem", "setitem")):
        return "IndexError: index out of range"
    name = getattr(getattr(value, "fn", None), "__name__", "") if "binop" in operation else ""
    if name.endswith(("div", "mod")):
        return "ZeroDivisionError: division by zero"
    return "A function that this line calls refused its arguments."
