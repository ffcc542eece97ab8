"""The calls that read a simulation's commits and its history."""

import contextlib
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np

from stratus import errors
from stratus.client.doubt import doubt_attributes
from stratus.client.history import DEFAULT_COMMITS, Ack, History, listed
from stratus.client.iterations import commit_at, sliced
from stratus.client.lease import DeferredLease, Lease, pin
from stratus.client.simulation_base import SimulationBase
from stratus.client.transport import segment
from stratus.client.waiting import Limit, committed
from stratus.folder import StrPath, local_path
from stratus.mesh.definition import stated_mesh
from stratus.time_axis import with_times

if TYPE_CHECKING:
    import xarray as xr

    from stratus.client.state import State

#: How long a call looks for the digest of an earlier commit, before it leaves the digest out.
DIGEST_TIMEOUT_S = 5.0


class Reading(SimulationBase):
    """The part of `Simulation` that reads."""

    def read(self, iteration: Any = None) -> "xr.Dataset":
        """A commit, by number, time or tag or else the newest, as a lazy Dataset.

        It stays that iteration however far the simulation runs. One that has been superseded is
        recomputed and checked, so its first values take longer.

        A slice, a range or a list gives those commits as one lazy Dataset, along `time` or else
        `iteration`. Reading it costs at most one replay.
        """
        if isinstance(iteration, slice | range | list) or np.ndim(iteration) == 1:
            from stratus.client.series import Series

            if (status := self._transport.json("GET", self._path))["committed"] is None:
                raise errors.NotFoundError(f"The initial state of {self.name} is not all loaded.")
            if isinstance(iteration, slice):
                commits: Sequence[int] = sliced(iteration, status, self.time_axis)
            else:
                commits = [self._resolve(it, status["tags"]) for it in iteration]
            return Series(self._transport, status, commits).dataset()
        return self._state(self._or_newest(iteration)).dataset()

    def window(self, field: str, /, **indexers: Any) -> "xr.DataArray":
        """The values of `read()[field].isel(**indexers)`, fetched at once.

        A box of up to 8 MB takes no lease and no entry of the log, so use this for a display that
        follows a run. The coordinate `iteration` says which commit was the newest.
        """
        from stratus.client.windows import window

        return window(self._transport, self._path, self._description, field, indexers)

    def derive(self, iteration: Any = None, /, **products: Any) -> "xr.Dataset":
        """Products of a commit, by number, time or tag or else the newest, which the nodes compute.

        Each is an expression such as `stratus.field("dbz").max("z")`, or one of `stratus.products`.
        The Dataset has the grid's coordinates and projection. Only its values reach this process.
        """
        from stratus.client.deriving import Derivation

        if iteration is None and "iteration" in products:
            iteration = products.pop("iteration")
        return Derivation(self, self._or_newest(iteration, "derive"), products).compute()

    def url(self, iteration: int | str | None = None) -> str:
        """A commit's Zarr store, at a node that is up. Log in with `cluster.storage_options`."""
        if stated_mesh(self._description):
            raise errors.InvalidError(
                f"{self.name} is on a mesh, so it has no Zarr URL. Use `read` or `export`."
            )
        which = self._which(self._or_newest(iteration, "url"))
        node, _, taken = pin(self._transport, self._path, which)
        return node + taken["zarr"]

    def export(
        self,
        path: StrPath,
        iteration: int | str | None = None,
        *,
        overwrite: bool = False,
        progress: bool | None = None,
    ) -> Path:
        """Writes a commit to a Zarr folder. A folder that already holds it is left alone.

        With `overwrite` it replaces an earlier export, in one step, but never anything else.
        """
        path, iteration = local_path(path), self._meant(self._or_newest(iteration, "export"))
        try:
            state = self._state(iteration)
        except errors.ExpiredError:
            # A script that runs again may have exported this commit before it expired.
            if iteration is None or isinstance(iteration, str) or not path.exists():
                raise
            number, overwrite = commit_at(iteration, self.time_axis), False
            state = self._deferred_state(number, self._digest(number, Limit(None)))
            with contextlib.suppress(errors.ConflictError):
                state.export(path, overwrite, progress)
                return path
            raise
        state.export(path, overwrite, progress)
        return path

    def history(self, start: int | None = None, stop: int | None = None) -> History:
        """Its commits from `start` to before `stop`, with their digests, statistics and inputs.

        Without `start`, the last 10,000 of them. `batches` has those that took part in these
        commits, and without `stop` also those that have yet to.
        """
        commits = list(self._commits(start, stop))
        status, lifetime = self.status(), self._description["model"]["lifetime"]
        acks: list[Ack] = []
        if commits:
            first = min(commit["sequences"][0] for commit in commits)
            acks += self.batches(first, None if stop is None else commits[-1]["sequences"][1])
        elif start and stop is None:
            before = max(min(start - 1, committed(status)), 0)
            for commit in self._commits(before, before + 1):
                later = self.batches(commit["sequences"][0])
                acks += (ack for ack in later if ack.end(lifetime) > start)
        return History.of(commits, acks, lifetime, status["tags"])

    def statistics(self, start: int | None = None, stop: int | None = None) -> "xr.Dataset":
        """The statistics that the model declares, for the iterations that `history` would list.

        A vector, such as `counts`, also has the dimension `counts_index`.
        """
        import numpy as np
        import xarray as xr

        from stratus.model import statistics

        described = self._description["model"]["statistics"]
        folds, names = statistics.declared(described), [it["name"] for it in described]
        sums = {
            c["iteration"]: c["statistics"] for c in self._commits(start, stop) if c["iteration"]
        }
        rows = [statistics.by_name(folds, map(it.get, names)) for it in sums.values()]
        table = xr.Dataset(coords={"iteration": np.array(list(sums), "i8")})
        table.attrs |= doubt_attributes(self.status(), sums)
        for name, fold in folds.items():
            values = np.array([row[name] for row in rows], "f8").reshape(-1, fold.size or 1)
            dimensions = "iteration", f"{name}_index"
            table[name] = (dimensions, values) if fold.size else ("iteration", values[:, 0])
        return with_times(table, None if "time" in names else self.time_axis)

    def batches(self, start: int = 0, stop: int | None = None) -> Iterator[Ack]:
        """The batches with sequences from `start` to before `stop`, fetched a page at a time."""
        return map(Ack.from_json, self._batches_as_json(start, stop))

    def _batches_as_json(self, start: int, stop: int | None = None) -> Iterator[dict[str, Any]]:
        return listed(self._get, "batches", start, stop)

    def _commits(self, start: int | None, stop: int | None) -> Iterator[dict[str, Any]]:
        if start is None:
            end = (self.status()["committed"] or 0) + 1
            start = max(0, (end if stop is None else min(end, stop)) - DEFAULT_COMMITS)
        return listed(self._get, "commits", start, stop)

    def _digest(self, iteration: int, limit: Limit) -> str | None:
        """A commit's digest. `None` if it is from before this fork began, or cannot be fetched."""
        path = f"{self._path}/history?from_iteration={iteration}&commits=1&batches=0"
        timeout_s = limit.cut(DIGEST_TIMEOUT_S)
        try:
            page = self._transport.json("GET", path, timeout_s=timeout_s, kind="history")
        except errors.UnavailableError:
            return None
        return {it["iteration"]: it["digest"] for it in page["commits"]}.get(iteration)

    def _or_newest(self, iteration: Any, call: str | None = None) -> Any:
        """`iteration`, or else the commit that a repeated script had as the newest at this point.

        If the handle's calls do not show that, a `call` is refused, and others get the present.
        """
        if iteration is not None or not self._position.is_in_the_past:
            return iteration
        if (own := self._position.own_newest) is None and call:
            raise errors.ConflictError(
                f"{self.name} is further than this handle, which may be a script that runs again. "
                f"Give `{call}` its commit as `iteration=`. For the newest, use "
                f"`cluster.open({self.name!r}).{call}`."
            )
        return own

    def _meant(self, iteration: Any) -> Any:
        """`iteration`, or the commit that this handle has given that tag."""
        own = self._own_tags.get(iteration) if isinstance(iteration, str) else None
        return iteration if own is None else own

    def _resolve(self, iteration: Any, tags: Mapping[str, int] | None = None) -> int:
        if not isinstance(iteration := self._meant(iteration), str):
            return commit_at(iteration, self.time_axis)
        if (tagged := (tags or self.status()["tags"]).get(iteration)) is not None:
            return tagged
        return pin(self._transport, self._path, self._which(iteration))[2]["iteration"]

    def _which(self, iteration: Any) -> str:
        """A commit as a segment of a path. A string is a tag."""
        if isinstance(iteration := self._meant(iteration), str):
            return segment(iteration)
        return "newest" if iteration is None else str(commit_at(iteration, self.time_axis))

    def _state(self, iteration: int | str | None) -> "State":
        from stratus.client.state import State

        return State(self._description, Lease(self._transport, self._path, self._which(iteration)))

    def _deferred_state(self, iteration: int, digest: str | None) -> "State":
        from stratus.client.state import State

        lease = DeferredLease(self._transport, self._path, iteration, digest)
        return State(self._description, lease)
