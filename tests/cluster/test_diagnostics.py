"""What a trigger says of each observation is the reference's, in the batch's row order."""

import numpy as np
import pytest
from scipy.ndimage import map_coordinates

import stratus
from stratus import Sum

SHAPE = (150, 170)
model = stratus.Model(
    {"t": "f8"},
    {"t": "f8"},
    {"pull": Sum(2**-30), "weight": Sum(2**-30)},
    reach=2,
    lifetime=4,
    statistics={"count": Sum(1)},
    diagnostics={"miss": "f8", "flag": "i4", "pair": ("f4", 2), "count": "i8"},
)


@model.trigger
def trigger(obs, state, emit):
    miss = obs.t - state.interpolate(obs).t
    emit.diagnostics(flag=abs(miss) > 1.5, count=int(state.statistics.count))
    if abs(miss) <= 1.5:
        emit.diagnostics(miss=miss, pair=(obs.y, obs.x))
        emit.spread(obs, lambda distance: 1 / (1 + distance), pull=miss, weight=1)
        emit.statistics(count=1)


@model.aggregate
def aggregate(cell, total):
    cell.t += total.pull / (total.weight + 1)


def batch(seed, rows, shape=SHAPE):
    random = np.random.default_rng(seed)
    y, x = random.uniform(0, np.subtract(shape, 1), (rows, 2)).T
    return {"y": y, "x": x, "t": random.normal(size=rows)}


def test_diagnostics_cost_a_run_nothing_and_equal_plain_pythons():
    assert model.fast_path(2)
    initial, table = {"t": np.zeros((6, 7))}, batch(0, 30, (6, 7))
    first, compiled, plain = (
        stratus.reference(model, initial, [(1, table)], until, compiled=way).diagnostics[0]
        for until, way in [(1, True), (2, True), (2, False)]
    )
    assert compiled.equals(plain)
    is_rejected = np.abs(table["t"]) > 1.5
    np.testing.assert_array_equal(first["flag"], is_rejected)
    np.testing.assert_array_equal(first["miss"], np.where(is_rejected, np.nan, table["t"]))
    assert first["pair"].null_count == is_rejected.sum() > 0


def test_a_cluster_gives_them_through_drops_assignments_kills_and_forks():
    tables = {"dense": batch(1, 5000), "sparse": batch(2, 2), "gaps": batch(3, 40)}
    tables["gaps"]["x"][[0, 17, 39]] = -5
    initial, forecast = {"t": np.zeros(SHAPE)}, {"t": np.full(SHAPE, 0.25)}
    with stratus.LocalCluster(nodes=4) as cluster:
        sim = cluster.simulation("diagnosed", model, initial, periodic=(False, True))
        sent = [(sim.observe(it, id, invalid="drop"), it) for id, it in tables.items()]
        sent.append((sim.assign(forecast, id="forecast", at=3), forecast))
        sim.run(6)
        fork = sim.fork("fork", 3)
        fork.run(4)
        cluster.nodes[1].kill()
        for iteration in (1, 3, 4):
            state = stratus.reference(model, initial, sent, iteration, periodic=(False, True))
            for id, expected in zip(tables, state.diagnostics, strict=True):
                assert sim.diagnostics(id, iteration).equals(expected)
        assert sim.diagnostics("gaps").equals(expected)
        assert fork.diagnostics("gaps").equals(expected)
        assert np.flatnonzero(expected["flag"].is_null()).tolist() == [0, 17, 39]
        with pytest.raises(stratus.ExpiredError, match="need the commit before it"):
            fork.diagnostics("gaps", 3)


def test_any_table_has_them_on_the_background_and_on_the_analysis(cluster, name):
    table, withheld, forecast = batch(1, 3000), batch(2, 50), {"t": np.full(SHAPE, 0.25)}
    withheld["t"], withheld["x"][7] = withheld["t"].clip(-0.5, 0.5), -5
    sim = cluster.simulation(name, model, {"t": np.zeros(SHAPE)})
    sim.observe(table, "used")
    for iteration in (1, 2):
        sim.assign(forecast, at=iteration)
    sim.run(2)
    places = [withheld[axis].astype("f4").astype("f8") for axis in "yx"]
    for on, state in ("background", forecast["t"]), ("analysis", sim.read(1).t.values):
        wanted = withheld["t"] - map_coordinates(state, places, order=1, cval=np.nan)
        np.testing.assert_allclose(sim.diagnostics(withheld, 1, on=on)["miss"], wanted, atol=1e-12)
        assert sim.diagnostics("used", 1, on=on).equals(sim.diagnostics(table, 1, on=on))
    assert sim.diagnostics(withheld, 0, on="analysis")["miss"][0].as_py() == withheld["t"][0]
    with pytest.raises(stratus.InvalidError, match="a background from iteration 1 on"):
        sim.diagnostics(withheld, 0)
    assert len(list(sim.batches())) == 3


def test_mistakes_are_named(cluster, name):
    sim = cluster.simulation(name, model, {"t": np.zeros(SHAPE)})
    sim.observe(batch(0, 3), "a")
    with pytest.raises(stratus.NotFoundError, match=r"iteration 1 of .* is not committed"):
        sim.diagnostics("a")
    with pytest.raises(stratus.NotFoundError, match='no batch "b"'):
        sim.diagnostics("b")
    with pytest.raises(stratus.InvalidError, match="from iteration 1 to 4, and not in 5"):
        sim.diagnostics("a", 5)
    wrong = model.with_parameters()
    wrong.trigger(lambda obs, state, emit: emit.diagnostics(flag=obs.t))
    with pytest.raises(stratus.ModelError, match="needs an integer here"):
        wrong.compile(2)


@pytest.mark.parametrize("has_scratch", [False, True])
def test_on_the_analysis_the_trigger_sees_the_commit_and_its_number(cluster, name, has_scratch):
    model = stratus.Model(
        {"t": "f8"},
        {},
        {"pull": stratus.Sum()},
        neighbours=1,
        scratch={"twice": "f8"} if has_scratch else {},
        diagnostics={"t": "f8", "twice": "f8", "iteration": "i8"},
    )

    @model.stage
    def advect(cell, state):
        cell.t = state[cell.x - 1].t

    @model.stage
    def double(cell):
        if has_scratch:
            cell.twice = 2 * cell.t

    @model.trigger
    def trigger(obs, state, emit):
        here = state.interpolate(obs)
        twice = here.twice if has_scratch else 2 * here.t
        emit.diagnostics(t=here.t + 0 * obs.random(), twice=twice, iteration=state.iteration)

    sim = cluster.simulation(name, model, {"t": np.arange(8.0)}, periodic=True)
    sim.run(2)
    for iteration, t in enumerate([5, 4, 3]):
        seen = sim.diagnostics({"x": [5]}, iteration, on="analysis").to_pylist()
        assert seen == [{"t": t, "twice": 2 * t, "iteration": iteration}]
