"""A batch that was accepted has diagnostics at any node, within that node's `--memory`."""

import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pytest

import stratus
from cluster.test_memory import as_arrow, batch, noise, peak_rss_mib, sized, user
from cluster.test_memory_of_transfers import BATCHES
from stratus.client.transport import Request

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="it reads /proc")

MEMBERS = 10

sampling = stratus.Model(
    {"t": "f4"}, {"t": "f4"}, {"t": stratus.Sum(2**-20)}, diagnostics={"t": "f4"}, cross_check=False
)


@sampling.trigger
def _(obs, state, emit):
    emit(int(obs.y + 0.5), int(obs.x + 0.5), t=obs.t)
    emit.diagnostics(t=state[int(obs.y), int(obs.x)].t)


@sampling.aggregate
def _(cell, total):
    cell.t += total.t


wide = stratus.Model(
    {"t": "f4"},
    {"t": "f4"},
    {"t": stratus.Sum()},
    diagnostics={"t": ("f8", MEMBERS)},
    cross_check=False,
)


@wide.trigger
def _(obs, state, emit):
    if obs.t < 0:
        raise ValueError("it is negative")
    emit.diagnostics(t=np.full(MEMBERS, state[int(obs.y), int(obs.x)].t))


@wide.aggregate
def _(cell, total):
    cell.t += total.t


def sampled(state, rows):
    return state["t"][rows["y"].astype(int), rows["x"].astype(int)]


def diagnostics_at(cluster, node, table=None):
    """Those of the batch `radar`, or of a table. An idle cluster answers in seconds, or never."""
    client = stratus.connect(node.url, cluster.token, ca=cluster.dir / "ca.pem", discover=False)
    request = Request("GET", f"{BATCHES}/radar/diagnostics")
    if table:
        request = Request("POST", "/v1/simulations/forecast/diagnostics", as_arrow(pa.table(table)))
    return pa.ipc.open_stream(client._transport.send(request, 60)[1]).read_all()["t"].to_numpy()


def test_diagnostics_do_not_wait_for_their_own_memory():
    state, rows = noise(2000, 2000), batch(620_000, 2000)
    with sized([512] * 3) as cluster:
        sim = cluster.simulation("forecast", sampling, state)
        sim.observe(rows, id="radar")
        sim.run(1)
        assert (diagnostics_at(cluster, cluster.nodes[0]) == sampled(state, rows)).all()


def test_a_large_node_gives_the_diagnostics_of_a_batch_that_small_nodes_hold():
    state, rows = noise(100, 100), batch(1_900_000, 100)
    with stratus.LocalCluster(3, threads=1, memory="256MiB", disk="20GB") as cluster:
        sim = cluster.simulation("forecast", sampling, state)
        sim.observe(rows, id="radar")
        sim.run(1)
        large = cluster.add_node(arguments=["--memory", "2GiB"])
        assert (diagnostics_at(cluster, large) == sampled(state, rows)).all()


def test_several_requests_for_diagnostics_take_turns_at_a_small_node():
    state, rows = noise(2000, 2000), batch(400_000, 2000)
    with sized([128] * 3) as cluster, ThreadPoolExecutor(6) as threads:
        sim, node = cluster.simulation("forecast", sampling, state), cluster.nodes[0]
        sim.observe(rows, id="radar")
        sim.run(1)
        answers = threads.map(lambda it: diagnostics_at(cluster, node, it), [None, None, rows] * 2)
        assert all((answer == sampled(state, rows)).all() for answer in answers)
        assert max(map(peak_rss_mib, cluster.nodes)) <= 128


def test_diagnostics_that_are_larger_than_any_window_come_whole_or_fail_clearly():
    state, rows = noise(100, 100), batch(400_000, 100)
    with sized([128] * 3) as cluster:
        sim = user(cluster, "ada").simulation("forecast", wide, state)
        sim.observe(rows, id="radar")
        sim.run(1)
        values = sim.diagnostics("radar")["t"].combine_chunks().flatten().to_numpy()
        assert (sampled(state, rows) == values.reshape(-1, MEMBERS).T).all()
        rows["t"][-1] = -1
        with pytest.raises(stratus.ModelError, match="diagnostics cannot be computed"):
            sim.diagnostics(rows)
        assert max(map(peak_rss_mib, cluster.nodes)) <= 128
