"""Several users' answers together outgrow the headroom of a small node (journal 1261)."""

import threading
from concurrent.futures import ThreadPoolExecutor

from _memory import noise, peak_mib, report, send, turbulent

MEMORY_MIB, ITERATIONS = 128, 150


def find(cluster):
    cluster.simulation("idle", turbulent, noise(1880, 4400), readers=["*"])
    tokens = [cluster.token, *(cluster.create_token(name, "read") for name in ("ada", "grace"))]
    sim = cluster.simulation("large", turbulent, noise(3200, 3200), retention=0)
    sim.run(10**6, wait=False)
    sim.wait(2)
    done = threading.Event()

    def read(reader):
        low = 80 * reader
        path = f"idle/iterations/0/cells?low={low},0&high={low + 470},4400"
        while not done.is_set():
            assert send(cluster.nodes[reader % 2], tokens[reader % 3], "GET", path) == 200

    with ThreadPoolExecutor(18) as threads:
        reads = threads.map(read, range(18))
        try:
            while sim.committed < ITERATIONS and peak_mib(cluster) <= MEMORY_MIB:
                sim.wait(sim.committed + 1)
        finally:
            done.set()
        list(reads)
    peak = peak_mib(cluster)
    return f"a node took {peak:.1f} of {MEMORY_MIB} MiB" if peak > MEMORY_MIB else None


report(find, nodes=2, memory_mib=MEMORY_MIB)
