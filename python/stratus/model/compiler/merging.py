"""Types, and how values of different types are merged where paths meet.

A type says what is known about a value at compile time. The rest of the value is a flat list of
`ir.Value`s, its *leaves*, which can go through phis, into memory or into a call.
"""

import functools
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any, NoReturn, Protocol

import numpy as np

from stratus.model.compiler.errors import Retry, UserCodeError
from stratus.model.compiler.ir import F64, I64, Value
from stratus.model.compiler.values import (
    Array,
    Choice,
    Compound,
    HeapList,
    ItemType,
    NumberType,
    Origin,
    Scalar,
    Stateful,
    VirtualList,
    describe,
    field_names,
    number_type,
    typed,
)


class MergeContext(Protocol):
    """What merging needs of `flow.Flow`."""

    def stand_in(self, value: Any, /) -> Any: ...

    def move_to_heap(self, *lists: VirtualList) -> NoReturn: ...

    def select(self, condition: Any, then: Any, otherwise: Any, /) -> Any: ...


#: Each use of a `Choice` is compiled once for each option.
MAX_OPTIONS = 64


@dataclass(frozen=True)
class Known:
    """The type of just one value, which has no leaves."""

    key: Any
    value: Any = field(compare=False)


@dataclass(frozen=True)
class Parts:
    """The type of a tuple, a slice or a `Compound`."""

    cls: type
    fixed: tuple[Any, ...]
    parts: tuple["Type", ...]


@dataclass(frozen=True)
class Union:
    """The type of a `Choice`. Its leaves are the tag, and then those of every option."""

    options: tuple["Type", ...]


Type = Known | NumberType | Parts | Union


def known(value: Any) -> Known:
    if isinstance(value, ItemType):
        value = value.root()
    # `repr` tells -0.0 from 0.0.
    by_value = isinstance(value, int | float | complex | str | np.generic | np.dtype | range)
    return Known((type(value), repr(value)) if by_value else id(value), value)


def _split(value: Any) -> tuple[tuple[Any, ...], tuple[Any, ...]] | None:
    """The fixed fields and the parts of a value that has parts."""
    if isinstance(value, tuple):
        return (len(value),), value
    if isinstance(value, slice):
        return (), (value.start, value.stop, value.step)
    if isinstance(value, Compound):
        fields = tuple(getattr(value, name) for name in field_names(type(value)))
        return fields[: value.FIXED], fields[value.FIXED :]
    return None


def parts_of(value: Any) -> tuple[Any, ...]:
    split = _split(value)
    return tuple(tuple.__iter__(split[1])) if split else ()


def type_of(flow: MergeContext, value: Any) -> Type:
    if isinstance(value, Value | Scalar):
        return number_type(value)  # type: ignore[return-value]
    if isinstance(value, Choice):
        return Union(tuple(type_of(flow, option) for option in value.options))
    value = flow.stand_in(value)
    if split := _split(value):
        return Parts(type(value), split[0], tuple(type_of(flow, part) for part in split[1]))
    return known(value)


def generalise(type: Type, shapes: bool = False) -> Type:
    """Forgets the values of constant numbers. Arrays keep their shapes, unless `shapes` is set."""
    if isinstance(type, Known):
        if type.value.__class__ is int and 2**63 <= type.value < 2**64:
            return NumberType("u8")
        # A member of an enum, or any other subclass of a number, must keep its class.
        is_plain = type.value.__class__ in (bool, int, float) or isinstance(type.value, np.generic)
        return (is_plain and number_type(type.value)) or type
    if isinstance(type, Union):
        return Union(tuple(generalise(option, shapes) for option in type.options))
    if isinstance(type, Parts) and (shapes or type.cls is not Array):
        return Parts(type.cls, type.fixed, tuple(generalise(it, shapes) for it in type.parts))
    return type


def _family(type: Type) -> Any:
    """Types of one family have a common type that is not a union."""
    if isinstance(type, Parts):
        return type.cls, type.fixed
    if isinstance(type, Known) and isinstance(type.value, ItemType):
        return ItemType
    number = generalise(type)
    if not isinstance(number, NumberType):
        return type
    # These do not act as a float or an integer of the same value would.
    is_special = number.is_narrow or (number.dtype == "b1" and number.origin is not Origin.PYTHON)
    return number if is_special else NumberType


def _options(type: Type) -> tuple[Type, ...]:
    return type.options if isinstance(type, Union) else (type,)


def join(flow: MergeContext, a: Type, b: Type) -> Type:
    """The least type that includes both."""
    if a == b:
        return a
    families = {_family(option): option for option in _options(a)}
    for option in _options(b):
        other = families.setdefault(_family(option), option)
        families[_family(option)] = other if other == option else _join_family(flow, other, option)
    options = tuple(families.values())
    lists = [it for it in options if isinstance(getattr(it, "value", None), VirtualList)]
    if lists and len(lists) + any(getattr(it, "cls", None) is HeapList for it in options) > 1:
        flow.move_to_heap(*(it.value for it in lists))  # type: ignore[union-attr]
    if len(options) > MAX_OPTIONS:
        raise UserCodeError("a value here can be too many different things. Use numbers or arrays.")
    return options[0] if len(options) == 1 else Union(options)


def join_all(flow: MergeContext, values: Any) -> Type:
    """The least type that includes some values."""
    types = dict.fromkeys(type_of(flow, value) for value in values)
    return functools.reduce(functools.partial(join, flow), types)


def _join_family(flow: MergeContext, a: Any, b: Any) -> Type:
    if isinstance(a, Parts):
        pairs = zip(a.parts, b.parts, strict=True)
        return Parts(a.cls, a.fixed, tuple(join(flow, x, y) for x, y in pairs))
    if _family(a) is ItemType:
        return known(_merge_item_types(flow, a.value.root(), b.value.root()))
    a, b = generalise(a), generalise(b)
    dtype = max(a.dtype, b.dtype, key=lambda it: "bif".find(it[0]))
    return NumberType(
        dtype,
        a.origin if a.origin is b.origin else Origin.EITHER,
        dtype == "f8" and any(it.may_be_integer or it.dtype != "f8" for it in (a, b)),
        a.doubtful_zero or b.doubtful_zero,
        a.may_be_flag or b.may_be_flag,
        dtype != "b1" and any(it.may_be_boolean or it.dtype == "b1" for it in (a, b)),
        a.may_be_empty or b.may_be_empty,
    )


def _merge_item_types(flow: MergeContext, a: ItemType, b: ItemType) -> ItemType:
    if a is not b:
        b.merged_into, a.since = a, min(a.since, b.since)
        if b.type is not None:
            widen_items(flow, a, b.type)
        if b.is_used and not same(b.type, a.type):
            raise Retry(a.since)
        a.is_used |= b.is_used
    return a


def widen_items(flow: MergeContext, items: ItemType, type: Type) -> None:
    """Lets some heap lists hold values of another type too."""
    before = items.type
    items.type = type if before is None else join(flow, before, type)
    if items.is_used and not same(before, items.type):
        items.is_used = False
        raise Retry(items.since)


def same(a: Any, b: Any) -> bool:
    """Equality that allows for item types which were merged after `a` or `b` was made."""
    if isinstance(a, Known) and isinstance(b, Known):
        return known(a.value) == known(b.value)
    if isinstance(a, Parts) and isinstance(b, Parts):
        return _family(a) == _family(b) and all(map(same, a.parts, b.parts))
    if isinstance(a, Union) and isinstance(b, Union):
        return len(a.options) == len(b.options) and all(map(same, a.options, b.options))
    return a == b


def stateful_parts(type: Type) -> Iterator[Stateful]:
    if isinstance(type, Known) and isinstance(type.value, Stateful):
        yield type.value
    for inner in getattr(type, "parts", ()) or getattr(type, "options", ()):
        yield from stateful_parts(inner)


def require_lasting(flow: MergeContext, type: Type, since: int = 0) -> None:
    """Makes sure that a value can outlast the code that has run since the clock read `since`."""
    recent = [value for value in stateful_parts(type) if value.since >= since]
    for value in recent:
        if not isinstance(value, VirtualList):
            raise UserCodeError(
                f"{describe(value)} that the model made cannot be kept in a growing list, nor from "
                "one iteration of a loop to the next. Keep the numbers that it uses instead."
            )
    if recent:
        flow.move_to_heap(*recent)  # type: ignore[arg-type]


def leaf_types(type: Type) -> list[str]:
    if isinstance(type, NumberType):
        return [type.ir_type]
    if isinstance(type, Union):
        return [I64, *(leaf for option in type.options for leaf in leaf_types(option))]
    return [leaf for part in getattr(type, "parts", ()) for leaf in leaf_types(part)]


def flatten(flow: MergeContext, value: Any, type: Type) -> list[Any]:
    """The leaves of a value, converted to a type that includes it. Constants stay Python's."""
    if isinstance(type, Known):
        return []
    if isinstance(type, NumberType):
        return [unsigned_bits(value) if type.dtype == "u8" else convert(value, type.ir_type)]
    if isinstance(type, Parts):
        parts = zip(_split(flow.stand_in(value))[1], type.parts, strict=True)  # type: ignore[index]
        return [leaf for part, inner in parts for leaf in flatten(flow, part, inner)]
    families = [_family(option) for option in type.options]
    given = value.options if isinstance(value, Choice) else (value,)
    tags = [families.index(_family(type_of(flow, option))) for option in given]
    leaves = [tags[0]]
    for number, tag in enumerate(tags[1:], 1):
        leaves[0] = flow.select(value.tag.equals(number), tag, leaves[0])
    for tag, option in enumerate(type.options):
        absent = [0] * len(leaf_types(option))
        leaves += flatten(flow, given[tags.index(tag)], option) if tag in tags else absent
    return leaves


def convert(number: Any, ir_type: str) -> Any:
    """A number as an `ir.Value` or a Python number of an equal or wider type."""
    if isinstance(number, Scalar) and (number.type.dtype, ir_type) == ("u8", F64):
        return number.value.cast("uitofp", F64)
    number = number.value if isinstance(number, Scalar) else number
    if isinstance(number, Value):
        return number.to(ir_type)
    if ir_type == F64:
        return float(number)
    if not -(2**63) <= int(number) < 2**63:
        raise UserCodeError(f"integers have 64 bits and a sign, so {int(number)} does not fit.")
    return int(number)


def unsigned_bits(number: Any) -> Any:
    """The 64 bits of an integer that may be unsigned, as a signed one."""
    is_large = isinstance(number, int | np.uint64) and 2**63 <= number < 2**64
    return convert(int(number) - 2**64 if is_large else number, I64)


def build(type: Type, leaves: Iterator[Value]) -> Any:
    """The value that has these leaves."""
    if isinstance(type, Known):
        return type.value
    if isinstance(type, NumberType):
        return typed(next(leaves), type)
    if isinstance(type, Union):
        return Choice(next(leaves), tuple(build(option, leaves) for option in type.options))
    parts = [build(part, leaves) for part in type.parts]
    if issubclass(type.cls, tuple):
        return tuple.__new__(type.cls, parts)
    return type.cls(*type.fixed, *parts)
