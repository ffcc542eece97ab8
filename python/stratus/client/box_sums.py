"""Checksums of cells that do not depend on how the grid is divided.

A state is hashed in slabs and sent in blocks. These sums show that a block has the hashed cells,
without another pass. Each word of a cell is multiplied by a random odd factor for each of its
coordinates, and the products are added modulo 2^64. Words have only 32 bits, so that changes of
their highest bits do not cancel.
"""

import threading
from collections.abc import Sequence

import numpy as np

from stratus import native
from stratus.boxes import Box, blocks_around, tree_cuts

#: The sums are kept for the blocks at this depth of the grid's tree, which takes 1 MiB.
DEPTH = 17


class BoxSums:
    """The sums of the cells that have been added. Threads may share it."""

    def __init__(self, shape: Sequence[int]) -> None:
        self._cuts = tree_cuts((1, 1, *shape)[-3:], DEPTH)
        self._sums = np.zeros([len(cuts) - 1 for cuts in self._cuts], "u8")
        self._lock = threading.Lock()

    def add(self, box: Box, cells: np.ndarray) -> None:
        """Adds the cells of any box."""
        sides = _on_three_axes(box)
        blocks = blocks_around(sides, self._cuts)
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


def _sums(box: Box, cells: np.ndarray, starts: Sequence[np.ndarray]) -> np.ndarray:
    """The sums of the parts of a box, which begin at `starts` along each axis."""
    cuts = [np.append(at + side.start, side.stop) for at, side in zip(starts, box, strict=True)]
    cuts[2] *= cells.itemsize // 4
    sums = native.weighted_sums(cells.reshape(-1).view("u4"), [it.tolist() for it in cuts])
    return np.array(sums, "u8").reshape([len(it) for it in starts])
