"""What can be proved about a loop that emits, from the instructions of its body.

A loop is *separable* if every value that it emits is `((wz * wy) * wx) * value`, where each weight
depends on the index along one axis and `value` depends on none. The host multiplies a spread in
that order, so a spread gives the same bits, and only 15 weights are computed for 125 cells.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from stratus.model.compiler.assembly import allocation_of, stack_allocations
from stratus.model.compiler.flow import Loop
from stratus.model.compiler.ir import Block, Value, instructions
from stratus.model.site import Site

Axes = frozenset[int]
NO_AXES: Axes = frozenset()

#: The instructions that may change memory or the log. A call of a recursive function is a "flush"
#: if it may write to the log, a "write" if it may write only memory, a "recurse" if it does
#: neither, and a "reenter" while that is not yet known.
_EFFECTS = ("store", "write", "allocate", "flush", "emit", "reenter")


@dataclass
class Emit:
    """The `detail` of an emit instruction."""

    index: list[Value]
    values: dict[str, Value]
    block: Block
    loops: tuple[Loop, ...]
    site: Value

    @property
    def line(self) -> Site:
        return self.site.detail


class Factors(NamedTuple):
    """The weight for each axis and the value for each field. A factor that is missing is 1."""

    weights: dict[int, Value]
    values: dict[str, Value | None]


class LoopAnalysis:
    """`blocks` are a loop's body, in order. `indices` gives the axis of each of its indices."""

    def __init__(self, blocks: Sequence[Block], indices: dict[Value, int]) -> None:
        self.blocks, self._indices = list(blocks), indices
        self._position = {block: number for number, block in enumerate(blocks)}
        self.effects = [value for value in instructions(blocks) if value.op in _EFFECTS]
        self.emits: list[Emit] = [value.detail for value in self.effects if value.op == "emit"]
        self._axes = {index: frozenset([axis]) for index, axis in indices.items()}
        self._conditions: dict[Block, Axes] = {}

    def dominators(self, block: Block) -> set[Block]:
        """The blocks that every path from the start of the body to this block goes through."""
        found = {self.blocks[0]: 1}
        for number, it in enumerate(self.blocks[1 : self._position[block] + 1], 1):
            common = -1
            for before in it.predecessors:
                common &= found.get(before, -1)
            found[it] = common | 1 << number
        return {it for number, it in enumerate(self.blocks) if found[block] >> number & 1}

    def only_emits_write_the_log(self) -> bool:
        return all(value.op not in ("flush", "reenter") for value in self.effects)

    def leaves_no_trace(self) -> bool:
        """Whether an iteration does nothing but emit, apart from using its own small arrays.

        It must take nothing from the arena either. Otherwise a block that skips iterations could
        stay within the arena's limit where a single process does not.
        """
        own = stack_allocations(self.blocks)
        return all(
            value.op == "emit"
            or value in own
            or (value.op == "store" and allocation_of(value.operands[0]) in own)
            for value in self.effects
        )

    def changes_older_memory(self) -> bool:
        """Whether the code may write to the log, or to a list or an array that it did not make."""
        own = {value for value in self.effects if value.op == "allocate"}
        targets = [allocation_of(it.operands[0]) for it in self.effects if it.op != "allocate"]
        return not self.only_emits_write_the_log() or any(it not in own for it in targets)

    def axes(self, value: Value | None) -> Axes:
        """The axes on whose indices a value depends. `trace` must have been called."""
        return self._axes.get(value, NO_AXES)  # type: ignore[arg-type]

    def trace(self, emit: Block) -> None:
        """Finds what each value depends on, through its operands and through branches.

        A branch in a block that dominates the emit either rejoins before the next such block, or
        skips the emit. So later dominators do not inherit its dependence.
        """
        dominators, before = self.dominators(emit), None
        while before != (before := (dict(self._axes), dict(self._conditions))):
            for block in self.blocks:
                deciding = NO_AXES.union(*map(self._leaving, block.predecessors))
                self._conditions[block] = NO_AXES if block in dominators else deciding
                for value in (*block.phis, *block.instructions):
                    if value not in self._indices:
                        inherited = deciding if value.op == "phi" else NO_AXES
                        self._axes[value] = inherited.union(*map(self.axes, value.operands))

    def _leaving(self, block: Block) -> Axes:
        """The axes that decide whether control leaves a block by some particular edge."""
        if block not in self._position:
            return NO_AXES
        return self._conditions.get(block, NO_AXES) | self.axes(block.condition)

    def decisions_have_one_axis(self) -> bool:
        """Whether each branch and each check depends on at most one index.

        An iteration can then fail only if one of the iterations that a spread still runs fails,
        and the cells that the branches let through are a product of one set for each axis.
        """
        for block in self.blocks:
            checks = [it for it in block.instructions if it.op in ("check", "recurse")]
            decisions = [self._conditions[block] | self.axes(check) for check in checks]
            if block.condition is not None or block.ending is not None:
                decisions.append(self._leaving(block))
            if any(len(axes) > 1 for axes in decisions):
                return False
        return True

    def emits_the_same(self, names: Sequence[str]) -> bool:
        """Whether the only effect is one emit, which gives every cell the same values of these."""
        if len(self.effects) != 1:
            return False
        (emit,) = self.emits
        self.trace(emit.block)
        return not any(self.axes(emit.values.get(name)) for name in names)

    def factorise(self, values: dict[str, Value]) -> Factors | None:
        """Splits every field into the same weights and a value, if that is possible."""
        options: dict[str, dict[frozenset[tuple[int, int]], tuple[dict[int, Value], Value | None]]]
        options = {}
        for name, whole in values.items():
            splits = [(weight, rest) for weight, rest in _sides(whole) if not self.axes(rest)]
            options[name] = {
                frozenset((axis, id(factor)) for axis, factor in weights.items()): (weights, rest)
                for weight, rest in [*splits, (whole, None)]
                if (weights := self._weights(weight))
            }
        for key, (weights, _) in next(iter(options.values()), {}).items():
            if all(key in found for found in options.values()):
                return Factors(weights, {name: found[key][1] for name, found in options.items()})
        return None

    def _weights(self, whole: Value) -> dict[int, Value] | None:
        """The factor for each axis, if the factors are multiplied in the order of the axes."""
        along = sorted(self.axes(whole))
        if len(along) <= 1:
            return dict.fromkeys(along, whole) or None
        for outer, last in _sides(whole):
            weights = self._weights(outer)
            if sorted(self.axes(last)) == along[-1:] and weights and along[-1] not in weights:
                return weights | {along[-1]: last}
        return None

    def could_be_regrouped(self, values: dict[str, Value]) -> bool:
        """Whether only the grouping of their products keeps these values from being separable."""

        def is_product(value: Value) -> bool:
            sides = value.operands if value.op == "fmul" else None
            return len(self.axes(value)) <= 1 or bool(sides and all(map(is_product, sides)))

        ndim = len(self._indices)
        weighted = [len(self.axes(it)) == ndim > 1 and is_product(it) for it in values.values()]
        return bool(weighted) and all(weighted)


def _sides(product: Value) -> Iterator[tuple[Value, Value]]:
    """The two factors of a product, in both orders."""
    if product.op == "fmul":
        left, right = product.operands
        yield from [(left, right), (right, left)]
