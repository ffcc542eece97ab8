"""The variables of one call from the host, and the operations that a model does on them.

They live in one structure on the stack. Once everything is inlined LLVM keeps them in registers.
"""

from collections.abc import Sequence
from typing import Any

from llvmlite import ir
from numba.core import cgutils

from stratus.grid import AXES
from stratus.model.compiler.abi import ABSENT, Fault, Record, Slot
from stratus.model.compiler.records import runs, wide
from stratus.model.compiler.values import F64, I8, I32, I64, Value, call
from stratus.model.folds import Max, Min
from stratus.model.layout import Layout, Margin, record_dtype


class Scope:
    """`centre` is the current cell, or the current observation's nearest. The model counts cells
    from there without wrapping; adding `shift` gives the index at which the region sees them."""

    def __init__(self, layout: Layout, builder: ir.IRBuilder, pointer: Any = None) -> None:
        self.layout, self.builder = layout, builder
        kinds: dict[str, ir.Type] = dict.fromkeys(["frame", "item", "log"], I64)
        kinds |= {f"{name}.{axis}": I64 for name in ("centre", "shift") for axis in range(3)}
        kinds |= {f"obs.{name}": wide(dtype) for name, dtype in layout.observation.items()}
        kinds |= {f"cell.{name}": wide(dtype) for name, dtype in layout.state.items()}
        kinds |= {f"interpolated.{run.names[0]}": I64 for run in runs(layout.state)}
        kinds |= {f"total.{name}": F64 for name in layout.transition}
        self.numbers = {name: number for number, name in enumerate(kinds)}
        structure = ir.LiteralStructType(list(kinds.values()))
        if pointer is None:
            pointer = cgutils.alloca_once(builder, structure)
        self.variables = builder.bitcast(pointer, structure.as_pointer())
        self.pointer = builder.bitcast(pointer, I8.as_pointer())

    def _place(self, name: str) -> Any:
        return cgutils.gep_inbounds(self.builder, self.variables, 0, self.numbers[name])

    def __getitem__(self, name: str) -> Value:
        return self.value(self.builder.load(self._place(name)))

    def __setitem__(self, name: str, value: Value) -> None:
        self.builder.store(value.raw, self._place(name))

    def value(self, raw: Any) -> Value:
        return Value(self.builder, raw)

    def frame(self, slot: int) -> Value:
        return self["frame"].load(I64, 8 * slot)

    def position(self, axis: int) -> Value:
        return self[f"obs.{AXES[axis]}"].to(F64)

    def distances(self, axis: int) -> list[Value]:
        """From the observation to each index within reach, two at a time where it can."""
        position, reach = self.position(axis), self.layout.emit[axis]
        centre = (position + 0.5).floor()

        def to_side(offsets: range) -> list[Value]:
            found = []
            for pair in (offsets[n : n + 2] for n in range(0, reach, 2)):
                steps = Value.vector([self.value(F64(float(offset))) for offset in pair])
                here, middle = (Value.vector([it] * len(pair)) for it in (position, centre))
                found += (middle + steps - here if pair[0] > 0 else here - (middle + steps)).lanes()
            return found

        return [
            *to_side(range(-reach, 0)),
            (centre - position).abs(),
            *to_side(range(1, reach + 1)),
        ]

    def edges(self, axis: int) -> tuple[Value, Value]:
        """The first and last index along an axis. A periodic axis has none to speak of."""
        return self.frame(Slot.FIRST_INDEX + axis), self.frame(Slot.LAST_INDEX + axis)

    def fail(self, fault: Fault, site: int, offsets: Sequence[Value] = ()) -> None:
        padded = [self.value(0)] * (3 - len(offsets)) + list(offsets)
        call(self.builder, "fail", self.value(I32(int(fault))), self.value(I32(site)), *padded)

    def _require_within(self, offsets: list[Value], reach: Margin, fault: Fault, site: int) -> None:
        near = self.value(cgutils.true_bit)
        for axis, offset in zip(self.layout.axes, offsets, strict=True):
            near &= offset.within(reach[axis])
        with self.builder.if_then(self.builder.not_(near.raw), likely=False):
            self.fail(fault, site, [offset.to(I64) for offset in offsets])

    def _offsets(self, place: list[Value]) -> list[Value]:
        centre = [self[f"centre.{axis}"] for axis in self.layout.axes]
        return [p - c.to(p.raw.type) for p, c in zip(place, centre, strict=True)]

    def address_part(self, axis: int, index: Value) -> Value:
        """What an index along one axis adds to a cell's address in the window."""
        if axis == 0:
            table = self["frame"] + (index - self["centre.0"] + Slot.PLANES) * 8
            return table.load(I64)
        cell_bytes = record_dtype(self.layout.state).itemsize
        stride = self.frame(Slot.WINDOW_ROW_BYTES) if axis == 1 else cell_bytes
        return (index + self[f"shift.{axis}"]) * stride

    def plane(self) -> Value:
        """The address part of the axes that a grid of fewer dimensions lacks."""
        return self.frame(Slot.PLANES) if self.layout.ndim < 3 else self.value(0)

    def load_record(self, address: Value, fields: dict[str, str]) -> dict[str, Value]:
        """Each field of a packed record, widened."""
        values: list[Value] = []
        for run in runs(fields):
            for pair in run.load(address):
                values += pair.lanes()
        return dict(zip(fields, values, strict=True))

    def read(self, index: list[Value], reach: Margin, site: int) -> list[Value]:
        """`state[index]`. Beyond an edge, the edge's own cell stands in."""
        self._require_within(self._offsets(index), reach, Fault.READ_TOO_FAR, site)
        address = self.plane()
        for axis, along in zip(self.layout.axes, index, strict=True):
            first, last = self.edges(axis)
            address += self.address_part(axis, along.at_least(first).at_most(last))
        return list(self.load_record(address, self.layout.state).values())

    def interpolate_items(self) -> None:
        """Has the host interpolate the state at every item of this call."""
        for run in runs(self.layout.state):
            fields = list(self.layout.state).index(run.names[0]), len(run.names)
            numbers = [self.value(I32(number)) for number in fields]
            results = call(self.builder, "interpolate", *numbers, result=I32)
            self[f"interpolated.{run.names[0]}"] = results.to(I64)

    def interpolate_at_observation(self) -> list[Value]:
        values: list[Value] = []
        for run in runs(self.layout.state):
            results = self[f"interpolated.{run.names[0]}"] + self["item"] * (8 * len(run.names))
            values += self.load_record(results, dict.fromkeys(run.names, "f8")).values()
        return values

    def interpolate_at(self, place: list[Value], reach: Margin, site: int) -> list[Value]:
        self._require_within(self._offsets(place), reach, Fault.READ_TOO_FAR, site)
        brackets = []
        for axis, position in zip(self.layout.axes, place, strict=True):
            (first, last), centre = self.edges(axis), self[f"centre.{axis}"]
            first = first.at_least(centre - reach[axis])
            position = position.at_least(first.to(F64)).at_most(last.to(F64))
            low = position.floor().to(I64).at_most(last - 1).at_least(first)
            brackets.append((position, low, (low + 1).at_most(last).at_most(centre + reach[axis])))
        return self._interpolate(brackets)

    def _interpolate(self, brackets: list[tuple[Value, Value, Value]]) -> list[Value]:
        """`a + f * (b - a)` along x, then y, then z, on two fields at a time where it can."""
        corners, fractions = [self.plane()], []
        for axis, (position, low, high) in zip(self.layout.axes, brackets, strict=True):
            parts = [self.address_part(axis, low), self.address_part(axis, high)]
            corners = [corner + part for corner in corners for part in parts]
            fractions.append(position - low.to(F64))
        results = []
        for run in runs(self.layout.state):
            for column in zip(*(run.load(corner) for corner in corners), strict=True):
                values = [value.to(F64) if value.is_integer else value for value in column]
                for fraction in reversed(fractions):
                    f = Value.vector([fraction] * values[0].width)
                    pairs = zip(values[::2], values[1::2], strict=True)
                    values = [a + f * (b - a) for a, b in pairs]
                results += values[0].lanes()
        return results

    def emit_offsets(self, index: list[Value], site: int) -> list[Value]:
        """Where a cell lies from the centre. Fails if that is too far to emit to."""
        offsets = self._offsets(index)
        self._require_within(offsets, self.layout.emit, Fault.EMITTED_TOO_FAR, site)
        return offsets

    def emit(self, index: list[Value], values: dict[str, Value], site: int) -> None:
        offsets, packed = self.emit_offsets(index, site), self.value(0)
        for axis, offset in zip(self.layout.axes, offsets, strict=True):
            packed |= (offset & 0xFFFF) << (16 * axis)
        self._append(Record.POINT, site, [packed, *self.transition(values)])

    def spread(self, weights: list[Value], values: dict[str, Value], site: int) -> None:
        missing_axes = [self.value(F64(1.0))] * (3 - self.layout.ndim)
        self._append(Record.SPREAD, site, [*self.transition(values), *missing_axes, *weights])

    def count(self, values: dict[str, Value], site: int) -> None:
        words = [values.get(name, self.value(0)) for name in self.layout.statistics]
        self._append(Record.STATISTICS, site, words)

    def transition(self, values: dict[str, Value]) -> list[Value]:
        return [
            values.get(name, self.value(ABSENT if isinstance(fold, Min | Max) else 0))
            for name, fold in self.layout.transition.items()
        ]

    def header(self, kind: Record, site: int) -> Value:
        return (self["item"] << 32) | (kind | site << 8)

    def _append(self, kind: Record, site: int, words: list[Value]) -> None:
        for number, word in enumerate([self.header(kind, site), *words]):
            self["log"].store(word, 8 * number)
        self.extend_log(8 * (1 + len(words)))

    def extend_log(self, record_bytes: int) -> None:
        """Takes in records that have been written at the log's end."""
        end = self["log"] = self["log"] + record_bytes
        with self.builder.if_then((end > self.frame(Slot.LOG_LIMIT)).raw, likely=False):
            call(self.builder, "flush", end.to(I32))
            self["log"] = self.frame(Slot.OUTPUT)
