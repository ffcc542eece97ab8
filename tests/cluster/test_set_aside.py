"""Setting a batch aside changes nothing but the iterations from the failed one on."""

import pytest

import stratus
from cluster.cases import eventually

CORNER = {"y": [0], "x": [0]}
#: Each cell counts the iterations. A batch adds its value to its cell too, until that overflows.
adding = stratus.Model(
    state={"t": "f4"},
    observation={"t": "f4"},
    transition={"t": stratus.Sum()},
    diagnostics={"seen": "f4"},
    reach=0,
    lifetime=9,
)


@adding.trigger
def trigger(obs, state, emit):
    if obs.t == -999:
        raise ValueError("a missing code")
    emit.diagnostics(seen=obs.t)
    for cell in stratus.nearby(obs):
        emit(*cell, t=obs.t)


@adding.aggregate
def aggregate(cell, total):
    cell.t += total.t + 1


def fail(cluster, name):
    """A simulation that has failed in its fourth iteration, on the batch `large`."""
    sim = cluster.simulation(name, adding, {"t": 0}, shape=(4, 4))
    sim.observe({"y": [1], "x": [1], "t": [1e38]}, id="large")
    with pytest.raises(stratus.ModelError):
        sim.run(20)
    sim.wait(3)
    return sim


def values(dataset):
    return dataset.t.values.ravel().tolist()


def test_earlier_commits_keep_their_series_and_their_diagnostics(cluster, name):
    sim = fail(cluster, name)
    before = sim.diagnostics("large")
    sim.set_aside("large")
    sim.run(6)
    assert sim.read(slice(None)).t[:, 0, 0].values.tolist() == list(range(7))
    assert sim.diagnostics("large") == before


def test_a_probe_that_is_added_afterwards_begins_at_the_failed_iteration(cluster, name):
    sim = fail(cluster, name)
    sim.probe("while-failed", CORNER)
    sim.set_aside("large")
    sim.probe("afterwards", CORNER)
    sim.run(20)
    assert values(sim.probes["afterwards"]) == list(range(4, 21))
    for probe in sim.probes.values():
        assert values(probe) == probe.iteration.values.tolist()


def test_a_fork_does_not_count_a_batch_that_it_left_out(cluster, name):
    (sim := fail(cluster, name)).set_aside("large")
    sim.run(6)
    for start in 3, 6:
        fork = sim.fork(f"{name}-{start}", start, later_batches=True, without=["large"])
        assert fork.status()["set_aside_count"] == 0


def test_a_fork_is_the_same_before_and_after(cluster, name):
    sim = fail(cluster, name)
    before = sim.fork(f"{name}-before", 3)
    sim.set_aside("large")
    wanted = values(sim.run(6))
    for fork in before, sim.fork(f"{name}-after", 3):
        assert not fork.batch("large").is_set_aside
        with pytest.raises(stratus.ModelError):
            fork.run(4)
        fork.set_aside("large")
        assert values(fork.run(6)) == wanted
        assert sim.fork(fork.name, 3).id == fork.id


def test_a_fork_with_the_later_batches_repeats_the_history(cluster, name):
    sim = fail(cluster, name)
    sim.set_aside("large")
    assert sim.observe({"y": [2], "x": [2], "t": [5]}, id="mended").first_iteration == 4
    assert values(sim.fork(f"{name}-again", 1, later_batches=True).run(6)) == values(sim.run(6))


def test_every_listing_names_a_failed_batch_by_its_id(cluster, name):
    sim = cluster.simulation(name, adding, {"t": 0}, shape=(4, 4))
    for id, value in ("1", 5), ("2", -999):
        sim.observe({"y": [1], "x": [1], "t": [value]}, id=id)
    with pytest.raises(stratus.ModelError):
        sim.run(1)
    failure = sim.status()["failure"]
    assert failure["batch"] == "2"
    assert failure in [it["failure"] for it in cluster.simulations()]
    eventually(lambda: failure in [it["failure"] for it in cluster.status()["simulations"]])


def test_the_instance_and_the_shares_of_an_assignment_stay(cluster, name):
    sim = cluster.simulation(name, adding, {"t": 0}, shape=(1024, 512))
    assert sim.assign({"t": 7}, id="halves", at=20, part=(0, 2)) is None
    sim.observe({"y": [1], "x": [1], "t": [-999]}, id="bad")
    with pytest.raises(stratus.ModelError):
        sim.run(1)
    sim.set_aside("bad")
    assert sim._fenced().assign({"t": 7}, id="halves", at=20, part=(1, 2)).first_iteration == 20
