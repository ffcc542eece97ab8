"""Memory for bulk data on its way, which is reused.

`malloc` returns large blocks to the system, and on a virtual machine a new page can cost more than
all that is done with its bytes.
"""

import math
import mmap
import weakref
from collections import deque
from collections.abc import Sequence

import numpy as np
from numpy.typing import DTypeLike

from stratus.bounded_map import bounded_map, cores

MIN_REUSED_BYTES = 256 << 10
#: How much new memory one thread touches at a time.
TOUCHED_BYTES = 16 << 20

#: The free blocks of each size. Only the arrays in use refer to a list, so it goes with the last.
_free: weakref.WeakValueDictionary[int, deque[mmap.mmap]] = weakref.WeakValueDictionary()


def empty(shape: Sequence[int], dtype: DTypeLike) -> np.ndarray:
    """As `np.empty`, for an array that is soon dropped."""
    count = math.prod(shape)
    if (size_bytes := count * np.dtype(dtype).itemsize) < MIN_REUSED_BYTES:
        return np.empty(shape, dtype)
    # The pages beyond the array are never touched.
    block_bytes = _block_bytes(size_bytes)
    free = _free.setdefault(block_bytes, deque())
    try:
        block = free.pop()
    except IndexError:
        block = mmap.mmap(-1, block_bytes, mmap.MAP_PRIVATE)
    # Every view of this array keeps it alive.
    array = np.frombuffer(block, dtype, count)
    weakref.finalize(array, free.append, block).atexit = False
    return array.reshape(shape)


def kept_ready(count: int, size_bytes: int) -> object:
    """Touches the memory of `count` arrays, and keeps it for `empty` while the result is kept."""
    arrays = [empty([size_bytes], "u1") for _ in range(count)]
    for array in arrays:
        array[:: mmap.PAGESIZE] = 0
    return _free.get(_block_bytes(size_bytes))


def touched(shape: Sequence[int], dtype: DTypeLike) -> np.ndarray:
    """As `np.empty`, for an array that many threads will fill by boxes.

    Boxes share pages. If several threads touch a new huge page at once, each clears one.
    """
    array = np.empty(shape, dtype)
    if (count := array.nbytes // TOUCHED_BYTES) > 1:
        pages = np.array_split(array.reshape(-1).view("u1")[:: mmap.PAGESIZE], count)
        list(bounded_map(lambda part: part.fill(0), pages, cores()))
    return array


def flat(array: np.ndarray) -> np.ndarray:
    """As `array.ravel()`, for a result that is soon dropped."""
    if not array.flags.c_contiguous:
        np.copyto(copy := empty(array.shape, array.dtype), array)
        array = copy
    return array.ravel()


def _block_bytes(size_bytes: int) -> int:
    return 1 << (size_bytes - 1).bit_length()
