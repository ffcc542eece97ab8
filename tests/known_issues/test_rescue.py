"""A run that a rescue has called lost stays active, and holds up other work."""

import pytest

import stratus
from cluster import voting
from cluster.cases import eventually, nudging
from cluster.test_rescue import CASE, rescue
from known_issues.marks import defect, open_bug


@pytest.fixture
def rescued():
    """A rescued cluster whose forecast was running, and has lost blocks of all its commits."""
    with stratus.LocalCluster(5, threads=1) as cluster:
        initial, options = dict.fromkeys(CASE.initial, 1), {"priority": 1, "retention": 0}
        sim = cluster.simulation("forecast", nudging(), initial, shape=(4, 600, 600), **options)
        sim.run(3)
        sim.run(10**6, wait=False)
        voting.cut_power(lost := cluster.nodes[1:])
        for node in lost:
            node.wipe()
        assert "no commit is whole" in rescue(cluster)[0]
        voting.start(lost)
        cluster.wait()
        yield cluster


@open_bug("crash or hang", "P51")
def test_a_survivor_can_drain_beside_a_lost_run(rescued):
    """After a rescue, a survivor's drain waits until a `LOST` simulation's run is cancelled."""
    survivor = rescued.nodes[0]
    rescued.drain(survivor.id)
    with defect():
        eventually(lambda: not survivor.running, 20)


@open_bug("other", "P117")
def test_a_lost_forecast_does_not_slow_other_runs(rescued):
    """After a rescue, other runs are slowed until a `LOST` forecast is cancelled."""
    small = rescued.simulation("small", nudging(), CASE.initial)
    small.run(10**6, wait=False)
    small.wait(3)

    def holdups():
        return next(it for it in rescued.status()["simulations"] if it["name"] == "small")

    reasons = [eventually(lambda: holdups()["waiting_for"])[0]["reason"] for _ in range(20)]
    with defect():
        assert not any("making way" in reason for reason in reasons)
