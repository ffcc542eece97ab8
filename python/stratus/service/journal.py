"""The service's durable record of its cycles and their batches, in SQLite."""

import re
import sqlite3
import threading
import time
from dataclasses import astuple, dataclass
from pathlib import Path
from typing import Any

from stratus.client.history import Ack

_TABLES = """
create table if not exists simulation (name text not null, id integer not null);
create table if not exists cycles (
    first integer not null,
    until integer primary key,
    date_s integer not null,
    is_closed integer not null,
    -- The digest and inputs of the analysis that others were last told of.
    digest text,
    inputs text,
    -- Whether the commit has yet to be compared with that analysis, and published if it differs.
    is_due integer not null default 1
);
create index if not exists due_cycles on cycles (until) where is_due;
create table if not exists batches (id text primary key, first integer, sequence integer);
create index if not exists batches_by_first on batches (first);
create index if not exists batches_by_sequence on batches (sequence);
"""
#: Above every sequence of a batch.
_UNSENT = 1 << 62


@dataclass(frozen=True)
class Cycle:
    """The iterations that make one analysis."""

    first: int
    until: int
    date_s: int
    #: Whether its cut-off has been taken. This is recorded before the cluster is asked to run it.
    is_closed: bool = False

    def date(self, form: str = "%Y-%m-%dT%H:%M:%SZ") -> str:
        """Its date as text."""
        return time.strftime(form, time.gmtime(self.date_s))


class Journal:
    """Each change is on disk when its method returns. Threads may share it."""

    def __init__(self, path: Path) -> None:
        self._lock = threading.Lock()
        self._database = sqlite3.connect(path, check_same_thread=False)
        # With an exclusive lock the write-ahead log needs no shared memory, so it works on NFS.
        modes = "pragma locking_mode=exclusive; pragma journal_mode=wal; pragma synchronous=full;"
        self._database.executescript(modes + _TABLES)

    def close(self) -> None:
        self._database.close()

    def simulation(self) -> tuple[str, int] | None:
        """The name and id of the simulation that the journal describes."""
        return next(iter(self._run("select name, id from simulation")), None)

    def begin(self, name: str, id: int) -> None:
        self._run("insert into simulation values (?, ?)", name, id)

    def save(self, cycle: Cycle) -> None:
        self._run(
            "insert into cycles (first, until, date_s, is_closed) values (?, ?, ?, ?) on conflict "
            "(until) do update set date_s = excluded.date_s, is_closed = excluded.is_closed",
            *astuple(cycle),
        )

    def forget(self, cycle: Cycle) -> None:
        self._run("delete from cycles where until = ?", cycle.until)

    def cycles_after(self, commit: int) -> list[Cycle]:
        return self._cycles("until > ? order by until", commit)

    def last_through(self, commit: int) -> Cycle | None:
        return next(iter(self._cycles("until <= ? order by until desc limit 1", commit)), None)

    def due_through(self, commit: int) -> list[Cycle]:
        """The cycles that are to be published, oldest first."""
        return self._cycles("is_due and is_closed and until <= ? order by until", commit)

    def rewind(self, commit: int) -> None:
        """Notes that the later cycles are yet to be computed, and so may come out differently."""
        self._run("update cycles set is_due = 1 where until > ?", commit)

    def published(self, cycle: Cycle) -> tuple[str | None, str | None]:
        """The digest and the hash of the inputs that were last published for a cycle."""
        return self._run("select digest, inputs from cycles where until = ?", cycle.until)[0]

    def mark_published(self, cycle: Cycle, digest: str | None, inputs: str | None) -> None:
        change = "update cycles set is_due = 0, digest = ?, inputs = ? where until = ?"
        self._run(change, digest, inputs, cycle.until)

    def add_batches(self, acks: list[Ack]) -> None:
        self._put_batches([(ack.id, ack.first_iteration, ack.sequence) for ack in acks])

    def expect_batches(self, ids: list[str], first: int) -> None:
        """Lists batches that are about to be sent, after all that have been."""
        self._put_batches([(id, first, place) for place, id in enumerate(ids, _UNSENT)])

    def file_of(self, id: str) -> tuple[str, dict[str, int]]:
        """The name of a batch's file, and the first row of each listed batch of that file."""
        name = re.sub(r"#\d+$", "", id)
        listed = self._run("select id from batches where id between ? and ?", name, f"{name}$")
        matches = (re.fullmatch(re.escape(name) + r"(?:#(\d+))?", it) for (it,) in listed)
        starts = {match[0]: int(match[1] or 0) for match in matches if match}
        # A file's own name may end in such a number.
        return (name, starts) if name in starts or id not in starts else (id, {id: 0})

    def _put_batches(self, rows: list[tuple[str, int, int]]) -> None:
        with self._lock, self._database:
            self._database.executemany("replace into batches values (?, ?, ?)", rows)

    def forget_batch(self, id: str) -> None:
        self._run("delete from batches where id = ?", id)

    def batches_after(self, commit: int, count: int) -> list[tuple[str, int]]:
        """The id and first iteration of each batch that a simulation may lack, in their order.

        The simulation is at `commit`, and has `count` batches.
        """
        query = "select id, first from batches where first > ? or sequence >= ? order by +sequence"
        return self._run(query, commit, count)

    def _cycles(self, condition: str, commit: int) -> list[Cycle]:
        query = f"select first, until, date_s, is_closed from cycles where {condition}"
        return [Cycle(*row) for row in self._run(query, commit)]

    def _run(self, statement: str, *values: Any) -> list[Any]:
        with self._lock, self._database:
            return self._database.execute(statement, values).fetchall()
