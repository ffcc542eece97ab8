"""Records a cluster whose log has two verdicts in one entry. Run with release 0.3.0.

That release stops at the entry, at every start.
"""

import contextlib
import json
import struct
import tarfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import stratus
from audit import hardware
from formats import contents

PACKED = contents.FOLDER / "verdicts/0.3.0.tar.xz"
#: A number that is nowhere in a node's memory but in the model.
DECAY = 0.9871234567891234
SHAPE = (400, 400)
FORKS = [f"member-{it}" for it in range(8)]
#: The newest commit of the parent, and the last that its forks make before the fault.
FORKED_AT, SOUND_UNTIL = 10, 19

model = stratus.Model(state={"t": "f4"})


@model.aggregate
def aggregate(cell, total):
    cell.t = cell.t * DECAY + 1


def initial() -> dict[str, np.ndarray]:
    return {"t": np.full(SHAPE, 280, "f4")}


def _start(fork: stratus.Simulation) -> None:
    with contextlib.suppress(stratus.Error):
        fork.run(100, wait=False)


def write(root: Path) -> bool:
    """Returns whether two verdicts shared an entry. If not, try again in another folder."""
    with contents.local_cluster(root / "cluster") as cluster, ThreadPoolExecutor(8) as pool:
        parent = cluster.simulation("parent", model, initial())
        parent.run(FORKED_AT)
        forks = [parent.fork(name) for name in FORKS]
        list(pool.map(lambda it: it.run(SOUND_UNTIL), forks))
        assert hardware.flip(cluster.nodes[-1].pid, struct.pack("<d", DECAY), byte=5)
        list(pool.map(_start, forks))
        time.sleep(8)
        if sum("panicked" in node.log.read_text() for node in cluster.nodes) < 2:
            return False
    record = json.loads((root / "cluster/nodes.json").read_text())
    for node in record["nodes"]:
        node.update(pid=None, dir=None)
    (root / "cluster/nodes.json").write_text(json.dumps(record))
    with tarfile.open(PACKED, "x:xz") as packed:
        packed.add(root / "cluster", "cluster", filter=lambda it: None if "logs" in it.name else it)
    return True
