"""Fetches an analysis, and gives it to a process that writes it into copies of member files.

After a failed write, NetCDF's library may keep the file open, or crash when it is closed again. So
only a process of its own opens a draft, and that process ends after its first error.
"""

import contextlib
import pickle
import shutil
import subprocess
import sys
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np

from stratus.bounded_map import bounded_map
from stratus.decoding import is_in_memory
from stratus.errors import InvalidError
from stratus.member_files.drafting import COPIES, Failure, Job
from stratus.member_files.member import Member
from stratus.model.surfaces import MARK

#: A lazy field that has this in its encoding is fetched from a cluster, and not through NetCDF.
FROM_CLUSTER = "stratus_fetched"
#: The analysis that has been fetched may take this much memory, or one member's if that is more.
#: So may the variables that are being updated.
MIN_HELD_BYTES = 32 << 20
#: How many fetches are held at once.
FETCHES = 4
#: A node stores a cell's members together, so it cuts this many for about the cost of one.
MAX_FETCHED_MEMBERS = 16
#: Unlike `multiprocessing`, this does not run the caller's script again.
_PROGRAM = """
import signal, sys
signal.signal(signal.SIGINT, signal.SIG_IGN)
sys.path[:] = sys.argv[1:]
from stratus.member_files.drafting import main
main()
"""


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

    If it returns, each draft has been closed, flushed and read back. `periodic` says whether each
    horizontal dimension wraps round, in the order of the files' axes. `fixed` has the faces of each
    staggered variable that must not change.
    """
    sizes = [field.nbytes // len(drafts) for field in fields.values()]
    held = max(sum(sizes), MIN_HELD_BYTES) // max(sizes)
    step = min(max((held - COPIES) // FETCHES, 1), MAX_FETCHED_MEMBERS)
    numbers = range(len(drafts))
    parts = [(numbers[first : first + step], name) for first in numbers[::step] for name in fields]
    may_fetch_ahead = held >= FETCHES + COPIES and all(map(_avoids_netcdf, fields.values()))

    def fetch(part: tuple[range, str]) -> np.ndarray:
        group, name = part
        analyses = fields[name].isel(member=slice(group.start, group.stop)).compute()
        return analyses.transpose("member", ..., *periodic).values

    surfaces = {name: MARK in field.attrs for name, field in fields.items()}
    job = Job(sources, drafts, surfaces, list(periodic.values()), fixed, open_member, held)
    with contextlib.closing(
        bounded_map(fetch, parts, 2 if may_fetch_ahead else 1, ahead=1)  # type: ignore[type-var]
    ) as fetched:
        analyses = (
            # It was fetched with other members, whose values lie between its own.
            (number, name, np.ascontiguousarray(analysis))
            for group, name in parts
            for number, analysis in zip(group, next(fetched), strict=True)
        )
        failure = _in_a_process(job, analyses)
    if failure:
        raise InvalidError(_explained(failure, drafts, labels))


def _in_a_process(job: Job, analyses: Iterable[Any]) -> Failure | None:
    command = [sys.executable, "-c", _PROGRAM, *map(str, sys.path)]
    process: Any = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    try:
        for messages in [job], analyses, [None]:
            if not all(_sent(message, process.stdin) for message in messages):
                break
        if answer := process.stdout.read():
            return pickle.loads(answer)
        return Failure(None, f"the process that wrote it ended with status {process.wait()}", True)
    finally:
        # A draft's space is free only once no process has it open.
        process.kill()
        process.wait()
        process.stdout.close()
        with contextlib.suppress(BrokenPipeError):
            process.stdin.close()


def _sent(message: Any, pipe: Any) -> bool:
    """Whether the process took a message. If it did not, its answer says why."""
    try:
        pickle.dump(message, pipe, pickle.HIGHEST_PROTOCOL)
        pipe.flush()
    except BrokenPipeError:
        return False
    return True


def _explained(failure: Failure, drafts: Sequence[Path], labels: list[str]) -> str:
    folder = drafts[failure.member or 0].parent
    label = f"A member in {folder}" if failure.member is None else labels[failure.member]
    message = f"{label}: {failure.message.rstrip('.')}."
    if not failure.may_be_the_disk:
        return message
    message += " No file has changed."
    with contextlib.suppress(OSError):
        message += (
            f" Its disk had {shutil.disk_usage(folder).free:,} bytes free. If that disk or your "
            "quota was full, make room for a second copy of all the members, and write again."
        )
    return message


def _avoids_netcdf(field: Any) -> bool:
    return not field.chunks and (FROM_CLUSTER in field.encoding or is_in_memory(field))
