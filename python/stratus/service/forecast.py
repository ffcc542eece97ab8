"""Runs an outside forecast from one analysis to the date of the next, and assigns its result."""

import logging
import secrets
import shutil
from pathlib import Path
from typing import Any

from stratus import errors
from stratus.client.simulation import Simulation
from stratus.durable import flush
from stratus.member_files import MemberFiles
from stratus.service import commands, metrics
from stratus.service.journal import Cycle, Journal
from stratus.service.settings import Settings

#: How the ids of the assignments begin. No file has such a name.
ID_PREFIX = "forecast/"

log = logging.getLogger(__name__)


class Forecasts:
    """A result is kept until the archive has its cycle, since a second run may give other bits."""

    def __init__(self, simulation: Simulation, settings: Settings, journal: Journal) -> None:
        self._simulation, self._settings, self._journal = simulation, settings, journal
        self._folder = settings.records.absolute() / "forecasts"

    def has_result(self, cycle: Cycle) -> bool:
        return self._result(cycle.first).exists()

    def prepare(self, cycle: Cycle) -> None:
        """Has `cycle` start from a forecast. If that fails, it starts from the last analysis."""
        last = self._journal.last_through(cycle.first - 1)
        if not self._settings.forecast or not last or self._simulation.batch(_id(cycle.first)):
            return
        try:
            if not self.has_result(cycle):
                self._clear()
                self._run(self._settings.forecast, last, cycle)
        except (commands.CommandError, errors.InvalidError, OSError) as error:
            return _report(cycle.first, error)
        self.assign(cycle.first)

    def assign(self, first: int) -> None:
        """Assigns the result that iteration `first` is to read."""
        try:
            paths = _files_in(self._result(first))
            if not paths:
                raise errors.InvalidError("it has left no file")
            source: Any = paths[0] if len(paths) == 1 and self._settings.members is None else paths
            ack = self._simulation.assign(source, _id(first), at=first, progress=False)
        except (errors.InvalidError, errors.ConflictError, OSError) as error:
            self._journal.forget_batch(_id(first))
            shutil.rmtree(self._result(first), ignore_errors=True)
            return _report(first, error)
        self._journal.add_batches([ack] if ack else [])

    def _result(self, first: int) -> Path:
        return self._folder / str(first)

    def _run(self, command: str, last: Cycle, cycle: Cycle) -> None:
        # The command of a service that was killed may still be writing to its own folder.
        work = self._folder / f"work-{secrets.token_hex(4)}"
        given, made = work / "input", work / "output"
        for folder in given, made:
            folder.mkdir(parents=True)
        self._write_analysis(given, cycle.first - 1)
        variables = {"start": last.date(), "seconds": cycle.date_s - last.date_s}
        commands.run(command, self._settings, cycle, input=given, output=made, **variables)
        for path in [*made.rglob("*"), made]:
            flush(path)
        made.rename(self._result(cycle.first))
        flush(self._folder)
        shutil.rmtree(work, ignore_errors=True)

    def _write_analysis(self, folder: Path, commit: int) -> None:
        if self._settings.members is None:
            self._simulation.export(folder / "analysis.zarr", commit, progress=False)
            return
        newest = self._newest()
        files = MemberFiles(_files_in(newest) if newest else self._settings.members)
        targets = (folder / f"member-{n + 1:04d}.nc" for n in range(len(files.paths)))
        files.write(self._simulation.read(commit), to=targets)

    def _newest(self) -> Path | None:
        """The last result, from which the present analysis began."""
        return max(self._folder.glob("[0-9]*"), key=lambda it: int(it.name), default=None)

    def _clear(self) -> None:
        """Deletes the results that no restore would need, and abandoned work."""
        status = self._simulation.status()
        safe = (status["archived"] or 0) if status["is_archived"] else status["committed"]
        for folder in {*self._folder.glob("*")} - {self._newest() or self._folder}:
            if not folder.name.isdigit() or int(folder.name) <= safe:
                shutil.rmtree(folder, ignore_errors=True)


def _files_in(result: Path) -> list[Path]:
    return sorted(result.glob("[!.]*"))


def _id(first: int) -> str:
    return f"{ID_PREFIX}{first}"


def _report(first: int, error: Exception) -> None:
    log.error("iteration %d goes on without a forecast: %s", first, error)
    metrics.failed_commands.inc()
