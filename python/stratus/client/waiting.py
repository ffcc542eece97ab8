"""Waits for a commit, shows progress, and explains why a commit is late or impossible."""

import contextlib
import math
import time
from typing import Any

from stratus import errors
from stratus.client.history import listed
from stratus.client.transport import LONG_TIMEOUT_FACTOR, Transport
from stratus.progress import bar
from stratus.status import describe_wait
from stratus.stop import Below

#: Each long poll lasts this long, which limits the delay if its node is paused.
POLL_S = 1
#: The first poll is shorter, since a progress bar appears only after it.
FIRST_POLL_S = 0.25
STALLED_S = 3.0
#: The least time that a request is given, however little is left of a caller's limit.
MIN_REQUEST_S = 1.0
#: The time for the one request of a call whose limit is 0, which only looks.
LOOK_S = 10.0


class Limit:
    """The time that a caller allows for all the requests of one call. `None` is no limit."""

    def __init__(self, timeout_s: float | None) -> None:
        self.timeout_s = math.inf if timeout_s is None else timeout_s
        self._deadline = time.monotonic() + self.timeout_s

    @property
    def left_s(self) -> float:
        return self._deadline - time.monotonic()

    def cut(self, timeout_s: float) -> float:
        """A request's timeout, shortened to the time that is left."""
        return min(timeout_s, max(self.left_s, MIN_REQUEST_S) if self.timeout_s else LOOK_S)


class Wait:
    """One wait for iteration `until` of the simulation that `status` describes.

    If the caller `asked` for that iteration and the simulation's target falls below it, then the
    run was cancelled. With `stop`, the first commit from the status's `stop_from` on that meets
    the rule also ends the wait. It is found in the history, which no other caller can change.
    """

    def __init__(
        self,
        transport: Transport,
        status: dict[str, Any],
        until: int,
        *,
        asked: bool,
        stop: Below | None = None,
    ) -> None:
        self._transport, self.status, self._until, self._asked = transport, status, until, asked
        self._id, self._name = status["id"], status["name"]
        self._path = f"/v1/simulations/~{status['identity']}"
        self._is_silent = False
        self._stop, self._unchecked = stop, status["stop_from"] if stop else until
        #: The commit that ends the wait, as far as is known now.
        self.goal = until
        #: Whether a run has been on its way to that iteration.
        self.was_due = False

    def finish(self, limit: Limit, progress: bool | None) -> int:
        """Returns the newest commit, once the iteration is committed."""
        moved = time.monotonic()
        seen, until = committed(self.status), self._until
        with bar(progress if seen < until else False, self._name, until - seen, "it") as shown:
            while not self._has_ended(limit):
                self._check_can_reach()
                if limit.left_s <= 0:
                    raise self._timed_out(limit.timeout_s, seen)
                self._poll(until if shown.disable else seen + 1, limit)
                if (now := committed(self.status)) > seen:
                    shown.set_postfix_str("", refresh=False)
                    shown.update(min(now, until) - seen)
                    seen, moved = now, time.monotonic()
                elif not shown.disable and time.monotonic() - moved > STALLED_S:
                    shown.set_postfix_str(self._held_up_by().removeprefix(", "))
        return seen

    def _has_ended(self, limit: Limit) -> bool:
        def page(route: str) -> Any:
            timeout_s = limit.cut(self._transport.timeout_s)
            return self._transport.json("GET", self._path + route, timeout_s=timeout_s)

        newest = committed(self.status)
        for commit in listed(page, "commits", self._unchecked, min(newest + 1, self.goal)):
            if self._stop and self._stop.is_met(commit["statistics"]):
                self.goal = commit["iteration"]
                break
            self._unchecked = commit["iteration"] + 1
        return newest >= self.goal

    def _poll(self, iteration: int, limit: Limit) -> None:
        if self.status["until"] < iteration:
            # Nobody has asked for that iteration yet, so the node answers at once.
            time.sleep(0.02)
        held_s = round(min(POLL_S, max(limit.left_s, 0.01)), 3)
        timeout_s = limit.cut(self._transport.timeout_s * LONG_TIMEOUT_FACTOR)
        path = f"{self._path}/wait?until={iteration}&timeout_s={held_s}"
        if self._stop and self.status["stopped_at"] is None:
            path += "&or_stopped=true"
        try:
            self.status = self._transport.json("GET", path, timeout_s=timeout_s, held_s=held_s)
        except errors.UnavailableError:
            if limit.left_s > 0:
                raise
            self._is_silent = True
        except KeyboardInterrupt as interrupt:
            interrupt.add_note(f"{self._name} is unharmed. `run` waits again; `cancel` stops it.")
            raise

    def _check_can_reach(self) -> None:
        status = self.status
        failure = status["failure"]
        # The iterations before the one that failed are still committed.
        if failure and failure["iteration"] <= self._until:
            batch = failure["batch"]
            changes = ([] if batch is None else [f"without=[{batch!r}]"]) + ["model=corrected"]
            aside = "" if batch is None else f"`sim.set_aside({batch!r})`, "
            forks = " or ".join(f"`sim.fork(name, {it}, later_batches=True)`" for it in changes)
            raise errors.ModelError(
                f"{self._name} failed: {failure['message']}\n"
                f"It stays at commit {status['committed']}. Go on with {aside}{forks}."
            )
        if self._asked and status["until"] < self._until:
            raise errors.CancelledError(
                f"{self._name} was cancelled, and stops at iteration {status['until']}. "
                "`run` carries on from there."
            )
        self.was_due |= status["until"] >= self._until
        if self.was_due and status["stopped_at"] == status["until"] < self._until:
            raise errors.CancelledError(
                f"A rule has stopped {self._name} at iteration {status['until']}, before "
                f"{self._until}. Read that commit, or call `run` to carry on from there."
            )

    def _timed_out(self, timeout_s: float, seen: int) -> errors.UnavailableError:
        advice = "It goes on; wait again, or `cancel` it"
        if self._is_silent:
            advice = "The cluster did not answer the last request; see `stratus status`"
        if self.status["until"] < self._until:
            advice = f"Nobody has asked for that iteration; `run({self._until})` does"
        return errors.UnavailableError(
            f"After {timeout_s:g} s, {self._name} is at iteration {seen} of {self._until}"
            f"{self._held_up_by()}. {advice}."
        )

    def _held_up_by(self) -> str:
        with contextlib.suppress(errors.UnavailableError):
            status = self._transport.json("GET", "/v1/status", timeout_s=2, kind="status")
            for simulation in status["simulations"]:
                if simulation["id"] == self._id and simulation["waiting_for"]:
                    return f", waiting for {describe_wait(simulation, status['nodes'])}"
        return ""


def first_status(transport: Transport, path: str, until: int, limit: Limit) -> Any:
    """A simulation's status after a brief wait for `until`, with which it shares a log entry."""
    timeout_s = limit.cut(transport.timeout_s)
    held_s = round(max(min(FIRST_POLL_S, limit.left_s, timeout_s / 2), 0), 3)
    path = f"{path}/wait?until={max(until, 0)}&timeout_s={held_s}"
    return transport.json("GET", path, timeout_s=timeout_s, held_s=held_s)


def committed(status: dict[str, Any]) -> int:
    """The newest commit in a simulation's status, or -1 while its initial state is loading."""
    return -1 if status["committed"] is None else status["committed"]
