"""Archiving keeps within each node's memory."""

import numpy as np

import stratus
from archive.test_restore import local_cluster
from cluster.test_memory import counted, counting, peak_rss_mib, sized, turbulent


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


def test_a_simulation_is_archived_beside_a_slow_forecast_that_fills_the_memory(folder):
    slow = stratus.Model(state={"t": "f4"}, cross_check=False)

    @slow.aggregate
    def aggregate(cell, total):
        # Only the first iteration is quick.
        for _ in range(200_000 if cell.t else 0):
            cell.t = 3.9 * cell.t * (1 - cell.t)
        cell.t = max(cell.t, 0.1)

    with sized([128] * 2) as cluster:
        cluster.archive.set(folder)
        forecast = cluster.simulation(
            "forecast", slow, {"t": 0}, shape=(3950, 3950), priority=1, retention=0
        )
        cluster.simulation("compiled", turbulent, {"t": 0}, shape=(8, 8))
        cluster.archive.wait()
        away = folder.rename(folder.with_name("away"))
        # Nearly the largest batch that these nodes accept.
        _, expected = counted(cluster, 1_000_000)
        forecast.run(2, wait=False)
        forecast.wait(1)
        cluster.simulation("ordinary", turbulent, {"t": 0}, shape=(2048, 4096))
        away.rename(folder)
        cluster.archive.wait(120)
        assert forecast.committed == 1
    with local_cluster(2) as cluster:
        cluster.archive.restore(folder, without=["forecast", "ordinary"], take_over=True)
        assert np.array_equal(cluster.open("counts").run(1).t, expected)
