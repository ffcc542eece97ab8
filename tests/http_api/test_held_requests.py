"""A request that was let in before its token's revocation changes nothing after it."""

import contextlib
import json
import socket

import pytest

from http_api.client import arrow, table


@pytest.mark.parametrize(
    ("method", "route", "body"),
    [
        ("POST", "run", json.dumps({"until": 5}).encode()),
        ("PUT", "retention", json.dumps({"retention": 0}).encode()),
        ("POST", "fork", json.dumps({"name": "late"}).encode()),
        ("POST", "batches/late", arrow(table())),
    ],
    ids=["run", "retention", "fork", "batch"],
)
def test_a_body_that_is_held_back_until_the_revocation_has_no_effect(
    cluster, admin, method, route, body
):
    def state():
        return admin.ok("GET", "/v1/simulations"), admin.ok("GET", f"{path}/history")

    # The connections of a revoked token are closed twice a second, which can hide a late change.
    for attempt in range(3):
        name = f"{route[:3]}{attempt}"
        ada = admin.grant(name, "write")
        path = ada.simulation(name)
        before = state()
        with socket.create_connection(("127.0.0.1", cluster.nodes[0].http_port)) as held:
            held.sendall(
                f"{method} {path}/{route} HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\n"
                f"Authorization: Bearer {ada.token}\r\nContent-Length: {len(body)}\r\n\r\n".encode()
            )
            assert held.recv(4096).startswith(b"HTTP/1.1 100")
            admin.ok("DELETE", f"/v1/tokens/{name}")
            with contextlib.suppress(ConnectionError):
                held.sendall(body)
                assert held.recv(12) in (b"", b"HTTP/1.1 401")
        assert state() == before


def test_a_declaration_of_lost_voters_that_is_held_back_is_refused_for_its_token(cluster, admin):
    body = json.dumps({"code": "0", "voters": ["0:1.1"]}).encode()
    for name in (f"operator{attempt}" for attempt in range(3)):
        held, status = admin.grant(name, "admin").announce("/v1/lost-voters", len(body))
        assert status.startswith(b"HTTP/1.1 100")
        admin.ok("DELETE", f"/v1/tokens/{name}")
        with held, contextlib.suppress(ConnectionError):
            held.sendall(body)
            assert held.recv(12) in (b"", b"HTTP/1.1 401")
