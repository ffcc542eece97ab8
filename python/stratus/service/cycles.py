"""The service's outer loop: it opens the simulation, and does so again after any disturbance."""

import logging
import sqlite3
import time
from collections.abc import Callable

import xarray as xr

from stratus import errors
from stratus.client.cluster import Cluster
from stratus.client.simulation import Simulation
from stratus.model import Model
from stratus.service import metrics, recognition
from stratus.service.doubts import note_doubts
from stratus.service.failures import Inquiry
from stratus.service.faults import NotNowError
from stratus.service.session import Session
from stratus.service.settings import Settings
from stratus.service.site import Site, opened
from stratus.service.trials import Trials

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
    NotNowError,
    OSError,
)

log = logging.getLogger(__name__)

#: Checks the simulation's definition. Creates the simulation too, if the second argument allows it.
Define = Callable[[Cluster, bool], Simulation]


def serve(
    connect: Callable[[], Cluster], define: Define, settings: Settings, model: Model | None = None
) -> None:
    """Runs cycles until the last one, or until an error that waiting cannot mend.

    With the simulation's `model`, a failure can be examined even if no fork fits.
    """
    try:
        with opened(settings) as site:
            site.inbox.scan()
            _import_lazy_modules()
            site.readers.wait_until_ready()
            _keep_trying(connect, define, site, model)
    except sqlite3.Error as error:
        raise errors.Error(f"Cannot keep the journal in {settings.records}: {error}.") from error
    except OSError as error:
        raise errors.Error(f"Cannot use {settings.folder}: {error}.") from error


def _keep_trying(
    connect: Callable[[], Cluster], define: Define, site: Site, model: Model | None
) -> None:
    accepts_older = site.settings.accepts_older
    while True:
        try:
            with connect() as cluster:
                # Only cycles free room, so a request must not wait for it.
                cluster._transport.waits_for_room = False
                site.clock.now_s(cluster._transport)
                simulation = _open(cluster, define, site, accepts_older)
                # The operator has vouched for this simulation, and for none that replaces it.
                accepts_older = False
                note_doubts(simulation, site.journal, site.settings)
                trials = Trials(cluster, simulation, site, model)
                # A forecast that has begun must go on, since only its cycles free room.
                if not site.journal.last_closed():
                    trials.require_room()
                try:
                    return Session(simulation, site).run()
                except errors.ModelError:
                    note_doubts(simulation, site.journal, site.settings)
                    if not _mend(simulation, site, trials):
                        raise
        except PASSING as error:
            _wait(error)
        except sqlite3.OperationalError as error:
            if error.sqlite_errorcode != sqlite3.SQLITE_FULL:
                raise
            _wait(f"the disk of {site.settings.records} is full")


def _wait(reason: object) -> None:
    log.warning("trying again: %s", reason)
    metrics.interruptions.inc()
    time.sleep(RETRY_S)


def _mend(simulation: Simulation, site: Site, trials: Trials) -> bool:
    """Lets a failed simulation go on, if it can. No iteration is retried unchanged twice."""
    if not (failure := (status := simulation.status())["failure"]):
        return False
    # A trial would pass, but whether to build on doubtful commits is for a person to decide.
    if status["doubt"] and failure["message"].startswith(status["doubt"]["reason"]):
        return False
    if simulation.wait((failed := failure["iteration"]) - 1) >= failed:
        return True
    try:
        culprit = Inquiry(simulation, site, trials).culprit()
    except errors.ModelError:
        site.journal.suspect_forecasts(simulation.status()["rewind_count"])
        raise
    if culprit:
        ids = [ack.id for ack in culprit]
        if ids[0] not in site.journal.set_aside_from(failed):
            site.inbox.explain(ids[0], f"It made iteration {failed} fail: {failure['message']}")
            site.journal.set_aside(ids, failed)
        simulation.set_aside(ids)
        return True
    if site.journal.has_retried(failed):
        return False
    log.error("iteration %d failed, but passes in a trial: %s", failed, failure["message"])
    try:
        simulation.clear_failure()
    except (errors.AccessError, errors.ConflictError):
        return False
    site.journal.mark_retried(failed)
    return True


def _import_lazy_modules() -> None:
    """xarray imports Dask at its first write, which fails if two threads do so at once."""
    xr.Dataset({"cells": ("x", [0.0])}).to_zarr({}, consolidated=False)


def _open(cluster: Cluster, define: Define, site: Site, accepts_older: bool) -> Simulation:
    """The journal's simulation, through a handle that expires if the simulation goes back."""
    settings, journal = site.settings, site.journal
    if not (known := journal.simulation()):
        simulation = define(cluster, True)
        journal.begin(simulation.name, simulation.identity)
        return simulation._fenced()
    try:
        found = cluster.open(settings.name)
    except errors.NotFoundError as missing:
        if known[0] != settings.name:
            raise recognition.refusal(settings, known[0]) from None
        for name, _ in journal.former()[:1]:
            advice = f"If the cluster has gone back to before it replaced {name}, give that name."
            raise errors.NotFoundError(f"{missing}. {advice}") from None
        raise
    if found.status()["status"] == "restoring":
        raise NotNowError(f"{settings.name} is being restored")
    is_new = found.identity != known[1]
    is_former = is_new and recognition.is_former(found, journal)
    if is_new and not (is_former or recognition.is_fork(found, journal)):
        raise recognition.refusal(settings, known[0])
    if (simulation := define(cluster, False)._fenced()).identity != found.identity:
        raise NotNowError(f"{settings.name} has just been replaced")
    if is_former:
        log.warning("%s is gone, so %s takes its place again", known[0], settings.name)
        recognition.follow_former(simulation, journal)
    elif is_new:
        log.warning("the fork %s takes the place of %s", settings.name, known[0])
        for id in recognition.follow_fork(simulation, journal):
            site.inbox.explain(id, f"The fork {settings.name} was made without it.")
    recognition.check_history(simulation, journal, settings, accepts_older)
    return simulation
