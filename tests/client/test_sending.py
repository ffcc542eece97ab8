"""How the client keeps its network link busy."""

import threading

import numpy as np
import pyarrow as pa

import stratus
from stratus.bounded_map import bounded_map
from stratus.client import batches


def test_a_large_table_is_sent_from_its_own_memory():
    columns = {name: np.random.default_rng(0).random(100_000, "f4") for name in "yxt"}
    body = batches.encode(columns, list(columns), stratus.Grid((10, 10)))
    for column in columns.values():
        assert any(np.shares_memory(np.frombuffer(piece, "u1"), column) for piece in body)
    assert pa.ipc.open_stream(b"".join(body)).read_all() == pa.table(columns)


def test_one_slow_request_does_not_hold_back_those_after_it():
    sixth_began = threading.Event()

    def work(item):
        if item == 6:
            sixth_began.set()
        return item if item or sixth_began.wait(60) else None

    assert list(bounded_map(work, range(20), threads=2)) == list(range(20))
