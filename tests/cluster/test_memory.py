"""`--memory` bounds a node, whatever its users run. Work waits or is refused, and never fails."""

import contextlib
import io
import itertools
import os
import re
import resource
import shlex
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import stratus
from audit.network import Network
from bench import costly_models
from cluster.cases import eventually
from http_api import bombs
from http_api.client import Client
from stratus import binary

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="it reads /proc")

MEMORY_MIB = 256

nudging = stratus.Model(
    state={"t": "f4"},
    observation={"t": "f4"},
    transition={"pull": stratus.Sum(2**-24), "weight": stratus.Sum(2**-24)},
    reach=1,
    lifetime=50,
)


@nudging.trigger
def _(obs, state, emit):
    for cell in stratus.nearby(obs):
        emit(cell, pull=obs.t - state.interpolate(obs).t, weight=1.0)


@nudging.aggregate
def _(cell, total):
    cell.t += total.pull / (total.weight + 32)


def resident_mib(node) -> int:
    """A node's memory, with the processes that compile and decode for it. 0 once it is dead."""
    try:
        tasks = list(Path(f"/proc/{node.pid}/task").iterdir())
    except OSError:
        return 0
    children = [pid for task in tasks for pid in read(task / "children").split()]
    statuses = "".join(read(Path(f"/proc/{pid}/status")) for pid in [node.pid, *children])
    # A child shares its parent's memory until it has started its program under the name `exe`.
    own, *others = statuses.split("Name:\t")[1:] or [""]
    counted = own + "".join(status for status in others if status.startswith("exe\n"))
    return sum(map(int, re.findall(r"RssAnon:\s+(\d+)", counted))) >> 10


def read(path: Path) -> str:
    try:
        return path.read_text()
    except (FileNotFoundError, ProcessLookupError):
        return ""


def highest_mib(node) -> int:
    """The highest `resident_mib` so far, by the kernel's count, which misses no short peak."""
    status = Path(f"/proc/{node.pid}/status").read_text()
    # The program's own pages count as shared memory if it is installed on a tmpfs.
    names = "VmHWM", "RssFile", "RssShmem"
    highest, *files = (int(re.search(rf"{it}:\s+(\d+)", status)[1]) for it in names)
    return (highest - sum(files)) >> 10


@pytest.fixture
def cluster(request):
    """Three small nodes. The test fails if one of them ever passes 1.1 times its `--memory`."""
    shape = {"nodes": 3, "threads": 1} | getattr(request, "param", {})
    with stratus.LocalCluster(**shape, memory=f"{MEMORY_MIB}MiB", disk="20GB") as cluster:
        peak_mib, done = 0, threading.Event()

        def watch():
            nonlocal peak_mib
            while not done.wait(0.01):
                peak_mib = max(peak_mib, *map(resident_mib, cluster.nodes))

        watcher = threading.Thread(target=watch)
        watcher.start()
        yield cluster
        done.set()
        watcher.join()
        print(f"the peak was {peak_mib} MiB")
        assert peak_mib <= 1.1 * MEMORY_MIB


def user(cluster, name):
    urls = [node.url for node in cluster.nodes]
    return stratus.connect(urls, cluster.create_token(name, "write"))


def send(cluster, method, path, body=None, node=0, token=None):
    """The status and the body of the answer to one request."""
    connection = Client(cluster.nodes[node].url, None).connect(None)
    with contextlib.closing(connection):
        connection.request(
            method, path, body, {"Authorization": f"Bearer {token or cluster.token}"}
        )
        response = connection.getresponse()
        return response.status, response.read()


def zeros(side):
    return {"t": np.zeros((side, side), "f4")}


def batch(rows, side):
    y, x, t = (np.random.default_rng(0).random((3, rows)) * (side - 1)).astype("f4")
    return {"y": y, "x": x, "t": t}


def test_idle_forks_give_up_their_memory(cluster):
    base = user(cluster, "ada").simulation("base", nudging, zeros(1000))
    base.observe(batch(600_000, 1000))
    base.run(1)
    for number in range(40):
        base.fork(f"experiment-{number}").run(2)


def test_a_sweep_that_does_not_fit_at_once_runs_a_few_members_at_a_time(cluster):
    base = user(cluster, "ada").simulation("base", nudging, zeros(2000))
    members = [base.fork(f"member-{number}") for number in range(50)]
    for member in members:
        member.run(8, wait=False)
    cluster.simulation("forecast", nudging, zeros(32), priority=1).run(20)
    for member in members:
        member.wait(8)


def test_observations_that_could_never_fit_are_refused_and_the_others_run(cluster):
    sim = user(cluster, "ada").simulation("reanalysis", nudging, zeros(500))
    day = batch(1_000_000, 500)
    for number in range(5):
        sim.observe(day, id=f"day-{number}")
    with pytest.raises(stratus.CapacityError, match=r"6000000 live .* 0\.604 GB for runs"):
        sim.observe(day, id="day-5")
    sim.observe(day, id="day-0")
    sim.run(3)
    assert sum(node["memory"]["observations"] for node in cluster.status()["nodes"]) > 0


def test_a_step_waits_for_the_memory_of_another_users_step(cluster):
    fields = [f"f{number}" for number in range(32)]
    # A step takes about 120 MiB, so a node has room for only one.
    wide = stratus.Model(state=dict.fromkeys(fields, "f8"), neighbours=36, cross_check=False)

    @wide.aggregate
    def _(cell, total):
        t = 0.3
        for _ in range(int(cell.f1)):
            t = 3.9 * t * (1 - t)
        cell.f0 += t

    quick = {field: np.zeros((16, 16, 16)) for field in fields}
    slow = quick | {"f1": np.full((16, 16, 16), 1e8)}
    his = user(cluster, "bob").simulation("his", wide, slow, periodic=True)
    hers = user(cluster, "alice").simulation("hers", wide, quick, periodic=True)
    his.run(1, wait=False)
    eventually(lambda: any(it.get("memory", {}).get("steps") for it in cluster.status()["nodes"]))
    with contextlib.suppress(stratus.UnavailableError):
        hers.run(1, timeout_s=3)
    cluster.simulation("forecast", wide, quick, periodic=True, priority=1).run(1)
    assert his.status()["status"] == "running"
    his.delete()
    hers.run(2)


def test_a_large_workspace_is_freed_when_its_step_ends(cluster):
    fields = [f"f{number}" for number in range(32)]
    wide = stratus.Model(state=dict.fromkeys(fields, "f8"), neighbours=36, cross_check=False)

    @wide.aggregate
    def _(cell, total):
        for _ in range(int(cell.f1)):
            cell.f0 = 3.9 * cell.f0 * (1 - cell.f0)

    initial = {field: np.zeros((16, 16, 16)) for field in fields}
    cluster.simulation("wide", wide, initial, periodic=True).run(1)
    # A step takes about 120 MiB. A node's backup step may end after the commit.
    eventually(lambda: max(map(resident_mib, cluster.nodes)) <= 80, timeout_s=30)


def test_an_ensemble_with_a_lookup_table_runs_a_few_members_at_a_time(cluster):
    table = np.random.default_rng(0).random(800_000)
    model = stratus.Model(state={"t": "f4"}, cross_check=False)

    @model.aggregate
    def _(cell, total):
        cell.t = table[(cell.x * 7919 + cell.iteration) % 800_000]

    base = user(cluster, "ada").simulation("base", model, zeros(200))
    members = [base.fork(f"member-{number}") for number in range(40)]
    for member in members:
        member.run(12, wait=False)
    for member in members:
        member.wait(12)


turbulent = stratus.Model(state={"t": "f4"}, cross_check=False)


@turbulent.aggregate
def _(cell, total):
    cell.t = 3.9 * cell.t * (1 - cell.t)


def noise(*shape):
    return {"t": np.random.default_rng(1).uniform(0.1, 0.9, shape).astype("f4")}


def test_reads_of_one_level_decode_a_few_blocks_at_a_time(cluster):
    base = cluster.simulation("base", turbulent, noise(100, 400, 400))
    members = [base.fork(f"member-{number}") for number in range(4)]
    for member in members:
        member.run(6)

    def read(member):
        path = f"/v1/simulations/{member.name}/iterations/6/cells?low=0,0,0&high=1,400,400"
        return send(cluster, "GET", path)

    with ThreadPoolExecutor(len(members)) as threads:
        answers = list(threads.map(read, members))
    assert answers == [(200, members[0].read(6).t[0].to_numpy().tobytes())] * len(members)


def test_small_reads_of_a_superseded_commit_fetch_its_rows_a_few_at_a_time(cluster):
    sim = cluster.simulation("forecast", nudging, zeros(500))
    for number in range(2):
        sim.observe(batch(500_000, 500), id=f"scan-{number}")
    sim.run(3)

    def read(x):
        path = f"/v1/simulations/forecast/iterations/1/cells?low=100,{x}&high=101,{x + 1}"
        return send(cluster, "GET", path)

    with ThreadPoolExecutor(24) as threads:
        answers = list(threads.map(read, range(24)))
    assert answers == [(200, cell.tobytes()) for cell in sim.read(1).t[100, :24].to_numpy()]


def test_a_run_that_resumes_between_anchors_decodes_a_few_chains_at_a_time(cluster):
    sim = cluster.simulation("forecast", turbulent, noise(8, 1890, 1890))
    sim.run(13)
    for node in cluster.nodes:
        node.kill()
    # On one core, the nodes read faster than they decode.
    for node in cluster.nodes:
        node.wrapper = ["taskset", "-c", str(min(os.sched_getaffinity(0)))]
        node.start()
    sim.run(14)


def test_a_small_file_of_many_rows_is_refused_before_its_rows_are_in_memory(cluster):
    cluster.simulation("hers", nudging, zeros(8))
    ones, file = np.ones(1 << 24, "f4"), io.BytesIO()
    pq.write_table(pa.table({"y": ones, "x": ones, "t": ones}), file, compression="zstd")

    def post(number):
        return send(cluster, "POST", f"/v1/simulations/hers/batches/{number}", file.getvalue())[0]

    with ThreadPoolExecutor(2) as threads:
        assert set(threads.map(post, range(2))) <= {413, 429}


def await_pause(cluster, name):
    """Waits until a simulation says that it does not fit, with the figures."""
    deadline = time.monotonic() + 120
    while True:
        [status] = [it for it in cluster.status()["simulations"] if it["name"] == name]
        assert status["status"] == "running"
        if re.search(r"needs \d\.\d+ GB of memory on node", str(status["waiting_for"])):
            return
        assert time.monotonic() < deadline, status["waiting_for"]
        time.sleep(0.05)


def test_a_run_that_does_not_fit_after_a_takeover_pauses_until_the_node_is_back(cluster):
    sim = cluster.simulation("forecast", turbulent, zeros(6500), retention=0)
    sim.run(10**6, wait=False)
    sim.wait(2)
    cluster.nodes[2].kill()
    await_pause(cluster, "forecast")
    cluster.simulation("small", turbulent, zeros(32)).run(2)
    paused_at = sim.committed
    cluster.nodes[2].start()
    sim.wait(paused_at + 2)


@pytest.mark.parametrize("cluster", [{"nodes": 4}], indirect=True)
def test_blocks_that_move_to_and_from_paused_nodes_go_a_few_at_a_time(cluster):
    sim = cluster.simulation("forecast", turbulent, noise(6500, 6500), retention=0)
    sim.run(10**6, wait=False)
    sim.wait(2)
    for node in cluster.nodes[:3]:
        paused_at = sim.committed
        node.pause()
        urls = [other.url for other in cluster.nodes if other is not node]
        stratus.connect(urls, cluster.token).open("forecast").wait(paused_at + 3)
        node.resume()
        sim.wait(sim.committed + 2)


def test_rows_that_one_node_would_have_to_hold_pause_their_run(cluster):
    ordered = stratus.Model({"t": "f4"}, {"t": "f4"}, {"t": stratus.Ordered()}, cross_check=False)

    @ordered.trigger
    def _(obs, state, emit):
        if obs.t > 1e9:
            emit(int(obs.y + 0.5), int(obs.x + 0.5), t=obs.t)

    @ordered.aggregate
    def _(cell, total):
        for reading in total:
            cell.t += reading.t

    sim = cluster.simulation("station", ordered, zeros(500))
    for number in range(5):
        sim.observe(batch(1_000_000, 1.3), id=f"part-{number}")
    sim.run(1, wait=False)
    await_pause(cluster, "station")
    without = [f"part-{number}" for number in range(1, 5)]
    sim.fork("thinned", without=without, later_batches=True).run(1)


def test_halos_that_do_not_fit_pause_their_run(cluster):
    wide = stratus.Model(state={"t": "f4"}, neighbours=128, cross_check=False)

    @wide.aggregate
    def _(cell, total):
        cell.t += 1

    sim = cluster.simulation("wide", wide, {"t": np.zeros((320, 320, 320), "f4")})
    sim.run(1, wait=False)
    await_pause(cluster, "wide")


@pytest.mark.parametrize("cluster", [{"nodes": 5}], indirect=True)
def test_halos_that_overlap_count_once_and_so_fit(cluster):
    wide = stratus.Model(state={"t": "f4"}, neighbours=60, cross_check=False)

    @wide.aggregate
    def _(cell, total):
        cell.t += 1

    cluster.simulation("wide", wide, noise(190, 400, 400)).run(2, timeout_s=120)


@pytest.mark.parametrize("cluster", [{"threads": 4}], indirect=True)
def test_the_arrays_of_a_step_are_reserved_before_they_are_filled(cluster):
    model = stratus.Model(state={"t": "f4"}, cross_check=False)

    @model.aggregate
    def _(cell, total):
        values = np.zeros(1 + 3_500_000 * cell.z)
        for _ in range(int(cell.t) * cell.z):
            for index in range(len(values)):
                values[index] += 1
        cell.t = values[-1] + 7

    def start(number, passes):
        initial = {"t": np.full((2, 1, 1), passes, "f4")}
        sim = user(cluster, f"user-{number}").simulation(f"member-{number}", model, initial)
        sim.run(1, wait=False)
        return sim

    members = [start(number, 200) for number in range(16)]
    for member in members:
        member.wait(1)
        assert member.read(1).t.to_numpy().ravel().tolist() == [7, 207]


def test_a_block_with_large_totals_gets_only_the_shards_that_fit(cluster):
    sums = {f"member_{number}": stratus.Sum() for number in range(20)}
    model = stratus.Model({"t": "f4"}, {"t": "f4"}, sums, 30, cross_check=False)

    @model.trigger
    def _(obs, state, emit):
        emit(int(obs.z), int(obs.y), int(obs.x), member_0=obs.t)

    @model.aggregate
    def _(cell, total):
        cell.t += total.member_0

    sim = cluster.simulation("plume", model, {"t": np.zeros((60, 60, 60), "f4")})
    rows = batch(20_000, 60)
    sim.observe(rows | {"z": rows["t"]})
    sim.run(1)


@pytest.mark.parametrize(
    "sizes_mib", [[512, 512, 512, 128], [1024, 1024, 128, 128, 128]], ids=["one", "most"]
)
def test_a_small_node_gets_a_share_that_fits_its_memory(sizes_mib):
    def limit(node):
        node.arguments.extend(["--memory", f"{sizes_mib[node.index]}MiB"])

    with stratus.LocalCluster(len(sizes_mib), threads=1, disk="20GB", configure=limit) as cluster:
        sim = cluster.simulation("forecast", turbulent, noise(64, 1000, 1000), retention=0)
        sim.run(4, wait=False)
        peak_mib, small = 0, [node for node in cluster.nodes if sizes_mib[node.index] == 128]
        while sim.committed < 4:
            peak_mib = max(peak_mib, *map(resident_mib, small))
        assert peak_mib <= 1.1 * 128


def test_a_step_whose_lists_do_not_fit_beside_another_run_gets_a_turn_alone(cluster):
    lists = stratus.Model({"t": "f4"}, {"t": "f4"}, {"t": stratus.Ordered()}, cross_check=False)

    @lists.trigger
    def _(obs, state, emit):
        for _ in range(1000):
            emit(int(obs.y + 0.5), int(obs.x + 0.5), t=obs.t)

    @lists.aggregate
    def _(cell, total):
        for reading in total:
            cell.t += reading.t

    large = cluster.simulation("large", turbulent, noise(5500, 5500), retention=0)
    large.run(10**6, wait=False)
    sim = cluster.simulation("lists", lists, zeros(4), priority=1)
    sim.observe(batch(5000, 1.3))
    large.wait(2)
    sim.run(1)
    large.wait(large.committed + 1)


def test_lists_that_outgrow_a_node_fail_before_they_are_allocated(cluster):
    fields = {name: stratus.Ordered() for name in "abcde"}
    lists = stratus.Model({"t": "f4"}, {"t": "f4"}, fields, cross_check=False)

    @lists.trigger
    def _(obs, state, emit):
        for _ in range(1000):
            emit(int(obs.y + 0.5), int(obs.x + 0.5), a=obs.t, b=1, c=1, d=1, e=1)

    @lists.aggregate
    def _(cell, total):
        for reading in total:
            cell.t += reading.a

    sim = cluster.simulation("lists", lists, zeros(4))
    sim.observe(batch(20_000, 1))
    with pytest.raises(stratus.ModelError, match="ran out of memory"):
        sim.run(1)
    assert max(map(highest_mib, cluster.nodes)) <= MEMORY_MIB


def test_a_node_that_forwards_to_a_slow_reader_holds_only_its_share():
    def behind_a_proxy(node):
        node.ip = f"127.0.0.{11 + node.index}"
        with socket.create_server((node.ip, 0)) as free:
            port = free.getsockname()[1]
        network.forward(node.ip, port, node.port)
        node.advertise = f"{node.ip}:{port}"
        node.arguments.extend(["--memory", "16GiB" if node.index else "128MiB"])

    def read(_):
        path = "/v1/simulations/forecast/iterations/1/cells?low=0,0&high=4000,4000"
        while (answer := send(cluster, "GET", path, node=-1))[0] in (429, 503):
            time.sleep(0.1)
        return answer == (200, expected)

    with (
        contextlib.closing(Network()) as network,
        stratus.LocalCluster(5, threads=1, disk="20GB", configure=behind_a_proxy) as cluster,
        ThreadPoolExecutor(16) as threads,
    ):
        sim = cluster.simulation("forecast", turbulent, noise(4000, 4000))
        sim.run(1)
        expected = sim.read(1).t.to_numpy().tobytes()
        forwarder, *holders, gateway = (node.ip for node in cluster.nodes)
        cuts = [link for holder in holders for link in [(gateway, holder), (holder, gateway)]]
        network.cut(cuts)
        reads = [threads.submit(read, number) for number in range(16)]
        stalls = itertools.cycle([[(forwarder, gateway)], []])
        while wait(reads, 0.5).not_done:
            network.cut(cuts + next(stalls))
        peak_mib = highest_mib(cluster.nodes[0])
        print(f"the peak was {peak_mib} MiB")
        assert all(read.result() for read in reads)
        assert peak_mib <= 128


def sized(sizes_mib, also=lambda node: None, **options):
    """A cluster whose nodes have these amounts of memory. Later nodes are like the last."""

    def configure(node):
        node.arguments.extend(["--memory", f"{sizes_mib[min(node.index, len(sizes_mib) - 1)]}MiB"])
        also(node)

    return stratus.LocalCluster(
        len(sizes_mib), threads=1, disk="20GB", configure=configure, **options
    )


def peak_rss_mib(node) -> int:
    """The highest resident memory so far, with the program's code."""
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node.pid}/status").read_text())[1]) >> 10


REPEATS, MODULUS = 1000, 1009

# Its result depends on the order of the transitions.
hashing = stratus.Model({"t": "f4"}, {"t": "f4"}, {"t": stratus.Ordered()}, cross_check=False)


@hashing.trigger
def _(obs, state, emit):
    for _ in range(REPEATS):
        emit(int(obs.y + 0.5), int(obs.x + 0.5), t=obs.t)


@hashing.aggregate
def _(cell, total):
    for reading in total:
        cell.t = (int(cell.t) * 3 + int(reading.t)) % MODULUS


def station(cluster, side, rows, cells):
    """A simulation whose rows lie in a few cells, and what one iteration makes of those cells."""
    sim = cluster.simulation("station", hashing, zeros(side), retention=0)
    values = np.arange(rows, dtype="f4")
    sim.observe({"y": values % cells, "x": 0 * values, "t": values})
    expected, power = [0] * cells, 3**REPEATS
    for value in range(rows):
        expected[value % cells] = (expected[value % cells] * power + value * (power // 2)) % MODULUS
    return sim, expected


def test_lists_that_do_not_fit_beside_their_state_pause_the_run_until_there_is_room():
    with sized([MEMORY_MIB] * 3) as cluster:
        sim, expected = station(cluster, 7000, rows=6500, cells=1)
        sim.run(1, wait=False)
        await_pause(cluster, "station")
        cluster.simulation("small", turbulent, zeros(32)).run(2)
        assert max(map(peak_rss_mib, cluster.nodes)) <= MEMORY_MIB
        for node in cluster.nodes:
            node.kill()
            node.arguments[-1] = "1GiB"
            node.start()
        sim.wait(1)
        assert sim.read(1).t[:1, 0].to_numpy().tolist() == expected


def test_lists_reserve_little_more_than_they_fill(cluster):
    # They fill 174 MiB, and the pool has 192 MiB. Vectors that double would take all of that.
    sim, expected = station(cluster, 256, rows=6500, cells=1)
    sim.run(1)
    assert sim.read(1).t[:1, 0].to_numpy().tolist() == expected


def as_arrow(table):
    file = io.BytesIO()
    with pa.ipc.new_stream(file, table.schema) as writer:
        writer.write_table(table)
    return file.getvalue()


def post_batch(cluster, name, table, node):
    """Sends a batch to one node, again while it is busy. Returns the status and the body."""
    path, body = f"/v1/simulations/forecast/batches/{name}", as_arrow(table)
    while (answer := send(cluster, "POST", path, body, node))[0] in (429, 503):
        time.sleep(0.1)
    return answer


def test_a_batch_that_the_smallest_node_could_not_hold_is_refused_at_any_node():
    with sized([128, 2048, 2048]) as cluster:
        cluster.simulation("forecast", nudging, zeros(500))
        status, body = post_batch(cluster, "day", pa.table(batch(6_000_000, 500)), node=1)
        assert (status, b"send it as smaller batches" in body) == (507, True)
        assert peak_rss_mib(cluster.nodes[0]) <= 128


def test_uploads_from_large_nodes_wait_for_room_at_a_small_holder():
    # With three machines, the small node holds every batch.
    with (
        sized([128] + [4096] * 8, machines=["small"] + ["a", "b"] * 4) as cluster,
        ThreadPoolExecutor(24) as threads,
    ):
        cluster.simulation("forecast", nudging, zeros(500))
        table, small = pa.table(batch(1_000_000, 500)), cluster.nodes[0]
        posts = [threads.submit(post_batch, cluster, n, table, 1 + n % 8) for n in range(24)]
        assert {post.result()[0] for post in posts} == {200}
        assert peak_rss_mib(small) <= 128


def test_a_large_batch_is_not_repaired_onto_a_small_node_that_joined_later():
    sizes_mib = [2048] * 3
    with sized(sizes_mib) as cluster:
        cluster.simulation("forecast", nudging, zeros(500))
        table = pa.table(batch(5_000_000, 500))
        for number in range(3):
            assert post_batch(cluster, number, table, number)[0] == 200
        sizes_mib.append(128)
        small = [cluster.add_node() for _ in range(3)]
        lost = cluster.nodes[2]
        lost.kill()
        lost.wipe()
        lost.start()
        cluster.wait()
        await_copies(cluster)
        assert max(map(peak_rss_mib, small)) <= 128


counting = stratus.Model({"t": "f8"}, {"t": "f4"}, {"t": stratus.Sum(1.0)}, cross_check=False)


@counting.trigger
def _(obs, state, emit):
    emit(int(obs.y + 0.5), int(obs.x + 0.5), t=obs.t)


@counting.aggregate
def _(cell, total):
    cell.t += total.t


def counted(cluster, rows, side=64):
    """A simulation with one batch, and what one iteration makes of it."""
    sim = cluster.simulation("counts", counting, {"t": np.zeros((side, side))})
    y, x, t = np.random.default_rng(0).integers(0, side, (3, rows), dtype="i4")
    sim.observe({"y": y.astype("f4"), "x": x.astype("f4"), "t": t.astype("f4")}, id="large")
    return sim, np.bincount(y * side + x, t).reshape(side, side)


def await_copies(cluster):
    eventually(lambda: not cluster.status()["lacking_copies"])


def test_a_small_node_takes_keeps_and_gives_the_third_copy_of_a_large_batch_in_slices():
    sizes_mib = [2048] * 3
    with sized(sizes_mib) as cluster:
        sim, expected = counted(cluster, 6_000_000)
        sizes_mib += [128, 2048]
        small = cluster.add_node()
        cluster.nodes[2].stop(drain=True)
        assert peak_rss_mib(small) <= 128
        small.kill()
        small.start()
        cluster.wait()
        # Two more machines keep a majority of the voters. Then the small node has the only copy.
        for _ in range(2):
            cluster.add_node()
        eventually(lambda: sum(node["voter"] for node in cluster.status()["nodes"]) >= 5)
        for node in cluster.nodes[:2]:
            node.kill()
        for node in cluster.nodes[:2]:
            node.wipe()
            node.start()
        cluster.wait()
        await_copies(cluster)
        assert peak_rss_mib(small) <= 128
        small.stop(drain=True)
        assert np.array_equal(sim.run(1).t, expected)


def test_a_node_that_is_given_less_memory_serves_a_large_batch_in_pieces():
    # The nodes that join later have the memory for the run, and hold no copy.
    with sized([2048] * 3) as cluster:
        sim, expected = counted(cluster, 5_000_000)
        holders = list(cluster.nodes)
        for node in holders:
            node.kill()
            node.arguments[-1] = "128MiB"
            node.start()
        for _ in range(2):
            cluster.add_node()
        sim.run(1, timeout_s=60)
        assert np.array_equal(sim.read(1).t, expected)
        assert max(map(peak_rss_mib, holders)) <= 128


def test_a_file_is_divided_into_batches_that_the_smallest_node_can_hold(tmp_path):
    names = ["t", *(f"unused{number}" for number in range(9))]
    wide = stratus.Model({"t": "f8"}, dict.fromkeys(names, "f8"), {"t": stratus.Sum(1.0)})

    @wide.trigger
    def _(obs, state, emit):
        emit(int(obs.y), int(obs.x), t=obs.t)

    @wide.aggregate
    def _(cell, total):
        cell.t += total.t

    for name, rows in ("a", 10), ("b", 260_000):
        columns = dict.fromkeys([*names, "y", "x"], np.ones(rows))
        pq.write_table(pa.table(columns), tmp_path / f"{name}.parquet")
    with sized([128, 2048, 2048]) as cluster:
        sim = cluster.simulation("forecast", wide, {"t": np.zeros((4, 4))})
        acks = sim.ingest(tmp_path)
        assert [ack.id.split("#")[0] for ack in acks] == ["a.parquet", "b.parquet", "b.parquet"]
        assert sim.ingest(tmp_path) == acks
        assert sum(ack.rows for ack in sim.batches()) == 260_010
        assert peak_rss_mib(cluster.nodes[0]) <= 128


def test_a_half_sent_file_is_finished_through_a_small_node_that_joined_since(tmp_path):
    rows, path = 1_200_000, tmp_path / "a.parquet"
    table = pa.table(dict.fromkeys("yxt", np.ones(2 * rows)))
    pq.write_table(table, path)
    with stratus.LocalCluster(2, threads=1) as cluster:
        token = cluster.create_token("ada", "write")
        sim = stratus.connect(cluster.url, token).simulation("ada", nudging, zeros(2))
        sim.observe(table.slice(0, rows), id="a.parquet")
        small = cluster.add_node(arguments=["--memory", "128MiB"])
        acks = (
            stratus.connect(small.url, token, discover=False)
            .open("ada")
            .ingest(path, batch_rows=rows)
        )
        assert sim.ingest(path) == acks
        assert sum(ack.rows for ack in sim.batches()) == 2 * rows


def test_a_large_batch_waits_while_a_run_leaves_no_memory_to_sort_it(cluster):
    cluster.simulation("forecast", nudging, zeros(500))
    table, large = pa.table(batch(2_000_000, 500)), noise(6800, 6800)
    sim = cluster.simulation("large", turbulent, large, retention=0)
    sim.run(10**6, wait=False)
    sim.wait(2)
    with ThreadPoolExecutor(3) as threads:
        posts = [threads.submit(post_batch, cluster, node, table, node) for node in range(2)]
        sim.wait(sim.committed + 6)
        sim.cancel()
        assert [post.result()[0] for post in posts] == [200] * 2
    assert max(map(peak_rss_mib, cluster.nodes)) <= MEMORY_MIB


def test_reads_of_an_old_commit_on_full_disks_are_computed_within_the_memory(tmp_path, monkeypatch):
    def read(low):
        window = f"low={low},{low}&high={low + 900},{low + 900}"
        path = f"/v1/simulations/forecast/iterations/20/cells?{window}"
        while (answer := send(cluster, "GET", path, node=low % 3))[0] == 429:
            time.sleep(0.1)
        return answer == (200, expected[low : low + 900, low : low + 900].tobytes())

    # A write beyond the limit on files then fails, and does not end the node.
    program = tmp_path / "node"
    program.write_text(f"#!/bin/sh\ntrap '' XFSZ\nexec {shlex.quote(str(binary.path()))} \"$@\"\n")
    program.chmod(0o755)
    monkeypatch.setenv("STRATUS_NODE", str(program))
    with sized([128] * 3) as cluster, ThreadPoolExecutor(9) as threads:
        sim = cluster.simulation("forecast", turbulent, noise(1400, 1400), retention=100)
        expected = sim.run(20).t.to_numpy()
        sim.run(50)
        for node in cluster.nodes:
            resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (2 << 20, resource.RLIM_INFINITY))
        assert all(threads.map(read, range(0, 450, 50)))
        assert max(map(peak_rss_mib, cluster.nodes)) <= 128


def test_a_start_rewrites_recomputed_commits_within_the_memory():
    # Each of these is recomputed from a tag on the commit before, and so is coded against that.
    iterations = range(3, 50, 3)
    paths = [f"/v1/simulations/forecast/iterations/{it}" for it in iterations]

    def pin_all():
        assert all(send(cluster, "POST", f"{path}/pin")[0] == 200 for path in paths)

    with sized([128] * 3) as cluster:
        sim = cluster.simulation("forecast", turbulent, noise(2200, 2200), retention=100)
        sim.run(52)
        for iteration, path in zip(iterations, paths, strict=True):
            sim.tag("base", iteration - 1)
            pin_all()
            assert send(cluster, "GET", f"{path}/cells?low=0,0&high=2200,2200")[0] == 200
            sim.untag("base")
        pin_all()
        for node in cluster.nodes:
            node.kill()
        for node in cluster.nodes:
            node.start()
        cluster.wait()
        assert max(map(peak_rss_mib, cluster.nodes)) <= 128


def test_a_caller_that_stops_reading_keeps_no_other_from_the_forwarder():
    def behind_a_proxy(node):
        node.ip = f"127.0.0.{11 + node.index}"
        with socket.create_server((node.ip, 0)) as free:
            port = free.getsockname()[1]
        network.forward(node.ip, port, node.port)
        node.advertise = f"{node.ip}:{port}"

    def read(node):
        path = "/v1/simulations/forecast/iterations/1/cells?low=0,0&high=4000,4000"
        while (answer := send(cluster, "GET", path, node=node.index))[0] in (429, 503):
            time.sleep(0.1)
        return answer == (200, expected)

    with (
        contextlib.closing(Network()) as network,
        ThreadPoolExecutor(16) as threads,
        sized([128] + [16384] * 5, behind_a_proxy) as cluster,
    ):
        sim = cluster.simulation("forecast", turbulent, noise(4000, 4000))
        sim.run(1)
        expected = sim.read(1).t.to_numpy().tobytes()
        forwarder, *holders, running, paused = cluster.nodes
        links = [(a.ip, b.ip) for a in holders for b in (running, paused)]
        network.cut(links + [link[::-1] for link in links])
        assert all(threads.map(read, [running, paused]))
        reads = [threads.submit(read, paused) for _ in range(6)]
        wait(reads, 0.4)
        paused.pause()
        # A forwarder that is paused now and then finds all its responses waiting at once.
        others, deadline = [threads.submit(read, running) for _ in range(6)], time.monotonic() + 150
        while wait(others, 0.3).not_done:
            assert time.monotonic() < deadline
            forwarder.pause()
            time.sleep(0.2)
            forwarder.resume()
        paused.resume()
        assert all(it.result() for it in reads + others)
        print(f"the peak was {peak_rss_mib(forwarder)} MiB")
        assert peak_rss_mib(forwarder) <= 128


def test_a_new_leader_asks_for_the_samples_of_few_batches_at_once(cluster):
    def send_batches(number):
        sim = cluster.simulation(f"station-{number}", nudging, zeros(8))
        for id in range(250):
            sim.observe(batch(1, 8), id=str(id))

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(send_batches, range(16)))
    idle = cluster.simulation("idle", nudging, zeros(8))
    idle.run(3)
    (address,) = (node["address"] for node in cluster.status()["nodes"] if node["leader"])
    before_mib = {node: highest_mib(node) for node in cluster.nodes if node.address != address}
    next(node for node in cluster.nodes if node.address == address).kill()
    idle.run(20)
    grown_mib = max(highest_mib(node) - before for node, before in before_mib.items())
    print(f"the new leader grew by {grown_mib} MiB")
    assert grown_mib < 24


def test_a_step_that_could_never_fit_is_refused_when_its_simulation_is_made(cluster):
    state = {f"f{number}": "f8" for number in range(32)}
    narrow, wide = (stratus.Model(state=state, neighbours=n, cross_check=False) for n in (1, 60))

    def count(cell, total):
        cell.f0 += 1.0

    narrow.aggregate(count)
    wide.aggregate(count)
    ada, initial = user(cluster, "ada"), {field: np.zeros((16, 16, 16)) for field in state}
    figures = r"at least [45]\d\d MiB .* has 192 MiB"
    with pytest.raises(stratus.CapacityError, match=figures):
        ada.simulation("wide", wide, initial, periodic=True)
    parent = ada.simulation("narrow", narrow, initial, periodic=True)
    with pytest.raises(stratus.CapacityError, match=figures):
        parent.fork("wide", model=wide)


def test_compilers_and_decoders_take_their_memory_from_the_pool(cluster):
    bomb, costly = bombs.gigabytes(), {"shape": [8, 8], "model": costly_models.memory_to_compile()}
    requests = []
    for name in "ada", "bob":
        secret = cluster.create_token(name, "write")
        stratus.connect(cluster.url, secret).simulation(name, nudging, zeros(8))
        client = Client(cluster.nodes[0].url, secret)
        requests += [(client, "POST", f"/v1/simulations/{name}/batches/a", bomb)] * 2
        requests.append((client, "PUT", f"/v1/simulations/{name}-costly", costly))

    def final_status(request):
        while (status := Client.send(*request).status) == 429:
            time.sleep(0.1)
        return status

    with ThreadPoolExecutor(len(requests)) as pool:
        assert set(pool.map(final_status, requests)) == {400}


def test_the_ledger_takes_its_memory_from_the_pool(cluster):
    attributes = {"note": "a" * 1_000_000}
    Client(cluster.url, cluster.token).simulation("long", metadata={"attributes": attributes})
    eventually(
        lambda: all(
            it.get("memory", {}).get("ledger", 0) >= 1e6 for it in cluster.status()["nodes"]
        )
    )


@pytest.mark.parametrize(("rows", "is_paused"), [(220_000, False), (1_000_000, True)])
def test_ordered_transitions_take_their_memory_from_the_pool(cluster, rows, is_paused):
    model = stratus.Model({"t": "f8"}, {}, {"t": stratus.Ordered()}, reach=40, cross_check=False)

    @model.trigger
    def _(obs, state, emit):
        # One cell's list cannot be built in parts.
        for _ in stratus.nearby(obs):
            emit(30, t=obs.x)

    @model.aggregate
    def _(cell, total):
        cell.t = len(total)

    # The smaller crowd fits a node until it is sorted. The lists of the larger one stop fitting
    # beside its rows before they alone exceed the pool.
    simulation = cluster.simulation("crowd", model, {"t": np.zeros(64)})
    simulation.observe({"x": np.full(rows, 30.0)})
    if is_paused:
        simulation.run(1, wait=False)
        await_pause(cluster, "crowd")
    else:
        with pytest.raises(stratus.ModelError, match="ran out of memory"):
            simulation.run(1)
