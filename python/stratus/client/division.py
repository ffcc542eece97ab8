"""How a file is divided into batches. A file that was sent before is divided as it was.

The first batch fixes the size of the file's spans. A later span is one batch, unless a node was too
small for that: it is then cut into batches of the one size that any node takes. A span's first
batch has the same id either way, and the others wait for it. So no span is sent in both ways.

The batches of 0.2.0 were uneven, and any of them may be missing. Such a file keeps the batches that
it has, and its gaps are filled. It may also have a stored batch with its name and no rows.
"""

import itertools
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import pyarrow as pa

from stratus.client.batches import ANY_NODE_BYTES, MAX_BYTES
from stratus.client.stored_batches import PART_ID, Find, Known, StoredBatches
from stratus.client.table_files import InputFile, Rows, reading
from stratus.errors import ConflictError, InvalidError


@dataclass(frozen=True)
class Division:
    """A file, with the first row of each of its batches. With none, the file is sent as it is."""

    rows: Rows
    #: What the ids of its batches begin with.
    name: str
    first_id: str
    #: The first batch, if it was sent before.
    known: Known | None
    starts: Sequence[int]
    #: Whether the simulation has some of its later batches, and lacks others.
    is_half_sent: bool = False
    #: The starts of the new batches whose sizes the first batch does not fix.
    gaps: Collection[int] = ()

    @property
    def other_size(self) -> int | None:
        """The rows of the stored first batch, if they are fewer than this division gives it."""
        own = [*self.starts[1:2], self.rows.count][0]
        return rows if self.known and 0 < (rows := self.known.ack.sent_rows) < own else None

    def batches(self) -> Iterator[tuple[int, Any]]:
        """Each batch with its first row's number. The file is read a batch at a time."""
        if not self.starts:
            yield 0, self.rows.table() if self.rows.is_parsed else self.rows.file
            return
        spans = list(itertools.pairwise([*self.starts, self.rows.count]))
        sizes = [stop - start for start, stop in spans]
        with reading(self.rows.file.path):
            read, held = self.rows.parts(max(sizes)), pa.table({})
            for start, size in zip(self.starts, sizes, strict=True):
                while held.num_rows < size:
                    kept = held.to_batches() if held.num_rows else []
                    held = pa.Table.from_batches([*kept, next(read)])
                self.rows.check_not_written_over()
                yield start, held.slice(0, size)
                held = held.slice(size)


class Sizes(NamedTuple):
    """The numbers of rows that a file's batches may have."""

    asked: int
    #: What any node takes. It depends only on the model, so all clients agree on it.
    small: int
    #: Whether a node has refused a larger batch, or all clusters must divide files alike.
    must_be_small: bool = False

    @property
    def new(self) -> int:
        """The size of batches that nothing else fixes."""
        return min(self.asked, self.small) if self.must_be_small else self.asked


def division(
    source: Rows, name: str, is_same: bool, sizes: Sizes, find: Find, stored: Mapping[int, int]
) -> Division:
    """How to divide a file, given the sizes of its `stored` parts.

    Those are read before this looks for the first batch, so that none is seen without it.
    `is_same` says that the first batch is known to be from the same bytes.
    """
    total, known = source.count, find(name)
    if stored and (0 in stored or not known or not known.ack.sent_rows):
        # 0.2.0 called the first of several batches `name#0`, and did not wait for it.
        first_id, around = f"{name}#0", _around(name, stored, total, sizes.new)
        gaps = {*around} - stored.keys()
        return Division(source, name, first_id, find(first_id), around, bool(gaps), gaps)
    span_rows = sizes.new
    # A lone batch of another size may be the whole of a file that has grown since.
    if (
        known
        and (rows := known.ack.sent_rows)
        and (stored or is_same or rows in (total, sizes.asked, sizes.small))
    ):
        span_rows = rows
    max_bytes = ANY_NODE_BYTES if sizes.must_be_small else MAX_BYTES
    is_small = total <= span_rows and source.file.path.stat().st_size <= max_bytes
    starts, gaps = ([], set()) if is_small else _spans(total, span_rows, stored, sizes)
    is_half_sent = bool(stored and {*starts[1:]} - stored.keys())
    has_lost_its_end = bool(known) and total in stored
    if has_lost_its_end or (is_half_sent and stored.keys() - {*starts}):
        raise _sent_otherwise(name)
    return Division(source, name, name, known, starts, is_half_sent, gaps)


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


def left_out(ids: Sequence[str], find: Find, batches: StoredBatches, small_rows: int) -> list[str]:
    """The batches that a fork is to leave out. `name#0` is a divided file's first batch.

    Raises if the name of such a file comes alone, which may mean one batch or the whole file.
    """
    matches = {id: match for id in ids if (match := PART_ID.fullmatch(id))}
    for id in set(ids) - {match[1] for match in matches.values()}:
        first = find(id) if (stored := batches.parts(id)) else None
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
    is_file = InputFile.of(name).is_table or (rows > 1 and len(later) == len(stored))
    return later if is_file and 0 not in stored else []


def _around(name: str, stored: Mapping[int, int], total: int, batch_rows: int) -> list[int]:
    """The starts of the stored batches, and of new ones in the gaps between them."""
    starts: list[int] = []
    position = covered = 0
    for start, rows in sorted([*stored.items(), (total, 0)]):
        if start + rows > total or position < min(start, covered):
            raise _sent_otherwise(name)
        if start >= position:
            starts += [*range(position, start, batch_rows), start]
            position = start + rows
        covered = max(covered, start + rows)
    return starts[:-1]


def _sent_otherwise(name: str) -> ConflictError:
    return ConflictError(
        f"{name} has fewer rows than were sent, or was already sent in two ways. "
        "Send the rows that are missing under a new id."
    )
