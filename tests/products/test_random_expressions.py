"""Random products equal NumPy, and have the same bits on any cluster."""

import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import stratus
from products.pairs import STATE, Generator, assert_equal, keeping, random_state
from stratus import products

#: `make soak` draws more, with `STRATUS_SEEDS`.
SEEDS = range(int(os.environ.get("STRATUS_SEEDS", 12)))
#: Sixteen nodes divide this grid along all three axes.
SHAPE = (41, 46, 58)


def drawn(seed, shape, periodic, count):
    rng = np.random.default_rng(seed)
    state = random_state(rng, shape)
    generator = Generator(
        rng, state, [axis for axis, it in zip("zyx", periodic, strict=True) if it]
    )
    return state, [generator.pair(steps=1 + number % 4) for number in range(count)]


@pytest.mark.parametrize("seed", SEEDS)
def test_random_products_equal_numpy(seed):
    periodic = [seed % 3 == 1, seed % 2 == 1, seed % 4 > 1]
    state, pairs = drawn(seed, (6, 11, 14), periodic, count=4)
    dataset = stratus.reference(keeping(STATE), state, periodic=periodic)
    for pair in pairs:
        assert_equal(products.derive(dataset, p=pair.product).p, pair)


@pytest.mark.parametrize(("nodes", "periodic"), [(3, [False] * 3), (16, [False, True, True])])
def test_a_cluster_gives_the_bits_of_the_reference_even_if_a_node_is_killed(nodes, periodic):
    state, pairs = drawn(nodes, SHAPE, periodic, count=8)
    expected = stratus.reference(keeping(STATE), state, periodic=periodic)
    with stratus.LocalCluster(nodes=nodes) as cluster, ThreadPoolExecutor(2) as pool:
        sim = cluster.simulation("random", keeping(STATE), state, periodic=periodic)
        sim.run(until=1)
        sim.tag("kept", 1)
        calls = [pool.submit(sim.derive, 1, p=pair.product) for pair in pairs]
        calls[len(calls) // 3].result()
        cluster.nodes[1].kill()
        for pair, call in zip(pairs, calls, strict=True):
            assert_equal(found := call.result().p, pair)
            local = products.derive(expected, p=pair.product).p
            assert (found.dtype, found.values.tobytes()) == (local.dtype, local.values.tobytes())
