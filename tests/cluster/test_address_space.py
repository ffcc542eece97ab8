"""Nodes under `ulimit -v`, which batch systems set."""

import numpy as np

import stratus
from cluster.cases import assert_same_bits


def test_a_sandboxed_model_runs_in_less_address_space_than_one_unchecked_sandbox_takes():
    model = stratus.Model({"t": "f8"})

    @model.aggregate
    def aggregate(cell, total):
        t = cell.t
        while t > 0.5:
            t *= 0.9
        cell.t = 1 + t

    def limit(node):
        node.wrapper = ["prlimit", f"--as={4 << 30}"]

    initial = {"t": np.random.default_rng(0).uniform(0, 9, (900, 900))}
    with stratus.LocalCluster(nodes=2, threads=4, memory="1GiB", configure=limit) as cluster:
        state = cluster.simulation("limited", model, initial).run(3)
        assert_same_bits(state, stratus.reference(model, initial, until=3))
