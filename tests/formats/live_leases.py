"""Records readers of expired commits on tight disks. Run with the release of format 10."""

import json
import shutil
import tarfile
import time
from pathlib import Path

import numpy as np

import stratus
from formats import contents
from http_api.client import Client

PACKED = contents.FOLDER / "leases/format-10.tar.xz"
DISK = "2500KiB"
PATH = "/v1/simulations/forecast"
#: The leader logs a checksum of its ledger this often, with the next entry.
CHECKSUM_S = 11

model = stratus.Model(
    state={"t": "f8"},
    observation={"v": "f8"},
    transition={"v": stratus.Sum(1)},
    reach=0,
    lifetime=1,
    cross_check=False,
)


@model.trigger
def trigger(obs, state, emit):
    emit(int(obs.x), v=obs.v)


@model.aggregate
def aggregate(cell, total):
    cell.t += 1 + total.v


def cycle(sim: stratus.Simulation, number: int, rows: int = 10_000) -> None:
    """Adds `rows` to the first cell, and runs to just before the next anchor."""
    sim.run(50 * number)
    sim.observe({"x": np.zeros(rows), "v": np.ones(rows)}, f"cycle-{number}")
    sim.run(50 * number + 49)


def write(root: Path) -> None:
    """Each cycle has a reader, who gets a pin or is refused. The log has entries of both kinds."""
    with contents.local_cluster(root / "cluster", disk=DISK) as cluster:
        options = {"retention": 0, "priority": 1, "readers": "*"}
        sim = cluster.simulation("forecast", model, {"t": np.zeros(1 << 13)}, **options)
        statuses = {}
        for number in range(8):
            cycle(sim, number)
            reader = Client(cluster.nodes[0].url, cluster.create_token(f"user-{number}", "read"))
            commit = f"{PATH}/iterations/{sim.committed}"
            pin = f"{commit}/pin?reader=7" if number % 2 else f"{commit}/pin"
            statuses[sim.committed] = reader.send("POST", pin).status
            if statuses[sim.committed] == 200:
                assert reader.send("GET", f"{commit}/cells").status == 200
        sim.run(400)
        time.sleep(CHECKSUM_S)
        sim.tag("last", 400)
        sim.untag("last")
    assert set(statuses.values()) == {200, 429}, statuses
    (root / "leased.json").write_text(json.dumps([k for k in statuses if statuses[k] == 200]))
    shutil.rmtree(root / "cluster/logs")
    record = json.loads((root / "cluster/nodes.json").read_text())
    for node in record["nodes"]:
        node.update(pid=None, dir=None)
    (root / "cluster/nodes.json").write_text(json.dumps(record))
    PACKED.parent.mkdir(exist_ok=True)
    with tarfile.open(PACKED, "x:xz") as packed:
        for name in "cluster", "leased.json":
            packed.add(root / name, name)
