"""The two functions that a node calls. Each is a loop around one of the user's functions."""

import contextlib
from collections.abc import Callable, Iterator
from typing import Any

from stratus.model import signatures
from stratus.model.compiler import arrays, views
from stratus.model.compiler.abi import ITEM_HEADER_BYTES, Fault, Slot
from stratus.model.compiler.errors import Unreachable, UserCodeError
from stratus.model.compiler.flow import Flow
from stratus.model.compiler.ir import F64, I32, I64, VOID, Value
from stratus.model.compiler.model_flow import ModelFlow
from stratus.model.compiler.objects import widened_copy
from stratus.model.compiler.records import STORED, groups, vector_at, widened
from stratus.model.compiler.scope import Scope
from stratus.model.compiler.values import Array, Mark
from stratus.model.resolved import Margin, record_dtype
from stratus.model.site import Site
from stratus.model.vectors import item_of, size_of, vector_type


def add_trigger(flow: ModelFlow, trigger: Any, diagnoses: bool = False) -> Margin:
    """Returns how far the trigger can read. `trigger` may be `None`.

    With `diagnoses`, adds the copy of the trigger that writes diagnostics and emits nothing.
    """
    model, state = flow.model, views.State(flow.model.read)
    flow.only_diagnoses = diagnoses
    item_bytes = ITEM_HEADER_BYTES + record_dtype(model.observation).itemsize
    with _export(flow, "diagnose" if diagnoses else "trigger", I32) as scope:
        if not diagnoses:
            scope.define_emit()
        scope["log"] = scope.frame(Slot.OUTPUT)
        scope.interpolate_items()
        with _each(flow, scope.word(0), scope.frame(Slot.COUNT)) as number:
            _begin_item(scope, number)
            item = scope.frame(Slot.ITEMS) + number * item_bytes
            for name, it in scope.load_record(item + ITEM_HEADER_BYTES, model.observation).items():
                scope[f"obs.{name}"] = _held(it)
            seen_at = [scope.frame(Slot.FIRST), item.load(I32).to(I64), item.load(I32, 4).to(I64)]
            for axis in range(3):
                centre = (scope.position(axis) + 0.5).to(I64)
                if model.outside:
                    first, last = scope.edges(axis)
                    centre = centre.at_least(first).at_most(last)
                scope[f"centre.{axis}"] = centre
                scope[f"shift.{axis}"] = seen_at[axis] - centre
            if trigger:
                obs, scope["obs"] = views.Observation(model), item + ITEM_HEADER_BYTES
                _call(
                    flow,
                    trigger,
                    obs,
                    state,
                    views.Diagnoser(flow) if diagnoses else views.Emitter(),
                )
        flow.end("ret i32 {}", scope["log"].to(I32))
    return state.read


def add_aggregate(flow: ModelFlow, aggregate: Any) -> Margin:
    """Returns how far the aggregate, or the stage that takes its place, can read."""
    model, state = flow.model, views.State(flow.model.neighbours)
    cell_bytes, is_stage = record_dtype(model.state).itemsize, bool(model.stage)
    with _export(flow, "aggregate", VOID) as scope:
        each_cell = _each_absolute_cell if flow.is_absolute else _each_cell
        with each_cell(scope) as (items, output, row, x, number):
            _begin_item(scope, number)
            for name, value in scope.load_record(row + x * cell_bytes, model.state).items():
                scope[f"cell.{name}"] = _held(widened_copy(flow, value))
            total = (_transitions if model.ordered else _total)(scope, items, number)
            rest = [state] if is_stage else [total, state, views.CellEmitter()]
            arguments = [views.Cell(flow), *rest]
            _call(flow, aggregate, *arguments[: signatures.taken_by_sweep(aggregate, is_stage)])
            _store_cell(flow, output + number * cell_bytes)
        if signatures.takes_emit(aggregate, is_stage):
            flow.call("flush", scope["log"].to(I32), op="flush")
        flow.end("ret void")
    return state.read


@contextlib.contextmanager
def _each_cell(scope: Scope) -> Iterator[tuple[Value, ...]]:
    """Gives the addresses of the totals, of the new cells and of the cell's old row; then the
    cell's place in that row, and its number in the call."""
    scope.is_padded = True
    for axis in range(3):
        scope[f"shift.{axis}"] = -scope.frame(Slot.FIRST + axis)
    scope["centre.0"], scope.log_start = scope.frame(Slot.FIRST), Slot.LOG
    scope["log"] = scope.frame(Slot.LOG)
    items, output = scope.frame(Slot.ITEMS), scope.frame(Slot.OUTPUT)
    width = scope.frame(Slot.EXTENT + 2)
    with _each(scope.builder, scope.word(0), scope.frame(Slot.EXTENT + 1)) as y:
        scope["centre.1"], scope["local.1"] = scope.frame(Slot.FIRST + 1) + y, y
        row = scope.frame(Slot.PLANES) + y * scope.frame(Slot.WINDOW_ROW_BYTES)
        before = y * width
        with _each(scope.builder, scope.word(0), width) as x:
            scope["centre.2"], scope["local.2"] = scope.frame(Slot.FIRST + 2) + x, x
            yield items, output, row, x, before + x


@contextlib.contextmanager
def _each_absolute_cell(scope: Scope) -> Iterator[tuple[Value, ...]]:
    """The same for `ABSOLUTE_VERSION`."""
    for axis in range(3):
        scope[f"shift.{axis}"] = scope.word(0)
    scope["centre.0"] = scope.frame(Slot.FIRST)
    items, output = scope.frame(Slot.ITEMS), scope.frame(Slot.OUTPUT)
    left, right = scope.frame(Slot.FIRST + 2), scope.frame(Slot.EXTENT + 2)
    with _each(scope.builder, scope.frame(Slot.FIRST + 1), scope.frame(Slot.EXTENT + 1)) as y:
        scope["centre.1"] = y
        row = scope.frame(Slot.PLANES) + scope.address_part(1, y)
        before = (y - scope.frame(Slot.FIRST + 1)) * (right - left) - left
        with _each(scope.builder, left, right) as x:
            scope["centre.2"], number = x, before + x
            yield items, output, row, x, number


@contextlib.contextmanager
def _export(flow: ModelFlow, name: str, result: str) -> Iterator[Scope]:
    with flow.define(name, [I32], result, f'"wasm-export-name"="{name}"') as function:
        flow.scope, flow.variables = Scope(flow.model, flow, flow.is_absolute), {}
        flow.scope["frame"] = function.parameters[0].cast("zext", I64)
        yield flow.scope


@contextlib.contextmanager
def _each(flow: Flow, start: Value, stop: Value) -> Iterator[Value]:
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
    scope["item"], scope["draws"] = number, scope.word(0)
    arena = [scope.frame(slot).to(I32) for slot in (Slot.ARENA, Slot.ARENA_END)]
    scope.builder.call("begin_item", scope["frame"].to(I32), number.to(I32), *arena)


def _call(flow: ModelFlow, function: Callable[..., Any], *arguments: Any) -> None:
    code = function.__code__
    try:
        if flow.invoke(function, *arguments) is not None:
            advice = "returns a value, which nothing would use. Emit it, or assign it to the cell."
            raise UserCodeError(f"`{code.co_name}` {advice}")
    except UserCodeError as error:
        error.site = error.site or Site(code.co_filename, code.co_firstlineno, code.co_name)
        raise


def _held(field: Value | Array) -> Value:
    """What a scope's variable holds for a field."""
    return field.pointer if isinstance(field, Array) else field


def _total(scope: Scope, items: Value, number: Value) -> views.Fields:
    fields = {name: vector_type("f8", fold.size) for name, fold in scope.model.transition.items()}
    totals, offset = items + number * (8 * len(scope.model.lanes)), 0
    for name, dtype in fields.items():
        size = size_of(dtype)
        scope[f"total.{name}"] = totals.offset(offset) if size else totals.load(F64, offset)
        offset += 8 * (size or 1)
    return views.Fields("total", fields)


def _transitions(scope: Scope, items: Value, number: Value) -> Array:
    """A cell's ordered transitions, as an array of records."""
    dtype = scope.model.transition_dtype
    start, end = (items + number * 8).load(I64), (items + number * 8).load(I64, 8)
    count = (end - start).apply("udiv", dtype.itemsize)
    return Array(dtype, 1, True, False, Mark.NONE, start.offset(0), (count,), (dtype.itemsize,))


def _store_cell(flow: ModelFlow, address: Value) -> None:
    def narrow(target: Array, member: Array) -> None:
        value = arrays.load(flow, member).value
        target.pointer.store(value.to(STORED[target.dtype.str[1:]]))

    scope = flow.scope
    for name, dtype in flow.model.state.items():
        if item_of(dtype) == "i4" and name in flow.assigned_at:
            note = f"OverflowError: `{name}` does not fit in 32 bits. Declare it as 'i8'."
            site = flow.number_site([*flow.assigned_at[name]][-1]._replace(note=note), key=name)
            held = scope[f"cell.{name}"]
            size = size_of(dtype)
            for value in [held.load(I64, 8 * n) for n in range(size)] if size else [held]:
                flow.check((value >= -(2**31)) & (value < 2**31), flow.failure(Fault.RAISED, site))
    for group in groups(flow.model.state):
        values = [scope[f"cell.{name}"] for name in group.names]
        if group.size:
            stored = vector_at(address.offset(group.offset), group.dtype)
            arrays.for_each(flow, [stored, vector_at(values[0], widened(group.dtype))], narrow)
        else:
            group.store(address, values)
