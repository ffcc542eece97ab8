"""Times, kept commits, and several commits as one Dataset."""

import multiprocessing
import pickle
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import xarray as xr

import stratus
from cluster.cases import eventually
from cluster.test_scripts_again import still
from stratus import Sum
from stratus.client.series import Series

START = np.datetime64("2026-05-01", "ns")
model = stratus.Model(
    state={"t": "f4", "m": ("f8", 2)},
    observation={"heat": "f4"},
    transition={"heat": Sum()},
    statistics={"heat": Sum()},
    neighbours=1,
)


@model.trigger
def heat(obs, state, emit):
    emit(int(obs.y), int(obs.x), heat=obs.heat)
    emit.statistics(heat=obs.heat)


@model.aggregate
def diffuse(cell, total, state):
    cell.t += (state[cell.y, cell.x - 1].t + state[cell.y + 1, cell.x].t - 2 * cell.t) / 4
    cell.t += total.heat
    cell.m[cell.iteration % 2] += cell.t


def initial(side):
    return {"t": np.random.default_rng(0).random((side, side)), "m": 0}


def seconds(count):
    return START + np.timedelta64(count, "s")


def test_every_dataset_has_its_iteration_and_time(cluster, tmp_path):
    sim = cluster.simulation("timed", model, initial(8), start="2026-05-01", step="2s")
    sim.probe("gauge", {"y": [1], "x": [2]})
    spot = {"y": [1], "x": [2], "heat": [5]}
    inputs = [(sim.observe(spot, at=at), spot) for at in ("2026-05-01T00:00:04", seconds(5))]
    inputs.append((sim.assign({"m": 1}, at=seconds(4)), {"m": 1}))
    assert [ack.first_iteration for ack, _ in inputs] == [2, 3, 2]
    last = sim.run(until=4)
    assert (last.iteration, last.time) == (4, seconds(8))
    options = {"time_axis": sim.time_axis, "probes": {"gauge": {"y": [1], "x": [2]}}}
    wanted = stratus.reference(model, initial(8), inputs, 4, **options)
    assert last.equals(wanted)
    assert last.equals(sim.read(seconds(8)))
    assert last.equals(xr.open_zarr(sim.url(), storage_options=cluster.storage_options))
    assert last.equals(xr.open_zarr(sim.export(tmp_path / "last.zarr")))
    xr.testing.assert_identical(sim.probes["gauge"], wanted.probes["gauge"])
    assert sim.statistics().heat.sel(time=seconds(4)) == sim.statistics().heat.sel(iteration=3) == 5
    between = sim.read(slice("2026-05-01T00:00:01", seconds(6)))
    assert between.t.dims == ("time", "y", "x")
    assert between.iteration.values.tolist() == [1, 2, 3]
    assert cluster.simulation("timed", model).time_axis == sim.fork("timed-fork").time_axis
    with pytest.raises(stratus.ConflictError):
        cluster.simulation("timed", model, start="2026-05-01", step="3s")
    with pytest.raises(stratus.InvalidError, match="not after"):
        sim.observe(spot, at="2026-04-30")


@pytest.mark.parametrize("at", [seconds(600), seconds(599), "2026-05-01T00:10", 2])
def test_a_forecast_and_the_observations_of_its_time_meet_in_one_analysis(cluster, name, at):
    letkf, old = stratus.models.letkf(10, 2), np.random.default_rng(0).normal(size=(9, 9, 10))
    forecast, seen = {"u": old + 5}, {"y": [2], "x": [2], "value": [8.0], "variance": [0.01]}
    sim = cluster.simulation(name, letkf, {"u": old}, start=START, step="5min")
    assert sim.observe(seen, at=at).first_iteration == sim.assign(forecast, at=at).first_iteration
    analysis = sim.run(until=seconds(600))
    assert analysis.time == seconds(600)
    assert float(analysis.u[2, 2].mean()) == pytest.approx(8, abs=0.1)
    np.testing.assert_allclose(analysis.u[8, 8], forecast["u"][8, 8], rtol=1e-6)
    options = {"assignments": [(at, forecast)], "time_axis": sim.time_axis}
    wanted = stratus.reference(letkf, {"u": old}, [(at, seen)], seconds(600), **options)
    assert analysis.equals(wanted)
    assert sim.wait(seconds(600)) == sim.tag("analysis", seconds(600)) == 2


@pytest.mark.parametrize(
    "options",
    [
        {"start": "2026-05-01"},
        {"step": "2"},
        {"step": 0},
        {"step": "NaT"},
        {"start": "May Day", "step": 1},
        {"keep_every": 0},
    ],
)
def test_a_bad_time_axis_is_refused(cluster, options):
    with pytest.raises(stratus.InvalidError, match=r"`(start|step|keep_every)`"):
        cluster.simulation("mistimed", model, initial(4), **options)


def test_a_step_alone_gives_durations(cluster):
    sim = cluster.simulation("untimed", model, initial(4), step=0.25)
    assert sim.run(until=2).time == np.timedelta64(500, "ms")
    assert sim.read().equals(xr.open_zarr(sim.url(), storage_options=cluster.storage_options))
    assert sim.observe({"y": [1], "x": [2], "heat": [5]}, at="1s").first_iteration == 4


def test_kept_commits_outlast_the_retention(cluster):
    sim = cluster.simulation("kept", model, initial(8), retention=0, keep_every=40)
    sim.run(until=170)
    series = sim.read(slice(0, None, 40))
    assert series.iteration.values.tolist() == [0, 40, 80, 120, 160]
    assert series.sel(iteration=80).equals(stratus.reference(model, initial(8), until=80))
    eventually(lambda: sim.status()["oldest"] == 150)
    with pytest.raises(stratus.ExpiredError):
        sim.read(slice(0, None, 20))


def test_a_series_costs_at_most_one_replay():
    side, until = 200, 120
    with stratus.LocalCluster(nodes=3) as cluster:

        def computed_cells():
            # Nodes report their counters with each heartbeat.
            time.sleep(1.5)
            return sum(node["counters"]["cells"] for node in cluster.status()["nodes"])

        sim = cluster.simulation("series", model, initial(side), retention=None)
        sim.probe("cell", {"y": [100], "x": [90]})
        sim.run(until=until)
        run = computed_cells()
        wanted = sim.probes["cell"].isel(point=0, drop=True)
        cell = pickle.loads(pickle.dumps(sim.read(range(1, until + 1)))).isel(y=100, x=90).load()
        assert cell.equals(wanted)
        cones = computed_cells()
        assert cones - run < run / 4
        whole = sim.read(slice(3, None, 3)).load()
        assert computed_cells() - cones <= run
        assert whole.isel(y=100, x=90).equals(wanted.isel(iteration=slice(2, None, 3)))
        picked = sim.read([60, 3, 60]).m.isel(y=slice(100, 90, -5), x=[90, 3], member=1)
        assert picked.equals(whole.m.sel(iteration=[60, 3, 60])[:, 100:90:-5, [90, 3], 1])


def test_a_forked_process_reads_a_series_that_another_thread_was_reading(
    cluster, name, monkeypatch
):
    series = cluster.simulation(name, still({"t": "f8"}), {"t": [7, 8]}).read([0])
    fill, has_begun, may_end = Series._fill, threading.Event(), threading.Event()

    def held(*arguments):
        if not has_begun.is_set():
            has_begun.set()
            may_end.wait()
        fill(*arguments)

    monkeypatch.setattr(Series, "_fill", held)
    child = multiprocessing.get_context("fork").Process(
        target=lambda: sys.exit(int(series.t[0, 0]))
    )
    with ThreadPoolExecutor(1) as pool:
        pool.submit(series.t[0, 1].load)
        has_begun.wait()
        child.start()
        may_end.set()
    child.join(60)
    child.kill()
    assert child.exitcode == 7


def test_a_commit_of_a_series_starts_a_simulation_with_its_periodic_axes(cluster, name):
    ring = cluster.simulation(name, model := still({"t": "f8"}), {"t": [0, 1]}, periodic=True)
    again = cluster.simulation(f"{name}-again", model, ring.read([0]).isel(iteration=0))
    assert again.grid.periodic == (True,)


@pytest.mark.parametrize("given", ["start", "step"])
def test_a_start_or_a_step_that_is_left_out_keeps_its_value(cluster, name, given):
    options = {"start": "2026-05-01", "step": "2s"}
    first = cluster.simulation(name, model := still({"t": "f8"}), {"t": [0, 1]}, **options)
    assert cluster.simulation(name, model, **{given: options[given]}).time_axis == first.time_axis


def test_text_in_a_list_is_a_tag_even_if_it_looks_like_a_date(cluster, name):
    sim = cluster.simulation(name, still({"t": "f8"}), {"t": [0]}, start="2026-05-01", step="12h")
    sim.run(4)
    tags = {"2026-05-01": 1, "2026-05-02": 3, "best": 4}
    for tag, commit in tags.items():
        sim.tag(tag, commit)
    for handle in sim, cluster.open(name):
        for listed in list(tags), np.array(list(tags)):
            assert handle.read(listed).iteration.values.tolist() == [1, 3, 4]
        assert handle.read([2, "best", START]).iteration.values.tolist() == [2, 4, 0]
        with pytest.raises(stratus.NotFoundError):
            handle.read(["2026-05-03"])
        with pytest.raises(stratus.InvalidError, match="is a tag"):
            handle.read(slice("2026-05-01", None))


@pytest.mark.parametrize("index", [-7, -8, -100, 6, [0, -7], [6]])
def test_an_index_beyond_an_axis_gives_no_other_cell(cluster, name, index):
    sim = cluster.simulation(name, still({"t": "f8"}), {"t": np.arange(6.0)})
    for state in sim.read(0), sim.read([0]):
        assert state.t.isel(x=[-6, -1, 5]).values.ravel().tolist() == [0, 5, 5]
        with pytest.raises(IndexError, match="out of bounds"):
            state.t.isel(x=index).load()
    with pytest.raises(stratus.InvalidError, match="out of bounds"):
        sim.window("t", x=index)
