"""`--memory` bounds a node, whatever its users run. Work waits or is refused, and never fails."""

import contextlib
import re
import sys
import threading
import time
from pathlib import Path

import numpy as np
import pytest

import stratus

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="it reads /proc")

MEMORY_MIB = 256

nudging = stratus.Model(
    state={"t": "f4"},
    observation={"t": "f4"},
    transition={"pull": stratus.Sum(), "weight": stratus.Sum()},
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
    status = Path(f"/proc/{node.pid}/status").read_text()
    return int(re.findall(r"RssAnon:\s+(\d+)", status)[0]) >> 10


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
