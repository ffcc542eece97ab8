"""Makes a chunked array cheap to read in boxes that cut across its chunks.

A chunk is decompressed whole for every box that touches it. A file with one chunk for each level
would be decompressed again for each column of blocks, so it is first copied to a temporary file.
"""

import contextlib
import math
import os
import shutil
import tempfile
from collections.abc import Sequence
from typing import Any

import numpy as np

from stratus.boxes import tiles
from stratus.decoding import coding_of, is_in_memory, is_labelled

#: The approximate number of cells in one piece of an initial state.
PIECE_CELLS = 1 << 18
#: Make a copy if loading the pieces would read each chunk more often than this.
MAX_READS_PER_CHUNK = 4


def unchunked(field: Any) -> Any:
    """The field, or an uncompressed copy if that is faster and fits in half the free disk."""
    chunk = _chunk_shape(field)
    if not chunk or _reads_per_chunk(chunk, field.shape) <= MAX_READS_PER_CHUNK:
        return field
    if coding_of(field) and not is_labelled(field):
        # A copy would not have the attributes.
        return field
    size_bytes = math.prod(field.shape) * field.dtype.itemsize
    if field.dtype.kind not in "biuf" or (copy := _mapped(size_bytes)) is None:
        return field
    copy = copy.view(field.dtype).reshape(field.shape)
    source = getattr(field, "variable", field)
    whole = tuple(slice(0, length) for length in field.shape)
    for box in tiles(whole, _grouped(chunk, field.shape)):
        values = source[box].data if is_labelled(source) else source[box]
        values = values.compute() if hasattr(values, "compute") else values
        if np.ma.is_masked(values):
            return field
        copy[box] = values
    return field.copy(data=copy) if is_labelled(field) else copy


def _chunk_shape(field: Any) -> Sequence[int] | None:
    """The chunk shape of a lazy DataArray, or of a Zarr, HDF5 or Dask array."""
    if is_labelled(field) and is_in_memory(field):
        return None
    chunks = getattr(field, "chunks", None)
    if not chunks and (stored := getattr(field, "encoding", {}).get("preferred_chunks")):
        chunks = [stored.get(dim, 1) for dim in field.dims]
    if not isinstance(chunks, Sequence):
        return None
    return [min(int(np.max(c)), length) for c, length in zip(chunks, field.shape, strict=True)]


def _reads_per_chunk(chunk: Sequence[int], shape: Sequence[int]) -> float:
    side = PIECE_CELLS ** (1 / max(sum(length > 1 for length in shape), 1))
    return math.prod(max(length / side, 1) for length in chunk)


def _grouped(chunk: Sequence[int], shape: Sequence[int]) -> list[int]:
    """The shape of a box of whole chunks, large enough that the overhead of a read is small."""
    box = list(chunk)
    for axis in reversed(range(len(box))):
        box[axis] = min(box[axis] * max(PIECE_CELLS // math.prod(box), 1), shape[axis])
    return box


def _mapped(size_bytes: int) -> np.ndarray | None:
    """A memory-mapped temporary file, or `None` if there is no space.

    The space is allocated first, because a write to a mapping on a full disk kills the process.
    """
    with contextlib.suppress(OSError), tempfile.TemporaryFile() as file:
        if 2 * size_bytes <= shutil.disk_usage(tempfile.gettempdir()).free:
            os.posix_fallocate(file.fileno(), 0, size_bytes)
            return np.asarray(np.memmap(file, "u1", "r+"))
    return None
