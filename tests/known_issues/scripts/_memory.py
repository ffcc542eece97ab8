"""What the scripts on memory share."""

import contextlib
import http.client
import io
import re
import sys
import traceback
from pathlib import Path

import numpy as np
import pyarrow as pa

import stratus

turbulent = stratus.Model({"t": "f4"}, cross_check=False)
counting = stratus.Model({"t": "f8"}, {"t": "f4"}, {"t": stratus.Sum(1.0)}, cross_check=False)


@turbulent.aggregate
def _(cell, total):
    cell.t = 3.9 * cell.t * (1 - cell.t)


@counting.trigger
def _(obs, state, emit):
    emit(int(obs.y), int(obs.x), t=obs.t)


@counting.aggregate
def _(cell, total):
    cell.t += total.t


def noise(*shape):
    return {"t": np.random.default_rng(1).uniform(0.1, 0.9, shape).astype("f4")}


def ones(rows):
    """The body of a batch for `counting`."""
    table, body = pa.table(dict.fromkeys("yxt", np.ones(rows, "f4"))), io.BytesIO()
    with pa.ipc.new_stream(body, table.schema) as writer:
        writer.write_table(table)
    return body.getvalue()


def send(node, token, method, path, body=None):
    """The status of the answer to one request about a simulation."""
    with contextlib.closing(
        http.client.HTTPSConnection("127.0.0.1", node.http_port, context=node._home.trust)
    ) as connection:
        headers = {"Authorization": f"Bearer {token}"}
        connection.request(method, f"/v1/simulations/{path}", body, headers)
        response = connection.getresponse()
        response.read()
        return response.status


def peak_mib(cluster):
    """The highest resident memory that any node has had."""
    texts = (Path(f"/proc/{node.pid}/status").read_text() for node in cluster.nodes)
    return max(int(re.findall(r"VmHWM:\s+(\d+)", text)[0]) for text in texts) / 1024


def report(find, nodes, memory_mib):
    """Exits with the status for what `find` says about a new cluster."""
    try:
        options = {"threads": 1, "memory": f"{memory_mib}MiB", "disk": "20GB"}
        with stratus.LocalCluster(nodes, **options) as cluster:
            defect = find(cluster)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"DEFECT: {defect}" if defect else "The bug did not show.")
    sys.exit(1 if defect else 0)
