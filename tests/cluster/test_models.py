"""Stencils and ordered folds keep their bits on real nodes, across blocks and through kills."""

import numpy as np
import pytest

import stratus
from cluster.cases import assert_same_bits, eventually
from http_api.client import Client
from model import specimens

heat = stratus.Model({"t": "f8"}, neighbours=1)


@heat.aggregate
def diffuse(cell, total, state):
    j, i = cell.y, cell.x
    around = state[j - 1, i].t + state[j + 1, i].t + state[j, i - 1].t + state[j, i + 1].t
    cell.t += 0.2 * (around - 4 * cell.t)


@pytest.mark.parametrize("shape", [(3, 4), (700, 900)], ids=str)
def test_a_stencil_equals_numpy_across_blocks_and_periodic_edges(cluster, name, shape):
    t = np.random.default_rng(0).random(shape)
    simulation = cluster.simulation(name, heat, {"t": t}, periodic=True)
    simulation.run(8)
    for _ in range(8):
        around = np.roll(t, 1, 0) + np.roll(t, -1, 0) + np.roll(t, 1, 1) + np.roll(t, -1, 1)
        t = t + 0.2 * (around - 4 * t)
    assert_same_bits(simulation.read(8), {"t": t})
    assert len(simulation.blocks()) > 1


def test_a_block_skips_no_iteration_of_a_loop_that_advances_an_iterator(cluster, name):
    model = stratus.Model({"t": "f8"}, {}, {"t": stratus.Sum()}, reach=1)

    @model.trigger
    def trigger(obs, state, emit):
        weights = enumerate((1.0, 2.0, 1.0, 2.0, 4.0, 2.0, 1.0, 2.0, 1.0))
        for j, i in stratus.nearby(obs):
            weight = 0.0
            for number, value in weights:
                weight = number * value
                if value > 0:
                    break
            emit(j, i, t=weight)

    @model.aggregate
    def aggregate(cell, total):
        cell.t += total.t

    initial = {"t": np.zeros((24, 24))}
    batch = dict(zip("yx", np.random.default_rng(0).uniform(3, 20, (2, 60)), strict=True))
    simulation = cluster.simulation(name, model, initial)
    simulation.observe(batch)
    simulation.run(1)
    expected = stratus.reference(model, initial, [(1, batch)], compiled=False)
    assert_same_bits(simulation.read(1), expected)
    assert len(simulation.blocks()) > 1


def test_a_loop_that_makes_too_many_arrays_fails_however_blocks_divide_it(
    cluster, name, monkeypatch
):
    monkeypatch.setenv("STRATUS_CROSS_CHECK", "0")
    model = stratus.Model({"t": "f8"}, {}, {"t": stratus.Sum()}, reach=12)

    @model.trigger
    def trigger(obs, state, emit):
        for j, i in stratus.nearby(obs):
            # 576 turns make 35 MiB, and a block's share of them would fit in 32.
            emit(j, i, t=np.full(8000, obs.x)[j * i])

    @model.aggregate
    def aggregate(cell, total):
        cell.t += total.t

    simulation = cluster.simulation(name, model, {"t": np.zeros((24, 24))})
    simulation.observe({"y": np.full(60, 12.0), "x": np.full(60, 12.0)})
    with pytest.raises(stratus.ModelError, match="32 MiB"):
        simulation.run(1)


@pytest.mark.parametrize("specimen", ["ordered", "mixed"])
def test_a_fold_equals_the_reference_through_splits_and_kills(specimen):
    model, shape = specimens.SPECIMENS[specimen].with_parameters(), np.array([6, 60, 70])
    model.lifetime, periodic = None, (False, True, True)
    random = np.random.default_rng(3)
    initial = {field: random.integers(0, 9, shape) for field in model.state}

    def batch_at(place):
        columns = dict(zip("zyx", place.clip(0, shape - [1, 0, 0]).T, strict=True))
        return columns | {"value": random.normal(0, 1, len(place)), "kind": np.arange(len(place))}

    def crowd(rows):
        """A dense batch across the periodic corner, at a different position each time."""
        return batch_at((random.uniform(-4, 4, 3) + random.normal(0, 3, (rows, 3))) % shape)

    def cycle(batch, victim, iterations=5):
        start = 5 * len(sent)
        sent.append((simulation.observe(batch, id=f"batch-{len(sent)}").first_iteration, batch))
        simulation.run(start + iterations, wait=False)
        if victim is not None:
            eventually(lambda: simulation.committed > start)
            victim.kill()
        simulation.run(start + iterations)
        blocks = [np.array([block["low"], block["high"]]) for block in simulation.blocks()]
        if victim is not None:
            victim.start()
            victim.wait()
        return blocks

    sent = []
    with stratus.LocalCluster(nodes=5) as cluster:
        simulation = cluster.simulation("folds", model, initial, periodic=periodic)
        for victim in [None, *cluster.nodes[:3]]:
            blocks = cycle(crowd(100 if victim is None else 20_000), victim)
        # Those crowds add so little work that measured speeds decide whether a block is split.
        # This batch gives one block two thirds of all the work, which is several nodes' share.
        low, high = max(blocks, key=lambda block: np.prod(block[1] - block[0]))
        pile = batch_at(random.uniform(low, high - 1, (200_000, 3)))
        blocks = cycle(pile, cluster.nodes[3], iterations=3)
        for until, batches in (20, sent[:-1]), (23, sent):
            expected = stratus.reference(model, initial, batches, until=until, periodic=periodic)
            assert_same_bits(simulation.read(until), expected)
    parts = [block for block in blocks if (block[0] < high).all() and (low < block[1]).all()]
    assert len(parts) > 1, "the crowd must make the plan split some blocks"


@pytest.mark.parametrize("specimen", ["ordered", "mixed"])
def test_a_window_of_a_forks_old_commit_equals_the_reference_without_a_replay(
    cluster, name, specimen
):
    model, shape = specimens.SPECIMENS[specimen].with_parameters(), np.array([4, 400, 410])
    model.lifetime, periodic = 2, (False, True, True)
    random = np.random.default_rng(4)
    initial = {field: random.integers(0, 9, shape) for field in model.state}

    def across_the_corner(simulation):
        place = random.normal(0, 5, (2000, 3)) % shape
        batch = dict(zip("zyx", place.clip(0, shape - [1, 0, 0]).T, strict=True))
        batch |= {"value": random.normal(0, 1, 2000), "kind": np.arange(2000)}
        return simulation.observe(batch).first_iteration, batch

    parent = cluster.simulation(name, model, initial, periodic=periodic)
    sent = [across_the_corner(parent)]
    parent.run(1)
    fork = parent.fork(f"{name}-fork")
    sent.append(across_the_corner(fork))
    fork.run(6)
    for iteration, window in (2, np.s_[:, :3, :3]), (3, np.s_[1, -2:, :2]), (4, np.s_[0, 0, -1]):
        expected = stratus.reference(model, initial, sent, until=iteration, periodic=periodic)
        for field in model.state:
            assert np.array_equal(fork.read(iteration)[field][window], expected[field][window])
        path = f"/v1/simulations/{fork.name}/iterations/{iteration}/cells?if_stored=true"
        assert Client(cluster.url, cluster.token).send("GET", path).status == 409


@pytest.mark.parametrize("rate", [1e-8, 1e-30])
def test_nodes_lose_no_source_of_a_default_sum_however_small(cluster, name, rate):
    model = stratus.Model({"q": "f8"}, {"rate": "f8"}, {"q": stratus.Sum()}, lifetime=None)

    @model.trigger
    def trigger(obs, state, emit):
        emit(int(obs.x), q=obs.rate)

    @model.aggregate
    def aggregate(cell, total):
        cell.q += total.q

    cluster.simulation(name, model, {"q": np.zeros(5000)})
    other = cluster.open(name)
    other.observe({"x": [4, 4000, 4000], "rate": [1, rate, rate]})
    assert other.run(1).q.values[[4, 4000]].tolist() == [1, 2 * rate]


@pytest.mark.parametrize("neighbours", [0, 1], ids=["fast path", "sandbox"])
def test_forks_that_share_compiled_code_keep_their_own_parameters(cluster, name, neighbours):
    model = stratus.Model({"t": "f8"}, neighbours=neighbours, parameters={"rate": 1.0})

    @model.aggregate
    def aggregate(cell, total, state):
        old = state[cell.x + cell.iteration % 2].t if neighbours else cell.t
        cell.t = old + state.parameters.rate

    parent, rates = cluster.simulation(name, model, {"t": np.zeros(500)}), [0.0, 0.5, -2.0]
    forks = [parent.fork(f"{name}-{r}", model=model.with_parameters(rate=r)) for r in rates]
    for fork, rate in zip([*forks, parent], [*rates, 1.0], strict=True):
        assert (fork.run(2).t == 2 * rate).all()


def test_a_statistic_that_overflows_fails_its_iteration_everywhere(cluster, name):
    model = stratus.Model({"t": "f8"}, statistics={"total": stratus.Sum()})

    @model.aggregate
    def aggregate(cell, total, state, emit):
        cell.t *= 10
        emit.statistics(total=cell.t)

    initial, failure = {"t": np.full(100, -1e304)}, r"iteration 3.*the statistic `total`"
    for compiled in True, False:
        with pytest.raises(stratus.ModelError, match=failure):
            stratus.reference(model, initial, until=4, compiled=compiled)
    sim = cluster.simulation(name, model, initial)
    with pytest.raises(stratus.ModelError, match=failure):
        sim.run(4)
    assert sim.read().iteration == 2
