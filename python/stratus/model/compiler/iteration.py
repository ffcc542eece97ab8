"""Compiles `for` loops and unpacking.

There are no iterator objects. Each kind of iterable generates its own loop around the body, and a
generator is inlined with the body at each `yield`.
"""

from collections.abc import Callable, Sequence
from typing import Any

from stratus.model.compiler import arrays, lists, objects, spreads
from stratus.model.compiler.errors import Retry, UserCodeError
from stratus.model.compiler.flow import Loop
from stratus.model.compiler.library import builtins
from stratus.model.compiler.model_flow import ModelFlow
from stratus.model.compiler.nearby_loops import Nearby, loop_over_nearby
from stratus.model.compiler.registry import intrinsic
from stratus.model.compiler.unrolling import for_range, unroll
from stratus.model.compiler.values import (
    Array,
    Choice,
    Generator,
    HeapList,
    Instance,
    VirtualList,
    describe,
    python_type,
)

Body = Callable[[Any], None]

#: Tuples and lists are unrolled further than ranges, because their items may differ in type.
SEQUENCE_SCALE = 4


def iterate(flow: ModelFlow, iterable: Any, body: Body) -> None:
    """`for item in iterable: body(item)`."""
    place, value = flow.place("for"), flow.stand_in(iterable)
    if isinstance(value, Choice):
        flow.cases(value, lambda option: iterate(flow, option, body))
    elif isinstance(value, Generator):
        _run_generator(flow, value, body)
    elif isinstance(value, Nearby):
        loop_over_nearby(flow, place, body)
    elif python_type(value) is range:
        _over_range(flow, place, value, body)
    elif isinstance(value, Array):
        for_range(
            flow, place, value.shape[0], lambda n: body(arrays.load(flow, arrays.row(value, n)))
        )
    elif method := objects.method(value, "__iter__"):
        iterate(flow, flow.invoke(method), body)
    elif isinstance(value, VirtualList):
        _over_virtual_list(flow, place, value, body)
    elif isinstance(value, HeapList):
        # The body may change the list's length.
        flow.repeat(
            place,
            lambda loop: loop.counter < lists.length(flow, value),
            lambda loop: body(lists.item_at(flow, value, loop.counter)),
        )
    elif (items := _constant_items(flow, value)) is not None:
        visit = lambda index: body(lists.item_at(flow, items, index))  # noqa: E731
        for_range(flow, place, len(items), visit, SEQUENCE_SCALE)
    else:
        flow.refuse(f"it cannot loop over {describe(value)}.", value)


def _constant_items(flow: ModelFlow, value: Any) -> Sequence[Any] | None:
    is_enum = isinstance(value, type) and hasattr(value, "__members__")
    return tuple(value) if isinstance(value, str) or is_enum else lists.known_items(flow, value)


def _run_generator(flow: ModelFlow, generator: Generator, body: Body) -> None:
    arguments = flow.read(generator.state)
    if not isinstance(arguments, tuple):
        if generator.place_if_pure is not None:
            flow.hints.resumed.add(generator.place_if_pure)
            raise Retry(generator.since)
        raise UserCodeError("a generator or an iterator can be used only once. Make it a `list`.")
    flow.assign(generator.state, None)
    flow.inline(generator.function, arguments, on_yield=body)


def _over_virtual_list(flow: ModelFlow, place: int, value: VirtualList, body: Body) -> None:
    count = lists.length(flow, value)

    def visit(index: Any) -> None:
        body(lists.item_at(flow, value, index))
        if lists.length(flow, value) != count:
            flow.move_to_heap(value)

    for_range(flow, place, count, visit, SEQUENCE_SCALE)


def _over_range(flow: ModelFlow, place: int, value: Instance, body: Body) -> None:
    start, stop, step = value.values
    count = arrays.count_steps(flow, start, stop, step)
    if unroll(flow, place, count, lambda n: body(start + n * step), emits=False):
        return

    def visit(loop: Loop) -> None:
        loop.over, loop.index = "range", start + loop.counter * step
        body(loop.index)

    spreads.loop_over_range(flow, place, count, visit)


@intrinsic(len)
def length(flow: ModelFlow, value: Any, /) -> Any:
    stand_in = flow.stand_in(value)
    if isinstance(stand_in, Array):
        return stand_in.shape[0]
    if isinstance(stand_in, HeapList):
        return lists.length(flow, value)
    if isinstance(stand_in, Nearby):
        return flow.invoke(builtins.count_items, value)
    if method := objects.method(stand_in, "__len__"):
        return flow.invoke(method)
    if (items := _constant_items(flow, value)) is not None:
        return len(items)
    flow.refuse(f"{describe(value)} has no length.", value)


def _as_sequence(flow: ModelFlow, value: Any) -> Any:
    if isinstance(value, Instance) and value.cls is objects.StateCell:
        raise UserCodeError("a field is an attribute of a cell, as in `state[k, j, i].t`.")
    is_plain = lists.is_sequence(value) and not objects.overrides(value, "__iter__")
    return value if is_plain else flow.invoke(list, value)


def fixed_items(flow: ModelFlow, value: Any) -> tuple[Any, ...]:
    """The items after a `*` in a call."""
    items = (
        None if isinstance(value, Choice) else lists.known_items(flow, _as_sequence(flow, value))
    )
    if items is None:
        raise UserCodeError("what follows `*` or `**` must have a short, fixed length.")
    return tuple(items)


def unpack(flow: ModelFlow, value: Any, count: int) -> tuple[Any, ...]:
    """The items for an assignment to `count` targets."""
    if isinstance(value, Choice):
        return flow.cases(value, lambda option: unpack(flow, option, count))
    advice = "Note that `nearby` gives one index for each of the grid's dimensions."
    if python_type(value) is int or (
        type(value) is tuple and len(value) != count and _are_indices(value)
    ):
        raise UserCodeError(f"{describe(value)} cannot be unpacked into {count} values. {advice}")
    sequence = _as_sequence(flow, value)
    fits = flow.compare("==", lists.length(flow, sequence), count)
    flow.require(fits, f"ValueError: there are not exactly {count} values to unpack")
    return tuple(lists.item_at(flow, sequence, index) for index in range(count))


def _are_indices(values: tuple[Any, ...]) -> bool:
    return len(values) in (2, 3) and all(getattr(it, "detail", None) == "index" for it in values)
