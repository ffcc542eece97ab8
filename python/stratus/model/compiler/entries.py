"""The two functions that a node calls. Each is a loop around one of the user's functions."""

import contextlib
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, Any

import numpy as np

from stratus.model.compiler import views
from stratus.model.compiler.abi import ITEM_HEADER_BYTES, Fault, Slot
from stratus.model.compiler.errors import Unreachable, UserCodeError
from stratus.model.compiler.ir import F64, I32, I64, VOID, Value
from stratus.model.compiler.records import groups
from stratus.model.compiler.scope import Scope
from stratus.model.compiler.values import Array, Mark
from stratus.model.resolved import Margin, record_dtype
from stratus.model.site import Site

if TYPE_CHECKING:
    from stratus.model.compiler.translate import ModelFlow


def add_trigger(flow: "ModelFlow", trigger: Any) -> Margin:
    """Returns how far the trigger can read. `trigger` may be `None`."""
    model, state = flow.model, views.State(flow.model.read)
    item_bytes = ITEM_HEADER_BYTES + record_dtype(model.observation).itemsize
    with _export(flow, "trigger", I32) as scope:
        scope.define_emit()
        scope["log"] = scope.frame(Slot.OUTPUT)
        scope.interpolate_items()
        with _each(flow, scope.word(0), scope.frame(Slot.COUNT)) as number:
            _begin_item(scope, number)
            item = scope.frame(Slot.ITEMS) + number * item_bytes
            for name, it in scope.load_record(item + ITEM_HEADER_BYTES, model.observation).items():
                scope[f"obs.{name}"] = it
            seen_at = [scope.frame(Slot.FIRST), item.load(I32).to(I64), item.load(I32, 4).to(I64)]
            for axis in range(3):
                centre = scope[f"centre.{axis}"] = (scope.position(axis) + 0.5).to(I64)
                scope[f"shift.{axis}"] = seen_at[axis] - centre
            if trigger:
                _call(flow, trigger, views.Fields("obs", model.observation), state, views.Emitter())
        flow.end("ret i32 {}", scope["log"].to(I32))
    return state.read


def add_aggregate(flow: "ModelFlow", aggregate: Any) -> None:
    model = flow.model
    cell_bytes = record_dtype(model.state).itemsize
    with _export(flow, "aggregate", VOID) as scope:
        for axis in range(3):
            scope[f"shift.{axis}"] = scope.word(0)
        scope["centre.0"] = scope.frame(Slot.FIRST)
        items, output = scope.frame(Slot.ITEMS), scope.frame(Slot.OUTPUT)
        left, right = scope.frame(Slot.FIRST + 2), scope.frame(Slot.END + 2)
        with _each(flow, scope.frame(Slot.FIRST + 1), scope.frame(Slot.END + 1)) as y:
            scope["centre.1"] = y
            row = scope.frame(Slot.PLANES) + scope.address_part(1, y)
            before = (y - scope.frame(Slot.FIRST + 1)) * (right - left) - left
            with _each(flow, left, right) as x:
                scope["centre.2"], number = x, before + x
                _begin_item(scope, number)
                for name, value in scope.load_record(row + x * cell_bytes, model.state).items():
                    scope[f"cell.{name}"] = value
                total = (_transitions if model.ordered else _total)(scope, items, number)
                arguments = [views.Cell(model), total, views.State(model.neighbours)]
                _call(flow, aggregate, *arguments[: aggregate.__code__.co_argcount])
                _store_cell(flow, output + number * cell_bytes)
        flow.end("ret void")


@contextlib.contextmanager
def _export(flow: "ModelFlow", name: str, result: str) -> Iterator[Scope]:
    with flow.define(name, [I32], result, f'"wasm-export-name"="{name}"') as function:
        flow.scope, flow.variables = Scope(flow.model, flow), {}
        flow.scope["frame"] = function.parameters[0].cast("zext", I64)
        yield flow.scope


@contextlib.contextmanager
def _each(flow: "ModelFlow", start: Value, stop: Value) -> Iterator[Value]:
    """A loop with a 32-bit counter. None of the user's variables lasts across its iterations."""
    before, start, stop = flow.block, start.to(I32), stop.to(I32)
    header = flow.start_block(before)
    counter = flow.phi(header, I32)
    flow.feed(counter, before, start)
    _, done = flow.fork(counter < stop)
    with contextlib.suppress(Unreachable):
        yield counter.to(I64)
        flow.feed(counter, flow.block, counter.apply("add nsw", 1))
        flow.block.jump(header)
    flow.start_block(done)


def _begin_item(scope: Scope, number: Value) -> None:
    scope["item"] = number
    arena = [scope.frame(slot).to(I32) for slot in (Slot.ARENA, Slot.ARENA_END)]
    scope.builder.call("begin_item", scope["frame"].to(I32), number.to(I32), *arena)


def _call(flow: "ModelFlow", function: Callable[..., Any], *arguments: Any) -> None:
    code = function.__code__
    try:
        if flow.invoke(function, *arguments) is not None:
            advice = "returns a value, which nothing would use. Emit it, or assign it to the cell."
            raise UserCodeError(f"`{code.co_name}` {advice}")
    except UserCodeError as error:
        error.site = error.site or Site(code.co_filename, code.co_firstlineno, code.co_name)
        raise


def _total(scope: Scope, items: Value, number: Value) -> views.Fields:
    fields = scope.model.transition
    totals = items + number * (8 * len(fields))
    for index, name in enumerate(fields):
        scope[f"total.{name}"] = totals.load(F64, 8 * index)
    return views.Fields("total", fields)


def _transitions(scope: Scope, items: Value, number: Value) -> Array:
    """A cell's ordered transitions, as an array of records."""
    dtype = np.dtype([(name, "<f8") for name in scope.model.transition])
    start, end = (items + number * 8).load(I64), (items + number * 8).load(I64, 8)
    count = (end - start).apply("udiv", dtype.itemsize)
    return Array(dtype, 1, True, False, Mark.NONE, start.offset(0), (count,), (dtype.itemsize,))


def _store_cell(flow: "ModelFlow", address: Value) -> None:
    scope = flow.scope
    for name, dtype in flow.model.state.items():
        if dtype == "i4" and name in flow.assigned_at:
            note = f"OverflowError: `{name}` does not fit in 32 bits. Declare it as 'i8'."
            site = flow.number_site([*flow.assigned_at[name]][-1]._replace(note=note), key=name)
            value = scope[f"cell.{name}"]
            flow.check((value >= -(2**31)) & (value < 2**31), flow.failure(Fault.RAISED, site))
    for group in groups(flow.model.state):
        group.store(address, [scope[f"cell.{name}"] for name in group.names])
