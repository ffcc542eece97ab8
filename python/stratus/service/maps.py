"""The folder of published products. Each analysis has one file of them, under its date."""

import calendar
import time
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from stratus import durable
from stratus.client.simulation import Simulation
from stratus.products import files
from stratus.service import versions
from stratus.service.analyses import labelled
from stratus.service.journal import Cycle

_DATE = "%Y%m%dT%H%M%SZ"


class Maps:
    """The products of the simulation `name`, in files with this `ending`."""

    def __init__(self, folder: Path, name: str, products: Mapping[str, Any], ending: str) -> None:
        self._folder, self._name, self._products = folder.absolute(), name, products
        self._ending, self._latest = ending, self._folder / f"latest-products{ending}"

    def add(self, simulation: Simulation, cycle: Cycle, digest: str, inputs: str) -> Path:
        """Publishes a cycle's products, unless they are there. Another version is superseded."""
        if not versions.holds(path := self._folder / (dated := self._dated(cycle)), digest, inputs):
            found = labelled(simulation, cycle, inputs).derive(cycle.until, **self._products)
            durable.make_folder(path.parent)
            durable.discard_drafts([path])
            versions.keep_copy(path, self._folder)
            files.write(found, path, overwrite=True)
        # The last service may have been killed just after it had renamed the file.
        durable.flush(path.parent)
        if _date_s(self._latest) <= cycle.date_s:
            durable.symlink(self._latest, dated)
        return path

    def supersede(self, cycle: Cycle, digest: str, inputs: str) -> None:
        """Moves any other version of a cycle's products to superseded/."""
        if not versions.holds(path := self._folder / self._dated(cycle), digest, inputs):
            versions.move_away(path, self._folder, [self._latest])

    def _dated(self, cycle: Cycle) -> Path:
        name = f"{self._name}-products-{cycle.date(_DATE)}{self._ending}"
        return Path(cycle.date("%Y-%m-%d"), name)


def _date_s(link: Path) -> int:
    try:
        return calendar.timegm(time.strptime(link.readlink().stem.rpartition("-")[2], _DATE))
    except (OSError, ValueError):
        return 0
