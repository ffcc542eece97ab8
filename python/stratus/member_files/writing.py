"""Writes an analysis into copies of member files.

NetCDF's library is not thread-safe, so the caller's thread reads and writes every variable. Other
threads copy the files, fetch the analysis and compute the new values.
"""

import contextlib
import hashlib
import shutil
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from stratus.bounded_map import bounded_map
from stratus.decoding import is_in_memory
from stratus.member_files import wrf

#: The attribute of a staggered variable that shows which analysis it has had added.
APPLIED = "stratus_analysis"
#: A lazy field that has this in its encoding is fetched from a cluster, and not through NetCDF.
FROM_CLUSTER = "stratus_fetched"
MAX_THREADS = 4
#: The analysis that has been fetched may take this much memory, or one member's if that is more.
#: So may the variables that are being updated.
MIN_HELD_BYTES = 32 << 20
#: How many fetches are held at once, and how many copies of its variable each update holds.
FETCHES, COPIES = 4, 8
#: A node stores a cell's members together, so it cuts this many for about the cost of one.
MAX_FETCHED_MEMBERS = 16


class _Variable(NamedTuple):
    """A variable of an open file."""

    number: int
    name: str
    stored: np.ndarray
    staggered: list[int]
    applied: str | None


def write(
    fields: Mapping[str, Any], sources: Sequence[Path], drafts: Sequence[Path], labels: list[str]
) -> None:
    """Copies each source to its draft, and writes that member of `fields`, which are Variables."""
    sizes = [field.nbytes // len(drafts) for field in fields.values()]
    held = max(sum(sizes), MIN_HELD_BYTES) // max(sizes)
    step = min(max((held - COPIES) // FETCHES, 1), MAX_FETCHED_MEMBERS)
    numbers = range(len(drafts))
    parts = [(numbers[first : first + step], name) for first in numbers[::step] for name in fields]
    may_fetch_ahead = held >= FETCHES + COPIES and all(map(_avoids_netcdf, fields.values()))
    members: dict[int, wrf.Member] = {}

    def copy(source: Path, draft: Path, label: str) -> None:
        with wrf.labelled(label):
            shutil.copy(source, draft)

    def fetch(part: tuple[range, str]) -> np.ndarray:
        group, name = part
        analyses = fields[name].isel(member=slice(group.start, group.stop)).compute()
        return analyses.transpose("member", ..., "y", "x").values

    def read(number: int, name: str, analysis: np.ndarray) -> tuple[_Variable, np.ndarray]:
        copies[number].result()
        with wrf.labelled(labels[number]):
            if number not in members:
                members[number] = wrf.Member.open(drafts[number], "r+")
            if analysis.shape != tuple((member := members[number]).sizes.values()):
                raise ValueError(f"its grid is {member.sizes}, but the state's is {analysis.shape}")
            applied = getattr(member.file.variables.get(name), APPLIED, None)
            return _Variable(number, name, *member.stored(name), applied), analysis

    def update(job: tuple[_Variable, np.ndarray]) -> tuple[int, str, _Variable | None]:
        return job[0].number, job[0].name, _updated(*job)

    fetched = bounded_map(fetch, parts, 2 if may_fetch_ahead else 1, ahead=1)
    jobs = (
        read(number, name, analysis)
        for group, name in parts
        for number, analysis in zip(group, next(fetched), strict=True)
    )
    copier = ThreadPoolExecutor(MAX_THREADS)
    try:
        copies = [copier.submit(copy, *it) for it in zip(sources, drafts, labels, strict=True)]
        threads = min(max(held // COPIES, 1), MAX_THREADS)
        for number, name, new in bounded_map(update, jobs, threads, ahead=1):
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


def _avoids_netcdf(field: Any) -> bool:
    return not field.chunks and (FROM_CLUSTER in field.encoding or is_in_memory(field))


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
    kept = new if is_changed.all() else np.where(is_changed, new, stored)
    return old._replace(stored=kept, applied=applied)


def _store(variable: Any, new: _Variable) -> None:
    if new.applied:
        variable.setncattr(APPLIED, new.applied)
    values = new.stored.reshape(variable.shape)
    is_missing = np.isnan(values)
    variable[...] = np.ma.where(is_missing, variable[...], values) if is_missing.any() else values
