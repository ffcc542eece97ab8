"""Tells the journal's simulation from any other.

Its identity is not enough, since the simulations of storage format 9 share theirs between clusters.
"""

from stratus.client.simulation import Simulation
from stratus.errors import ConflictError
from stratus.service.journal import Journal
from stratus.service.publishing import described
from stratus.service.settings import Settings


def refusal(settings: Settings) -> ConflictError:
    """What is said of another simulation."""
    return ConflictError(
        f"This cluster's {settings.name} is not the simulation that {settings.folder} has fed. "
        f"Restore that one. Or to begin again with this one, remove {settings.records}."
    )


def has_history(simulation: Simulation, journal: Journal) -> bool:
    """Whether the simulation began as the journal's did, and has its newest published analysis."""
    if journal.origin() not in (None, _origin(simulation)):
        return False
    cycle = journal.last_through(simulation.committed)
    if not cycle or cycle in journal.due_through(cycle.until):
        return True
    commits = simulation.history(cycle.until, cycle.until + 1).commits
    return journal.published(cycle)[0] in (None, *(commit.digest for commit in commits))


def learn_origin(simulation: Simulation, commit: int, journal: Journal, settings: Settings) -> None:
    """Records the origin, once the simulation has the first analysis that may disprove it."""
    if journal.origin():
        return
    # The first cycle has no forecast, which could come out otherwise.
    if (cycle := journal.first_published()) and not journal.last_through(cycle.first - 1):
        if commit < cycle.until:
            return
        digest, inputs = journal.published(cycle)
        (own_digest, own_inputs), _ = described(simulation, cycle)
        # With other inputs it may be a restored one, which lacks a file.
        if digest != own_digest and inputs == own_inputs:
            raise refusal(settings)
    journal.set_origin(_origin(simulation))


def _origin(simulation: Simulation) -> str:
    first = next(simulation._commits(0, None))
    return f"{first['digest']} {simulation.status()['seed']}"
