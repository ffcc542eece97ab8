"""The service's loop, and its record of the newest cycle."""

import contextlib
import fcntl
import json
import logging
import math
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import TypeVar

from stratus import errors
from stratus.client.simulation import Simulation
from stratus.folder import write_json
from stratus.service.exports import Exports
from stratus.service.inbox import Inbox

MAX_POLL_S = 1.0
RETRY_S = 5.0

log = logging.getLogger(__name__)

Result = TypeVar("Result")


@dataclass(frozen=True)
class Schedule:
    """When cycles start, and how long they are."""

    #: Cycles start at the multiples of this period, counted from 1970 in UTC.
    period_s: float
    iterations: int
    #: How long a file must stay unchanged before it is taken.
    settle_s: float
    #: The service ends after this iteration.
    until: float = math.inf

    def next_start(self, after_s: float) -> float:
        """The first start after the time `after_s`."""
        return (after_s // self.period_s + 1) * self.period_s


@dataclass(frozen=True)
class Cycle:
    """The newest cycle. It is recorded before the cluster is asked to run it."""

    simulation_id: int
    until: int
    started_s: float


def serve(simulation: Simulation, folder: Path, schedule: Schedule, export: Path | None) -> None:
    """Runs cycles until the schedule ends, or until an error that waiting cannot mend."""
    records = folder / ".stratus"
    records.mkdir(exist_ok=True)
    with _only_service(records), ThreadPoolExecutor(1) as exporter:
        inbox = Inbox(folder, simulation, schedule.settle_s)
        exports = export and Exports(records / f"exports-{simulation.id}", export, simulation)
        cycle = _patiently(lambda: _resume(records / "cycle.json", simulation, schedule))
        # Files that are already there must have settled before the first cycle that is due.
        inbox.settled()
        time.sleep(schedule.settle_s)
        exporting = None
        while True:
            _finish(simulation, cycle)
            if cycle.until >= schedule.until:
                break
            if exports and (exporting is None or exporting.done()):
                exporting = exporter.submit(exports.write, cycle.until)
            _take_until_due(inbox, cycle, schedule)
            cycle = Cycle(simulation.id, cycle.until + schedule.iterations, time.time())
            if exports:
                exports.add(cycle.until)
            write_json(records / "cycle.json", asdict(cycle))
        if exports and not exporter.submit(exports.write, cycle.until).result():
            raise errors.Error("Some results were not exported. Start the service again.")


@contextlib.contextmanager
def _only_service(records: Path) -> Iterator[None]:
    with (records / "lock").open("w") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise errors.ConflictError(f"Another service is watching {records.parent}.") from None
        yield


def _resume(record: Path, simulation: Simulation, schedule: Schedule) -> Cycle:
    """The recorded cycle, unless the simulation is a new one or was changed by someone else."""
    until = simulation.status()["until"]
    if record.exists():
        cycle = Cycle(**json.loads(record.read_text()))
        if cycle.simulation_id == simulation.id and 0 <= cycle.until - until <= schedule.iterations:
            return cycle
        log.warning("the last cycle ended at %d, but the simulation is at %d", cycle.until, until)
    cycle = Cycle(simulation.id, until, time.time())
    write_json(record, asdict(cycle))
    return cycle


def _finish(simulation: Simulation, cycle: Cycle) -> None:
    _patiently(lambda: simulation.run(cycle.until, progress=False))
    log.info("iteration %d is committed, after %.1f s", cycle.until, time.time() - cycle.started_s)


def _take_until_due(inbox: Inbox, cycle: Cycle, schedule: Schedule) -> None:
    """Takes files until the next start. If that has passed, takes those that are there."""
    # The clock may have been set back since the last cycle.
    due = schedule.next_start(min(cycle.started_s, time.time()))
    if missed := max(int((time.time() - due) // schedule.period_s), 0):
        log.warning("%d starts were missed; their files join the next cycle", missed)
    while True:
        is_due = time.time() >= due
        _patiently(inbox.take)
        if is_due:
            return
        time.sleep(min(max(due - time.time(), 0), MAX_POLL_S))


def _patiently(call: Callable[[], Result]) -> Result:
    """Repeats `call` for as long as it fails in a way that may pass."""
    while True:
        try:
            return call()
        except (errors.UnavailableError, errors.CapacityError, errors.CancelledError) as error:
            log.warning("trying again: %s", error)
            time.sleep(RETRY_S)
