"""Records a cluster whose archive was set after a `set_aside`. Run with the release of format 9."""

import json
import os
import shutil
import tarfile
from pathlib import Path

import numpy as np
import pytest

import stratus
from archive.s3 import client
from formats import contents

PACKED = Path(__file__).parents[1] / "archive/late-archive-9.tar.xz"
#: Unlike a folder, a bucket has the same name on every machine.
LOCATION = "s3://late-archive/lab"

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


def write(root: Path) -> None:
    """Needs an S3 server at `AWS_ENDPOINT`. Each cell of a commit has the commit's number."""
    (s3 := client(os.environ["AWS_ENDPOINT"])).create_bucket(Bucket="late-archive")
    with contents.local_cluster(root / "cluster") as cluster:
        sim = cluster.simulation("forecast", model, {"t": np.zeros(4)}, retention=0)
        sim.run(5)
        sim.tag("case", 3)
        sim.observe({"x": [0.0], "v": [1e30]}, "bad")
        with pytest.raises(stratus.ModelError):
            sim.run(6)
        sim.set_aside("bad")
        cluster.archive.set(LOCATION)
        sim.run(110)
        cluster.archive.wait()
    for key in (it["Key"] for it in s3.list_objects_v2(Bucket="late-archive")["Contents"]):
        (root / key).parent.mkdir(parents=True, exist_ok=True)
        s3.download_file("late-archive", key, root / key)
    shutil.rmtree(root / "cluster/logs")
    record = json.loads((root / "cluster/nodes.json").read_text())
    for node in record["nodes"]:
        node.update(pid=None, dir=None)
    (root / "cluster/nodes.json").write_text(json.dumps(record))
    with tarfile.open(PACKED, "x:xz") as packed:
        for name in "cluster", "lab":
            packed.add(root / name, name)
