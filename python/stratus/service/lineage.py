"""What a fork lacks of the history that it goes on with."""

from stratus import errors
from stratus.client.history import Ack
from stratus.client.simulation import Simulation
from stratus.service.journal import Cycle

#: How many of the batches that ended before a fork began are searched for its first cycle's.
MAX_ENDED = 100_000


def first_commit(simulation: Simulation) -> int:
    """0, or the commit that a fork was made from."""
    return simulation._description["first"]


def by_identity(neighbour: Simulation, identity: str) -> Simulation | None:
    """Another simulation of the same cluster, unless it has been deleted."""
    transport = neighbour._transport
    try:
        return Simulation(transport, transport.json("GET", f"/v1/simulations/~{identity}"))
    except errors.ExpiredError:
        return None


def batches_of(simulation: Simulation, cycle: Cycle) -> list[Ack]:
    """The batches of a cycle, also of one that a fork began in the middle of."""
    commits = list(simulation._commits(cycle.first - 1, cycle.until + 1))
    start = min(it["sequences"][0] for it in commits)
    if first_commit(simulation) >= cycle.first:
        start = max(start - MAX_ENDED, 0)
    lifetime = simulation._description["model"]["lifetime"]
    acks = simulation.batches(start, commits[-1]["sequences"][1])
    # A batch that was set aside is also listed with the first iteration that lacks it.
    return [
        it
        for it in acks
        if it.first_iteration <= cycle.until and it.end(lifetime) + it.is_set_aside > cycle.first
    ]
