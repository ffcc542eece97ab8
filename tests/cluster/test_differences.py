"""A converging simulation moves and flushes far fewer bytes than its cells take."""

import time

import stratus
from stratus.synthetic import SyntheticStorm

STORM = SyntheticStorm((20, 90, 140), 10_000, seed=5)
STATE_BYTES = 20 * 90 * 140 * 16
ITERATIONS = 20


def test_running_one_iteration_at_a_time_keeps_the_history_of_the_codec(name):
    with stratus.LocalCluster(nodes=2) as cluster:
        sim = cluster.simulation(name, stratus.models.storm, STORM.initial, shape=STORM.shape)
        sim.observe(STORM.batch(0, 0))
        for until in range(1, ITERATIONS + 1):
            sim.run(until=until)
            # Nodes free memory a few milliseconds after a commit.
            time.sleep(0.1)
        flushed = sum(node["counters"]["flushed_bytes"] for node in cluster.status()["nodes"])
    assert STATE_BYTES < flushed < 2 * ITERATIONS * STATE_BYTES / 4
