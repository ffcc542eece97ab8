"""NumPy arrays: making them, views of them, and their items. `elementwise` has the arithmetic."""

import dataclasses
import itertools
import math
import operator
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np

from stratus.model.compiler import arithmetic, lists, merging
from stratus.model.compiler.arithmetic import as_index
from stratus.model.compiler.assembly import allocation_of
from stratus.model.compiler.errors import UserCodeError
from stratus.model.compiler.flow import Flow
from stratus.model.compiler.ir import F32, F64, I64, Value
from stratus.model.compiler.registry import METHODS, intrinsic, primitive
from stratus.model.compiler.unrolling import for_range
from stratus.model.compiler.values import (
    NUMPY_DTYPES,
    Array,
    Choice,
    HeapList,
    ItemType,
    Mark,
    MaskedTable,
    NumberType,
    Origin,
    Record,
    Scalar,
    Variable,
    describe,
    is_constant,
    number_type,
    python_type,
)

#: An array whose size in bytes might exceed this is refused by the arena, without overflow.
MAX_BYTES = 2**31
MISMATCH = "ValueError: the shapes of the arrays do not match"
_DOUBTS = Mark.MAY_BE_BOOLEAN | Mark.FLOAT_IF_EMPTY
UNKNOWN_DTYPE = "TypeError: the type of this array depends on its values. Give `np.array` a `dtype`"


def check_dtype(given: Any) -> np.dtype:
    try:
        dtype = np.dtype(given) if is_constant(given) else None
    except TypeError:
        dtype = None
    if dtype is None:
        raise UserCodeError(f"{describe(given)} is not a dtype.")
    for part in [dtype[name].base for name in dtype.names] if dtype.names else [dtype]:
        if part.str[1:] not in NUMPY_DTYPES:
            raise UserCodeError(f"an array may hold booleans, integers and floats, not {part}.")
    return dtype.newbyteorder("<")


def _c_strides(dtype: np.dtype, shape: tuple[Any, ...]) -> tuple[Any, ...]:
    return tuple(math.prod(shape[axis + 1 :], start=dtype.itemsize) for axis in range(len(shape)))


def from_table(flow: Flow, table: np.ndarray) -> Array:
    dtype = check_dtype(table.dtype)
    if dtype == np.uint64 and np.any(table >= 2**63):
        raise UserCodeError("a table's integers must be below 2**63.")
    pointer = flow.table(np.asarray(table).astype(dtype).tobytes())
    permuted = table.ndim > 1 and not table.flags.c_contiguous
    strides = _c_strides(dtype, table.shape)
    made = Array(dtype, table.ndim, False, permuted, Mark.NONE, pointer, table.shape, strides)
    return marked(flow, made, Mark.MASKED) if isinstance(table, MaskedTable) else made


def marked(flow: Flow, of: Array, marks: Mark) -> Array:
    """The same array, with more marks."""
    return of if marks in of.marks else dataclasses.replace(of, marks=of.marks | marks)


def allocate(flow: Flow, shape: tuple[Any, ...], dtype: np.dtype, permuted: bool = False) -> Array:
    """An array of zeros."""
    size: Any = dtype.itemsize
    for length in shape:
        size *= flow.select(length < MAX_BYTES, length, MAX_BYTES)
        size = flow.select(size < MAX_BYTES, size, MAX_BYTES)
    pointer, strides = flow.allocate(size), _c_strides(dtype, shape)
    permuted = permuted and len(shape) > 1
    return Array(dtype, len(shape), True, permuted, Mark.NONE, pointer, shape, strides)


def _lengths(flow: Flow, shape: Any) -> tuple[Any, ...]:
    given = lists.known_items(flow, shape) if lists.is_sequence(shape) else [shape]
    if not given:
        raise UserCodeError("an array needs a fixed number of dimensions, and at least one.")
    return tuple(_as_length(flow, length) for length in given)


def _as_length(flow: Flow, length: Any) -> Any:
    if isinstance(length, Choice):
        return flow.cases(length, lambda option: _as_length(flow, option))
    if python_type(length) is bool:
        flow.fail("TypeError: a boolean is not the length of an array. Use `int`")
    if getattr(number_type(length), "may_be_boolean", False):
        raise UserCodeError(
            "this may be a boolean, which is not the length of an array. Use `int`."
        )
    return as_index(flow, length)


@intrinsic(np.zeros, np.empty, fold=False)
def zeros(flow: Flow, shape: Any, dtype: Any = float) -> Array:
    lengths = _lengths(flow, shape)
    for length in lengths:
        flow.require(length >= 0, "ValueError: negative dimensions are not allowed")
    return allocate(flow, lengths, check_dtype(dtype))


@intrinsic(np.zeros_like, np.empty_like, fold=False)
def zeros_like(flow: Flow, like: Any, /, dtype: Any = None) -> Array:
    like = as_array(flow, like)
    made = allocate(
        flow, like.shape, check_dtype(like.dtype if dtype is None else dtype), like.permuted
    )
    return marked(flow, made, like.marks & _DOUBTS) if dtype is None else made


def as_array(flow: Flow, value: Any) -> Array:
    """`np.asarray(value)`, for anything but a single number."""
    made = flow.stand_in(value) if isinstance(value, Array | np.ndarray) else array(flow, value)
    if not isinstance(made, Array):
        flow.refuse(f"it needs an array here, not {describe(value)}.")
    return made


@intrinsic(np.array, fold=False)
def array(flow: Flow, source: Any, /, dtype: Any = None) -> Any:
    """A single number stays one, since there are no arrays of no dimensions."""
    # A variable that is None on some path is compiled for that case too, even after a test.
    if source is None:
        flow.fail("TypeError: an array holds only real numbers, and cannot be made from None")
    if lists.is_sequence(source) and is_constant(source):
        try:
            source = np.array(source)
        except ValueError as error:
            flow.fail(f"ValueError: {error}")
    source = flow.stand_in(source)
    leaves = list(_leaves(flow, merging.type_of(flow, source), 0))
    if len({depth for depth, _ in leaves}) > 1:
        raise UserCodeError("the rows of an array must have the same number of dimensions.")
    found = [it for _, it in leaves if it is not None] or [_Leaf(np.dtype(float))]
    is_inferred = dtype is None
    dtype = check_dtype(np.result_type(*(it.dtype for it in found)) if is_inferred else dtype)
    is_boolean = is_inferred and dtype != np.bool_ and all(it.may_be_boolean for it in found)
    if leaves[0][0] == 0:
        return Scalar(arithmetic.cast(flow, source, dtype.str[1:]), _item_type(dtype, is_boolean))
    shape = _shape(flow, source, leaves[0][0])
    made = allocate(flow, shape, dtype, isinstance(source, Array) and source.permuted)
    if is_inferred:
        _fill_and_check_dtype(flow, made, source, [*dict.fromkeys(it.dtype for it in found)])
    else:
        _fill(flow, made, source, {})
    marks = Mark.MAY_BE_BOOLEAN if is_boolean else Mark.NONE
    if is_inferred and dtype != np.float64 and may_be_an_empty_list(flow, source):
        marks |= Mark.FLOAT_IF_EMPTY
    return marked(flow, made, marks)


def may_be_an_empty_list(flow: Flow, source: Any) -> bool:
    """Whether this may be or hold a sequence with no items, of which NumPy makes floats."""
    if isinstance(source, Array):
        return Mark.FLOAT_IF_EMPTY in source.marks
    if python_type(source) is range:
        return not (is_constant(source) and len(source))
    if isinstance(source, Choice):
        return any(may_be_an_empty_list(flow, it) for it in source.options)
    items = () if is_constant(source) else lists.known_items(flow, source) or ()
    is_nested = any(may_be_an_empty_list(flow, it) for it in items if not isinstance(it, Array))
    return is_nested or isinstance(source, HeapList)


def made_from_lists(flow: Flow, result: Any, arguments: Any) -> Any:
    """The result of a function whose dtype follows its arguments', of which some may be empty."""
    if isinstance(result, Choice):
        return flow.cases(result, lambda option: made_from_lists(flow, option, arguments))
    if not isinstance(result, Array) or result.dtype == np.float64:
        return result
    for given in arguments:
        if isinstance(given, Choice) or not may_be_an_empty_list(flow, given):
            continue
        leaves = [it for _, it in _leaves(flow, merging.type_of(flow, given), 0) if it]
        if result.dtype == np.bool_ and not all(it.may_be_boolean for it in leaves):
            continue
        size = math.prod(given.shape) if isinstance(given, Array) else flow.invoke(len, given)
        is_empty = flow.compare("==", math.prod(result.shape), 0)
        flow.require(flow.compare("!=", size, 0) | is_empty, UNKNOWN_DTYPE)
        result = marked(flow, result, Mark.FLOAT_IF_EMPTY)
    return result


def _fill_and_check_dtype(flow: Flow, made: Array, source: Any, possible: list[np.dtype]) -> None:
    """The dtype suits all that the source might hold, but NumPy's suits only what it does hold."""
    if all(it in (np.int64, np.float64) for it in possible) or len(possible) == 1:
        return _fill(flow, made, source, {})
    seen = {it: flow.declare(flow.place("seen", it), False) for it in possible}
    _fill(flow, made, source, seen)
    is_same: Any = flow.compare("==", math.prod(made.shape), 0)
    for kinds in itertools.product(possible, repeat=2):
        # An integer that is a float on other paths is always a float.
        dtype = np.result_type(*kinds)
        if dtype == made.dtype or (dtype, made.dtype) == (np.int64, np.float64):
            is_same |= flow.read(seen[kinds[0]]) & flow.read(seen[kinds[1]])
    flow.require(is_same, UNKNOWN_DTYPE)


class _Leaf(NamedTuple):
    """One kind of number within nested sequences."""

    dtype: np.dtype
    may_be_boolean: bool = False


def _leaves(flow: Flow, type: Any, depth: int) -> Iterator[tuple[int, _Leaf | None]]:
    """The depth of each kind of number within nested sequences."""
    type, inner = merging.generalise(type), []
    value, cls = getattr(type, "value", None), getattr(type, "cls", object)
    if number := type if isinstance(type, NumberType) else number_type(value):
        yield depth, _Leaf(np.dtype(number.dtype), number.may_be_boolean or number.dtype == "b1")
    elif isinstance(type, merging.Union):
        for option in type.options:
            yield from _leaves(flow, option, depth)
    elif cls is Array:
        dtype, ndim, *_, marks = type.fixed
        yield depth + ndim, _Leaf(dtype, dtype == np.bool_ or Mark.MAY_BE_BOOLEAN in marks)
    elif cls is Record:
        yield depth, _Leaf(type.fixed[0])
    elif getattr(type, "fixed", ()) and getattr(type.fixed[0], "stands_for", None) is range:
        yield depth + 1, _Leaf(np.dtype(int))
    else:
        if cls is HeapList:
            items = type.parts[0].value.root()
            items.is_used, inner = True, [items.type] * (items.type is not None)
        elif issubclass(cls, tuple):
            inner = list(type.parts)
        elif lists.is_sequence(value):
            inner = [merging.type_of(flow, item) for item in lists.known_items(flow, value) or ()]
        else:
            what = describe(value) if isinstance(type, merging.Known) else "this"
            flow.refuse(f"an array holds only real numbers, and cannot be made from {what}.")
        for part in dict.fromkeys(inner):
            yield from _leaves(flow, part, depth + 1)
        if not inner:
            yield depth + 1, None


def _shape(flow: Flow, source: Any, ndim: int) -> tuple[Any, ...]:
    """The shape of nested sequences, from the first item at each depth."""
    if isinstance(source, Choice):
        return flow.cases(source, lambda option: _shape(flow, option, ndim))
    if isinstance(source, Array | np.ndarray):
        return source.shape
    count = flow.invoke(len, source)
    if ndim == 1:
        return (count,)

    # NumPy would give fewer dimensions.
    flow.require(count > 0, "ValueError: an empty list cannot become an array of rows")
    return (count, *_shape(flow, lists.item_at(flow, source, 0), ndim - 1))


def _fill(flow: Flow, target: Array, source: Any, seen: dict[np.dtype, Variable]) -> None:
    """Sets the variable in `seen` for the dtype of each item."""
    if isinstance(source, Choice):
        return flow.cases(source, lambda option: _fill(flow, target, option, seen))
    source = flow.stand_in(source)
    if seen and (type := source if isinstance(source, Array) else number_type(source)):
        # The items of a sequence that is not unrolled share the widest of their types.
        if np.dtype(type.dtype) in seen:
            flow.assign(seen[np.dtype(type.dtype)], True)
        seen = {}
    if target.ndim == 0:
        return store(flow, target, source)
    count = source.shape[0] if isinstance(source, Array) else flow.invoke(len, source)
    flow.require(flow.compare("==", count, target.shape[0]), MISMATCH)

    def fill_row(index: Any) -> None:
        if isinstance(source, Array):
            item = load(flow, row(source, index))
        else:
            item = flow.invoke(operator.getitem, source, index)
        _fill(flow, row(target, index), item, seen)

    if lists.known_items(flow, source) is not None and not is_constant(source):
        for index in range(count):
            fill_row(index)
    else:
        for_range(flow, flow.place("fill", target.ndim), target.shape[0], fill_row)


def _item_type(dtype: np.dtype, may_be_boolean: bool) -> NumberType:
    return NumberType(dtype.str[1:], Origin.NUMPY, may_be_boolean=may_be_boolean)


def _stored_type(dtype: np.dtype) -> str:
    if dtype.kind == "f":
        return F64 if dtype.itemsize == 8 else F32
    return f"i{8 * dtype.itemsize}"


def view(of: Array, pointer: Value, shape: Any, strides: Any, **changes: Any) -> Array:
    changes["permuted"] = changes.get("permuted", of.permuted) and len(shape) > 1
    shape, strides = tuple(shape), tuple(strides)
    return dataclasses.replace(
        of, ndim=len(shape), pointer=pointer, shape=shape, strides=strides, **changes
    )


def row(of: Array, index: Any) -> Array:
    """A view of the items whose first index is `index`, which must be in range."""
    return view(of, of.pointer.offset(index * of.strides[0]), of.shape[1:], of.strides[1:])


def load(flow: Flow, of: Array) -> Any:
    """The item of a view that has no dimensions. Any other view is returned as it is."""
    if of.ndim:
        return of
    if of.dtype.names:
        return Record(of.dtype, of.pointer)
    type = _item_type(of.dtype, Mark.MAY_BE_BOOLEAN in of.marks)
    value = of.pointer.load(_stored_type(of.dtype))
    if of.dtype.kind == "b":
        return Scalar(value.compare("!=", 0), type)
    is_unsigned = of.dtype.kind == "u" and value.type != I64
    return Scalar(value.cast("zext", I64) if is_unsigned else value.to(type.ir_type), type)


def store(flow: Flow, target: Array, value: Any) -> None:
    """Sets the item of a view that has no dimensions."""
    if target.dtype.names or isinstance(value, Record):
        if not (isinstance(value, Record) and value.dtype == target.dtype):
            raise UserCodeError("an array of records and its items must have the same fields.")
        flow.copy(target.pointer, value.pointer, target.dtype.itemsize)
    else:
        converted = arithmetic.cast(flow, value, target.dtype.str[1:])
        if Mark.MAY_BE_BOOLEAN in target.marks:
            exact = arithmetic.as_float(flow, value)
            flow.require(exact.equals(0) | exact.equals(1), UNKNOWN_DTYPE)
        target.pointer.store(converted.to(_stored_type(target.dtype)))


def field(flow: Flow, of: Array | Record, name: str) -> Any:
    if name not in (of.dtype.names or ()):
        known = ", ".join(of.dtype.names or ()) or "none"
        raise UserCodeError(f"there is no field `{name}`. The fields are: {known}.")
    dtype, offset = of.dtype.fields[name][:2]  # type: ignore[index]
    pointer, shape, strides = (
        of.pointer.offset(offset),
        dtype.shape,
        _c_strides(dtype.base, dtype.shape),
    )
    if isinstance(of, Record):
        return load(
            flow, Array(dtype.base, len(shape), False, False, Mark.NONE, pointer, shape, strides)
        )
    return view(of, pointer, of.shape + shape, of.strides + strides, dtype=dtype.base)


def slice_bounds(flow: Flow, part: slice, length: Any) -> tuple[Any, Any, Any]:
    """The first index, the number of items and the step of a slice."""
    step = 1 if part.step is None else as_index(flow, part.step)
    flow.require(flow.compare("!=", step, 0), "ValueError: slice step cannot be zero")
    backward = step < 0
    low, high = flow.select(backward, -1, 0), flow.select(backward, length - 1, length)

    def bound(given: Any, forward_default: Any, backward_default: Any) -> Any:
        if isinstance(given, Choice):
            return flow.cases(given, lambda it: bound(it, forward_default, backward_default))
        if given is None:
            return flow.select(backward, backward_default, forward_default)
        index = as_index(flow, given)
        index = flow.select(index < 0, index + length, index)
        index = flow.select(index < low, low, index)
        return flow.select(index > high, high, index)

    start, stop = bound(part.start, low, high), bound(part.stop, high, low)
    return start, count_steps(flow, start, stop, step), step


def count_steps(flow: Flow, start: Any, stop: Any, step: Any) -> Any:
    """`len(range(start, stop, step))`, for a step that is not zero."""
    distance = flow.select(step < 0, start - stop, stop - start)
    size = flow.select(step < 0, 0 - step, step)
    distance = flow.select(distance < 0, 0, distance)
    if isinstance(size, int) and (size == 1 or isinstance(distance, int)):
        return distance if size == 1 else (distance + size - 1) // size
    return flow.value(distance + size - 1, I64).apply("udiv", size)


def _is_basic(index: Any) -> bool:
    parts = index if isinstance(index, tuple) else (index,)
    return not any(python_type(part) in (np.ndarray, list, tuple, range) for part in parts)


def _select(flow: Flow, of: Array, index: Any) -> Array:
    """The view that integers, slices, `None` and `...` select."""
    parts = list(index) if isinstance(index, tuple) else [index]
    if sum(part is ... for part in parts) > 1:
        raise UserCodeError("an index can have only one `...`.")
    spare = of.ndim - sum(part is not None and part is not ... for part in parts)
    if spare < 0:
        raise UserCodeError(f"this array has {of.ndim} dimensions, and is given more indices.")
    at = next((n for n, part in enumerate(parts) if part is ...), len(parts))
    parts[at : at + 1] = [slice(None)] * spare
    axes, kept, offset = zip(of.shape, of.strides, strict=True), [], 0
    for part in parts:
        length, stride = (1, 0) if part is None else next(axes)
        if isinstance(part, slice):
            start, count, step = slice_bounds(flow, part, length)
            kept.append((count, stride * step))
            offset += start * stride
        elif part is None:
            kept.append((1, 0))
        elif (type := number_type(part)) and (type.dtype == "b1" or type.may_be_boolean):
            raise UserCodeError("NumPy takes a boolean index as a mask. Use `int(...)`.")
        else:
            offset += lists.checked_index(flow, part, length) * stride
    return view(of, of.pointer.offset(offset), [it[0] for it in kept], [it[1] for it in kept])


def get_item(flow: Flow, of: Array | Record, index: Any) -> Any:
    if isinstance(index, str):
        return field(flow, of, index)
    if isinstance(of, Record):
        raise UserCodeError("a record's fields are read by name, as in `record.t`.")
    if not _is_basic(index):
        check_dtype_is_known(flow, index)
        return flow.invoke(METHODS[np.ndarray].take_by_array, of, index)
    item = load(flow, _select(flow, of, index))
    parts = index if isinstance(index, tuple) else (index,)
    if isinstance(item, Scalar) and any(part is ... for part in parts):
        flow.no_dimensions.add(item)
        flow.aliases.note_view(item, of.pointer)
    return item


def set_item(flow: Flow, of: Array, index: Any, value: Any) -> None:
    if not of.writable:
        raise UserCodeError(lists.READ_ONLY)
    if flow.is_users_line():
        flow.note_write(of.pointer)
    if isinstance(index, str):
        assign(flow, field(flow, of, index), value)
    elif _is_basic(index):
        assign(flow, _select(flow, of, index), value)
    else:
        flow.invoke(METHODS[np.ndarray].put_by_array, of, index, value)


def broadcast_to(flow: Flow, source: Array, shape: tuple[Any, ...]) -> Array:
    while source.ndim > len(shape):
        flow.require(flow.compare("==", source.shape[0], 1), MISMATCH)
        source = row(source, 0)
    strides: list[Any] = [0] * (len(shape) - source.ndim)
    for length, stride, wanted in zip(
        source.shape, source.strides, shape[len(strides) :], strict=True
    ):
        is_repeated = flow.compare("==", length, 1)
        flow.require(is_repeated | flow.compare("==", length, wanted), MISMATCH)
        strides.append(stride if length is wanted else flow.select(is_repeated, 0, stride))
    return view(source, source.pointer, shape, strides)


def _may_change(of: Array) -> bool:
    return of.writable or Mark.MAY_CHANGE in of.marks


def assign(flow: Flow, target: Array, value: Any) -> None:
    """`target[...] = value`. Like NumPy, it acts as if it read every item before it wrote any."""
    if number_type(value) or isinstance(value, Record):
        return for_each(flow, [target], lambda item: store(flow, item, value))
    source = as_array(flow, value)
    roots = {allocation_of(it.pointer) for it in (source, target)}
    if _may_change(source) and (len(roots) == 1 or any(root.op != "allocate" for root in roots)):
        source = array(flow, source)
    views = [target, broadcast_to(flow, source, target.shape)]
    for_each(flow, views, lambda item, given: store(flow, item, load(flow, given)))


def for_each(flow: Flow, views: list[Array], visit: Any) -> None:
    """Calls `visit` with a view of each array's item, at each index. The shapes must be equal."""
    if views[0].ndim == 0:
        visit(*views)
        return

    def visit_row(index: Any) -> None:
        for_each(flow, [row(it, index) for it in views], visit)

    for_range(flow, flow.place("each", views[0].ndim), views[0].shape[0], visit_row)


@intrinsic(np.transpose, fold=False)
def transpose(flow: Flow, source: Any, axes: Any = None) -> Array:
    of = as_array(flow, source)
    order = range(of.ndim)[::-1] if axes is None else lists.known_items(flow, axes)
    if order is None or not _are_axes(order) or sorted(order) != list(range(of.ndim)):
        raise UserCodeError(
            "the axes must be constant integers, and must name each dimension once."
        )
    shape, strides = ([values[axis] for axis in order] for values in (of.shape, of.strides))
    permuted = of.permuted or list(order) != sorted(order)
    return view(of, of.pointer, shape, strides, permuted=permuted)


def _are_axes(order: Any) -> bool:
    kinds = int | np.integer
    return all(isinstance(it, kinds) and type(it) is not bool for it in order)


def is_contiguous(flow: Flow, of: Array) -> Any:
    packed: Any = True
    for length, stride, wanted in zip(
        of.shape, of.strides, _c_strides(of.dtype, of.shape), strict=True
    ):
        packed &= (length <= 1) | flow.compare("==", stride, wanted)
    return packed


def _reshape(flow: Flow, source: Any, shape: Any, may_copy: bool) -> Any:
    """NumPy gives a view if it can. Where only NumPy knows whether it can, this is an error."""
    of, lengths = as_array(flow, source), _lengths(flow, shape)
    if of.permuted and of.writable:
        raise UserCodeError("only NumPy knows whether this would be a view. Use `.flatten()`.")
    size, rest = math.prod(of.shape), 1
    unknown: Any = 0
    for length in lengths:
        rest *= flow.select(length < 0, 1, length)
        unknown += flow.select(length < 0, 1, 0)
        flow.require(length < MAX_BYTES, MISMATCH)
    flow.require((unknown < 1) | ((unknown < 2) & (rest > 0)), MISMATCH)
    inferred = count_steps(flow, 0, size, flow.select(rest < 1, 1, rest))
    lengths = tuple(flow.select(length < 0, inferred, length) for length in lengths)
    flow.require(flow.compare("==", math.prod(lengths), size), MISMATCH)

    def reshaped(packed: Array) -> Array:
        return view(of, packed.pointer, lengths, _c_strides(of.dtype, lengths), permuted=False)

    def copied() -> Array:
        note = "ValueError: reshape a `.copy()` of this view"
        flow.require(may_copy or not _may_change(of), note)
        return reshaped(array(flow, of))

    return flow.choose(is_contiguous(flow, of), lambda: reshaped(of), copied)


@intrinsic(np.reshape, fold=False)
def reshape(flow: Flow, source: Any, /, shape: Any) -> Any:
    return _reshape(flow, source, shape, may_copy=False)


@intrinsic(np.ravel, fold=False)
def ravel(flow: Flow, source: Any, /) -> Any:
    return _reshape(flow, source, -1, may_copy=True)


def _diagonal(flow: Flow, matrix: Any) -> Array:
    """A matrix's diagonal. As in NumPy, it is a read-only view."""
    of = as_array(flow, matrix)
    length = flow.select(of.shape[0] < of.shape[1], *of.shape)
    made = view(of, of.pointer, [length], [sum(of.strides)], writable=False)
    return marked(flow, made, Mark.MAY_CHANGE) if of.writable else made


def _typed_like(flow: Flow, made: Any, source: Any) -> Any:
    """A new array, with the doubts about the dtype of the array whose items it has."""
    doubts = flow.stand_in(source).marks & _DOUBTS
    # An array that is not empty may have no items that a mask selects.
    return marked(
        flow, made, doubts if made.shape == source.shape else doubts & Mark.MAY_BE_BOOLEAN
    )


def _joined_like(flow: Flow, made: Array, parts: Any) -> Array:
    """A new array, with what NumPy keeps of the arrays that it was joined from."""
    kinds = _arrays_in(flow, merging.type_of(flow, parts))
    if not kinds:
        return made
    if all(permuted for _, permuted, _ in kinds):
        made = view(made, made.pointer, made.shape, made.strides, permuted=True)
    booleans = [dtype == np.bool_ or Mark.MAY_BE_BOOLEAN in marks for dtype, _, marks in kinds]
    is_boolean = all(booleans) and made.dtype != np.bool_
    return marked(flow, made, Mark.MAY_BE_BOOLEAN) if is_boolean else made


def _arrays_in(flow: Flow, type: Any) -> list[tuple[np.dtype, bool, Mark]]:
    """The dtype, `permuted` and the marks of each kind of array within nested sequences."""
    value, inner = getattr(type, "value", None), []
    if getattr(type, "cls", None) is Array:
        return [(type.fixed[0], *type.fixed[3:])]
    if isinstance(value, ItemType):
        inner = [value.root().type]
    elif lists.is_sequence(value):
        inner = [merging.type_of(flow, item) for item in lists.known_items(flow, value) or ()]
    inner += [*getattr(type, "parts", ()), *getattr(type, "options", ())]
    return [kind for part in inner for kind in _arrays_in(flow, part)]


def check_dtype_is_known(flow: Flow, of: Any) -> None:
    """For a use that shows the dtype even of an empty array."""
    if isinstance(of, Array) and Mark.FLOAT_IF_EMPTY in of.marks:
        flow.require(flow.compare("!=", math.prod(of.shape), 0), UNKNOWN_DTYPE)


@intrinsic(np.dtype)
def make_dtype(flow: Flow, given: Any, /) -> np.dtype:
    return check_dtype(given)


# What `library` builds on.
diagonal, joined_like = primitive(_diagonal), primitive(_joined_like)
require_known_dtype, typed_like = primitive(check_dtype_is_known), primitive(_typed_like)
may_be_boolean = primitive(lambda flow, of: Mark.MAY_BE_BOOLEAN in as_array(flow, of).marks)
positions = primitive(lambda flow, part, length: slice_bounds(flow, part, length))
steps = primitive(count_steps)
note_write = primitive(lambda flow, of: flow.note_write(flow.stand_in(of).pointer))
index_of = primitive(as_index)
