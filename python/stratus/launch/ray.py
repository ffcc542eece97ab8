"""A node on each machine of a Ray cluster. Ray starts the processes, and carries no data."""

import logging
import threading
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from stratus.client.cluster import Cluster
from stratus.errors import LaunchError
from stratus.folder import StrPath, make_private
from stratus.launch.deployment import DEFAULT_PORT, Deployment, resolve
from stratus.launch.racks import read_racks
from stratus.launch.supervisor import Supervisor

try:
    import ray
    from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy
except ImportError as error:
    raise LaunchError("Ray is not installed. Install Stratus with its `ray` extra.") from error

DEFAULT_SCRATCH = "/var/tmp"
LOOK_FOR_MACHINES_EVERY_S = 2.0
STOP_TIMEOUT_S = 30.0


class RayCluster(Cluster):
    """Starts a node on each machine of a Ray cluster, and returns once all have joined.

    A node that dies is started again, and a machine that joins Ray later gets one too. They end
    with the `with` block, `close` or this process. Every machine needs Stratus installed.

    Args:
        dir: The cluster folder, on this machine. On the same one and the same machines, the
            cluster comes back with its data.
        address: For `ray.init`, unless that has been called.
        scratch: A folder on each machine's own disk.
        port: Where nodes talk to each other. Clients use the next port.
        resource: Use only machines that have this Ray resource.
        racks: A file with lines of `MACHINE RACK`, which names machines by their addresses in
            Ray. The default is each machine's Ray label `rack`.
        arguments: More for `stratus-node run`, such as `["--threads", "8"]`. Ray's scheduler is
            not told of the cores that a node uses.
    """

    def __init__(
        self,
        dir: StrPath,
        *,
        address: str = "auto",
        scratch: str = DEFAULT_SCRATCH,
        port: int = DEFAULT_PORT,
        resource: str | None = None,
        racks: StrPath | None = None,
        arguments: Sequence[str] = (),
    ) -> None:
        self._racks = None if racks is None else read_racks(racks)
        if not ray.is_initialized():
            ray.init(address=address)
        self._deployment = Deployment(dir)
        self.dir = self._deployment.folder.path
        self._scratch, self._port, self._resource = scratch, port, resource
        self._arguments = list(arguments)
        self._actors: dict[str, Any] = {}
        self._closed = threading.Event()
        self._watcher = threading.Thread(target=self._watch, daemon=True)
        try:
            if not (machines := self._populate()):
                raise LaunchError(f"No machine of this Ray cluster has the resource {resource!r}.")
            ray.get([actor.ready.remote() for actor in self._actors.values()])
            super().__init__(self._deployment.await_joining(machines, lambda: None)._transport)
            self._report_forming()
        except BaseException:
            self.close()
            raise
        self._watcher.start()

    def close(self) -> None:
        """Stops the nodes. Their data stays on the machines' disks."""
        self._closed.set()
        if self._watcher.is_alive():
            self._watcher.join()
        actors, self._actors = list(self._actors.values()), {}
        if stopped := [actor.stop.remote() for actor in actors]:
            ray.wait(stopped, num_returns=len(stopped), timeout=STOP_TIMEOUT_S)
        for actor in actors:
            ray.kill(actor)
        if hasattr(self, "_transport"):
            self._transport.stop("its `RayCluster` has been closed")
            super().close()

    def _watch(self) -> None:
        while not self._closed.wait(LOOK_FOR_MACHINES_EVERY_S):
            try:
                if (machines := self._populate()) and self._deployment.is_forming():
                    self._deployment.await_joining(machines, self._check_open).close()
                    self._report_forming()
            except Exception:
                logging.getLogger(__name__).exception("Could not look for new Ray machines")

    def _check_open(self) -> None:
        if self._closed.is_set():
            raise LaunchError("The `RayCluster` was closed while a machine was joining.")

    def _report_forming(self) -> None:
        """The actors cannot read the cluster folder."""
        is_forming = self._deployment.is_forming()
        for actor in self._actors.values():
            actor.set_forming.remote(is_forming)

    def _populate(self) -> list[str]:
        """Puts an actor on each machine that lacks one, and returns those machines."""
        listed = ray.nodes()
        racks = {it["NodeID"]: it.get("Labels", {}).get("rack") for it in listed}
        alive = {
            machine["NodeID"]: machine["NodeManagerAddress"]
            for machine in listed
            if machine["Alive"] and self._resource in (None, *machine["Resources"])
        }
        self._actors = {id: actor for id, actor in self._actors.items() if id in alive}
        kept = {alive[id] for id in self._actors}
        new = {host: id for id, host in alive.items() if host not in kept}
        if not new:
            return []
        ips = resolve({host: host for host in new})
        founder = self._deployment.enrol(ips, self._port, self._racks)
        secrets = {name: (self.dir / name).read_text() for name in ("ca.pem", "ca.key", "token")}
        for host, id in sorted(new.items(), key=lambda it: it[0] != founder):
            arguments = self._deployment.arguments(host, self._scratch, racks[id]) + self._arguments
            place = NodeAffinitySchedulingStrategy(id, soft=False)
            actor = ray.remote(_NodeActor).options(
                num_cpus=0, max_restarts=-1, scheduling_strategy=place
            )
            self._actors[id] = actor.remote(
                arguments, secrets, host == founder, self._deployment.is_forming()
            )
            if host == founder:
                ray.get(self._actors[id].ready.remote())
                self._deployment.await_founder(lambda: None)
        return list(new)


class _NodeActor:
    """The actor that supervises one machine's node."""

    def __init__(
        self, arguments: list[str], secrets: dict[str, str], found: bool, is_forming: bool
    ) -> None:
        folder = Path(arguments[arguments.index("--dir") + 1] + "-secrets")
        make_private(folder.parent)
        make_private(folder)
        for name, content in secrets.items():
            (folder / name).touch(mode=0o600)
            (folder / name).write_text(content)
        # Ray restarts an actor with its original arguments, and a restart must not found a cluster.
        is_first = not ray.get_runtime_context().was_current_actor_reconstructed
        self._is_forming = is_forming and is_first
        self._supervisor = Supervisor(
            [*arguments, "--cluster", str(folder)],
            found=found and is_first,
            is_forming=lambda: self._is_forming,
        )
        self._thread = threading.Thread(target=self._supervisor.run, daemon=True)
        self._thread.start()

    def ready(self) -> None:
        """Returns once the node has been started."""

    def set_forming(self, is_forming: bool) -> None:
        self._is_forming = is_forming

    def stop(self) -> None:
        self._supervisor.stop(drain=False)
        self._thread.join()
