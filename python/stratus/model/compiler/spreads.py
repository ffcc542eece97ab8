"""Code for the loops that `separable` finds. Each runs just enough turns to meet every weight, and
then logs one spread."""

from typing import Any

from llvmlite import ir as llvm
from numba.core import cgutils, ir

from stratus.model.compiler.scope import Scope
from stratus.model.compiler.separable import Factor, Separable
from stratus.model.compiler.values import F64, I64, Value

BOOLEAN = llvm.IntType(1)
MAX_UNROLLED_TURNS = 33


def _unroll_fully(module: llvm.Module) -> Any:
    """LLVM requires a loop's metadata to start with a reference to itself."""
    hint = module.add_metadata(["llvm.loop.unroll.full"])
    node = module.add_metadata([hint])
    node.operands = (node, hint)
    return node


class _Variable:
    """A number on the stack, which starts as zero."""

    def __init__(self, builder: llvm.IRBuilder, kind: llvm.Type) -> None:
        self.builder, self.place = builder, cgutils.alloca_once(builder, kind)

    def get(self) -> Value:
        return Value(self.builder, self.builder.load(self.place))

    def set(self, value: Any) -> None:
        self.builder.store(self.get().like(value), self.place)


class Spread:
    """The factors that a loop's turns have met."""

    def __init__(self, found: Separable, site: int) -> None:
        self.found, self.site = found, site
        self.factors: list[Factor] = [*found.weights.values(), *filter(None, found.values.values())]

    def allocate(self, builder: llvm.IRBuilder, reach: dict[int, int]) -> None:
        """`reach` is for each of the grid's axes."""
        self.builder, self.reach = builder, reach
        #: The latest value of each factor.
        self.latest = {factor.name: _Variable(builder, F64) for factor in self.factors}
        widths = {axis: 2 * cells + 1 for axis, cells in reach.items()}
        self.tables = {
            axis: cgutils.alloca_once(builder, llvm.ArrayType(F64, width))
            for axis, width in widths.items()
        }

    def _latest(self, factor: Factor | None) -> Value:
        return self.latest[factor.name].get() if factor else Value(self.builder, F64(1.0))

    def _place(self, axis: int, offset: Value) -> Any:
        index = (offset + self.reach[axis]).raw
        return self.builder.gep(self.tables[axis], [I64(0), index], inbounds=True)

    def keep_weight(self, axis: int, offset: Value) -> None:
        weight = self._latest(self.found.weights.get(axis))
        self.builder.store(weight.raw, self._place(axis, offset))

    def log(self, scope: Scope) -> None:
        weights = [
            scope.value(self.builder.load(self._place(axis, scope.value(offset))))
            for axis, cells in self.reach.items()
            for offset in range(-cells, cells + 1)
        ]
        values = {field: self._latest(factor) for field, factor in self.found.values.items()}
        scope.spread(weights, values, self.site)


class NearbySpread:
    """A loop over `nearby` that takes only the turns along the three edges from its first cell:
    along x, then y, then z, so that errors come in the order of the whole loop. The count is
    constant, so LLVM unrolls it and keeps one window of each turn."""

    def __init__(self, iterator: ir.Var, body: set[int], spread: Spread) -> None:
        self.iterator, self.body, self.spread = iterator, body, spread

    def prepare(self, builder: llvm.IRBuilder, axes: range, header: llvm.Block) -> None:
        self.turn, self.firsts, self.count = _Variable(builder, I64), {}, 0
        for axis in reversed(axes):
            self.firsts[axis] = self.count
            self.count += 2 * self.spread.reach[axis] + 1
        self.header, self.latch = header, builder.append_basic_block("spread.next")
        with builder.goto_block(self.latch):
            for axis in axes:
                with builder.if_then(self._offset(axis).within(self.spread.reach[axis]).raw):
                    self.spread.keep_weight(axis, self._offset(axis))
            self.turn.set(self.turn.get() + 1)
            back = builder.branch(header)
        if self.count <= MAX_UNROLLED_TURNS:
            back.set_metadata("llvm.loop", _unroll_fully(builder.module))

    def _offset(self, axis: int) -> Value:
        """It is within reach during the turns along this axis."""
        return self.turn.get() - (self.firsts[axis] + self.spread.reach[axis])

    def enter(self, scope: Scope) -> None:
        self.turn.set(0)
        scope.builder.branch(self.header)

    def advance(self, scope: Scope) -> tuple[list[Value], Value]:
        """The next cell, and whether there is one. Beyond an edge it repeats the edge's cell, for
        a weight that the host ignores."""
        more, cell = self.turn.get() < self.count, []
        with scope.builder.if_then((~more).raw):
            self.spread.log(scope)
        for axis, reach in self.spread.reach.items():
            offset, (first, last) = self._offset(axis), scope.edges(axis)
            index = scope[f"centre.{axis}"] + offset.where(offset.within(reach), -reach)
            cell.append(index.at_least(first).at_most(last))
        return cell, more


class RangeSpread:
    """A nest of loops over ranges. Once an inner loop has run to its end and emitted, its weights
    are known, and each later run of it stops at its first emit."""

    def __init__(self, spread: Spread) -> None:
        self.spread, self.headers = spread, spread.found.headers

    def prepare(self, builder: llvm.IRBuilder) -> None:
        self.emitted = {header: _Variable(builder, BOOLEAN) for header in self.headers}
        self.known = {header: _Variable(builder, BOOLEAN) for header in self.headers[1:]}
        self.on_grid = {axis: _Variable(builder, BOOLEAN) for axis in self.spread.reach}

    def emit(self, scope: Scope, index: list[Value]) -> None:
        offsets = scope.emit_offsets(index, self.spread.site)
        for axis, along, offset in zip(scope.layout.axes, index, offsets, strict=True):
            first, last = scope.edges(axis)
            self.on_grid[axis].set(self.on_grid[axis].get() | (along >= first) & (along <= last))
            self.spread.keep_weight(axis, offset)
        for flag in self.emitted.values():
            flag.set(True)

    def advance(self, scope: Scope, header: int, more: Value) -> Value:
        """Whether the loop at `header` takes another turn, if its range has `more`."""
        emitted, known = self.emitted[header], self.known.get(header)
        if known:
            more &= ~(known.get() & emitted.get())
        with scope.builder.if_then((~more).raw):
            if known:
                known.set(known.get() | emitted.get())
            else:
                self._close(scope)
            emitted.set(False)
        return more

    def _close(self, scope: Scope) -> None:
        """A value that reaches no cell is not judged, even if it is not finite."""
        reached = self.emitted[self.headers[0]].get()
        for flag in self.on_grid.values():
            reached &= flag.get()
        with scope.builder.if_then(reached.raw):
            self.spread.log(scope)
        for flag in [*self.known.values(), *self.on_grid.values()]:
            flag.set(False)
        for table in self.spread.tables.values():
            scope.builder.store(table.allocated_type(None), table)
