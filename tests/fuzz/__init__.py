"""`make fuzz`. Each test runs for $STRATUS_FUZZ_S seconds."""

import contextlib
import os
import random

import stratus

SECONDS = int(os.environ.get("STRATUS_FUZZ_S", "30"))


@contextlib.contextmanager
def live_cluster():
    """A seed, and a cluster of three nodes, none of which may crash."""
    seed = int(os.environ.get("STRATUS_FUZZ_SEED", random.randrange(1 << 32)))
    print(f"STRATUS_FUZZ_SEED={seed}")
    with stratus.LocalCluster(nodes=3, threads=1, memory="2GiB", disk="2GiB") as cluster:
        try:
            yield cluster, seed
        finally:
            logs = [node.log.read_text() for node in cluster.nodes]
            panics = [log[log.index("panicked") :] for log in logs if "panicked" in log]
            assert not panics, panics[0][:2000]
            dead = [log for log, node in zip(logs, cluster.nodes, strict=True) if not node.running]
            assert not dead, dead[0][-2000:]
