"""The service's durable record of its cycles and their batches, in SQLite."""

import itertools
import json
import re
import sqlite3
import threading
import time
from dataclasses import astuple, dataclass, field, replace
from pathlib import Path
from typing import Any

from stratus.client.history import Ack
from stratus.errors import ConflictError
from stratus.service.journal_formats import MIGRATIONS

#: Above every iteration.
_NEVER = 1 << 62

#: Marks a file that was sent but has not left the watched folder, where it may be renamed.
AT_LARGE = " at large"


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


@dataclass(frozen=True)
class SentFile:
    """A file that the cluster has been sent, or is about to be."""

    name: str
    #: The key of the service's own copy, until the archive has the batch.
    copy: str | None
    hash: str
    #: What all the names of one file share. It ends in `AT_LARGE` until one of them is in taken/.
    origin: str
    date_s: float
    first: int
    #: How often the simulation had been restored to a chosen commit.
    rewind_count: int
    #: The options with which it was read.
    invalid: str
    csv: dict[str, Any]
    #: Whether it has reached taken/, while there is a copy.
    has_moved: bool = False
    #: The options of `radar.read`, which earlier releases did not have.
    radar: dict[str, Any] | None = None


@dataclass(frozen=True)
class Forecast:
    """A result of the outside forecast."""

    id: str
    first: int
    date_s: int
    #: The digest of the analysis that it was made from.
    start_digest: str | None
    #: The hash of its cells, once they have been read.
    hash: str | None = field(default=None, compare=False)
    #: Whether the service has deleted it to make room.
    is_evicted: bool = field(default=False, compare=False)
    #: The simulation's `rewind_count` when a later state was found to be spoilt, if one was.
    suspected_at: int | None = field(default=None, compare=False)


class Journal:
    """Each change is on disk when its method returns. Threads may share it."""

    def __init__(self, path: Path) -> None:
        self._lock = threading.Lock()
        self._database = sqlite3.connect(path, check_same_thread=False)
        # With an exclusive lock the write-ahead log needs no shared memory, so it works on NFS.
        modes = "pragma locking_mode=exclusive; pragma journal_mode=wal; pragma synchronous=full;"
        self._database.executescript(modes)
        ((found,),) = self._run("pragma user_version")
        if found > len(MIGRATIONS):
            raise ConflictError(f"A later release of Stratus wrote {path}. Use that one.")
        for number, script in enumerate(MIGRATIONS[found:], found + 1):
            self._database.executescript(f"begin; {script} pragma user_version={number}; commit;")

    def close(self) -> None:
        with self._lock:
            self._database.close()

    def simulation(self) -> tuple[str, str] | None:
        """The name and identity of the simulation that the journal describes."""
        return next(iter(self._run("select name, identity from simulation")), None)

    def begin(self, name: str, identity: str) -> None:
        self._run(
            "insert into simulation (name, identity, recorded) values (?, ?, 0)", name, identity
        )

    def former(self) -> list[tuple[str, str]]:
        """The name and identity of each simulation that a fork has replaced, newest first."""
        return self._run("select name, identity from former order by rowid desc")

    def follow(
        self, name: str, identity: str, origin: str, commit: int, sequence: int, without: list[str]
    ) -> None:
        """Describes a fork from now on. It has what came before this commit and this sequence.

        To the journal, that is a restore to a chosen commit. A fork counts its own from 0.
        """
        statements = [
            "insert into former select name, identity from simulation",
            "update simulation set name = :name, identity = :identity, origin = :origin, "
            "rewind_count = 0, recorded = min(recorded, :sequence), "
            "set_aside_through = min(set_aside_through, :commit)",
            "update cycles set is_due = 1 where until > :commit",
            "update files set rewind_count = -1",
            "update forecasts set suspected_at = -1 where suspected_at is not null",
        ]
        values = {
            "name": name,
            "identity": identity,
            "origin": origin,
            "commit": commit,
            "sequence": sequence,
        }
        with self._lock, self._database:
            for statement in statements:
                self._database.execute(statement, values)
            self._database.executemany("delete from batches where id = ?", zip(without))

    def batches_between(self, start: int, stop: int) -> list[tuple[str, int]]:
        """The id and sequence of each batch from sequence `start` to before `stop`."""
        query = "select id, sequence from batches where sequence >= ? and sequence < ?"
        return self._run(query, start, stop)

    def origin(self) -> str | None:
        """The simulation's first digest and its seed, once those are known."""
        return self._run("select origin from simulation")[0][0]

    def set_origin(self, origin: str) -> None:
        self._run("update simulation set origin = ?", origin)

    def rewind_count(self) -> int:
        """How often the simulation had been restored to a chosen commit, when it was last seen."""
        return self._run("select rewind_count from simulation")[0][0]

    def set_rewind_count(self, count: int) -> None:
        """If the count falls, the next restore still comes after all that is recorded."""
        self._run("update files set rewind_count = ?1 where rewind_count > ?1", count)
        self._run("update forecasts set suspected_at = ?1 where suspected_at > ?1", count)
        self._run("update simulation set rewind_count = ?", count)

    def is_just_upgraded(self) -> bool:
        """Whether the cycles are an earlier release's, and have yet to be guarded."""
        return bool(self._run("select 1 from simulation where is_just_upgraded"))

    def guard_all_cycles(self) -> None:
        last = "select coalesce(max(until), 0) from cycles"
        self._run(f"update simulation set is_just_upgraded = 0, guarded_through = ({last})")

    def guarded_through(self) -> int:
        """The last commit whose cycle an earlier release began, or 0 once that is not guarded."""
        return self._run("select guarded_through from simulation")[0][0]

    def forget_guarded(self) -> None:
        self._run("update forecasts set is_evicted = 0 where is_evicted")
        self._run("update simulation set guarded_through = 0")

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

    def last_closed(self) -> Cycle | None:
        return self.last_through(cycle.first - 1 if (cycle := self.open_cycle()) else _NEVER)

    def open_cycle(self) -> Cycle | None:
        """The cycle that takes files. Only the last can be open."""
        return cycle if (cycle := self.last_through(_NEVER)) and not cycle.is_closed else None

    def due_through(self, commit: int) -> list[Cycle]:
        """The cycles that are to be published, oldest first."""
        return self._cycles("is_due and is_closed and until <= ? order by until", commit)

    def rewind(self, commit: int, batch_count: int) -> None:
        """Notes that the later cycles are yet to be computed, and so may come out differently."""
        self._run("update cycles set is_due = 1 where until > ?", commit)
        lowered = "recorded = min(recorded, ?), set_aside_through = min(set_aside_through, ?)"
        self._run(f"update simulation set {lowered}", batch_count, commit)
        self._run("delete from retried where iteration != ?", commit + 1)

    def has_retried(self, iteration: int) -> bool:
        return bool(self._run("select 1 from retried where iteration = ?", iteration))

    def mark_retried(self, iteration: int) -> None:
        self._run("replace into retried values (?)", iteration)

    def published(self, cycle: Cycle) -> tuple[str | None, str | None]:
        """The digest and the hash of the inputs that were last published for a cycle."""
        return self._run("select digest, inputs from cycles where until = ?", cycle.until)[0]

    def mark_published(
        self, cycle: Cycle, digest: str | None, inputs: str | None, is_due: bool
    ) -> None:
        change = "update cycles set is_due = ?, digest = ?, inputs = ? where until = ?"
        self._run(change, is_due, digest, inputs, cycle.until)

    def first_published(self) -> Cycle | None:
        return next(
            iter(self._cycles("digest is not null and until > ? order by until limit 1", 0)), None
        )

    def published_date_s(self) -> int:
        """The date of the newest analysis that was published, or 0."""
        cycles = self._cycles(
            "digest is not null and until < ? order by until desc limit 1", _NEVER
        )
        return cycles[0].date_s if cycles else 0

    def add_batches(self, acks: list[Ack]) -> None:
        rows = [(ack.id, ack.first_iteration, ack.sequence) for ack in acks]
        self._run_each("replace into batches values (?, ?, ?)", rows)

    def recorded(self) -> int:
        """The sequence from which the journal may lack some of the simulation's batches."""
        return self._run("select recorded from simulation")[0][0]

    def record(self, acks: list[Ack]) -> None:
        """Adds the batches that follow those which are `recorded`."""
        self.add_batches(acks)
        self._run("update simulation set recorded = ?", acks[-1].sequence + 1)

    def has_batch(self, id: str) -> bool:
        return bool(self._run("select 1 from batches where id = ?", id))

    def last_batch_through(self, commit: int) -> tuple[str, int, int] | None:
        """The id, first iteration and sequence of the last batch that began by this commit."""
        query = "select * from batches where first <= ? order by first desc, sequence desc limit 1"
        return next(iter(self._run(query, commit)), None)

    def forget_batches(self, ids: list[str]) -> None:
        for table in "set_aside", "batches":
            self._run_each(f"delete from {table} where id = ?", [(id,) for id in ids])

    def set_aside(self, ids: list[str], iteration: int) -> None:
        self._run_each("replace into set_aside values (?, ?)", [(id, iteration) for id in ids])

    def set_aside_through(self) -> int:
        """The commit after which the journal may lack what others have set aside."""
        return self._run("select set_aside_through from simulation")[0][0]

    def set_set_aside_through(self, commit: int) -> None:
        self._run("update simulation set set_aside_through = ?", commit)

    def set_aside_from(self, iteration: int) -> set[str]:
        """The batches that were found to make this iteration fail."""
        return {
            id for (id,) in self._run("select id from set_aside where iteration = ?", iteration)
        }

    def file_of(self, id: str, first: int) -> tuple[str, dict[int, int | None]]:
        """The name of a batch's file, and the sizes of its batches that begin at iteration `first`.

        They are listed by their first rows. A file that is one batch has no size.
        """
        name = re.sub(r"#\d+$", "", id)
        listed = self._run(
            "select id, first from batches where id between ? and ?", name, f"{name}$"
        )
        pattern = re.escape(name) + r"(?:#([1-9]\d*))?"
        parts = {it: (int(m[1] or 0), at) for it, at in listed if (m := re.fullmatch(pattern, it))}
        # A file's own name may end in such a number.
        if (
            name not in parts
            or id not in parts
            or len(parts) == 1
            or (id != name and self.file(id))
        ):
            return id, {0: None}
        starts = sorted(start for start, _ in parts.values())
        sizes = {a: b - a for a, b in itertools.pairwise([*starts, starts[-1] + starts[1]])}
        return name, {start: sizes[start] for start, at in sorted(parts.values()) if at == first}

    def add_file(self, file: SentFile) -> None:
        row = *astuple(file)[:-3], json.dumps(file.csv), file.has_moved, json.dumps(file.radar)
        self._run("replace into files values (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)", *row)

    def file(self, name: str) -> SentFile | None:
        return next(iter(self._files("name = ?", name)), None)

    def copied_files(self) -> list[SentFile]:
        """The files of which the service keeps a copy."""
        return self._files("copy is not null")

    def has_copy(self, key: str) -> bool:
        return bool(self._files("copy = ?", key))

    def mark_moved(self, key: str | None) -> None:
        self._run("update files set has_moved = 1 where copy = ?", key)

    def release_copy(self, key: str | None) -> None:
        self._run("update files set copy = null where copy = ?", key)

    def mark_gone(self, origin: str) -> None:
        """The file itself is in taken/, so it may be deleted, and a new one may get its inode."""
        self._run("update files set origin = ? where origin = ?", origin, origin + AT_LARGE)

    def other_names(self, origin: str, hash: str, name: str, is_link: bool) -> list[SentFile]:
        """The records of the very same file, as it was sent under other names."""
        origins = origin + AT_LARGE, origin if is_link else None
        return self._files("origin in (?, ?) and hash = ? and name != ?", *origins, hash, name)

    def newest_date_s(self, first: int) -> float:
        """The latest date of a file that was sent for this iteration."""
        return max((it.date_s for it in self._files("first = ?", first)), default=0)

    def add_forecast(self, forecast: Forecast) -> None:
        self._run("replace into forecasts values (?, ?, ?, ?, ?, ?, ?)", *astuple(forecast))

    def evict_forecasts(self, ids: list[str]) -> None:
        self._run_each("update forecasts set is_evicted = 1 where id = ?", [(id,) for id in ids])

    def suspect_forecasts(self, rewind_count: int) -> None:
        self._run("update forecasts set suspected_at = ?", rewind_count)

    def clear_suspicion(self, commit: int, rewind_count: int) -> None:
        """Of a simulation that is sound again, only what a restore has given up stays suspect."""
        self._run(
            "update forecasts set suspected_at = null "
            "where suspected_at is not null and (first <= ? or suspected_at >= ?)",
            commit,
            rewind_count,
        )

    def forecasts(self, first: int) -> list[Forecast]:
        """The results that were made for an iteration, oldest first."""
        rows = self._run("select * from forecasts where first = ? order by length(id), id", first)
        return [Forecast(*row) for row in rows]

    def batches_after(self, commit: int, count: int) -> list[tuple[str, int]]:
        """The id and first iteration of each batch that a simulation may lack, in their order.

        The simulation is at `commit`, and has `count` batches.
        """
        query = "select id, first from batches where first > ? or sequence >= ? order by +sequence"
        return self._run(query, commit, count)

    def _cycles(self, condition: str, commit: int) -> list[Cycle]:
        query = f"select first, until, date_s, is_closed from cycles where {condition}"
        return [Cycle(*row) for row in self._run(query, commit)]

    def _files(self, condition: str, *values: Any) -> list[SentFile]:
        rows = self._run(f"select * from files where {condition}", *values)
        return [
            replace(SentFile(*row), csv=json.loads(row[-3]), radar=json.loads(row[-1]))
            for row in rows
        ]

    def _run_each(self, statement: str, rows: list[Any]) -> None:
        with self._lock, self._database:
            self._database.executemany(statement, rows)

    def _run(self, statement: str, *values: Any) -> list[Any]:
        with self._lock, self._database:
            return self._database.execute(statement, values).fetchall()
