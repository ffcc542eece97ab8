"""Finds out, by trials, what has made the model fail.

A failure that names a batch shows only where the model noticed. The batch is blamed if it fails on
earlier states too. Otherwise the state is at fault, which setting batches aside cannot mend.
"""

import bisect
import enum
import functools
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from stratus import errors
from stratus.client.history import Ack
from stratus.client.simulation import Simulation
from stratus.service import first_state
from stratus.service.site import Site
from stratus.service.trials import Trials

#: A message names at most this many inputs.
MAX_NAMED = 20
#: How many batches are searched for the last that counted.
MAX_SEARCHED = 1000

#: An assignment, or all the batches of one file.
Input = list[Ack]


class Outcome(enum.Enum):
    """What an input does alone on some state."""

    FAILS = enum.auto()
    PASSES = enum.auto()
    #: Any file passes where it has no effect, as on a cold start. That proves nothing.
    NO_EFFECT = enum.auto()
    #: The state cannot be read.
    UNKNOWN = enum.auto()


class Inquiry:
    """One failure, of a simulation that has committed all the iterations before it."""

    def __init__(self, simulation: Simulation, site: Site, trials: Trials) -> None:
        self._simulation, self._trials, self._settings = simulation, trials, site.settings
        self._analyses = site.publisher.analyses
        self._journal = journal = site.journal
        status = simulation.status()
        self._failure: dict[str, Any] = status["failure"]
        self._failed, self._oldest = self._failure["iteration"], status["oldest"]
        self._lifetime = status["model"]["lifetime"]
        acks = simulation.history(self._oldest).batches
        self._acks = [it for it in acks if it.first_iteration <= self._failed]
        # The journal tells which batches are one file's, and may not have heard of them all.
        journal.add_batches(self._acks)
        inputs: dict[tuple[str, int], Input] = {}
        for ack in (it for it in self._acks if self._failed < it.end(self._lifetime)):
            name, _ = journal.file_of(ack.id, ack.first_iteration)
            inputs.setdefault((name, ack.first_iteration), []).append(ack)
        self._assignments = [it for it in inputs.values() if it[0].is_assignment]
        self._files = [it for it in inputs.values() if not it[0].is_assignment]

    def culprit(self) -> Input | None:
        """The input to set aside, or `None` if the failure does not repeat.

        Raises `ModelError` if it repeats, but no input that can be set aside is its cause.
        Raises `CapacityError` if only a trial could tell, and none fits.
        """
        assignments, files = self._assignments, self._files
        decided = self._journal.set_aside_from(self._failed)
        if again := next((it for it in assignments + files if it[0].id in decided), None):
            return again
        named = next((it for it in files if self._failure["batch"] in (a.id for a in it)), None)
        try:
            return self._culprit_by_trials(named)
        except errors.CapacityError:
            if not named:
                raise
        # With no room for a trial, the failure is believed, but not for one cycle after another.
        if self._follows_a_culprit(named):
            why = "So did the file before it. Make room for a fork, in which to try it."
            raise errors.CapacityError(str(self._stop(named, why)))
        return named

    def _follows_a_culprit(self, suspect: Input) -> bool:
        """Whether the last batch before those of its cycle has been set aside."""
        began = suspect[0].first_iteration
        first = min(it.sequence for it in self._acks if it.first_iteration == began)
        return any(it.is_set_aside for it in self._simulation.batches(max(first - 1, 0), first))

    def _culprit_by_trials(self, named: Input | None) -> Input | None:
        assignments, files = self._assignments, self._files
        if not named and not self._fails(assignments + files):
            return None
        if assignments and (self._fails(assignments) or not self._fails(files)):
            return assignments[-1]
        suspect = named
        if not suspect:
            counts = range(len(files))
            count = bisect.bisect_left(
                counts, True, key=lambda n: self._fails(assignments + files[:n])
            )
            if not count:
                raise self._stop(None, "It fails with no observations too.")
            if not self._fails([*assignments, suspect := files[count - 1]]):
                # It is one file too many, as when a sum overflows.
                return suspect
        self._check_states(suspect)
        return suspect

    def _check_states(self, suspect: Input) -> None:
        """Raises if the suspect passes alone, on a state from before some other input."""
        began = suspect[0].first_iteration - 1
        start = max(began, self._oldest)
        acks = self._simulation.batches(max(suspect[0].sequence - MAX_SEARCHED, 0))
        begun = (it for it in acks if it.first_iteration <= self._failed and it not in suspect)
        others = [
            it
            for it in begun
            if it.lifetime != 0 and (it.is_assignment or it.first_iteration < self._failed)
        ]
        newest = max((it.first_iteration for it in others), default=0)
        states: dict[int, Path | None] = dict.fromkeys([start, self._oldest])
        if self._analyses and newest <= self._oldest:
            cycle = self._journal.last_through(newest - 1)
            states |= {cycle.until: self._analyses.link(cycle)} if cycle else {}
        first = {k: it for k, it in first_state.find(self._settings).items() if k < self._oldest}
        unaffected: dict[int, Path | None] = {}
        for commit, export in (states | first).items():
            if commit < max(newest, began):
                outcome = self._outcome(suspect, start, commit, export)
                if outcome is Outcome.PASSES:
                    raise self._spoilt(suspect, commit, others)
                if outcome is Outcome.NO_EFFECT:
                    unaffected[commit] = export
        # A spoilt state must not cost one file after another, so a second file needs more proof.
        if unaffected and self._follows_a_culprit(suspect):
            commit = min(unaffected)
            self._check_warm_states(suspect, start, commit, unaffected[commit], others)

    def _check_warm_states(
        self, suspect: Input, start: int, cold: int, export: Path | None, others: list[Ack]
    ) -> None:
        """Raises unless a suspect that has no effect on commit `cold` fails on a sound state.

        That is the first state on which it has an effect, if other files have counted since. Or it
        is what the model makes of `cold` with no input.
        """
        commit, outcome = self._first_effect(suspect, start, cold)
        later = [it for it in others if it.first_iteration > commit]
        if outcome is Outcome.PASSES:
            raise self._spoilt(suspect, commit, others)
        if outcome is Outcome.FAILS and any(
            it.rows and not (it.is_assignment or it.is_set_aside) for it in later
        ):
            return
        earlier = max(start - self._settings.iterations, self._oldest, cold)
        if self._outcome(suspect, earlier, cold, export) is not Outcome.FAILS:
            raise self._spoilt(suspect, cold, others)

    def _first_effect(self, suspect: Input, start: int, cold: int) -> tuple[int, Outcome]:
        """The first analysis after commit `cold` on which an input fails or has an effect."""
        states: list[tuple[int, Path | None]] = []
        for cycle in (it for it in self._journal.cycles_after(cold) if it.until < start):
            if cycle.until >= self._oldest:
                states.append((cycle.until, None))
            elif self._analyses and (link := self._analyses.link(cycle)).exists():
                states.append((cycle.until, link))
            else:
                # The input might have passed on this one, so later failures prove nothing.
                break
        outcome = functools.cache(lambda n: self._outcome(suspect, start, *states[n]))

        def has_effect(number: int) -> bool:
            return outcome(number) in (Outcome.FAILS, Outcome.PASSES)

        # An exponential search, since a spin-up is short and there may be years of analyses.
        end = 1
        while end < len(states) and not has_effect(end - 1):
            end *= 2
        found = bisect.bisect_left(range(min(end, len(states))), True, end // 2, key=has_effect)
        if found == len(states):
            return cold, Outcome.NO_EFFECT
        return states[found][0], outcome(found)

    def _spoilt(self, suspect: Input, commit: int, others: list[Ack]) -> errors.ModelError:
        ids = [it.id for it in others if it.first_iteration > commit][-MAX_NAMED:]
        return self._stop(
            suspect,
            f"But it passes on commit {commit}, so the state has been spoilt since. The "
            f"latest inputs were {ids}. Restore a commit from before the bad one.",
        )

    def _fails(self, inputs: Sequence[Input]) -> bool:
        """Whether the iteration fails with only these inputs."""
        return not self._trial(inputs, self._failed - 1, None)

    def _outcome(self, suspect: Input, start: int, commit: int, export: Path | None) -> Outcome:
        """Tries the iterations after `start` with one input alone, from the cells of `commit`."""
        try:
            state = export or (None if commit == start else self._simulation.read(commit))
            if not (digest := self._trial([suspect], start, state)):
                return Outcome.FAILS
            return Outcome.NO_EFFECT if digest == self._trial([], start, state) else Outcome.PASSES
        except (errors.InvalidError, errors.ExpiredError):
            # This raises if it is the handle that has expired.
            self._simulation.status()
            return Outcome.UNKNOWN

    def _trial(self, inputs: Sequence[Input], start: int, state: Any) -> str | None:
        """The digest after a run from `start` with these inputs and any other `state`, if any."""
        kept = {ack.id: ack for it in inputs for ack in it}
        live = (
            it for it in self._acks if max(start + 1, it.first_iteration) < it.end(self._lifetime)
        )
        without = [it.id for it in live if it.id not in kept]
        iterations = range(start + 1, self._failed + 1)
        return self._trials.digest(iterations, list(kept.values()), without, state)

    def _stop(self, suspect: Input | None, why: str) -> errors.ModelError:
        lines = [f"{self._simulation.name} failed: {self._failure['message']}"]
        if suspect:
            ids = [it.id for it in suspect]
            why = (
                f"{ids[0]} fails. {why} Or to go on without this file, call `sim.set_aside({ids})`."
            )
        return errors.ModelError("\n".join([*lines, why, "New files wait in the watched folder."]))
