"""A late copy of a change undoes nothing, if the client names its calls."""

import os
import secrets
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import stratus
from http_api.client import Client, arrow, definition, table
from stratus.client.calls import next_call
from stratus.client.connections import Attempt

#: More than the ledger remembers.
CALLERS = 1100


class Caller:
    """Follows the rules of docs/http.md."""

    def __init__(self, client):
        self.client, self.name, self.sequence, self.index = client, secrets.token_hex(8), 0, 0

    def prepare(self, method, path, body=None):
        """A function that sends one attempt of the next call."""
        self.sequence += 1
        header = {"Stratus-Call": f"{self.name} {self.sequence} {self.index}"}
        return lambda: self.client.send(method, path, body, **header)

    def call(self, method, path, body=None, status=200):
        """Makes a call, and returns a function that sends a duplicate."""
        while (answer := (attempt := self.prepare(method, path, body))()).status == 412:
            self.index = answer.json["error"]["index"]
        assert answer.status == status, answer.body
        return attempt


@pytest.fixture
def sent(monkeypatch):
    """The changes that the Python client has sent, as arguments of `Client.send`."""
    changes, send = [], Attempt.send

    def record(self, method, path, headers, body, *, reuse):
        if method != "GET":
            call = {name: value for name, value in headers.items() if name == "Stratus-Call"}
            changes.append((method, path, body, call))
        return send(self, method, path, headers, body, reuse=reuse)

    monkeypatch.setattr(Attempt, "send", record)
    return changes


def test_late_duplicates_of_the_python_clients_changes_undo_nothing(cluster, admin, sent):
    path = admin.simulation("late", until=2)
    sim = cluster.open("late")
    sim.tag("moved", 1)
    sim.untag("moved")
    stratus.connect(cluster.dir).open("late").tag("moved", 2)
    sim.tag("dropped", 2)
    sim.untag("dropped")
    sim.set_retention(0)
    sim.set_retention(None)
    sim.set_readers("*")
    sim.set_readers([])
    sim.fork("late-fork").delete()
    sim.run(1_000_000, wait=False)
    sim.cancel()
    cluster.create_token("late")
    cluster.revoke_token("late")
    cluster.set_limits("late", simulations=1)
    cluster.set_limits("late", simulations=2)

    def settings():
        now = admin.ok("GET", path)
        names = [it["name"] for it in cluster.simulations()]
        kept = [now[key] for key in ("tags", "retention", "readers", "until")]
        return kept, names, cluster.tokens(), cluster.limits("late")

    before = settings()
    for method, route, body, call in list(sent):
        admin.send(method, route, body, **call)
        assert settings() == before, (method, route)


def test_a_late_cancel_does_not_stop_a_later_run(admin):
    path, caller = admin.simulation("cancelled"), Caller(admin)
    cancel_again = caller.call("POST", f"{path}/cancel")
    admin.ok("POST", f"{path}/run", {"until": 5})
    assert cancel_again().json["until"] == 5


def test_a_late_discard_does_not_delete_the_pieces_of_the_next_attempt(admin):
    assignment = f"{admin.simulation('discarded')}/assignments/a"
    admin.send_pieces(assignment)
    discard_again = Caller(admin).call("DELETE", assignment)
    digests = admin.send_pieces(assignment)
    assert discard_again().status == 200
    assert admin.ok("POST", f"{assignment}?fields=t", {"digests": digests})["is_assignment"]


def test_a_delete_that_was_given_up_does_not_follow_a_resume(admin):
    path, caller = admin.simulation("resumed"), Caller(admin)
    delete = caller.prepare("DELETE", path)
    caller.call("PUT", "/v1/simulations/resumed", definition())
    assert delete().error == (409, "conflict")
    admin.ok("GET", path)


@pytest.mark.parametrize(("retention", "status"), [(100, 200), (7, 409)])
def test_a_late_create_does_not_bring_back_a_deleted_simulation(admin, retention, status):
    path, route = admin.simulation("deleted"), "/v1/simulations/deleted"
    create_again = Caller(admin).call("PUT", route, definition(retention=retention), status)
    admin.ok("DELETE", path)
    create_again()
    assert admin.send("GET", route).status == 404


def test_a_duplicate_grant_does_not_show_a_secret_that_is_not_valid(admin):
    grant_again = Caller(admin).call("POST", "/v1/tokens", {"name": "twice", "role": "read"})
    assert grant_again().error == (409, "conflict")


def test_one_user_cannot_supersede_the_calls_of_another(admin):
    ada, eve = Caller(admin.grant("ada", "write")), Caller(admin.grant("eve", "write"))
    eve.name, eve.sequence = ada.name, 100
    eve.call("PUT", "/v1/simulations/eves", definition())
    ada.call("PUT", "/v1/simulations/adas", definition())


def test_a_misused_header_is_refused(admin):
    assert admin.send("PUT", "/v1/users/a/limits", {}, **{"Stratus-Call": "a 1"}).status == 400
    caller = Caller(admin)
    caller.call("PUT", "/v1/users/a/limits", {})
    caller.sequence -= 1
    caller.call("PUT", "/v1/simulations/reused", definition(), status=400)


def test_clients_go_on_after_the_cluster_has_forgotten_them(cluster, admin):
    route = "/v1/users/forgotten/limits"
    set_again = Caller(admin).call("PUT", route, {"simulations": 1})
    plain = [Client(node.url, cluster.token) for node in cluster.nodes]
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda n: plain[n % 3].ok("PUT", route, {"simulations": 2}), range(CALLERS)))
    assert set_again().error == (412, "stale_call")
    assert cluster.limits("forgotten")["simulations"]["limit"] == 2
    stratus.connect(cluster.dir).set_limits("forgotten", simulations=3)
    assert cluster.limits("forgotten")["simulations"]["limit"] == 3


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_each_thread_and_forked_child_is_a_caller_of_its_own():
    calls = [next_call(0)]
    thread = threading.Thread(target=lambda: calls.append(next_call(0)))
    thread.start()
    thread.join()
    readable, writable = os.pipe()
    if (child := os.fork()) == 0:
        os.write(writable, next_call(0).encode())
        os._exit(0)
    os.waitpid(child, 0)
    calls.append(os.read(readable, 100).decode())
    os.close(readable)
    os.close(writable)
    assert len({call.split()[0] for call in calls}) == 3


@pytest.mark.parametrize("by_id", [True, False])
def test_deleting_a_simulation_that_is_gone_ends_the_callers_earlier_calls(admin, by_id):
    caller, path = Caller(admin), admin.simulation(f"outlives-{by_id}", until=1)
    gone = admin.simulation(f"gone-{by_id}")
    gone = f"/v1/simulations/~{admin.ok('GET', gone)['id']}" if by_id else "/v1/simulations/none"
    if by_id:
        caller.call("DELETE", gone)
    caller.call("PUT", f"{path}/tags/kept", {"iteration": 1})
    given_up = caller.prepare("DELETE", f"{path}/tags/kept")
    caller.call("DELETE", gone, status=410 if by_id else 404)
    assert given_up().status == 409
    assert admin.ok("GET", path)["tags"] == {"kept": 1}


def test_a_change_that_can_destroy_commits_must_name_its_call(admin):
    path = admin.simulation("unnamed")
    admin.ok("PUT", f"{path}/tags/kept", {"iteration": 0})
    before = admin.ok("GET", path)
    for method, route in ("DELETE", ""), ("DELETE", "/tags/kept"), ("PUT", "/retention"):
        refusal = admin.send_as_is(method, path + route, {"retention": 0})
        assert (refusal.status, b"Stratus-Call" in refusal.body) == (400, True)
    after = admin.ok("GET", path)
    assert (after["tags"], after["retention"]) == (before["tags"], before["retention"])


def test_a_new_batch_is_refused_if_its_key_is_taken(admin):
    path, body = f"{admin.simulation('keys')}/batches", arrow(table())
    assert admin.send("POST", f"{path}/a?key=0f", body).status == 200
    assert admin.send("POST", f"{path}/b?key=0f", body).error == (409, "conflict")
    assert admin.send("POST", f"{path}/b?key=f0", body).status == 200
    assert admin.send("POST", f"{path}/a?key=0f", body).status == 200
    assert admin.send("POST", f"{path}/c?key=none", body).error == (400, "invalid")
