"""The process that writes an analysis into copies of member files, which are called drafts.

Its input is a `Job`, then each member's analysis of each field, and then `None`. Its answer is a
`Failure` or `None`. NetCDF's library is not thread-safe, so the main thread reads and writes every
variable. Other threads copy the files and compute the new values.
"""

import contextlib
import os
import pickle
import shutil
import stat
import sys
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple, NoReturn

import numpy as np

from stratus import durable
from stratus.bounded_map import bounded_map
from stratus.member_files import updates
from stratus.member_files.member import Member, Variable

MAX_THREADS = 4
#: How many copies of its variable each update holds.
COPIES = 8


class Job(NamedTuple):
    sources: Sequence[Path]
    drafts: Sequence[Path]
    #: Whether each field is a `Surface`, in the order in which a member's fields come.
    fields: Mapping[str, bool]
    periodic: Sequence[bool]
    fixed: Mapping[str, np.ndarray]
    open_member: Callable[[Path, str], Member]
    #: How many variables may be in memory.
    held: int


class Failure(NamedTuple):
    member: int | None
    message: str
    may_be_the_disk: bool


def main() -> None:
    # Whatever a library prints must not reach the answer.
    answers = os.dup(sys.stdout.fileno())
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())

    def end(failure: Failure | None) -> NoReturn:
        """Ends at once, so that no file that has failed is closed again."""
        with contextlib.suppress(BrokenPipeError):
            os.write(answers, pickle.dumps(failure))
        os._exit(0)

    def messages() -> Iterator[Any]:
        try:
            while message := pickle.load(sys.stdin.buffer):
                yield message
        except (EOFError, pickle.UnpicklingError):
            # The caller has been killed.
            os._exit(1)

    given = messages()
    _Drafts(next(given), end).write(given)
    end(None)


class _Drafts:
    def __init__(self, job: Job, end: Callable[[Failure], NoReturn]) -> None:
        self._job, self._end, self._open = job, end, dict[int, Member]()
        copier = ThreadPoolExecutor(MAX_THREADS)
        self._copies = [copier.submit(self._copy, number) for number in range(len(job.drafts))]

    def write(self, analyses: Iterator[tuple[int, str, np.ndarray]]) -> None:
        threads = min(max(self._job.held // COPIES, 1), MAX_THREADS)
        jobs = (self._read(*it) for it in analyses)
        for number, name, new in bounded_map(self._update, jobs, threads, ahead=1):
            with self._ending_on_error(number):
                if new:
                    self._open[number].store(*new)
                if name == list(self._job.fields)[-1]:
                    self._finish(number)

    def _copy(self, number: int) -> None:
        shutil.copy(self._job.sources[number], draft := self._job.drafts[number])
        draft.chmod(draft.stat().st_mode | stat.S_IWUSR)

    def _read(
        self, number: int, name: str, analysis: np.ndarray
    ) -> tuple[int, Variable, np.ndarray]:
        with self._ending_on_error(number):
            self._copies[number].result()
            if number not in self._open:
                self._open[number] = self._job.open_member(self._job.drafts[number], "r+")
            sizes = tuple((member := self._open[number]).sizes.values())
            if analysis.shape != (sizes[1:] if self._job.fields[name] and sizes[2:] else sizes):
                raise ValueError(f"its grid is {member.sizes}, but the state's is {analysis.shape}")
            return number, member.variable(name), analysis

    def _update(self, read: tuple[int, Variable, np.ndarray]) -> tuple[int, str, Any]:
        (number, old, analysis), job = read, self._job
        fixed, ground = job.fixed.get(old.name), self._open[number].ground
        with self._ending_on_error(number):
            return number, old.name, updates.updated(old, analysis, fixed, job.periodic, ground)

    def _finish(self, number: int) -> None:
        member, draft = self._open[number], self._job.drafts[number]
        old = self._job.open_member(self._job.sources[number], "r")
        member.finish(old, self._job.fields)
        member.file.close()
        durable.flush(draft)
        member.changes.check(draft, old.file)
        old.file.close()
        del self._open[number]

    @contextlib.contextmanager
    def _ending_on_error(self, number: int) -> Iterator[None]:
        try:
            yield
        except ValueError as error:
            self._end(Failure(number, str(error), False))
        except (AttributeError, OSError, RuntimeError) as error:
            self._end(Failure(number, str(error), True))
