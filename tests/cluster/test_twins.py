"""Twins on real nodes, whose loopback device is capped in a network namespace of their own."""

import os
import subprocess
import sys

import numpy as np
import pytest

import stratus
from audit.isolation import PATH, UNSHARE

CAP = "ip link set lo up && tc qdisc add dev lo root tbf rate 60mbps burst 256kb latency 50ms"
SHAPE = (16, 512, 256)


def run_through_a_lost_node() -> None:
    random = np.random.default_rng(0)
    model = stratus.models.storm
    initial = {name: random.normal(size=SHAPE).astype("f4") for name in ("u", "v", "w", "dbz")}
    rows = {axis: random.uniform(0, n - 1, 5000) for axis, n in zip("zyx", SHAPE, strict=True)}
    rows |= {name: random.normal(size=5000) for name in ("ez", "ey", "ex", "vr", "dbz")}
    rows = {name: column.astype("f4") for name, column in rows.items()}
    with stratus.LocalCluster(nodes=4, memory="1G") as cluster:
        sim = cluster.simulation("twins", model, initial=initial)
        ack = sim.observe(rows, id="rows")
        sim.run(until=10)
        assert any(block["twin"] for block in sim.blocks())
        sim.run(until=50, wait=False)
        cluster.nodes[-1].kill()
        sim.run(until=50)
        status = cluster.status()
        assert sum(node["counters"].get("twin_steps", 0) for node in status["nodes"]) > 0
        assert all((node.get("link_bytes_per_s") or 0) < 60e6 for node in status["nodes"])
        assert status["declared_faulty"] == 0
        # Twins commit a last anchor as a difference. The next steps and the restarts need it whole.
        sim.run(until=52)
        for node in cluster.nodes[:-1]:
            node.kill()
        for node in cluster.nodes:
            node.start()
        for until in (50, 52):
            batches, state = [(ack.first_iteration, rows)], sim.read(until)
            expected = stratus.reference(model, initial, batches, until=until)
            for name in initial:
                assert state[name].values.tobytes() == np.asarray(expected[name]).tobytes()


def test_slow_links_get_twins_which_give_the_same_bits_through_a_lost_node():
    environment = os.environ | {"PATH": PATH, "PYTHONPATH": os.pathsep.join(sys.path)}
    capped = ["env", *UNSHARE, "sh", "-c", f'{CAP} && exec "$@"', "-"]
    if subprocess.run([*capped, "true"], env=environment).returncode:
        pytest.skip("needs unshare, ip and tc")
    subprocess.run([*capped, sys.executable, __file__], env=environment, check=True, timeout=300)


if __name__ == "__main__":
    run_through_a_lost_node()
