"""Cuts the power of real node processes.

SIGKILL cannot test a flush, because the operating system keeps what was written and not flushed.
So the nodes run with `journal.c` preloaded, which records every change that they have not flushed.
After a cut, those changes are undone in the files: all of them, or any that a disk may lose.
"""

import mmap
import os
import shutil
import signal
import struct
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from random import Random
from typing import NamedTuple

from stratus.local.node import LocalNode

SECTOR_BYTES = 512
#: Each flush takes a random time up to this, so that a cut often finds one under way.
MAX_FLUSH_US = 10_000
#: The countdown of an idle cluster may not run out, so the power fails after this long in any case.
COUNTDOWN_TIMEOUT_S = 3
NEVER = 1 << 60
#: The positions of the numbers that `journal.c` shares with all processes.
COUNTDOWN, FLUSH_US, WRITES, EARLY_FLUSHES = range(4)
CHANGE_HEADER = struct.Struct("4q")


class Change(NamedTuple):
    """A write or truncation that was not flushed."""

    offset: int
    old_length: int
    old_bytes: bytes


class PowerSupply:
    """The power supply of all the nodes that are passed to `connect` before they start."""

    def __init__(self, folder: Path, random: Random) -> None:
        self._folder, self._random = folder, random
        #: How many sectors of each file, and how many changes of names, the cuts have undone.
        self.undone: Counter[str] = Counter()
        self._library = folder / "journal.so"
        source = Path(__file__).with_name("journal.c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", self._library, source], check=True)
        (folder / "shared").write_bytes(struct.pack("4q", NEVER, MAX_FLUSH_US, 0, 0))
        with (folder / "shared").open("r+b") as file:
            self._shared = memoryview(mmap.mmap(file.fileno(), 0)).cast("q")

    @property
    def writes(self) -> int:
        """How many writes have been journalled."""
        return self._shared[WRITES]

    @property
    def early_flushes(self) -> int:
        """How often a file was flushed after a rename, and before its folder.

        A cut seldom shows that, because any later flush of the folder hides it.
        """
        return self._shared[EARLY_FLUSHES]

    @property
    def has_failed(self) -> bool:
        """Whether the operations that `fail_after` allowed are used up."""
        return self._shared[COUNTDOWN] < 0

    def connect(self, node: LocalNode) -> None:
        self._journal(node).mkdir(parents=True)
        node.environment |= {
            "LD_PRELOAD": str(self._library),
            "POWER_CUT_SHARED": str(self._folder / "shared"),
            "POWER_CUT_FOLDER": str(node.dir),
            "POWER_CUT_JOURNAL": str(self._journal(node)),
        }

    def fail_after(self, operations: int) -> None:
        """Stops all disks together, after this many more writes, flushes and renames."""
        self._shared[COUNTDOWN] = operations

    def cut(self, nodes: list[LocalNode], *, loses_all: bool) -> None:
        """Waits for the disks to stop, kills the nodes, and undoes what they had not flushed."""
        deadline = time.monotonic() + COUNTDOWN_TIMEOUT_S
        while self._shared[COUNTDOWN] >= 0 and time.monotonic() < deadline:
            time.sleep(0.005)
        self._shared[COUNTDOWN] = -NEVER
        # A node that confirms something without waiting for its disk gets time to do so.
        time.sleep(0.1)
        for node in nodes:
            node.signal(signal.SIGKILL)
        for node in nodes:
            node.kill()
            self._undo_names(node, loses_all)
            for path in node.dir.rglob("*"):
                changes = self._journal(node) / f"{path.stat().st_ino}.undo"
                if changes.exists():
                    survival = 0 if loses_all else self._random.choice([0, 0.5, 0.9, 0.99])
                    self._undo_writes(path, list(_parse(changes.read_bytes())), survival)
            shutil.rmtree(self._journal(node))
            self._journal(node).mkdir()
        self._shared[COUNTDOWN] = NEVER

    def _journal(self, node: LocalNode) -> Path:
        return self._folder / "journals" / str(node.index)

    def _undo_names(self, node: LocalNode, loses_all: bool) -> None:
        """Undoes creations, renames and deletions, from the last back to a random one."""
        journal = self._journal(node)
        names = journal / "names"
        lines = names.read_text().split("\n")[:-1] if names.exists() else []
        first_lost = 0 if loses_all else self._random.randint(0, len(lines))
        for line in reversed(lines[first_lost:]):
            words = line.split("\t")
            for path, old_inode in zip(words[0::2], words[1::2], strict=False):
                Path(path).unlink(missing_ok=True)
                if old_inode != "0":
                    os.link(journal / f"{old_inode}.kept", path)
            self.undone["names"] += 1

    def _undo_writes(self, path: Path, changes: list[Change], survival: float) -> None:
        """Leaves each sector as any one of its versions, and the file at any of its lengths.

        Going backwards, a change to a sector is kept with the probability `survival`, and then so
        are all earlier changes to that sector.
        """
        lengths = [change.old_length for change in changes] + [path.stat().st_size]
        kept: set[int] = set()
        with path.open("r+b") as file:
            for offset, _, old in reversed(changes):
                for sector in range(
                    offset // SECTOR_BYTES, -(-(offset + len(old)) // SECTOR_BYTES)
                ):
                    if sector in kept or self._random.random() < survival:
                        kept.add(sector)
                        continue
                    start, end = max(sector * SECTOR_BYTES, offset), (sector + 1) * SECTOR_BYTES
                    os.pwrite(file.fileno(), old[start - offset : end - offset], start)
                    self.undone[path.name] += 1
            file.truncate(self._random.choice(lengths) if survival else lengths[0])


def _parse(journal: bytes) -> Iterator[Change]:
    """Parses a journal. A truncated record is skipped, because its write had not begun."""
    position = 0
    while position + CHANGE_HEADER.size <= len(journal):
        offset, count, old_length, saved = CHANGE_HEADER.unpack_from(journal, position)
        position += CHANGE_HEADER.size + saved
        if position <= len(journal):
            yield Change(
                offset, old_length, journal[position - saved : position].ljust(count, b"\0")
            )
