"""Runs cycles for as long as the simulation stays within reach, and loses nothing."""

import contextlib
import itertools
import logging
import math
import time
from dataclasses import replace
from functools import partial

from stratus.client.simulation import Simulation
from stratus.errors import ConflictError, UnavailableError
from stratus.service import forecast, metrics, recognition, sound_state
from stratus.service.files import Files
from stratus.service.intake import Intake
from stratus.service.journal import Cycle
from stratus.service.resending import TakenFiles
from stratus.service.site import Site

#: How often a service that waits for a cut-off checks that the simulation has not gone back.
CHECK_PERIOD_S = 5.0
#: How often a cycle that has not ended is checked for rows that a rescue has lost.
STALL_S = 20.0
#: After an outage, a cycle waits for its files for up to this part of the outage's length.
CATCH_UP_SHARE = 0.1
#: If the last analysis is dated further ahead than this, the service does not wait for that date.
MAX_AHEAD_S = 3600
#: How many batches the journal records in one transaction.
PAGE_BATCHES = 10_000

log = logging.getLogger(__name__)


class Session:
    """Repeats what the journal has and the simulation lacks, and then follows the schedule."""

    def __init__(self, simulation: Simulation, site: Site) -> None:
        self._simulation, self._settings = simulation, site.settings
        self._journal, self._publisher = site.journal, site.publisher
        self._guard, self._now_s = site.guard, partial(site.clock.now_s, simulation._transport)
        self._files, self._taken = Files(simulation, site), TakenFiles(simulation, site)
        self._intake = Intake(
            self._files, site.inbox, site.settings.settle_s, simulation.is_ordered
        )
        self._forecasts = forecast.Forecasts(simulation, site.settings, site.journal)
        self._status = status = simulation.status()
        #: How far the open cycle's date has been moved, since cycles were missed.
        self._skipped_s = 0
        self._is_recognised = False
        #: The last commit whose first guesses are known to follow from its own analyses.
        self._checked = 0
        #: The journal's batches that have yet to be looked for in the simulation.
        self._unchecked = site.journal.batches_after(status["committed"], status["batch_count"])

    def run(self) -> None:
        """Returns after the last cycle."""
        self._publisher.follow(self._simulation, self._status)
        if not self._status["failure"]:
            self._journal.clear_suspicion(self._status["committed"], self._status["rewind_count"])
        self._record_batches()
        self._files.finish_interrupted()
        self._replace_lost()
        if cycle := self._catch_up():
            self._check_last_date()
        with self._intake:
            self._follow_schedule(cycle)
        self._publisher.finish()

    def _catch_up(self) -> Cycle | None:
        """Finishes the cycles that were closed. Returns the next, unless the service is to end."""
        journal, committed = self._journal, self._status["committed"]
        self._publish_through(committed)
        unclosed = journal.open_cycle()
        for cycle in (it for it in journal.cycles_after(committed) if it.is_closed):
            self._keep_up(cycle, is_past=bool(journal.published(cycle)[0]))
            self._send_again(cycle.until)
            self._compute(cycle)
        last = journal.last_closed()
        if unclosed and not self._is_overtaken(unclosed):
            self._send_again(unclosed.until)
            is_wanted = unclosed.first <= self._settings.until
            return self._rescheduled(unclosed, last) if is_wanted else None
        commit = max(self._status["until"], last.until if last else 0)
        self._send_again(commit + self._settings.iterations)
        date_s = max(last.date_s if last else 0, self._publisher.found_date_s)
        if not last or commit > last.until:
            # A journal that was put back does not know which dates those iterations have had.
            date_s = max(date_s, self._settings.last_due(self._now_s()))
        if unclosed:
            log.warning("someone else has run the cycle from iteration %d", unclosed.first)
            journal.forget(unclosed)
        return self._add_cycle(commit, date_s)

    def _check_last_date(self) -> None:
        """No cycle closes before its date, so a last analysis in the future shows a wrong clock."""
        last, settings = self._journal.last_closed(), self._settings
        date_s = max(last.date_s if last else 0, self._publisher.found_date_s)
        if (ahead_s := date_s - self._now_s()) > MAX_AHEAD_S:
            raise ConflictError(
                f"The last analysis is dated {ahead_s:.0f} s ahead of the clock. Set the clock. Or "
                "if it is right now, move `latest` and the analyses that are dated ahead out of "
                f"the folder of --export, and remove {settings.records}."
            )

    def _is_overtaken(self, cycle: Cycle) -> bool:
        """Whether someone else has gone past an open cycle, or has published its date."""
        if self._status["until"] >= cycle.until:
            return self._status["until"] > cycle.until or cycle.date_s <= self._now_s()
        return cycle.date_s <= self._publisher.found_date_s

    def _rescheduled(self, cycle: Cycle, last: Cycle | None) -> Cycle:
        """An open cycle, with the date that the present settings give it."""
        settings = self._settings
        coming_s = settings.date_after(
            max(settings.last_due(self._now_s()), last.date_s if last else 0)
        )
        # No analysis is dated before a file that it has taken.
        newest_s = math.ceil(self._journal.newest_date_s(cycle.first))
        date_s = max(coming_s, settings.date_after(newest_s - 1))
        return replace(cycle, date_s=min(date_s, settings.date_after(cycle.date_s - 1)))

    def _send_again(self, until: int) -> None:
        """Sends the inputs that the simulation has lost, of those that begin by `until`."""
        due = [it for it in self._unchecked if it[1] <= until]
        self._unchecked = [it for it in self._unchecked if it[1] > until]
        for id, first in due:
            if self._journal.has_batch(id) and not self._simulation.batch(id):
                log.warning("the simulation lacks %s, so it is sent again", id)
                source = self._forecasts if forecast.ID.fullmatch(id) else self._taken
                source.send_again(id, first)
            else:
                self._taken.set_aside_if_taken_back(id, first)
        for first in sorted({first for id, first in due if forecast.ID.fullmatch(id)}):
            self._forecasts.renew(first)

    def _replace_lost(self) -> None:
        """Sends again what the simulation lists, but no node has held since a rescue."""
        for sequence in self._simulation.status().get("lost_batches", ()):
            for ack in self._simulation.batches(sequence, sequence + 1):
                log.warning("no node holds %s, so it is sent again", ack.id)
                if forecast.ID.fullmatch(ack.id):
                    self._forecasts.replace_lost(ack)
                else:
                    self._taken.send_lost_rows(ack)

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
            closed = self._close(self._open(cycle))
            self._simulation.run(closed.until, wait=False)
            # Someone else may have asked for more.
            commit = max(closed.until, self._simulation.status()["until"])
            self._intake.open(cycle := self._add_cycle(commit, closed.date_s))
            self._compute(closed)

    def _open(self, cycle: Cycle) -> Cycle:
        """Has a cycle take files, and gives it its first guess, which fixes its date."""
        if self._forecasts.date_of(cycle) != cycle.date_s:
            self._intake.open(cycle := self._skip_backlog(cycle))
            self._journal.save(cycle)
            self._forecasts.prepare(cycle)
            cycle = replace(cycle, date_s=self._forecasts.date_of(cycle) or cycle.date_s)
        self._intake.open(cycle)
        if cycle.date_s > self._now_s() + self._settings.period_s:
            log.warning(
                "the next cycle is at %s, since an input or the last analysis is dated ahead",
                cycle.date(),
            )
        return cycle

    def _close(self, cycle: Cycle) -> Cycle:
        """Waits for the cut-off, and until each file that is due has been tried."""
        settings = self._settings
        is_past = settings.backlog == "each" and cycle.date_s < settings.last_due(self._now_s())
        self._keep_up(cycle, is_past)
        self._wait_until(cycle.date_s + settings.cut_off_s)
        # While the cluster is away, the cycle stays open. `archive unset` lowers this count.
        if (count := self._simulation.status()["rewind_count"]) < self._journal.rewind_count():
            self._journal.set_rewind_count(count)
        if not self._forecasts.date_of(cycle):
            self._intake.open(cycle := self._skip_backlog(cycle))
        allowed_s, self._skipped_s = max(settings.deadline_s, self._skipped_s * CATCH_UP_SHARE), 0
        self._intake.close(math.inf if is_past else allowed_s)
        self._journal.save(closed := replace(cycle, is_closed=True))
        return closed

    def _keep_up(self, cycle: Cycle, is_past: bool) -> None:
        """Waits for the exports that this cycle would expire, but not beyond its deadline."""
        if (retention := self._simulation.retention) is not None:
            timeout_s = math.inf if is_past else self._settings.deadline_s
            self._publisher.keep_up(cycle.until - retention, timeout_s)

    def _skip_backlog(self, cycle: Cycle) -> Cycle:
        """Gives a cycle the latest date that is due."""
        date_s = self._settings.last_due(self._now_s())
        if date_s > cycle.date_s and self._settings.backlog == "merge":
            self._skipped_s += date_s - cycle.date_s
            missed, cycle = cycle, replace(cycle, date_s=date_s)
            log.warning("the cycles from %s on are merged into %s", missed.date(), cycle.date())
            metrics.missed_deadlines.inc()
            self._journal.save(cycle)
        return cycle

    def _wait_until(self, moment_s: float) -> None:
        while moment_s - self._now_s() > 2 * CHECK_PERIOD_S:
            time.sleep(CHECK_PERIOD_S)
            self._intake.check()
            self._simulation.status()
        time.sleep(max(moment_s - self._now_s(), 0))

    def _compute(self, cycle: Cycle) -> None:
        while True:
            with contextlib.suppress(UnavailableError):
                self._simulation.run(cycle.until, timeout_s=STALL_S, progress=False)
                break
            # This raises if the cluster is away.
            self._replace_lost()
        seconds = self._now_s() - cycle.date_s - self._settings.cut_off_s
        is_repeated = self._journal.published(cycle)[0]
        self._publish_through(cycle.until)
        if not is_repeated:
            self._measure(cycle, seconds)
        self._files.release_copies()

    def _publish_through(self, commit: int) -> None:
        """No analysis is published before the journal has its inputs, whoever has sent them."""
        self._recognise(commit)
        self._record_batches()
        self._record_set_aside(commit)
        self._check_guarded(commit)
        for cycle in (it for it in self._journal.due_through(commit) if it.until > self._checked):
            self._forecasts.check_start(cycle)
        self._checked = commit
        self._publisher.publish_through(commit)

    def _check_guarded(self, commit: int) -> None:
        """Raises if an analysis of an earlier release has come out otherwise this time."""
        due = self._journal.due_through(min(commit, self._journal.guarded_through()))
        for cycle in filter(self._guard.keeps_earlier, due):
            (made,) = self._simulation._commits(cycle.until, cycle.until + 1)
            if made["digest"] != self._journal.published(cycle)[0]:
                raise self._guard.refusal(
                    cycle,
                    "they were begun before an upgrade, and a file is gone or is read otherwise "
                    "now, or --forecast gives other values",
                )

    def _recognise(self, commit: int) -> None:
        """Keeps a sound state, once the simulation is known to be the journal's."""
        if not self._is_recognised:
            recognition.learn_origin(self._simulation, commit, self._journal, self._settings)
            if self._journal.origin():
                self._is_recognised = True
                sound_state.keep(self._simulation, self._settings)

    def _record_batches(self) -> None:
        acks = self._simulation.batches(self._journal.recorded())
        while page := list(itertools.islice(acks, PAGE_BATCHES)):
            self._journal.record(page)

    def _record_set_aside(self, commit: int) -> None:
        """Notes what an operator has set aside, for when its failure is repeated."""
        status, since = self._simulation.status(), self._journal.set_aside_through()
        if status["set_aside_count"]:
            first = next(self._simulation._commits(since, None))
            for ack in self._simulation.batches(first["sequences"][0]):
                if ack.is_set_aside:
                    self._journal.set_aside([ack.id], int(ack.end(status["model"]["lifetime"])))
        self._journal.set_set_aside_through(commit)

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
