"""A request that was let in before its token's revocation changes nothing after it."""

import contextlib
import json

import pytest

from http_api.client import SHAPE, arrow, table


def send_after_revocation(admin, client, method, path, body):
    """Begins a request, revokes its token, and only then sends its body."""
    name = client.ok("GET", "/v1/whoami")["name"]
    held, status = client.announce(path, len(body), method)
    assert status.startswith(b"HTTP/1.1 100")
    admin.ok("DELETE", f"/v1/tokens/{name}")
    with held, contextlib.suppress(ConnectionError):
        held.sendall(body)
        assert held.recv(12) in (b"", b"HTTP/1.1 401")


@pytest.mark.parametrize(
    ("method", "route", "body"),
    [
        ("POST", "run", json.dumps({"until": 5}).encode()),
        ("PUT", "retention", json.dumps({"retention": 0}).encode()),
        ("POST", "fork", json.dumps({"name": "late"}).encode()),
        ("POST", "batches/late", arrow(table())),
        ("PUT", "readers", json.dumps({"readers": ["*"]}).encode()),
        ("PUT", "probes/late", json.dumps({"positions": [[0, 0]], "fields": ["t"]}).encode()),
    ],
    ids=["run", "retention", "fork", "batch", "readers", "probe"],
)
def test_a_body_that_is_held_back_until_the_revocation_has_no_effect(admin, method, route, body):
    def state():
        routes = "/v1/simulations", f"{path}/history", f"{path}/probes"
        return [admin.ok("GET", route) for route in routes]

    # The connections of a revoked token are closed twice a second, which can hide a late change.
    for attempt in range(3):
        name = f"{route[:3]}{attempt}"
        ada = admin.grant(name, "write")
        path = ada.simulation(name)
        before = state()
        send_after_revocation(admin, ada, method, f"{path}/{route}", body)
        assert state() == before


def test_a_declaration_of_lost_voters_that_is_held_back_is_refused_for_its_token(cluster, admin):
    body = json.dumps({"code": "0", "voters": ["0:1.1"]}).encode()
    for name in (f"operator{attempt}" for attempt in range(3)):
        send_after_revocation(admin, admin.grant(name, "admin"), "POST", "/v1/lost-voters", body)


@pytest.mark.parametrize("step", ["found", "join"])
def test_a_step_of_a_rescue_that_is_held_back_is_refused_for_its_token(cluster, admin, step):
    before = admin.ok("GET", "/v1/rescue")
    orders = {"found": {"survivors": []}, "join": {"cluster": 1, "seed": cluster.nodes[1].address}}
    body = json.dumps({"code": before["code"], **orders[step]}).encode()
    for name in (f"{step}{attempt}" for attempt in range(3)):
        send_after_revocation(admin, admin.grant(name, "admin"), "POST", f"/v1/rescue/{step}", body)
    after = admin.ok("GET", "/v1/rescue")
    assert (after["cluster"], after["code"]) == (before["cluster"], before["code"])


def test_a_location_that_is_held_back_does_not_become_the_archive(admin, tmp_path):
    body = json.dumps({"location": str(tmp_path)}).encode()
    for name in (f"archivist{attempt}" for attempt in range(3)):
        send_after_revocation(admin, admin.grant(name, "admin"), "PUT", "/v1/archive", body)
    assert (admin.ok("GET", "/v1/archive")["location"], list(tmp_path.iterdir())) == (None, [])


def test_a_piece_of_an_assignment_that_is_held_back_is_not_stored(admin):
    for name in (f"piece{attempt}" for attempt in range(3)):
        ada = admin.grant(name, "write")
        piece = f"{ada.simulation(name)}/assignments/late/pieces/0?fields=t"
        before = admin.ok("GET", f"/v1/users/{name}/limits")
        send_after_revocation(admin, ada, "PUT", piece, bytes(4 * SHAPE[0] * SHAPE[1]))
        assert admin.ok("GET", f"/v1/users/{name}/limits") == before


def test_the_confirmation_of_an_assignment_that_is_held_back_assigns_nothing(admin):
    for name in (f"confirmation{attempt}" for attempt in range(3)):
        ada = admin.grant(name, "write")
        path = ada.simulation(name)
        body = json.dumps({"digests": ada.send_pieces(f"{path}/assignments/late")}).encode()
        send_after_revocation(admin, ada, "POST", f"{path}/assignments/late?fields=t", body)
        assert admin.ok("GET", f"{path}/history")["batches"] == []
