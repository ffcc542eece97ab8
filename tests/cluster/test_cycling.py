"""Assignments, bookings and real data, on real nodes, against the reference and plain Python."""

import math

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import stratus
from stratus import Grid, Sum, nearby
from stratus.client import pieces

SHAPE = (3, 6, 7)
LEVELS = [0.0, 100.0, 1000.0]

model = stratus.Model(
    state={"t": "f4?", "terrain": "f8", "members": ("f4", 2)},
    observation={"t": "f4?", "time": "f8"},
    transition={"pull": Sum(quantum=2**-24)},
    statistics={"missing": Sum(quantum=1), "seconds": Sum(quantum=2**-10)},
    reach=1,
    neighbours=1,
    lifetime=2,
)


@model.trigger
def trigger(obs, state, emit):
    miss = obs.t - state.interpolate(obs).t
    emit.statistics(seconds=obs.time, missing=math.isnan(miss))
    if not math.isnan(miss):
        for k, j, i in nearby(obs):
            emit(k, j, i, pull=miss / 8)


@model.aggregate
def aggregate(cell, total, state):
    # Negating a NaN changes its bits, and the stored NaN must not change.
    cell.t = -(-cell.t - total.pull) + state[cell.z, cell.y, cell.x + 1].terrain
    cell.members += state[cell.z, cell.y - 1, cell.x].members / 2


def state(seed, shape=SHAPE):
    random = np.random.default_rng(seed)
    t = np.where(random.random(shape) < 0.1, -np.nan, random.random(shape))
    return {"t": t, "terrain": random.random(shape[1:]), "members": random.random((*shape, 2))}


def table(seed, shape=SHAPE, rows=20):
    random = np.random.default_rng(seed)
    columns = {axis: random.uniform(0, n - 1, rows) for axis, n in zip("zyx", shape, strict=True)}
    time = np.datetime64("2026-05-01") + random.integers(10**6, size=rows).astype("m8[ms]")
    return columns | {"t": np.where(np.arange(rows) % 5, random.random(rows), np.nan), "time": time}


def assert_same_bits(got, wanted):
    for name in model.state:
        assert got[name].values.tobytes() == wanted[name].values.tobytes(), name


def test_assignments_and_bookings_match_the_reference_and_plain_python(cluster):
    sim = cluster.simulation("cycled", model, state(0))
    ahead = sim.observe(table(1), id="ahead", at=4, lifetime=3)
    now = sim.observe(table(2), id="now")
    sim.run(until=2)
    before = sim.read(2).load()
    new, later = {"t": state(3)["t"], "members": 1}, {"terrain": 0.5}
    first, second = sim.assign(new, id="forecast"), sim.assign(later, id="later", at=5)
    assert (first.first_iteration, second.first_iteration, ahead.first_iteration) == (3, 5, 4)
    assert_same_bits(sim.read(2), before)
    got = sim.run(until=8)

    inputs = [(ahead, table(1)), (now, table(2)), (first, new), (second, later)]
    assert_same_bits(got, stratus.reference(model, state(0), inputs, 8))
    assert_same_bits(sim.read(4), stratus.reference(model, state(0), inputs, 4))
    batches, assignments = [(4, table(1), 3), (1, table(2))], [(3, new), (5, later)]
    plain = stratus.reference(model, state(0), batches, 8, assignments=assignments, compiled=False)
    np.testing.assert_array_equal(got.t, plain.t)
    np.testing.assert_array_equal(got.members, plain.members)
    assert sim.statistics().seconds.values.tolist() == plain.attrs["statistics"]["seconds"]
    expected = ["", "now", "now", "forecast", "ahead", "ahead later", "ahead", "", ""]
    assert [" ".join(commit.inputs) for commit in sim.history().commits] == expected

    fork = sim.fork("uncycled", 2, later_batches=True, without=["forecast"])
    del inputs[2]
    assert_same_bits(fork.run(until=8), stratus.reference(model, state(0), inputs, 8))


def test_an_assignment_is_whole_or_absent_and_counts_once(cluster):
    shape = (3, 300, 300)
    sim = cluster.simulation("refusals", model, state(0, shape))
    terrain = np.ones(shape)

    def broken(*box):
        return {"terrain": np.inf if box[-1].start else 2}

    for fields, complaint in [
        (broken, "`terrain` has values that are missing"),
        ({"T": 1}, "no field `T`"),
        ({"terrain": np.ones((4, 4))}, "does not fit"),
    ]:
        with pytest.raises(stratus.InvalidError, match=complaint):
            sim.assign(fields, id="one")
    assert not list(sim.batches())
    assert sim.assign({"terrain": terrain}, id="one", part=(1, 2)) is None
    ack = sim.assign({"terrain": terrain}, id="one", part=(0, 2))
    sim.run(until=2)
    assert sim.assign(xr.Dataset({"terrain": (list("zyx"), terrain), "other": 0}), id="one") == ack
    assert list(sim.batches()) == [ack]
    assert (sim.read().terrain == 1).all()
    with pytest.raises(stratus.ConflictError, match="other values"):
        sim.assign({"terrain": 3}, id="one")
    with pytest.raises(stratus.ConflictError, match="earliest that can be booked is 3"):
        sim.assign({"terrain": 3}, at=2)
    with pytest.raises(stratus.ConflictError, match="earliest that can be booked is 3"):
        sim.observe(table(1), at=2)


@pytest.mark.parametrize("other", [{"fields": {"terrain": 2}}, {"at": 2}])
def test_the_parts_of_an_assignment_come_from_one_source(cluster, name, other):
    sim = cluster.simulation(name, model, state(0, (3, 300, 300)))
    agreed = {"fields": {"terrain": 1}, "id": "one", "at": 1}
    assert sim.assign(**agreed, part=(0, 2)) is None
    with pytest.raises(stratus.ConflictError):
        sim.assign(**agreed | other, part=(1, 2))
    assert not list(sim.batches())
    assert sim.assign(**agreed, part=(1, 2)).first_iteration == 1
    assert (sim.run(1).terrain == 1).all()


def test_a_forecast_that_changes_while_it_is_sent_is_not_assigned(cluster, name, monkeypatch):
    sim, terrain = cluster.simulation(name, model, state(0, (3, 300, 300))), np.ones((3, 300, 300))
    send = sim._transport.send

    def changing(request, *arguments):
        terrain[:] = 2 if request.method == "PUT" else terrain
        return send(request, *arguments)

    monkeypatch.setattr(pieces, "LOADING_THREADS", (1, 1))
    monkeypatch.setattr("stratus.client.initial.SLAB_BYTES", 1 << 20)
    monkeypatch.setattr(sim._transport, "send", changing)
    with pytest.raises(stratus.ConflictError, match="while it was read"):
        sim.assign({"terrain": terrain})
    assert not list(sim.batches())


def test_invalid_rows_are_dropped_and_counted_once_each(cluster):
    grid = Grid.geographic(np.arange(6.0), np.arange(7) * 360 / 7, levels=LEVELS)
    sim = cluster.simulation("real-data", model, state(0), grid=grid)
    assert sim.grid == grid
    assert grid.periodic == (False, False, True)
    rows = pd.DataFrame(
        {
            "latitude": [1, 2, 3, 9, 1, 1],
            "longitude": [-10, 20, 30, 40, 50, 60],
            "height": [550, 50, 2000, 10, 10, 10],
            "t": pd.array([1, None, np.inf, 1, np.inf, 1], "Float64"),
            "time": pd.to_datetime(["1970-01-01T01:00:02.5+01:00"] * 5 + [None]),
        }
    )
    with pytest.raises(stratus.InvalidError, match="'z' is off the grid in row 2"):
        sim.observe(rows)
    ack = sim.observe(rows, invalid="drop")
    assert (ack.rows, ack.dropped) == (2, {"off_grid": 2, "not_finite": 1, "null": 1})
    got = sim.run(until=1)
    assert got.z.values.tolist() == LEVELS
    assert sim.statistics().seconds.item() == 5
    assert_same_bits(got, stratus.reference(model, state(0), [(ack, rows)], grid=grid))
    cells = {"z": [1.5, 0.5], "y": [1, 2], "x": [350 * 7 / 360, 20 * 7 / 360], "time": [0, 0]}
    by_hand = [(1, cells | {"t": [1, np.nan]})]
    assert_same_bits(got, stratus.reference(model, state(0), by_hand, grid=grid))


def test_uneven_levels_are_read_from_coordinates(cluster):
    pressure = xr.DataArray([1000, 850, 200], dims="plev", attrs={"units": "hPa"})
    coordinates = {"plev": pressure, "lat": np.arange(6.0), "lon": np.arange(7.0)}
    t = xr.DataArray(np.zeros(SHAPE), coordinates, ["plev", "lat", "lon"])
    sim = cluster.simulation("pressure", model, {"t": t, "terrain": 0, "members": 0})
    assert sim.grid.levels == (1000, 850, 200)
    assert sim.grid.vertical_cells([925, 200, 1150]).tolist() == [0.5, 2, -1]
    row = {"level": [525], "latitude": [2], "longitude": [3], "t": [1], "time": [0]}
    assert sim.observe(row).rows == 1
    sim.assign({"t": (t + t.plev).sortby("plev")})
    assert sim.run(until=1).t[:, 0, 0].values.tolist() == [1000, 850, 200]
    with pytest.raises(stratus.InvalidError, match="level 2 is 50"):
        Grid(SHAPE, levels=[0, 100, 50])


def test_assignments_survive_splits_kills_and_replays():
    shape = (3, 200, 500)
    with stratus.LocalCluster(nodes=4) as cluster:
        sim, inputs = cluster.simulation("faults", model, state(0, shape)), []
        for cycle, node in enumerate(cluster.nodes[:3]):
            forecast = {"t": state(cycle, shape)["t"], "members": cycle}
            crowd = table(cycle, (3, 9, 9), rows=20_000)
            inputs += [(sim.assign(forecast), forecast), (sim.observe(crowd, lifetime=3), crowd)]
            sim.run(until=4 * cycle + 4, wait=False)
            node.kill()
            sim.wait(4 * cycle + 4)
            node.start()
            # Three voters survive one fault, and a voter that has not caught up is a fault.
            node.wait()
        for iteration in (12, 9):
            wanted = stratus.reference(model, state(0, shape), inputs, iteration)
            assert_same_bits(sim.read(iteration), wanted)
        wanted, window = stratus.reference(model, state(0, shape), inputs, 6), {"y": 3, "x": 4}
        assert_same_bits(sim.read(6).isel(window), wanted.isel(window))
