"""What a golden folder contains, shared by the program that writes one and the test that opens it.

Published folders were written from these models and inputs, so do not change them. To store
something new, add it beside them.
"""

import contextlib
import fcntl
import json
import os
from collections.abc import Iterator
from pathlib import Path

import numpy as np

import stratus
from stratus import Ordered, Sum, nearby
from stratus.local import ports
from stratus.local.node import LocalNode

FOLDER = Path(__file__).parent
SHAPE = (2, 12, 16)
NODES = 3
#: A folder records its nodes' addresses, so every copy of it listens at the same ones. The port is
#: below those that other local clusters claim.
NODE_IP = "127.71.0.{}"
NODE_PORT = 7470

pulled = stratus.Model(
    state={"t": "f4", "hits": "i4"},
    observation={"t": "f4"},
    transition={"pull": Sum(2**-24), "weight": Sum(2**-24)},
    statistics={"count": Sum(2**-24)},
    reach=2,
    lifetime=12,
)


@pulled.trigger
def pull(obs, state, emit):
    miss = obs.t - state.interpolate(obs).t
    emit.statistics(count=1)
    for k, j, i in nearby(obs):
        w = 1 / (1 + (k - obs.z) ** 2 + (j - obs.y) ** 2 + (i - obs.x) ** 2)
        emit(k, j, i, pull=w * miss, weight=w)


@pulled.aggregate
def move(cell, total):
    cell.t += total.pull / (total.weight + 4)
    if total.weight > 0:
        cell.hits += 1


ordered = stratus.Model(
    state={"t": "f4", "hits": "i4"},
    observation={"t": "f4"},
    transition={"value": Ordered()},
    reach=1,
    lifetime=None,
)


@ordered.trigger
def offer(obs, state, emit):
    for k, j, i in nearby(obs):
        emit(k, j, i, value=obs.t)


@ordered.aggregate
def blend(cell, total):
    for item in total:
        cell.t = 0.75 * cell.t + 0.25 * item.value
        cell.hits += 1


def initial() -> dict[str, np.ndarray]:
    cells = np.arange(np.prod(SHAPE)).reshape(SHAPE)
    return {"t": (cells % 17).astype("f4"), "hits": np.zeros(SHAPE, "i4")}


def batch(id: str) -> dict[str, np.ndarray]:
    """The rows of the batch `scan-N`. Integer arithmetic keeps them the same in every NumPy."""
    rows = np.arange(10) + 10 * int(id.removeprefix("scan-"))
    z, y, x, t = (rows * step % 1024 / 1024 for step in (331, 467, 619, 823))
    return {"z": z * (SHAPE[0] - 1), "y": y * (SHAPE[1] - 1), "x": x * (SHAPE[2] - 1), "t": 30 * t}


def facts(sim: stratus.Simulation) -> dict:
    """What a client sees of one simulation, as JSON."""
    status = sim.status()
    found = {key: status[key] for key in ("committed", "oldest", "retention", "tags")}
    keys = "id", "sequence", "first_iteration", "rows"
    found["batches"] = [{key: getattr(ack, key) for key in keys} for ack in sim.batches()]
    found["commits"] = [[c.iteration, c.digest, c.statistics] for c in sim.history().commits]
    return found


@contextlib.contextmanager
def local_cluster(
    folder: Path, racks: list[str] | None = None, disk: str = "1GiB"
) -> Iterator[stratus.LocalCluster]:
    """Starts a cluster at its fixed addresses, once no other process is using them."""
    with contextlib.ExitStack() as stack:
        # Not $TMPDIR, which may differ between the processes that share these addresses.
        lock = os.open("/tmp/stratus-golden.lock", os.O_RDONLY | os.O_CREAT | os.O_NOFOLLOW, 0o644)
        stack.callback(os.close, lock)
        fcntl.flock(lock, fcntl.LOCK_EX)
        http_ports = iter(ports.claim(folder.parent, NODES, ()))
        addresses = [(NODE_IP.format(index + 1), NODE_PORT) for index in range(NODES)]
        if (record := folder / "nodes.json").exists():
            addresses = [(it["ip"], it["port"]) for it in json.loads(record.read_text())["nodes"]]

        def configure(node: LocalNode) -> None:
            if node.index < NODES:
                node.ip, node.port = addresses[node.index]
                node.http_port = next(http_ports)

        limits = {"threads": 1, "memory": "1GiB", "disk": disk}
        yield stack.enter_context(
            stratus.LocalCluster(NODES, folder, racks=racks, configure=configure, **limits)
        )
