"""A simulation keeps at most 512 leases, and the one that was used longest ago makes way.

Journal 863 says why the limit stays.
"""

import time

import numpy as np
from _client import adding
from _leases import ask, pin
from _voters import main

LEASE_S = 60


def find(cluster):
    sim = cluster.simulation("forecast", adding(), {"t": np.zeros(8, "f4")}, retention=0)
    sim.run(until=1)
    began, cells = time.monotonic(), pin(cluster, 1)
    for iteration in range(2, 600):
        sim.run(until=iteration)
        pin(cluster, iteration)
    status, _ = ask(cluster, "GET", cells)
    assert time.monotonic() < began + LEASE_S, "the lease has lapsed"
    return status == 410 and "the commit answers 410 within its lease, on disks that are empty"


main(2, find)
