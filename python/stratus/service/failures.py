"""Finds out, by trials, what has made the model fail.

A failure that names a batch shows only where the model noticed. A file is blamed only if it fails
on the sound state too. Otherwise the state may be at fault, which setting files aside cannot mend.
"""

import bisect
import enum
from collections.abc import Sequence
from typing import Any

from stratus import errors
from stratus.client.history import Ack
from stratus.client.simulation import Simulation
from stratus.service import sound_state
from stratus.service.site import Site
from stratus.service.sound_state import State
from stratus.service.trials import Trials

#: A message names at most this many inputs.
MAX_NAMED = 20
#: How many batches are searched for the last that counted.
MAX_SEARCHED = 1000

#: An assignment, or all the batches of one file.
Input = list[Ack]


class Outcome(enum.Enum):
    """What some files do by themselves on a state."""

    FAILS = enum.auto()
    PASSES = enum.auto()
    #: Any file passes where it has no effect, as on a cold start. That proves nothing.
    NO_EFFECT = enum.auto()
    #: The state cannot be read, or the model fails on it with no input.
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
        self._sound = sound_state.find(status, site.settings)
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

        Raises `ModelError` if it repeats, but no input that can be set aside is proved its cause.
        Raises `CapacityError` if no trial fits.
        """
        assignments, files = self._assignments, self._files
        decided = self._journal.set_aside_from(self._failed)
        if again := next((it for it in assignments + files if it[0].id in decided), None):
            return again
        named = next((it for it in files if self._failure["batch"] in (a.id for a in it)), None)
        try:
            return self._culprit_by_trials(named)
        except errors.CapacityError as refusal:
            why = f"Make room for a fork, in which to find the cause: {refusal}"
            raise errors.CapacityError(str(self._stop(named, why))) from refusal

    def _culprit_by_trials(self, named: Input | None) -> Input | None:
        assignments, files = self._assignments, self._files
        if not named and not self._fails(assignments + files):
            return None
        if assignments and (self._fails(assignments) or not self._fails(files)):
            if self._fails([]):
                raise self._stop(None, "It fails with no input too.")
            return assignments[-1]
        suspects = [named] if named else self._failing_files()
        self._require_proof(suspects)
        return suspects[-1]

    def _failing_files(self) -> list[Input]:
        """A file that fails alone. Or several, of which the last is one too many, as for a sum."""
        assignments, files = self._assignments, self._files
        counts = range(len(files))
        count = bisect.bisect_left(counts, True, key=lambda n: self._fails(assignments + files[:n]))
        if not count:
            raise self._stop(None, "It fails with no observations too.")
        last = files[count - 1]
        return [last] if self._fails([*assignments, last]) else files[:count]

    def _require_proof(self, suspects: list[Input]) -> None:
        """Raises unless the files fail on the sound state, or if they pass on a later one."""
        suspect, sound = suspects[-1], self._sound
        began = min(it[0].first_iteration for it in suspects) - 1
        start = max(began, self._oldest)
        others = self._earlier_inputs(suspect)
        newest = max((it.first_iteration for it in others), default=0)
        states = dict.fromkeys([State(start), State(self._oldest)])
        exports = self._analyses if newest <= self._oldest else None
        if exports and (cycle := self._journal.last_through(newest - 1)):
            states[State(cycle.until, exports.link(cycle))] = None
        for state in states:
            is_worth_trying = (sound.commit if sound else -1) < state.commit < max(newest, began)
            if is_worth_trying and self._outcome(suspects, start, state) is Outcome.PASSES:
                raise self._spoilt(suspect, state.commit, others)
        if not sound:
            raise self._unproved(suspect, "no state is known to be sound", others)
        outcome = self._outcome(suspects, start, sound)
        if outcome is Outcome.PASSES:
            raise self._spoilt(suspect, sound.commit, others)
        if outcome is Outcome.UNKNOWN:
            raise self._unproved(suspect, f"it cannot be tried on commit {sound.commit}", others)
        if outcome is Outcome.NO_EFFECT and not self._fails_after_spin_up(suspects, start, sound):
            raise self._unproved(suspect, f"it has no effect on commit {sound.commit}", others)

    def _fails_after_spin_up(self, suspects: list[Input], start: int, sound: State) -> bool:
        """Whether the files fail on what the model makes of a state in one cycle with no input."""
        earlier = max(start - self._settings.iterations, self._oldest, sound.commit)
        return earlier < start and self._outcome(suspects, earlier, sound) is Outcome.FAILS

    def _earlier_inputs(self, suspect: Input) -> list[Ack]:
        """The latest inputs that have had a part in the state that the suspect has read."""
        acks = self._simulation.batches(max(suspect[0].sequence - MAX_SEARCHED, 0))
        begun = (it for it in acks if it.first_iteration <= self._failed and it not in suspect)
        return [
            it
            for it in begun
            if it.lifetime != 0 and (it.is_assignment or it.first_iteration < self._failed)
        ]

    def _spoilt(self, suspect: Input, commit: int, others: list[Ack]) -> errors.ModelError:
        ids = [it.id for it in others if it.first_iteration > commit][-MAX_NAMED:]
        return self._stop(
            suspect,
            f"But it passes on commit {commit}, so the state has been spoilt since. The "
            f"latest inputs were {ids}. Restore a commit from before the bad one.",
        )

    def _unproved(self, suspect: Input, reason: str, others: list[Ack]) -> errors.ModelError:
        return self._stop(
            suspect,
            f"But {reason}, so nothing shows whether the file is bad or the state is spoilt. "
            f"The latest inputs were {[it.id for it in others[-MAX_NAMED:]]}. If one of them is "
            "bad, restore a commit from before it. If a commit is sound and observations have an "
            f"effect on it, tag it `{sound_state.TAG}`, and files will be tried on that.",
        )

    def _fails(self, inputs: Sequence[Input]) -> bool:
        """Whether the iteration fails with only these inputs."""
        return not self._trial(inputs, self._failed - 1, None)

    def _outcome(self, suspects: list[Input], start: int, state: State) -> Outcome:
        """Tries the iterations after `start` with only these files, from the cells of `state`."""
        try:
            cells = state.export or (
                None if state.commit == start else self._simulation.read(state.commit)
            )
            if not (without := self._trial([], start, cells)):
                return Outcome.UNKNOWN
            if not (digest := self._trial(suspects, start, cells)):
                return Outcome.FAILS
            return Outcome.NO_EFFECT if digest == without else Outcome.PASSES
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
