"""On full disks, a cell of a retained commit answers 503 if it depends on very many others.

A replay must write its commits, and even the smallest piece of this window has a cone of over an
eighth of one node's memory (journal 1063). The state would fit in the memory of the nodes.
"""

import http.client
import os
import resource
import shlex
import sys
import tempfile
import traceback
from pathlib import Path

import numpy as np

import stratus
from stratus import binary

SIDE = 1800

model = stratus.Model({"t": "f4"}, neighbours=50, cross_check=False)


@model.aggregate
def _(cell, total, state):
    far = state[cell.y - 50, cell.x + 50].t
    cell.t = 3.9 * far * (1 - far)


def ignoring_file_limits(folder):
    """A node program whose writes beyond its limit on files fail, and do not end it."""
    program = Path(folder, "node")
    program.write_text(f"#!/bin/sh\ntrap '' XFSZ\nexec {shlex.quote(str(binary.path()))} \"$@\"\n")
    program.chmod(0o755)
    return str(program)


def fill_disk(node):
    """Stops the writes of records. The log and the other small files still have room."""
    sizes = sorted(it.stat().st_size for it in Path(node.dir).rglob("*") if it.is_file())
    limit = (sizes[-2] + (2 << 20), resource.RLIM_INFINITY)
    resource.prlimit(node.pid, resource.RLIMIT_FSIZE, limit)


def read_on_full_disks(cluster):
    initial = {"t": np.random.default_rng(0).random((SIDE, SIDE), "f4")}
    cluster.simulation("forecast", model, initial, periodic=True, retention=100).run(50)
    for node in cluster.nodes:
        fill_disk(node)
    connection = http.client.HTTPSConnection(
        "127.0.0.1", cluster.nodes[0].http_port, context=cluster.nodes[0]._home.trust
    )
    path = "/v1/simulations/forecast/iterations/20/cells?low=900,900&high=901,901"
    connection.request("GET", path, headers={"Authorization": f"Bearer {cluster.token}"})
    response = connection.getresponse()
    return response.status, response.read()


try:
    with tempfile.TemporaryDirectory() as folder:
        os.environ["STRATUS_NODE"] = ignoring_file_limits(folder)
        with stratus.LocalCluster(3, threads=1, memory="128MiB", disk="20GB") as cluster:
            status, body = read_on_full_disks(cluster)
except Exception:
    traceback.print_exc()
    sys.exit(2)
if status == 503 and b"disks" in body:
    print(f"DEFECT: {body.decode()}")
    sys.exit(1)
print(f"the read answered {status}")
sys.exit(0 if status == 200 else 2)
