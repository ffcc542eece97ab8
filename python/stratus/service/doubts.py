"""Tells the readers of published analyses and products which of them have since come into doubt.

A published file never changes, so the folder gets a note. What is published later has the attribute
`stratus_doubt` too.
"""

import logging

from stratus import durable
from stratus.client.simulation import Simulation
from stratus.service.journal import Journal
from stratus.service.lineage import by_identity
from stratus.service.settings import Settings

log = logging.getLogger(__name__)


def note_doubts(simulation: Simulation, journal: Journal, settings: Settings) -> None:
    """Writes or removes the note of the simulation, and of each that a fork has replaced."""
    former = (by_identity(simulation, identity) for _, identity in journal.former())
    for source in simulation, *filter(None, former):
        doubt = source.status()["doubt"]
        for folder in filter(None, {settings.export, settings.products_to}):
            path = folder / f"{source.name}-in-doubt.txt"
            try:
                if doubt:
                    what = f"What {source.name} has published from iteration {doubt['first']} on"
                    durable.write(path, f"{what} may be wrong: {doubt['reason']}.\n".encode())
                else:
                    path.unlink(missing_ok=True)
            except OSError as error:
                log.error("cannot update %s: %s", path, error)
