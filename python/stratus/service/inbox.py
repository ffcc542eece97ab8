"""The watched folder. A file leaves it only when its batch is durable, or is refused for good."""

import itertools
import logging
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from stratus.client.simulation import Simulation
from stratus.client.table_files import InputFile
from stratus.errors import CapacityError, ConflictError, InvalidError

#: Programs give these endings to files that they are still writing.
UNFINISHED = (".tmp", ".part", ".partial", ".filepart")
UPLOAD_THREADS = 8
#: A name has at most 255 bytes, and that of a rejected file must leave room for its endings.
MAX_REJECTED_NAME_BYTES = 235

log = logging.getLogger(__name__)

#: A file's inode, size and time of modification.
Version = tuple[int, int, int]


class Inbox:
    """Sends each file as one batch, named after the file, so that sending it again counts once."""

    def __init__(self, folder: Path, simulation: Simulation, settle_s: float) -> None:
        self._folder, self._simulation, self._settle_s = folder, simulation, settle_s
        #: Each file's version, and when that version was first seen.
        self._seen: dict[Path, tuple[Version, float]] = {}

    def take(self) -> None:
        """Sends the files that have stopped changing, in the order of their names."""
        # An operator may have removed these folders, to clear them out.
        for name in ("taken", "rejected"):
            (self._folder / name).mkdir(exist_ok=True)
        with ThreadPoolExecutor(1 if self._simulation.is_ordered else UPLOAD_THREADS) as pool:
            list(pool.map(self._take, self.settled()))

    def settled(self) -> list[Path]:
        """The files that have not changed for a while. A file server's clock is not trusted."""
        now, before, self._seen = time.monotonic(), self._seen, {}
        for path in self._folder.iterdir():
            is_hidden = path.name[0] in "._" or path.suffix in UNFINISHED
            if not is_hidden and path.is_file() and (version := _version(path)):
                is_same = path in before and before[path][0] == version
                self._seen[path] = before[path] if is_same else (version, now)
        return sorted(p for p, (_, since) in self._seen.items() if now - since >= self._settle_s)

    def _take(self, path: Path) -> None:
        refusal = None
        try:
            ack = self._simulation.observe(self._read(path), id=path.name)
        except CapacityError as error:
            return log.warning("%s stays until there is room: %s", path.name, error)
        except (InvalidError, ConflictError, OSError) as error:
            refusal = error
        if _version(path) != self._seen[path][0]:
            return log.warning("%s changed while it was sent, and will be sent again", path.name)
        if refusal:
            return self._set_aside(path, refusal)
        path.replace(self._folder / "taken" / path.name)
        log.info("%s: %d rows from iteration %d", path.name, ack.rows, ack.first_iteration)

    def _read(self, path: Path) -> Any:
        if InputFile.of(path).is_table:
            return path
        from stratus import radar

        try:
            return radar.read(path, self._simulation.grid).table
        except InvalidError as error:
            lead = "It does not end in .parquet or .csv, so it was taken for a radar volume."
            raise InvalidError(f"{lead} {error}") from error

    def _set_aside(self, path: Path, refusal: Exception) -> None:
        name = os.fsdecode(os.fsencode(path.name)[:MAX_REJECTED_NAME_BYTES])
        names = (name if n == 1 else f"{name}.{n}" for n in itertools.count(1))
        target = next(it for each in names if not (it := self._folder / "rejected" / each).exists())
        target.with_name(f"{target.name}.reason").write_text(f"{refusal}\n", errors="replace")
        # A name that is not UTF-8 cannot be written to every log.
        message = f"{path.name} is set aside as {target}: {refusal}"
        log.error("%s", message.encode(errors="backslashreplace").decode())
        path.replace(target)


def _version(path: Path) -> Version | None:
    try:
        status = path.stat()
    except FileNotFoundError:
        return None
    return status.st_ino, status.st_size, status.st_mtime_ns
