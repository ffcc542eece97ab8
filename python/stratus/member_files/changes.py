"""What was written into a draft, so that all of it can be checked once it is closed.

NetCDF's library does not report every write that fails. One that fails while a classic file's
header grows leaves the data of every variable in the wrong place.
"""

import hashlib
import math
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np

from stratus.netcdf import open_under_lock

#: About how much of a variable is compared at once.
SLAB_VALUES = 4 << 20


class DamageError(OSError):
    """A draft does not hold what was written."""


class Changes:
    """The stored numbers of each variable that was written, as digests."""

    def __init__(self) -> None:
        #: What the draft gave before the first change, and what it must give after the last.
        self._before, self._after = dict[str, bytes](), dict[str, bytes]()
        self._attributes: dict[str, dict[str, Any]] = {}

    def note_read(self, name: str, numbers: np.ndarray) -> None:
        """A variable was read, and some of these numbers will be written back."""
        digest = _digest([numbers])
        if name not in self._after:
            self._before[name] = digest
        elif digest != self._after[name]:
            raise DamageError(f"its copy's {name} does not read back as it was written")

    def note_write(self, name: str, numbers: np.ndarray) -> None:
        self._after[name] = _digest([numbers])

    def note_attributes(self, name: str, attributes: dict[str, Any]) -> None:
        self._attributes[name] = attributes

    def check(self, draft: Path, source: Any) -> None:
        """Raises unless a closed draft is the open file `source` with just these changes."""
        try:
            file = open_under_lock(draft, "r")
        except ValueError as error:
            raise DamageError(f"its copy is damaged: {error}") from error
        with file:
            if (name := self._first_wrong(file, source)) is not None:
                raise DamageError(f"its copy's {name} does not read back as it was written")

    def _first_wrong(self, group: Any, source: Any) -> str | None:
        names = source.variables.keys() | self._after.keys()
        is_whole = group.variables.keys() == names and group.groups.keys() == source.groups.keys()
        if not (is_whole and _are_equal(vars(group), vars(source))):
            return "header"
        for name in group.variables:
            if not self._is_right(name, group.variables[name], source.variables.get(name)):
                return name
        inner = (Changes()._first_wrong(group[it], source[it]) for it in source.groups)
        return next(filter(None, inner), None)

    def _is_right(self, name: str, own: Any, old: Any) -> bool:
        attributes = ({} if old is None else vars(old)) | self._attributes.get(name, {})
        if not _are_equal(vars(own), attributes) or (old is not None and own.shape != old.shape):
            return False
        if name not in self._after:
            # All of it is read in any case, which fails if the index of its chunks is damaged.
            are_same = list(map(_are_same, _slabs(own), _slabs(old)))
            return all(are_same) or (_is_unfilled(old) and _storage(own) == _storage(old))
        if name in self._before and (old is None or _digest(_slabs(old)) != self._before[name]):
            return False
        return _digest(_slabs(own)) == self._after[name]


def _is_unfilled(variable: Any) -> bool:
    """Whether it is of NetCDF-4 and unfilled. Unwritten cells then read as stale memory."""
    if not variable.group().data_model.startswith("NETCDF4"):
        return False
    # Text and types of the user's own have no fill value to ask for.
    return isinstance(variable.datatype, np.dtype) and variable.get_fill_value() is None


def _storage(variable: Any) -> bytes:
    """A digest of the cells that have storage. NetCDF's library does not say which those are."""
    try:
        import h5py
    except ImportError as error:
        raise ValueError(f"{variable.name} cannot be checked without h5py. Install it") from error

    group, digest = variable.group(), hashlib.sha256()
    with Path(group.filepath()).open("rb") as opened, h5py.File(opened) as file:
        # A variable has this prefix if a dimension has its name, and it is not that coordinate.
        inner, name = file[group.path], variable.name
        stored = inner.get(f"_nc4_non_coord_{name}", inner[name]).id
        if not isinstance(variable.chunking(), list):
            return _digest(_slabs(variable)) if stored.get_storage_size() else b""
        corners: list[tuple[int, ...]] = []
        stored.chunk_iter(lambda chunk: corners.append(chunk.chunk_offset))
        for corner in sorted(corners):
            filters, content = stored.read_direct_chunk(corner)
            digest.update(repr((corner, filters)).encode() + content)
    return digest.digest()


def _slabs(variable: Any) -> Iterator[np.ndarray]:
    """A variable's stored numbers, in C order. No chunk of it is read twice."""
    variable.set_auto_maskandscale(False)
    variable.set_auto_chartostring(False)
    shape, chunks = variable.shape, variable.chunking()
    axis = next((n for n, length in enumerate(shape) if length > 1), None)
    if axis is None or not math.prod(shape):
        yield np.asarray(variable[...])
        return
    chunk = chunks[axis] if isinstance(chunks, list) else 1
    step = max(SLAB_VALUES // (chunk * math.prod(shape[axis + 1 :])), 1) * chunk
    for start in range(0, shape[axis], step):
        yield np.asarray(variable[(*[0] * axis, slice(start, start + step))])


def _digest(slabs: Any) -> bytes:
    digest = hashlib.sha256()
    for slab in slabs:
        digest.update(np.ascontiguousarray(slab, slab.dtype.newbyteorder("=")).data)
    return digest.digest()


def _are_same(one: Any, other: Any) -> bool:
    """Whether two values have the same bits, so that a NaN equals itself."""
    one, other = np.asarray(one), np.asarray(other)
    if one.shape != other.shape:
        return False
    if one.dtype.names:
        return all(_are_same(one[it], other[it]) for it in one.dtype.names)
    if one.dtype.hasobject:
        return all(map(_are_same, one.flat, other.flat))
    return one.tobytes() == other.tobytes()


def _are_equal(one: dict[str, Any], other: dict[str, Any]) -> bool:
    return one.keys() == other.keys() and all(_are_same(one[key], other[key]) for key in one)
