"""The service's own copy of the earliest state that it has seen, which no later input can spoil."""

import json
import logging
import shutil
from pathlib import Path

from stratus import errors
from stratus.client.simulation import Simulation
from stratus.service.settings import Settings

#: The copy may take this part of the free disk, since the watched folder needs room too.
MAX_DISK_SHARE = 0.25

log = logging.getLogger(__name__)


def keep(simulation: Simulation, settings: Settings) -> None:
    """Makes the copy, unless there is one. Cycles go on even if that fails."""
    if find(settings):
        return
    oldest, free_bytes = simulation.status()["oldest"], shutil.disk_usage(settings.records).free
    try:
        if simulation.read(oldest).nbytes > MAX_DISK_SHARE * free_bytes:
            raise errors.CapacityError(f"{settings.records} has too little room.")
        simulation.export(_path(settings), oldest, overwrite=True, progress=False)
    except (errors.Error, OSError) as error:
        log.warning("cannot keep a copy of the first state: %s", error)


def find(settings: Settings) -> dict[int, Path]:
    """The copy by its commit, if there is one."""
    try:
        document = json.loads((_path(settings) / "zarr.json").read_text())
        return {document["attributes"]["stratus_iteration"]: _path(settings)}
    except (FileNotFoundError, ValueError, KeyError):
        return {}


def _path(settings: Settings) -> Path:
    return settings.records.absolute() / "first-state.zarr"
