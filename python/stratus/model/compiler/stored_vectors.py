"""Finds where it matters that an assignment to a cell's vector stores a copy.

In Python, `cell.u = a` gives one array two names, so a change through either shows in both. The
compiler records which memory each copy came from, and which memory each change may touch. If a
name of the other side may still be read after such a change, the copy shows.

A *piece of memory* is an allocation, or an `Owned` for what a field or a total holds. Each field's
`Owned` is kept among the flow's variables, so it follows branches and loops. It is never read as
one, so none of this changes the generated code.
"""

from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from stratus.model.compiler import merging
from stratus.model.compiler.aliases import Meeting, Moment
from stratus.model.compiler.assembly import allocation_of
from stratus.model.compiler.errors import UserCodeError
from stratus.model.compiler.ir import Block, Value
from stratus.model.compiler.values import Array, Choice, Record
from stratus.model.site import Site


class CopyShowsError(UserCodeError):
    """The model would give another answer than in Python, where the copy is not made."""


class Owned:
    """The memory of a total, or of a field from one assignment until the next."""


class _Copy(NamedTuple):
    field: str
    made: Owned
    source: Any
    #: The values of all other names.
    names: list[Any]
    at: Moment


class _Change(NamedTuple):
    pointer: Value
    names: list[Any]
    at: Moment
    site: Site


class StoredVectors:
    """With `keeps_own`, a field that is given its own array, as by `+=`, makes no copy."""

    def __init__(self, keeps_own: bool = False) -> None:
        self.keeps_own = keeps_own
        #: For each pointer that was read from a field or a total, its name and what it held.
        self._read: dict[Value, tuple[str, Any]] = {}
        self._totals: dict[str, Owned] = {}
        self._uses_of_totals: list[tuple[Owned, Moment]] = []
        #: The headers of the loops in which each piece of memory is made.
        self._made_in: dict[Any, list[Block]] = {}
        self._copies: list[_Copy] = []
        self._changes: list[_Change] = []

    def note_made(self, memory: Value | Owned, headers: list[Block]) -> None:
        self._made_in[memory] = headers

    def note_field(self, name: str, vector: Array, held: Any) -> None:
        self._read[allocation_of(vector.pointer)] = name, held

    def note_total(self, name: str, vector: Array, at: Moment) -> None:
        memory = self._totals.setdefault(name, Owned())
        self.note_field(f"total.{name}", vector, memory)
        self._uses_of_totals.append((memory, at))

    def note_copy(self, field: str, made: Owned, source: Any, names: list[Any], at: Moment) -> None:
        self._copies.append(_Copy(field, made, source, names, at))

    def note_change(self, pointer: Value, names: list[Any], at: Moment, site: Site) -> None:
        self._changes.append(_Change(pointer, names, at, site))

    def own_memory(self, name: str, value: Any, size: int) -> Any:
        """What the field held when `value` was read from it, if that is all of it and is kept."""
        if not (self.keeps_own and isinstance(value, Array)):
            return None
        field, held = self._read.get(allocation_of(value.pointer), ("", None))
        layout = [it if isinstance(it, int) else None for it in (*value.shape, *value.strides)]
        return held if field == name and layout == [size, value.dtype.itemsize] else None

    def check(self, kept: list[Any]) -> None:
        """Raises if a copy may show. `kept` is what heap lists and recursions were given."""
        shared = self._shared_in_python(kept)
        for change in self._changes if shared else ():
            if not change.at.block.discarded and (field := self._missed(change, shared, kept)):
                error = CopyShowsError(
                    f"this changes an array that was assigned to `cell.{field}` and has another "
                    f"name too, so Python would change both. Write `cell.{field} = a.copy()`, or "
                    "assign it after the change."
                )
                error.site = change.site
                raise error

    def _shared_in_python(self, kept: list[Any]) -> dict[Any, tuple[str, set[Any]]]:
        """For each piece of memory, a field that has a copy of it, and all its other copies."""
        shared: dict[Any, tuple[str, set[Any]]] = {}
        for copy in (it for it in self._copies if not it.at.block.discarded):
            same = self._memory([copy.source], kept)
            same = same.union(*(shared[it][1] for it in same if it in shared))
            if same & self._memory([*copy.names, *kept, *self._totals.values()], kept):
                same |= shared.get(copy.made, ("", {copy.made}))[1]
                shared |= dict.fromkeys(same, (copy.field, same))
        return shared

    def _missed(
        self, change: _Change, shared: dict[Any, tuple[str, set[Any]]], kept: list[Any]
    ) -> str | None:
        """The field whose copy keeps some name from seeing a change."""
        changed, now = self._memory([change.pointer], kept, is_pointer=True), change.at
        if changed.isdisjoint(shared):
            return None
        totals = [
            memory
            for memory, at in self._uses_of_totals
            if not at.block.discarded
            and (at.clock > now.clock or (at.loop is not None and at.loop is now.loop))
        ]
        # What this turn of a loop has made, no earlier turn has copied.
        loops = self._made_in.get(next(iter(changed)), []) if len(changed) == 1 else []
        named = self._memory([*change.names, *kept, *totals], kept, loops)
        for memory in changed.intersection(shared):
            if (shared[memory][1] - {memory}) & named:
                return shared[memory][0]
        return None

    def _memory(
        self,
        values: list[Any],
        kept: list[Any],
        loops: Iterable[Block] = (),
        is_pointer: bool = False,
    ) -> set[Any]:
        """All that these values may refer to, except by the back edges of `loops`."""
        found: set[Any] = set()
        seen, loops = set(), list(loops)
        waiting = [(value, is_pointer) for value in values]
        while waiting:
            value, is_pointer = waiting.pop()
            if (id(value), is_pointer) in seen:
                continue
            seen.add((id(value), is_pointer))
            if isinstance(value, Owned):
                found.add(value)
            elif not is_pointer:
                waiting += _parts(value, loops)
            elif (start := allocation_of(value)) in self._read:
                waiting.append((self._read[start][1], False))
            elif start.op in ("phi", "select"):
                waiting += ((it, True) for it in _choices(start, loops))
            else:
                found.add(start)
                waiting += ((it, False) for it in kept if start not in self._made_in)
        return found


def _parts(value: Any, loops: list[Block]) -> Iterator[tuple[Any, bool]]:
    """What a value holds or may be, each with whether it is a pointer."""
    if isinstance(value, Array | Record):
        if isinstance(value, Record) or value.writable:
            yield value.pointer, True
    elif isinstance(value, Meeting):
        sources = value.sources(None)
        yield from ((it, False) for it in (sources[:1] if value.block in loops else sources))
    else:
        parts = value.options if isinstance(value, Choice) else merging.parts_of(value)
        yield from ((it, False) for it in parts)


def _choices(pointer: Value, loops: list[Block]) -> list[Value]:
    if pointer.op == "select":
        return pointer.operands[1:]
    is_carried = any(phi is pointer for header in loops for phi in header.phis)
    return pointer.operands[:1] if is_carried else pointer.operands
