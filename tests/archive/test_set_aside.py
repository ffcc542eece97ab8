"""A failed simulation goes on without a batch, under its own name and with its own history."""

import numpy as np
import pytest

import stratus
from archive.forecast import GAUGES, Forecast, facts, rows
from archive.test_restore import local_cluster
from cluster.test_set_aside import CORNER, adding, fail, values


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
            forecast.check(state := sim.read(tag), iteration)
            assert sim.derive(tag, top=stratus.field("t").max()).top == state.t.max()
        assert [it.digest for it in sim.history(0, 211).commits] == [
            it["digest"] for it in before[1]
        ]
        assert len(sim.probes["gauges"].iteration) == 385
        assert cluster.limits()["simulations"]["used"] == 1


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
        assert cluster.archive.restore(folder, take_over=True) == {"sums": 9}
        assert facts(cluster.open("sums")) == before


def test_a_late_archive_gives_the_same_commits_forks_and_readings(folder):
    with local_cluster(2) as cluster:
        sim = fail(cluster, "sums")
        sim.tag("early", 2)
        sim.probe("while-failed", CORNER)
        sim.set_aside("large")
        sim.probe("afterwards", CORNER)
        sim.fork("whole").tag("start")
        sim.fork("repeated", 1, later_batches=True)
        wanted = values(sim.run(9))
        cluster.archive.set(folder)
        cluster.archive.wait()
    with local_cluster(2) as cluster:
        cluster.archive.restore(folder, take_over=True)
        sim, whole = cluster.open("sums"), cluster.open("whole")
        assert values(sim.read("early"))[0] == 2
        assert values(whole.read("start"))[0] == 3
        assert values(sim.probes["afterwards"]) == list(range(4, 10))
        assert values(cluster.open("repeated").run(9)) == wanted
        for fork in whole, sim.fork("again", 2):
            with pytest.raises(stratus.ModelError):
                fork.run(4)
