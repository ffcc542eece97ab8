"""`sim.window` gives what `sim.read()` would, and takes no lease for a small box."""

import json

import numpy as np
import pytest
import xarray as xr

import stratus
from http_api.client import Client
from stratus.client import state, windows

SHAPE = (5, 12, 14)

counting = stratus.Model(state={"t": "f4", "u": ("f8", 3), "ground": stratus.Surface("f4")})


@counting.aggregate
def _(cell, total):
    cell.t += 1


plain = stratus.Model(state={"t": "f4"})


@plain.aggregate
def _(cell, total):
    cell.t += 1


@pytest.fixture(scope="module")
def sim(cluster):
    rng = np.random.default_rng(0)
    shapes = {"t": SHAPE, "u": (*SHAPE, 3), "ground": SHAPE[1:]}
    initial = {name: rng.random(shape, "f4") for name, shape in shapes.items()}
    sim = cluster.simulation("windows", counting, initial)
    sim.run(until=3)
    return sim


def refuse(*arguments):
    raise AssertionError("a lease was taken")


@pytest.mark.parametrize(
    ("field", "indexers"),
    [
        ("t", {}),
        ("t", {"z": -1, "y": slice(2, None), "x": slice(-5, 100)}),
        ("t", {"z": 0, "y": np.int64(3), "x": 4}),
        ("u", {"x": slice(3, 5)}),
        ("u", {"y": 2, "member": slice(1, 3)}),
        ("ground", {"x": slice(1, 4)}),
    ],
)
def test_a_box_is_read_with_no_lease(sim, monkeypatch, field, indexers):
    right = sim.read()[field].isel(indexers).load()
    monkeypatch.setattr("stratus.client.lease.pin", refuse)
    xr.testing.assert_identical(sim.window(field, **indexers), right)


@pytest.mark.parametrize("x", [slice(None, None, -2), [1, 7], slice(4, 4), slice(None)])
def test_any_other_selection_is_read_under_a_lease(sim, monkeypatch, x):
    monkeypatch.setattr(state, "WINDOW_BYTES", 1000)
    monkeypatch.setattr(windows, "Fetched", refuse)
    xr.testing.assert_identical(sim.window("t", x=x), sim.read().t.isel(x=x))


@pytest.mark.parametrize(
    ("field", "indexers", "complaint"),
    [
        ("q", {}, "no field 'q'"),
        ("t", {"east": 1}, "east"),
        ("t", {"x": 14}, "'x': 14"),
        ("ground", {"z": 0}, "'z'"),
    ],
)
def test_a_bad_selection_is_refused(sim, field, indexers, complaint):
    with pytest.raises(stratus.InvalidError, match=complaint):
        sim.window(field, **indexers)


def test_windows_of_a_running_simulation_are_whole_and_never_go_back(cluster, name):
    sim = cluster.simulation(name, plain, {"t": np.zeros((600, 600), "f4")}, retention=0)
    sim.run(until=10**6, wait=False)
    seen = 0
    while seen < 100:
        before = max(seen, sim.committed)
        window = sim.window("t", y=slice(100, 500))
        seen = int(window.iteration)
        assert seen >= before
        assert (window == seen).all()
    sim.delete()


def test_a_node_sends_a_reader_to_the_holder_only_if_asked(cluster, name):
    sim = cluster.simulation(name, plain, {"t": np.zeros((1500, 1500), "f4")})
    sim.run(until=2)
    path = f"/v1/simulations/{name}/iterations/newest/cells"
    route, statuses = f"{path}?low=0,0&high=300,300", []
    for node in cluster.nodes:
        client = Client(node.url, cluster.token)
        answer = client.send("GET", f"{route}&redirect=true")
        statuses.append(answer.status)
        if answer.status == 307:
            holders = {f"{it.url}{route}" for it in cluster.nodes if it is not node}
            assert answer.headers["Location"] in holders
        # The whole field is too large to be read with no lease.
        for answer in client.send("GET", route), client.send("GET", path):
            assert set(np.frombuffer(answer.body, "f4")) == {2}
            assert answer.headers["Stratus-Iteration"] == "2"
            assert answer.headers["Stratus-Digest"] == sim.status()["digest"]
    assert set(statuses) == {200, 307}
    refusal = client.send("GET", f"{route}&if_stored=true")
    assert "need an iteration" in json.loads(refusal.body)["error"]["message"]
