"""Publishes analyses beside the cycles, so that a slow or full disk does not delay a forecast."""

import hashlib
import json
import logging
import math
import threading
import time
from dataclasses import asdict
from typing import Any

from stratus import errors
from stratus.client.deriving import Derivation
from stratus.client.simulation import Simulation
from stratus.service import commands, metrics
from stratus.service.analyses import Analyses
from stratus.service.journal import Cycle, Journal
from stratus.service.maps import Maps
from stratus.service.settings import Settings

log = logging.getLogger(__name__)


class Publisher:
    """Writes the products of each analysis, exports it, and runs the command that tells others.

    One thread serves all sessions, so that none has to wait for a disk that hangs.
    """

    def __init__(self, settings: Settings, journal: Journal) -> None:
        self._settings, self._journal = settings, journal
        self.analyses = Analyses(settings.export, settings.name) if settings.export else None
        self._maps = None
        if settings.products and (folder := settings.products_to):
            self._maps = Maps(folder, settings.name, settings.products, settings.products_ending)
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
        if self._maps:
            # This refuses a product that the state cannot give, and compiles the others.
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
            published = self._publish(simulation, cycle)
        except commands.CommandError as error:
            log.error("cannot tell of %s, and will try again: %s", cycle.date(), error)
            metrics.failed_commands.inc()
        except (errors.UnavailableError, errors.AccessError, errors.ExpiredError):
            raise
        except Exception as error:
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

    def _publish(self, simulation: Simulation, cycle: Cycle) -> tuple[str | None, str | None]:
        """Returns the digest and the hash of the inputs that others now know of."""
        wanted, inputs = described(simulation, cycle)
        digest = wanted[0]
        if (earlier := self._journal.published(cycle)) != wanted:
            try:
                try:
                    maps = self._maps and self._maps.add(simulation, cycle, inputs)
                finally:
                    # Products that fail must not cost the analysis its export.
                    path = self.analyses and self.analyses.add(simulation, cycle, digest, inputs)
            except errors.ExpiredError:
                # This raises if it is the handle that has expired.
                simulation.status()
                log.error("the analysis of %s expired before it could be exported", cycle.date())
                metrics.failed_exports.inc()
                if self.analyses:
                    self.analyses.withdraw(cycle)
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


def described(simulation: Simulation, cycle: Cycle) -> tuple[tuple[str, str], str]:
    """The digest of a cycle's analysis with the hash of its inputs, and those inputs as JSON."""
    history = simulation.history(cycle.first - 1, cycle.until + 1)
    lifetime = simulation._description["model"]["lifetime"]
    acks = [ack for ack in history.batches if ack.first_iteration <= cycle.until]
    # A batch that was set aside is also listed with the first iteration that lacks it.
    acks = [it for it in acks if it.end(lifetime) + it.is_set_aside > cycle.first]
    inputs = json.dumps([*map(asdict, acks)])
    return (history.commits[-1].digest, hashlib.sha256(inputs.encode()).hexdigest()), inputs
