"""Follows a script that is run again through the history that its first run made.

A run with a stop rule names no commit, so what it means depends on where the script has got to.
The acknowledgments of the batches that it has sent again say where that is.
"""

from typing import Any

from stratus.client.history import Ack, listed
from stratus.client.transport import Transport
from stratus.client.waiting import committed
from stratus.stop import Below


class ScriptPlace:
    """The place of one handle's calls in a simulation's history."""

    def __init__(self) -> None:
        #: The first iterations of the input since the last run, or where a repeated run ended.
        self._reached: set[int] = set()

    def note_input(self, ack: Ack) -> None:
        """A batch or an assignment was sent, for the first time or again."""
        self._reached.add(ack.first_iteration)

    def note_run(self, until: int, *, is_repeated: bool) -> None:
        """A run was asked for. Once one has work to do, the script is at the newest commit."""
        self._reached = {max(*self._reached, until)} if is_repeated and self._reached else set()

    def finished_run(
        self, transport: Transport, path: str, until: int, stop: Below, timeout_s: float
    ) -> dict[str, Any] | None:
        """The answer to a run with a rule from this place, if the history has its last commit."""
        if not self._reached or (first := max(self._reached.copy())) > until:
            return None

        def page(query: str) -> Any:
            return transport.json("GET", f"{path}/history?{query}", timeout_s=timeout_s)

        status = transport.json("GET", path, timeout_s=timeout_s)
        for commit in listed(page, "commits", first, min(committed(status), until) + 1):
            if commit["iteration"] == until or stop.is_met(commit["statistics"]):
                self._reached = set()
                return status | {"stop_from": commit["iteration"]}
        return None
