"""The leases in a folder of format 10 hold after an upgrade, until other work needs their room."""

import json
import tarfile

import numpy as np

from formats import contents, live_leases
from http_api.client import Client


def test_the_leases_of_format_10_hold_and_then_give_way(tmp_path):
    with tarfile.open(live_leases.PACKED) as file:
        file.extractall(tmp_path, filter="tar")
    leased = json.loads((tmp_path / "leased.json").read_text())
    with contents.local_cluster(tmp_path / "cluster", disk=live_leases.DISK) as cluster:
        sim = cluster.open("forecast")
        assert sim.status()["oldest"] > max(leased)
        for k in leased:
            cells = sim.read(k)["t"].to_numpy()
            assert cells[0] == k + 10_000 * (k // 50 + 1)
            assert np.all(cells[1:] == k)
        live_leases.cycle(sim, 8, rows=50_000)
        assert sim.read()["t"][0] == 449 + 8 * 10_000 + 50_000
        client = Client(cluster.nodes[0].url, cluster.token)
        pins = [client.send("POST", f"{live_leases.PATH}/iterations/{k}/pin") for k in leased]
        assert 410 in {pin.status for pin in pins} <= {200, 410}
        # The release logged checksums of its ledger, which the replay of its log must match.
        assert not any("ledger differs" in node.log.read_text() for node in cluster.nodes)
