"""Runs cycles for as long as the simulation stays within reach, and loses nothing."""

import logging
import time
from dataclasses import replace

from stratus import errors
from stratus.client.cluster import Cluster
from stratus.client.simulation import Simulation
from stratus.service import failures, forecast, metrics
from stratus.service.files import Files
from stratus.service.inbox import Inbox
from stratus.service.intake import Intake
from stratus.service.journal import Cycle, Journal
from stratus.service.publishing import Publisher
from stratus.service.settings import Settings

#: How often a service that waits for a cut-off checks that the simulation has not gone back.
CHECK_PERIOD_S = 5.0

log = logging.getLogger(__name__)


class Session:
    """Repeats what the journal has and the simulation lacks, and then follows the schedule."""

    def __init__(
        self,
        cluster: Cluster,
        simulation: Simulation,
        settings: Settings,
        journal: Journal,
        inbox: Inbox,
    ) -> None:
        self._cluster, self._simulation, self._settings = cluster, simulation, settings
        self._journal, self._inbox = journal, inbox
        self._files = Files(simulation, settings, journal, inbox)
        self._intake = Intake(self._files, inbox, settings.settle_s, simulation.is_ordered)
        self._forecasts = forecast.Forecasts(simulation, settings, journal)
        self._publisher = Publisher(simulation, settings, journal)
        self._status = status = simulation.status()
        #: The journal's batches that have yet to be looked for in the simulation.
        self._unchecked = journal.batches_after(status["committed"], status["batch_count"])

    def run(self) -> bool:
        """Returns true after the last cycle, and false once a batch has been set aside."""
        try:
            with self._publisher, self._intake:
                self._follow_schedule(self._catch_up())
                self._publisher.finish()
            return True
        except errors.ModelError:
            failure = self._simulation.status()["failure"]
            if not failure or not (
                id := failures.culprit(self._cluster, self._simulation, failure)
            ):
                raise
        self._inbox.explain(
            id, f"It made iteration {failure['iteration']} fail: {failure['message']}"
        )
        # A divided file goes as a whole.
        parts = {it: self._simulation.batch(it) for it in {id, *self._journal.file_of(id)[1]}}
        firsts = {it: ack.first_iteration for it, ack in parts.items() if ack}
        self._simulation.set_aside([it for it in firsts if firsts[it] == firsts[id]])
        return False

    def _catch_up(self) -> Cycle | None:
        """Finishes the cycles that were closed. Returns the next, unless the service is to end."""
        journal, committed = self._journal, self._status["committed"]
        journal.rewind(committed)
        self._publisher.publish_through(committed)
        last = journal.last_through(committed)
        for cycle in journal.cycles_after(committed):
            if not cycle.is_closed and cycle.first > self._status["until"]:
                self._send_again(cycle.until)
                return cycle if cycle.first <= self._settings.until else None
            if cycle.is_closed:
                self._send_again(cycle.until)
                self._compute(last := cycle)
            else:
                log.warning("someone else has run the simulation past iteration %d", cycle.first)
                journal.forget(cycle)
        commit = max(self._status["until"], last.until if last else 0)
        self._send_again(commit + self._settings.iterations)
        return self._add_cycle(
            commit, last.date_s if last else self._settings.last_due(time.time())
        )

    def _send_again(self, until: int) -> None:
        """Sends the batches that the simulation has lost, of those that begin by `until`."""
        due = [it for it in self._unchecked if it[1] <= until]
        self._unchecked = [it for it in self._unchecked if it[1] > until]
        for id, first in (it for it in due if not self._simulation.batch(it[0])):
            log.warning("the simulation lacks %s, so it is sent again", id)
            if id.startswith(forecast.ID_PREFIX):
                self._forecasts.assign(first)
            else:
                self._files.send_again(id, first)

    def _add_cycle(self, commit: int, date_s: int) -> Cycle | None:
        """The cycle after the analysis that has this commit and date, unless that is the last."""
        settings = self._settings
        if commit >= settings.until:
            return None
        cycle = Cycle(commit + 1, commit + settings.iterations, settings.date_after(date_s))
        self._journal.save(cycle)
        return cycle

    def _follow_schedule(self, cycle: Cycle | None) -> None:
        while cycle:
            self._intake.open(cycle := self._skip_backlog(cycle))
            self._forecasts.prepare(cycle)
            self._publisher.keep_up(self._settings.deadline_s)
            self._wait_until(cut_off_s := cycle.date_s + self._settings.cut_off_s)
            self._intake.take_arrived(self._settings.deadline_s)
            self._intake.open(None)
            self._intake.check()
            self._journal.save(closed := replace(cycle, is_closed=True))
            self._simulation.run(closed.until, wait=False)
            self._intake.open(cycle := self._add_cycle(closed.until, closed.date_s))
            self._compute(closed)
            self._measure(closed, time.time() - cut_off_s)

    def _skip_backlog(self, cycle: Cycle) -> Cycle:
        """Gives a cycle the latest date that is due, unless its forecast is for its own."""
        date_s = self._settings.last_due(time.time())
        is_fixed = self._settings.backlog == "each" or self._forecasts.has_result(cycle)
        if date_s > cycle.date_s and not is_fixed:
            missed, cycle = cycle, replace(cycle, date_s=date_s)
            log.warning("the cycles from %s on are merged into %s", missed.date(), cycle.date())
            metrics.missed_deadlines.inc()
            self._journal.save(cycle)
        return cycle

    def _wait_until(self, moment_s: float) -> None:
        while moment_s - time.time() > 2 * CHECK_PERIOD_S:
            time.sleep(CHECK_PERIOD_S)
            self._intake.check()
            self._simulation.status()
        time.sleep(max(moment_s - time.time(), 0))

    def _compute(self, cycle: Cycle) -> None:
        self._simulation.run(cycle.until, progress=False)
        self._publisher.publish_through(cycle.until)

    def _measure(self, cycle: Cycle, seconds: float) -> None:
        log.info("%s: iteration %d is committed, after %.3f s", cycle.date(), cycle.until, seconds)
        metrics.cycles.inc()
        metrics.seconds.set(seconds)
        if seconds > self._settings.deadline_s:
            log.warning("the cycle of %s has missed its deadline", cycle.date())
            metrics.missed_deadlines.inc()
        acks = self._simulation.history(cycle.first, cycle.first + 1).batches
        if not any(ack.rows and ack.first_iteration == cycle.first for ack in acks):
            log.warning("the cycle of %s had no new observations", cycle.date())
            metrics.empty_cycles.inc()
