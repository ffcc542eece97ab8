"""The watched folder. A file leaves it only when its batch is durable, or is refused for good."""

import itertools
import logging
import os
import stat
import time
from dataclasses import dataclass
from pathlib import Path

from stratus.service import metrics

#: Programs give these endings to files that they are still writing.
UNFINISHED = (".tmp", ".part", ".partial", ".filepart")
#: A name has at most 255 bytes, and that of a rejected file must leave room for its endings.
MAX_REJECTED_NAME_BYTES = 235

log = logging.getLogger(__name__)

#: A file's inode, size and time of modification.
Version = tuple[int, int, int]


@dataclass
class Arrival:
    """One version of a file in the folder."""

    path: Path
    version: Version
    #: When it was first seen, by the monotonic clock. A file server's clock is not trusted.
    seen_s: float
    #: When it was written, counted from 1970, but no later than it was first seen.
    written_s: float
    #: By the monotonic clock, it is not tried again before this.
    retry_s: float = 0.0

    @property
    def unchanged_s(self) -> float:
        return time.monotonic() - self.seen_s

    def has_changed(self) -> bool:
        return _version(self.path) != self.version


class Inbox:
    """The files that wait, and the folders to which they move."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._seen: dict[Path, Arrival] = {}

    def scan(self) -> list[Arrival]:
        """The files that wait, in the order of their names."""
        seen = {}
        for path in sorted(self._folder.iterdir()):
            is_hidden = path.name[0] in "._" or path.suffix in UNFINISHED
            if not is_hidden and (version := _version(path)):
                old = self._seen.get(path)
                new = Arrival(path, version, time.monotonic(), min(version[2] / 1e9, time.time()))
                seen[path] = old if old and old.version == version else new
        self._seen = seen
        metrics.waiting_files.set(len(seen))
        return list(seen.values())

    def find(self, name: str) -> Path | None:
        """A file that was taken. An operator may have moved it back."""
        paths = self._folder / "taken" / name, self._folder / name
        return next((it for it in paths if it.name == name and _version(it)), None)

    def mark_taken(self, path: Path) -> None:
        path.replace(self._subfolder("taken") / path.name)

    def put_back(self, path: Path) -> None:
        """Has a taken file sent again, unless another of its name is waiting."""
        if not (target := self._folder / path.name).exists():
            path.replace(target)

    def reject(self, path: Path, reason: object) -> None:
        path.replace(self.explain(path.name, reason))
        metrics.rejected_files.inc()

    def explain(self, name: str, reason: object) -> Path:
        """Records why a file does not count. Returns a free path for it, beside the reason."""
        folder = self._subfolder("rejected")
        short = os.fsdecode(os.fsencode(name.replace("/", "_"))[:MAX_REJECTED_NAME_BYTES])
        names = (short if n == 1 else f"{short}.{n}" for n in itertools.count(1))
        free = next(it for it in names if not (folder / it).exists())
        (folder / f"{free}.reason").write_text(f"{reason}\n", errors="replace")
        # A name that is not UTF-8 cannot be written to every log.
        message = f"{name} is set aside: {reason}"
        log.error("%s", message.encode(errors="backslashreplace").decode())
        return folder / free

    def _subfolder(self, name: str) -> Path:
        # An operator may have removed it, to clear it out.
        (folder := self._folder / name).mkdir(exist_ok=True)
        return folder


def _version(path: Path) -> Version | None:
    """`None` unless this is a regular file."""
    try:
        found = path.stat()
    except OSError:
        return None
    return (found.st_ino, found.st_size, found.st_mtime_ns) if stat.S_ISREG(found.st_mode) else None
