"""Boxes of cells, and where the grid's tree cuts them."""

import itertools
import math
from collections.abc import Sequence
from typing import TypeVar

import numpy as np

Box = tuple[slice, ...]
Item = TypeVar("Item")


def extent(box: Box) -> tuple[int, ...]:
    """The length of each side."""
    return tuple(side.stop - side.start for side in box)


def volume(box: Box) -> int:
    """The number of cells."""
    return math.prod(extent(box))


def within(box: Box, outer: Box) -> Box:
    """The part of a box that lies in `outer`, counted from the corner of `outer`."""
    return tuple(
        slice(max(a.start, b.start) - b.start, min(a.stop, b.stop) - b.start)
        for a, b in zip(box, outer, strict=True)
    )


def hull(boxes: Sequence[Box]) -> Box:
    """The smallest box around them all."""
    return tuple(
        slice(min(side.start for side in sides), max(side.stop for side in sides))
        for sides in zip(*boxes, strict=True)
    )


def overlap(one: Box, other: Box) -> bool:
    """Whether they share a cell."""
    return all(a.start < b.stop and b.start < a.stop for a, b in zip(one, other, strict=True))


def in_c_order(box: Box, max_cells: int) -> list[Box]:
    """A box in C order, as boxes of at most `max_cells`."""
    return tiles(box, [max(max_cells // volume(box[axis + 1 :]), 1) for axis in range(len(box))])


def tiles(box: Box, tile: Sequence[int]) -> list[Box]:
    """A box as boxes of the shape `tile`, or smaller at its ends."""
    sides = [
        [slice(low, min(low + step, side.stop)) for low in range(side.start, side.stop, step)]
        for side, step in zip(box, tile, strict=True)
    ]
    return list(itertools.product(*sides))


def scattered(items: Sequence[Item]) -> list[Item]:
    """In bit-reversed order. Neighbours are on the same nodes, and this has all work at once."""
    return [items[at] for at in sorted(range(len(items)), key=lambda at: f"{at:b}"[::-1])]


def tree_cuts(shape: Sequence[int], depth: int) -> list[np.ndarray]:
    """Where the tree has cut each axis by this depth, as in `crates/grid/src/grid.rs`."""
    left, parts = list(shape), [1] * len(shape)
    for _ in range(depth):
        if (longest := max(left)) > 1:
            axis = left.index(longest)
            left[axis], parts[axis] = -(-longest // 2), parts[axis] * 2
    return [
        np.unique(np.arange(n + 1) * length // n) for n, length in zip(parts, shape, strict=True)
    ]


def blocks_around(box: Box, cuts: Sequence[np.ndarray]) -> Box:
    """Which of the blocks between these cuts a box overlaps."""
    return tuple(
        slice(at.searchsorted(side.start, "right") - 1, at.searchsorted(side.stop))
        for at, side in zip(cuts, box, strict=True)
    )
