"""Stock tools work against a node, with Stratus not imported."""

import json
import subprocess
import sys

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import xarray as xr

import stratus
from cluster.cases import Case, assert_same_bits, nudging

READ_WITH_XARRAY = """
import json, ssl, sys, xarray
url, headers, ca, out = json.load(sys.stdin)
options = {"headers": headers, "ssl": ssl.create_default_context(cafile=ca)}
state = xarray.open_zarr(url, storage_options=options)
state.t.to_numpy().tofile(out)
assert not any(name.startswith("stratus") for name in sys.modules)
print(state.attrs["stratus_digest"])
"""


def test_curl_sends_a_batch_and_xarray_reads_the_commit(cluster, name, tmp_path):
    case = Case((7, 150, 333))
    simulation = cluster.simulation(name, nudging(), case.initial)
    pq.write_table(pa.table(case.batch(0)), tmp_path / "radar.parquet")
    (tmp_path / "login").write_text(f"Authorization: Bearer {cluster.token}")

    ca, headers = str(cluster.dir / "ca.pem"), cluster.storage_options["headers"]

    def curl(node, route, *arguments):
        url = f"{cluster.nodes[node].url}/v1/simulations/{name}/{route}"
        command = [
            "curl",
            "-sS",
            "--fail-with-body",
            "--cacert",
            ca,
            "-H",
            "@login",
            *arguments,
            url,
        ]
        return json.loads(subprocess.check_output(command, cwd=tmp_path))

    ack = stratus.Ack(**curl(1, "batches/radar-1", "--data-binary", "@radar.parquet"))
    curl(2, "run", "-d", '{"until": 4}')
    simulation.wait(4)
    assert curl(3, "wait?until=4")["committed"] == 4

    request = json.dumps([simulation.url(4), headers, ca, str(tmp_path / "t")])
    digest = subprocess.check_output(
        [sys.executable, "-c", READ_WITH_XARRAY], input=request.encode()
    )
    state = xr.Dataset({"t": (list("zyx"), np.fromfile(tmp_path / "t", "f4").reshape(case.shape))})
    assert_same_bits(state, case.expected(nudging(), [(ack, case.batch(0))], 4))
    assert digest.decode().strip() == simulation.status()["digest"]


def test_read_and_open_zarr_give_the_same_dataset(cluster, name):
    case = Case()
    grid = stratus.Grid.around(35.3, -97.3, shape=case.shape, spacing=500)
    simulation = cluster.simulation(name, nudging(), case.initial, grid=grid)
    plain = xr.open_zarr(simulation.url(0), storage_options=cluster.storage_options, chunks=None)
    xr.testing.assert_identical(simulation.read(0), plain)
