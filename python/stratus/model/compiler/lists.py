"""Lists and tuples.

A list starts as a `VirtualList`, whose items are separate values that may have any types. It is
moved to the heap if its length, or the place of a store, turns out to depend on run-time values.
A heap list is three words: its length, its capacity, and a pointer to its items.
"""

import struct
from collections.abc import Sequence
from typing import Any

from stratus.model.compiler import merging
from stratus.model.compiler.arithmetic import as_index
from stratus.model.compiler.errors import UserCodeError
from stratus.model.compiler.flow import Flow
from stratus.model.compiler.ir import F64, I64, POINTER, Value
from stratus.model.compiler.registry import primitive
from stratus.model.compiler.values import (
    Choice,
    ConstantList,
    HeapList,
    VirtualList,
    python_type,
)

LENGTH, CAPACITY, ITEMS = 0, 8, 16
#: A longer list goes on the heap.
MAX_VIRTUAL_ITEMS = 64
#: A run-time index into more constants than this reads a table.
MAX_SELECTED_CONSTANTS = 2

OUT_OF_RANGE = "IndexError: index out of range"
READ_ONLY = "tables and parameters are readonly. Change a `.copy()` of it."


def is_sequence(value: Any) -> bool:
    return isinstance(value, tuple | list | VirtualList | HeapList)


def known_items(flow: Flow, value: Any) -> Sequence[Any] | None:
    """The items of a list or a tuple, unless it is on the heap."""
    if isinstance(value, VirtualList):
        items = flow.read(value.state)
        return flow.move_to_heap(value) if isinstance(items, Choice) else items
    if isinstance(value, tuple):
        return tuple(tuple.__iter__(value))
    if isinstance(value, list) and type(value).__getitem__ is not list.__getitem__:
        return list.copy(value)
    return value if isinstance(value, list) else None


def new_list(flow: Flow, items: Sequence[Any]) -> Any:
    place = flow.place("list")
    if place not in flow.hints.heap_lists:
        return VirtualList(flow.clock(), flow.declare(place, tuple(items)), place)
    made = HeapList(list, flow.hints.heap_lists[place], flow.allocate(24))
    # The list may be made earlier than it was in the attempt that left the hint.
    made.items.root().since = min(made.items.root().since, flow.clock())
    if items:
        _accept(flow, made, merging.join_all(flow, items))
    for item in items:
        append(flow, made, item)
    return made


def length(flow: Flow, value: Any) -> Any:
    items = known_items(flow, value)
    return value.pointer.load(I64, LENGTH) if items is None else len(items)


def checked_index(flow: Flow, index: Any, count: Any) -> Any:
    """An index that counts from the start, even if the one given is negative."""
    index = as_index(flow, index)
    index = flow.select(index < 0, index + count, index)
    flow.require((index >= 0) & (index < count), OUT_OF_RANGE)
    return index


def get_item(flow: Flow, sequence: Any, index: Any) -> Any:
    return item_at(flow, sequence, checked_index(flow, index, length(flow, sequence)))


def item_at(flow: Flow, sequence: Any, index: Any) -> Any:
    """The item at an index that is known to be in range."""
    if (items := known_items(flow, sequence)) is not None:
        return _pick(flow, items, index) if isinstance(index, Value) else items[index]
    type = _item_type(sequence)
    if type is None:
        flow.fail(OUT_OF_RANGE)
    item = _load(type, _address(sequence, index))
    flow.aliases.note_taken(sequence.items, item)
    return item


def _pick(flow: Flow, items: Sequence[Any], index: Value) -> Any:
    """Chooses at run time among separate values."""
    if not items:
        flow.fail(OUT_OF_RANGE)
    items = [_frozen(item) for item in items]
    type = merging.join_all(flow, items)
    kinds, rows = merging.leaf_types(type), [merging.flatten(flow, it, type) for it in items]
    is_table = not any(isinstance(leaf, Value) for row in rows for leaf in row)
    if is_table and kinds and len(rows) > MAX_SELECTED_CONSTANTS:
        layout = struct.Struct("<" + "".join("d" if kind == F64 else "q" for kind in kinds))
        table = flow.table(b"".join(layout.pack(*row) for row in rows))
        item = _load(type, table.offset(index * layout.size))
    else:
        leaves = [flow.value(*pair) for pair in zip(rows[0], kinds, strict=True)]
        for number, row in enumerate(rows[1:], 1):
            chosen, triples = index.equals(number), zip(row, leaves, kinds, strict=True)
            leaves = [flow.select(chosen, *triple) for triple in triples]
        item = merging.build(type, iter(leaves))
    flow.aliases.note_sources(item, items)
    return item


def _frozen(value: Any) -> Any:
    """Turns nested lists into tuples, so that constant lists of one length can be merged."""
    if isinstance(value, list):
        return ConstantList(map(_frozen, value))
    return tuple.__new__(type(value), map(_frozen, value)) if isinstance(value, tuple) else value


def _item_type(heap_list: HeapList) -> Any:
    items = heap_list.items.root()
    items.is_used = True
    return items.type


def _item_bytes(heap_list: HeapList) -> int:
    return 8 * len(merging.leaf_types(_item_type(heap_list)))


def _address(heap_list: HeapList, index: Any) -> Value:
    return heap_list.pointer.load(POINTER, ITEMS).offset(index * _item_bytes(heap_list))


def _load(type: merging.Type, address: Value) -> Any:
    leaves = [address.load(leaf, 8 * n) for n, leaf in enumerate(merging.leaf_types(type))]
    return merging.build(type, iter(leaves))


def _accept(flow: Flow, heap_list: HeapList, type: merging.Type) -> None:
    merging.require_lasting(flow, type)
    merging.widen_items(flow, heap_list.items.root(), merging.generalise(type))


def _store(flow: Flow, heap_list: HeapList, index: Any, value: Any) -> None:
    type, address = _item_type(heap_list), _address(heap_list, index)
    flow.aliases.note_kept(heap_list.items, value, flow.moment())
    pairs = zip(merging.flatten(flow, value, type), merging.leaf_types(type), strict=True)
    for number, pair in enumerate(pairs):
        address.store(flow.value(*pair), 8 * number)


def _require_mutable(value: Any) -> None:
    if not isinstance(value, VirtualList | HeapList) or python_type(value) is not list:
        raise UserCodeError(READ_ONLY)


def set_item(flow: Flow, target: Any, index: Any, value: Any) -> None:
    _require_mutable(target)
    index = checked_index(flow, index, length(flow, target))
    if isinstance(target, HeapList):
        _accept(flow, target, merging.type_of(flow, value))
        _store(flow, target, index, value)
    elif isinstance(index, Value):
        flow.move_to_heap(target)
    else:
        items: Any = known_items(flow, target)
        flow.assign(target.state, (*items[:index], value, *items[index + 1 :]))


def append(flow: Flow, target: Any, value: Any, /) -> None:
    _require_mutable(target)
    if (items := known_items(flow, target)) is not None:
        if len(items) >= MAX_VIRTUAL_ITEMS:
            flow.move_to_heap(target)
        flow.assign(target.state, (*items, value))
        return
    _accept(flow, target, merging.type_of(flow, value))
    size = flow.value(_item_bytes(target), I64)
    count = flow.call("grow_list", target.pointer, size, result=I64, op="write")
    _store(flow, target, count, value)


append.takes_choices = True  # type: ignore[attr-defined]


def _shorten(flow: Flow, target: Any, count: Any) -> None:
    _require_mutable(target)
    if isinstance(target, HeapList):
        target.pointer.store(flow.value(as_index(flow, count), I64), LENGTH)
    elif isinstance(count, int):
        flow.assign(target.state, known_items(flow, target)[:count])  # type: ignore[index]
    else:
        flow.move_to_heap(target)


def freeze(flow: Flow, value: Any) -> Any:
    """A tuple of the items of a list, which must not be used afterwards."""
    items = known_items(flow, value)
    return HeapList(tuple, value.items, value.pointer) if items is None else tuple(items)


def replace_fields(flow: Flow, record: Any, /, **changes: Any) -> Any:
    """A namedtuple's `_replace`."""
    if changes.keys() - set(record._fields):
        flow.refuse("`_replace` is given a name that is not a field.")
    pairs = zip(record._fields, tuple.__iter__(record), strict=True)
    return tuple.__new__(type(record), [changes.get(name, old) for name, old in pairs])


replace_fields.takes_choices = True  # type: ignore[attr-defined]

# What `library` builds on.
shorten, as_tuple = primitive(_shorten), primitive(freeze)
