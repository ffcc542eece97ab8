"""Keeps the cells of some boxes in a temporary file, so that they take no memory."""

import contextlib
import itertools
import os
import shutil
import tempfile
import weakref
from collections.abc import Iterable, Sequence

import numpy as np

from stratus.boxes import Box, extent, volume


class Spool:
    """The cells of boxes that do not overlap, one box after another. Threads may read at once."""

    def __init__(self, boxes: Sequence[Box], dtype: np.dtype) -> None:
        self._dtype = dtype
        offsets = itertools.accumulate((_size_bytes(box, dtype) for box in boxes), initial=0)
        self._offsets = dict(zip(map(corner, boxes), offsets, strict=False))
        self._file = tempfile.TemporaryFile()  # noqa: SIM115
        weakref.finalize(self, self._file.close)

    def fill(self, parts: Iterable[tuple[int, memoryview]]) -> None:
        """Writes each part after the earlier parts of the box at that position."""
        ends = list(self._offsets.values())
        for n, part in parts:
            if os.pwrite(self._file.fileno(), part, ends[n]) != len(part):
                raise OSError("The temporary folder is full.")
            ends[n] += len(part)

    def __contains__(self, box: Box) -> bool:
        return corner(box) in self._offsets

    def cells(self, box: Box) -> np.ndarray:
        """The cells of one of the boxes."""
        size_bytes, offset = _size_bytes(box, self._dtype), self._offsets[corner(box)]
        stored = os.pread(self._file.fileno(), size_bytes, offset)
        return np.frombuffer(stored, self._dtype).reshape(extent(box))


def spooled(
    boxes: Sequence[Box], dtype: np.dtype, parts: Iterable[tuple[int, memoryview]]
) -> Spool | None:
    """A spool that is filled with these parts, or `None` if it would take half the free disk."""
    size_bytes = sum(_size_bytes(box, dtype) for box in boxes)
    with contextlib.suppress(OSError):
        if 2 * size_bytes <= shutil.disk_usage(tempfile.gettempdir()).free:
            spool = Spool(boxes, dtype)
            spool.fill(parts)
            return spool
    return None


def _size_bytes(box: Box, dtype: np.dtype) -> int:
    return volume(box) * dtype.itemsize


def corner(box: Box) -> tuple[int, ...]:
    """A box's first cell, which tells it from boxes that it does not overlap."""
    return tuple(side.start for side in box)
