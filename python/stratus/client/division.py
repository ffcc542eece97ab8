"""How a Parquet file is divided into batches. A file that was sent before is divided as it was.

The batches are of one size, so the first fixes all the others. Those of 0.2.0 were not: if a column
is categorical, Arrow also ends a batch with each row group.
"""

import itertools
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pyarrow as pa

from stratus.client.batches import MAX_BYTES, count_rows, open_parquet, reading
from stratus.client.history import Ack
from stratus.errors import ConflictError, InvalidError

#: 0.2.0 could send this many later batches while a file's first was still on its way.
_OLD_AHEAD = 40


@dataclass(frozen=True)
class Known:
    """A batch that the simulation has."""

    ack: Ack
    fingerprint: str


#: Looks a batch up by its id.
Find = Callable[[str], Known | None]


@dataclass(frozen=True)
class Division:
    """A file, with the first row of each of its batches. With none, the file is sent as it is."""

    path: Path
    first_id: str
    #: The first batch, if it was sent before.
    known: Known | None
    starts: Sequence[int]

    def batches(self) -> Iterator[tuple[int, Any]]:
        """Each batch with its first row's number. The file is read a batch at a time."""
        if not self.starts:
            yield 0, self.path
            return
        file = open_parquet(self.path)
        spans = list(itertools.pairwise([*self.starts, file.metadata.num_rows]))
        sizes = [stop - start for start, stop in spans]
        if sizes[-1] <= 0:
            raise InvalidError(f"{self.path} changed while it was read. Send it again.")
        with reading(self.path):
            read, held = file.iter_batches(max(sizes)), pa.table({})
            for start, size in zip(self.starts, sizes, strict=True):
                while held.num_rows < size:
                    kept = held.to_batches() if held.num_rows else []
                    held = pa.Table.from_batches([*kept, next(read)])
                yield start, held.slice(0, size)
                held = held.slice(size)


def division(path: Path, batch_rows: int, find: Find) -> Division:
    """How to divide a file, given the batches that the simulation has."""
    # 0.2.0 called the first of several batches `name#0`.
    old_id = f"{path.name}#0"
    if known := find(old_id):
        return Division(path, old_id, known, _old_starts(path, known, batch_rows, find))
    total, known = count_rows([path]), find(path.name)
    if known and (rows := known.ack.rows) and rows != batch_rows:
        batch_rows = rows if rows == total or find(f"{path.name}#{rows}") else batch_rows
    if total <= batch_rows and path.stat().st_size <= MAX_BYTES:
        return Division(path, path.name, known, ())
    if not known and _has_later_batch(path, batch_rows, find) and not find(path.name):
        return Division(path, old_id, None, _starts_by_arrow(path, batch_rows))
    return Division(path, path.name, known, range(0, total, batch_rows))


def _old_starts(path: Path, first: Known, batch_rows: int, find: Find) -> Sequence[int]:
    """Where 0.2.0 divided a file, of which it sent at least the first batch."""
    ends = [first.ack.rows]
    while (known := find(f"{path.name}#{ends[-1]}")) and known.ack.rows:
        ends.append(ends[-1] + known.ack.rows)
    if ends[-1] == count_rows([path]):
        return [0, *ends[:-1]] if first.ack.rows else ()
    for rows in batch_rows, max(first.ack.rows, 1):
        if (starts := _starts_by_arrow(path, rows))[1 : len(ends) + 1] == ends:
            return starts
    raise ConflictError(
        f"{path.name} has changed since its first {ends[-1]:,} rows were sent, or they were sent "
        "with another `batch_rows`. Give that, or send the other rows under a new id."
    )


def _has_later_batch(path: Path, batch_rows: int, find: Find) -> bool:
    """Whether the simulation has a later batch of a file that 0.2.0 would have divided unevenly."""
    file = open_parquet(path)
    if not any("dictionary<" in str(kind) for kind in file.schema_arrow.types):
        return False
    sizes = (file.metadata.row_group(n).num_rows for n in range(file.num_row_groups - 1))
    starts = {*itertools.accumulate(sizes), *range(batch_rows, file.metadata.num_rows, batch_rows)}
    return any(find(f"{path.name}#{start}") for start in sorted(starts)[:_OLD_AHEAD])


def _starts_by_arrow(path: Path, batch_rows: int) -> list[int]:
    with reading(path):
        sizes = [rows.num_rows for rows in open_parquet(path).iter_batches(batch_rows)]
    return list(itertools.accumulate(sizes, initial=0))[:-1]
