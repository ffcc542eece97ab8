"""Runs under an earlier release's Python, and leaves a cluster that was killed during a run."""

import json
import sys
from pathlib import Path

import numpy as np

import stratus

folder = Path(sys.argv[1])
order = json.loads((folder / "order.json").read_text())
with stratus.LocalCluster(order["nodes"], folder / "cluster", threads=1) as cluster:
    initial = dict(np.load(folder / "initial.npz"))
    sim, acknowledged = cluster.simulation("old", stratus.models.storm, initial), {}
    for id, until in order["cycles"]:
        acknowledged[id] = sim.observe(dict(np.load(folder / f"{id}.npz")), id=id).first_iteration
        sim.run(until)
    sim.tag("exported", until)
    sim.export(folder / "export.zarr", until)
    sim.run(order["until"], wait=False)
    sim.wait(until + 3)
    for node in cluster.nodes:
        node.kill()
    (folder / "acknowledged.json").write_text(json.dumps(acknowledged))
