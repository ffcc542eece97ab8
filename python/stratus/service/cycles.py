"""The service's outer loop: it opens the simulation, and does so again after any disturbance."""

import contextlib
import fcntl
import importlib
import logging
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import xarray as xr

from stratus import errors
from stratus.client.cluster import Cluster
from stratus.client.simulation import Simulation
from stratus.progress import bar
from stratus.service import reading
from stratus.service.inbox import Inbox
from stratus.service.journal import Journal
from stratus.service.session import Session
from stratus.service.settings import Settings

RETRY_S = 1.0
#: Waiting can mend these. A new cluster knows neither the token nor the simulation until its
#: restore has ended.
PASSING = (
    errors.UnavailableError,
    errors.CapacityError,
    errors.CancelledError,
    errors.AccessError,
    errors.NotFoundError,
    errors.ExpiredError,
)

log = logging.getLogger(__name__)

#: Checks the simulation's definition. Creates the simulation too, if the second argument allows it.
Define = Callable[[Cluster, bool], Simulation]


def serve(connect: Callable[[], Cluster], define: Define, settings: Settings) -> None:
    """Runs cycles until the last one, or until an error that waiting cannot mend."""
    settings.records.mkdir(exist_ok=True)
    with (
        _only_service(settings.records),
        contextlib.closing(Journal(settings.records / "journal.sqlite")) as journal,
    ):
        inbox, started = Inbox(settings.folder), time.monotonic()
        inbox.scan()
        reading.prepare()
        _import_lazy_modules()
        # Files that are already there must have settled before the first cycle that is due.
        time.sleep(max(started + settings.settle_s - time.monotonic(), 0))
        while True:
            try:
                with connect() as cluster:
                    simulation = _open(cluster, define, settings, journal)
                    if Session(cluster, simulation, settings, journal, inbox).run():
                        return
            except PASSING as error:
                log.warning("trying again: %s", error)
                time.sleep(RETRY_S)


def _import_lazy_modules() -> None:
    """xarray imports Dask at its first write, which fails if two threads do so at once.

    The first analysis should wait for no import either.
    """
    xr.Dataset({"cells": ("x", [0.0])}).to_zarr({}, consolidated=False)
    importlib.import_module("stratus.client.exports")
    bar(False, "", 0, "").close()


def _open(cluster: Cluster, define: Define, settings: Settings, journal: Journal) -> Simulation:
    """The journal's simulation, through a handle that expires if the simulation goes back."""
    if not (known := journal.simulation()):
        simulation = define(cluster, True)
        journal.begin(simulation.name, simulation.id)
        return simulation._fenced()
    if known == (settings.name, cluster.open(settings.name).id):
        simulation = define(cluster, False)._fenced()
        if _has_history(simulation, journal):
            return simulation
    raise errors.ConflictError(
        f"This cluster's {settings.name} is not the simulation that {settings.folder} has fed. "
        f"Restore that one. Or to begin again with this one, remove {settings.records}."
    )


def _has_history(simulation: Simulation, journal: Journal) -> bool:
    """Whether the simulation's newest analysis is the one that was published."""
    cycle = journal.last_through(simulation.committed)
    if not cycle or cycle in journal.due_through(cycle.until):
        return True
    commits = simulation.history(cycle.until, cycle.until + 1).commits
    return journal.published(cycle)[0] in (None, *(commit.digest for commit in commits))


@contextlib.contextmanager
def _only_service(records: Path) -> Iterator[None]:
    with (records / "lock").open("w") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise errors.ConflictError(f"Another service is watching {records.parent}.") from None
        yield
