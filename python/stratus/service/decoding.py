"""Decodes the service's copy of a file, with today's options or with those that it first had."""

from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

from stratus.client.column_types import usable_types
from stratus.client.simulation import Simulation
from stratus.client.table_files import InputFile
from stratus.service.faults import confirmed
from stratus.service.journal import SentFile
from stratus.service.reading import Order
from stratus.service.site import Site

#: The release of the first journals took every row and every number for data.
_CSV_OF_FIRST_JOURNALS: dict[str, Any] = {"notes": "keep", "missing": ()}
#: Releases that recorded no radar options took velocities as they were.
_RADAR_OF_EARLIER_JOURNALS = {"unfold": False}


class Options(NamedTuple):
    """How a file is read."""

    csv: dict[str, Any]
    radar: dict[str, Any]


class Decoder:
    """Gives the rows that a simulation can use."""

    def __init__(self, simulation: Simulation, site: Site) -> None:
        self._simulation, self._settings, self._readers = simulation, site.settings, site.readers
        model = simulation._description["model"]
        fields = {field["name"]: field["dtype"] for field in model["observation"]}
        names = [kind["name"] for kind in model["kinds"]]
        self._types = usable_types(fields, simulation._grid, names)

    def present_options(self, is_whole: bool) -> Options:
        csv = self._settings.csv | {"_heeds_labels": True}
        return Options(csv, self._settings.radar | {"whole": is_whole})

    def options_as_sent(self, sent: SentFile | None) -> Options:
        """The recorded options. Those that are not recorded are an earlier release's."""
        stated = {key: it for key, it in self._settings.csv.items() if it is not None}
        csv = sent.csv if sent else _CSV_OF_FIRST_JOURNALS | stated
        radar = sent.radar if sent else None
        radar = radar or self._settings.radar | _RADAR_OF_EARLIER_JOURNALS
        # The file has counted, so no doubt that a later release has may refuse it.
        missing, zone = [*(csv.get("missing") or ()), "NA"], csv.get("timezone") or "UTC"
        trusted = {"whole": True, "partial": True, "ambiguous": "drop"}
        csv = {"_heeds_labels": False} | csv | {"missing": missing, "timezone": zone}
        return Options(csv, radar | trusted)

    def read(self, copy: Path, options: Options) -> Any:
        """Reads a copy as if it lay in the watched folder, whose name may be a partition."""
        file = InputFile.of(self._settings.folder / copy.name)
        copied = replace(
            file, path=copy, csv=file.csv and replace(file.csv, path=copy, **options.csv)
        )
        order = Order(copied, self._types, self._simulation._grid, options.radar)
        return confirmed(partial(self._readers.read, order), copy.stat)
