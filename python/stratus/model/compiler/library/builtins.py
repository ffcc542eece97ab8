"""The built-in functions on iterables, and a few from `itertools`, `functools` and `bisect`."""

import bisect
import functools
import itertools
import math
from dataclasses import dataclass
from typing import Any

import numpy as np

from stratus.model.compiler import objects
from stratus.model.compiler.arrays import index_of
from stratus.model.compiler.functions import assume_float
from stratus.model.compiler.library.primitives import (
    ABSENT,
    is_generator,
    is_known,
    is_pushed,
    present,
    refuse,
)
from stratus.model.compiler.lists import as_tuple
from stratus.model.compiler.registry import implements, is_library, primitive


@implements(list, fold=False)
def make_list(values=(), /):
    items = []
    for value in values:
        items.append(value)
    return items


@implements(tuple, fold=False)
def make_tuple(values=(), /):
    return as_tuple(list(values))


def count_items(values):
    count = 0
    for _ in values:
        count += 1
    return count


def contains(values, wanted):
    for value in values:  # noqa: SIM110
        if value == wanted:
            return True
    return False


@implements(any)
def any_of(values, /):
    for value in values:  # noqa: SIM110
        if value:
            return True
    return False


@implements(all)
def all_of(values, /):
    for value in values:  # noqa: SIM110
        if not value:
            return False
    return True


@implements(sum, fold=False)
def add_up(values, /, start=0):
    for value in values:
        start = start + value
    return assume_float(start)


@implements(math.prod)
def multiply_out(values, /, *, start=1):
    for value in values:
        start = start * value
    return assume_float(start)


def _extreme(values, key, default, is_better):
    """The first of the best values, as Python's comparisons find it."""
    if len(values) == 2 and key is None:
        return values[1] if is_better(values[1], values[0]) else values[0]
    best = best_key = ABSENT
    for value in values if len(values) > 1 else values[0]:
        value_key = value if key is None else key(value)
        if best_key is ABSENT or is_better(value_key, present(best_key)):
            best, best_key = value, value_key
    if best is not ABSENT:
        return present(best)
    if default is ABSENT:
        raise ValueError("there are no values to choose from")
    return default


@implements(max)
def greatest(*values, key=None, default=ABSENT):
    return _extreme(values, key, default, lambda a, b: a > b)


@implements(min)
def least(*values, key=None, default=ABSENT):
    return _extreme(values, key, default, lambda a, b: a < b)


def sorted_order(keys, reverse=False):
    """The indices of `keys` in order, by a stable merge sort."""
    count = len(keys)
    for key in keys:
        if key != key:
            raise ValueError("a NaN cannot be put in order")
    order, merged, width = np.arange(count), np.zeros(count, int), 1
    while width < count:
        start = 0
        while start < count:
            middle, end = min(start + width, count), min(start + 2 * width, count)
            left, right = start, middle
            while start < end:
                from_right = left == middle
                if left < middle and right < end:
                    first, second = keys[order[left]], keys[order[right]]
                    from_right = bool(first < second if reverse else second < first)
                if from_right:
                    merged[start], right = order[right], right + 1
                else:
                    merged[start], left = order[left], left + 1
                start += 1
        order, merged, width = merged, order, 2 * width
    return order


@implements(sorted, fold=False)
def sort(values, /, *, key=None, reverse=False):
    items = list(values)
    keys = items if key is None else [key(item) for item in items]
    return [items[index] for index in sorted_order(keys, reverse)]


@dataclass(frozen=True, eq=False)
class Cursor:
    """An iterator over fixed items that is used more than once. `position` has one index."""

    items: Any
    position: Any

    def __iter__(self):
        while self.position[0] < len(self.items):
            self.position[0] += 1
            yield self.items[self.position[0] - 1]


@implements(iter, fold=False)
def iterate(values, /):
    for value in values:  # noqa: UP028
        yield value


@implements(next, fold=False)
def first(values, default=ABSENT, /):
    if not _is_iterator(values):
        refuse("`next` needs a generator, not {}.", values)
    for value in values:
        return value
    if default is ABSENT:
        raise StopIteration
    return default


@implements(enumerate, fold=False)
def numbered(values, start=0):
    start = index_of(start)
    for value in values:
        yield start, value
        start += 1


def _in_order(flow, values):
    """The items of an iterable that cannot be indexed. Those of a dict are not copied, since the
    loop may change them."""
    items = objects.method(flow.stand_in(values), "in_order")
    is_dicts = items and is_library(items.function.__code__, items.function.__globals__)
    return flow.invoke(items) if is_dicts else flow.invoke(list, values)


in_order = primitive(_in_order)


def _is_iterator(values):
    return is_generator(values) or isinstance(values, Cursor)


def _indexable(values):
    if _is_iterator(values):
        refuse("only the first argument can be a generator here. Make the others lists.")
    return in_order(values) if is_pushed(values) else values


@implements(zip, fold=False)
def zipped(first, /, *others, strict=False):
    rest, index = tuple([_indexable(other) for other in others]), 0
    for value in first:
        items = (value,)
        for other in rest:
            if index >= len(other):
                if strict:
                    raise ValueError("the arguments of zip differ in length")
                return
            items += (other[index],)
        yield items
        index += 1
    for other in rest if strict else ():
        if index != len(other):
            raise ValueError("the arguments of zip differ in length")


@implements(map, fold=False)
def mapped(function, /, *iterables):
    for items in zip(*iterables):  # noqa: B905
        yield function(*items)


@implements(filter, fold=False)
def filtered(function, values, /):
    for value in values:
        if value if function is None else function(value):
            yield value


@implements(reversed, fold=False)
def backwards(values, /):
    items = _indexable(values)
    return _backwards(items, len(items))


def _backwards(items, count):
    for index in range(count - 1, -1, -1):
        yield items[index]


@implements(itertools.product, fold=False)
def product(*iterables, repeat=1):
    pools = tuple([it if isinstance(it, (range, tuple)) else tuple(it) for it in iterables])
    return _product(pools * repeat)


def _product(pools):
    if not pools:
        yield ()
        return
    for first in pools[0]:
        for rest in _product(pools[1:]):
            yield (first,) + rest  # noqa: RUF005


@implements(itertools.combinations, fold=False)
def combinations(values, r):
    if not is_known(r) or r < 0:
        refuse("`combinations` needs a constant count.")
    return _combinations(tuple(values), r, 0)


def _combinations(pool, count, start):
    if count == 0:
        yield ()
        return
    for index in range(start, len(pool)):
        for rest in _combinations(pool, count - 1, index + 1):
            yield (pool[index],) + rest  # noqa: RUF005


@implements(itertools.chain, fold=False)
def chain(*iterables):
    for values in iterables:
        for value in values:  # noqa: UP028
            yield value


@implements(itertools.pairwise, fold=False)
def pairwise(values, /):
    is_fixed = is_known(values) or isinstance(values, (tuple, range))
    return _fixed_pairs(values) if is_fixed else _pairs(values)


def _pairs(values):
    """Each item is read once, since the loop may change it."""
    previous = ABSENT
    for value in values:
        if previous is not ABSENT:
            yield present(previous), value
        previous = value


def _fixed_pairs(values):
    items = _indexable(values)
    for index in range(1, len(items)):
        yield items[index - 1], items[index]


@implements(functools.reduce, fold=False)
def reduce(function, values, result=ABSENT, /):
    for value in values:
        result = value if result is ABSENT else function(present(result), value)
    if result is ABSENT:
        raise TypeError("there are no values to reduce")
    return present(result)


def search(count, is_before):
    """The first index for which `is_before` is false, by bisection."""
    low, high = 0, count
    while low < high:
        middle = (low + high) // 2
        if is_before(middle):
            low = middle + 1
        else:
            high = middle
    return low


@implements(bisect.bisect_left)
def bisect_left(values, wanted):
    return search(len(values), lambda index: values[index] < wanted)


@implements(bisect.bisect_right)
def bisect_right(values, wanted):
    return search(len(values), lambda index: not wanted < values[index])


def _derived(name: str, root: str):
    """The comparison that `functools.total_ordering` makes from a class's own."""
    is_reversed = ("l" in name) != ("l" in root)
    has_ties, wants_ties = ("e" in root) != is_reversed, "e" in name

    def compare(self, other):
        result = getattr(self, root)(other)
        if result is NotImplemented:
            return result
        holds = not result if is_reversed else result
        if has_ties == wants_ties:
            return holds
        return (holds or self == other) if wants_ties else (holds and self != other)

    return compare


for _name, _root in itertools.permutations(("lt", "le", "gt", "ge"), 2):
    implements(getattr(functools, f"_{_name}_from_{_root}"))(_derived(_name, f"__{_root}__"))
