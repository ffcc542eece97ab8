"""Follows a script that is run again through the history that its first run made.

A run with a stop rule names no commit, so what it means depends on where the script has got to.
A handle is taken for such a script only while all that it has done was done before: it has sent the
simulation's first batches again, with none left out, and has asked for no new iteration.

Input that the handle has not sent is either the script's own, from later on, or another client's,
which the rule must take in. The history cannot tell them apart, so a script that sends new input
after a rule first tells the cluster that the simulation `has_cycles`.
"""

from collections.abc import Callable, Iterator
from typing import Any

from stratus.client.history import Ack, listed
from stratus.client.waiting import committed
from stratus.errors import ConflictError
from stratus.stop import Below

#: Gives the answer of a route below the simulation's path.
Get = Callable[[str], dict[str, Any]]


class ScriptPlace:
    """The place of one handle's calls in the history of the simulation that it describes.

    Args:
        is_at_start: Whether the handle is from a call that defines the simulation.
    """

    def __init__(self, description: dict[str, Any], *, is_at_start: bool) -> None:
        self._old_batches: int = description["batch_count"]
        self._first_commit: int = description["first"]
        #: The commit that the script has got to.
        self.commit = self._first_commit
        self.is_at_start = is_at_start and committed(description) > self._first_commit
        #: Whether all that the handle has done was done before.
        self.is_repeating = self._old_batches > 0 or self.is_at_start
        #: The first iteration of each batch that was sent again, by its sequence.
        self._resent: dict[int, int] = {}
        #: The last rule that was met and its commit, unless any input has come since.
        self._met: tuple[Below, int] | None = None
        self._has_had_rule = False
        #: Whether the script has asked for the newest commit, and whether it gave no first state.
        self.has_looked = self.lacks_initial = False
        #: The commit that a rule gave from before the first input, which is yet to be sent again.
        self._spun_up_to: int | None = None
        self.old_commit = committed(description)
        self.has_run = self._has_run_further = self._has_resent = False
        #: Whether the history has answered one of its rules.
        self._has_followed = False
        self.has_cycles: bool = description["has_cycles"]

    @property
    def would_begin_cycles(self) -> bool:
        """Whether the cluster must be told before this handle sends new input."""
        return self._has_had_rule and not self.has_cycles

    @property
    def may_be_behind(self) -> bool:
        """Whether this may be a script that runs again, and has later commits yet to pass."""
        is_again = self.is_repeating and (self._has_begun or not self.lacks_initial)
        return self.is_at_start and is_again and self.commit < self.old_commit

    @property
    def may_keep_later(self) -> bool:
        """As `may_be_behind`, but also if new input has come with the old, as a late file does."""
        is_again = self.is_at_start and self._has_resent and self.commit < self.old_commit
        return (self.may_be_behind or is_again) and not self._has_run_further

    @property
    def _has_begun(self) -> bool:
        return bool(self._resent) or self.commit > self._first_commit

    @property
    def _is_from_first(self) -> bool:
        return self.is_at_start and not (self.has_looked or self.lacks_initial)

    def check_sending(self, is_new: Callable[[], bool]) -> None:
        """Raises if a program was answered as a script that runs again, and is none."""
        has_skipped = self._spun_up_to is not None and self.is_repeating and not self._resent
        if has_skipped and (self.may_be_behind or self.commit == self._spun_up_to) and is_new():
            raise ConflictError(
                f"A stop rule gave this program commit {self._spun_up_to}, as a script that runs "
                "again, but its next input is new. To go on from the newest commit, use "
                "`cluster.open`."
            )

    def note_input(self, ack: Ack, *, is_booked: bool) -> None:
        """A batch or an assignment was sent, for the first time or again."""
        self._has_resent |= ack.sequence < self._old_batches
        self.is_repeating &= ack.sequence < self._old_batches
        if self.is_repeating and ack.sequence not in self._resent:
            self._resent[ack.sequence] = ack.first_iteration
            self.commit = max(self.commit, 0 if is_booked else ack.first_iteration - 1)
            self._met = self._met if ack.first_iteration > self.commit + 1 else None

    def note_run(self, status: dict[str, Any], until: int, stop: Below | None) -> None:
        """The cluster was asked for a run, and answered with this status."""
        self.has_run = True
        self._has_run_further |= min(until, status["until"]) > self.old_commit
        self.is_repeating &= committed(status) >= min(until, status["until"])
        if not stop and until > self.commit:
            has_input = any(self.commit < it <= until for it in self._resent.copy().values())
            self.commit, self._met = until, None if has_input else self._met

    def earlier_inputs(self, get: Get) -> Iterator[dict[str, Any]]:
        """The acknowledgments from before this handle was made."""
        return _history(get, "batches", 0, self._old_batches)

    def finished_run(self, get: Get, until: int, stop: Below) -> dict[str, Any] | None:
        """The answer to a run with a rule from this place, if the history has its last commit."""
        self._has_had_rule = self.has_run = True
        resent = self._resent.copy()
        has_cycles_left = self.has_cycles and max(resent, default=0) + 1 < self._old_batches
        is_job = self.has_looked and not self.is_at_start
        is_under_way = self._has_followed or until < self.old_commit
        is_under_way |= has_cycles_left and not is_job
        is_resending = resent and (is_under_way or (self.is_at_start and not self.has_looked))
        if not (self.is_repeating and (is_resending or self._is_from_first)):
            return None
        status = get("")
        if (last := self._end_of_cycle(get, status, resent, until)) is None:
            return None
        if self._met and self._met[0] == stop and self._met[1] <= until:
            return status | {"stop_from": self._met[1]}
        has_input = self.commit == self._first_commit or self.commit + 1 in resent.values()
        for commit in _history(get, "commits", self.commit + has_input, min(until, last) + 1):
            if (is_met := stop.is_met(commit["statistics"])) or commit["iteration"] == until:
                self.commit, self._has_followed = commit["iteration"], True
                self._met = (stop, self.commit) if is_met else None
                has_skipped = not resent and status["first_sequence"] < self._old_batches
                self._spun_up_to = self.commit if has_skipped and status["has_cycles"] else None
                return status | {"stop_from": self.commit}
        return None

    def _end_of_cycle(
        self, get: Get, status: dict[str, Any], resent: dict[int, int], until: int
    ) -> int | None:
        """The last commit before the script's next input. `None` if this is no such script."""
        newest, count, own = committed(status), status["batch_count"], status["first_sequence"]
        first, end = min(resent, default=own), max(resent, default=own - 1) + 1
        # A fork of storage format 9 does not say which batches it has inherited.
        skipped = (it["first_iteration"] for it in _history(get, "batches", own, first))
        if len(resent) < end - first or any(it > self._first_commit for it in skipped):
            return None
        later = (it["first_iteration"] for it in _history(get, "batches", end, count))
        if (entry := next(later, None)) is None:
            return None if until < newest and not self.is_at_start else newest
        if not status["has_cycles"] and (not resent or newest + 1 in (entry, *later)):
            return None
        return min(newest, entry - 1)


def _history(get: Get, what: str, start: int, end: int) -> Iterator[dict[str, Any]]:
    return listed(lambda query: get(f"/history?{query}"), what, start, end)
