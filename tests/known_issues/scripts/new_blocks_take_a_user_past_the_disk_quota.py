"""A user is just within `disk_bytes`. Nodes join, and her next run has more blocks."""

import contextlib

import numpy as np
from _client import adding, main

import stratus


def find(cluster, _):
    ada = stratus.connect(cluster.url, cluster.create_token("ada", "write"))
    sim = ada.simulation("divided", adding(), {"t": np.zeros(2_000_000, "f4")}, retention=0)
    limit = ada.limits()["disk_bytes"]["used"] + 30_000
    cluster.set_limits("ada", disk_bytes=limit)
    for _ in range(3):
        cluster.add_node()
    cluster.wait()
    with contextlib.suppress(stratus.CapacityError, stratus.CancelledError):
        sim.run(60)
    used = ada.limits()["disk_bytes"]["used"]
    return f"she holds {used} bytes, with a limit of {limit}" if used > limit else None


main(find)
