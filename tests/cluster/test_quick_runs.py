"""A small state with short iterations, which nodes keep as one block by default."""

import numpy as np

import stratus

model = stratus.Model({"t": "f4"}, {"t": "f4"}, {"push": stratus.Sum()}, neighbours=1)


@model.trigger
def _(obs, state, emit):
    for j, i in stratus.nearby(obs):
        emit(j, i, push=0.01 * obs.t)


@model.aggregate
def _(cell, total, state):
    j, i = cell.y, cell.x
    cell.t += total.push + 0.1 * (state[j, i - 1].t + state[j + 1, i].t - 2 * cell.t)


def test_one_block_gives_the_reference_through_batches_and_a_lost_holder(monkeypatch):
    monkeypatch.delenv("STRATUS_TREAT_RUNS_AS_LARGE")
    initial = {"t": np.random.default_rng(0).random((32, 32), np.float32)}
    tables = [{"y": [at], "x": [at], "t": [1.0]} for at in (5.0, 20.0)]
    with stratus.LocalCluster(4, threads=1) as cluster:
        sim = cluster.simulation("small", model, initial=initial)
        sim.run(until=10**6, wait=False)
        while len(blocks := sim.blocks()) != 1:
            sim.wait(sim.committed + 10)
        first = sim.observe(tables[0], id="first").first_iteration
        (holder,) = (it for it in cluster.status()["nodes"] if it["id"] == blocks[0]["node"])
        next(node for node in cluster.nodes if node.address == holder["address"]).kill()
        second = sim.observe(tables[1], id="second").first_iteration
        sim.wait(second + 120)
        sim.cancel()
        until = sim.committed
        state = sim.read(until)
        batches = list(zip([first, second], tables, strict=True))
        assert (state.t == stratus.reference(model, initial, batches, until=until).t).all()
