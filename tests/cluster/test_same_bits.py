"""Any grid, reach, cluster and order of arrival gives the reference's bits."""

import copy
import itertools
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from hypothesis import HealthCheck, example, given, settings
from hypothesis import strategies as st

import stratus
from cluster.cases import Case, assert_same_bits, counting, nudging, observe

_numbers = itertools.count()

# Compiling takes seconds, so reaches come from a short list and everything else is free.
reaches = st.sampled_from([1, 2, (1, 4, 2)])
thin, long = st.integers(2, 5), st.integers(6, 150)
shapes = st.tuples(thin | st.integers(6, 24), thin | long, thin | long)
periodic = st.just((False,) * 3) | st.tuples(*[st.booleans()] * 3)
#: Each arrival: a batch's rows, how many more iterations to ask for, and whether to wait for them.
arrivals = st.lists(
    st.tuples(st.integers(1, 3000), st.integers(0, 4), st.booleans()), min_size=1, max_size=5
)
examples = settings(
    max_examples=20, deadline=None, suppress_health_check=list(HealthCheck), print_blob=True
)


@pytest.fixture(scope="module", params=[(2, 2), (3, 3), (7, 3), (12, 12)], ids=str)
def any_cluster(request):
    nodes, machines = request.param
    with stratus.LocalCluster(nodes, machines=machines) as cluster:
        yield cluster


def play(simulation, case, arrivals):
    """Sends batches during a run. Each batch joins whichever iteration starts next."""
    sent, until = [], 0
    for number, (rows, more, wait) in enumerate(arrivals):
        sent.append(observe(simulation, case.batch(number, rows), f"batch-{number}"))
        assert sent[-1][0].first_iteration <= until + 1
        until += more
        simulation.run(until, wait=wait)
    simulation.run(until + 2)
    return sent, until + 2


@examples
@given(shape=shapes, periodic=periodic, reach=reaches, arrivals=arrivals, seed=st.integers(0, 999))
@example(shape=(2, 2, 2), periodic=(True,) * 3, reach=2, arrivals=[(9, 3, True)], seed=0)
@example(shape=(23, 3, 149), periodic=(False,) * 3, reach=2, arrivals=[(3000, 4, False)], seed=0)
def test_a_cluster_gives_the_bits_of_the_reference(
    any_cluster, shape, periodic, reach, arrivals, seed
):
    case, model = Case(shape, seed), nudging(reach)
    name = f"random-{next(_numbers)}"
    simulation = any_cluster.simulation(name, model, case.initial, periodic=periodic)
    sent, until = play(simulation, case, arrivals)
    assert_same_bits(simulation.read(until), case.expected(model, sent, until, periodic=periodic))
    simulation.delete()


def count_by_hand(shape, sent, until, reach=1, lifetime=4):
    """What the counting model must reach, worked out with no Stratus code."""
    counts = np.zeros(shape)
    for ack, batch in sent:
        times = np.clip(until - ack.first_iteration + 1, 0, lifetime)
        nearest = np.floor(np.stack([batch[axis] for axis in "zyx"], 1).astype("f8") + 0.5)
        for offset in itertools.product(range(-reach, reach + 1), repeat=3):
            cells = nearest.astype(int) + offset
            inside = ((cells >= 0) & (cells < shape)).all(axis=1)
            np.add.at(counts, tuple(cells[inside].T), times)
    return counts


@examples
@given(shape=shapes, arrivals=arrivals, seed=st.integers(0, 999))
def test_each_transition_is_applied_exactly_once(any_cluster, shape, arrivals, seed):
    name = f"counting-{next(_numbers)}"
    simulation = any_cluster.simulation(name, counting(), {"count": 0}, shape=shape)
    sent, until = play(simulation, Case(shape, seed), arrivals)
    counts = simulation.read(until)["count"]
    np.testing.assert_array_equal(counts, count_by_hand(shape, sent, until))
    simulation.delete()


def test_a_batch_sent_by_many_threads_at_once_counts_once(cluster, name):
    case = Case()
    simulation = cluster.simulation(name, counting(), {"count": 0}, shape=case.shape)
    simulation.run(6, wait=False)

    def send(attempt):
        return observe(simulation, case.batch(attempt % 5), f"batch-{attempt % 5}")

    with ThreadPoolExecutor(10) as pool:
        sent = dict(pool.map(send, range(40)))
    assert sorted(ack.sequence for ack in sent) == list(range(5))
    simulation.run(12)
    counts = simulation.read(12)["count"]
    np.testing.assert_array_equal(counts, count_by_hand(case.shape, sent.items(), 12))


def falling(distance):
    return 1 / (1 + distance)


@pytest.mark.parametrize("shape", [(301,), (37, 53)])
def test_grids_of_fewer_dimensions_give_the_bits_of_the_reference(cluster, name, shape):
    case, model = Case(shape), copy.copy(nudging())

    @model.trigger
    def trigger(obs, state, emit):
        emit.spread(obs, falling, pull=obs.t - state.interpolate(obs).t, weight=1)

    simulation = cluster.simulation(name, model, case.initial)
    sent, until = play(simulation, case, [(500, 2, True), (50, 4, False)])
    assert_same_bits(simulation.read(until), case.expected(model, sent, until))


def test_the_digest_does_not_depend_on_the_cluster(cluster, any_cluster, name):
    case, digests = Case((9, 120, 131)), []
    for each in cluster, any_cluster:
        simulation = each.simulation(name, nudging(), case.initial)
        play(simulation, case, [(5000, 3, True), (100, 1, True)])
        digests.append([commit.digest for commit in simulation.history().commits])
    assert digests[0] == digests[1]
    assert len(set(digests[0])) == 7


def test_the_reference_has_the_coordinates_that_a_commit_has(cluster, name):
    case = Case()
    grid = stratus.Grid.around(35.3, -97.3, shape=case.shape, spacing=500)
    simulation = cluster.simulation(name, nudging(), case.initial, grid=grid)
    sent = [observe(simulation, case.batch(0), "radar")]
    simulation.run(2)
    assert simulation.read().equals(case.expected(nudging(), sent, 2, grid=grid))
