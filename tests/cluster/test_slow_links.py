"""Links between nodes that work, but slowly."""

import os
import subprocess
import sys

import pytest

import stratus
from audit.isolation import PATH, UNSHARE
from cluster.cases import eventually
from http_api.client import Client, arrow, table

#: Only large packets between nodes are slow, so every node stays up.
QUEUES = (
    "ip link set lo up mtu 1500 gso_max_segs 1 && tc qdisc add dev lo root handle 1: htb && "
    "tc class add dev lo parent 1: classid 1:1 htb rate 100kbit quantum 1500"
)
FILTER = (
    "tc filter add dev lo parent 1: protocol ip u32 match ip {} {} 0xffff "
    "match u16 0x0400 0xfc00 at 2 flowid 1:1"
)


def send_over_slow_links() -> None:
    """Prints the answer to a batch whose copy needs over half a minute."""
    with stratus.LocalCluster(2, threads=1) as cluster:
        eventually(lambda: sum(node["voter"] for node in cluster.status()["nodes"]) == 2)
        client = Client(cluster.nodes[0].url, cluster.token)
        path = client.simulation("forecast")
        for node in cluster.nodes:
            for end in "sport", "dport":
                port = node.address.rpartition(":")[2]
                subprocess.run(FILTER.format(end, port).split(), check=True)
        print(client.send("POST", f"{path}/batches/scan", arrow(table(40_000))).status)


def test_a_batch_is_acknowledged_however_slowly_its_copies_move():
    environment = os.environ | {"PATH": PATH, "PYTHONPATH": os.pathsep.join(sys.path)}
    setup = f"{QUEUES} && {FILTER.format('dport', 1)}"
    slowed = ["env", *UNSHARE, "sh", "-c", f'{setup} && exec "$@"', "-"]
    if subprocess.run([*slowed, "true"], env=environment).returncode:
        pytest.skip("needs unshare, ip and tc")
    command = [*slowed, sys.executable, __file__]
    assert int(subprocess.check_output(command, env=environment, timeout=300)) == 200


if __name__ == "__main__":
    send_over_slow_links()
