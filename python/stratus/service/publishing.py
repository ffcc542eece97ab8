"""Publishes analyses beside the cycles, so that a slow or full disk does not delay a forecast."""

import contextlib
import hashlib
import itertools
import json
import logging
import math
import threading
import time
from collections.abc import Callable
from dataclasses import asdict
from pathlib import Path
from typing import Any

from stratus import errors
from stratus.client.deriving import Derivation
from stratus.client.simulation import Simulation
from stratus.service import commands, lineage, metrics
from stratus.service.analyses import Analyses
from stratus.service.journal import Cycle, Journal
from stratus.service.maps import Maps
from stratus.service.settings import Settings

log = logging.getLogger(__name__)

#: Gives the analyses or the maps of the simulation with a name, if they are published.
FolderOf = Callable[[str], Analyses | Maps | None]


class Publisher:
    """Writes the products of each analysis, exports it, and runs the command that tells others.

    One thread serves all sessions, so that none has to wait for a disk that hangs.
    """

    def __init__(self, settings: Settings, journal: Journal) -> None:
        self._settings, self._journal = settings, journal
        self.analyses = self._analyses(settings.name)
        #: The date of the newest analysis that was there when the service started, or 0.
        self.found_date_s = self.analyses.newest_date_s() if self.analyses else 0
        self._published_s = max(self.found_date_s, journal.published_date_s())
        metrics.published_date.set(self._published_s)
        #: The cycles whose last attempt has failed, with the one that has waited longest first.
        self._failed: dict[Cycle, None] = {}
        #: When the present attempt began, by the monotonic clock.
        self._began_s = math.inf
        #: Guards all that follows.
        self._changed = threading.Condition()
        self._simulation: Simulation | None = None
        self._committed = 0
        #: How many passes have been asked for, and how many of those are done.
        self._asked = self._done = 0
        self._error: Exception | None = None
        self._is_closed = False
        threading.Thread(target=self._work, daemon=True).start()

    def close(self) -> None:
        with self._changed:
            self._simulation, self._is_closed = None, True
            self._changed.notify_all()

    def follow(self, simulation: Simulation, status: dict[str, Any]) -> None:
        """Begins a session with a simulation that has this status, and may have gone back."""
        if self._maps(simulation.name):
            # This refuses a product that the state cannot give, and compiles the others. One that
            # names a commit that is gone fails in each cycle, but stops none.
            with contextlib.suppress(errors.ExpiredError, errors.NotFoundError):
                Derivation(simulation, None, self._settings.products)
        with self._changed:
            self._simulation, self._committed = simulation, 0
            self._journal.rewind(status["committed"], status["batch_count"])

    def publish_through(self, committed: int) -> None:
        """Begins to publish all that is due up to this commit."""
        with self._changed:
            self._committed, self._asked = committed, self._asked + 1
            self._changed.notify_all()

    def keep_up(self, oldest: int, timeout_s: float) -> None:
        """Waits for the analyses that expire once `oldest` is the oldest commit, but the newest.

        It does not wait for an attempt that has taken longer than a command may.
        """
        end_s, patience_s = time.monotonic() + timeout_s, commands.timeout_s(self._settings)
        with self._changed:
            while self._done < self._asked - 1 and self._is_due_before(oldest):
                if (left_s := min(end_s, self._began_s + patience_s) - time.monotonic()) <= 0:
                    return
                self._changed.wait(min(left_s, patience_s))

    def finish(self) -> None:
        """Waits for all analyses, and raises unless they are all published."""
        with self._changed:
            self._changed.wait_for(lambda: self._done == self._asked)
            if self._error:
                raise self._error
        if self._journal.due_through(self._committed):
            raise errors.Error("Some analyses were not published. Start the service again.")

    def _analyses(self, name: str) -> Analyses | None:
        return Analyses(folder, name) if (folder := self._settings.export) else None

    def _maps(self, name: str) -> Maps | None:
        settings = self._settings
        if not (settings.products and settings.products_to):
            return None
        return Maps(settings.products_to, name, settings.products, settings.products_ending)

    def _is_due_before(self, commit: int) -> bool:
        return any(it not in self._failed for it in self._journal.due_through(commit - 1))

    def _work(self) -> None:
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._done < self._asked or self._is_closed)
                asked, simulation, committed = self._asked, self._simulation, self._committed
            if not simulation:
                return
            error = None
            try:
                self._pass(simulation, committed)
            except Exception as raised:
                log.warning("publishing is put off: %s", raised)
                error = raised
            with self._changed:
                self._done, self._error, self._began_s = asked, error, math.inf
                self._changed.notify_all()

    def _pass(self, simulation: Simulation, committed: int) -> None:
        due = dict.fromkeys(self._journal.due_through(committed))
        self._failed = {cycle: None for cycle in self._failed if cycle in due}
        new, old = [it for it in due if it not in self._failed], list(self._failed)
        for cycle in new:
            self._attempt(simulation, cycle)
        # Old failures must not hold up a new analysis.
        for cycle in old:
            if self._committed > committed or not self._attempt(simulation, cycle):
                break

    def _attempt(self, simulation: Simulation, cycle: Cycle) -> bool:
        if simulation is not self._simulation:
            return False
        self._failed.pop(cycle, None)
        with self._changed:
            self._began_s = time.monotonic()
            self._changed.notify_all()
        try:
            source = self._source(simulation, cycle)
            published = self._publish(source, cycle) if source else self._journal.published(cycle)
        except commands.CommandError as error:
            log.error("cannot tell of %s, and will try again: %s", cycle.date(), error)
            metrics.failed_commands.inc()
        except Exception as error:
            # This raises if all cycles would fail, since the simulation is away or has gone back.
            simulation.status()
            log.error(
                "cannot write the analysis of %s, and will try again: %s", cycle.date(), error
            )
            metrics.failed_exports.inc()
        else:
            with self._changed:
                # The simulation may have gone back meanwhile.
                self._journal.mark_published(cycle, *published, simulation is not self._simulation)
            return True
        self._failed[cycle] = None
        return False

    def _source(self, simulation: Simulation, cycle: Cycle) -> Simulation | None:
        """The simulation that has a cycle's commit, which may be from before the present fork."""
        former = (lineage.by_identity(simulation, it) for _, it in self._journal.former())
        for source in itertools.chain([simulation], filter(None, former)):
            if lineage.first_commit(source) <= cycle.until:
                return source
        log.error("the analysis of %s is given up, since its simulation is gone", cycle.date())
        metrics.failed_exports.inc()
        return None

    def _publish(self, simulation: Simulation, cycle: Cycle) -> tuple[str | None, str | None]:
        """Returns the digest and the hash of the inputs that others now know of."""
        wanted, inputs = described(simulation, cycle)
        digest = wanted[0]
        if (earlier := self._journal.published(cycle)) != wanted:
            try:
                maps = self._write(self._maps, simulation, cycle, digest, inputs)
            finally:
                # Products that fail must not cost the analysis its export.
                path = self._write(self._analyses, simulation, cycle, digest, inputs)
            if self.analyses and not path:
                return None, None
            if earlier[0]:
                log.warning("the analysis of %s has changed since it was published", cycle.date())
            if command := self._settings.notify:
                paths = {"analysis": path or "", "products": maps or ""}
                commands.run(command, self._settings, cycle, digest=digest, **paths)
            log.info("published the analysis of %s", cycle.date())
        self._published_s = max(self._published_s, cycle.date_s)
        metrics.published_date.set(self._published_s)
        return wanted

    def _write(
        self, folder_of: FolderOf, simulation: Simulation, cycle: Cycle, *version: str
    ) -> Path | None:
        """Returns `None` if nothing is to be written, or a commit that it needs has expired."""
        if not (folder := folder_of(simulation.name)):
            return None
        try:
            path = folder.add(simulation, cycle, *version)
        except errors.ExpiredError as error:
            # This raises if it is the handle that has expired.
            oldest = simulation.status()["oldest"]
            # Products may name other commits too.
            if isinstance(folder, Analyses) and oldest <= cycle.until:
                raise
            what = "products" if isinstance(folder, Maps) else "export"
            log.error("the analysis of %s goes without its %s: %s", cycle.date(), what, error)
            metrics.failed_exports.inc()
            path = None
        names = {simulation.name, *(name for name, _ in self._journal.former())}
        for other in filter(None, map(folder_of, names)):
            other.supersede(cycle, *version)
        return path


def described(simulation: Simulation, cycle: Cycle) -> tuple[tuple[str, str], str]:
    """The digest of a cycle's analysis with the hash of its inputs, and those inputs as JSON."""
    (commit,) = simulation._commits(cycle.until, cycle.until + 1)
    # This text is compared with that of the analyses that exist, which may be from release 0.3.0.
    acks = map(asdict, lineage.batches_of(simulation, cycle))
    inputs = json.dumps(
        [{k: v for k, v in it.items() if (k, v) != ("member", None)} for it in acks]
    )
    return (commit["digest"], hashlib.sha256(inputs.encode()).hexdigest()), inputs
