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
#: Extra disk for each node. With many nodes, one batch can exceed a node's equal share.
DISK_SLACK_BYTES = 256 << 20


def threads(nodes: int) -> int:
    """Threads for each node: 1.5 times an equal share, to use the cores of waiting nodes."""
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
    """Disk for each node. The cluster's own files count as free, so a restart gets as much."""
    held = sum(file.stat().st_blocks * 512 for file in folder.rglob("*") if file.is_file())
    return int((shutil.disk_usage(folder).free + held) * DISK_FRACTION / nodes)
