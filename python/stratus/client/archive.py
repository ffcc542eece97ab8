"""The cluster's archive, and the recall of expired commits from it."""

import time
from pathlib import Path
from typing import Any

from stratus import errors, unreleased
from stratus.client.bounded_map import bounded_map
from stratus.client.transport import Transport, segment
from stratus.folder import StrPath

POLL_PERIOD_S = 0.2
#: How many simulations a restore creates at once. Each has its model compiled.
RESTORE_THREADS = 4
#: How long a node may hold a recall before it responds.
RECALL_HELD_S = 5.0


class Archive:
    """A cluster's archive, from `Cluster.archive`. Only an administrator may use it."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport

    def set(self, location: StrPath, *, state_every: int | None = None) -> None:
        """Archives all simulations and users from now on. Nothing expires until it is archived.

        Args:
            location: An empty folder that every node has at this path, or `s3://BUCKET/PREFIX`.
            state_every: How many iterations lie between archived states: a multiple of 50, which
                is the default. The commits between them are recomputed when they are wanted.
        """
        request = {"location": _absolute(location), "state_every": state_every}
        self._transport.change("PUT", "/v1/archive", request)

    def unset(self) -> None:
        """Stops using the archive, whose files stay. Commits then expire, and cannot be read."""
        self._transport.change("DELETE", "/v1/archive")

    def status(self) -> dict[str, Any]:
        """Its `location`, `mode`, `is_current`, `lag_s` and `error`, and its `simulations`."""
        return self._transport.json("GET", "/v1/archive")

    def wait(self, timeout_s: float | None = None) -> None:
        """Waits for a moment at which the archive has everything, so no simulation is running."""
        started = time.monotonic()
        while not (now := self.status())["is_current"]:
            if now["mode"] != "writing":
                raise errors.ConflictError("The cluster does not write to an archive.")
            if timeout_s is not None and time.monotonic() - started > timeout_s:
                why = now["error"] or "it is still being written"
                raise errors.UnavailableError(f"The archive is not up to date: {why}.")
            time.sleep(POLL_PERIOD_S)

    def restore(self, location: StrPath, *, read_only: bool = False) -> dict[str, int | None]:
        """Brings back an archive's users and simulations, and continues to write to it.

        If it is interrupted, or a damaged file has been mended, call it again.

        Args:
            read_only: Never write to the archive, because its own cluster is still running.

        Returns:
            Each simulation's newest commit, or `None` if no state of it had been archived.

        Raises:
            InvalidError: The archive is damaged. The message names the file.
        """
        request = {"location": _absolute(location), "read_only": read_only}
        found = self._transport.json("POST", "/v1/archive/restore", request)
        for sim in self.status()["simulations"]:
            if sim["restore_failure"]:
                self._transport.change("DELETE", f"/v1/simulations/{segment(sim['name'])}/failure")
        names = found["simulations"]
        failures = dict(zip(names, bounded_map(self._create, names, RESTORE_THREADS), strict=True))
        while _is_working(sims := self.status()["simulations"]):
            time.sleep(POLL_PERIOD_S)
        failures |= {sim["name"]: sim["restore_failure"] for sim in sims if sim["restore_failure"]}
        if lines := [f"{name!r} was not restored: {why}" for name, why in failures.items() if why]:
            raise errors.InvalidError("\n".join(lines))
        if not read_only:
            self.set(location, state_every=found["state_every"])
        newest = {sim["name"]: sim["archived"] for sim in sims}
        return {name: newest.get(name) for name in names}

    def _create(self, name: str) -> str | None:
        """Begins to restore a simulation. Returns why it is refused, so that the others go on."""
        try:
            self._transport.json("POST", f"/v1/archive/restore/{segment(name)}", kind="create")
        except (errors.InvalidError, errors.ConflictError, errors.CapacityError) as refusal:
            return str(refusal)
        return None


def recall(
    transport: Transport, path: str, which: str, purpose: str, expired: errors.ExpiredError
) -> tuple[str, str]:
    """Has an expired commit restored from the archive. Returns its copy's path, and its iteration.

    If the archive lacks the commit, or there is none, it raises `expired`.
    """
    if not unreleased.is_enabled():
        raise expired
    route = f"{path}/iterations/{which}/recall?purpose={purpose}"
    try:
        while True:
            copy = transport.json("POST", route, kind="recall", held_s=RECALL_HELD_S)
            if copy["is_ready"]:
                return f"/v1/simulations/~{copy['id']}", str(copy["iteration"])
    except (errors.NotFoundError, errors.ExpiredError):
        raise expired from None


def _is_working(sims: list[dict[str, Any]]) -> bool:
    return any(sim["is_restoring"] and not sim["restore_failure"] for sim in sims)


def _absolute(location: StrPath) -> str:
    return str(location) if "://" in str(location) else str(Path(location).absolute())
