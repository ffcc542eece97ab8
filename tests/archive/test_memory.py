"""Archiving keeps within each node's memory."""

import numpy as np

from archive.test_restore import local_cluster
from cluster.test_memory import counted, counting, peak_rss_mib, sized


def test_nodes_that_are_too_small_for_a_batch_leave_its_archiving_to_a_larger_one(folder):
    sizes_mib = [2048] * 2
    with sized(sizes_mib) as cluster:
        _, expected = counted(cluster, 5_000_000)
        sizes_mib.append(128)
        small = [cluster.add_node() for _ in range(2)]
        cluster.archive.set(folder)
        cluster.archive.wait()
        assert any("lacks the memory to archive" in node.log.read_text() for node in small)
        assert max(map(peak_rss_mib, small)) <= 128
    with local_cluster(2) as cluster:
        cluster.archive.restore(folder)
        assert np.array_equal(cluster.open("counts").run(1).t, expected)


def test_small_nodes_archive_many_large_states_at_once_within_their_memory(folder):
    with sized([128] * 3) as cluster:
        initial = {"t": np.random.default_rng(0).random((1500, 1500))}
        for number in range(6):
            cluster.simulation(f"s{number}", counting, initial, priority=number % 2)
        cluster.archive.set(folder)
        cluster.archive.wait()
        assert max(map(peak_rss_mib, cluster.nodes)) <= 128
