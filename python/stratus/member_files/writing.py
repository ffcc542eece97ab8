"""Writes an analysis into copies of member files.

NetCDF's library is not thread-safe, so the caller's thread reads and writes every variable. Other
threads copy the files, fetch the analysis and compute the new values.
"""

import contextlib
import shutil
import stat
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

from stratus.bounded_map import bounded_map
from stratus.decoding import is_in_memory
from stratus.member_files import updates
from stratus.member_files.member import Member, Variable, labelled
from stratus.model.surfaces import MARK
from stratus.netcdf import LOCK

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


def write(
    fields: Mapping[str, Any],
    sources: Sequence[Path],
    drafts: Sequence[Path],
    labels: list[str],
    periodic: Mapping[str, bool],
    fixed: Mapping[str, np.ndarray],
    open_member: Callable[[Path, str], Member],
) -> None:
    """Copies each source to its draft, and writes that member of `fields`, which are Variables.

    `periodic` says whether each horizontal dimension wraps round, in the order of the files' axes.
    `fixed` has the faces of each staggered variable that must not change.
    """
    sizes = [field.nbytes // len(drafts) for field in fields.values()]
    held = max(sum(sizes), MIN_HELD_BYTES) // max(sizes)
    step = min(max((held - COPIES) // FETCHES, 1), MAX_FETCHED_MEMBERS)
    numbers = range(len(drafts))
    parts = [(numbers[first : first + step], name) for first in numbers[::step] for name in fields]
    may_fetch_ahead = held >= FETCHES + COPIES and all(map(_avoids_netcdf, fields.values()))
    members: dict[int, Member] = {}

    def copy(source: Path, draft: Path, label: str) -> None:
        with labelled(label):
            shutil.copy(source, draft)
            draft.chmod(draft.stat().st_mode | stat.S_IWUSR)

    def fetch(part: tuple[range, str]) -> np.ndarray:
        group, name = part
        analyses = fields[name].isel(member=slice(group.start, group.stop)).compute()
        return analyses.transpose("member", ..., *periodic).values

    def read(number: int, name: str, analysis: np.ndarray) -> tuple[int, Variable, np.ndarray]:
        copies[number].result()
        with labelled(labels[number]), LOCK:
            if number not in members:
                members[number] = open_member(drafts[number], "r+")
            sizes = tuple((member := members[number]).sizes.values())
            if analysis.shape != (sizes[1:] if MARK in fields[name].attrs and sizes[2:] else sizes):
                raise ValueError(f"its grid is {member.sizes}, but the state's is {analysis.shape}")
            return number, member.variable(name), analysis

    def update(job: tuple[int, Variable, np.ndarray]) -> tuple[int, str, Any]:
        # It was fetched with other members, whose values lie between its own.
        number, old, analysis = *job[:2], np.ascontiguousarray(job[2])
        wraps, ground = list(periodic.values()), members[number].ground
        return number, old.name, updates.updated(old, analysis, fixed.get(old.name), wraps, ground)

    def finish(number: int) -> None:
        def open_old() -> Member:
            opened.enter_context((old := open_member(sources[number], "r")).file)
            return old

        with contextlib.ExitStack() as opened:
            members[number].finish(open_old, fields)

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
            with labelled(labels[number]), LOCK:
                if new:
                    members[number].store(*new)
                if name == list(fields)[-1]:
                    finish(number)
                    members.pop(number).file.close()
    finally:
        copier.shutdown(cancel_futures=True)
        for member in members.values():
            with contextlib.suppress(OSError, RuntimeError), LOCK:
                member.file.close()


def _avoids_netcdf(field: Any) -> bool:
    return not field.chunks and (FROM_CLUSTER in field.encoding or is_in_memory(field))
