"""The variables of one call from the host, and the reads and emits that a model does with them.

The variables are in one structure on the stack, which LLVM turns into registers.
"""

import copy
import functools
import operator
from collections.abc import Sequence
from typing import Any

import numpy as np

from stratus.grid import AXES
from stratus.model.compiler import arrays
from stratus.model.compiler.abi import ABSENT, Fault, Record, Slot
from stratus.model.compiler.flow import Flow
from stratus.model.compiler.ir import F64, I32, I64, POINTER, VOID, Value
from stratus.model.compiler.records import groups, vector_at, wide
from stratus.model.compiler.values import Array
from stratus.model.folds import Max, Min
from stratus.model.resolved import Margin, ResolvedModel, record_dtype
from stratus.model.vectors import flattened, member_names, vector_type


class Scope:
    """`centre` is the current cell, or the cell nearest to the current observation. The model's
    indices do not wrap round. Adding `shift` to one gives the index within the host's region."""

    def __init__(self, model: ResolvedModel, builder: Flow, has_one_reach: bool) -> None:
        self.model, self.builder, self._has_one_reach = model, builder, has_one_reach
        #: The slot that says where this function's log starts.
        self.log_start = Slot.OUTPUT
        #: Whether the window repeats the grid's edges. `local` is then `centre + shift`.
        self.is_padded = False
        types: dict[str, str] = dict.fromkeys(
            ["frame", "item", "log", "draws", "obs", "shared"], I64
        )
        types |= {
            f"{name}.{axis}": I64 for name in ("centre", "shift", "local") for axis in range(3)
        }
        types |= {f"obs.{name}": wide(dtype) for name, dtype in model.observation.items()}
        types |= {f"cell.{name}": wide(dtype) for name, dtype in model.state.items()}
        types |= {f"interpolated.{group.names[0]}": I64 for group in groups(model.state)}
        types |= {f"total.{k}": POINTER if v.size else F64 for k, v in model.transition.items()}
        self._fields = {name: (type, 8 * n) for n, (name, type) in enumerate(types.items())}
        self.pointer = builder.slot(8 * len(types))

    def at(self, pointer: Value) -> "Scope":
        """The same variables, in a function that is given their address."""
        other = copy.copy(self)
        other.pointer = pointer
        return other

    def __getitem__(self, name: str) -> Value:
        return self.pointer.load(*self._fields[name])

    def __setitem__(self, name: str, value: Value) -> None:
        self.pointer.store(value, self._fields[name][1])

    def word(self, number: int) -> Value:
        return self.builder.value(number, I64)

    def frame(self, slot: int) -> Value:
        return self["frame"].load(I64, 8 * slot)

    def position(self, axis: int) -> Value:
        return self[f"obs.{AXES[axis]}"].to(F64)

    def reach(self, axis: int) -> Any:
        """How far this observation may emit, which its batch or its kind may have shortened."""
        if self._has_one_reach or not self.model.emit[axis]:
            return self.model.emit[axis]
        return self.frame(Slot.REACH + axis)

    def distances(self, axis: int) -> list[Value]:
        """The distance from the observation to each index within reach. Two share a vector."""
        position, reach = self.position(axis), self.model.emit[axis]
        centre = (position + 0.5).floor()

        def to_side(offsets: range) -> list[Value]:
            found = []
            for pair in (offsets[n : n + 2] for n in range(0, reach, 2)):
                steps = Value.vector([self.builder.value(offset, F64) for offset in pair])
                here, middle = (Value.vector([it] * len(pair)) for it in (position, centre))
                found += (middle + steps - here if pair[0] > 0 else here - (middle + steps)).lanes()
            return found

        return [
            *to_side(range(-reach, 0)),
            (centre - position).abs(),
            *to_side(range(1, reach + 1)),
        ]

    def edges(self, axis: int) -> tuple[Value, Value]:
        """The first and last index along an axis. On a periodic axis they are out of reach."""
        return self.frame(Slot.FIRST_INDEX + axis), self.frame(Slot.LAST_INDEX + axis)

    def reached_index(self, axis: int, offset: Any) -> Value:
        """The index at an offset from the centre, or the nearest that the observation reaches."""
        first, last = self.edges(axis)
        if not self._has_one_reach:
            offset = self.word(offset).at_least(-self.reach(axis)).at_most(self.reach(axis))
        return (self[f"centre.{axis}"] + offset).at_least(first).at_most(last)

    def _require_within(
        self, offsets: list[Value], reach: Sequence[Any], fault: Fault, site: Value
    ) -> None:
        tests = [it.within(reach[axis]) for axis, it in zip(self.model.axes, offsets, strict=True)]
        failure = self.builder.failure(fault, site, [offset.to(I64) for offset in offsets])
        self.builder.check(functools.reduce(operator.and_, tests), failure)

    def _offsets(self, place: list[Value]) -> list[Value]:
        centre = [self[f"centre.{axis}"] for axis in self.model.axes]
        return [p - c.to(p.type) for p, c in zip(place, centre, strict=True)]

    def address_part(self, axis: int, index: Value) -> Value:
        """What an index along one axis adds to a cell's address in the window."""
        if axis == 0:
            table = self["frame"] + (index - self["centre.0"] + Slot.PLANES) * 8
            return table.load(I64)
        return (index + self[f"shift.{axis}"]) * self._stride(axis)

    def _stride(self, axis: int) -> Any:
        cell_bytes = record_dtype(self.model.state).itemsize
        return self.frame(Slot.WINDOW_ROW_BYTES) if axis == 1 else cell_bytes

    def plane(self) -> Value:
        """The address part of the axes that a grid of fewer dimensions lacks."""
        return self.frame(Slot.PLANES) if self.model.ndim < 3 else self.word(0)

    def load_record(self, address: Value, fields: dict[str, str]) -> dict[str, Any]:
        """Each field of a packed record: a widened number, or a read-only view of a vector."""
        values: list[Any] = []
        for group in groups(fields):
            if group.size:
                values.append(vector_at(address.offset(group.offset), group.dtype))
                continue
            for pair in group.load(address):
                values += pair.lanes()
        return dict(zip(fields, values, strict=True))

    def read(self, index: list[Value], reach: Margin, site: Value) -> list[Value]:
        """`state[index]`. Beyond an edge, the edge's own cell stands in."""
        offsets, address = self._offsets(index), self.plane()
        self._require_within(offsets, reach, Fault.READ_TOO_FAR, site)
        for axis, along, offset in zip(self.model.axes, index, offsets, strict=True):
            if not self.is_padded:
                first, last = self.edges(axis)
                address += self.address_part(axis, along.at_least(first).at_most(last))
            elif axis == 0:
                address += (self["frame"] + (offset + Slot.PLANES) * 8).load(I64)
            else:
                address += (self[f"local.{axis}"] + offset) * self._stride(axis)
        return list(self.load_record(address, self.model.state).values())

    def interpolate_items(self) -> None:
        """Has the host interpolate the state at every item of this call."""
        stored = list(flattened(self.model.state))
        for group in groups(self.model.state):
            first = member_names(group.names[0], group.dtype)[0]
            fields = stored.index(first), group.size or len(group.names)
            numbers = [self.builder.value(number, I32) for number in fields]
            results = self.builder.call("interpolate", *numbers, result=I32)
            self[f"interpolated.{group.names[0]}"] = results.to(I64)

    def interpolate_at_observation(self) -> list[Value]:
        values: list[Value] = []
        for group in groups(self.model.state):
            fields = dict.fromkeys(group.names, vector_type("f8", group.size))
            skipped = self["item"] * record_dtype(fields).itemsize
            results = self[f"interpolated.{group.names[0]}"] + skipped
            values += self.load_record(results, fields).values()
        return values

    def interpolate_at(self, place: list[Value], reach: Margin, site: Value) -> list[Value]:
        self._require_within(self._offsets(place), reach, Fault.READ_TOO_FAR, site)
        brackets = []
        for axis, position in zip(self.model.axes, place, strict=True):
            (first, last), centre = self.edges(axis), self[f"centre.{axis}"]
            first = first.at_least(centre - reach[axis])
            position = position.at_least(first.to(F64)).at_most(last.to(F64))
            low = position.floor().to(I64).at_most(last - 1).at_least(first)
            brackets.append((position, low, (low + 1).at_most(last).at_most(centre + reach[axis])))
        return self._interpolate(brackets)

    def _interpolate(self, brackets: list[tuple[Value, Value, Value]]) -> list[Value]:
        """`a + f * (b - a)` along x, then y, then z, on two fields at a time where it can."""
        corners, fractions = [self.plane()], []
        for axis, (position, low, high) in zip(self.model.axes, brackets, strict=True):
            parts = [self.address_part(axis, low), self.address_part(axis, high)]
            corners = [corner + part for corner in corners for part in parts]
            fractions.append(position - low.to(F64))

        def blend(column: Sequence[Value]) -> Value:
            values = [value.to(F64) if value.is_integer else value for value in column]
            for fraction in reversed(fractions):
                f = Value.vector([fraction] * values[0].width)
                values = [a + f * (b - a) for a, b in zip(values[::2], values[1::2], strict=True)]
            return values[0]

        def blend_member(target: Array, *at: Array) -> None:
            target.pointer.store(blend([arrays.load(self.builder, it).value for it in at]))

        results: list[Any] = []
        for group in groups(self.model.state):
            if group.size:
                results.append(arrays.allocate(self.builder, (group.size,), np.dtype(float)))
                stored = [vector_at(it.offset(group.offset), group.dtype) for it in corners]
                arrays.for_each(self.builder, [results[-1], *stored], blend_member)
                continue
            for column in zip(*(group.load(corner) for corner in corners), strict=True):
                results += blend(column).lanes()
        return results

    def emit_offsets(self, index: list[Value], site: Value) -> list[Value]:
        """Where a cell lies from the centre. The model fails if that is too far to emit to."""
        offsets = self._offsets(index)
        reach = [self.reach(axis) for axis in range(3)]
        self._require_within(offsets, reach, Fault.EMITTED_TOO_FAR, site)
        return offsets

    def define_emit(self) -> None:
        """Adds the function that logs one transition. As a single call, an emit is easy to find."""
        ndim, fields = self.model.ndim, len(self.model.lanes)
        types = [POINTER, I32, *[I64] * (ndim + fields)]
        with self.builder.define("emit", types, VOID, "alwaysinline") as function:
            pointer, site, *words = function.parameters
            scope = self.at(pointer)
            scope.append(Record.POINT, site, [scope._packed(words[:ndim], site), *words[ndim:]])
            self.builder.end("ret void")

    def _packed(self, index: list[Value], site: Value) -> Value:
        packed = self.word(0)
        for axis, it in zip(self.model.axes, self.emit_offsets(index, site), strict=True):
            packed |= (it & 0xFFFF) << (16 * axis)
        return packed

    def emit_scalars(self, index: list[Value], values: dict[str, Value], site: Value) -> None:
        """Logs a transition. Its vectors are logged only if `shared` has been set to zero."""
        packed, lanes = self._packed(index, site), self.transition(values)
        with self.builder.if_then(self["shared"].equals(0), "unlikely"):
            self.append(Record.VECTORS, site, lanes)
            self["shared"] = self.word(1)
        sizes = [fold.size or 1 for fold in self.model.transition.values()]
        scalars = [lanes[sum(sizes[:number])] for number, size in enumerate(sizes) if size == 1]
        self.append(Record.SCALARS, site, [packed, *scalars])

    def emit(self, index: list[Value], values: dict[str, Value], site: Value) -> Value:
        words = [it.cast("bitcast", I64) for it in self.transition(values)]
        return self.builder.call("emit", self.pointer, site, *index, *words, op="emit")

    def count(self, values: dict[str, Value], site: Value) -> None:
        self.append(Record.STATISTICS, site, self._lanes(values, self.model.statistic_lanes))

    def transition(self, values: dict[str, Value]) -> list[Value]:
        return self._lanes(values, self.model.lanes)

    def _lanes(self, values: dict[str, Value], folds: dict[str, Any]) -> list[Value]:
        return [
            values.get(name, self.word(ABSENT if isinstance(fold, Min | Max) else 0))
            for name, fold in folds.items()
        ]

    def write_values(self, values: dict[str, Value]) -> None:
        """Writes the values of the spread that is being made at the log's end."""
        for number, value in enumerate(self.transition(values), 1):
            self["log"].store(value, 8 * number)

    def weight_address(self, axis: int, offset: Any) -> Value:
        """Where that spread's weight goes, for an index at some offset from the centre."""
        before = 1 + len(self.model.lanes) + sum(2 * it + 1 for it in self.model.emit[:axis])
        return self["log"].offset(8 * (before + self.model.emit[axis] + offset))

    def finish_spread(self, site: Value) -> None:
        self["log"].store(self.header(Record.SPREAD, site))
        for axis in range(3 - self.model.ndim):
            self.weight_address(axis, 0).store(self.builder.value(1, F64))
        weights = sum(2 * reach + 1 for reach in self.model.emit)
        self.extend_log(8 * (1 + len(self.model.lanes) + weights))

    def header(self, kind: Record, site: Value) -> Value:
        return (self["item"] << 32) | (site.to(I64) << 8 | kind)

    def append(self, kind: Record, site: Value, words: list[Value]) -> None:
        for number, word in enumerate([self.header(kind, site), *words]):
            self["log"].store(word, 8 * number)
        self.extend_log(8 * (1 + len(words)))

    def extend_log(self, record_bytes: int) -> None:
        """Moves the log's end past records that have been written there."""
        end = self["log"] = self["log"] + record_bytes
        with self.builder.if_then(end > self.frame(Slot.LOG_LIMIT), "unlikely"):
            self.builder.call("flush", end.to(I32), op="flush")
            self["log"] = self.frame(self.log_start)
