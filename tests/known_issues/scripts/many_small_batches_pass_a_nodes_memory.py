"""Each live batch takes memory on the leader and its holders, with no bound (journal 1263).

The nodes have half of the least memory that is advised, so that a third of the batches are enough.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from _memory import counting, ones, peak_mib, report, send

MEMORY_MIB = 128 if "--full-size" in sys.argv else 64
SENDERS, ROUND, MOST_ROUNDS = 12, 100, 2 * MEMORY_MIB


def find(cluster):
    body = ones(1)
    for sender in range(SENDERS):
        cluster.simulation(f"station-{sender}", counting, {"t": np.zeros((4, 4))})
    assert peak_mib(cluster) < MEMORY_MIB - 16

    def send_round(sender, first):
        paths = (f"station-{sender}/batches/{first + number}" for number in range(ROUND))
        node = cluster.nodes[sender % 3]
        return sum(send(node, cluster.token, "POST", path, body) == 200 for path in paths)

    taken = 0
    with ThreadPoolExecutor(SENDERS) as threads:
        for first in range(0, MOST_ROUNDS * ROUND, ROUND):
            taken += sum(threads.map(send_round, range(SENDERS), [first] * SENDERS))
            if (peak := peak_mib(cluster)) > MEMORY_MIB:
                return f"with {taken} batches, a node took {peak:.1f} of {MEMORY_MIB} MiB"
    return None


report(find, nodes=3, memory_mib=MEMORY_MIB)
