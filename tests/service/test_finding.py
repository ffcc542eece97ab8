"""The service and a cluster folder find the cluster when the nodes that they name are gone."""

import http.client
import json
import shutil

import stratus
from cluster.cases import eventually
from service.running import Service
from stratus.local import ports


def status_of_scrape(address, token):
    connection = http.client.HTTPConnection(address)
    connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {token}"})
    return connection.getresponse().status


def test_the_service_and_its_check_of_tokens_outlast_the_given_node(tmp_path):
    address = f"127.0.0.1:{ports.claim(tmp_path, 1, ())[0]}"
    with stratus.LocalCluster(4, threads=1) as cluster:
        given, *others = cluster.nodes
        options = ["--cluster", given.url, "--ca", cluster.dir / "ca.pem", "--every", "1s"]
        options += ["--token-file", cluster.dir / "token", "--metrics", address]
        old, new = (cluster.create_token(f"prometheus:{it}", "read") for it in ("old", "new"))
        with (service := Service(cluster, tmp_path, "forecast", *options)):
            eventually(service.analyses)
            eventually(lambda: status_of_scrape(address, old) == 200)
            given.kill()
            cluster.revoke_token("prometheus:old")
            eventually(lambda: [status_of_scrape(address, it) for it in (old, new)] == [401, 200])
        count = len(service.analyses())
        with service:
            eventually(lambda: len(service.analyses()) > count + 1)
            eventually(lambda: status_of_scrape(address, new) == 200)
            for node in others:
                node.kill()
            assert status_of_scrape(address, new) == 503


def test_a_cluster_folder_finds_the_members_that_its_node_has_listed(tmp_path):
    """Seven of the nodes vote, and write the first list. The eighth writes the second."""
    gone = {"nodes": [{"url": f"https://127.0.0.1:{ports.claim(tmp_path, 1, ())[0]}"}]}
    with stratus.LocalCluster(8, threads=1) as cluster:
        for source in (cluster.dir / "members" / it for it in ("list.json", "voters.json")):
            eventually(lambda it=source: it.exists() and len(json.loads(it.read_text())) >= 5)
            (members := tmp_path / source.stem / "members").mkdir(parents=True)
            shutil.copy(source, members)
            for secret in "ca.pem", "token":
                shutil.copy(cluster.dir / secret, members.parent)
            (members.parent / "nodes.json").write_text(json.dumps(gone))
            with stratus.connect(members.parent) as found:
                assert len(found.status()["nodes"]) == 8
