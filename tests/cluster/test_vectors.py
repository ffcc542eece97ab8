"""A cluster gives the digests of an independent implementation of the storm model."""

import hashlib
import json
from pathlib import Path

import pytest

import stratus

VECTORS = Path(__file__).parents[1] / "vectors"


@pytest.mark.parametrize("nodes", [2, 9])
def test_a_cluster_gives_every_digest(nodes):
    expected = json.loads((VECTORS / "expected.json").read_text())
    with stratus.LocalCluster(nodes) as cluster:
        simulation = cluster.simulation("vectors", stratus.models.storm, VECTORS / "initial.npz")
        for file, first_iteration in expected["first_iteration"].items():
            simulation.run(until=first_iteration - 1)
            assert simulation.observe(VECTORS / file, id=file).first_iteration == first_iteration
        simulation.run(until=max(map(int, expected["sha256"])))
        for iteration, digests in expected["sha256"].items():
            state = simulation.read(int(iteration))
            found = {n: hashlib.sha256(state[n].to_numpy().tobytes()).hexdigest() for n in digests}
            assert found == digests, iteration
