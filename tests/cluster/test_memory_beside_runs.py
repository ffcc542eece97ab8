"""Work that is too large for the headroom takes turns with a run that fills the nodes."""

import base64
import contextlib
import io
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import pyarrow as pa
import pytest

from bench import costly_models
from cluster.cases import eventually
from cluster.test_memory import as_arrow, batch, noise, resident_mib, send, sized, turbulent, zeros
from cluster.test_memory_of_requests import WINDOW, adding, begun, require_peak
from cluster.test_memory_of_transfers import BATCHES
from cluster.test_memory_turns import start_endless_run
from http_api.client import Client
from stratus import binary

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="it reads /proc")


def final_status(cluster, node, *request, limit_mib=256):
    """Repeats a request while its node is busy. With its helpers, the node keeps to its limit."""
    done = threading.Event()

    def watch():
        peak_mib = 0
        while not done.wait(0.005):
            peak_mib = max(peak_mib, resident_mib(node))
        return peak_mib

    with ThreadPoolExecutor(1) as thread:
        peak_mib = thread.submit(watch)
        try:
            while (status := Client(node.url, cluster.token).send(*request).status) == 429:
                time.sleep(0.2)
        finally:
            done.set()
    assert peak_mib.result() <= limit_mib, "the node passed its limit"
    return status


def test_a_lone_decoder_does_not_outgrow_what_a_run_leaves():
    notes = pa.repeat(" " * 100_000, 40)
    table = pa.table(dict.fromkeys("yxt", np.ones(40, "f4")) | {f"n{n}": notes for n in range(32)})
    file, options = io.BytesIO(), pa.ipc.IpcWriteOptions(compression="zstd")
    with pa.ipc.new_stream(file, table.schema, options=options) as writer:
        writer.write_table(table)
    with sized([256] * 3) as cluster:
        cluster.simulation("forecast", adding, zeros(500))
        large = start_endless_run(cluster, 6800)
        for node in cluster.nodes:
            large.wait(large.committed + 2)
            assert final_status(cluster, node, "POST", f"{BATCHES}/a", file.getvalue()) == 200


def test_a_lone_compiler_does_not_outgrow_what_a_run_leaves():
    costly = {"shape": [8, 8], "model": costly_models.memory_to_compile()}
    with sized([256] * 3) as cluster:
        large = start_endless_run(cluster, 6800)
        for node in cluster.nodes:
            large.wait(large.committed + 2)
            assert final_status(cluster, node, "PUT", "/v1/simulations/costly", costly) == 400


def test_a_compiler_takes_no_memory_until_the_node_has_made_room():
    def frame(content):
        return len(content).to_bytes(4, "little") + content

    # A limit of 256 MiB and 8 s.
    limits, module = b"\x80\x80\x80\x80\x01\x08", costly_models.memory_to_compile()["module"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    with subprocess.Popen([binary.path(), "compile-model"], **pipes) as compiler:
        compiler.stdin.write(frame(limits) + frame(base64.b64decode(module)))
        compiler.stdin.flush()
        assert compiler.stdout.read(4) == b"\xff" * 4
        process = psutil.Process(compiler.pid)
        eventually(lambda: process.status() == psutil.STATUS_SLEEPING)
        memory = process.memory_info()
        assert memory.rss - memory.shared < 32 << 20


def test_a_forecast_does_not_yield_to_a_readers_table_for_diagnostics():
    body, path = as_arrow(pa.table(batch(2_000_000, 500))), "/v1/simulations/large/diagnostics"
    with sized([256] * 3) as cluster:
        large = start_endless_run(cluster, 6800, priority=1, readers=["ada"])
        token = cluster.create_token("ada", "read")
        refusing = [Client(node.url, token) for node in cluster.nodes]
        for _ in range(4):
            refusing = [it for it in refusing if it.send("POST", path, body).status == 429]
            large.wait(large.committed + 1)
        assert refusing


def test_a_large_batch_is_archived_once_a_run_has_made_room(tmp_path):
    with sized([256] * 3) as cluster:
        sim = cluster.simulation("forecast", adding, zeros(500))
        sim.observe(batch(2_000_000, 500))
        sim.run(1)
        large = start_endless_run(cluster, 6800)
        cluster.archive.set(tmp_path)
        eventually(lambda: any(tmp_path.rglob("*.parquet")))
        large.wait(large.committed + 2)
        require_peak(cluster.nodes, 256)


def test_batches_wait_where_a_run_and_a_window_have_taken_the_headroom():
    with sized([128] * 2) as cluster, contextlib.ExitStack() as links:
        cluster.simulation("idle", turbulent, noise(940, 4400))
        cluster.simulation("forecast", adding, zeros(500))
        start_endless_run(cluster, 3300)
        links.enter_context(begun(links, cluster, "GET", WINDOW))
        bodies = [as_arrow(pa.table(batch(rows, 500))) for rows in [1_300_000] * 4 + [400_000] * 8]

        def post(number, body):
            return send(cluster, "POST", f"{BATCHES}/{number}?at={100 * number + 1}", body)[0]

        with ThreadPoolExecutor(4) as clients:
            assert set(clients.map(post, range(12), bodies)) <= {200, 429}
        require_peak(cluster.nodes[:1], 128)
