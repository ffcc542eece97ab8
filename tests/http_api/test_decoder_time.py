"""A decoder's processor time is the node's own work, so it does not make the node look slow."""

import numpy as np
import pyarrow as pa
import pytest

import stratus
from cluster.cases import eventually
from http_api.client import Client, arrow, parquet


def other_seconds(admin: Client) -> float:
    lines = admin.send("GET", "/metrics").body.decode().splitlines()
    return next(float(it.split()[1]) for it in lines if it.startswith("stratus_other_seconds"))


@pytest.mark.parametrize("encode", [parquet, arrow])
def test_the_time_of_a_decoder_counts_as_work_of_its_node(encode):
    # The table is refused, so the decoder does all the work.
    off_grid = np.full(2_000_000, 99.0)
    table = encode(pa.table({"y": off_grid, "x": off_grid, "t": off_grid}))
    with stratus.LocalCluster(nodes=3, memory="8GiB") as cluster:
        admin = Client(cluster.nodes[0].url, cluster.token)
        sim = admin.simulation("decoded")
        before = other_seconds(admin)

        def is_counted() -> bool:
            assert admin.send("POST", f"{sim}/batches/refused", table).json["error"]["reasons"]
            return other_seconds(admin) > before + 0.25

        eventually(is_counted, timeout_s=120)
