"""The watched folder. A file leaves it only when its batch is durable, or is refused for good."""

import contextlib
import itertools
import logging
import math
import os
import stat
import time
from dataclasses import dataclass
from pathlib import Path

import psutil

from stratus import durable
from stratus.errors import InvalidError
from stratus.service import metrics

#: Programs give these endings to files that they are still writing.
UNFINISHED = (".tmp", ".part", ".partial", ".filepart")
MAX_NAME_BYTES = 255
#: It leaves room for a number and `.reason`.
MAX_REJECTED_NAME_BYTES = MAX_NAME_BYTES - 20
#: A file that has met no answer in this many sessions is itself taken to be the reason.
MAX_TIMEOUTS = 2
#: As many links as Linux follows.
MAX_LINKS = 40
#: On these kinds of file system, one machine does not see at once what another has written.
CACHED = {"nfs", "nfs4", "cifs", "smb3", "afs", "fuse.sshfs", "fuse.rclone", "fuse.s3fs"}
#: By default a writer keeps its pages for up to 30 s, and NFS then keeps the old size for 60 s.
CACHE_S = 90.0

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
    #: When it came into the folder or was last changed, counted from 1970 by its file system.
    arrived_s: float
    #: When the folder was last seen without it, by the monotonic clock.
    absent_s: float
    #: By the monotonic clock, it is not tried again before this.
    retry_s: float = 0.0
    #: How often the cluster has given no answer to it.
    timeouts: int = 0

    @property
    def has_failed(self) -> bool:
        """Whether it has been tried, and waits."""
        return self.retry_s > 0 or self.timeouts >= MAX_TIMEOUTS

    @property
    def origin(self) -> str:
        """The same for all the names of one file."""
        return ":".join(map(str, self.version))

    @property
    def unchanged_s(self) -> float:
        return time.monotonic() - self.seen_s

    def written_s(self, now_s: float) -> float:
        """When it was written, counted from 1970, but no later than it was first seen."""
        return min(self.version[2] / 1e9, now_s - self.unchanged_s)

    def has_changed(self) -> bool:
        return _version(self.path) != self.version


class Inbox:
    """The files that wait, and the folders to which they move."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._seen: dict[Path, Arrival] = {}
        self._scanned_s = -math.inf

    def scan(self) -> list[Arrival]:
        """The files that wait, in the order of their names."""
        seen, began_s = {}, time.monotonic()
        for path in sorted(self._folder.iterdir()):
            if _is_offered(path) and (version := _version(path)) and not self._is_alias(path):
                if (old := self._seen.get(path)) and old.version == version:
                    seen[path] = old
                    continue
                with contextlib.suppress(FileNotFoundError):
                    moments = time.monotonic(), path.lstat().st_ctime, self._scanned_s
                    seen[path] = Arrival(path, version, *moments)
        self._seen, self._scanned_s = seen, began_s
        metrics.waiting_files.set(len(seen))
        return list(seen.values())

    def find(self, name: str) -> Path | None:
        """A file that was taken, or that an operator has moved back. Raises if it cannot tell."""
        if (taken := self._folder / "taken").is_symlink():
            # Its disk may be away.
            taken.stat()
        paths = taken / name, self._folder / name
        is_a_name = paths[0].name == name and len(os.fsencode(name)) <= MAX_NAME_BYTES
        return next((it for it in paths if is_a_name and it.is_file()), None)

    def has_taken(self, name: str) -> bool:
        return (self._folder / "taken" / name).is_file()

    def mark_taken(self, path: Path, copy: Path) -> None:
        """Moves a file to taken/. A link gives way to a `copy` of what it led to."""
        if path.is_symlink():
            self.add_taken(copy)
            durable.remove(path)
        else:
            _move(path, self._subfolder("taken") / path.name)

    def add_taken(self, copy: Path) -> None:
        durable.copy(copy, self._subfolder("taken") / copy.name)

    def put_back(self, copy: Path) -> None:
        """Has a taken file sent again, unless another of its name is waiting."""
        if not (target := self._folder / copy.name).exists():
            durable.copy(copy, target)

    def reject(self, path: Path, reason: object) -> None:
        _move(path, self.explain(path.name, reason))

    def explain(self, name: str, reason: object) -> Path:
        """Records why a file does not count. Returns a free path for it, beside the reason."""
        folder = self._subfolder("rejected")
        short = os.fsdecode(os.fsencode(name.replace("/", "_"))[:MAX_REJECTED_NAME_BYTES])
        names = (short if n == 1 else f"{short}.{n}" for n in itertools.count(1))
        free = next(it for it in names if not os.path.lexists(folder / it))
        durable.write(folder / f"{free}.reason", f"{reason}\n".encode(errors="replace"))
        metrics.rejected_files.inc()
        # A name that is not UTF-8 cannot be written to every log.
        message = f"{name} is set aside: {reason}"
        log.error("%s", message.encode(errors="backslashreplace").decode())
        return folder / free

    def _subfolder(self, name: str) -> Path:
        # An operator may have removed it, to clear it out.
        (folder := self._folder / name).mkdir(exist_ok=True)
        durable.flush(self._folder)
        return folder

    def _is_alias(self, path: Path) -> bool:
        """Whether this is a link to a file that the folder offers, or has offered, by itself."""
        if not os.path.islink(path):  # noqa: PTH114  (`Path` raises if the disk is away.)
            return False
        own = {os.path.realpath(self._folder / it) for it in (".", "taken", "rejected")}
        with contextlib.suppress(OSError):
            for _ in range(MAX_LINKS):
                path = path.parent / path.readlink()
                if _is_offered(path) and os.path.realpath(path.parent) in own:
                    return True
        return False


def check_settling(folder: Path, settle_s: float) -> None:
    """Raises if a file in the folder could seem unchanged for this long while it is written."""
    path = folder.resolve()
    kinds = {Path(it.mountpoint): it.fstype for it in psutil.disk_partitions(all=True)}
    kind = next((kinds[it] for it in (path, *path.parents) if it in kinds), None)
    if kind in CACHED and settle_s < CACHE_S:
        raise InvalidError(
            f"{folder} is on {kind}, which can hide a file's growth, so a part could be taken for "
            "the whole. Have each file renamed into the folder once it is written, and give "
            f"--renamed. Or give --settle {CACHE_S:g}s, and each file waits that long."
        )


def _is_offered(path: Path) -> bool:
    return not path.name.startswith((".", "_")) and path.suffix not in UNFINISHED


def _move(path: Path, target: Path) -> None:
    """A link still leads to its file afterwards."""
    if path.is_symlink():
        durable.symlink(target, path.resolve())
        durable.remove(path)
    elif target.exists() and not target.is_symlink() and path.samefile(target):
        # Renaming one name of a file to another does nothing.
        durable.remove(path)
    else:
        durable.move(path, target)


def _version(path: Path) -> Version | None:
    """`None` unless this is a regular file."""
    try:
        found = path.stat()
    except OSError:
        return None
    return (found.st_ino, found.st_size, found.st_mtime_ns) if stat.S_ISREG(found.st_mode) else None
