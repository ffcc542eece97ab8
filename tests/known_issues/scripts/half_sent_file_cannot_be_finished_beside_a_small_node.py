"""A half-sent file cannot be finished once a node joins that is too small for its batches.

The rest is refused for its size, and smaller batches would overlap the first. See journal 996.
"""

from contextlib import suppress
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from _client import adding, main

import stratus
from stratus.client.sending import Sender

DETERMINISTIC = True
BATCH_ROWS = 4_000_000


def find(cluster, folder):
    simulation = cluster.simulation("halves", adding(), {"t": np.zeros(4)})
    table = pa.table(dict.fromkeys(("x", "t"), np.ones(2 * BATCH_ROWS, "f4")))
    pq.write_table(table, path := folder / "a.parquet")
    upload = Sender._upload

    def only_the_first(self, batch):
        if batch.id != "a.parquet":
            raise ConnectionAbortedError
        return upload(self, batch)

    with mock.patch.object(Sender, "_upload", only_the_first), suppress(OSError):
        simulation.ingest(path, batch_rows=BATCH_ROWS)
    assert [ack.rows for ack in simulation.batches()] == [BATCH_ROWS]
    cluster.add_node(arguments=["--memory", "128MiB"])
    for batch_rows in BATCH_ROWS, BATCH_ROWS // 4:
        with suppress(stratus.Error):
            simulation.ingest(path, batch_rows=batch_rows)
    rows = sum(ack.rows for ack in simulation.batches())
    return f"{rows} of the file's {len(table)} rows count." if rows != len(table) else None


main(find)
