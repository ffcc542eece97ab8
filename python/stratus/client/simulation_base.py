"""What all the calls of a simulation's handle share."""

from typing import Any

from stratus import errors
from stratus.client.position import Position
from stratus.client.profile import Profile
from stratus.client.transport import Transport
from stratus.client.unnamed import UnnamedInput
from stratus.client.waiting import committed
from stratus.mesh.definition import stated_mesh
from stratus.time_axis import TimeAxis


class SimulationBase:
    """A simulation's address and description, and the handle's position in its history."""

    def __init__(
        self, transport: Transport, description: dict[str, Any], *, is_at_start: bool = False
    ) -> None:
        if "identity" not in description:
            raise errors.ConflictError(
                "The nodes are of an earlier release than this client. "
                "Upgrade them, or use that release's client."
            )
        self._transport = transport
        #: The simulation as the handle found it.
        self._description = description
        self._path = f"/v1/simulations/~{description['identity']}"
        self.id: int = description["id"]
        #: Names this very simulation. A restore keeps it, and no other cluster gives it out.
        self.identity: str = description["identity"]
        self.name: str = description["name"]
        #: The shape that nodes hold. On a mesh, `shape` has its levels and cells instead.
        self._stored_shape: tuple[int, ...] = tuple(description["shape"])
        mesh = stated_mesh(description)
        self.shape = (*self._stored_shape[:-2], mesh["cells"]) if mesh else self._stored_shape
        self._position = Position(description, is_at_start=is_at_start)
        self._unnamed = UnnamedInput(description, is_at_start=is_at_start)
        #: The tags that it has set, each with its commit if an earlier run had moved it further.
        self._own_tags: dict[str, int | None] = {}
        #: The commit that each of those names last meant to it.
        self._tagged: dict[str, int] = {}

    @property
    def time_axis(self) -> TimeAxis | None:
        """The time of each iteration, if the simulation was created with `step=`."""
        return TimeAxis.from_metadata(self._description["metadata"])

    @property
    def committed(self) -> int:
        """The newest commit's number, or -1 while the initial state is still loading."""
        return committed(self.status())

    def status(self) -> dict[str, Any]:
        """The present `status`, `committed`, `digest`, `until`, `oldest`, `tags` and `failure`."""
        described = self._transport.json("GET", self._path)
        # A restart changes this, though nothing happens to the simulation.
        return {key: value for key, value in described.items() if key != "instance"}

    def profile(self) -> Profile:
        """The time of each stage, the trigger and the aggregate, and the path that each takes.

        Print it. For a function that is off the fast path, it names the lines that are the reason.
        """
        return Profile.from_json(
            self._transport.json("GET", f"{self._path}/profile", kind="profile")
        )

    def _get(self, route: str) -> dict[str, Any]:
        return self._transport.json("GET", self._path + route, kind="history")
