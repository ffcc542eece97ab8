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

MIN_REUSED_BYTES = 256 << 10

#: The free blocks of each size. Only the arrays in use refer to a list, so it goes with the last.
_free: weakref.WeakValueDictionary[int, deque[mmap.mmap]] = weakref.WeakValueDictionary()


def empty(shape: Sequence[int], dtype: DTypeLike) -> np.ndarray:
    """As `np.empty`, for an array that is soon dropped."""
    count = math.prod(shape)
    if (size_bytes := count * np.dtype(dtype).itemsize) < MIN_REUSED_BYTES:
        return np.empty(shape, dtype)
    # The pages beyond the array are never touched.
    block_bytes = 1 << (size_bytes - 1).bit_length()
    free = _free.setdefault(block_bytes, deque())
    try:
        block = free.pop()
    except IndexError:
        block = mmap.mmap(-1, block_bytes, mmap.MAP_PRIVATE)
    # Every view of this array keeps it alive.
    array = np.frombuffer(block, dtype, count)
    weakref.finalize(array, free.append, block).atexit = False
    return array.reshape(shape)


def flat(array: np.ndarray) -> np.ndarray:
    """As `array.ravel()`, for a result that is soon dropped."""
    if not array.flags.c_contiguous:
        np.copyto(copy := empty(array.shape, array.dtype), array)
        array = copy
    return array.ravel()
