"""The methods of lists and tuples, and the classes that stand for ranges, dicts and sets."""

from dataclasses import dataclass
from typing import Any

from stratus.model.compiler import lists
from stratus.model.compiler.arrays import index_of, positions, steps
from stratus.model.compiler.library.maths import Complex
from stratus.model.compiler.library.primitives import (
    ABSENT,
    as_key,
    check_key,
    has_step,
    refuse,
)
from stratus.model.compiler.lists import as_tuple, shorten
from stratus.model.compiler.registry import Intrinsic, implements, methods_of
from stratus.model.compiler.values import Instance


def _order(a, b, holds):
    """Compares two sequences by their first items that differ, or else by their lengths."""
    for index in range(min(len(a), len(b))):
        if a[index] != b[index]:
            return holds(a[index], b[index])
    return holds(len(a), len(b))


def _are_equal(a, b):
    if len(a) != len(b):
        return False
    for index in range(len(a)):  # noqa: SIM110
        if a[index] != b[index]:
            return False
    return True


def _sliced(items, part):
    start, count, step = positions(part, len(items))
    return [items[start + number * step] for number in range(count)]


def _repeated(items, count):
    return [item for _ in range(index_of(count)) for item in items]


def _index(self, wanted, start=0, stop=None, /):
    for index in range(len(self))[start:stop] if start or stop is not None else range(len(self)):
        if self[index] == wanted:
            return index
    raise ValueError("the value is not there")


def _count(self, wanted, /):
    count = 0
    for item in self:
        count += bool(item == wanted)
    return count


def _comparisons(kind):
    """A class of the comparisons of sequences of one kind."""

    def compare(holds):
        return lambda a, b: _order(a, b, holds) if isinstance(b, kind) else NotImplemented

    class Comparisons:
        __lt__, __le__ = compare(lambda a, b: a < b), compare(lambda a, b: a <= b)
        __gt__, __ge__ = compare(lambda a, b: a > b), compare(lambda a, b: a >= b)
        index, count = _index, _count

        def __eq__(self, other):
            return _are_equal(self, other) if isinstance(other, kind) else NotImplemented

    return Comparisons


@methods_of(tuple)
class TupleMethods(_comparisons(tuple)):
    def __getitem__(self, part):
        return as_tuple(_sliced(self, part))

    def __add__(self, other):
        return (*self, *other) if isinstance(other, tuple) else NotImplemented

    def __mul__(self, count):
        return as_tuple(_repeated(self, count))

    __rmul__ = __mul__

    replace_fields = Intrinsic(lists.replace_fields)


@methods_of(list)
class ListMethods(_comparisons(list)):
    append = Intrinsic(lists.append)
    __getitem__ = _sliced

    def __add__(self, other):
        return [*self, *other] if isinstance(other, list) else NotImplemented

    __mul__ = __rmul__ = _repeated

    def __iadd__(self, other):
        self.extend(other)
        return self

    def __imul__(self, count):
        self[:] = self * count
        return self

    def __setitem__(self, part, values):
        values = list(values)
        start, count, step = positions(part, len(self))
        if step == 1:
            tail = self[start + count :]
            shorten(self, start)
            self.extend(values)
            self.extend(tail)
            return
        if count != len(values):
            raise ValueError("a slice with a step needs as many values as it has items")
        for number in range(count):
            self[start + number * step] = values[number]

    def __delitem__(self, index):
        if not isinstance(index, slice):
            self.pop(index)
        elif not has_step(index):
            self[index] = ()
        else:
            deleted = range(len(self))[index]
            self[:] = [self[place] for place in range(len(self)) if place not in deleted]

    def extend(self, values, /):
        if isinstance(values, list):
            # `values` may be this list.
            for index in range(len(values)):
                self.append(values[index])
        else:
            for value in values:
                self.append(value)

    def insert(self, index, value, /):
        self[index:index] = (value,)

    def pop(self, index=-1, /):
        value, last = self[index], len(self) - 1
        for later in range(index + len(self) if index < 0 else index, last):
            self[later] = self[later + 1]
        shorten(self, last)
        return value

    def remove(self, value, /):
        self.pop(self.index(value))

    def clear(self):
        shorten(self, 0)

    def copy(self):
        return list(self)

    def reverse(self):
        self[:] = self[::-1]

    def sort(self, *, key=None, reverse=False):
        self[:] = sorted(self, key=key, reverse=reverse)


def split(values, before, after):
    """The parts for an assignment such as `first, *rest = values`."""
    items = list(values)
    end = len(items) - after
    if end < before:
        raise ValueError("there are too few values to unpack")
    head, tail = [items[n] for n in range(before)], [items[end + n] for n in range(after)]
    return as_tuple(head), items[before:end], as_tuple(tail)


def member_with_value(members, value):
    for member in members:
        if member.value == value:
            return member
    raise ValueError("no member of the enum has this value")


@dataclass(frozen=True, eq=False)
class Range:
    stands_for = range
    start: Any
    stop: Any
    step: Any

    def __len__(self):
        return steps(self.start, self.stop, self.step)

    def __getitem__(self, index):
        if isinstance(index, slice):
            first, count, step = positions(index, len(self))
            start = self.start + first * self.step
            return Range(start, start + count * step * self.step, step * self.step)
        index = index_of(index)
        if not -len(self) <= index < len(self):
            raise IndexError("index out of range")
        return self.start + (index + len(self) if index < 0 else index) * self.step

    def __contains__(self, value):
        if self.step > 0:
            return self.start <= value < self.stop and (value - self.start) % self.step == 0
        return self.stop < value <= self.start and (value - self.start) % self.step == 0


@implements(range)
def make_range(start, stop=ABSENT, step=1, /):
    if stop is ABSENT:
        return Range(0, index_of(start), 1)
    if step == 0:
        raise ValueError("the step of a range cannot be zero")
    return Range(index_of(start), index_of(stop), index_of(step))


def _has_key(keys, wanted):
    for key in keys:  # noqa: SIM110
        if as_key(key) == as_key(wanted):
            return True
    return False


def _of_fixed_count(items):
    """Loops over a dict's keys or values."""
    count = len(items)
    for item in items:
        yield item
        if len(items) != count:
            raise RuntimeError("dictionary changed size during iteration")


@dataclass(frozen=True, eq=False)
class Dict:
    """Its keys are searched in order, which suits the small dicts that models use."""

    stands_for = dict
    key_list: Any
    value_list: Any

    def __len__(self):
        return len(self.key_list)

    def __iter__(self):
        return _of_fixed_count(self.key_list)

    def in_order(self):
        return self.key_list

    def __contains__(self, key):
        check_key(key)
        return _has_key(self.key_list, key)

    def __getitem__(self, key):
        check_key(key)
        for index in range(len(self.key_list)):
            if as_key(self.key_list[index]) == as_key(key):
                return self.value_list[index]
        raise KeyError("the key is not in the dict")

    def get(self, key, default=None, /):
        check_key(key)
        for index in range(len(self.key_list)):
            if as_key(self.key_list[index]) == as_key(key):
                return self.value_list[index]
        return default

    def __setitem__(self, key, value):
        check_key(key)
        for index in range(len(self.key_list)):
            if as_key(self.key_list[index]) == as_key(key):
                self.value_list[index] = value
                return
        self.key_list.append(key)
        self.value_list.append(value)

    def setdefault(self, key, default=None, /):
        if key not in self:
            self[key] = default
        return self[key]

    def keys(self):
        return Keys(self.key_list)

    def values(self):
        return Items(self.value_list)

    def items(self):
        return Pairs(self)

    def update(self, other=(), /, **named):
        for key, value in other.items() if isinstance(other, dict) else other:
            self[key] = value
        for key, value in named.items():
            self[key] = value

    def add_keywords(self, other):
        for key, value in other.items():
            if key in self:
                raise TypeError("a keyword is given twice")
            self[key] = value

    def copy(self):
        return Dict(list(self.key_list), list(self.value_list))


@dataclass(frozen=True, eq=False)
class Items:
    """A dict's keys or values."""

    items: Any

    def __len__(self):
        return len(self.items)

    def __iter__(self):
        return _of_fixed_count(self.items)

    def in_order(self):
        return self.items


@dataclass(frozen=True, eq=False)
class Keys(Items):
    def __contains__(self, key):
        check_key(key)
        return _has_key(self.items, key)


@dataclass(frozen=True, eq=False)
class Pairs:
    of: Any

    def __len__(self):
        return len(self.of)

    def __iter__(self):
        count = len(self.of)
        for index in range(count):
            yield self.of.key_list[index], self.of.value_list[index]
            if len(self.of) != count:
                raise RuntimeError("dictionary changed size during iteration")

    def in_order(self):
        return _IndexedPairs(self.of)

    def __contains__(self, pair):
        if not isinstance(pair, tuple) or len(pair) != 2:
            return False
        return pair[0] in self.of and bool(self.of[pair[0]] == pair[1])


@dataclass(frozen=True, eq=False)
class _IndexedPairs(Pairs):
    def __getitem__(self, index):
        return self.of.key_list[index], self.of.value_list[index]


def make_dict(pairs):
    made = Dict([], [])
    for key, value in pairs:
        made[key] = value
    return made


@implements(dict, fold=False)
def call_dict(other=(), /, **named):
    made = Dict([], [])
    made.update(other, **named)
    return made


def pairs_of(mapping):
    return tuple(mapping.items())


@dataclass(frozen=True, eq=False)
class Set:
    """It cannot be looped over, because Python's order depends on hashes."""

    stands_for = set
    members: Any

    def __len__(self):
        return len(self.members)

    def __iter__(self):
        refuse("the order of a set is not defined. Loop over a tuple or a list.")

    def __contains__(self, value):
        if not isinstance(value, set):
            check_key(value)
        return _has_key(self.members, value)

    def add(self, value, /):
        check_key(value)
        if value not in self:
            self.members.append(value)

    def update(self, values, /):
        for value in values.all_members() if isinstance(values, (set, frozenset)) else values:
            self.add(value)

    def all_members(self):
        return self.members


@dataclass(frozen=True, eq=False)
class FrozenSet(Set):
    stands_for = frozenset

    def add(self, value, /):
        raise AttributeError("a frozenset cannot be changed")


@implements(set, fold=False)
def make_set(values=(), /):
    made = Set([])
    made.update(values)
    return made


@implements(frozenset, fold=False)
def make_frozen_set(values=(), /):
    return FrozenSet(make_set(values).members)


def stand_in(value: Any) -> Instance:
    """The instance for a constant. Unlike the rest of this file, this runs in the compiler."""
    parts: tuple[Any, ...]
    if isinstance(value, complex):
        cls, parts = Complex, (float(value.real), float(value.imag))
    elif isinstance(value, range):
        cls, parts = Range, (value.start, value.stop, value.step)
    elif isinstance(value, dict):
        cls, parts = Dict, (list(value), list(value.values()))
    else:
        # The order of a set of strings changes from one process to the next.
        cls, parts = Set if isinstance(value, set) else FrozenSet, (sorted(value, key=repr),)
    return Instance(cls, tuple(cls.__dataclass_fields__), parts)
