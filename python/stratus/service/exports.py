"""Exports results beside the cycles, so that a slow or full disk does not delay a forecast."""

import logging
from pathlib import Path

from stratus.client.simulation import Simulation
from stratus.errors import Error, ExpiredError
from stratus.folder import flush

log = logging.getLogger(__name__)


class Exports:
    """The commits that are due to be exported. Each is an empty file, named after its iteration."""

    def __init__(self, due: Path, target: Path, simulation: Simulation) -> None:
        self._due, self._target, self._simulation = due, target, simulation
        due.mkdir(exist_ok=True)

    def add(self, iteration: int) -> None:
        """Notes that `iteration` is to be exported once it is committed."""
        (self._due / str(iteration)).touch()
        flush(self._due)

    def write(self, committed: int) -> bool:
        """Exports what is due up to `committed`, oldest first. Returns whether it all succeeded."""
        due = sorted(int(path.name) for path in self._due.iterdir())
        failed = [it for it in due if it <= committed and not self._write(it)]
        return not failed

    def _write(self, iteration: int) -> bool:
        path = self._target / f"{self._simulation.name}-{iteration:09d}.zarr"
        try:
            self._simulation.export(path, iteration, progress=False)
            # The last service may have been killed just after it had renamed the folder.
            flush(self._target)
            log.info("wrote %s", path)
        except ExpiredError:
            log.error("iteration %d expired before it could be exported", iteration)
        except (Error, OSError) as error:
            log.error("cannot write %s, and will try again: %s", path, error)
            return False
        (self._due / str(iteration)).unlink()
        return True
