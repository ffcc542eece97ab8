"""Checksums of cells that do not depend on how the grid is divided.

A state is hashed in slabs and sent in blocks. These sums show that a block has the hashed cells,
without another pass. Each word of a cell is multiplied by a random odd factor for each of its
coordinates, and the products are added modulo 2^64. Words have only 32 bits, so that changes of
their highest bits do not cancel.
"""

import itertools
import threading
from collections.abc import Sequence

import numpy as np

from stratus.client.spool import Box

#: The sums are kept for the blocks at this depth of the grid's tree, which takes 1 MiB.
DEPTH = 17


class BoxSums:
    """The sums of the cells that have been added. Threads may share it."""

    def __init__(self, shape: Sequence[int]) -> None:
        self._cuts = _cuts((1, 1, *shape)[-3:])
        self._sums = np.zeros([len(cuts) - 1 for cuts in self._cuts], "u8")
        self._lock = threading.Lock()

    def add(self, box: Box, cells: np.ndarray) -> None:
        """Adds the cells of any box."""
        sides = _on_three_axes(box)
        blocks = tuple(
            slice(cuts.searchsorted(side.start, "right") - 1, cuts.searchsorted(side.stop))
            for cuts, side in zip(self._cuts, sides, strict=True)
        )
        axes = zip(self._cuts, blocks, sides, strict=True)
        sums = _sums(
            sides, cells, [np.maximum(cuts[at] - side.start, 0) for cuts, at, side in axes]
        )
        with self._lock:
            self._sums[blocks] += sums

    def has(self, box: Box, cells: np.ndarray) -> bool:
        """Whether these are the cells that were added. False unless the box is whole blocks."""
        sides, blocks = _on_three_axes(box), []
        for cuts, side in zip(self._cuts, sides, strict=True):
            low, high = cuts.searchsorted([side.start, side.stop])
            if (cuts[low], cuts[high]) != (side.start, side.stop):
                return False
            blocks.append(slice(low, high))
        return _sums(sides, cells, [np.array([0])] * 3).sum() == self._sums[tuple(blocks)].sum()


def _on_three_axes(box: Box) -> Box:
    return (slice(0, 1), slice(0, 1), *box)[-3:]


def _cuts(shape: Sequence[int]) -> list[np.ndarray]:
    """Where the tree cuts each axis, as in `crates/grid/src/grid.rs`."""
    left, parts = list(shape), [1] * len(shape)
    for _ in range(DEPTH):
        if (longest := max(left)) > 1:
            axis = left.index(longest)
            left[axis], parts[axis] = -(-longest // 2), parts[axis] * 2
    return [
        np.unique(np.arange(n + 1) * length // n) for n, length in zip(parts, shape, strict=True)
    ]


def _sums(box: Box, cells: np.ndarray, starts: Sequence[np.ndarray]) -> np.ndarray:
    """The sums of the parts of a box, which begin at `starts` along each axis."""
    (z, y, x), width = box, cells.itemsize // 4
    by_z, by_y = _factors(0, z.start, z.stop), _factors(1, y.start, y.stop)
    by_x = _factors(2, x.start * width, x.stop * width)
    words = cells.reshape(-1).view("u4").reshape(len(by_z), len(by_y), len(by_x))
    sums = np.empty((len(by_z), len(starts[1]), len(starts[2])), "u8")
    for part, (low, high) in enumerate(itertools.pairwise([*starts[1], len(by_y)])):
        rows = np.einsum("zyx,y->zx", words[:, low:high], by_y[low:high])
        sums[:, part] = np.add.reduceat(rows * by_x, starts[2] * width, axis=1)
    return np.add.reduceat(sums * by_z[:, None, None], starts[0])


def _factors(axis: int, start: int, stop: int) -> np.ndarray:
    """SplitMix64 of each coordinate."""
    bits = (np.arange(start, stop, dtype="u8") * np.uint64(3) + np.uint64(axis + 1)) * np.uint64(
        0x9E3779B97F4A7C15
    )
    for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1):
        bits = (bits ^ (bits >> np.uint64(shift))) * np.uint64(factor)
    return bits | np.uint64(1)
