"""No user can take more than a share of anything, and a reserve is always left."""

import base64
import contextlib
import itertools
import resource
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import numpy as np
import psutil
import pyarrow as pa
import pytest

import stratus
from cluster.cases import eventually
from http_api.client import SHAPE, Client, arrow, definition, model, table

CELL_BYTES = 12
STATE_BYTES = SHAPE[0] * SHAPE[1] * CELL_BYTES
PAGE_BYTES = 4096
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


def assert_busy(answer, reason):
    assert answer.status == 429, answer.body
    assert reason in answer.json["error"]["message"]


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


def test_runs_retention_tags_and_batches_count_against_the_disk(cluster, admin, user):
    empty = admin.ok("PUT", "/v1/simulations/empty", definition(owner=name_of(other := user())))
    blocks = len(admin.ok("GET", f"/v1/simulations/~{empty['id']}/pieces")["pieces"])
    state = STATE_BYTES + blocks * PAGE_BYTES
    module = used(other, "disk_bytes") - 11 * state
    compiled = definition()["model"]
    lines = compiled["source"]["sites"] + compiled["source"]["assignments"]
    functions = compiled["source"]["functions"]
    lines += [line for it in functions for line in (it["name"], *it["slow_lines"])]
    content = len(base64.b64decode(compiled["module"])) + sum(len(it.encode()) for it in lines)
    # The module, each list and each line have a length, of up to three bytes.
    assert 0 < module - 3 * (content + PAGE_BYTES) <= 3 * 3 * (5 + len(functions) + len(lines))
    # The records of 300 expired commits take less than two states.
    ada = user(disk_bytes=19 * state + module, ledger_bytes=64 << 20)
    path = ada.simulation("growing", retention=None)
    assert used(ada, "disk_bytes") == 11 * state + module
    assert_refused(ada.send("POST", f"{path}/run", {"until": 150}), "disk_bytes")
    ada.ok("PUT", f"{path}/retention", {"retention": 50})
    ada.run(path, 150)
    # A busy machine can make the run divide its blocks further.
    state = STATE_BYTES + len(ada.ok("GET", f"{path}/blocks")["blocks"]) * PAGE_BYTES
    cluster.set_limits(name_of(ada), disk_bytes=19 * state + module)
    ada.ok("PUT", f"{path}/tags/a", {"iteration": 150})
    assert_refused(ada.send("PUT", f"{path}/tags/b", {"iteration": 150}), "disk_bytes")
    cluster.set_limits(name_of(ada), disk_bytes=17 * state + module)
    assert_refused(ada.send("POST", f"{path}/batches/a", arrow(table())), "disk_bytes")
    ada.ok("DELETE", f"{path}/tags/a")
    ada.ok("POST", f"{path}/batches/a", arrow(table()))
    records = used(ada, "disk_bytes") - (14 * state + module + 3 * (100 * 24 + 4096))
    # The batch reserves 150 bytes for each of the 100 commits until it expires.
    assert 0 <= records - 100 * 150 < STATE_BYTES
    ada.run(path, 300)
    eventually(lambda: used(ada, "disk_bytes") <= 16 * state + module)
    ada.ok("POST", f"{path}/run", {"until": 50_000})
    assert_refused(ada.send("PUT", f"{path}/retention", {"retention": None}), "disk_bytes")


def test_an_administrator_sets_limits_and_their_defaults(cluster, user):
    ada = user()
    path = ada.simulation("parent")
    cluster.set_limits("*", simulations=2)
    try:
        ada.ok("POST", f"{path}/fork", {"name": "a"})
        assert_refused(ada.send("POST", f"{path}/fork", {"name": "b"}), "simulations")
        cluster.set_limits(f"{name_of(ada)}:laptop", simulations=3)
        ada.ok("POST", f"{path}/fork", {"name": "b"})
    finally:
        cluster.set_limits("*", simulations=None)
    assert stratus.connect(ada.url, ada.token).limits()["simulations"] == {"limit": 3, "used": 3}
    assert cluster.limits("nobody")["simulations"] == {"limit": 256, "used": 0}
    assert len(cluster.limits("nobody")) == 5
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
    path, eve = admin.simulation("old", until=280, retention=None, readers=["*"]), user("read")
    superseded = [k for k in range(280) if k % 50]
    for k in superseded[:256]:
        eve.ok("POST", f"{path}/iterations/{k}/pin")
    another = f"{path}/iterations/{superseded[256]}"
    for method, route in ("POST", "pin"), ("GET", "cells"), ("GET", "state.zarr/t/c/0/0"):
        assert_busy(eve.send(method, f"{another}/{route}"), "256 commits")
    assert eve.send("POST", f"{path}/iterations/280/pin").status == 200
    assert user("read").send("GET", f"{another}/cells").status == 200


def test_retained_commits_and_tags_count_against_the_ledger(user):
    ada = user(ledger_bytes=100_000)
    path = ada.simulation("long", retention=None)
    assert_refused(ada.send("POST", f"{path}/run", {"until": 1000}), "ledger_bytes")
    answers = [ada.send("PUT", f"{path}/tags/t{n}", {"iteration": 0}) for n in range(25)]
    assert answers[0].status == 200
    assert_refused(answers[-1], "ledger_bytes")


def test_old_batch_ids_count_against_the_disk(user):
    ada = user()
    path = ada.simulation("stream", retention=0)
    empty, rows = used(ada, "disk_bytes"), arrow(table())
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda n: ada.ok("POST", f"{path}/batches/{n:0200}", rows), range(2500)))
    ada.run(path, 200)
    eventually(lambda: used(ada, "disk_bytes") <= empty + 4_000_000)
    assert used(ada, "disk_bytes") > empty + 3 * 200 * 1000


def test_batch_ids_and_expired_commits_cannot_take_a_user_past_the_limit(cluster, admin, user):
    limit = 3_000_000
    ada = user(disk_bytes=limit)
    path, rows = ada.simulation("stream", retention=0, shape=[2, 2]), arrow(table(0))
    ada.ok("POST", f"{path}/run", {"until": 10**9})

    def send_until_refused(sender):
        for n in itertools.count():
            if ada.send("POST", f"{path}/batches/{sender}-{n:0250}", rows).status == 507:
                return

    with ThreadPoolExecutor(16) as pool:
        while not waits_for_room(admin, path):
            list(pool.map(send_until_refused, itertools.islice(_numbers, 16)))
            assert used(ada, "disk_bytes") <= limit
    for node in cluster.nodes:
        assert used(replace(ada, url=node.url), "disk_bytes") <= limit


@pytest.mark.parametrize("room", [0, 100_000])
def test_the_records_of_a_run_cannot_take_a_user_past_the_limit(cluster, admin, user, room):
    ada = user()
    path = ada.simulation("full", retention=0, shape=[2, 2])
    cluster.set_limits(name_of(ada), disk_bytes=(limit := used(ada, "disk_bytes") + room))
    answer = ada.send("POST", f"{path}/run", {"until": 10**9})
    assert answer.status == (200 if room else 507)
    while room and not waits_for_room(admin, path):
        assert used(ada, "disk_bytes") <= limit
    assert ada.ok("GET", path)["committed"] >= room // 300
    for node in cluster.nodes:
        assert used(replace(ada, url=node.url), "disk_bytes") <= limit


def test_short_runs_of_many_forks_add_nothing_to_a_user_whose_limit_has_fallen(cluster, user):
    ada = user()
    path = ada.simulation("parent", retention=0, shape=[1, 1])
    forks = [ada.ok("POST", f"{path}/fork", {"name": f"fork{n}"})["id"] for n in range(16)]
    before = used(ada, "disk_bytes")
    cluster.set_limits(name_of(ada), disk_bytes=before - 1)
    for fork in (f"/v1/simulations/~{id}" for id in forks):
        assert_refused(ada.send("POST", f"{fork}/run", {"until": 90}), "disk_bytes")
    assert used(ada, "disk_bytes") == before


def waits_for_room(admin, path):
    simulations = admin.ok("GET", "/v1/status")["simulations"]
    sim = next(it for it in simulations if path.endswith(f"~{it['id']}"))
    return any("`disk_bytes`" in it["reason"] for it in sim.get("waiting_for", ()))


def test_over_a_fallen_limit_an_endless_run_waits_and_the_forecast_does_not(cluster, admin, user):
    ada = user()
    path = ada.simulation("endless", retention=0, shape=[1, 1])
    forecast = admin.simulation("f", priority=1, owner=name_of(ada), retention=0, shape=[1, 1])
    ada.ok("POST", f"{path}/run", {"until": 10**9})
    cluster.set_limits(name_of(ada), disk_bytes=0)
    before = used(ada, "disk_bytes")
    while not waits_for_room(admin, path):
        assert ada.ok("GET", path)["status"] == "running"
    ada.run(forecast, 100)
    assert used(ada, "disk_bytes") <= before
    until = ada.ok("GET", path)["committed"] + 100
    cluster.set_limits(name_of(ada), disk_bytes=None)
    while (sim := ada.ok("GET", f"{path}/wait?until={until}"))["committed"] < until:
        assert sim["status"] == "running"


def test_a_user_over_a_fallen_limit_can_run_until_her_batches_expire(cluster, user):
    ada = user()
    path = ada.simulation("full", retention=0)
    empty = used(ada, "disk_bytes")
    ada.ok("POST", f"{path}/batches/a", arrow(table(100_000)))
    before = used(ada, "disk_bytes")
    cluster.set_limits(name_of(ada), disk_bytes=(limit := (empty + before) // 2))
    ada.ok("POST", f"{path}/run", {"until": 200})
    while (sim := ada.ok("GET", path))["committed"] < 200:
        assert sim["status"] == "running"
        assert used(ada, "disk_bytes") <= before
    assert used(ada, "disk_bytes") <= limit


def test_nodes_that_join_do_not_take_a_user_past_the_limit_with_more_blocks():
    with stratus.LocalCluster(2, threads=1) as cluster:
        ada = Client(cluster.url, cluster.create_token("ada", "write"))
        path = ada.simulation("divided", retention=0, shape=[600, 1000])
        cluster.set_limits("ada", disk_bytes=(limit := used(ada, "disk_bytes") + 100_000))
        for _ in range(3):
            cluster.add_node()
        cluster.wait()
        ada.run(path, 60)
        for node in cluster.nodes:
            assert used(replace(ada, url=node.url), "disk_bytes") <= limit
        assert len({block["node"] for block in ada.ok("GET", f"{path}/blocks")["blocks"]}) > 2
        # It goes on in the same blocks when a node is lost.
        cluster.nodes[-1].kill()
        ada.run(path, 70)
        assert used(ada, "disk_bytes") <= limit


def test_a_run_that_may_not_divide_its_blocks_waits_within_memory_until_it_may():
    with stratus.LocalCluster(5, threads=1, disk="4GB", memory="128MiB") as cluster:
        admin = Client(cluster.nodes[0].url, cluster.token)
        ada = admin.grant("ada", "write")
        path = ada.simulation("crowded", retention=0, shape=[600, 1000])
        for number in range(10):
            while ada.send("POST", f"{path}/batches/{number}", arrow(table(200_000))).status != 200:
                pass
        cluster.set_limits("ada", disk_bytes=used(ada, "disk_bytes") + 3000)
        ada.ok("POST", f"{path}/run", {"until": 2})
        while "it is paused" not in str(admin.ok("GET", "/v1/status")["simulations"]):
            assert ada.ok("GET", path)["committed"] == 0
        cluster.set_limits("ada", disk_bytes=None)
        ada.run(path, 2)


def test_a_user_within_the_default_limit_runs_while_a_machine_is_down():
    with stratus.LocalCluster(3, threads=1, disk="400MB") as cluster:
        ada = Client(cluster.nodes[0].url, cluster.create_token("ada", "write"))
        path = ada.simulation("small", retention=0)
        limit = ada.ok("GET", "/v1/users/ada/limits")["limits"]["disk_bytes"]["limit"]
        shape = [1000, int(0.8 * limit) // (11 * CELL_BYTES) // 1000]
        ada.ok("PUT", "/v1/simulations/empty", definition(shape=shape, retention=0))
        cluster.nodes[-1].kill()
        eventually(lambda: any(node["status"] == "down" for node in cluster.status()["nodes"]))
        ada.run(path, 100)
        assert ada.ok("GET", "/v1/users/ada/limits")["limits"]["disk_bytes"]["limit"] == limit


def test_a_user_who_fills_the_pool_does_not_stop_anothers_run(user):
    ada, bob, cells = user(), user(disk_bytes=1 << 40), 1 << 22
    path = ada.simulation("long", retention=0, shape=[1, 1])
    ada.ok("POST", f"{path}/run", {"until": 10**9})
    while cells:
        body = definition(shape=[1, cells], retention=0)
        answer = bob.send("PUT", f"/v1/simulations/empty{next(_numbers)}", body)
        cells //= 1 if answer.status == 200 else 2
    assert "shared limit" in answer.json["error"]["message"]
    # Their records take more than the simulation that was refused.
    until = ada.ok("GET", path)["committed"] + 1000
    while (sim := ada.ok("GET", f"{path}/wait?until={until}"))["committed"] < until:
        assert sim["status"] == "running"


def test_the_records_of_a_long_retention_do_not_take_the_room_of_anothers_run(user):
    ada, bob = user(), user(disk_bytes=1 << 40, ledger_bytes=64 << 20)
    path = ada.simulation("long", retention=0, shape=[1, 1])
    ada.ok("POST", f"{path}/run", {"until": 10**9})
    usable = 4 * ada.ok("GET", f"/v1/users/{name_of(ada)}/limits")["limits"]["disk_bytes"]["limit"]
    cells = int(0.65 * usable) // (11 * CELL_BYTES)
    bob.ok("PUT", "/v1/simulations/empty", definition(shape=[1000, cells // 1000], retention=0))
    # It is never loaded, so it keeps what it reserves.
    hoard = "/v1/simulations/hoard"
    bob.ok("PUT", hoard, definition(shape=[1, 1], retention=None))
    until, step = 0, 1 << 16
    while step:
        is_taken = bob.send("POST", f"{hoard}/run", {"until": until + step}).status == 200
        until, step = (until + step, step) if is_taken else (until, step // 2)
    assert 0.7 * usable < used(bob, "disk_bytes") <= usable // 4 * 3 - usable // 64


def test_a_refusal_that_the_ledger_keeps_is_short(user):
    def sized(data):
        length = len(data)
        return bytes([length & 127 | 128, length >> 7 & 127 | 128, length >> 14]) + data

    imports = b"\1" + sized(b"env") + sized(b"a" * 90_000) + b"\0\0"
    version = sized(b"stratus") + model.compile(len(SHAPE)).module[-4:]
    module = b"\0asm\1\0\0\0\1" + sized(b"\1\x60\0\0") + b"\2" + sized(imports)
    body = definition()
    body["model"]["module"] = base64.b64encode(module + b"\0" + sized(version)).decode()
    ada, call = user(), {"Stratus-Call": "caller 1 0"}
    first = ada.send("PUT", "/v1/simulations/none", body, **call)
    kept = ada.send("PUT", "/v1/simulations/none", definition(), **call)
    assert first.error == kept.error == (400, "invalid")
    assert b"it calls aaaa" in kept.body
    assert len(kept.body) < 6000


@pytest.mark.parametrize(
    ("count", "size", "unit"), [(8, 16 << 20, "bytes of uploads"), (256, 1, "open requests")]
)
def test_slow_bodies_hold_only_their_users_share_until_the_token_is_revoked(
    cluster, admin, user, count, size, unit
):
    path, eve = admin.simulation("read", readers=["*"]), user("read")
    name = name_of(eve)
    uploads = [eve.announce(f"{path}/release", size) for _ in range(count + 1)]
    assert [head.split()[1] for _, head in uploads] == [b"100"] * count + [b"429"]
    assert_busy(eve.send("POST", f"{path}/release", {"readers": []}), unit)
    user("read").ok("POST", f"{path}/release", {"readers": []})
    cluster.revoke_token(name)
    for upload, _ in uploads[:count]:
        with upload:
            assert upload.recv(4096) == b""
    uploads[count][0].close()


def test_descriptions_count_as_responses(admin, user):
    # Eight copies of the state leave 9 kB of a user's 128 MiB for responses.
    metadata, eve = {"attributes": {"a": "a" * 200_000}}, user("read")
    path = admin.simulation("long", shape=[1000, 1398], readers=["*"], metadata=metadata)
    probe = {"positions": [[0, 0]], "fields": ["t"], "attributes": "a" * 200_000}
    admin.ok("PUT", f"{path}/probes/long", probe)
    routes = path, f"{path}/iterations/0/state.zarr/zarr.json", f"{path}/probes"
    with contextlib.ExitStack() as stack:
        for _ in range(8):
            unread = stack.enter_context(contextlib.closing(eve.connect()))
            headers = {"Authorization": f"Bearer {eve.token}"}
            unread.request("GET", f"{path}/iterations/0/cells", headers=headers)
            assert stack.enter_context(unread.getresponse()).status == 200
        assert eve.send("GET", "/v1/simulations").status == 200
        for route in routes:
            assert_busy(eve.send("GET", route), "bytes of responses")
            user("read").ok("GET", route)


def test_the_forecasts_batches_pass_its_owners_limits_on_disk_and_uploads(cluster, admin, user):
    ada = user()
    own = ada.simulation("own")
    cluster.set_limits(name_of(ada), disk_bytes=0)
    forecast = admin.simulation("f", priority=1, owner=name_of(ada))
    with contextlib.ExitStack() as stack:
        for _ in range(8):
            stack.enter_context(ada.announce(f"{own}/release", 16 << 20)[0])
        assert_busy(ada.send("POST", f"{own}/batches/a", arrow(table())), "bytes of uploads")
        ada.ok("POST", f"{forecast}/batches/a", arrow(table()))


def test_the_forecasts_batches_pass_its_owners_limit_on_decoders(cluster, admin, user):
    ada = user()
    own, forecast = ada.simulation("own"), admin.simulation("f", priority=1, owner=name_of(ada))
    node = next(psutil.Process(it.pid) for it in cluster.nodes if it.url == ada.url)
    # A table of nothing but numbers would need no decoder.
    large, stopped = arrow(table(500_000).append_column("note", pa.nulls(500_000))), set()
    with ThreadPoolExecutor(2) as pool, contextlib.ExitStack() as stack:
        # Stop the user's two decoders in the middle of their tables.
        sending = []
        while len(stopped) < 2:
            sending = [it for it in sending if not it.done()]
            if len(sending) < 2:
                sending.append(pool.submit(ada.send, "POST", f"{own}/batches/a", large))
            with contextlib.suppress(psutil.NoSuchProcess):
                for child in set(node.children()) - stopped:
                    if child.name() == "exe" and child.memory_info().data > len(large):
                        child.suspend()
                        stack.callback(resume, child)
                        stopped.add(child)
        ada.ok("POST", f"{forecast}/batches/a", arrow(table()))


def resume(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        process.resume()


def test_uploads_wait_while_a_forecast_runs_and_not_afterwards(admin, user):
    forecast, ada = admin.simulation("forecast", priority=1, retention=0), user()
    path = ada.simulation("own")
    admin.ok("POST", f"{forecast}/run", {"until": 10**9})
    admin.ok("GET", f"{forecast}/wait?until=1")
    # The first upload is let through, and the second would wait for a minute to pay for it.
    assert ada.send("POST", f"{path}/batches/large", bytes(60 << 20)).status == 400
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(ada.ok, "POST", f"{path}/batches/a", arrow(table()))
        for n in range(50):
            admin.ok("POST", f"{forecast}/batches/{n}", arrow(table()))
        assert not waiting.done()
        admin.ok("POST", f"{forecast}/cancel")
        waiting.result()


def test_reads_that_are_refused_use_none_of_the_rate_beside_a_forecast(admin, user):
    forecast, ada = admin.simulation("forecast", priority=1, retention=0), user()
    path = ada.simulation("own")
    admin.ok("PUT", "/v1/simulations/large", definition(shape=[2000, 2500], readers=["*"]))
    admin.ok("POST", f"{forecast}/run", {"until": 10**9})
    admin.ok("GET", f"{forecast}/wait?until=1")
    # Each of these would cost a minute, so that the last would wait beyond the client's timeout.
    with ThreadPoolExecutor(4) as pool:
        answers = pool.map(ada.send, ["GET"] * 4, ["/v1/simulations/large/iterations/9/cells"] * 4)
        assert [answer.status for answer in answers] == [404] * 4
    assert ada.send("GET", f"{path}/iterations/0/cells").status == 200


def test_a_compressed_batch_pays_for_its_rows_beside_a_forecast(admin, user):
    forecast, ada = admin.simulation("forecast", priority=1, retention=0), user()
    path = ada.simulation("own")
    admin.ok("POST", f"{forecast}/run", {"until": 10**9})
    admin.ok("GET", f"{forecast}/wait?until=1")
    # These rows cost 16 s, and their compressed bytes next to nothing.
    rows = pa.table(dict.fromkeys(["y", "x", "t"], np.ones(1_000_000, "f4")))
    ada.ok("POST", f"{path}/batches/large", arrow(rows, "zstd"))
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(ada.ok, "POST", f"{path}/batches/a", arrow(table()))
        for n in range(10):
            admin.ok("POST", f"{forecast}/batches/{n}", arrow(table()))
        assert not waiting.done()
        admin.ok("POST", f"{forecast}/cancel")
        waiting.result()


def test_a_probes_readings_are_paid_for_beside_a_forecast(admin, user):
    forecast, ada = admin.simulation("forecast", priority=1, retention=0), user()
    path = ada.simulation("own")
    ada.ok("PUT", f"{path}/probes/many", {"positions": [[1, 1]] * 8000, "fields": ["t"]})
    ada.run(path, 60)
    admin.ok("POST", f"{forecast}/run", {"until": 10**9})
    admin.ok("GET", f"{forecast}/wait?until=1")
    # These readings cost over three seconds.
    assert len(ada.send("GET", f"{path}/probes/many/readings").body) > 3e6
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(ada.send, "GET", f"{path}/probes/many/readings?commits=1")
        for n in range(10):
            admin.ok("POST", f"{forecast}/batches/{n}", arrow(table()))
        assert not waiting.done()
        admin.ok("POST", f"{forecast}/cancel")
        assert waiting.result().status == 200


def test_clients_with_no_token_hold_little_and_keep_nobody_out(cluster):
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
    node = cluster.nodes[2]
    open_socket = Client(node.url, None).open_socket
    with open_socket() as long:
        long.sendall(b"GET /v1/health HTTP/1.1\r\nPadding: " + b"a" * 20_000)
        assert long.recv(12) == b"HTTP/1.1 431"
    # Each of these requests waits for the ledger, and a connection serves them one after another.
    wrong = b"GET /v1/status HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer wrong\r\n\r\n" * 200
    with contextlib.ExitStack() as stack:
        strangers = [stack.enter_context(open_socket()) for _ in range(2100)]
        for stranger in strangers:
            with contextlib.suppress(ConnectionError):
                stranger.sendall(wrong)
        Client(node.url, cluster.token).ok("GET", "/v1/status")
        Client(node.url, cluster.token).ok("GET", "/v1/health")


def test_idle_connections_keep_nobody_out(cluster):
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
    node = cluster.nodes[1]
    with contextlib.ExitStack() as stack:
        open_socket = Client(node.url, None).open_socket
        idle = [stack.enter_context(open_socket()) for _ in range(2100)]
        Client(node.url, cluster.token).ok("GET", "/v1/simulations")
        assert idle[0].recv(1) == b""
        idle[-1].sendall(b"GET /v1/health HTTP/1.1\r\nHost: a\r\n\r\n")
        assert idle[-1].recv(12) == b"HTTP/1.1 200"
