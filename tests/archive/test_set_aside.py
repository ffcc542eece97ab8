"""A failed simulation goes on without a batch, under its own name and with its own history."""

import gc

import numpy as np
import pytest

import stratus
from archive.forecast import GAUGES, Forecast, facts, rows
from archive.test_restore import local_cluster
from cluster.cases import eventually

#: A batch adds its value to its cell in each iteration, until the cell overflows.
adding = stratus.Model(
    state={"t": "f4"},
    observation={"t": "f4"},
    transition={"t": stratus.Sum()},
    reach=0,
    lifetime=9,
    diagnostics={"seen": "f4"},
)


@adding.trigger
def trigger(obs, state, emit):
    emit.diagnostics(seen=state.interpolate(obs).t)
    for cell in stratus.nearby(obs):
        emit(*cell, t=obs.t)


@adding.aggregate
def aggregate(cell, total):
    cell.t += total.t


def poison(forecast, id):
    sim = forecast.sim
    sim.observe(rows(0) | {"t": np.full(40, 1e30)}, id=id)
    with pytest.raises(stratus.ModelError, match="set_aside"):
        sim.run(sim.committed + 5)
    sim.set_aside(id)


def test_earlier_commits_stay_for_their_retention_or_their_tag():
    with local_cluster(3) as cluster:
        forecast = Forecast(cluster, retention=60)
        (sim := forecast.sim).probe("gauges", GAUGES)
        forecast.cycles(range(6))
        sim.tag("before", 205)
        before = facts(sim)
        with pytest.raises(stratus.ConflictError, match="has not failed"):
            sim.set_aside("scan-5-0")
        for id in "ab":
            poison(forecast, id)
        after = facts(sim)
        assert (after[:2], after[2][:-2], after[3]) == (before[:2], before[2], before[3])
        assert [(it.is_set_aside, it.lifetime) for it in after[2][-2:]] == [(True, 0)] * 2
        assert [(it["name"], it["id"]) for it in cluster.simulations()] == [("forecast", sim.id)]
        sim.run(211)
        assert sim.history(210, 212).batches[-2:] == after[2][-2:]
        forecast.cycles([6])
        forecast.check(sim.read(207), 207)
        forecast.check(sim.fork("old", 207).read(), 207)
        cluster.open("old").delete()
        sim.tag("later", 208)
        forecast.cycles(range(7, 11))
        for tag, iteration in ("before", 205), ("later", 208), (None, 385):
            forecast.check(sim.read(tag), iteration)
        assert [it.digest for it in sim.history(0, 211).commits] == [
            it["digest"] for it in before[1]
        ]
        assert len(sim.probes["gauges"].iteration) == 385
        sim.untag("before")
        sim.untag("later")
        gc.collect()
        eventually(lambda: cluster.limits()["simulations"]["used"] == 1)


def test_series_and_diagnostics_reach_the_commits_from_before_batches_were_set_aside():
    with local_cluster(2) as cluster:
        sim = cluster.simulation("sums", adding, {"t": 0}, shape=(64, 64))
        sim.observe(ones := {"y": [2], "x": [2], "t": [1]}, id="ones")
        for x in 5, 7:
            sim.observe({"y": [1], "x": [x], "t": [1e38]}, id=f"large-{x}")
            with pytest.raises(stratus.ModelError):
                sim.run(9)
            sim.set_aside(f"large-{x}")
        sim.run(9)
        assert sim.status()["oldest"] == 0
        assert sim.read(slice(None)).t[:, 2, 2].values.tolist() == list(range(10))
        assert sim.read([2, 5, 8]).t.values[:, 2, 2].tolist() == [2, 5, 8]
        for k in range(1, 10):
            assert sim.diagnostics("ones", k)["seen"].to_pylist() == [k - 1]
            assert sim.diagnostics(ones, k, on="analysis")["seen"].to_pylist() == [k]
        assert sim.diagnostics("large-7") == sim.diagnostics("large-7", 6)
        with pytest.raises(stratus.InvalidError, match="from iteration 4 to 6, and not in 7"):
            sim.diagnostics("large-7", 7)


def test_a_fork_of_a_commit_from_before_a_batch_was_set_aside_is_the_same_whenever_it_is_made():
    with local_cluster(2) as cluster:
        forecast = Forecast(cluster)
        forecast.cycles([0])
        sim, commits = forecast.sim, [forecast.sim.committed - 1, forecast.sim.committed]

        def forks():
            options = [(k, later) for k in commits for later in (False, True)]
            return [sim.fork(f"{k}-{later}", k, later_batches=later).id for k, later in options]

        before = forks()
        poison(forecast, "bad")
        sim.observe(rows(5), id="after")
        sim.probe("gauges", GAUGES)
        assert forks() == before
        fork = sim.fork("late", commits[0], without=["after"])
        forecast.check(fork.run(commits[1]), commits[1])
        assert list(fork.probes) == ["gauges"]
        with pytest.raises(stratus.InvalidError, match=r"set aside since.*send them again"):
            sim.fork("whole", commits[0], later_batches=True)


def test_a_batch_that_fails_late_keeps_its_earlier_iterations_through_a_restore(folder):
    table = {"y": [1], "x": [1], "t": [1e38]}
    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        sim = cluster.simulation("sums", adding, {"t": 0}, shape=(4, 4))
        sim.observe(table, id="large")
        with pytest.raises(stratus.ModelError):
            sim.run(9)
        sim.set_aside("large")
        wanted = stratus.reference(
            adding, {"t": np.zeros((4, 4))}, [(sim.batch("large"), table)], 9
        )
        assert sim.run(9).t.values.tobytes() == wanted.t.values.tobytes()
        assert [len(it.inputs) for it in sim.history(1).commits] == [1] * 3 + [0] * 6
        cluster.archive.wait()
        before = facts(sim)
    with local_cluster(2) as cluster:
        assert cluster.archive.restore(folder) == {"sums": 9}
        assert facts(cluster.open("sums")) == before
