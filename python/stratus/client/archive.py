"""The cluster's archive, and the recall of expired commits from it."""

import time
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from stratus import errors
from stratus.bounded_map import bounded_map
from stratus.client.transport import Transport, segment
from stratus.folder import StrPath

POLL_PERIOD_S = 0.2
#: How many simulations a restore creates at once, and how many are verified at once.
THREADS = 4
#: How long a node may hold a recall before it responds.
RECALL_HELD_S = 5.0
#: How long a node works on one step of a pruning or a verification.
STEP_HELD_S = 5.0
#: How long a restore may wait to hear from the archive's cluster.
QUESTION_HELD_S = 10.0


@dataclass(frozen=True)
class Verification:
    """What reading an archive back has found."""

    #: How many documents, chunks and batches were read.
    checked: int
    #: Each names a file that is damaged, missing or refused.
    problems: list[str]


class Archive:
    """A cluster's archive, from `Cluster.archive`. Only an administrator may use it."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport

    def set(
        self, location: StrPath, *, state_every: int | None = None, take_over: bool = False
    ) -> None:
        """Archives all simulations and users from now on. Nothing expires until it is archived.

        Args:
            location: An empty folder that every node has at this path, or `s3://BUCKET/PREFIX`.
            state_every: How many iterations lie between archived states: a multiple of 50, which
                is the default. The commits between them are recomputed when they are wanted.
            take_over: After a return to a backup of the nodes' folders, write to the archive
                again. What it has of the later history then counts as deleted.
        """
        request = {
            "location": _absolute(location),
            "state_every": state_every,
            "take_over": take_over,
        }
        self._transport.change("PUT", "/v1/archive", request)

    def unset(self, *, force: bool = False) -> None:
        """Stops using the archive, whose files stay. Commits then expire, and cannot be read.

        Args:
            force: Give up the commits of tags, `keep_every` and the retention that only the archive
                has, as after a restore. Otherwise they make this a `ConflictError`.
        """
        self._transport.change("DELETE", "/v1/archive" + ("?force=true" if force else ""))

    def status(self) -> dict[str, Any]:
        """Its `location`, `mode`, `is_current`, `lag_s` and `error`, and its `simulations`."""
        return self._transport.json("GET", "/v1/archive")

    def wait(self, timeout_s: float | None = None) -> None:
        """Waits for a moment at which the archive has everything, so no simulation is running."""
        started = time.monotonic()
        while not (now := self.status())["is_current"]:
            if now["mode"] != "writing":
                why = f": {now['error']}" if now["error"] else ""
                raise errors.ConflictError(f"The cluster does not write to an archive{why}.")
            if timeout_s is not None and time.monotonic() - started > timeout_s:
                why = now["error"] or "it is still being written"
                raise errors.UnavailableError(f"The archive is not up to date: {why}.")
            time.sleep(POLL_PERIOD_S)

    def restore(
        self,
        location: StrPath,
        *,
        at: Mapping[str, int] | None = None,
        without: Iterable[str] = (),
        read_only: bool = False,
        take_over: bool = False,
    ) -> dict[str, int | None]:
        """Fills a new cluster from an archive, and takes the archive from its cluster for good.

        The users and simulations appear all at once, at the end. A damaged state is recomputed. If
        the call is interrupted or fails, call it again.

        Args:
            at: For some simulations, the commit to restore in place of the newest.
            without: Simulations to leave out. They count as deleted, so `undelete` finds them.
            read_only: Leave the archive to its own cluster, and never write to it.
            take_over: Take the archive even if its cluster is running. Without either option, the
                restore asks that cluster, and waits 8 s for an answer.

        Returns:
            Each simulation's newest commit, or `None` if no state of it had been archived.

        Raises:
            ConflictError: The archive's cluster is running.
            InvalidError: A file that is needed cannot be read. The message names it.
        """
        at, without = at or {}, {without} if isinstance(without, str) else {*without}
        request = {"location": _absolute(location), "read_only": read_only, "take_over": take_over}
        request["names"] = sorted({*at, *without})
        held_s = 0 if read_only or take_over else QUESTION_HELD_S
        begin = partial(
            self._transport.json,
            "POST",
            "/v1/archive/restore",
            request,
            kind="archive",
            held_s=held_s,
        )
        choices = {it: {"at": at.get(it)} for it in begin()["simulations"] if it not in without}
        now = self.status()
        newest = {sim["name"]: sim["archived"] for sim in now["simulations"]}
        if now["mode"] == "restoring":
            for sim in now["simulations"]:
                name = sim["name"]
                if sim["restore_failure"] or name in without or sim["restored_at"] != at.get(name):
                    self._discard(name)
            while True:
                try:
                    self._load(choices)
                    break
                except errors.InvalidError:
                    # The archive's own cluster may have deleted some in the meantime.
                    if not (read_only and (gone := choices.keys() - begin()["simulations"])):
                        raise
                for name in gone:
                    self._discard(name)
                    del choices[name]
        elif not at.items() <= newest.items() or without & newest.keys():
            raise errors.ConflictError("The cluster has been restored already. Start a new one.")
        self._transport.change("PUT", "/v1/archive/restore", kind="archive")
        newest = {sim["name"]: sim["archived"] for sim in self.status()["simulations"]}
        return {name: newest.get(name) for name in choices}

    def deleted(self) -> list[dict[str, Any]]:
        """What `undelete` can bring back, oldest first: each `name`, `folder` and `deleted_s`."""
        return self._transport.json("GET", "/v1/archive/deleted", kind="archive")["simulations"]

    def undelete(self, which: str, *, name: str | None = None, at: int | None = None) -> int:
        """Brings back a deleted simulation, with its id, and returns its newest commit.

        Args:
            which: Its `folder`, or else its name, which stands for the last that was deleted.
            name: Another name for it.
            at: The commit to restore, in place of the newest.
        """
        found = [it for it in self.deleted() if which in (it["name"], it["folder"])]
        if not found:
            raise errors.NotFoundError(f"The archive has no deleted simulation {which!r}.")
        name = name or found[-1]["name"]
        try:
            self._load({name: {"deleted": found[-1]["folder"], "at": at}})
        except errors.InvalidError:
            self._discard(name)
            raise
        while sim := self._progress().get(name):
            if not sim["awaits_catalog"]:
                return sim["archived"]
            time.sleep(POLL_PERIOD_S)
        raise errors.NotFoundError(f"No state of {which!r} had reached the archive.")

    def verify(self, newer_than_s: float | None = None) -> Verification:
        """Reads back what is archived, deleted simulations too, or only what is this recent.

        A damaged file is named, and written again from its copy or the cluster, if either has it.
        """
        since = (
            {"since_s": time.time() - newer_than_s, "age_s": newer_than_s}
            if newer_than_s is not None
            else {}
        )
        requests = [{"simulation": sim["name"]} for sim in self.status()["simulations"]]
        steps = self._steps("verify", {})
        try:
            requests += [{"deleted": sim["folder"]} for sim in self.deleted()]
        except errors.InvalidError:
            # A record is damaged, which the check of the catalog has said.
            if not _problems(steps):
                raise
        for each in bounded_map(lambda it: self._steps("verify", it | since), requests, THREADS):
            steps += each
        return Verification(sum(step["checked"] for step in steps), _problems(steps))

    def prune(self, older_than_s: float) -> None:
        """Gives up the commits that were archived, and the simulations deleted, so long ago.

        The commits of tags, `keep_every` and the retention stay, and so does all the history.

        Raises:
            InvalidError: A damaged state has kept it from pruning a simulation.
        """
        if not older_than_s >= 0:
            raise errors.InvalidError(f"An age cannot be {older_than_s} s.")
        steps = self._steps(
            "prune", {"before_s": time.time() - older_than_s, "age_s": older_than_s}
        )
        if problems := _problems(steps):
            raise errors.InvalidError("\n".join([*problems, "All else has been pruned."]))

    def _progress(self) -> dict[str, dict[str, Any]]:
        return {sim["name"]: sim for sim in self.status()["simulations"]}

    def _steps(self, route: str, request: dict[str, Any]) -> list[dict[str, Any]]:
        """The answers to all the steps of a long job."""
        send = partial(self._transport.json, "POST", f"/v1/archive/{route}", kind=route)
        steps = [send(request, held_s=STEP_HELD_S)]
        while steps[-1]["next"] is not None:
            steps.append(send(request | {"from": steps[-1]["next"]}, held_s=STEP_HELD_S))
        return steps

    def _load(self, choices: Mapping[str, dict[str, Any]]) -> None:
        """Restores simulations, and waits until each has been verified or has failed."""
        failures: dict[str, str] = {}

        def begin(name: str) -> None:
            path = f"/v1/archive/restore/{segment(name)}"
            try:
                self._transport.json("POST", path, choices[name], kind="create")
            except errors.UnavailableError:
                raise
            except errors.Error as refusal:
                failures[name] = str(refusal)

        due, is_working = list(choices), True
        while is_working:
            list(bounded_map(begin, due, THREADS))
            time.sleep(POLL_PERIOD_S)
            sims = [it for it in self.status()["simulations"] if it["is_restoring"]]
            sims = [it for it in sims if it["name"] in choices and it["name"] not in failures]
            failed = {it["name"]: it["restore_failure"] for it in sims if it["restore_failure"]}
            due = [it["name"] for it in sims if it["is_state_damaged"] or it["is_lost"]]
            failures |= {name: why for name, why in failed.items() if name not in due}
            is_working = any(it["name"] not in failures for it in sims)
        if failures:
            lines = [f"{name!r} was not restored: {why}" for name, why in sorted(failures.items())]
            advice = "Mend that and try again, or choose an earlier commit, or leave it out."
            raise errors.InvalidError("\n".join([*lines, advice]))

    def _discard(self, name: str) -> None:
        self._transport.change("DELETE", f"/v1/archive/restore/{segment(name)}")


def recall(
    transport: Transport, path: str, which: str, purpose: str, expired: errors.ExpiredError
) -> tuple[str, str]:
    """Has an expired commit restored from the archive. Returns its copy's path, and its iteration.

    If the archive lacks the commit, or there is none, it raises `expired`.
    """
    route = f"{path}/iterations/{which}/recall?purpose={purpose}"
    try:
        while True:
            copy = transport.json("POST", route, kind="recall", held_s=RECALL_HELD_S)
            if copy["is_ready"]:
                return f"/v1/simulations/~{copy['id']}", str(copy["iteration"])
    except errors.NotFoundError:
        raise expired from None


def _problems(steps: list[dict[str, Any]]) -> list[str]:
    return list(dict.fromkeys(problem for step in steps for problem in step["problems"]))


def _absolute(location: StrPath) -> str:
    return str(location) if "://" in str(location) else str(Path(location).absolute())
