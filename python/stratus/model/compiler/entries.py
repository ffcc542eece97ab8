"""The two functions that a node calls: loops around the user's own."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from stratus.model.compiler.abi import ITEM_HEADER_BYTES, Fault, Slot
from stratus.model.compiler.records import runs
from stratus.model.compiler.scope import Scope
from stratus.model.compiler.unit import Unit
from stratus.model.compiler.values import F64, I8, I32, I64, Value, call
from stratus.model.layout import record_dtype


def add_trigger(unit: Unit, module: ir.Module, compiled: Any) -> None:
    """`compiled` is Numba's result for the user's trigger, or `None` if there is none."""
    layout, scope = unit.layout, _open(unit, module, "trigger", I32)
    scope["log"] = scope.frame(Slot.OUTPUT)
    scope.interpolate_items()
    item_bytes = ITEM_HEADER_BYTES + record_dtype(layout.observation).itemsize
    with _each(scope, scope.value(0), scope.frame(Slot.COUNT)) as number:
        _begin_item(scope, number)
        item = scope.frame(Slot.ITEMS) + number * item_bytes
        for name, value in scope.load_record(item + ITEM_HEADER_BYTES, layout.observation).items():
            scope[f"obs.{name}"] = value
        seen_at = [scope.frame(Slot.FIRST), item.load(I32).to(I64), item.load(I32, 4).to(I64)]
        for axis in range(3):
            centre = scope[f"centre.{axis}"] = (scope.position(axis) + 0.5).to(I64)
            scope[f"shift.{axis}"] = seen_at[axis] - centre
        if compiled:
            _call(scope, compiled, [scope.pointer] * 3)
    scope.builder.ret(scope["log"].to(I32).raw)


def add_aggregate(unit: Unit, module: ir.Module, compiled: Any) -> None:
    layout, scope = unit.layout, _open(unit, module, "aggregate", ir.VoidType())
    cell_bytes = record_dtype(layout.state).itemsize
    for axis in range(3):
        scope[f"shift.{axis}"] = scope.value(0)
    scope["centre.0"] = scope.frame(Slot.FIRST)
    items, output = scope.frame(Slot.ITEMS), scope.frame(Slot.OUTPUT)
    left, right = scope.frame(Slot.FIRST + 2), scope.frame(Slot.END + 2)
    with _each(scope, scope.frame(Slot.FIRST + 1), scope.frame(Slot.END + 1)) as y:
        scope["centre.1"] = y
        row = scope.frame(Slot.PLANES) + scope.address_part(1, y)
        before = (y - scope.frame(Slot.FIRST + 1)) * (right - left) - left
        with _each(scope, left, right) as x:
            scope["centre.2"] = x
            number = before + x
            _begin_item(scope, number)
            for name, value in scope.load_record(row + x * cell_bytes, layout.state).items():
                scope[f"cell.{name}"] = value
            total = (
                _transitions(scope, compiled, items, number)
                if layout.ordered
                else _total(scope, items, number)
            )
            arguments = [scope.pointer, total, scope.pointer]
            _call(scope, compiled, arguments[: len(compiled.signature.args)])
            _store_cell(unit, scope, output + number * cell_bytes)
    scope.builder.ret_void()


def _open(unit: Unit, module: ir.Module, name: str, result: ir.Type) -> Scope:
    function = ir.Function(module, ir.FunctionType(result, [I32]), name)
    builder = ir.IRBuilder(function.append_basic_block())
    scope = Scope(unit.layout, builder)
    scope["frame"] = scope.value(builder.zext(function.args[0], I64))
    return scope


@contextmanager
def _each(scope: Scope, start: Value, stop: Value) -> Iterator[Value]:
    with cgutils.for_range(scope.builder, stop.to(I32).raw, start.to(I32).raw, I32) as loop:
        yield scope.value(loop.index).to(I64)


def _begin_item(scope: Scope, number: Value) -> None:
    scope["item"] = number
    arena = [scope.frame(slot).to(I32) for slot in (Slot.ARENA, Slot.ARENA_END)]
    call(scope.builder, "begin_item", scope["frame"].to(I32), number.to(I32), *arena)


def _call(scope: Scope, compiled: Any, arguments: list[Any]) -> None:
    """The status can be ignored: the user's code fails at the line itself, and never returns."""
    context, signature = compiled.target_context, compiled.signature
    function = context.declare_function(scope.builder.module, compiled.fndesc)
    context.call_conv.call_function(
        scope.builder, function, signature.return_type, signature.args, arguments
    )


def _total(scope: Scope, items: Value, number: Value) -> Any:
    fields = scope.layout.transition
    totals = items + number * (8 * len(fields))
    for index, name in enumerate(fields):
        scope[f"total.{name}"] = totals.load(F64, 8 * index)
    return scope.pointer


def _transitions(scope: Scope, compiled: Any, items: Value, number: Value) -> Any:
    """A cell's ordered transitions, as an array of records."""
    context, builder = compiled.target_context, scope.builder
    record_bytes = 8 * len(scope.layout.transition)
    starts = items + number * 8
    start, end = starts.load(I64), starts.load(I64, 8)
    array = context.make_array(compiled.signature.args[1])(context, builder)
    data = builder.inttoptr(start.to(I32).raw, I8.as_pointer())
    stride = context.get_constant(types.intp, record_bytes)
    context.populate_array(
        array,
        data=builder.bitcast(data, array.data.type),
        shape=[((end - start) // record_bytes).raw],
        strides=[stride],
        itemsize=stride,
        # Any address will do: it only tells `guards` that this array is not a constant.
        meminfo=builder.bitcast(scope.pointer, array.meminfo.type),
    )
    return array._getvalue()


def _store_cell(unit: Unit, scope: Scope, address: Value) -> None:
    for name, dtype in unit.layout.state.items():
        value = scope[f"cell.{name}"]
        if dtype == "i4" and name in unit.assignments:
            note = f"OverflowError: `{name}` does not fit in 32 bits. Declare it as 'i8'."
            site = unit.add_site(unit.assignments[name][-1]._replace(note=note))
            with scope.builder.if_then(((value < -(2**31)) | (value >= 2**31)).raw, likely=False):
                scope.fail(Fault.RAISED, site)
    for run in runs(unit.layout.state):
        run.store(address, [scope[f"cell.{name}"] for name in run.names])
