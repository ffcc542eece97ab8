"""Follows a script that is run again through the history that its first run made.

A run with a stop rule names no commit, so what it means depends on where the script has got to.
A handle is taken for such a script only while all that it has done was done before: it has sent the
simulation's first batches again, with none left out, and has asked for no new iteration.
"""

from collections.abc import Callable
from typing import Any

from stratus.client.history import Ack, listed
from stratus.client.waiting import committed
from stratus.stop import Below

#: Gives the answer of a route below the simulation's path.
Get = Callable[[str], dict[str, Any]]


class ScriptPlace:
    """The place of one handle's calls in the history of the simulation that it describes."""

    def __init__(self, description: dict[str, Any]) -> None:
        self._old_batches: int = description["batch_count"]
        self._is_repeating = self._old_batches > 0
        self._first_commit = self._commit = description["first"]
        #: The first iteration of each batch that was sent again, by its sequence.
        self._resent: dict[int, int] = {}
        #: The last rule that was met and its commit, unless any input has come since.
        self._met: tuple[Below, int] | None = None

    def note_input(self, ack: Ack, *, is_booked: bool) -> None:
        """A batch or an assignment was sent, for the first time or again."""
        self._is_repeating &= ack.sequence < self._old_batches
        if self._is_repeating and ack.sequence not in self._resent:
            self._resent[ack.sequence], self._met = ack.first_iteration, None
            self._commit = max(self._commit, 0 if is_booked else ack.first_iteration - 1)

    def note_run(self, status: dict[str, Any], until: int, stop: Below | None) -> None:
        """The cluster was asked for a run, and answered with this status."""
        self._is_repeating &= committed(status) >= min(until, status["until"])
        if not stop and until > self._commit:
            has_input = any(self._commit < it <= until for it in self._resent.copy().values())
            self._commit, self._met = until, None if has_input else self._met

    def finished_run(self, get: Get, until: int, stop: Below) -> dict[str, Any] | None:
        """The answer to a run with a rule from this place, if the history has its last commit."""
        if not (self._is_repeating and (resent := self._resent.copy())):
            return None

        def history(what: str, start: int, end: int) -> Any:
            return listed(lambda query: get(f"/history?{query}"), what, start, end)

        def entry_of(sequence: int) -> int:
            return next(history("batches", sequence, sequence + 1))["first_iteration"]

        status, (first, end) = get(""), (min(resent), max(resent) + 1)
        newest, count = committed(status), status["batch_count"]
        # A fork's first batches are those that it has not inherited.
        if len(resent) < end - first or (first and entry_of(first - 1) > self._first_commit):
            return None
        is_last_cycle = end == count
        is_waiting = (it["first_iteration"] == newest + 1 for it in history("batches", end, count))
        if (is_last_cycle and until < newest) or any(is_waiting):
            return None
        if self._met and self._met[0] == stop and self._met[1] <= until:
            return status | {"stop_from": self._met[1]}
        has_input = self._commit == self._first_commit or self._commit + 1 in resent.values()
        start = self._commit + has_input
        last = min(until, newest, newest if is_last_cycle else entry_of(end) - 1)
        for commit in history("commits", start, last + 1):
            if (is_met := stop.is_met(commit["statistics"])) or commit["iteration"] == until:
                self._commit = commit["iteration"]
                self._met = (stop, self._commit) if is_met else None
                return status | {"stop_from": self._commit}
        return None
