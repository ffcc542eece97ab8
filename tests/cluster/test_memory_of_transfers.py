"""`--memory` bounds a node whatever arrives at it: batches, other nodes' uploads, and cones."""

import asyncio
import contextlib
import io
import re
import resource
import shlex
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import stratus
from audit.network import Network
from cluster.cases import eventually
from cluster.test_memory import (
    as_arrow,
    batch,
    counted,
    highest_mib,
    noise,
    nudging,
    peak_rss_mib,
    post_batch,
    resident_mib,
    send,
    sized,
    turbulent,
    zeros,
)
from http_api.client import Client
from stratus import binary

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="it reads /proc")

BATCHES = "/v1/simulations/forecast/batches"


def reserved_mib(cluster, node, use):
    metrics = send(cluster, "GET", "/metrics", node=node)[1].decode()
    return float(re.search(rf'memory_bytes{{use="{use}"}} (\S+)', metrics)[1]) / 2**20


def without_a_length(table):
    body = as_arrow(table)
    return [body[start : start + (1 << 20)] for start in range(0, len(body), 1 << 20)]


def compressed(table):
    file = io.BytesIO()
    pq.write_table(table, file, compression="zstd")
    return file.getvalue()


@pytest.mark.parametrize("encode", [without_a_length, compressed])
def test_a_batch_of_unknown_size_is_refused_once_it_outgrows_what_a_run_leaves(encode):
    body = encode(pa.table(dict.fromkeys("yxt", np.ones(5_000_000, "f4"))))
    with sized([256] * 3) as cluster:
        cluster.simulation("forecast", nudging, zeros(500))
        sim = cluster.simulation("large", turbulent, noise(6800, 6800), retention=0)
        sim.run(10**6, wait=False)
        sim.wait(2)
        answers = {send(cluster, "POST", f"{BATCHES}/{n}", body, n % 3)[0] for n in range(12)}
        assert max(map(peak_rss_mib, cluster.nodes)) <= 256
        assert answers <= {413, 429}


def test_the_rows_of_an_idle_simulation_give_way_to_a_large_batch():
    unused = {f"unused{number}": np.ones(1_000_000) for number in range(5)}
    body = as_arrow(pa.table(batch(1_000_000, 500) | unused))
    with sized([256] * 3) as cluster:
        sim = cluster.simulation("forecast", nudging, zeros(500))
        for number in range(2):
            sim.observe(batch(1_000_000, 500), id=f"scan-{number}")
        sim.run(1)
        # Idle rows are evicted after a minute in any case.
        for _ in range(40):
            if (status := send(cluster, "POST", f"{BATCHES}/wide", body, node=1)[0]) != 429:
                break
            time.sleep(0.5)
        assert status == 200
        assert max(map(peak_rss_mib, cluster.nodes)) <= 256


class StallingNetwork(Network):
    """Stops each connection near the end of a large upload, as if its sender were paused."""

    is_stalling, stalled = True, 0

    async def _pump(self, reader, writer, direction):
        passed_bytes = 0
        while data := await reader.read(1 << 18):
            passed_bytes += len(data)
            self.stalled += passed_bytes > 22e6
            while passed_bytes > 22e6 and self.is_stalling:
                await asyncio.sleep(0.05)
            writer.write(data)
            await writer.drain()
        writer.write_eof()


def test_uploads_that_stop_halfway_do_not_add_up_at_a_small_holder():
    def behind_a_proxy(node):
        node.ip = f"127.0.0.{11 + node.index}"
        if node.index == 0:
            with socket.create_server((node.ip, 0)) as free:
                port = free.getsockname()[1]
            network.forward(node.ip, port, node.port)
            node.advertise = f"{node.ip}:{port}"

    # With three machines, the small node holds every batch.
    with (
        contextlib.closing(StallingNetwork()) as network,
        ThreadPoolExecutor(4) as threads,
        sized([128] + [4096] * 4, behind_a_proxy, machines=["small"] + ["a", "b"] * 2) as cluster,
    ):
        cluster.simulation("forecast", nudging, zeros(500))
        table, small = pa.table(batch(1_000_000, 500)), cluster.nodes[0]
        before_mib = resident_mib(small)
        posts = [threads.submit(post_batch, cluster, n, table, 1 + n) for n in range(4)]
        eventually(lambda: network.stalled >= 3)
        grown_mib, network.is_stalling = resident_mib(small) - before_mib, False
        assert {post.result()[0] for post in posts} == {200}
        # Each of the three has left 21 MiB, unless the holder has dropped it.
        assert grown_mib < 52
        assert peak_rss_mib(small) <= 128


def test_a_small_gateway_takes_no_cone_whose_other_fields_do_not_fit():
    fields = [f"f{number}" for number in range(32)]
    wide = stratus.Model(dict.fromkeys(fields, "f8"), cross_check=False)

    @wide.aggregate
    def _(cell, total):
        cell.f0 += 1

    with sized([128, 4096, 4096, 4096]) as cluster:
        initial = dict.fromkeys(fields, np.zeros((1400, 1400)))
        sim = cluster.simulation("forecast", wide, initial, retention=100)
        sim.run(12, wait=False)
        sim.wait(12)
        path = "/v1/simulations/forecast/iterations/2/cells?low=0,0&high=490,490&field=f0"
        eventually(lambda: send(cluster, "GET", f"{path}&if_stored=true")[0] != 200)
        assert send(cluster, "GET", path) == (200, np.full((490, 490), 2.0).tobytes())
        assert peak_rss_mib(cluster.nodes[0]) <= 128


def test_a_large_window_of_an_old_commit_on_full_disks_is_computed_in_pieces(tmp_path, monkeypatch):
    model = stratus.Model(
        {"a": "f4", "t": "f8"},
        {"t": "f4"},
        {"t": stratus.Sum(1.0)},
        reach=1,
        neighbours=1,
        lifetime=50,
    )

    @model.trigger
    def _(obs, state, emit):
        emit(int(obs.z + 0.5), int(obs.y + 0.5), int(obs.x + 0.5), t=obs.t)

    @model.aggregate
    def _(cell, total, state):
        cell.a = 3.9 * cell.a * (1 - cell.a)
        around = state[cell.z, cell.y - 1, cell.x].t + state[cell.z - 1, cell.y, cell.x + 1].a
        cell.t = total.t + around

    # A write beyond the limit on files then fails, and does not end the node.
    program = tmp_path / "node"
    program.write_text(f"#!/bin/sh\ntrap '' XFSZ\nexec {shlex.quote(str(binary.path()))} \"$@\"\n")
    program.chmod(0o755)
    monkeypatch.setenv("STRATUS_NODE", str(program))
    with sized([128] * 3) as cluster:
        initial = {"a": noise(3, 800, 800)["t"], "t": np.zeros((3, 800, 800))}
        sim = cluster.simulation("forecast", model, initial, periodic=True, retention=100)
        rows = batch(20_000, 800)
        sim.observe(rows | {"z": rows["t"] % 2})
        expected = sim.run(20).t.to_numpy()[:, 1:, :797].tobytes()
        sim.run(50)
        for node in cluster.nodes:
            resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (2 << 20, resource.RLIM_INFINITY))
        path = "/v1/simulations/forecast/iterations/20/cells?low=0,1,0&high=3,800,797&field=t"
        with ThreadPoolExecutor(3) as threads:
            reads, most_mib = [threads.submit(send, cluster, "GET", path) for _ in range(3)], 0
            while wait(reads, timeout=0.1).not_done:
                most_mib = max(most_mib, reserved_mib(cluster, 0, "requests"))
        for status, body in (read.result() for read in reads):
            assert (status, body == expected) == (200, True), body[:200]
        # Together they leave room for other requests, whose share is 16 MiB.
        assert most_mib < 10
        assert max(map(peak_rss_mib, cluster.nodes)) <= 128


@pytest.mark.parametrize("field", ["", "&field=t"])
def test_a_small_gateway_holds_a_large_window_once(field):
    model = stratus.Model({"a": "f4", "t": "f8"}, cross_check=False)

    @model.aggregate
    def _(cell, total):
        cell.t += 1

    depth = 6 if field else 4
    cells = np.empty((depth, 803, 811), [("a", "f4"), ("t", "f8")])
    cells["a"], cells["t"] = noise(*cells.shape)["t"], np.arange(cells.size).reshape(cells.shape)
    window = cells[:, 1:, 2:]["t"] if field else cells[:, 1:, 2:]
    sizes_mib = [4096] * 3
    with sized(sizes_mib) as cluster:
        cluster.simulation("forecast", model, {"a": cells["a"], "t": cells["t"]})
        sizes_mib.append(128)
        small, path = cluster.add_node(), "/v1/simulations/forecast/iterations/0/cells"
        before_mib = peak_rss_mib(small)
        answer = send(cluster, "GET", f"{path}?low=0,1,2{field}", node=3)
        assert answer == (200, window.tobytes())
        assert peak_rss_mib(small) - before_mib < 1.7 * (window.nbytes >> 20)


def test_a_window_larger_than_the_headroom_waits_until_a_run_leaves_room():
    values, path = noise(1880, 4400), "/v1/simulations/idle/iterations/0/cells"
    with ThreadPoolExecutor(2) as threads, sized([128] * 2) as cluster:
        # An ordinary run would yield after some seconds, and a forecast slows ordinary reads.
        cluster.simulation("idle", turbulent, values, priority=1)
        sim = cluster.simulation("large", turbulent, noise(3200, 3200), retention=0, priority=1)
        sim.run(10**6, wait=False)
        sim.wait(2)
        # However the blocks are divided, one of the two nodes has half of them.
        reads = [threads.submit(send, cluster, "GET", path, node=node) for node in range(2)]
        assert send(cluster, "GET", f"{path}?high=1,4400") == (200, values["t"][0].tobytes())
        sim.wait(sim.committed + 20)
        assert not all(read.done() for read in reads)
        sim.cancel()
        assert all(read.result() == (200, values["t"].tobytes()) for read in reads)


def test_a_small_node_scans_a_large_disk_with_few_buffers():
    with sized([128] * 2) as cluster:
        for number in range(6):
            cluster.simulation(f"idle-{number}", turbulent, noise(3800, 3800))
        node = cluster.nodes[1]
        node.kill()
        node.start()
        cluster.wait()
        assert peak_rss_mib(node) <= 64


def test_windows_that_together_outgrow_the_headroom_take_turns_beside_a_run():
    values, path = noise(940, 4400), "/v1/simulations/idle/iterations/0/cells"

    def begin_to_read(node):
        connection = Client(node.url, None).connect(None)
        connection.request("GET", path, headers={"Authorization": f"Bearer {cluster.token}"})
        return connection

    with ThreadPoolExecutor(2) as threads, sized([128] * 2) as cluster:
        # An ordinary run would yield after some seconds, and a forecast slows ordinary reads.
        cluster.simulation("idle", turbulent, values, priority=1)
        sim = cluster.simulation("large", turbulent, noise(3200, 3200), retention=0, priority=1)
        sim.run(10**6, wait=False)
        sim.wait(2)
        # A node holds an answer until it has been read. One of the two has half of the blocks.
        connections = [begin_to_read(node) for node in cluster.nodes]
        firsts = [connection.getresponse() for connection in connections]
        seconds = [threads.submit(send, cluster, "GET", path, node=node) for node in range(2)]
        sim.wait(sim.committed + 8)
        has_waited = not all(read.done() for read in seconds)
        assert all(first.read() == values["t"].tobytes() for first in firsts)
        assert all(read.result() == (200, values["t"].tobytes()) for read in seconds)
        for connection in connections:
            connection.close()
        assert has_waited


def test_a_small_holder_never_has_its_largest_parcel_in_memory_whole():
    with sized([128] * 3) as cluster:
        sim, expected = counted(cluster, 1_000_000)
        # A holder also keeps an upload for a few seconds.
        for node in cluster.nodes:
            node.kill()
            node.start()
            cluster.wait()
        assert np.array_equal(sim.run(1).t, expected)
        # A parcel that was loaded would stay cached, with 30 MiB.
        for node in range(3):
            assert reserved_mib(cluster, node, "cache") + reserved_mib(cluster, node, "states") < 16


def test_a_small_holder_answers_many_reads_at_a_large_node_a_few_at_a_time():
    def read(_):
        while (answer := send(cluster, "GET", path, node=caller.index))[0] in (429, 503):
            time.sleep(0.1)
        return answer == (200, expected)

    with ThreadPoolExecutor(48) as threads, sized([128] + [16384] * 3) as cluster:
        sim, holder = cluster.simulation("forecast", turbulent, noise(4000, 4000)), cluster.nodes[0]
        state = sim.run(1).t.to_numpy()
        block = next(it for it in sim.blocks() if it["node"] == holder.id)
        caller = next(it for it in cluster.nodes[1:] if it.id != block["replica"])
        (top, left), (bottom, right) = block["low"], block["high"]
        path = f"/v1/simulations/forecast/iterations/1/cells?low={top},{left}&high={bottom},{right}"
        expected = state[top:bottom, left:right].tobytes()
        reads = [threads.submit(read, number) for number in range(192)]
        for _ in range(5):
            wait(reads, 0.2)
            caller.pause()
            time.sleep(0.2)
            caller.resume()
        assert all(it.result() for it in reads)
        print(f"the peak was {peak_rss_mib(holder)} MiB")
        assert peak_rss_mib(holder) <= 128


def test_a_small_node_decodes_a_long_chain_in_passes():
    # Large nodes write blocks of 4 MiB. Decoding one's chain in one pass takes a node to 65 MiB.
    with sized([2048] * 3) as cluster:
        sim = cluster.simulation("forecast", turbulent, noise(12, 1024, 1024))
        expected = sim.run(13).t[:1, :1, :8].to_numpy()
        for node in cluster.nodes:
            node.kill()
        for node in cluster.nodes:
            node.arguments[-1] = "128MiB"
            node.start()
        assert np.array_equal(sim.read(13).t[:1, :1, :8], expected)
        assert max(map(highest_mib, cluster.nodes)) < 52
