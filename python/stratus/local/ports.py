"""Reserves ports for a local cluster, also while its nodes are down.

A node is identified by its address, so it must get the same port after a restart. The ports are
outside the ephemeral range, which the kernel gives to outgoing connections. A cluster reserves a
group of consecutive ports with a symbolic link to its folder. The reservation ends when that folder
is deleted.
"""

import fcntl
import os
import random
import socket
import tempfile
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from pathlib import Path

from stratus.errors import LaunchError

RUN = 16
# Lower ports are crowded with services, and Ray's workers take 10002 to 19999.
LOWEST = 20_000


def claim(folder: Path, count: int, in_use: Collection[int]) -> list[int]:
    """`count` more ports for the cluster in `folder`, which already has those `in_use`."""
    own_runs = sorted({port - port % RUN for port in in_use})
    ports = [p for run in own_runs for p in range(run, run + RUN) if p not in in_use and is_free(p)]
    with _claims() as claims:
        runs = [run for run in _runs() if run not in own_runs]
        random.SystemRandom().shuffle(runs)
        # A stopped cluster's ports are taken only when there are no others.
        runs.sort(key=lambda run: (claims / str(run)).exists())
        for run in runs:
            if len(ports) >= count:
                break
            if all(map(is_free, range(run, run + RUN))):
                _link(claims / str(run), folder)
                ports += range(run, run + RUN)
    if len(ports) < count:
        raise LaunchError(f"This machine has only {len(ports)} of the {count} free ports needed.")
    return ports[:count]


def renew(folder: Path, ports: Collection[int]) -> None:
    """Claims a returning cluster's ports again, since a reboot may have cleared the claims."""
    with _claims() as claims:
        for run in {port - port % RUN for port in ports}:
            _link(claims / str(run), folder)


def is_free(port: int, ip: str = "") -> bool:
    """Whether a node could listen there now: at `ip`, or else at any loopback address."""
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            probe.bind((ip, port))
        except OSError:
            return False
        return True


def _runs() -> list[int]:
    try:
        low, high = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    except OSError:
        low, high = 32_768, 65_535
    runs = range(LOWEST, 65_536 - RUN, RUN)
    return [run for run in runs if run + RUN <= low or run > high] or list(runs)


def _link(claim: Path, folder: Path) -> None:
    claim.unlink(missing_ok=True)
    claim.symlink_to(folder)


@contextmanager
def _claims() -> Iterator[Path]:
    # Not $TMPDIR: clusters with different settings for it still share the machine's ports.
    shared = "/tmp" if os.access("/tmp", os.W_OK) else tempfile.gettempdir()
    claims = Path(shared, f"stratus-ports-{os.getuid()}")
    claims.mkdir(mode=0o700, exist_ok=True)
    lock = os.open(claims, os.O_RDONLY | os.O_NOFOLLOW)
    try:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield claims
    finally:
        # Unlock explicitly: a forked child may hold a copy of the descriptor.
        fcntl.flock(lock, fcntl.LOCK_UN)
        os.close(lock)
