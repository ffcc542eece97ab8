"""`--memory` bounds a node, whatever its users run. Work waits or is refused, and never fails."""

import contextlib
import re
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import stratus
from bench import costly_models
from http_api import bombs
from http_api.client import Client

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
    """The memory of a node, with the processes that compile and decode for it."""
    tasks = Path(f"/proc/{node.pid}/task").iterdir()
    children = [pid for task in tasks for pid in read(task / "children").split()]
    statuses = "".join(read(Path(f"/proc/{pid}/status")) for pid in [node.pid, *children])
    # A child shares its parent's memory until it has started its program under the name `exe`.
    own, *others = statuses.split("Name:\t")[1:]
    counted = own + "".join(status for status in others if status.startswith("exe\n"))
    return sum(map(int, re.findall(r"RssAnon:\s+(\d+)", counted))) >> 10


def read(path: Path) -> str:
    try:
        return path.read_text()
    except (FileNotFoundError, ProcessLookupError):
        return ""


@pytest.fixture
def cluster():
    """Three small nodes. The test fails if one of them ever passes 1.1 times its `--memory`."""
    with stratus.LocalCluster(3, threads=1, memory=f"{MEMORY_MIB}MiB", disk="20GB") as cluster:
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
    while not any(node.get("memory", {}).get("steps") for node in cluster.status()["nodes"]):
        time.sleep(0.05)
    with contextlib.suppress(stratus.UnavailableError):
        hers.run(1, timeout_s=3)
    cluster.simulation("forecast", wide, quick, periodic=True, priority=1).run(1)
    assert his.status()["status"] == "running"
    his.delete()
    hers.run(2)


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
    while any(it.get("memory", {}).get("ledger", 0) < 1e6 for it in cluster.status()["nodes"]):
        time.sleep(0.05)


@pytest.mark.parametrize("rows", [220_000, 1_000_000])
def test_ordered_transitions_take_their_memory_from_the_pool(cluster, rows):
    model = stratus.Model({"t": "f8"}, {}, {"t": stratus.Ordered()}, reach=40, cross_check=False)

    @model.trigger
    def _(obs, state, emit):
        for cell in stratus.nearby(obs):
            emit(cell, t=obs.x)

    @model.aggregate
    def _(cell, total):
        cell.t = len(total)

    # The smaller crowd fits a node until it is sorted.
    simulation = cluster.simulation("crowd", model, {"t": np.zeros(64)})
    simulation.observe({"x": np.full(rows, 30.0)})
    with pytest.raises(stratus.ModelError, match="ran out of memory"):
        simulation.run(1)
