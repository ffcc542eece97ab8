"""A node that has missed a revocation."""

import contextlib

import pytest

import stratus
from cluster import voting
from cluster.cases import Case, eventually, nudging
from stratus.client.transport import Request


@pytest.fixture
def ada():
    """A client of a node that is cut off, and has not heard that her token was revoked."""
    with stratus.LocalCluster(3, threads=1) as cluster:
        *others, apart = cluster.nodes
        cluster.simulation("shared", nudging(), Case().initial, readers=["ada"])
        ada = stratus.connect(apart.url, cluster.create_token("ada"), discover=False)
        ada.open("shared")
        apart.pause()
        admin = stratus.connect(others[0].url, cluster.token, discover=False)
        eventually(lambda: "down" in {node["status"] for node in admin.status()["nodes"]})
        admin.revoke_token("ada")
        voting.cut_power(others)
        apart.resume()
        yield ada


def test_a_node_that_is_cut_off_shows_a_revoked_token_no_simulation(ada):
    with contextlib.suppress(stratus.AccessError, stratus.UnavailableError):
        assert not ada.status()["simulations"]

    def leaderless_metrics():
        _, page = ada._transport.send(Request("GET", "/metrics"))
        return b"stratus_leader_reachable 0" in page and page

    assert b'simulation="shared"' not in eventually(leaderless_metrics)
