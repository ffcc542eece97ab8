"""Finds where an array of no dimensions cannot pass for the number that holds it.

Such an array is known by the identity of its `Scalar`, which is lost where paths meet, in a heap
list and in a recursion. So the compiler records where each new `Scalar` comes from, and which uses
would differ for an array. They are checked at the end, when every loop has its back edge. None of
this changes the generated code.

An index with `...`, as in `wind[..., 0]`, makes such an array that is a view of one item. Compiled
code holds a copy of the item, so neither may change while the view has a name.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np

from stratus.model.compiler import merging
from stratus.model.compiler.assembly import allocation_of
from stratus.model.compiler.errors import UserCodeError
from stratus.model.compiler.ir import Block, Value
from stratus.model.compiler.values import Choice, ItemType, Scalar
from stratus.model.site import Site

ALIASED = "this array of no dimensions has another name too. Write `a = a + b`, or use a number."
VIEWED = "this changes an item that an index with `...` still views. Use `float(a[..., i])` there."
#: Stands for any constant array of no dimensions among the origins of a number.
_CONSTANT: Any = object()
#: The indices that lead to a part of a value. `None` stands for all its parts.
Path = tuple[int, ...] | None


@dataclass(eq=False)
class Meeting:
    """A variable's values from several predecessors."""

    block: Block
    incoming: list[tuple[Block, Any]]
    #: At a loop's header: the clock when the loop was closed, and the value on its back edge.
    back: tuple[int, Any] | None = None

    def sources(self, before: int | None) -> list[Any]:
        if self.back is None:
            return [value for _, value in self.incoming]
        closed, last = self.back
        return [self.incoming[0][1], *([last] if before is None or closed < before else [])]


class Moment(NamedTuple):
    """Where in the generated code something happens."""

    clock: int
    block: Block
    #: The outermost loop around it, if there is one.
    loop: Any


class _Kept(NamedTuple):
    keeper: Any
    value: Any
    at: Moment


class _Use(NamedTuple):
    """An operation that is refused if the number may be an array."""

    number: Scalar
    advice: str
    at: Moment
    site: Site


class _Update(NamedTuple):
    """An operator such as `+=`, and the values of the names that it may have missed."""

    old: Scalar
    names: list[Any]
    #: How many of those names are the one that it assigns.
    own_names: int
    at: Moment
    site: Site


class _Write(NamedTuple):
    """A change to the items of an array, and the values of the names that exist then."""

    allocation: Value
    names: list[Any]
    at: Moment
    site: Site


class Aliases:
    """A *keeper* is the `ItemType` of some heap lists, or a key for a recursion's values."""

    def __init__(self) -> None:
        self._sources: dict[Scalar, list[tuple[Any, Path]]] = {}
        self._keepers: dict[Scalar, tuple[Any, Path]] = {}
        self._kept: list[_Kept] = []
        self._successors: list[tuple[Scalar, Scalar]] = []
        self._uses: list[_Use] = []
        self._updates: list[_Update] = []
        self._writes: list[_Write] = []
        #: By their ids, the constants that were taken from arrays of no dimensions.
        self._constants: dict[int, Any] = {}
        #: Each view of one item, with the allocation that it views.
        self._views: dict[Scalar, Value] = {}
        #: For each allocation, how many views were compiled before it.
        self._earlier_views: dict[Value, int] = {}

    def note_sources(self, made: Any, sources: Iterable[Any]) -> None:
        """`made` may be any of `sources`."""
        for number, path in _numbers(made):
            self._sources[number] = [(source, path) for source in sources]

    def note_kept(self, keeper: Any, value: Any, at: Moment) -> None:
        self._kept.append(_Kept(keeper, value, at))

    def note_taken(self, keeper: Any, made: Any) -> None:
        """`made` may be any value that `keeper` is given."""
        self._keepers.update((number, (keeper, path)) for number, path in _numbers(made))

    def note_successor(self, old: Scalar, new: Any) -> None:
        """`new` is an array of its own if `old` is an array."""
        if isinstance(new, Scalar):
            self._successors.append((old, new))

    def note_use(self, number: Scalar, advice: str, at: Moment, site: Site) -> None:
        self._uses.append(_Use(number, advice, at, site))

    def note_update(
        self, old: Scalar, names: list[Any], own_names: int, at: Moment, site: Site
    ) -> None:
        self._updates.append(_Update(old, names, own_names, at, site))

    def note_constant(self, number: Any) -> None:
        self._constants[id(number)] = number

    def is_constant_array(self, number: Any) -> bool:
        return id(number) in self._constants

    def note_view(self, view: Scalar, pointer: Value) -> None:
        self._views[view] = allocation_of(pointer)

    def note_allocation(self, pointer: Value) -> None:
        self._earlier_views[pointer] = len(self._views)

    def note_write(self, pointer: Value, names: list[Any], at: Moment, site: Site) -> None:
        self._writes.append(_Write(allocation_of(pointer), names, at, site))

    def check(self, certain: set[Scalar]) -> None:
        """Raises a `UserCodeError` for a use that may be wrong, given the known arrays."""
        if not certain and not self._constants:
            return
        arrays = self._with_successors(certain | {_CONSTANT})
        for update in self._updates:
            if not update.at.block.discarded and self._misses_a_name(update, arrays):
                raise _refusal(ALIASED, update.site)
        for write in self._writes if self._views else ():
            if not write.at.block.discarded and self._misses_a_view(write):
                raise _refusal(VIEWED, write.site)
        for use in self._uses:
            if not use.at.block.discarded and self._origins(use.number) & arrays:
                raise _refusal(use.advice, use.site)

    def _with_successors(self, certain: set[Scalar]) -> set[Scalar]:
        arrays, count = set(certain), 0
        steps = [(self._origins(old), new) for old, new in self._successors]
        while count < (count := len(arrays)):
            for origins, new in steps:
                if origins & arrays:
                    arrays.add(new)
        return arrays

    def _misses_a_name(self, update: _Update, arrays: set[Scalar]) -> bool:
        origins = self._origins(update.old)
        if not (changed := origins & arrays):
            return False
        if _CONSTANT in origins or not origins.isdisjoint(self._keepers):
            return True
        # Only `a[..., i] += b` stores its result in the array, and its view has no name.
        if not (origins - {update.old}).isdisjoint(self._views):
            return True
        # An array that was made in this turn of a loop is none of those from earlier turns.
        before = update.at.clock if origins == {update.old} else None

        def holds(value: Any, path: Path) -> bool:
            return not changed.isdisjoint(self._origins(value, path, before))

        def may_precede(at: Moment) -> bool:
            is_repeated = before is None and at.loop is not None and at.loop is update.at.loop
            return not at.block.discarded and (at.clock < update.at.clock or is_repeated)

        holders = [name for name in update.names if holds(name, None)]
        return (
            len(holders) > update.own_names
            or not all(holds(name, ()) for name in holders)
            or any(may_precede(it.at) and holds(it.value, None) for it in self._kept)
        )

    def _misses_a_view(self, write: _Write) -> bool:
        """New memory is not that of an earlier view, even in a later turn of a loop."""
        is_new = write.allocation in self._earlier_views
        later = list(self._views.items())[self._earlier_views.get(write.allocation, 0) :]
        stale = {
            view
            for view, viewed in later
            if viewed is write.allocation or not (is_new and viewed in self._earlier_views)
        }
        names = write.names + self.kept()
        return any(not stale.isdisjoint(self._origins(it, None)) for it in names)

    def kept(self) -> list[Any]:
        """All that any keeper was given."""
        return [it.value for it in self._kept if not it.at.block.discarded]

    def is_view(self, number: Scalar) -> bool:
        return number in self._views

    def _origins(self, value: Any, path: Path = (), before: int | None = None) -> set[Scalar]:
        """The numbers that a part of a value may be, by way of loops that were closed `before`."""
        found, seen, waiting = set(), set(), [(value, path)]
        while waiting:
            value, path = waiting.pop()
            if (id(value), path) not in seen:
                seen.add((id(value), path))
                if isinstance(value, Scalar) and not path:
                    found.add(value)
                elif not path and (self.is_constant_array(value) or _has_no_dimensions(value)):
                    found.add(_CONSTANT)
                waiting += self._steps_back(value, path, before)
        return found

    def _steps_back(self, value: Any, path: Path, before: int | None) -> list[tuple[Any, Path]]:
        if isinstance(value, Meeting):
            return [(source, path) for source in value.sources(before)]
        if isinstance(value, Choice):
            return [(option, path) for option in value.options]
        if isinstance(value, Scalar):
            return [] if path else self._sources.get(value) or self._given_to_keeper(value, before)
        if path is None:
            return [(part, None) for part in merging.parts_of(value)]
        return [(it, path[1:]) for it in merging.parts_of(value)[path[0] :][:1]] if path else []

    def _given_to_keeper(self, number: Scalar, before: int | None) -> list[tuple[Any, Path]]:
        if number not in self._keepers:
            return []
        keeper, path = self._keepers[number]
        kept = (it for it in self._kept if _root(it.keeper) == _root(keeper))
        return [(it.value, path) for it in kept if before is None or it.at.clock < before]


def _has_no_dimensions(value: Any) -> bool:
    """An item of a constant tuple or list is still the array itself."""
    return isinstance(value, np.ndarray) and value.ndim == 0


def _root(keeper: Any) -> Any:
    return keeper.root() if isinstance(keeper, ItemType) else keeper


def _numbers(value: Any, path: tuple[int, ...] = ()) -> Iterator[tuple[Scalar, Path]]:
    if isinstance(value, Scalar):
        yield value, path
    elif isinstance(value, Choice):
        for option in value.options:
            yield from _numbers(option, path)
    else:
        for index, part in enumerate(merging.parts_of(value)):
            yield from _numbers(part, (*path, index))


def _refusal(advice: str, site: Site) -> UserCodeError:
    error = UserCodeError(advice)
    error.site = site
    return error
