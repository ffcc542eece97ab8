"""Stencils and ordered folds keep their bits on real nodes, across blocks and through kills."""

import numpy as np
import pytest

import stratus
from cluster.cases import assert_same_bits, eventually
from http_api.client import Client
from model import specimens
from model import test_small_sums as small_sums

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


<<<<<<< HEAD
def test_a_source_that_the_default_quantum_would_lose_is_refused_before_it_starts(cluster, name):
    model = small_sums.model_of(small_sums.scaled_by_the_state)
    simulation = cluster.simulation(name, model, small_sums.INITIAL)
    simulation.observe({"x": [4.0], "rate": [1e-8]})
    simulation.run(5)
    with pytest.raises(stratus.ModelError, match=r"too small.*Sum\(quantum=2\*\*-51\)"):
        simulation.run(6)
    assert simulation.status()["committed"] == 5
    accepting = small_sums.model_of(small_sums.scaled_by_the_state, stratus.Sum(2**-24))
    simulation.fork(f"{name}-accepting", model=accepting).run(6)
    with pytest.raises(stratus.ModelError, match=r"(?s)in iteration 6, .*too small.*needs a fork"):
        cluster.open(name).run(6)


@pytest.mark.parametrize("trigger", [small_sums.late, small_sums.late_and_weighted])
def test_a_lost_source_from_another_handle_stops_a_cluster_as_it_does_the_reference(
    cluster, name, trigger
):
    model, initial = small_sums.model_of(trigger, reach=2), {"q": np.zeros(5000), "density": 1}
    batch = {"x": np.linspace(0, 4999, 300), "rate": np.linspace(1e-9, 4e-8, 300)}
    with pytest.raises(stratus.ModelError, match=r"in iteration (6|91), .*too small") as wanted:
        stratus.reference(model, initial, [(1, batch)], 100)
    cluster.simulation(name, model, initial)
    other = cluster.open(name)
    other.observe(batch)
    with pytest.raises(stratus.ModelError) as found:
        other.run(100)
    assert str(wanted.value).removeprefix("The model failed ") in str(found.value)
    assert other.status()["committed"] in (5, 90)
    assert not other.statistics()
    assert not any(":" in column for column in other.history().to_pandas())

    finer = small_sums.model_of(trigger, stratus.Sum(2**-60), reach=2)
    state = other.fork(f"{name}-finer", model=finer).run(100)
    assert np.array_equal(state["q"], stratus.reference(finer, initial, [(1, batch)], 100)["q"])


def _scattered(rate):
    return {"x": np.linspace(0, 4999, 300), "rate": np.linspace(rate / 10, rate, 300)}


@pytest.mark.filterwarnings("ignore::stratus.RoundingWarning")
@pytest.mark.parametrize(
    ("trigger", "rate"),
    [*((it, 1e-8) for it in small_sums.LOST), (small_sums.washout, 0.1)],
)
def test_nodes_stop_a_lost_source_that_reads_the_state_or_the_iteration(
    cluster, name, monkeypatch, trigger, rate
):
    model, batch = small_sums.model_of(trigger, reach=2), _scattered(rate)
    initial = {"q": np.full(5000, 1e-8), "density": 1.2}
    cluster.simulation(name, model, initial)
    other = cluster.open(name)
    other.observe(batch)
    with pytest.raises(stratus.ModelError, match="too small") as found:
        other.run(10)
    monkeypatch.setattr(small_sums.SmallSums, "run", lambda *_: None)
    with pytest.raises(stratus.ModelError) as wanted:
        stratus.reference(model, initial, [(1, batch)], 10)
    assert str(wanted.value).removeprefix("The model failed ") in str(found.value)


@pytest.mark.filterwarnings("ignore::stratus.RoundingWarning")
@pytest.mark.parametrize(
    ("trigger", "q", "rates"),
    [
        (small_sums.pulse, 0, 1.0),
        (small_sums.washout, 1e-12, 0.1),
        (small_sums.nudging_unless_far, 290 + 1e-8, 290.0),
        (small_sums.along_a_beam, 0, 3.0),
    ],
)
def test_nodes_take_values_that_are_small_only_for_now(cluster, name, trigger, q, rates):
    model = small_sums.model_of(trigger, reach=1)
    initial = {"q": np.full(5000, float(q)), "density": 1.2}
    batch = _scattered(1) | {"rate": np.full(300, rates)}
    cluster.simulation(name, model, initial)
    other = cluster.open(name)
    other.observe(batch)
    wanted = stratus.reference(model, initial, [(1, batch)], 20)
    assert np.array_equal(other.run(20)["q"], wanted["q"])


@pytest.mark.filterwarnings("ignore::stratus.RoundingWarning")
@pytest.mark.parametrize("case", small_sums.SOUND)
def test_nodes_take_a_sound_model_that_is_hard_to_probe(cluster, name, case):
    trigger, q, batch = small_sums.SOUND[case]
    model, initial = small_sums.model_of(trigger), small_sums.INITIAL | {"q": np.zeros(9) + q}
    simulation = cluster.simulation(name, model, initial)
    simulation.observe(batch)
    wanted = stratus.reference(model, initial, [(1, batch)], 5)
    assert np.array_equal(simulation.run(5)["q"], wanted["q"])


def _in_many_blocks(cluster, name, source, q, batch):
    """Spreads a case's three cells over a long grid. Another handle sends the batch."""
    model, initial = small_sums.stations(source), {"q": np.repeat(q, 2000) * 1.0, "density": 0.9}
    batch = batch | {"x": 2000 * batch["x"] + np.arange(3000) % 2000}
    cluster.simulation(name, model, initial)
    other = cluster.open(name)
    other.observe(batch)
    return other, model, initial, batch


@pytest.mark.parametrize("case", small_sums.LOST_IN_FEW_ROWS)
def test_nodes_find_a_small_source_in_whichever_block_has_it(cluster, name, case):
    simulation, *_ = _in_many_blocks(cluster, name, *small_sums.LOST_IN_FEW_ROWS[case])
    with pytest.raises(stratus.ModelError, match=r"in iteration 1, .*too small"):
        simulation.run(3)


@pytest.mark.parametrize("case", small_sums.SOUND_IN_FEW_ROWS)
def test_nodes_take_sound_values_in_whichever_block_has_them(cluster, name, case):
    simulation, model, initial, batch = _in_many_blocks(
        cluster, name, *small_sums.SOUND_IN_FEW_ROWS[case]
    )
    states = [stratus.reference(model, initial, [(1, batch)], it) for it in (5, 30)]
    assert_same_bits(simulation.run(30), states[1])
    assert len(simulation.blocks()) > 1
    assert_same_bits(simulation.read(5), states[0])


def test_blocks_that_had_findings_are_rebuilt_without_them():
    floor = small_sums.SOUND_IN_FEW_ROWS["dry air in a plume"]
    with stratus.LocalCluster(nodes=6) as cluster:
        simulation, model, initial, batch = _in_many_blocks(cluster, "floor", *floor)
        simulation.run(3)
        voters = {node["id"] for node in cluster.status()["nodes"] if node["voter"]}
        pairs = [{it["node"], it["replica"]} for it in simulation.blocks() if it["low"][0] < 2000]
        holders = min(pairs, key=lambda pair: len(pair & voters))
        victims = [node for node in cluster.nodes if node.id in holders]
        for node in victims:
            node.kill()
        if 2 * len(holders & voters) > len(voters):
            victims[0].start()
        assert_same_bits(simulation.run(5), stratus.reference(model, initial, [(1, batch)], 5))
        assert not any("do not match the commit" in node.log.read_text() for node in cluster.nodes)


def test_small_values_stay_legal_after_large_ones_and_in_a_fork(cluster, name):
    model = small_sums.model_of(small_sums.steady, lifetime=1)
    simulation = cluster.simulation(name, model, small_sums.INITIAL)
    for iteration, rate in (1, 1.0), (2, 1e-8):
        simulation.observe({"x": [4.0], "rate": [rate]})
        simulation.run(iteration)
    fork = simulation.fork(f"{name}-fork")
    fork.observe({"x": [4.0], "rate": [2e-8]})
    assert fork.run(3)["q"].values[4] == 1


def test_a_fork_is_not_excused_by_large_values_that_it_never_had(cluster, name):
    def in_other_units(obs, state, emit):
        emit(int(obs.x), q=obs.rate * 1e-8)

    parent = cluster.simulation(name, small_sums.model_of(small_sums.steady), small_sums.INITIAL)
    parent.observe({"x": [4.0], "rate": [1.0]})
    parent.run(2)
    earlier = parent.fork(f"{name}-earlier", 0)
    earlier.observe({"x": [4.0], "rate": [1e-8]})
    other = parent.fork(f"{name}-other", model=small_sums.model_of(in_other_units))
    for fork in earlier, other:
        with pytest.raises(stratus.ModelError, match=r"too small.*needs a fork"):
            fork.run(3)


@pytest.mark.parametrize("number", [float, np.float32])
def test_a_script_resumes_what_it_began_under_the_compiler_of_0_2(cluster, name, number):
    def decaying(days):
        model, days = stratus.Model({"t": "f8"}), number(days)
        model.aggregate(lambda cell, total: setattr(cell, "t", cell.t / float(np.log(days))))
        return model

    model, older = decaying(3), decaying(3)
    older.compile, older.cross_check = older._compile_as_in_0_2, False
    if number is float:
        assert older.compile(1).module != model.compile(1).module
    else:
        with pytest.raises(stratus.ModelError, match="float32"):
            cluster.simulation(name, model, {"t": np.ones(4)})
    begun = cluster.simulation(name, older, {"t": np.ones(4)})
    begun.fork(f"{name}-fork", 0, model=older)

    with pytest.warns(stratus.CrossCheckWarning, match="release 0.2"):
        resumed = cluster.simulation(name, model, {"t": np.ones(4)})
    with pytest.warns(stratus.CrossCheckWarning, match="release 0.2"):
        resumed.fork(f"{name}-fork", 0, model=model).delete()
    assert_same_bits(resumed.run(2), stratus.reference(older, {"t": np.ones(4)}, until=2))
    with pytest.raises(stratus.ConflictError, match="another model"):
        cluster.simulation(name, decaying(4))
||||||| 0d9da8ff (all: put the tree back to 9c3e70b)
=======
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
>>>>>>> parent of 0d9da8ff (all: put the tree back to 9c3e70b)
