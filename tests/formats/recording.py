"""A golden folder with a recording: what its release showed of it, before and after it ran on.

A later version is compared with those cells, so the test depends on neither a later compiler nor a
later `stratus.reference`. Published recordings were made by these functions, so do not change them.
"""

from pathlib import Path

import numpy as np

import stratus
from formats import contents

#: How many iterations each simulation runs on.
MORE = 15


def batch(number: int, count: int = 10) -> dict[str, np.ndarray]:
    """The rows of a batch. Integer arithmetic keeps them the same in every NumPy."""
    rows = np.arange(count) + 10 * number
    z, y, x, t = (rows * step % 4096 / 4096 for step in (1331, 1467, 2619, 3823))
    depth, height, width = (size - 1 for size in contents.SHAPE)
    return {"z": z * depth, "y": y * height, "x": x * width, "t": 30 * t}


def send_unnamed(sim: stratus.Simulation, root: Path) -> None:
    """Sends the batches whose ids the client derives: a table with no id, and a divided file."""
    sim.observe(batch(300))
    sim.ingest([root / "volume.parquet"], batch_rows=20, threads=1)


def go_on(cluster: stratus.Cluster) -> None:
    """Continues every simulation that has not failed, and forks a commit that only a tag keeps."""
    for name in sorted(it["name"] for it in cluster.simulations()):
        if not (sim := cluster.open(name)).status()["failure"]:
            sim.observe(batch(200), id="scan-200")
            sim.run(sim.committed + MORE)
    cluster.open("main").fork("from-tag", "early").run(25 + MORE)


def survey(cluster: stratus.Cluster) -> tuple[dict, dict[str, np.ndarray]]:
    """What a client sees, as JSON, and the cells of every readable commit."""
    facts, cells = {}, {}
    for name in sorted(it["name"] for it in cluster.simulations()):
        status = (sim := cluster.open(name)).status()
        keys = "committed", "oldest", "retention", "tags", "owner", "readers", "priority"
        facts[name] = {key: status[key] for key in keys} | {
            "batches": [[it.id, it.sequence, it.first_iteration, it.rows] for it in sim.batches()],
            "commits": [[it.iteration, it.digest, it.statistics] for it in sim.history().commits],
        }
        if status["failure"]:
            facts[name]["failure"] = status["failure"]
        retained = range(status["oldest"], status["committed"] + 1)
        for iteration in sorted({*retained, *status["tags"].values()}):
            for field, values in sim.read(iteration).data_vars.items():
                cells[f"{name}.{iteration}.{field}"] = values.values
    return facts, cells
