"""Work that does not fit beside a large run gets its turn, and the nodes keep to their memory."""

import itertools
import resource
import shlex
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pytest

import stratus
from cluster.cases import eventually
from cluster.test_memory import (
    as_arrow,
    counting,
    noise,
    peak_rss_mib,
    send,
    sized,
    turbulent,
    user,
    zeros,
)
from stratus import binary

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="it reads /proc")


def ones(rows):
    return as_arrow(pa.table(dict.fromkeys("yxt", np.ones(rows, "f4"))))


def start_endless_run(client, side, **options):
    sim = client.simulation("large", turbulent, noise(side, side), retention=0, **options)
    sim.run(10**6, wait=False)
    sim.wait(2)
    return sim


@pytest.mark.parametrize("priority", [0, 1])
def test_an_endless_run_yields_to_a_large_batch_and_then_goes_on(priority):
    with sized([256] * 3) as cluster:
        initial = {"t": np.zeros((4, 4))}
        counts = cluster.simulation("counts", counting, initial, priority=priority)
        large = start_endless_run(user(cluster, "ada"), 6000)
        body, end = ones(2_000_000), large.committed + 30
        for node in itertools.cycle(range(3)):
            status, _ = send(cluster, "POST", "/v1/simulations/counts/batches/scan", body, node)
            if status == 200:
                break
            assert (status, large.committed < end) == (429, True)
        large.wait(large.committed + 3)
        assert max(map(peak_rss_mib, cluster.nodes)) <= 256
        large.cancel()
        assert counts.run(1).t[1, 1] == 2_000_000


def test_a_forecast_does_not_yield_to_an_ordinary_batch():
    with sized([256] * 3) as cluster:
        cluster.simulation("counts", counting, {"t": np.zeros((4, 4))})
        forecast = start_endless_run(cluster, 6000, priority=1)
        body, end = ones(2_000_000), forecast.committed + 15
        while forecast.committed < end:
            assert send(cluster, "POST", "/v1/simulations/counts/batches/scan", body)[0] == 429


def test_several_users_read_large_windows_beside_a_large_run_within_the_memory():
    values, done = noise(1880, 4400), threading.Event()
    with sized([128] * 2) as cluster, ThreadPoolExecutor(18) as threads:
        cluster.simulation("idle", turbulent, values, readers=["*"])
        tokens = [cluster.token, *(cluster.create_token(it, "read") for it in ("ada", "grace"))]
        large = start_endless_run(cluster, 3200)

        def read(reader):
            low, high = 80 * reader, 80 * reader + 470
            path = f"/v1/simulations/idle/iterations/0/cells?low={low},0&high={high},4400"
            while not done.is_set():
                answer = send(cluster, "GET", path, node=reader % 2, token=tokens[reader % 3])
                assert (answer[0], answer[1] == values["t"][low:high].tobytes()) == (200, True)

        reads = threads.map(read, range(18))
        try:
            large.wait(150)
        finally:
            done.set()
        list(reads)
        print("peaks:", *map(peak_rss_mib, cluster.nodes))
        assert max(map(peak_rss_mib, cluster.nodes)) < 128


def test_a_small_run_does_not_wait_for_a_slow_one_that_fills_the_memory():
    slow = stratus.Model({"t": "f4"}, cross_check=False)

    @slow.aggregate
    def _(cell, total):
        t = 0.3 + cell.t * 1e-3
        for _ in range(300_000):
            t = 3.9 * t * (1 - t)
        cell.t = t

    with sized([256] * 3) as cluster:
        hers = user(cluster, "alice").simulation("hers", turbulent, zeros(64))
        initial = {"t": np.zeros((100, 700, 700), "f4")}
        user(cluster, "bob").simulation("his", slow, initial, retention=0).run(1000, wait=False)
        for iteration in range(1, 4):
            time.sleep(3)
            hers.run(iteration)
        logs = "".join(node.log.read_text() for node in cluster.nodes)
        assert "leading" in logs
        assert "restarting a run" not in logs
        assert max(map(peak_rss_mib, cluster.nodes)) <= 256


def test_small_batches_are_refused_before_they_fill_a_node_and_taken_again_once_some_expire():
    with sized([64] * 3) as cluster, ThreadPoolExecutor(12) as threads:
        initial, body = {"t": np.zeros((4, 4))}, ones(1)
        cluster.simulation("forecast", counting, initial, priority=1)
        stations = [cluster.simulation(f"s{n}", counting, initial, retention=0) for n in range(12)]

        def post(name, id, body=body, node=0):
            return send(cluster, "POST", f"/v1/simulations/{name}/batches/{id}", body, node)

        def fill(station):
            taken = 0
            while b"small batches" not in (it := post(f"s{station}", taken, node=station % 3))[1]:
                taken += it[0] == 200
                assert max(map(peak_rss_mib, cluster.nodes)) < 64
            return taken

        taken = list(threads.map(fill, range(12)))
        assert [post("s0", id)[0] for id in (0, "new")] == [200, 429]
        assert post("forecast", "new")[0] == post("s1", "large", ones(30_000))[0] == 200
        assert stations[0].run(1).t[1, 1] == taken[0]
        stations[0].run(60)
        eventually(lambda: post("s0", "new")[0] == 200, period_s=0.2)


def test_a_cell_that_depends_on_the_whole_state_is_computed_on_full_disks(tmp_path, monkeypatch):
    model = stratus.Model({"t": "f4"}, neighbours=50, cross_check=False)

    @model.aggregate
    def _(cell, total, state):
        far = state[cell.y - 50, cell.x + 50].t
        cell.t = 3.9 * far * (1 - far)

    # A write beyond the limit on files then fails, and does not end the node.
    program = tmp_path / "node"
    program.write_text(f"#!/bin/sh\ntrap '' XFSZ\nexec {shlex.quote(str(binary.path()))} \"$@\"\n")
    program.chmod(0o755)
    monkeypatch.setenv("STRATUS_NODE", str(program))
    with sized([128] * 3) as cluster, ThreadPoolExecutor(2) as threads:
        expected = {}
        for name, side in {"fits": 1800, "too-large": 2800}.items():
            sim = cluster.simulation(name, model, noise(side, side), periodic=True, retention=100)
            expected[name] = 200, sim.run(30).t[900, 900].to_numpy().tobytes()
            sim.run(50)

        def limit_files(size):
            for node in cluster.nodes:
                resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

        def read(name):
            path = f"/v1/simulations/{name}/iterations/29/cells?low=850,950&high=851,951"
            status, body = send(cluster, "GET", path)
            if status != 200:
                return status, body
            far = np.frombuffer(body, "f4").astype("f8")
            return status, (3.9 * far * (1 - far)).astype("f4").tobytes()

        limit_files(2 << 20)
        fits, too_large = threads.map(read, expected)
        assert fits == expected["fits"]
        assert (too_large[0], b"disks" in too_large[1]) == (503, True)
        limit_files(resource.RLIM_INFINITY)
        while (answer := read("too-large"))[0] == 503:
            time.sleep(1)
        assert answer == expected["too-large"]
        assert max(map(peak_rss_mib, cluster.nodes)) <= 128
