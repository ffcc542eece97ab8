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
    if not (is_zarr_array(values) or "compressors" in encoding):
        return
    is_time = values.dtype.kind in "Mm" and "units" in encoding
    if values.dtype.kind not in "iufb" and not is_time:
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
    if fill == 0 and coding.keys().isdisjoint(PACKING[:2]) and _had_chunks(array) is False:
        return
    if is_time:
        is_fill = np.asarray(values) == _as_time(fill, encoding)
        if fill == 0 and _lacks_only_the_start(array, is_fill, encoding):
            return
    else:
        is_fill = stored_numbers(values) == fill
    is_fill = np.asarray(is_fill & among)
    if array is None and len(chunks := encoding.get("chunks") or ()) == is_fill.ndim:
        for axis, side in enumerate(chunks):
            is_fill = np.logical_and.reduceat(is_fill, range(0, is_fill.shape[axis], side), axis)
    if is_fill.any():
        raise InvalidError(
            f"`{name}` holds {fill}, the fill value of its Zarr store, which lacks a chunk. So "
            "that store may be incomplete or damaged. If these values are real, open it with "
            "xarray, and call `.drop_encoding()` on each Dataset."
        )


def _had_chunks(array: Any) -> bool | None:
    """Whether an array was given any chunk, if its store shows that.

    On a file system, Zarr 3 makes a folder for the first chunk, and that outlasts a lost file.
    """
    from zarr.storage import LocalStore

    if array is None or not isinstance(array.store, LocalStore):
        return None
    has_folder = array.metadata.encode_chunk_key((0,) * array.ndim).startswith("c/")
    return (array.store.root / array.path / "c").exists() if has_folder else None


def _as_time(number: Any, encoding: dict[Any, Any]) -> Any:
    """The date or duration that xarray makes of a stored number."""
    import xarray as xr

    labels = {key: encoding[key] for key in ("units", "calendar", *PACKING[:2]) if key in encoding}
    coded = xr.Dataset({"time": ((), number, labels)})
    return xr.decode_cf(coded, decode_timedelta=True)["time"].values


def _lacks_only_the_start(array: Any, is_fill: np.ndarray, encoding: dict[Any, Any]) -> bool:
    """Whether the times are as xarray stores a single time, or whole chunks of the first one.

    It counts from the first time, in days if no other is finer, and Zarr omits a chunk of zeros.
    """
    is_alone = math.prod(encoding.get("chunks") or ()) == 1
    is_in_days = str(encoding["units"]).startswith("days")
    if array is None:
        return bool((is_in_days and is_fill.all()) or (is_alone and not is_fill.ravel()[1:].any()))
    if not (stored := array.nchunks_initialized):
        return is_in_days and not _had_chunks(array)
    if array.ndim != 1 or array.shards:
        return False
    side, numbers = array.chunks[0], array[:]
    lacking, rest = np.split(numbers, [side * (array.nchunks - stored)])
    if lacking.any() or ((steps := np.diff(rest)) < 0).any():
        return False
    # The first time goes on in the stored chunks, or each of those has one time, as if appended.
    is_appended = (rest == rest[::side].repeat(side)[: len(rest)]).all()
    usual = steps.max(initial=0) or (math.inf if is_alone else 1)
    return bool(rest[0] == 0 or (is_appended and 0 < rest[0] <= usual))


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
