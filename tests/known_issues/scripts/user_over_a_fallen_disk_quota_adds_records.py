"""A user's `disk_bytes` fall below what she holds, and she then runs a simulation."""

import contextlib

import numpy as np
from _client import adding, main

import stratus

DETERMINISTIC = True


def find(cluster, _):
    ada = stratus.connect(cluster.url, cluster.create_token("ada", "write"))
    sim = ada.simulation("large", adding(), {"t": np.zeros(100_000, "f4")}, retention=0)
    before = ada.limits()["disk_bytes"]["used"]
    cluster.set_limits("ada", disk_bytes=before - 1)
    with contextlib.suppress(stratus.CapacityError):
        sim.run(20)
    added = ada.limits()["disk_bytes"]["used"] - before
    return f"she was over her limit, and added {added} bytes" if added > 0 else None


main(find)
