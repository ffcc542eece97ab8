"""Keeps a field of every member in a temporary file: written by members, and read by boxes."""

import hashlib
import itertools
import math
import tempfile
import weakref
from typing import Any

import numpy as np

from stratus import buffers, native
from stratus.boxes import Box, blocks_around, extent, tree_cuts, volume, within

#: The most bytes that all fields and members have in a tile. A piece is then a few whole tiles.
TILE_BYTES = 4 << 20


class Tiling:
    """The blocks at one depth of the grid's tree, and how many cells lie before each."""

    def __init__(self, shape: tuple[int, ...], cell_bytes: int) -> None:
        self.shape = shape
        self._cuts = tree_cuts(shape, (math.prod(shape) * cell_bytes // TILE_BYTES).bit_length())
        sides = [list(map(slice, cuts[:-1].tolist(), cuts[1:].tolist())) for cuts in self._cuts]
        self.tiles: list[Box] = list(itertools.product(*sides))
        self._starts = list(itertools.accumulate(map(volume, self.tiles), initial=0))
        self._numbers = np.arange(len(self.tiles)).reshape(list(map(len, sides)))

    def around(self, box: Box) -> list[tuple[Box, int]]:
        """The tiles that a box overlaps, with their starts."""
        numbers = self._numbers[blocks_around(box, self._cuts)]
        return [(self.tiles[number], self._starts[number]) for number in numbers.flat]


class SpooledField:
    """An array with the member last. Threads may write different members, or read, at once."""

    def __init__(self, tiling: Tiling, members: int, dtype: str) -> None:
        self.shape, self.dtype = (*tiling.shape, members), np.dtype(dtype)
        self.ndim = len(self.shape)
        #: A hash of each member's values.
        self.digests = [b""] * members
        self._tiling, self._cells = tiling, math.prod(tiling.shape)
        self._file = tempfile.TemporaryFile()  # noqa: SIM115
        weakref.finalize(self, self._file.close)

    def write(self, member: int, values: np.ndarray) -> None:
        """Stores values that broadcast to the grid."""
        values = np.ascontiguousarray(values, self.dtype)
        self.digests[member] = hashlib.sha256(values.data).digest()
        whole: Any = np.broadcast_to(values, (1, 1, *self._tiling.shape)[-3:])[..., None]
        tiles = [whole[..., *tile, :] for tile in self._tiling.tiles]
        native.write_arrays(self._file.fileno(), member * self._cells * self.dtype.itemsize, tiles)

    def __getitem__(self, key: Box) -> np.ndarray:
        *sides, members = (range(n)[side] for n, side in zip(self.shape, key, strict=True))
        box = tuple(slice(side.start, side.stop) for side in sides)
        values = buffers.empty((len(members), *extent(box)), self.dtype)
        for tile, start in self._tiling.around(box):
            stored = values if tile == box else np.empty((len(members), *extent(tile)), self.dtype)
            offsets = [(n * self._cells + start) * self.dtype.itemsize for n in members]
            native.read_runs(self._file.fileno(), offsets, stored)
            if stored is not values:
                values[:, *within(tile, box)] = stored[:, *within(box, tile)]
        return np.moveaxis(values, 0, -1)


def spooled_digest(field: Any) -> bytes:
    """A hash of a field that member files gave, or of a model's default for one."""
    if isinstance(field, SpooledField):
        return b"".join(field.digests)
    digest = hashlib.sha256()
    for part in field if np.ndim(field) > 2 else [field]:
        digest.update(np.ascontiguousarray(part).data)
    return digest.digest()
