"""A fork may add fields that have defaults, and drop others."""

import numpy as np
import pytest
import xarray as xr

import stratus
from stratus import Sum

SHAPE = (3, 70, 90)
ROWS = {"z": [1, 2], "y": [5, 60], "x": [80, 3], "t": [2.0, 3.0]}


def model(state, observation=None, **options):
    observed = {"t": "f4"} | (observation or {})
    made = stratus.Model(state, observed, {"t": Sum()}, lifetime=4, cross_check=False, **options)

    @made.trigger
    def place(obs, state, emit):
        emit(int(obs.z), int(obs.y), int(obs.x), t=obs.t)

    @made.aggregate
    def warm(cell, total):
        cell.t += total.t + 1

    return made


PARENT = model({"old": "i4", "t": "f4", "u": ("f4?", 3)})


@pytest.fixture(scope="module")
def parent():
    rng = np.random.default_rng(0)
    u = np.where(rng.random((*SHAPE, 3)) < 0.1, np.nan, 1.5)
    with stratus.LocalCluster(nodes=3) as cluster:
        initial = {"old": 7, "t": rng.random(SHAPE), "u": u}
        sim = cluster.simulation("parent", PARENT, initial, retention=None)
        sim.observe(ROWS, id="rows")
        sim.run(3)
        yield sim


def test_a_fork_with_other_fields_goes_on_from_its_parents_cells_and_batches(parent):
    ramp = np.arange(90.0)
    other = model(
        {"ramp": "f8", "u": ("f4?", 3), "t": "f4", "w": ("i4", 2)},
        defaults={"ramp": ramp, "w": 4, "t": -1},
        attributes={"ramp": {"units": "m"}},
    )
    fork, before = parent.fork("other", 2, model=other), parent.read(2)
    assert fork.committed == 2
    initial = {"t": before.t.values, "u": before.u.values}
    wanted = stratus.reference(other, initial, [(parent.batch("rows"), ROWS)], 6, start=2)
    found = fork.run(6)
    assert list(found) == ["ramp", "u", "t", "w"]
    assert all(found[name].values.tobytes() == wanted[name].values.tobytes() for name in found)
    assert found.ramp.units == "m"
    assert parent.fork("other", 2, model=other).id == fork.id
    assert (fork.fork("back", model=model({"t": "f4"})).read().t == found.t).all()


@pytest.mark.parametrize(
    ("other", "why"),
    [
        (model({"t": "f4", "new": "f4"}), "needs its first value"),
        (model({"t": "f8"}), "cannot change the type"),
        (model({"t": stratus.Surface("f4")}), "to or from a Surface"),
        (model({"t": "f4", "u": ("f4", 3)}), "cannot change the type"),
        (model({"t": "f4"}, {"error": "f4"}), "leave those out with `without`"),
    ],
)
def test_a_fork_that_cannot_keep_its_values_is_refused(parent, other, why):
    with pytest.raises(stratus.InvalidError, match=why):
        parent.fork("refused", 2, model=other)


def adding(values):
    return model({"t": "f4", "new": "f8"}, defaults={"new": values})


@pytest.mark.parametrize(
    ("values", "why"),
    [(np.zeros((71, 91)), "does not fit"), (np.r_[np.zeros(89), np.nan], "not finite")],
)
def test_first_values_that_are_refused_leave_no_fork(parent, values, why):
    with pytest.raises(stratus.InvalidError, match=why):
        parent.fork(name := f"corrected-{values.ndim}", 2, model=adding(values))
    ramp = xr.DataArray(np.arange(90.0), {"x": np.arange(90)})
    assert (parent.fork(name, 2, model=adding(ramp)).read().new.values == ramp.values).all()


def test_a_fork_with_other_first_values_is_a_conflict(parent):
    fork = parent.fork("edited", 2, model=adding(1.0))
    with pytest.raises(stratus.ConflictError, match="began with other values of new"):
        parent.fork("edited", 2, model=adding(2.0))
    assert parent.fork("edited", 2, model=adding(np.ones(SHAPE))).id == fork.id


def test_a_fork_gives_no_levels_to_a_surface_and_loses_no_probe_to_another_order():
    state = {"top": stratus.Surface("f4"), "t": "f4"}
    with stratus.LocalCluster(nodes=2) as cluster:
        sim = cluster.simulation("parent", model(state), {"top": 0, "t": 0}, shape=(3, 4, 4))
        sim.probe("mast", {"z": [0.0], "y": [1.0], "x": [1.0]})
        with pytest.raises(stratus.InvalidError, match="to or from a Surface"):
            sim.fork("deep", model=model(state | {"top": "f4"}))
        with pytest.raises(stratus.InvalidError, match="its parent's order"):
            sim.fork("reversed", model=model(dict(reversed(state.items()))))
        wider = model({"new": "f4"} | state, defaults={"new": 0})
        assert list(sim.fork("wider", model=wider).probes) == ["mast"]


def test_a_fork_that_moves_fields_keeps_its_probes_and_knows_its_assignments(cluster, name):
    state = {"u": "f4", "v": ("f4", 2), "w": "f4", "t": "f4"}
    sim = cluster.simulation(name, model(state), {"u": 1, "v": 2, "w": 3, "t": 4}, shape=(2, 4, 4))
    place, probed = {"z": [0.0], "y": [1.0], "x": [1.0]}, {"some": ["u", "v", "t"], "all": None}
    for probe, fields in probed.items():
        sim.probe(probe, place, fields=fields)
    ack = sim.assign({"u": 5}, id="start")
    sim.run(2)
    fork = sim.fork(f"{name}-wider", model=model({"new": "f4"} | state, defaults={"new": 0}))
    last = fork.run(4).isel(z=0, y=1, x=1)
    for probe, fields in probed.items():
        readings = fork.probes[probe].isel(point=0)
        assert list(readings) == (fields or list(state))
        assert readings.iteration.values.tolist() == [3, 4]
        assert all((readings[it][-1].values == last[it].values).all() for it in readings)
    fork.probe("some", place, fields=probed["some"])
    assert fork.assign({"u": 5}, id="start") == ack
    with pytest.raises(stratus.ConflictError, match="other values"):
        fork.assign({"new": 5}, id="start")


def test_a_fork_with_other_fields_outlives_its_parent_and_its_cluster(tmp_path):
    other = model({"t": "f4", "new": "f4"}, defaults={"new": 5})
    with stratus.LocalCluster(nodes=2) as cluster:
        cluster.archive.set(tmp_path)
        sim = cluster.simulation("parent", PARENT, {"old": 0, "t": 0, "u": 0}, shape=(3, 61, 81))
        sim.observe(ROWS)
        sim.run(2)
        fork = sim.fork("fork", model=other)
        sim.delete()
        wanted = fork.run(5).load()
        cluster.archive.wait()
    assert (wanted.t.max(), wanted.new.min()) == (5 + 4 * 3, 5)
    with stratus.LocalCluster(nodes=2) as cluster:
        assert cluster.archive.restore(tmp_path, take_over=True) == {"fork": 5}
        assert cluster.open("fork").read().equals(wanted)
