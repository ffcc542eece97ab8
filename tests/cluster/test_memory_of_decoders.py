"""Compressed tables do not take an idle node and its decoders past `--memory`."""

import io
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import pyarrow as pa
import pytest

from bench.costly_models import spinning, spinning_state
from cluster.test_memory import sized
from cluster.test_memory_beside_runs import final_status
from cluster.test_memory_of_transfers import BATCHES

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="it reads /proc")


def compressed(rows, unused_columns=0):
    names = [*"yxv", *(f"unused{number}" for number in range(unused_columns))]
    table, file = pa.table(dict.fromkeys(names, np.full(rows, 5.0))), io.BytesIO()
    options = pa.ipc.IpcWriteOptions(compression="zstd")
    with pa.ipc.new_stream(file, table.schema, options=options) as writer:
        writer.write_table(table)
    return file.getvalue()


def test_the_large_decoders_of_a_forecast_take_turns():
    def post(number):
        path = f"{BATCHES}/{number}?at={10 * number + 1}&lifetime=1"
        return final_status(cluster, cluster.nodes[0], "POST", path, body)

    body = compressed(500_000, unused_columns=25)
    with sized([256] * 3) as cluster, ThreadPoolExecutor(4) as clients:
        cluster.simulation("forecast", spinning, spinning_state(0, 100), priority=1)
        assert list(clients.map(post, range(4))) == [200] * 4


def test_a_table_is_refused_before_its_decoder_and_its_rows_outgrow_the_node():
    with sized([128] * 3) as cluster:
        cluster.simulation("forecast", spinning, spinning_state(0, 100))
        node = cluster.nodes[0]
        # The program's own pages count too.
        limit_mib = 128 - (psutil.Process(node.pid).memory_info().shared >> 20)
        for rows in 2_500_000, 3_000_000, 3_300_000:
            request = "POST", f"{BATCHES}/a", compressed(rows)
            assert final_status(cluster, node, *request, limit_mib=limit_mib) == 413
