"""Beside a slow run that fills the memory, another user waits longer for each request.

The slow run is allowed twice as long after each restart, or it would never commit (journal 1021).
"""

import sys
import time
import traceback

import numpy as np

import stratus

#: A turn, the 20 s that a run may overstay it, and some slack.
PATIENCE_S = 48

quick = stratus.Model({"t": "f4"}, cross_check=False)
slow = stratus.Model({"t": "f4"}, cross_check=False)


@quick.aggregate
def _(cell, total):
    cell.t += 1


@slow.aggregate
def _(cell, total):
    t = 0.3 + cell.t * 1e-3
    for _ in range(300_000):
        t = 3.9 * t * (1 - t)
    cell.t = t


def user(cluster, name):
    return stratus.connect(cluster.url, cluster.create_token(name))


def second_wait(cluster):
    """The error of Alice's second request, if it is not served in time."""
    hers = user(cluster, "alice").simulation("hers", quick, {"t": np.zeros((64, 64), "f4")})
    initial = {"t": np.zeros((100, 700, 700), "f4")}
    user(cluster, "bob").simulation("his", slow, initial, retention=0).run(1000, wait=False)
    time.sleep(3)
    hers.run(1, timeout_s=300)
    time.sleep(3)
    try:
        hers.run(2, timeout_s=PATIENCE_S)
    except stratus.UnavailableError as error:
        return str(error)
    return None


try:
    with stratus.LocalCluster(3, threads=1, memory="256MiB", disk="30GB") as cluster:
        error = second_wait(cluster)
except Exception:
    traceback.print_exc()
    sys.exit(2)
if error and "waiting for memory" in error:
    print(f"DEFECT: {error}")
    sys.exit(1)
print(error or "the second request was served in time")
sys.exit(2 if error else 0)
