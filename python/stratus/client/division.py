"""How a Parquet file is divided into batches. A file that was sent before is divided as it was.

The first batch fixes the size of the file's spans. A later span is one batch, unless a node was too
small for that: it is then cut into batches of the one size that any node takes. A span's first
batch has the same id either way, and the others wait for it. So no span is sent in both ways.

The batches of 0.2.0 were uneven, and any of them may be missing. Such a file keeps the batches that
it has, and its gaps are filled. It may also have a stored batch with its name and no rows.
"""

import contextlib
import itertools
import re
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

import pyarrow as pa

from stratus.client.batches import (
    ANY_NODE_BYTES,
    MAX_BYTES,
    SUFFIXES,
    count_rows,
    open_parquet,
    reading,
)
from stratus.client.history import Ack
from stratus.errors import ConflictError, InvalidError

_PART_ID = re.compile(r"(.+)#(0|[1-9][0-9]*)")


@dataclass(frozen=True)
class Known:
    """A batch that the simulation has."""

    ack: Ack
    fingerprint: str


#: Looks a batch up by its id.
Find = Callable[[str], Known | None]


class Parts:
    """A simulation's batches whose ids are `name#first_row`. Threads may share it."""

    def __init__(self) -> None:
        self._rows: dict[str, dict[int, int]] = {}
        #: All the batches with lower sequences have been read.
        self.next_sequence = 0

    def update(self, batches_from: Callable[[int], Iterable[Ack]]) -> None:
        """Reads the batches that were added since the last call."""
        for ack in batches_from(self.next_sequence):
            if ack.sent_rows and (match := _PART_ID.fullmatch(ack.id)):
                self._rows.setdefault(match[1], {})[int(match[2])] = ack.sent_rows
            self.next_sequence = ack.sequence + 1

    def of(self, name: str) -> dict[int, int]:
        """The sizes of a file's parts, by their first rows."""
        return self._rows.get(name, {}).copy()


@dataclass(frozen=True)
class Division:
    """A file, with the first row of each of its batches. With none, the file is sent as it is."""

    path: Path
    first_id: str
    #: The first batch, if it was sent before.
    known: Known | None
    starts: Sequence[int]
    #: The file as it was when its rows were counted.
    version: "Version | None"
    #: Whether the simulation has some of its later batches, and lacks others.
    is_half_sent: bool = False
    #: The starts of the new batches whose sizes the first batch does not fix.
    gaps: Collection[int] = ()

    def batches(self) -> Iterator[tuple[int, Any]]:
        """Each batch with its first row's number. The file is read a batch at a time."""
        if not self.starts:
            yield 0, self.path
            return
        file = open_parquet(self.path)
        if _version(self.path) != self.version:
            raise self._changed()
        spans = list(itertools.pairwise([*self.starts, file.metadata.num_rows]))
        sizes = [stop - start for start, stop in spans]
        with reading(self.path):
            read, held = file.iter_batches(max(sizes)), pa.table({})
            for start, size in zip(self.starts, sizes, strict=True):
                while held.num_rows < size:
                    kept = held.to_batches() if held.num_rows else []
                    held = pa.Table.from_batches([*kept, next(read)])
                if self._is_written_over():
                    raise self._changed()
                yield start, held.slice(0, size)
                held = held.slice(size)

    def _is_written_over(self) -> bool:
        """An open file stays the same if it is only removed, or another is moved to its path."""
        now, then = _version(self.path), self.version
        return bool(now and then and now.inode == then.inode and now != then)

    def _changed(self) -> InvalidError:
        return InvalidError(f"{self.path} changed while it was read. Send it again.")


class Version(NamedTuple):
    """What changes when a file is written or replaced."""

    inode: int
    size_bytes: int
    written_ns: int


def _version(path: Path) -> Version | None:
    with contextlib.suppress(OSError):
        found = path.stat()
        return Version(found.st_ino, found.st_size, found.st_mtime_ns)
    return None


class Sizes(NamedTuple):
    """The numbers of rows that a file's batches may have."""

    asked: int
    #: What any node takes. It depends only on the model, so all clients agree on it.
    small: int
    #: Whether a node has refused a larger batch.
    must_be_small: bool = False

    @property
    def new(self) -> int:
        """The size of batches that nothing else fixes."""
        return min(self.asked, self.small) if self.must_be_small else self.asked


def division(path: Path, sizes: Sizes, find: Find, parts: Parts) -> Division:
    """How to divide a file, given the batches that the simulation has."""
    # The parts are taken first, so that another client's are not seen without their first batch.
    stored = parts.of(path.name)
    version, total, known = _version(path), count_rows([path]), find(path.name)
    if stored and (0 in stored or not known or not known.ack.sent_rows):
        # 0.2.0 called the first of several batches `name#0`, and did not wait for it.
        first_id, around = f"{path.name}#0", _around(path, stored, total, sizes.new)
        gaps = {*around} - stored.keys()
        return Division(path, first_id, find(first_id), around, version, bool(gaps), gaps)
    span_rows = sizes.new
    # A lone batch of another size may be the whole of a file that has grown since.
    if (
        known
        and (rows := known.ack.sent_rows)
        and (stored or rows in (total, sizes.asked, sizes.small))
    ):
        span_rows = rows
    max_bytes = ANY_NODE_BYTES if sizes.must_be_small else MAX_BYTES
    is_small = total <= span_rows and path.stat().st_size <= max_bytes
    starts, gaps = ([], set()) if is_small else _spans(total, span_rows, stored, sizes)
    is_half_sent = bool(stored and {*starts[1:]} - stored.keys())
    if is_half_sent and stored.keys() - {*starts}:
        raise _sent_otherwise(path)
    return Division(path, path.name, known, starts, version, is_half_sent, gaps)


def _spans(
    total: int, span_rows: int, stored: Mapping[int, int], sizes: Sizes
) -> tuple[list[int], set[int]]:
    """The starts of a file's batches, and those of the spans that are to be cut anew."""
    starts, gaps = [0] if total else [], set()
    for start in range(span_rows, total, span_rows):
        cuts = range(start, min(start + span_rows, total), sizes.small)
        if start in stored:
            is_cut = stored[start] == sizes.small
        else:
            # A fork may have left out a span's first batch.
            is_cut = len(cuts) > 1 and (sizes.must_be_small or not stored.keys().isdisjoint(cuts))
            gaps.update([start] if is_cut else [])
        starts += cuts if is_cut else [start]
    return starts, gaps


def left_out(ids: Sequence[str], find: Find, parts: Parts, small_rows: int) -> list[str]:
    """The batches that a fork is to leave out. `name#0` is a divided file's first batch.

    Raises if the name of such a file comes alone, which may mean one batch or the whole file.
    """
    matches = {id: match for id in ids if (match := _PART_ID.fullmatch(id))}
    for id in set(ids) - {match[1] for match in matches.values()}:
        first = find(id) if (stored := parts.of(id)) else None
        rows = first.ack.sent_rows if first else 0
        starts = _later_starts(id, rows, stored, small_rows) if first or 0 in stored else []
        if later := [f"{id}#{start}" for start in starts]:
            raise InvalidError(
                f"{id} was sent in several batches. To leave out all of it, also list "
                f"{later}. To leave out its first batch alone, give '{id}#0'."
            )
    firsts = {id: match[1] for id, match in matches.items() if match[2] == "0" and not find(id)}
    return [firsts[id] if id in firsts and find(firsts[id]) else id for id in ids]


def _later_starts(name: str, rows: int, stored: Mapping[int, int], small_rows: int) -> list[int]:
    """The starts of the other parts, if the batch `name` with so many rows begins a file."""
    if not rows:
        return sorted(stored)
    later = [start for start in sorted(stored) if start % rows % small_rows == 0]
    # Users number their own batches in this way too.
    is_file = name.endswith(SUFFIXES) or (rows > 1 and len(later) == len(stored))
    return later if is_file and 0 not in stored else []


def _around(path: Path, stored: Mapping[int, int], total: int, batch_rows: int) -> list[int]:
    """The starts of the stored batches, and of new ones in the gaps between them."""
    starts: list[int] = []
    position = covered = 0
    for start, rows in sorted([*stored.items(), (total, 0)]):
        if start + rows > total or position < min(start, covered):
            raise _sent_otherwise(path)
        if start >= position:
            starts += [*range(position, start, batch_rows), start]
            position = start + rows
        covered = max(covered, start + rows)
    return starts[:-1]


def _sent_otherwise(path: Path) -> ConflictError:
    return ConflictError(
        f"{path.name} has fewer rows than were sent, or was already sent in two ways. "
        "Send the rows that are missing under a new id."
    )
