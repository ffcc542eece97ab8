"""A node that has missed a revocation."""

import pytest

import stratus
from cluster import voting
from cluster.cases import Case, eventually, nudging
from http_api.client import Client
from stratus.client import cluster as connecting
from stratus.client.transport import Transport
from stratus.service.metrics_server import Viewers

WATCHING = "/v1/status", "/v1/nodes", "/v1/whoami", "/metrics"


def test_a_node_that_is_cut_off_shows_a_revoked_token_nothing_and_the_folders_token_all():
    with stratus.LocalCluster(3, threads=1) as cluster:
        *others, apart = cluster.nodes
        cluster.simulation("shared", nudging(), Case().initial, readers=["ada"])
        ada = Client(apart.url, cluster.create_token("ada"))
        ada.ok("GET", "/v1/simulations/shared")
        apart.pause()
        admin = stratus.connect(others[0].url, cluster.token, discover=False)
        eventually(lambda: "down" in {node["status"] for node in admin.status()["nodes"]})
        admin.revoke_token("ada")
        voting.cut_power(others)
        apart.resume()
        for path in WATCHING:
            if (answer := ada.send("GET", path)).status not in (401, 503):
                lines = [it for it in answer.body.splitlines() if not it.startswith(b"#")]
                assert lines == [b"stratus_leader_reachable 0"], path
            assert Client(apart.url, cluster.token).send("GET", path).status == 200, path


def test_a_revocation_holds_at_once_for_the_routes_that_watch(cluster, name):
    for node in cluster.nodes:
        for path in WATCHING:
            brief = Client(node.url, cluster.create_token(name, "read"))
            assert brief.send("GET", path).status == 200
            cluster.revoke_token(name)
            assert brief.send("GET", path).status == 401, path


def test_in_an_outage_a_named_token_is_told_why_and_connects_once_it_ends(monkeypatch):
    with stratus.LocalCluster(2, threads=1) as cluster:
        survivor, other = cluster.nodes
        ada = Client(survivor.url, cluster.create_token("ada"))
        ada.ok("GET", "/v1/whoami")
        other.kill()
        eventually(lambda: b"unconfirmed" in ada.send("GET", "/v1/status").body)
        discover, refusals = Transport.discover, []

        def end_the_outage_after_a_refusal(*arguments):
            try:
                discover(*arguments)
            except stratus.UnavailableError as error:
                refusals.append(str(error))
                other.start()
                raise

        monkeypatch.setattr(connecting, "CONNECT_TIMEOUT_S", 8)
        monkeypatch.setattr(Transport, "discover", end_the_outage_after_a_refusal)
        assert stratus.connect(ada.url, ada.token).simulations() == []
        assert "the cluster folder's token" in refusals[0]


def test_the_service_admits_no_token_while_there_is_no_leader_to_confirm_it():
    with stratus.LocalCluster(2, threads=1) as cluster:
        cluster.simulation("forecast", nudging(), Case().initial, readers=["ada", "bo"])
        ada, bo = (cluster.create_token(user, "read") for user in ("ada", "bo"))
        viewers = Viewers(lambda it: stratus.connect(cluster.dir, it, timeout_s=2), "forecast")
        eventually(lambda: viewers.admits(ada))
        cluster.nodes[1].kill()
        eventually(lambda: cluster.status()["nodes"][0]["status"] == "unknown")
        for token in ada, bo:
            with pytest.raises(stratus.UnavailableError):
                viewers.admits(token)
