"""No user can take more than a share of anything, and a reserve is always left."""

import contextlib
import itertools
import resource
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import pytest

import stratus
from http_api.client import SHAPE, Client, arrow, definition, model, table

CELL_BYTES = 12
STATE_BYTES = SHAPE[0] * SHAPE[1] * CELL_BYTES
_numbers = itertools.count()


@pytest.fixture(scope="module")
def cluster():
    with stratus.LocalCluster(nodes=3, threads=1, memory="1GiB", disk="400MB") as cluster:
        yield cluster
        assert all(node.running for node in cluster.nodes)


@pytest.fixture
def user(cluster, admin):
    """Makes a user with these limits. Every simulation is deleted afterwards."""

    def make(role="write", **limits):
        name = f"user{next(_numbers)}"
        cluster.set_limits(name, **limits)
        return admin.grant(name, role)

    yield make
    for sim in cluster.simulations():
        admin.ok("DELETE", f"/v1/simulations/~{sim['id']}")


def name_of(client):
    return client.ok("GET", "/v1/whoami")["user"]


def used(client, limit):
    return client.ok("GET", f"/v1/users/{name_of(client)}/limits")["limits"][limit]["used"]


def assert_refused(answer, limit, status=507):
    assert answer.status == status, answer.body
    assert f"`{limit}`" in answer.json["error"]["message"]


def test_forks_that_race_at_every_node_stop_at_the_limit(cluster, user):
    ada = user(simulations=4)
    path = ada.simulation("parent")

    def fork(n):
        client = replace(ada, url=cluster.nodes[n % 3].url)
        return client.send("POST", f"{path}/fork", {"name": f"fork{n}"})

    with ThreadPoolExecutor(12) as pool:
        answers = list(pool.map(fork, range(12)))
    made = [n for n, answer in enumerate(answers) if answer.status == 200]
    assert len(made) == 3
    assert_refused(fork(99), "simulations")
    assert_refused(ada.send("PUT", "/v1/simulations/other", definition()), "simulations")
    # A repeat takes nothing more.
    assert fork(made[0]).status == ada.send("PUT", "/v1/simulations/parent", definition()).status
    ada.ok("DELETE", f"/v1/simulations/fork{made[0]}")
    assert fork(99).status == 200


def test_forks_of_a_large_definition_cannot_fill_the_ledger(user):
    ada = user()
    path = ada.simulation("large", metadata={"attributes": {"note": "a" * 1_000_000}})
    answers = [ada.send("POST", f"{path}/fork", {"name": f"fork{n}"}) for n in range(17)]
    assert_refused(answers[-1], "ledger_bytes")
    assert 15 << 20 < used(ada, "ledger_bytes") <= 16 << 20


def test_empty_simulations_leave_room_for_other_users_and_for_the_forecast(admin, user):
    usable = 4 * admin.ok("GET", "/v1/users/*/limits")["limits"]["disk_bytes"]["limit"]

    def take(client, fraction, **more):
        cells = int(usable * fraction) // (11 * CELL_BYTES)
        path = f"/v1/simulations/empty{next(_numbers)}"
        return client.send("PUT", path, definition(shape=[1000, cells // 1000], **more))

    assert take(admin, 0.2, priority=1).status == 200
    assert_refused(take(user(), 0.26), "disk_bytes")
    assert [take(user(), 0.24).status for _ in range(2)] == [200, 200]
    assert "reserved for administrators" in take(user(), 0.13).json["error"]["message"]
    assert take(admin, 0.15).status == 200
    assert take(user(priority=1), 0.15, priority=1).status == 200


def test_runs_retention_tags_and_batches_count_against_the_disk(user):
    module = 3 * len(model.compile(len(SHAPE)).module)
    ada = user(disk_bytes=17 * STATE_BYTES + module)
    path = ada.simulation("growing", retention=None)
    assert used(ada, "disk_bytes") == 11 * STATE_BYTES + module
    assert_refused(ada.send("POST", f"{path}/run", {"until": 150}), "disk_bytes")
    ada.ok("PUT", f"{path}/retention", {"retention": 50})
    ada.run(path, 150)
    ada.ok("PUT", f"{path}/tags/a", {"iteration": 150})
    assert_refused(ada.send("PUT", f"{path}/tags/b", {"iteration": 150}), "disk_bytes")
    assert_refused(ada.send("POST", f"{path}/batches/a", arrow(table())), "disk_bytes")
    ada.ok("DELETE", f"{path}/tags/a")
    ada.ok("POST", f"{path}/batches/a", arrow(table()))
    assert used(ada, "disk_bytes") == 14 * STATE_BYTES + module + 3 * (100 * 24 + 4096)
    ada.run(path, 300)
    while used(ada, "disk_bytes") > 14 * STATE_BYTES + module:
        time.sleep(0.05)
    ada.ok("POST", f"{path}/run", {"until": 10**9})
    assert_refused(ada.send("PUT", f"{path}/retention", {"retention": None}), "disk_bytes")


def test_an_administrator_sets_limits_and_their_defaults(cluster, user):
    ada = user()
    path = ada.simulation("tagged")
    cluster.set_limits("*", tags=1)
    try:
        ada.ok("PUT", f"{path}/tags/a", {"iteration": 0})
        ada.ok("PUT", f"{path}/tags/a", {"iteration": 0})
        assert_refused(ada.send("PUT", f"{path}/tags/b", {"iteration": 0}), "tags")
        cluster.set_limits(f"{name_of(ada)}:laptop", tags=2)
        ada.ok("PUT", f"{path}/tags/b", {"iteration": 0})
    finally:
        cluster.set_limits("*", tags=None)
    assert stratus.connect(ada.url, ada.token).limits()["tags"] == {"limit": 2, "used": 2}
    assert cluster.limits("nobody")["tags"] == {"limit": 256, "used": 0}
    assert ada.send("GET", "/v1/users/nobody/limits").status == 403
    with pytest.raises(stratus.InvalidError, match="simulations"):
        cluster.set_limits("ada", sims=1)


def test_a_priority_needs_permission(user):
    operator = user(priority=1)
    answer = operator.send("PUT", "/v1/simulations/urgent", definition(priority=2))
    assert_refused(answer, "priority", 403)
    path = operator.simulation("urgent", priority=1, readers=["*"])
    assert operator.ok("POST", f"{path}/fork", {"name": "mended"})["priority"] == 1
    assert user().ok("POST", f"{path}/fork", {"name": "trial"})["priority"] == 0


def test_only_reads_that_need_recomputing_count_as_leases(admin, user):
    path, eve = admin.simulation("old", until=9, readers=["*"]), user("read", leases=0)
    assert eve.send("POST", f"{path}/iterations/9/pin").status == 200
    assert_refused(eve.send("POST", f"{path}/iterations/3/pin"), "leases", 429)
    for route in "cells", "state.zarr/t/c/0/0":
        assert_refused(eve.send("GET", f"{path}/iterations/3/{route}"), "leases", 429)
    patient = user("read", leases=1)
    assert [patient.send("GET", f"{path}/iterations/{k}/cells").status for k in (3, 5)] == [200] * 2


@pytest.mark.parametrize(("limit", "value"), [("upload_bytes", 2 << 20), ("requests", 2)])
def test_slow_bodies_hold_only_their_users_share_until_the_token_is_revoked(
    cluster, admin, user, limit, value
):
    path, eve = admin.simulation("read", readers=["*"]), user("read", **{limit: value})
    name = name_of(eve)
    uploads = [eve.announce(f"{path}/release", 1 << 20) for _ in range(3)]
    assert [head.split()[1] for _, head in uploads] == [b"100", b"100", b"429"]
    assert_refused(eve.send("POST", f"{path}/release", {"readers": []}), limit, 429)
    user("read").ok("POST", f"{path}/release", {"readers": []})
    cluster.revoke_token(name)
    for upload, _ in uploads[:2]:
        with upload:
            assert upload.recv(4096) == b""
    uploads[2][0].close()


def test_descriptions_count_as_answers(admin, user):
    path = admin.simulation("long", readers=["*"], metadata={"attributes": {"a": "a" * 200_000}})
    eve = user("read", answer_bytes=100_000)
    assert eve.send("GET", "/v1/simulations").status == 200
    for route in path, f"{path}/iterations/0/state.zarr/zarr.json":
        assert_refused(eve.send("GET", route), "answer_bytes", 413)
    assert_refused(user("read", json_tasks=0).send("GET", path), "json_tasks", 413)


def test_the_forecasts_batches_pass_its_owners_limits(admin, user):
    ada = user(upload_bytes=10, decoders=0, disk_bytes=0)
    path = admin.simulation("forecast", priority=1, owner=name_of(ada))
    ada.ok("POST", f"{path}/batches/a", arrow(table()))


def test_idle_connections_keep_nobody_out(cluster):
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
    node = cluster.nodes[1]
    with contextlib.ExitStack() as stack:
        address = "127.0.0.1", node.http_port
        idle = [stack.enter_context(socket.create_connection(address)) for _ in range(2100)]
        Client(node.url, cluster.token).ok("GET", "/v1/simulations")
        assert idle[0].recv(1) == b""
        idle[-1].sendall(b"GET /v1/health HTTP/1.1\r\nHost: a\r\n\r\n")
        assert idle[-1].recv(12) == b"HTTP/1.1 200"
