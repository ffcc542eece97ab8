"""Probes on real nodes, against the reference and plain Python."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import stratus
from cluster.cases import eventually

SHAPE, PERIODIC = (12, 15), (False, True)
GAUGES = pd.DataFrame(
    {"y": [0, 5.5, 11, 3.25], "x": [0, 7.25, 14.5, 15], "site": ["a", "b", "c", "d"]}
)
model = stratus.Model(state={"u": "f4", "ice": "f8?", "m": ("f8", 2)}, neighbours=1)


@model.aggregate
def drift(cell, total, state):
    cell.u += (state[cell.y, cell.x - 1].u - cell.u) / 3
    cell.m += state[cell.y - 1, cell.x].u


def initial(shape=SHAPE):
    u = np.random.default_rng(0).random(shape)
    return {"u": u, "ice": np.where(np.arange(shape[1]) == 1, np.nan, u), "m": 0}


def test_readings_match_the_reference_and_plain_python(cluster):
    sim = cluster.simulation("probed", model, initial(), periodic=PERIODIC)
    sim.probe("gauges", GAUGES)
    assert sim.probes["gauges"].sizes == {"iteration": 0, "point": 4, "member": 2}
    sim.run(until=3)
    sim.probe("gauges", GAUGES)
    sim.probe("late", {"y": [1], "x": [0.5]}, fields=["ice", "u"])
    last = sim.run(until=6)
    got = sim.probes["gauges"]
    for compiled in (True, False):
        options = {"periodic": PERIODIC, "compiled": compiled, "probes": {"gauges": GAUGES}}
        wanted = stratus.reference(model, initial(), until=6, **options).probes["gauges"]
        xr.testing.assert_identical(got, wanted)
    assert got.site.values.tolist() == list("abcd")
    assert got.u[-1, 2] == (last.u[11, 14].item() + last.u[11, 0].item()) / 2
    assert got.ice.notnull().all()
    assert sim.probes["late"].iteration.values.tolist() == [4, 5, 6]
    assert sim.probes["late"].ice.isnull().all()

    fork = sim.fork("probed-fork", 4)
    fork.run(until=6)
    xr.testing.assert_identical(fork.probes["gauges"], got.sel(iteration=[5, 6]))


def test_a_bad_probe_is_refused_whole(cluster):
    sim = cluster.simulation("misprobed", model, initial())
    with pytest.raises(stratus.InvalidError, match="Row 2 of the probe"):
        sim.probe("gauges", GAUGES)
    with pytest.raises(stratus.InvalidError, match="must be among"):
        sim.probe("gauges", GAUGES[:2], fields=["v"])
    with pytest.raises(stratus.InvalidError, match="would have 40000"):
        sim.probe("gauges", {"y": np.zeros(10_000), "x": np.zeros(10_000)})
    with pytest.raises(stratus.NotFoundError):
        sim.probes["gauges"]
    sim.probe("gauges", GAUGES[:2])
    with pytest.raises(stratus.ConflictError):
        sim.probe("gauges", GAUGES[:1])
    assert list(sim.probes) == ["gauges"]


def test_readings_survive_kills_and_a_restart_and_outlast_the_retention(tmp_path):
    shape, random = (60, 70), np.random.default_rng(1)
    line = {"y": random.uniform(0, 59, 2000), "x": random.uniform(0, 69, 2000)}
    with stratus.LocalCluster(nodes=4, dir=tmp_path) as cluster:
        sim = cluster.simulation("long", model, initial(shape), retention=0)
        sim.probe("line", line, fields=["u"])
        for number, node in enumerate(cluster.nodes[:3]):
            sim.run(until=150 * (number + 1), wait=False)
            sim.wait(150 * number + 20)
            node.kill()
            sim.wait(150 * (number + 1))
            node.start()
            node.wait()
        for node in cluster.nodes:
            node.kill()
    with stratus.LocalCluster(dir=tmp_path) as cluster:
        sim = cluster.open("long")
        # An anchor expires once a later one has its third copy, which repair may still be making.
        eventually(lambda: sim.status()["oldest"] == 450, timeout_s=30)
        probes = {"line": (line, ["u"])}
        wanted = stratus.reference(model, initial(shape), until=450, probes=probes).probes["line"]
        xr.testing.assert_identical(sim.probes["line"], wanted)


def test_a_named_index_labels_the_points():
    table = pd.DataFrame({"station": ["007", "B"], "y": [1, 2], "x": [3, 4]}).set_index("station")
    state = stratus.reference(model, initial((6, 7)), probes={"gauges": (table, ["u"])})
    assert state.probes["gauges"].station.values.tolist() == ["007", "B"]
