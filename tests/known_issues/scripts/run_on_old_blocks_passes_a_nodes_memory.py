"""A user at her `disk_bytes` runs crowded observations, on blocks that she may not divide."""

import sys
from pathlib import Path

import stratus

sys.path.insert(0, str(Path(__file__).parents[2]))
from http_api.client import Client, arrow, table

LIMIT_MIB = 128


def peak_mib(node):
    return int(Path(f"/proc/{node.pid}/status").read_text().split("VmHWM:")[1].split()[0]) // 1024


def find(cluster):
    ada = Client(cluster.nodes[0].url, cluster.create_token("ada", "write"))
    path = ada.simulation("crowded", retention=0, shape=[600, 1000])
    for number in range(10):
        while ada.send("POST", f"{path}/batches/{number}", arrow(table(200_000))).status != 200:
            pass
    used = ada.ok("GET", "/v1/users/ada/limits")["limits"]["disk_bytes"]["used"]
    cluster.set_limits("ada", disk_bytes=used + 3000)
    ada.ok("POST", f"{path}/run", {"until": 2})
    ada.ok("GET", f"{path}/wait?until=2&timeout_s=20")
    peak = max(map(peak_mib, cluster.nodes))
    return f"a node took {peak} MiB of {LIMIT_MIB}" if peak > LIMIT_MIB else None


def main():
    with stratus.LocalCluster(5, threads=1, disk="4GB", memory=f"{LIMIT_MIB}MiB") as cluster:
        defect = find(cluster)
    print(f"DEFECT: {defect}" if defect else "The bug did not show.")
    sys.exit(1 if defect else 0)


main()
