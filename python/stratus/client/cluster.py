"""A running cluster, seen from a client."""

import contextlib
import json
import os
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import asdict
from pathlib import Path
from types import EllipsisType
from typing import TYPE_CHECKING, Any, Literal, Self

from stratus import errors
from stratus.client import refusals
from stratus.client.archive import Archive
from stratus.client.credential import Authorization, Credential
from stratus.client.dashboard import Relay
from stratus.client.stored_model import explaining_conflict
from stratus.client.transport import DEFAULT_TIMEOUT_S, Request, Transport, segment
from stratus.client.trust import trusting
from stratus.folder import ClusterFolder, StrPath

if TYPE_CHECKING:
    from stratus.client.initial import InitialLike
    from stratus.client.simulation import Simulation
    from stratus.grid import Grid
    from stratus.mesh import Mesh
    from stratus.model import Model

CONNECT_TIMEOUT_S = 15.0


def connect(
    where: StrPath | Sequence[str],
    token: str | Path | None = None,
    *,
    ca: StrPath | None = None,
    timeout_s: float = DEFAULT_TIMEOUT_S,
    discover: bool = True,
) -> "Cluster":
    """Logs in to a running cluster.

    Args:
        where: A cluster folder, or the URL of one node or several. Any node will do.
        token: A secret, or the `Path` of a file that holds one. The default for a folder is its
            administrator's token, and otherwise `$STRATUS_TOKEN`.
        ca: The certificate to trust for HTTPS, beside the system's. The default is the folder's
            `ca.pem`, or `$STRATUS_CA`. A node that this account runs on loopback needs none.
        timeout_s: How long a call keeps trying nodes before it raises `UnavailableError`.
            Waiting for a commit and reading cells get ten times as long.
        discover: Whether to use the cluster's other nodes too. Turn it off behind a tunnel.
    """
    return logged_in(transport_to(where, token, ca, timeout_s, discover), where)


def transport_to(
    where: StrPath | Sequence[str],
    token: str | Path | None,
    ca: StrPath | None,
    timeout_s: float,
    discover: bool = True,
) -> Transport:
    """The transport for `connect`'s arguments. It has sent nothing yet."""
    if isinstance(where, os.PathLike) or (isinstance(where, str) and "://" not in where):
        folder = ClusterFolder(where)
        if not (urls := folder.urls()):
            raise errors.InvalidError(
                f"{where} is neither a URL nor the folder of a cluster with nodes. "
                "A URL starts with http:// or https://, and `stratus up` starts a local cluster."
            )
        token, ca = token or folder.token_file, ca or folder.ca
    else:
        folder = None
        urls = where.split(",") if isinstance(where, str) else list(where or ())
        token, ca = token or os.environ.get("STRATUS_TOKEN"), ca or os.environ.get("STRATUS_CA")
    if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
        raise errors.InvalidError(f"A node's URL starts with http:// or https://, unlike {where}.")
    home = folder.identity() if folder and "founded" in folder.read() else None
    trust = trusting(Path(ca), with_system=home is None) if ca else None
    transport = Transport(urls, Credential.of(token), trust, timeout_s, discover, folder, home)
    transport.reseed()
    return transport


def logged_in(transport: Transport, where: object) -> "Cluster":
    """Gives up early unless nodes are running. It waits for a leader as long as any call does."""
    try:
        try:
            transport.discover(min(transport.timeout_s, CONNECT_TIMEOUT_S))
        except errors.UnavailableError as error:
            if error.code != "unconfirmed" or transport.timeout_s <= CONNECT_TIMEOUT_S:
                raise
            transport.discover(transport.timeout_s)
    except errors.UnavailableError as error:
        advice = " Are its nodes running? `stratus up` starts a local cluster's."
        message = f"Cannot connect to {where}: {error.__cause__}.{'' if error.code else advice}"
        raise refusals.unavailable(error.code, message) from None
    return Cluster(transport)


class Cluster:
    """A connection to a cluster, from `connect`. Threads may share it, and it can be pickled."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._relay: Relay | None = None

    def __reduce__(self) -> tuple[Any, ...]:
        return Cluster, (self._transport,)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes idle connections and the dashboard's link. The cluster keeps running."""
        self._transport.pool.close()
        if self._relay:
            self._relay.close()
            self._relay = None

    def dashboard(self, port: int = 0) -> str:
        """A link to the dashboard, for a browser on this machine. It works until `close`.

        Whoever has the link sees what this token may read. By default it uses any free `port`.
        """
        self._relay = self._relay or Relay(self._transport, port)
        return self._relay.url

    @property
    def archive(self) -> Archive:
        """The cluster's archive, for administrators."""
        return Archive(self._transport)

    @property
    def url(self) -> str:
        """The URL of a node that is responding."""
        return self._transport.send(Request("GET", "/v1/whoami"))[0]

    @property
    def token(self) -> str:
        """The secret that this connection logs in with."""
        return self._transport.credential.secret

    @property
    def storage_options(self) -> dict[str, Any]:
        """What `xarray.open_zarr(sim.url(k), storage_options=...)` needs: token and trust."""
        transport = self._transport
        is_secure = any(url.startswith("https:") for url in transport.endpoints.urls)
        trust = {"ssl": transport.trust} if is_secure else {}
        return {"headers": Authorization(transport.credential), **trust}

    def simulation(
        self,
        name: str,
        model: "Model",
        initial: "InitialLike | None" = None,
        *,
        grid: "Grid | Mesh | None" = None,
        shape: Sequence[int] | None = None,
        periodic: bool | Sequence[bool] | None = None,
        retention: int | EllipsisType | None = ...,
        seed: int | None = None,
        start: Any = None,
        step: Any = None,
        keep_every: int | None = None,
        verify: Literal["sample", "all"] | None = None,
        priority: int | None = None,
        readers: Sequence[str] | None = None,
        attributes: Mapping[str, Any] | None = None,
        deadline_s: float | None = None,
        part: tuple[int, int] | None = None,
        progress: bool | None = None,
    ) -> "Simulation":
        """Creates a simulation, or resumes the one of that name.

        The handle begins at the first commit, so that a script which runs again gets its first
        results. Resuming with another model, grid or initial state is a `ConflictError`.

        Args:
            initial: An array or a number for each field; an xarray Dataset; the path of a Zarr or
                NetCDF store; a list of member files of WRF, MPAS or ICON;
                or a function from one slice for each axis to a dict of fields,
                which several threads will call, more than once for each cell. It is loaded piece
                by piece. A load of random numbers that have no seed cannot be resumed or shared.
            grid: Where the cells are: a `Grid` or a `Mesh`. By default, what `initial` says. If
                both say, they must agree, though an axis may run the other way.
            shape: The grid's shape, if neither `grid` nor `initial` gives it.
            periodic: Which axes wrap round, if `grid` does not say.
            retention: How many iterations behind the newest stay readable, or `None` to keep
                every commit for ever. The default is 100, or what the simulation already has.
            seed: The key of the model's random numbers. The default is 0.
            start: The date of iteration 0, such as "2026-05-01". Without it, times are durations.
            step: The time from one commit to the next, such as "2s".
            keep_every: Every commit that is a multiple of this is kept past the retention.
            verify: Which steps a second machine computes too. The default is a "sample". With
                "all", no wrong result is committed, at up to twice the processor time.
            priority: Higher goes first. Going above 0 needs an administrator's permission.
            readers: Other users who may read it; "*" is everyone.
            attributes: Global attributes for its Datasets.
            deadline_s: The time allowed for a cycle. The dashboard compares each cycle with it.
            part: `(i, n)` loads only share `i` of `n`, so that `n` clients can load at once. It
                does not wait for the others; `sim.wait(0)` does. Each client reads all of
                `initial`, to check that they have the same.
        """
        from stratus.client.definition import (
            define,
            fingerprinted,
            is_fully_hashed,
            retained,
            shared,
            stated_shape,
        )
        from stratus.client.iterations import positive
        from stratus.client.pieces import check_part
        from stratus.client.simulation import Simulation
        from stratus.client.sources import completed, resumed_on
        from stratus.mesh import mesh_of
        from stratus.model.random_numbers import checked_seed
        from stratus.time_axis import TimeAxis

        check_part(part)
        self._check_can_commit()
        path, existing = f"/v1/simulations/{segment(name)}", None
        with contextlib.suppress(errors.NotFoundError):
            existing = self._transport.json("GET", path)
        if initial is None and (existing is None or existing["committed"] is None):
            raise errors.InvalidError(
                f"{name} has no initial state yet. Give `initial=`, or --initial."
            )
        is_shared = part is not None and part[1] > 1
        if existing:
            grid = resumed_on(Simulation(self._transport, existing), grid, model, initial)
        model, grid, source = completed(model, initial, grid, existing, shape, is_shared)
        shape = None if mesh_of(grid) else shape
        shape = source.shape if source else stated_shape(grid, shape) or (existing or {})["shape"]
        readers = [readers] if isinstance(readers, str) else readers
        options = {
            "priority": priority,
            "readers": readers,
            "verify": verify,
            "seed": None if seed is None else checked_seed(seed),
        }
        notes: dict[str, Any] = {"attributes": attributes, "deadline_s": deadline_s}
        if start is not None or step is not None:
            stored = TimeAxis.from_metadata(existing["metadata"]) if existing else None
            notes["time"] = asdict(TimeAxis.of(start, step, stored))
        options["keep_every"] = None if keep_every is None else positive("keep_every", keep_every)
        definition = define(model, source, existing, grid, shape, periodic, options, notes)
        definition = shared(retained(definition, existing, retention), existing, readers)
        definition = fingerprinted(definition, existing, source, is_shared)
        with explaining_conflict(existing):
            description = self._transport.change("PUT", path, definition, kind="create")
        simulation = Simulation(self._transport, description, is_at_start=True)
        simulation._known_mesh = mesh_of(grid)
        if source is not None and description["committed"] is None:
            simulation._load(source, part, is_fully_hashed(definition), progress)
        simulation._check_before_running(model)
        return simulation

    def open(self, name: str) -> "Simulation":
        """An existing simulation, from its newest commit on. The cluster has its model."""
        from stratus.client.simulation import Simulation

        description = self._transport.json("GET", f"/v1/simulations/{segment(name)}")
        return Simulation(self._transport, description)

    def simulations(self) -> list[dict[str, Any]]:
        """The simulations that this token may read."""
        return self._transport.json("GET", "/v1/simulations")["simulations"]

    def status(self) -> dict[str, Any]:
        """The nodes with their counters, and the simulations with what each is waiting for."""
        return self._status(None)

    def create_token(self, name: str, role: str = "write") -> str:
        """Creates a token and returns its secret, which cannot be shown again.

        A name such as `ada:laptop` gives the user `ada` a further token.
        """
        request = {"name": name, "role": role}
        return self._transport.change("POST", "/v1/tokens", request, repeatable=False)["secret"]

    def tokens(self) -> list[dict[str, str]]:
        """Each token's name and role."""
        return self._transport.json("GET", "/v1/tokens")["tokens"]

    def revoke_token(self, name: str) -> None:
        """Revokes a token, so that it can no longer be used. It waits until the archive knows."""
        try:
            self._transport.change("DELETE", f"/v1/tokens/{segment(name)}")
        except errors.NotFoundError:
            message = f"There is no token {name!r}. See `stratus token list`."
            raise errors.NotFoundError(message) from None

    def limits(self, user: str | None = None) -> dict[str, dict[str, int | None]]:
        """Each of a user's quotas, as its `limit` and what is `used`. By default, one's own."""
        user = user or self._transport.json("GET", "/v1/whoami")["user"]
        return self._transport.json("GET", _limits_path(user))["limits"]

    def set_limits(self, user: str, **limits: int | None) -> None:
        """Sets limits for all of a user's tokens, or the defaults with "*". `None` unsets one."""
        self._transport.change("PUT", _limits_path(user), limits)

    def drain(self, node_id: int) -> None:
        """Starts moving a node's work and data to the others."""
        self._transport.change("POST", f"/v1/nodes/{int(node_id)}/drain")

    def clear_fault(self, node_id: int) -> None:
        """Lets a node that has computed wrongly work again, once its machine has been mended."""
        self._transport.change("DELETE", f"/v1/nodes/{int(node_id)}/fault")

    def remove(self, node_id: int) -> None:
        """Removes a dead node from the cluster, which stops waiting for it to return."""
        self._transport.change("DELETE", f"/v1/nodes/{int(node_id)}")

    def __repr__(self) -> str:
        return f"<Cluster: {self._summary()}>"

    def _status(self, timeout_s: float | None) -> dict[str, Any]:
        status = self._transport.json("GET", "/v1/status", timeout_s=timeout_s, kind="status")
        self._transport.learn(status["nodes"])
        return status

    def _check_can_commit(self) -> None:
        """Does nothing here: in a cluster that others start, more machines may be about to join."""

    def _summary(self) -> str:
        try:
            url, body = self._transport.send(Request("GET", "/v1/nodes"), timeout_s=2)
        except errors.Error:
            return "out of reach"
        counts = Counter(node["status"] for node in json.loads(body)["nodes"])
        nodes = ", ".join(f"{count} {status}" for status, count in counts.most_common())
        return f"nodes {nodes}; one is {url}"


def _limits_path(user_or_token: str) -> str:
    return f"/v1/users/{segment(user_or_token.partition(':')[0])}/limits"
