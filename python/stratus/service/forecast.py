"""Runs an outside forecast from one analysis to the date of the next, and assigns its result."""

import logging
import secrets
import shutil
import sqlite3
from collections.abc import Iterable
from dataclasses import replace
from pathlib import Path
from typing import Any

from stratus import durable, errors
from stratus.client import assignment
from stratus.client.history import Ack
from stratus.client.initial import Initial
from stratus.client.simulation import Simulation
from stratus.client.transport import segment
from stratus.member_files import MemberFiles
from stratus.service import commands, member_times, metrics
from stratus.service.copies import safe_commit
from stratus.service.faults import NotNowError, is_the_machines
from stratus.service.guard import Guard
from stratus.service.journal import Cycle, Forecast, Journal
from stratus.service.settings import Settings

#: How the ids of the assignments begin. No file has such a name.
ID_PREFIX = "forecast/"
ID = assignment.FORECAST_ID
#: The most results that are kept beyond those that the archive lacks: a week of 30 s cycles.
MAX_KEPT = 20_160
#: How often the command is tried for a cycle that is repeated, before its analysis may change.
MAX_REPEATS = 3
#: The results that only a return to an older state would need may take this part of the disk that
#: would be free without them.
MAX_DISK_SHARE = 0.25
#: These are about the simulation as a whole, and so are no failure of one forecast.
_OF_THE_CLUSTER = (
    errors.UnavailableError,
    errors.AccessError,
    errors.ExpiredError,
    errors.ModelError,
    sqlite3.Error,
)
#: Of Stratus's own errors, only these show that a result is of no use.
_OF_THE_RESULT = errors.InvalidError, commands.CommandError

log = logging.getLogger(__name__)


class Forecasts:
    """Results are kept for as long as there is room, since a second run may give other bits."""

    def __init__(self, simulation: Simulation, settings: Settings, journal: Journal) -> None:
        self._simulation, self._settings, self._journal = simulation, settings, journal
        self._folder = settings.records.absolute() / "forecasts"
        self._guard = Guard(settings.records, journal)

    def date_of(self, cycle: Cycle) -> int | None:
        """The date of the first guess that the simulation has for a cycle, if it has one."""
        assigned = self._assigned(cycle.first)
        return assigned[-1].date_s if assigned else None

    def prepare(self, cycle: Cycle) -> None:
        """Has `cycle` start from a forecast. If that fails, it starts from the last analysis."""
        if not self._settings.forecast or not self._journal.last_through(cycle.first - 1):
            return
        id = self._next_id(cycle.first)
        room_until = self._settings.room_until(cycle.until, self._simulation.retention)
        try:
            self._clear(cycle.first)
            self._provide(self._wanted(id, cycle), cycle, room_until)
        except _OF_THE_CLUSTER:
            raise
        except Exception as error:  # Each library reports damage in its own ways.
            self._give_up(id, cycle, error)

    def send_again(self, id: str, first: int) -> None:
        """Gives a simulation the first guess that the journal has for iteration `first`."""
        until = first + self._settings.iterations - 1
        cycle = next(iter(self._journal.cycles_after(first - 1)), Cycle(first, until, 0))
        dates = (it.date_s for it in self._journal.forecasts(first) if it.id == id)
        cycle = replace(cycle, first=first, date_s=next(dates, cycle.date_s))
        self._simulation.run(first - 1, progress=False)
        if not self._result(id).exists():
            self._clear(first)
        elif not any(it.id == id and it.start_digest for it in self._journal.forecasts(first)):
            self._move_away(id, "the journal does not say which analysis it was made from")
        wanted = self._wanted(id, cycle)
        if self._is_taken_back(wanted):
            self._discard(self._result(id))
            wanted = replace(wanted, is_evicted=False, suspected_at=None)
        required = wanted.hash if wanted.is_evicted and self._guard.exists() else None
        for left in reversed(range(MAX_REPEATS)):
            is_kept = self._is_kept(wanted)
            try:
                return self._provide(wanted, cycle, None, required)
            except (*_OF_THE_CLUSTER, errors.CapacityError):
                raise
            except Exception as error:
                is_conflict = isinstance(error, errors.ConflictError)
                if is_conflict and "has already started" in str(error):
                    return self._go_without(id, cycle, error)
                if is_conflict or is_the_machines(error):
                    raise NotNowError(f"{id} cannot be assigned now: {error}") from error
                if isinstance(error, errors.Error) and not isinstance(error, _OF_THE_RESULT):
                    raise
                if is_kept:
                    self._move_away(id, error)
                self._discard(self._result(id))
                if not left and required:
                    reason = f"{id} was deleted to make room, and cannot be made again: {error}"
                    raise self._guard.refusal(cycle, reason) from error
                if not left and self._guard.keeps_earlier(cycle):
                    reason = f"{id} cannot be made again: {error}"
                    raise self._guard.refusal(cycle, reason) from error
                if not left:
                    self._give_up(id, cycle, error)

    def renew(self, first: int) -> None:
        """Overrides a first guess that a fork has, if its parent's other analysis has made it."""
        self._simulation.run(first - 1, progress=False)
        if self._stale(first) and self._simulation.committed < first:
            self.send_again(self._next_id(first), first)
            if id := self._stale(first):
                raise NotNowError(f"{id} was made from another analysis, and must be made again.")

    def replace_lost(self, ack: Ack) -> None:
        """Assigns a result under another id, in place of an assignment that a rescue has lost."""
        first = ack.first_iteration
        # Its iteration may have started, and cannot end.
        self._simulation.cancel()
        for lost in (it for it in self._assigned(first)[-1:] if it.id == ack.id):
            result = self._result(id := self._next_id(first))
            if self._is_kept(lost) and not result.exists():
                durable.copy(self._result(lost.id), result)
            self._journal.add_forecast(replace(lost, id=id))
            self.send_again(id, first)
        self._simulation.set_aside(ack.id)

    def check_start(self, cycle: Cycle) -> None:
        """Raises if a cycle has been run from such a first guess."""
        if id := self._stale(cycle.first):
            name, commit = self._settings.name, cycle.first - 1
            raise errors.ConflictError(
                f"{name} has been run with {id}, which was made from another analysis than its "
                f"own. Give `stratus fork {name} NEW_NAME --iteration {commit} --later-batches`, "
                "and do not run that fork. Then start the service with `--name NEW_NAME`."
            )

    def source(self, id: str) -> Any:
        """The file or the files of a result. Raises `InvalidError` if there is none."""
        is_kept = ID.fullmatch(id) and self._result(id).exists()
        if not (paths := _files_in(self._result(id)) if is_kept else []):
            raise errors.InvalidError(f"{id} has left no file")
        is_one_file = len(paths) == 1 and self._settings.members is None
        return paths[0] if is_one_file else self._member_files(paths)

    def _member_files(self, paths: Iterable[Path]) -> MemberFiles:
        return MemberFiles(paths, grid=self._settings.mesh)

    def _next_id(self, first: int) -> str:
        """An assignment cannot be withdrawn, so a second overrides it."""
        count = len(self._assigned(first))
        return f"{ID_PREFIX}{first}" + (f".{count + 1}" if count else "")

    def _stale(self, first: int) -> str | None:
        """The id of the result that an iteration reads, if it is not of the commit before that."""
        for forecast in self._assigned(first)[-1:]:
            digests = [it["digest"] for it in self._simulation._commits(first - 1, first)]
            if forecast.start_digest and digests not in ([], [forecast.start_digest]):
                ack = self._simulation.batch(forecast.id)
                return ack.id if ack and not ack.is_set_aside else None
        return None

    def _wanted(self, id: str, cycle: Cycle) -> Forecast:
        """The record of a result made for the cycle's date from the simulation's own analysis."""
        (start,) = self._simulation._commits(cycle.first - 1, cycle.first)
        new = Forecast(id, cycle.first, cycle.date_s, start["digest"])
        return next((it for it in self._journal.forecasts(cycle.first) if it == new), new)

    def _is_kept(self, wanted: Forecast) -> bool:
        return wanted in self._journal.forecasts(wanted.first) and self._result(wanted.id).exists()

    def _is_taken_back(self, forecast: Forecast) -> bool:
        """Whether a restore to a chosen commit has followed the finding of a spoilt state."""
        count = forecast.suspected_at
        return count is not None and self._simulation.status()["rewind_count"] > count

    def _provide(
        self, wanted: Forecast, cycle: Cycle, room_until: int | None, required: str | None = None
    ) -> None:
        """Assigns a result, which must have any `required` hash."""
        result = self._result(id := wanted.id)
        if not self._is_kept(wanted):
            durable.make_folder(self._folder)
            self._discard(result)
            self._journal.add_forecast(wanted)
            self._run(cycle, result)
        simulation, path = self._simulation, f"{self._simulation._path}/assignments/{segment(id)}"
        cells = Initial.assigned(
            self.source(id), simulation._description, None, mesh=simulation._mesh
        )
        hash = assignment.source_of(cells, cycle.first)
        if required not in (None, hash):
            raise errors.InvalidError("--forecast gives other values this time")
        self._journal.add_forecast(replace(wanted, hash=hash, is_evicted=False))
        ack = assignment.send(
            simulation._transport, path, cells, hash, cycle.first, None, False, room_until
        )
        self._journal.add_batches([ack] if ack else [])

    def _give_up(self, id: str, cycle: Cycle, error: Exception) -> None:
        self._go_without(id, cycle, error)
        self._discard(self._result(id))

    def _go_without(self, id: str, cycle: Cycle, error: Exception) -> None:
        log.error("iteration %d goes on without a forecast: %s", cycle.first, error)
        metrics.failed_commands.inc()
        self._journal.forget_batches([id])

    def _move_away(self, id: str, reason: object) -> None:
        """Leaves a kept result to the operator, who may be able to mend what is wrong with it."""
        folder = durable.make_folder(self._folder.with_name("unused-forecasts"))
        target = folder / f"{self._result(id).name}-{secrets.token_hex(4)}"
        durable.move(self._result(id), target)
        log.error("%s cannot be used again, and has moved to %s: %s", id, target, reason)

    def _assigned(self, first: int) -> list[Forecast]:
        return [it for it in self._journal.forecasts(first) if self._simulation.batch(it.id)]

    def _result(self, id: str) -> Path:
        return self._folder / id.removeprefix(ID_PREFIX)

    def _work_folder(self) -> Path:
        # The command of a service that was killed may still be writing to its own folder.
        return self._folder / f"work-{secrets.token_hex(4)}"

    def _discard(self, result: Path) -> None:
        """Deletes a result, so that no part of it is ever left under its name."""
        if result.exists():
            result.rename(work := self._work_folder())
            durable.flush(self._folder)
            shutil.rmtree(work, ignore_errors=True)

    def _run(self, cycle: Cycle, result: Path) -> None:
        command, last = self._settings.forecast, self._journal.last_through(cycle.first - 1)
        if not command or not last:
            raise errors.InvalidError("its result cannot be used, and there is no --forecast")
        work = self._work_folder()
        try:
            given, made = work / "input", work / "output"
            for folder in given, made:
                folder.mkdir(parents=True)
            self._write_analysis(given, last, cycle.first)
            variables = {"start": last.date(), "seconds": cycle.date_s - last.date_s}
            commands.run(command, self._settings, cycle, input=given, output=made, **variables)
            for path in _files_in(made) if self._settings.members is not None else ():
                member_times.check(path, cycle, last)
            # A link may lead to a file that the next run writes over, so the result is a copy.
            (visible := work / "visible").mkdir()
            for path in _files_in(made):
                (visible / path.name).symlink_to(path)
            durable.copy(visible, result)
        finally:
            shutil.rmtree(work, ignore_errors=True)

    def _write_analysis(self, folder: Path, last: Cycle, first: int) -> None:
        if self._settings.members is None:
            self._simulation.export(folder / "analysis.zarr", first - 1, progress=False)
            return
        template = self._template(first)
        files = self._member_files(_files_in(template) if template else self._settings.members)
        targets = [folder / f"member-{n + 1:04d}.nc" for n in range(len(files.paths))]
        files.write(self._simulation.read(first - 1), to=targets)
        # After a failed forecast, the template is of an earlier date.
        for path in targets:
            member_times.stamp(path, last)

    def _template(self, first: int) -> Path | None:
        """The last result that took part before iteration `first`."""
        earlier = (it for it in self._folder.glob("[0-9]*") if _place(it)[0] < first)
        for result in sorted(earlier, key=_place, reverse=True):
            if (ack := self._simulation.batch(ID_PREFIX + result.name)) and not ack.is_set_aside:
                return result
        return None

    def _clear(self, first: int) -> None:
        """Deletes abandoned work, and the oldest safe results if those take too much room."""
        for folder in self._folder.glob("[!0-9]*"):
            self._discard(folder)
        safe, template = safe_commit(self._simulation.status()), self._template(first)
        results = sorted({*self._folder.glob("[0-9]*")} - {template}, key=_place)
        if not (spare := [it for it in results if _place(it)[0] <= safe]):
            return
        # Results are alike in size, and there may be too many to measure.
        each = 512 * sum(it.stat().st_blocks + 1 for it in [spare[-1], *spare[-1].rglob("*")])
        room = MAX_DISK_SHARE * (shutil.disk_usage(self._folder).free + each * len(spare))
        if evicted := spare[: max(len(spare) - min(int(room / each), MAX_KEPT), 0)]:
            self._evict(evicted)

    def _evict(self, results: list[Path]) -> None:
        self._guard.create()
        self._journal.evict_forecasts([ID_PREFIX + it.name for it in results])
        for result in results:
            self._discard(result)


def _files_in(result: Path) -> list[Path]:
    return sorted(it for it in result.iterdir() if not it.name.startswith("."))


def _place(result: Path) -> list[int]:
    """A result's iteration, and its number if it overrides another."""
    return [int(number) for number in result.name.split(".")]
