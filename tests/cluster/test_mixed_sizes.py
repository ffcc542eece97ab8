"""A cluster whose nodes differ in memory."""

import numpy as np

import stratus
from bench.costly_models import memory_to_compile
from cluster.cases import eventually
from cluster.test_memory import sized
from http_api.client import Client

ROWS = 150_000

ordering = stratus.Model(
    state={"seen": "f8", "profile": ("f8", 100)},
    observation={"t": "f8"},
    transition={"profile": stratus.Ordered(size=100)},
    reach=0,
    lifetime=1,
)


@ordering.trigger
def _(obs, state, emit):
    for i in stratus.nearby(obs):
        emit(i, profile=state[i].profile + obs.t)


@ordering.aggregate
def _(cell, total):
    for transition in total:
        cell.seen += transition.profile[0]


def test_a_step_that_only_absent_nodes_could_hold_pauses_its_run_until_they_return():
    def configure(node):
        node.arguments += ["--memory", "1GiB" if node.index >= 3 else "128MiB"]

    def is_stopped():
        waiting_for = cluster.status()["simulations"][0]["waiting_for"]
        return sim.status()["failure"] or "memory" in str(waiting_for)

    with stratus.LocalCluster(5, threads=1, configure=configure) as cluster:
        eventually(lambda: sum(node["voter"] for node in cluster.status()["nodes"]) == 5)
        sim = cluster.simulation("large", ordering, {"seen": 0, "profile": 0}, shape=(1,))
        sim.observe({"x": np.zeros(ROWS), "t": np.ones(ROWS)})
        for node in cluster.nodes[3:]:
            node.kill()
        sim.run(1, wait=False)
        eventually(is_stopped, 60)
        assert not sim.status()["failure"]
        for node in cluster.nodes[3:]:
            node.start()
        eventually(lambda: sim.committed == 1, 60)
        assert sim.read(1).seen[0] == ROWS


def test_a_model_that_only_absent_nodes_could_compile_pauses_its_run():
    def is_stopped():
        (now,) = cluster.status()["simulations"]
        return (now["failure"] or "memory" in str(now["waiting_for"])) and now

    with sized([128] * 3 + [1024] * 2) as cluster:
        client, path = Client(cluster.nodes[3].url, cluster.token), "/v1/simulations/costly"
        client.ok("PUT", path, {"shape": [1, 1], "model": memory_to_compile(7000, 4000)})
        client.ok("PUT", f"{path}/pieces/0", bytes(16))
        for node in cluster.nodes[3:]:
            node.kill()
        cluster._transport.change("POST", f"{path}/run", {"until": 1})
        assert not eventually(is_stopped, 120)["failure"]


def test_a_model_runs_on_the_nodes_that_can_compile_it():
    with sized([1024] * 2 + [128] * 4) as cluster:
        client, path = Client(cluster.nodes[0].url, cluster.token), "/v1/simulations/costly"
        client.ok("PUT", path, {"shape": [1000, 1000], "model": memory_to_compile(7000, 4000)})
        for piece in client.ok("GET", f"{path}/pieces")["pieces"]:
            (top, left), (bottom, right) = piece["low"], piece["high"]
            cells = bytes(16 * (bottom - top) * (right - left))
            client.ok("PUT", f"{path}/pieces/{piece['index']}", cells)
        client.ok("POST", f"{path}/run", {"until": 3})
        eventually(lambda: client.ok("GET", path)["committed"] == 3)
