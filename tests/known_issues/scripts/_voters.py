"""What the scripts about voters share."""

import contextlib
import sys
import time
import traceback

import numpy as np
from _client import adding

import stratus

#: How long a cluster is given to do what it should. It needs about two seconds.
PATIENCE_S = 20


def eventually(condition, seconds=PATIENCE_S):
    """The first true result of `condition`, or `None` after `seconds`."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(stratus.Error):
            if result := condition():
                return result
        time.sleep(0.2)
    return None


def voters(cluster, count):
    """The nodes that vote, once there are `count`."""

    def ready():
        addresses = {node["address"] for node in cluster.status()["nodes"] if node["voter"]}
        return len(addresses) == count and [n for n in cluster.nodes if n.address in addresses]

    found = eventually(ready, 120)
    assert found, f"there are not {count} voters"
    return found


def simulation(cluster):
    return cluster.simulation("forecast", adding(), {"t": np.zeros(8, "f4")})


def main(nodes, find, **options):
    """Runs `find(cluster)`, which returns a description of the defect or a false value."""
    try:
        with stratus.LocalCluster(nodes, threads=1, **options) as cluster:
            defect = find(cluster)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"DEFECT: {defect}" if defect else "The bug did not show.")
    sys.exit(1 if defect else 0)
