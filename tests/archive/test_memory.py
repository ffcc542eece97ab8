"""Archiving keeps within each node's memory."""

import numpy as np

from archive.test_restore import local_cluster
from cluster.test_memory import counted, counting, peak_rss_mib, sized


def test_nodes_that_are_too_small_for_a_batch_leave_its_archiving_to_a_larger_one(folder):
    with sized([2048] * 2) as cluster:
        _, expected = counted(cluster, 5_000_000)
        for node in (small := list(cluster.nodes)):
            node.kill()
            node.arguments[-1] = "128MiB"
            node.start()
        cluster.add_node()
        cluster.archive.set(folder)
        cluster.archive.wait()
        assert max(map(peak_rss_mib, small)) <= 128
    with local_cluster(2) as cluster:
        cluster.archive.restore(folder, take_over=True)
        assert np.array_equal(cluster.open("counts").run(1).t, expected)


def test_small_nodes_archive_many_large_states_at_once_within_their_memory(folder):
    with sized([128] * 3) as cluster:
        initial = {"t": np.random.default_rng(0).random((1500, 1500))}
        for number in range(6):
            cluster.simulation(f"s{number}", counting, initial, priority=number % 2)
        cluster.archive.set(folder)
        cluster.archive.wait()
        assert max(map(peak_rss_mib, cluster.nodes)) <= 128


def test_small_nodes_verify_any_simulation_while_a_forecast_runs(folder):
    values = np.zeros((1550, 1550))
    with sized([128] * 3) as cluster:
        cluster.archive.set(folder)
        counted(cluster, 1_000_000)
        forecast = cluster.simulation("forecast", counting, {"t": values}, priority=1, retention=0)
        cluster.archive.wait()
        forecast.run(10**6, wait=False)
        forecast.wait(50)
        assert not cluster.archive.verify().problems
