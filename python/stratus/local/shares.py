"""Dividing one machine's cores, memory and disk among the nodes that it runs."""

import contextlib
import math
import os
import shutil
from pathlib import Path

import psutil

#: The rest is for clients, the page cache and whatever else the machine does.
MEMORY_FRACTION = 0.7
DISK_FRACTION = 0.8
#: One node of a thousand may be handed a batch that is larger than its whole share.
DISK_SLACK_BYTES = 256 << 20


def threads(nodes: int) -> int:
    """Compute threads for each node: half again its share, to use the cores of those that wait."""
    cores = len(os.sched_getaffinity(0))
    return min(cores, math.ceil(1.5 * cores / nodes))


def memory_bytes(nodes: int) -> int:
    """Memory for each node, within the container's limit if there is one."""
    total = psutil.virtual_memory().total
    for limit in ("/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"):
        with contextlib.suppress(OSError, ValueError):
            total = min(total, int(Path(limit).read_text()))
    return int(total * MEMORY_FRACTION / nodes)


def disk_bytes(nodes: int, folder: Path) -> int:
    """Disk for each node. What the cluster already holds counts, so a restart keeps its share."""
    held = sum(file.stat().st_blocks * 512 for file in folder.rglob("*") if file.is_file())
    return int((shutil.disk_usage(folder).free + held) * DISK_FRACTION / nodes)
