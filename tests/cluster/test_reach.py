"""Batches and kinds with their own reach, observations outside the grid, and dense lists."""

import math

import numpy as np
import pandas as pd
import pytest

import stratus
from stratus import Ordered, Sum, nearby

SHAPE = (44, 52)
pytestmark = pytest.mark.filterwarnings("ignore::stratus.SpeedWarning")


def by_spread(obs, state, emit):
    emit.spread(obs, lambda distance: 1 / (1 + distance), pull=miss_of(obs, state, emit))


def by_separable_loop(obs, state, emit):
    miss = miss_of(obs, state, emit)
    for j, i in nearby(obs):
        emit(j, i, pull=((2 + abs(j - obs.y)) * (1 + abs(i - obs.x))) * miss)


def by_boxes(obs, state, emit):
    miss = miss_of(obs, state, emit)
    for j, i in nearby(obs):
        emit(j, i, pull=miss / (1 + abs(j - obs.y) + abs(i - obs.x)))


def by_some_cells(obs, state, emit):
    miss = miss_of(obs, state, emit)
    for j, i in nearby(obs):
        if (i + j) % 3:
            emit(j, i, pull=miss + (i - obs.x))


def miss_of(obs, state, emit):
    miss = obs.t - state.interpolate(obs).t
    emit.diagnostics(miss=miss)
    emit.statistics(count=1)
    return miss


def model_of(trigger, fold, reach, **options):
    declared = {"statistics": {"count": Sum(1)}, "diagnostics": {"miss": "f8"}, "read": 1}
    model = stratus.Model({"t": "f8"}, {"t": "f8"}, {"pull": fold}, reach, 2, **declared, **options)
    model.trigger(trigger)
    is_ordered = isinstance(fold, Ordered)

    @model.aggregate
    def aggregate(cell, total):
        for pull in total.pull if is_ordered else [total.pull]:
            cell.t = 0.9 * cell.t + pull / 64

    return model


def rows(seed, count, shape=SHAPE, outside=(0, 0)):
    random = np.random.default_rng(seed)
    y, x = random.uniform(np.negative(outside), np.add(shape, outside) - 1, (count, 2)).T
    return {"y": y, "x": x, "t": random.normal(size=count)}


@pytest.mark.parametrize("trigger", [by_spread, by_separable_loop, by_boxes, by_some_cells])
@pytest.mark.parametrize(("fold", "reach"), [(Sum(2**-30), 3), (Sum(), 10), (Ordered(), (3, 27))])
def test_every_form_of_trigger_gives_plain_pythons_answer(cluster, name, trigger, fold, reach):
    model = model_of(trigger, fold, reach, kinds={"near": (1, 2), "far": reach}, outside=True)
    initial = {"t": np.random.default_rng(0).normal(size=SHAPE)}
    sim = cluster.simulation(name, model, initial, periodic=(False, True))
    tables = [rows(n, 20, outside=(3, 0)) | {"kind": ["near", "far"] * 10} for n in range(3)]
    sent = [
        (sim.observe(table, reach=own), table)
        for table, own in zip(tables, [None, (2, 1), 0], strict=True)
    ]
    assert [ack.reach for ack in sim.batches()] == [None, (2, 1), (0, 0)]
    state = sim.run(2)
    assert len(sim.blocks()) > 1
    for compiled in (True, False):
        wanted = stratus.reference(model, initial, sent, 2, periodic=(0, 1), compiled=compiled)
        np.testing.assert_array_equal(state.t, wanted.t)
        assert sim.diagnostics(sent[1][0].id).equals(wanted.diagnostics[1])
    assert sim.statistics()["count"].values.tolist() == [60, 60]


def test_a_batchs_reach_gives_the_bits_of_a_model_with_that_reach(cluster, name):
    wide, narrow = (model_of(by_spread, Sum(2**-30), reach) for reach in (3, (1, 2)))
    assert wide.fast_path(2)
    initial, table = {"t": np.zeros(SHAPE)}, rows(0, 3000)
    sim = cluster.simulation(name, wide, initial)
    sim.observe(table, "a", reach=(1, 2))
    wanted = stratus.reference(narrow, initial, [(1, table)], 2).t
    np.testing.assert_array_equal(sim.run(2).t, wanted)
    np.testing.assert_array_equal(sim.fork(f"{name}-fork", 1).run(2).t, wanted)
    assert stratus.reference(wide, initial, [(1, table, None, (1, 2))], 2).t.equals(wanted)
    with pytest.raises(stratus.ConflictError, match="`reach`"):
        sim.observe(table, "a", reach=1)


def test_mistakes_are_named(cluster, name):
    def two_away(obs, state, emit):
        emit(math.floor(obs.y + 0.5), math.floor(obs.x + 0.5) + 2, pull=1)

    model = model_of(two_away, Sum(), 2, kinds={"radar": 1, "sonde": 2}, outside=True)
    sim = cluster.simulation(name, model, {"t": np.zeros(SHAPE)})
    table = pd.DataFrame(rows(0, 2) | {"kind": "sonde"})
    for reach in (3, -1, 1.5, (1, 1, 1)):
        with pytest.raises(stratus.InvalidError, match=r"up to the model's \(2, 2\)"):
            sim.observe(table, reach=reach)
    with pytest.raises(stratus.InvalidError, match="In row 1, `kind` is 'ship'"):
        sim.observe(table.assign(kind=["radar", "ship"]))
    with pytest.raises(stratus.InvalidError, match="'x' is off the grid in row 1"):
        sim.observe(table.assign(x=[-2, -2.01]))
    with pytest.raises(stratus.InvalidError, match="keep `outside=True`"):
        sim.fork(f"{name}-fork", model=model_of(two_away, Sum(), 2, kinds=model.kinds))
    sim.observe(table, reach=1)
    model.cross_check = False
    with pytest.raises(stratus.ModelError, match=r"reach of \(y=1, x=1\). Raise the batch's"):
        sim.run(1)


def test_a_table_of_kinds_may_lack_the_columns_of_other_kinds(cluster, name, tmp_path):
    model = stratus.Model({"n": "f8"}, {"hx": ("f8?", 2)}, {"n": Sum()}, kinds={"a": 0, "b": 0})
    model.trigger(lambda obs, state, emit: emit(int(obs.x), n=10 * obs.kind + np.nansum(obs.hx)))

    @model.aggregate
    def aggregate(cell, total):
        cell.n = total.n

    sim = cluster.simulation(name, model, {"n": np.zeros(3)})
    (tmp_path / "rows.csv").write_text("kind,x\nb,0\n")
    sim.ingest(tmp_path / "rows.csv")
    parts = [{"kind": ["a"], "x": 1, "hx": [np.ones(2)]}, {"kind": ["b"], "x": 2}]
    sim.observe(pd.concat(map(pd.DataFrame, parts)))
    assert sim.run(1).n.values.tolist() == [10, 2, 10]


def test_a_gate_below_the_lowest_level_counts_at_its_own_height():
    grid = stratus.Grid.around(41.6, -88.1, shape=(4, 9, 9), spacing=1000, bottom=500)
    model = stratus.models.cressman(2500, grid.spacing)
    gate = {"latitude": [41.6], "longitude": [-88.1], "height": [-700.0], "dbz": [50.0]}
    gate |= {name: [0.0] for name in ("ez", "ey", "ex", "vr")}
    state = stratus.reference(model, dict.fromkeys(model.state, 0), [(1, gate)], grid=grid)
    squared = (np.array([1200, 2200, 2500, 2500]) / 2500) ** 2
    np.testing.assert_allclose(state.dbz_weight[:, 4, 4], (1 - squared) / (1 + squared), 1e-6)


def test_dense_lists_fit_small_nodes_and_survive_a_lost_one():
    shape, reach, count = (12, 40, 40), (3, 9, 9), 6000
    fields = {f"f{number}": Ordered() for number in range(16)}
    model = stratus.Model(
        {"n": "i8", "last": "i8"},
        {"row": "i4"},
        fields,
        reach,
        statistics={"rows": Sum(1), "cells": Sum(1)},
        cross_check=False,
    )

    @model.trigger
    def everywhere(obs, state, emit):
        emit.statistics(rows=1)
        for cell in nearby(obs):
            emit(cell, f0=obs.row)

    @model.aggregate
    def in_order(cell, total, state, emit):
        cell.n, cell.last = 1 + int((np.diff(total.f0) > 0).sum()), int(total.f0[-1])
        emit.statistics(cells=1)

    cells = np.random.default_rng(0).integers(shape, size=(count, 3))
    wanted = {"n": np.zeros(shape, int), "last": np.zeros(shape, int)}
    for row, cell in enumerate(cells):
        box = tuple(map(slice, np.maximum(cell - reach, 0), cell + reach + 1))
        wanted["n"][box] += 1
        wanted["last"][box] = row
    # All the lists together take 1.3 GB.
    with stratus.LocalCluster(nodes=4, threads=1, memory="256MiB") as cluster:
        sim = cluster.simulation("dense", model, {"n": 0, "last": 0}, shape=shape)
        sim.observe(dict(zip("zyx", cells.T, strict=True), row=np.arange(count)))
        sim.run(1, wait=False)
        cluster.nodes[2].kill()
        state = sim.run(1)
        np.testing.assert_equal({name: state[name].values for name in wanted}, wanted)
        assert (sim.statistics().rows, sim.statistics().cells) == (count, math.prod(shape))


def test_the_cross_check_gives_a_batch_its_own_reach(cluster, name):
    model = stratus.Model(
        state={"t": "f8"}, observation={"t": "f8"}, transition={"pull": Sum()}, reach=3, read=2
    )

    @model.trigger
    def trigger(obs, state, emit):
        for j, i in nearby(obs):
            if j == obs.y and i >= obs.x and obs.x > 16:
                emit(j, i, pull=obs.t - state[j, i].t)

    @model.aggregate
    def aggregate(cell, total):
        cell.t += total.pull

    grid = stratus.Grid((22, 18), periodic=(False, True))
    sim = cluster.simulation(name, model, {"t": np.zeros(grid.shape)}, grid=grid)
    sim.observe({"y": [5.0], "x": [17.0], "t": [1.0]}, reach=2)
    assert np.flatnonzero(sim.run(until=1).t.values[5]).tolist() == [0, 1, 17]


def test_a_fork_takes_no_rows_of_a_kind_that_its_model_lacks(cluster, name):
    both, one = (model_of(by_spread, Sum(), 3, kinds=it) for it in ({"a": 3, "b": 1}, {"a": 3}))
    sim = cluster.simulation(name, both, {"t": np.zeros((9, 9))})
    sim.observe({"y": [4], "x": [4], "t": [1], "kind": ["b"]}, id="rows")
    sim.run(1)
    with pytest.raises(stratus.InvalidError, match='the kind "b", which its model lacks'):
        sim.fork(f"{name}-fork", model=one)
    assert sim.fork(f"{name}-fork", model=one, without=["rows"]).committed == 1


def test_the_batches_of_a_fork_with_a_shorter_reach_reproduce_it(cluster, name):
    far, near = (model_of(by_spread, Sum(), reach, cross_check=False) for reach in (3, 1))
    sim = cluster.simulation(name, far, {"t": np.zeros((9, 9))})
    sim.observe(table := {"y": [4.5], "x": [4], "t": [1]}, reach=2)
    first = sim.run(1)
    fork = sim.fork(f"{name}-fork", model=near)
    wanted = stratus.reference(near, first, [(ack, table) for ack in fork.batches()], 2, start=1)
    assert np.array_equal(fork.run(2).t, wanted.t)
