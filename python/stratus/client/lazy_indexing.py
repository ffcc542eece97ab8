"""Reads the part of a lazy array that xarray asks for."""

from collections.abc import Callable
from typing import Any

import numpy as np
from xarray.core import indexing


def read_at(
    key: Any,
    shape: tuple[int, ...],
    support: indexing.IndexingSupport,
    read: Callable[[tuple[Any, ...]], np.ndarray],
) -> np.ndarray:
    """Has `read` fetch the values at `key`, which it gets within the bounds of each axis."""
    for at, length in zip(key.tuple, shape, strict=True):
        if isinstance(at, slice):
            continue
        # xarray has added the length to a negative index, and has not checked the result.
        if (outside := np.extract((at < 0) | (at >= length), at)).size:
            given = outside[0] - length if outside[0] < 0 else outside[0]
            raise IndexError(f"index {given} is out of bounds for an axis of size {length}")
    return indexing.explicit_indexing_adapter(key, shape, support, read)
