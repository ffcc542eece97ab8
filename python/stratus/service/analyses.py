"""The folder of published analyses. A date keeps its iteration, and no version is ever deleted."""

import calendar
import time
from dataclasses import asdict
from pathlib import Path

from stratus import durable
from stratus.client.simulation import Simulation
from stratus.errors import ConflictError, ExpiredError
from stratus.model import vectors
from stratus.service import versions
from stratus.service.journal import Cycle
from stratus.time_axis import TimeAxis

_ENDING = "%Y%m%dT%H%M%SZ.zarr"


class Analyses:
    """The analyses of the simulation `name`."""

    def __init__(self, folder: Path, name: str) -> None:
        self._folder, self._name = folder.absolute(), name

    def newest_date_s(self) -> int:
        """The date of this simulation's analysis that `latest` leads to, or 0."""
        name, date_s = self._latest()
        return date_s if name == self._name else 0

    def add(self, simulation: Simulation, cycle: Cycle, digest: str, inputs: str) -> Path:
        """Publishes a cycle's analysis, unless it is there. Another version is superseded."""
        held = versions.attributes(path := self._folder / (dated := self._dated(cycle)))
        if (iteration := held.get("stratus_iteration", cycle.until)) != cycle.until:
            raise ConflictError(f"{path} holds iteration {iteration}, and not {cycle.until}.")
        if not versions.holds(path, digest, inputs):
            versions.keep_copy(path, self._folder)
            dated_handle = labelled(simulation, cycle, inputs)
            dated_handle.export(path, cycle.until, overwrite=True, progress=False)
            if not versions.holds(path, digest, inputs):
                raise ExpiredError(f"{path} has the expired commit's cells, with other inputs.")
        # The last service may have been killed just after it had renamed the store.
        durable.flush(path.parent)
        durable.symlink(self.link(cycle), dated)
        if self._latest()[1] <= cycle.date_s:
            durable.symlink(self._folder / "latest", dated)
        return path

    def supersede(self, cycle: Cycle, digest: str, inputs: str) -> None:
        """Moves any other version of an analysis to superseded/, where none can replace it."""
        if not versions.holds(path := self._folder / self._dated(cycle), digest, inputs):
            links = self.link(cycle), self._folder / "latest"
            versions.move_away(path, self._folder, links)

    def _dated(self, cycle: Cycle) -> Path:
        return Path(cycle.date("%Y-%m-%d"), f"{self._name}-{cycle.date(_ENDING)}")

    def link(self, cycle: Cycle) -> Path:
        """The link to a cycle's analysis."""
        return self._folder / f"{self._name}-{cycle.until:09d}.zarr"

    def _latest(self) -> tuple[str, int]:
        try:
            name, _, ending = (self._folder / "latest").readlink().name.rpartition("-")
            return name, calendar.timegm(time.strptime(ending, _ENDING))
        except (OSError, ValueError):
            return "", 0


def labelled(simulation: Simulation, cycle: Cycle, inputs: str) -> Simulation:
    """A handle in whose Datasets the cycle's last commit has its date and its inputs."""
    description = simulation._description
    own = {"stratus_inputs": inputs, "stratus_time": cycle.date()}
    metadata = description["metadata"]
    metadata = metadata | {"attributes": metadata.get("attributes", {}) | own}
    if "time" not in vectors.declared_types(description["model"]["state"]):
        metadata["time"] = asdict(TimeAxis(start_ns=cycle.date_s * 10**9 - cycle.until, step_ns=1))
    return simulation._altered(metadata=metadata)
