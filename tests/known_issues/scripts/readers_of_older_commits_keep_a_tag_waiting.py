"""A tag of a commit that is not on disk waits while anybody waits to read an older one.

A simulation has one replay at a time, and the oldest wanted commit goes first (journal 1266).
"""

import sys
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import stratus

NEWEST, TAGGED, READERS = 200, 195, 4
#: In the order of arrival, at most one read of each reader would go before the tag.
MOST_READS = 5 * READERS

model = stratus.Model({"t": "f4"}, cross_check=False)


@model.aggregate
def _(cell, total):
    cell.t += 1


def read(sim, iterations, served, stop):
    for iteration in iterations:
        if stop.is_set():
            return
        assert (sim.read(iteration).t.to_numpy() == iteration).all()
        served.append(iteration)


def reads_before_the_tag(cluster):
    """How many reads are served between the logging of the tag and its answer."""
    sim = cluster.simulation("forecast", model, {"t": np.zeros((400, 400), "f4")}, retention=1000)
    sim.run(NEWEST)
    older = iter([k for k in range(149, 0, -1) if k % 50 > 20])
    served, stop = [], threading.Event()
    with ThreadPoolExecutor(READERS + 1) as threads:
        readers = [threads.submit(read, sim, older, served, stop) for _ in range(READERS)]

        def wait_until(condition):
            while not condition() and not any(reader.done() for reader in readers):
                time.sleep(0.02)

        wait_until(lambda: served)
        tag = threads.submit(sim.tag, "keep", TAGGED)
        wait_until(lambda: "keep" in sim.status()["tags"])
        before = len(served)
        wait_until(lambda: tag.done() or len(served) > before + MOST_READS)
        count = len(served) - before
        stop.set()
        for task in [*readers, tag]:
            task.result()
    return count


try:
    with stratus.LocalCluster(3, threads=1) as cluster:
        count = reads_before_the_tag(cluster)
except Exception:
    traceback.print_exc()
    sys.exit(2)
if count > MOST_READS:
    print(f"DEFECT: {count} reads of {READERS} readers were served while the tag waited")
    sys.exit(1)
print(f"the tag was answered after {count} reads")
