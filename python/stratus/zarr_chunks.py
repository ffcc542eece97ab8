"""Tells whether a Zarr array lacks chunks. Zarr reads a chunk that it lacks as its fill value."""

import gc
import itertools
import math
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np

from stratus.decoding import FILLS, PACKING, coding_of, is_labelled
from stratus.errors import InvalidError

#: The packages whose objects lead from a lazy array to its store.
_WRAPPERS = ("xarray", "dask")
#: The offset that a shard's index has for a chunk that it lacks.
_ABSENT = 2**64 - 1


def is_zarr_array(values: Any) -> bool:
    return hasattr(type(values), "nchunks_initialized")


def arrays_behind(values: list[Any]) -> Iterator[Any]:
    """The Zarr arrays that these lazy arrays refer to."""
    seen, waiting = set[int](), [values]
    while waiting:
        if id(held := waiting.pop()) in seen:
            continue
        seen.add(id(held))
        package = type(held).__module__.partition(".")[0]
        if is_zarr_array(held):
            yield held
        elif type(held) in (dict, list, tuple) or package in _WRAPPERS:
            waiting += gc.get_referents(held)


def lacks_chunks(array: Any) -> bool:
    """Whether a chunk is absent: as a file, with its shard, or from its shard's index."""
    if array.shards is None:
        return array.nchunks_initialized < array.nchunks
    counts = (math.ceil(n / side) for n, side in zip(array.shape, array.shards, strict=True))
    return not all(_is_whole(array, shard) for shard in itertools.product(*map(range, counts)))


def _is_whole(array: Any, shard: tuple[int, ...]) -> bool:
    """False also if the shard has an unusual layout, which is not looked into."""
    from zarr.abc.store import RangeByteRequest, SuffixByteRequest
    from zarr.core.sync import sync

    layout = array.metadata.codecs[0].to_dict()["configuration"]
    index_codecs = [it["name"] for it in layout["index_codecs"]]
    is_nested = any(it["name"] == "sharding_indexed" for it in layout["codecs"])
    if is_nested or index_codecs not in (["bytes"], ["bytes", "crc32c"]):
        return False
    counts = np.floor_divide(array.shards, array.chunks)
    size = 16 * int(counts.prod()) + 4 * ("crc32c" in index_codecs)
    is_last = layout["index_location"] == "end"
    part = SuffixByteRequest(size) if is_last else RangeByteRequest(0, size)
    index = sync((array.store_path / array.metadata.encode_chunk_key(shard)).get(byte_range=part))
    if index is None or len(index) < size:
        return False
    offsets = np.frombuffer(index.to_bytes(), "u8", 2 * counts.prod())[::2].reshape(counts)
    # A shard may overhang the array.
    within = np.ceil((array.shape - np.multiply(shard, array.shards)) / array.chunks).astype(int)
    return bool((offsets[tuple(map(slice, within))] != _ABSENT).all())


def require_chunks(name: str, values: Any, source: Any = None, among: Any = True) -> None:
    """Raises if some of these values may stand for a chunk that their Zarr store has lost.

    Args:
        source: The path of the store, for values that are in memory.
        among: Which of the values count as measured.
    """
    encoding = values.encoding if is_labelled(values) else {}
    if not (is_zarr_array(values) or "compressors" in encoding) or values.dtype.kind not in "iufb":
        return
    array = next(arrays_behind([getattr(values, "variable", values)]), None)
    array = _opened(source, name) if array is None else array
    # Zarr 2 may have no fill value, and then gives 0.
    coding: dict[Any, Any] = encoding | coding_of(values)
    fill = coding.get("fill_value", coding.get("_FillValue")) if array is None else array.fill_value
    fill = fill or 0
    if fill != fill or any(np.array_equal(coding.get(key, ()), fill) for key in FILLS):
        return
    if array is not None and not lacks_chunks(array):
        return
    is_fill = np.asarray((stored_numbers(values) == fill) & among)
    if array is None and len(chunks := encoding.get("chunks") or ()) == is_fill.ndim:
        for axis, side in enumerate(chunks):
            is_fill = np.logical_and.reduceat(is_fill, range(0, is_fill.shape[axis], side), axis)
    if is_fill.any():
        raise InvalidError(
            f"`{name}` holds {fill}, the fill value of its Zarr store, which lacks a chunk. So "
            "that store may be incomplete or damaged. If these values are real, open it with "
            "xarray, and call `.drop_encoding()` on each Dataset."
        )


def stored_numbers(values: Any) -> np.ndarray:
    """An array's values as its store has them, also if xarray has unpacked them."""
    numbers, encoding = np.asarray(values), getattr(values, "encoding", {})
    if encoding.keys().isdisjoint(PACKING[:2]):
        return numbers
    return np.rint((numbers - encoding.get("add_offset", 0)) / encoding.get("scale_factor", 1))


def _opened(source: Any, name: str) -> Any:
    """The array of this name in a store on this machine, or `None`."""
    import zarr

    folder = Path(source, name) if isinstance(source, str | Path) else None
    if folder and any((folder / it).is_file() for it in ("zarr.json", ".zarray")):
        return zarr.open_array(folder, mode="r")
    return None
