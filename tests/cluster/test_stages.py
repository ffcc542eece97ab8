"""Stages, substeps and random numbers keep their bits across blocks, kills, replays and forks."""

import numpy as np
import pytest

import stratus
from cluster.cases import assert_same_bits
from model.test_stages import mixing, problem


@pytest.mark.parametrize(("shape", "periodic"), [((5, 7), True), ((90, 130), (True, False))])
def test_a_cluster_gives_the_bits_of_the_reference(cluster, name, shape, periodic):
    model, (initial, batch) = mixing(3), problem(shape, rows=300)
    sim = cluster.simulation(name, model, initial, periodic=periodic, seed=5)
    sim.observe(batch)
    expected = stratus.reference(model, initial, [(1, batch)], 4, periodic=periodic, seed=5)
    assert_same_bits(sim.run(4), expected)
    assert sim.statistics().heat.values.tolist() == expected.statistics["heat"]
    assert len(sim.blocks()) > 1 or shape == (5, 7)


@pytest.mark.parametrize("substeps", [1, 2])
def test_a_crowd_in_one_cell_is_triggered_once_in_each_substep(cluster, name, substeps):
    model, (initial, _) = mixing(substeps), problem((40, 40))
    crowd = {"y": [20.25] * 60_000, "x": [20.5] * 60_000, "t": [1e-6] * 60_000}
    initial["t"] *= 1e-6
    sim = cluster.simulation(name, model, initial)
    sim.observe(crowd)
    assert_same_bits(sim.run(1), stratus.reference(model, initial, [(1, crowd)], 1))


def test_kills_replays_and_seeded_forks_keep_the_bits():
    model, (initial, batch) = mixing(2), problem((80, 70), rows=100)

    def expected(until, initial=initial, **options):
        return stratus.reference(model, initial, [(1, batch)], until, **options)

    with stratus.LocalCluster(nodes=4) as cluster:
        sim = cluster.simulation("staged", model, initial, seed=2**64 - 1)
        sim.observe(batch)
        sim.run(40, wait=False)
        for node in cluster.nodes[:2]:
            node.kill()
            node.start()
        assert_same_bits(sim.run(40), expected(40, seed=2**64 - 1))
        early = expected(3, seed=2**64 - 1)
        assert sim.read(3).t[9, 9] == early.t[9, 9]
        assert_same_bits(sim.read(3), early)
        assert_same_bits(sim.fork("same", 3, model=model).run(5), sim.read(5))
        other = cluster.open("staged").fork("other", 3, seed=7).run(5)
        assert_same_bits(other, expected(5, early, start=3, seed=7))
        assert not other.t.equals(sim.read(5).t)
        assert cluster.simulation("staged", model).id == sim.id
        with pytest.raises(stratus.ConflictError, match="another seed"):
            cluster.simulation("staged", model, seed=1)


def test_a_small_periodic_model_with_many_substeps_runs():
    model = stratus.Model({"t": ("f8", 40)}, neighbours=1, substeps=100)
    initial = np.random.default_rng(0).normal(size=(16, 16, 16, 40))

    @model.aggregate
    def aggregate(cell, total, state):
        cell.t = state[cell.z - 1, cell.y - 1, cell.x - 1].t

    with stratus.LocalCluster(2, memory="1GiB") as small:
        moved = small.simulation("box", model, {"t": initial}, periodic=True).run(1).t.values
    assert (moved == np.roll(initial, 100, (0, 1, 2))).all()
