"""The calls that ask for iterations, wait for them and stop them."""

import importlib
from collections.abc import Iterable
from typing import TYPE_CHECKING, Any, Literal, overload

from stratus import errors
from stratus.client.checking import run_pending
from stratus.client.iterations import commit_at
from stratus.client.lease import keep_last_result
from stratus.client.reading import Reading
from stratus.client.rule_search import RuleSearch
from stratus.client.stored_model import warn_if_doubtful
from stratus.client.waiting import Limit, Wait, committed, first_status
from stratus.mesh.failures import naming_cells
from stratus.stop import Below, position

if TYPE_CHECKING:
    import xarray as xr

    from stratus.crosscheck import CrossCheck


class Running(Reading):
    """The part of `Simulation` that runs."""

    _check: "CrossCheck | None" = None
    #: Whether the stored module is known to be this compiler's, or its user has been told.
    _is_vouched_for = False

    @property
    def grid(self) -> Any:
        raise NotImplementedError

    @overload
    def run(
        self,
        until: Any,
        *,
        stop: Below | None = None,
        after: Any = None,
        wait: Literal[True] = True,
        timeout_s: float | None = None,
        progress: bool | None = None,
    ) -> "xr.Dataset": ...

    @overload
    def run(
        self,
        until: Any,
        *,
        stop: Below | None = None,
        after: Any = None,
        wait: bool,
        timeout_s: float | None = None,
        progress: bool | None = None,
    ) -> "xr.Dataset | None": ...

    def run(
        self,
        until: Any,
        *,
        stop: Below | None = None,
        after: Any = None,
        wait: bool = True,
        timeout_s: float | None = None,
        progress: bool | None = None,
    ) -> "xr.Dataset | None":
        """Asks for iterations up to `until`, a number or a time. Returns that commit, lazily.

        It is commit `until` even if the simulation has already gone further, as in a script that
        runs again. If that commit has expired, reading its values raises `ExpiredError`.

        The cluster does the work, so it goes on after Ctrl-C or a timeout. With `wait=False` the
        call returns `None` at once.

        Args:
            stop: Ends the run at the first commit that meets this rule, and returns that commit.
                It is a `ConflictError` while a run that has another rule, or none, is under way.
            after: Only later commits count for `stop`, whether or not they have been made already.
                It is a commit's number or time, or the `Ack`s of input that the result must
                include. "newest" begins at the newest commit, or at input that is waiting. The
                default follows this handle's calls, and is a `ConflictError` where that is unclear.

        Raises:
            ModelError: The model failed. The simulation stays at its last commit; `fork` it.
                Or it is new, and differs from plain Python on a sample of its input.
        """
        until = commit_at(until, self.time_axis)
        request: dict[str, Any] = {"until": until}
        if stop is not None:
            position(stop, (it["name"] for it in self._description["model"]["statistics"]))
            request["stop"] = {"statistic": stop.statistic, "below": float(stop.threshold)}
        elif after is not None:
            raise errors.InvalidError("`after` says where a rule begins, so it needs `stop`.")
        self._check_set_aside(until)
        if not self._is_vouched_for:
            warn_if_doubtful(self._description)
            self._is_vouched_for = True
        if self._check:
            with naming_cells(lambda: self.grid):
                run_pending(self._check, self._transport, self._path)
        limit = Limit(timeout_s)
        keep_last_result(self._path, limit.cut(self._transport.timeout_s))
        asking_s = limit.cut(self._transport.timeout_s)

        def get(route: str) -> Any:
            return self._transport.json("GET", self._path + route, timeout_s=asking_s)

        status = None
        if stop:
            search = RuleSearch(get, self._description, self._position, stop, until)
            status, options = search.prepare(after)
            request |= options
        if not status:
            path = f"{self._path}/run"
            status = self._transport.change("POST", path, request, timeout_s=asking_s)
        self._position.rule_until = 0
        if not stop:
            self._position.note_run(until)
        if not wait:
            self._position.note_request(until, has_rule=stop is not None)
            return None
        # xarray is slow to import, so that is done while the cluster computes.
        importlib.import_module("stratus.client.state")

        waiting = Wait(self._transport, status, until, asked=True, stop=stop)
        with naming_cells(lambda: self.grid):
            newest = waiting.finish(limit, progress)
        self._position.note_commit(waiting.goal, stop if waiting.goal < until else None)
        until = waiting.goal
        digest = waiting.status["digest"] if newest == until else self._digest(until, limit)
        return self._deferred_state(until, digest).dataset()

    def wait(
        self, until: Any, *, timeout_s: float | None = None, progress: bool | None = False
    ) -> int:
        """Waits for commit `until`, but does not request it. Returns the newest commit.

        Raises:
            CancelledError: A stop rule has ended the run before that commit.
        """
        self._check_set_aside(until := commit_at(until, self.time_axis))
        limit = Limit(timeout_s)
        status = first_status(self._transport, self._path, until, limit)
        waiting = Wait(self._transport, status, until, asked=False)
        waiting.was_due |= until <= self._position.rule_until
        with naming_cells(lambda: self.grid):
            newest = waiting.finish(limit, progress)
        self._position.note_commit(until)
        return newest

    def _check_set_aside(self, until: int) -> None:
        """Raises where an earlier run of the script failed, since it may then have sent more."""
        if ids := [id for id, at in self._position.set_aside.items() if at and at <= until]:
            raise errors.ConflictError(
                f"{self.name} has set aside {', '.join(ids)}, which this handle has sent again. To "
                f"go on without that input, call `sim.set_aside({ids})` before this call."
            )

    def cancel(self) -> None:
        """Stops at the newest commit, and frees the nodes at once. The next `run` carries on.

        Input that waits for a later iteration moves up to the next, unless it was booked with `at`.
        """
        status = self._transport.change("POST", f"{self._path}/cancel")
        self._position.note_cancel(committed(status))

    def set_aside(self, batches: str | Iterable[str]) -> None:
        """Lets a failed simulation go on without these batches, at the next `run`.

        They leave from the iteration that failed, so no commit changes. Their ids stay in use, and
        the history gives them `is_set_aside` and the lifetime that they really had. Before their
        iterations start, it also takes batches that a restore to a chosen commit has kept, and
        assignments that a rescue has lost.
        """
        ids = [batches] if isinstance(batches, str) else list(batches)
        done = {id: at for id in ids if (at := self._position.set_aside.get(id))}
        self._position.set_aside |= dict.fromkeys(done)
        if done and done.keys() == {*ids}:
            return self._position.note_cancel(max(done.values()) - 1)
        request = {"batches": [id for id in ids if id not in done]}
        self._transport.change("POST", f"{self._path}/set-aside", request, kind="create")
        self._position.note_cancel(committed(self._transport.json("GET", self._path)))

    def clear_failure(self) -> None:
        """Lets a failed simulation try the iteration again. Only an administrator may."""
        self._transport.change("DELETE", f"{self._path}/failure")
