"""The folder of published products. Each analysis has one file of them, under its date."""

import calendar
import time
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from stratus import durable
from stratus.client.simulation import Simulation
from stratus.products import files
from stratus.service.analyses import labelled
from stratus.service.journal import Cycle

_DATE = "%Y%m%dT%H%M%SZ"


class Maps:
    """The products of the simulation `name`, in files with this `ending`."""

    def __init__(self, folder: Path, name: str, products: Mapping[str, Any], ending: str) -> None:
        self._folder, self._name, self._products = folder.absolute(), name, products
        self._ending = ending

    def add(self, simulation: Simulation, cycle: Cycle, inputs: str) -> Path:
        """Publishes a cycle's products. They replace those of an earlier version."""
        found = labelled(simulation, cycle, inputs).derive(cycle.until, **self._products)
        dated = Path(
            cycle.date("%Y-%m-%d"), f"{self._name}-products-{cycle.date(_DATE)}{self._ending}"
        )
        durable.make_folder((path := self._folder / dated).parent)
        durable.discard_drafts([path])
        files.write(found, path, overwrite=True)
        link = self._folder / f"latest-products{self._ending}"
        if _date_s(link) <= cycle.date_s:
            durable.symlink(link, dated)
        return path


def _date_s(link: Path) -> int:
    try:
        return calendar.timegm(time.strptime(link.readlink().stem.rpartition("-")[2], _DATE))
    except (OSError, ValueError):
        return 0
