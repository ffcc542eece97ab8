"""A user whose `disk_bytes` are all taken starts a run, and its expired commits come on top."""

import contextlib
import time

import numpy as np
from _client import adding, main

import stratus


def find(cluster, _):
    def used():
        return cluster.limits("ada")["disk_bytes"]["used"]

    ada = stratus.connect(cluster.url, cluster.create_token("ada"))
    simulation = ada.simulation("full", adding(), {"t": np.zeros(4, "f4")}, retention=0)
    cluster.set_limits("ada", disk_bytes=(limit := used()))
    with contextlib.suppress(stratus.CapacityError, stratus.CancelledError):
        simulation.run(150, progress=False)
    # The records are sealed in the background.
    deadline = time.monotonic() + 60
    while used() <= limit and time.monotonic() < deadline:
        time.sleep(0.1)
    return f"Ada holds {used()} bytes, and her limit is {limit}" if used() > limit else None


main(find)
