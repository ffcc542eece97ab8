"""Finds loops that do what `emit.spread` does, from Numba's typed IR.

In such a loop every emitted value is `((wz * wy) * wx) * value`, in which each weight depends on
the index along one axis and the value on none. The host multiplies in that same order, so a spread
gives the loop's own bits. Only the weights need computing: 15 of them for 125 cells.

Every other statement must depend on at most one index too. So a turn can raise an error only if
one of the turns that are still run raises it.
"""

import operator
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from numba import types
from numba.core import ir

from stratus.model.compiler.turns import Turns, is_immutable
from stratus.model.compiler.views import Nearby, Views
from stratus.model.folds import Sum

#: One of a nest's indices: the label of the loop's header, and for `nearby` the place in the cell.
Index = tuple[int, int]


@dataclass(frozen=True)
class Factor:
    """A variable, and an expression that reads it. Numba may have freed it by the emit."""

    name: str
    var: ir.Var
    reader: ir.Expr


@dataclass
class Separable:
    """A loop over `nearby`, or a nest of loops over ranges, that is a spread."""

    call: ir.Expr
    #: The variable that holds `emit` throughout.
    emit: ir.Var
    #: The labels of the loops' headers, outermost first.
    headers: list[int]
    #: By axis. A weight or a value that is missing is 1.
    weights: dict[int, Factor]
    values: dict[str, Factor | None]


class NotSeparableError(Exception):
    """`regroupable` means that only the grouping of the products stands in the way."""

    def __init__(self, regroupable: bool = False) -> None:
        self.regroupable = regroupable


def _require(condition: Any) -> None:
    if not condition:
        raise NotSeparableError


def separate(turns: Turns, label: int, call: ir.Expr, typemap: Any, views: Views) -> Separable:
    """Analyses `call`, an emit in block `label`. `turns` is the outermost loop that would go."""
    layout = views.layout
    nest = _Nest(turns, label, call, typemap)
    nest.check_statements(views)
    if typemap[turns.step.value.name] == views.cells:
        _require(nest.headers == [turns.header] and not layout.ordered)
        _require(turns.own_emits(typemap, views) == [(label, call)] and not turns.may_skip(label))
        indices = [(turns.header, place) for place in range(layout.ndim)]
    else:
        # A cell that the ranges leave out gets a weight of zero, which only a sum ignores.
        _require(all(isinstance(fold, Sum) for fold in layout.transition.values()))
        _require(len(call.args) == len(nest.headers) == layout.ndim and not call.vararg)
        indices = [nest.counted_by(var) for var in call.args]
        _require(len(set(indices)) == layout.ndim)
    return nest.factorise(dict(zip(indices, layout.axes, strict=True)))


class _Nest:
    def __init__(self, turns: Turns, label: int, call: ir.Expr, typemap: Any) -> None:
        self.turns, self.label, self.call, self.typemap = turns, label, call, typemap
        around = [loop.header for loop in reversed(turns.graph.in_loops(label))]
        self.headers = around[around.index(turns.header) :]
        #: The value and the block of each variable that the nest assigns.
        self.assigned: dict[str, Any] = {}
        self.homes: dict[str, int] = {}
        for home in turns.body:
            for inst in turns.blocks[home].find_insts(ir.Assign):
                _require(len(turns.definitions[inst.target.name]) == 1)
                self.assigned[inst.target.name], self.homes[inst.target.name] = inst.value, home
        self.found: dict[str, frozenset[Index]] = {}

    def source(self, var: ir.Var) -> ir.Var:
        """The variable that this one is a copy of, perhaps by way of a tuple."""
        value: Any = self.assigned.get(var.name)
        if isinstance(value, ir.Var):
            return self.source(value)
        if packed := self._picked_from(value, "build_tuple"):
            item = packed.items[value.index]
            if self.typemap[item.name] == self.typemap[var.name]:
                return self.source(item)
        return var

    def _picked_from(self, value: Any, operation: str) -> Any:
        """The expression that made a tuple, if `value` picks a fixed item of it."""
        if getattr(value, "op", None) != "static_getitem" or not isinstance(value.index, int):
            return None
        unpacked = self.expression(value.value, "exhaust_iter")
        return self.expression(unpacked.value if unpacked else value.value, operation)

    def expression(self, var: ir.Var, *operations: str) -> Any:
        value = self.assigned.get(self.source(var).name)
        return value if isinstance(value, ir.Expr) and value.op in operations else None

    def indices(self, var: ir.Var) -> frozenset[Index]:
        """The indices that a variable depends on."""
        name = self.source(var).name
        if name not in self.found:
            self.found[name] = self._find_indices(name)
        return self.found[name]

    def _find_indices(self, name: str) -> frozenset[Index]:
        value = self.assigned.get(name)
        if not isinstance(value, ir.Expr):
            return frozenset()
        if value.op == "iternext":
            places = range(getattr(self.typemap[name].first_type, "count", 1))
            return frozenset((self.homes[name], place) for place in places)
        if self._picked_from(value, "pair_first"):
            return frozenset([sorted(self.indices(value.value))[value.index]])
        return frozenset().union(*map(self.indices, value.list_vars()))

    def counted_by(self, var: ir.Var) -> Index:
        """The index of which `var` is a shifted copy, so that no two turns give it one value."""
        while shift := self.expression(var, "binop"):
            _require(shift.fn in (operator.add, operator.sub))
            varying = [side for side in (shift.lhs, shift.rhs) if self.indices(side)]
            _require(len(varying) == 1)
            var = varying[0]
        _require(self.expression(var, "pair_first") and len(self.indices(var)) == 1)
        return min(self.indices(var))

    def check_statements(self, views: Views) -> None:
        _require(self.source(self.call.func).name not in self.assigned)
        for label in filter(self.turns.body.__contains__, self.turns.graph.topo_order()):
            for inst in self.turns.blocks[label].body:
                if isinstance(inst, ir.Assign):
                    self._check_assignment(inst, label, views)
                elif isinstance(inst, ir.Branch):
                    self._check_branch(inst, label)
                else:
                    _require(isinstance(inst, ir.Del | ir.Jump))

    def _check_assignment(self, inst: ir.Assign, label: int, views: Views) -> None:
        value, target = inst.value, inst.target
        if not isinstance(value, ir.Expr) or value is self.call:
            return
        if value.op == "iternext":
            counts = isinstance(self.typemap[value.value.name], types.RangeIteratorType | Nearby)
            _require(counts and label in self.headers)
            if label != self.headers[0]:
                made = self.expression(value.value, "getiter")
                _require(made and isinstance(self.typemap[made.value.name], types.RangeType))
                _require(not self.indices(made.value))
                _require(self.homes[self.source(value.value).name] not in self._body(label))
        elif value.op not in ("pair_first", "pair_second"):
            kinds = [self.typemap[var.name] for var in value.list_vars()]
            # Nothing else in the nest may touch a list or an array, so nothing can change it.
            is_number = isinstance(self.typemap[target.name], types.Number)
            looks_up = is_number and value.op in ("getitem", "static_getitem")
            _require(looks_up or all(map(is_immutable, kinds)))
            _require(not any(views.emit.name in str(kind) for kind in kinds))
            cannot_raise = value.op in ("exhaust_iter", "build_tuple") or self._product(target)
            _require(cannot_raise or len(self.indices(target)) <= 1)

    def _body(self, header: int) -> set[int]:
        return self.turns.graph.loops()[header].body

    def _check_branch(self, branch: ir.Branch, label: int) -> None:
        """Apart from the ends of the loops, a branch may only skip the rest of a turn."""
        if label in self.headers:
            return
        graph = self.turns.graph
        header, before_emit = graph.in_loops(label)[0].header, graph.dominators()[self.label]
        _require(header in self.headers and label in before_emit - {self.label})
        skipping = [to for to in branch.get_targets() if self._leads_only_to(to, header)]
        _require(len(skipping) == 1 and len(self.indices(branch.cond)) <= 1)

    def _leads_only_to(self, label: int, header: int) -> bool:
        while label != header:
            block = self.turns.blocks[label]
            if any(block.find_exprs()) or label not in self._body(header):
                return False
            if not isinstance(block.terminator, ir.Jump):
                return False
            label = block.terminator.target
        return True

    def _product(self, var: ir.Var) -> Any:
        """The multiplication of numbers, in floating point, that makes `var`."""
        made = self.expression(var, "binop", "inplace_binop")
        if made is None or made.fn not in (operator.mul, operator.imul):
            return None
        kinds = [self.typemap[side.name] for side in (made.lhs, made.rhs)]
        numbers = all(isinstance(kind, types.Integer | types.Float) for kind in kinds)
        return made if numbers and self.typemap[self.source(var).name] == types.float64 else None

    def _factor(self, var: ir.Var, reader: ir.Expr) -> Factor:
        return Factor(self.source(var).name, var, reader)

    def _sides(self, whole: Factor) -> Iterator[tuple[Factor, Factor]]:
        """A product's two factors, both ways round."""
        if made := self._product(whole.var):
            left, right = self._factor(made.lhs, made), self._factor(made.rhs, made)
            yield from [(left, right), (right, left)]

    def _weights(self, whole: Factor, axes: dict[Index, int]) -> dict[int, Factor] | None:
        """The factor for each axis, if they are multiplied in the order of the axes."""
        along = sorted(axes[index] for index in self.indices(whole.var))
        if len(along) <= 1:
            return dict.fromkeys(along, whole) or None
        for outer, last in self._sides(whole):
            weights = self._weights(outer, axes)
            is_last = [axes[index] for index in self.indices(last.var)] == along[-1:]
            if is_last and weights and along[-1] not in weights:
                return weights | {along[-1]: last}
        return None

    def factorise(self, axes: dict[Index, int]) -> Separable:
        """Splits every field into the same weights, and a value."""
        options: dict[str, dict[frozenset[Any], Any]] = {}
        for field, var in self.call.kws:
            whole, options[field] = self._factor(var, self.call), {}
            splits = [(w, v) for w, v in self._sides(whole) if not self.indices(v.var)]
            for weight, value in [*splits, (whole, None)]:
                if weights := self._weights(weight, axes):
                    names = frozenset((axis, factor.name) for axis, factor in weights.items())
                    options[field][names] = weights, value
        for names, (weights, _) in next(iter(options.values()), {}).items():
            if all(names in found for found in options.values()):
                values = {field: found[names][1] for field, found in options.items()}
                return Separable(
                    self.call, self.source(self.call.func), self.headers, weights, values
                )
        weighted = [len(self.indices(var)) == len(axes) > 1 for _, var in self.call.kws]
        raise NotSeparableError(regroupable=bool(weighted) and all(weighted))
