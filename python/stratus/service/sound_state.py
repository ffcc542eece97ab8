"""The one state that is taken to be sound. A file is set aside only if it fails on this state.

No trial tells a bad file from a good one that reads what an earlier input has spoilt. So the state
is the commit that an operator has tagged, or else the first guess, of which the service has a copy.
"""

import json
import logging
import shutil
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from stratus import errors
from stratus.client.simulation import Simulation
from stratus.service.settings import Settings

TAG = "sound-state"
#: The copy may take this part of the free disk, since the watched folder needs room too.
MAX_DISK_SHARE = 0.25

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class State:
    """A commit's cells."""

    commit: int
    #: Where they are, if the cluster may no longer have them.
    export: Path | None = None


def keep(simulation: Simulation, settings: Settings) -> None:
    """Copies the oldest commit, unless there is a sound state. If that fails, it tags it."""
    if find(status := simulation.status(), settings):
        return
    oldest, free_bytes = status["oldest"], shutil.disk_usage(settings.records).free
    try:
        if simulation.read(oldest).nbytes > MAX_DISK_SHARE * free_bytes:
            raise OSError(f"{settings.records} has too little room")
        simulation.export(_path(settings), oldest, overwrite=True, progress=False)
    except (errors.InvalidError, errors.ConflictError, OSError) as error:
        log.warning("cannot keep a copy of the first state, so it is tagged %s: %s", TAG, error)
        simulation.tag(TAG, oldest)


def find(status: dict[str, Any], settings: Settings) -> State | None:
    """The sound state of a simulation that has this status, if it has one."""
    if TAG in status["tags"]:
        return State(status["tags"][TAG])
    try:
        document = json.loads((_path(settings) / "zarr.json").read_text())
        commit = document["attributes"]["stratus_iteration"]
    except (FileNotFoundError, NotADirectoryError, ValueError, KeyError):
        return None
    is_retained = status["oldest"] <= commit <= status["committed"]
    return State(commit, None if is_retained else _path(settings))


def _path(settings: Settings) -> Path:
    return settings.records.absolute() / "first-state.zarr"
