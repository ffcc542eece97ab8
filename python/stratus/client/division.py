"""How a Parquet file is divided into batches. A file that was sent before is divided as it was.

The batches are of one size, so the first fixes all the others. Those of 0.2.0 were not, and any of
them may be missing. Such a file keeps the batches that it has, and its gaps are filled.
"""

import itertools
import re
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pyarrow as pa

from stratus.client.batches import MAX_BYTES, count_rows, open_parquet, reading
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
        self._next_sequence = 0

    def update(self, batches_from: Callable[[int], Iterable[Ack]]) -> None:
        """Reads the batches that were added since the last call."""
        for ack in batches_from(self._next_sequence):
            if ack.rows and (match := _PART_ID.fullmatch(ack.id)):
                self._rows.setdefault(match[1], {})[int(match[2])] = ack.rows
            self._next_sequence = ack.sequence + 1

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
    #: The starts of the batches that fill gaps. The first batch does not fix their sizes.
    gaps: Collection[int] = ()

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


def division(path: Path, batch_rows: int, find: Find, parts: Parts) -> Division:
    """How to divide a file, given the batches that the simulation has."""
    # The parts are taken first, so that another client's are not seen without their first batch.
    stored = parts.of(path.name)
    total, known = count_rows([path]), find(path.name)
    if stored and (0 in stored or not known):
        # 0.2.0 called the first of several batches `name#0`, and did not wait for it.
        first_id, starts = f"{path.name}#0", _around(path, stored, total, batch_rows)
        return Division(path, first_id, find(first_id), starts, {*starts} - stored.keys())
    if known and (rows := known.ack.rows) and (rows == total or stored):
        batch_rows = rows
    if total <= batch_rows and path.stat().st_size <= MAX_BYTES:
        return Division(path, path.name, known, ())
    return Division(path, path.name, known, range(0, total, batch_rows))


def _around(path: Path, stored: Mapping[int, int], total: int, batch_rows: int) -> list[int]:
    """The starts of the stored batches, and of new ones in the gaps between them."""
    starts: list[int] = []
    position = covered = 0
    for start, rows in sorted([*stored.items(), (total, 0)]):
        if start + rows > total or position < min(start, covered):
            raise ConflictError(
                f"{path.name} has fewer rows than were sent, or was already sent in two ways. "
                "Send the rows that are missing under a new id."
            )
        if start >= position:
            starts += [*range(position, start, batch_rows), start]
            position = start + rows
        covered = max(covered, start + rows)
    return starts[:-1]
