"""Writes an analysis into copies of member files.

NetCDF's library is not thread-safe, so the caller's thread reads and writes every variable. Other
threads copy the files, fetch the analysis and compute the new values.
"""

import contextlib
import hashlib
import shutil
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from stratus.bounded_map import bounded_map, cores
from stratus.decoding import is_in_memory
from stratus.member_files import wrf

#: The attribute of a staggered variable that shows which analysis it has had added.
APPLIED = "stratus_analysis"
#: A lazy field that has this in its encoding is fetched from a cluster, and not through NetCDF.
FROM_CLUSTER = "stratus_fetched"
MAX_THREADS = 6
#: Threads may hold this much together, or one member if that is more.
MIN_HELD_BYTES = 32 << 20
#: How many arrays of a variable's size a thread holds, with those that wait for it.
COPIES = 6


class _Variable(NamedTuple):
    """A variable of an open file, as it was read."""

    number: int
    name: str
    stored: np.ndarray
    staggered: list[int]
    applied: str | None


def write(
    fields: Mapping[str, Any], sources: Sequence[Path], drafts: Sequence[Path], labels: list[str]
) -> None:
    """Copies each source to its draft, and writes that member of `fields`, which are Variables."""
    members: dict[int, wrf.Member] = {}

    def copy(source: Path, draft: Path, label: str) -> None:
        with wrf.labelled(label):
            shutil.copy(source, draft)

    def read(copies: Iterator[None]) -> Iterator[_Variable]:
        for number, _ in enumerate(copies):
            with wrf.labelled(labels[number]):
                member = members[number] = wrf.Member.open(drafts[number], "r+")
                for name in fields:
                    applied = getattr(member.file.variables.get(name), APPLIED, None)
                    yield _Variable(number, name, *member.stored(name), applied)

    def update(old: _Variable) -> tuple[int, str, _Variable | None]:
        analysis = fields[old.name].isel(member=old.number).compute().transpose(..., "y", "x").data
        with wrf.labelled(labels[old.number]):
            if analysis.shape != tuple((sizes := members[old.number].sizes).values()):
                raise ValueError(f"its grid is {sizes}, but the state's is {analysis.shape}")
        return old.number, old.name, _updated(old, analysis)

    copier = ThreadPoolExecutor(min(cores(), MAX_THREADS))
    try:
        variables = read(copier.map(copy, sources, drafts, labels))
        for number, name, new in bounded_map(update, variables, _threads(fields), ahead=1):
            with wrf.labelled(labels[number]):
                if new:
                    _store(members[number].file[name], new)
                if name == list(fields)[-1]:
                    members.pop(number).file.close()
    finally:
        copier.shutdown(cancel_futures=True)
        for member in members.values():
            with contextlib.suppress(OSError, RuntimeError):
                member.file.close()


def _threads(fields: Mapping[str, Any]) -> int:
    for field in fields.values():
        if field.chunks or not (FROM_CLUSTER in field.encoding or is_in_memory(field)):
            return 1
    sizes = [field.nbytes // field.sizes["member"] for field in fields.values()]
    return max(1, min(max(sum(sizes), MIN_HELD_BYTES) // (COPIES * max(sizes)), MAX_THREADS))


def _updated(old: _Variable, analysis: np.ndarray) -> _Variable | None:
    """The variable with the analysis, or `None` if that changes no value."""
    stored, applied = old.stored, None
    # A field of the surface is analysed with the lowest level.
    new = np.ascontiguousarray(analysis[0] if stored.ndim < analysis.ndim else analysis)
    if old.staggered:
        of_analysis = hashlib.sha256(new.data)

        def mark(values: np.ndarray) -> str:
            (digest := of_analysis.copy()).update(np.ascontiguousarray(values).data)
            return digest.hexdigest()[:16]

        new = new - wrf.midpoints(stored, old.staggered).astype(new.dtype, copy=False)
        if not np.isfinite(new).all():
            np.nan_to_num(new, copy=False)
        if not new.any() or (old.applied and old.applied == mark(stored)):
            return None
        new = np.pad(new, [(int(axis in old.staggered),) * 2 for axis in range(new.ndim)], "edge")
        new = wrf.midpoints(new, old.staggered)
        new = (stored + new).astype(stored.dtype, copy=False)
        applied = mark(new)
    is_changed = np.isfinite(new) & (new != stored.astype(new.dtype, copy=False))
    if not is_changed.any():
        return None
    return old._replace(stored=np.where(is_changed, new, stored), applied=applied)


def _store(variable: Any, new: _Variable) -> None:
    if new.applied:
        variable.setncattr(APPLIED, new.applied)
    values = new.stored.reshape(variable.shape)
    is_missing = np.isnan(values)
    variable[...] = np.ma.where(is_missing, variable[...], values) if is_missing.any() else values
