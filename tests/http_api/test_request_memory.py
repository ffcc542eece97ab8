"""Whatever a request makes a node hold is bounded, or is charged before it is held."""

import contextlib
import json
import re
import struct
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

import stratus
from http_api.client import Client, definition

MEMORY_MIB = 512


@pytest.fixture
def cluster():
    with stratus.LocalCluster(3, threads=1, memory=f"{MEMORY_MIB}MiB", disk="400MB") as cluster:
        yield cluster


def memory_mib(node, kind="VmHWM"):
    status = Path(f"/proc/{node.pid}/status").read_text()
    return int(re.findall(kind + r":\s+(\d+)", status)[0]) >> 10


def with_attribute(text):
    body = json.dumps(definition(metadata={"attributes": {"a": "VALUE"}}))
    return body.replace('"VALUE"', text).encode()


def one_key_objects(count):
    return "[" + ",".join(['{"":' * 20 + "0" + "}" * 20] * (count // 20)) + "]"


def test_a_connection_with_no_token_keeps_only_a_small_buffer(cluster):
    node = cluster.nodes[1]
    check = b"GET /v1/health HTTP/1.1\r\nHost: a\r\nPadding: " + b"a" * 15_000 + b"\r\n\r\n"
    before = memory_mib(node, "RssAnon")
    with contextlib.ExitStack() as stack:
        open_socket = Client(node.url, None).open_socket
        strangers = [stack.enter_context(open_socket()) for _ in range(500)]
        for stranger in strangers:
            stranger.sendall(check * 100)
        for stranger in strangers:
            answers = b""
            while answers.count(b"HTTP/1.1 ") < 100:
                answers += stranger.recv(1 << 16) or pytest.fail("the node hung up")
        assert memory_mib(node, "RssAnon") - before < 64


@pytest.mark.parametrize(
    "value",
    [one_key_objects(490_000), "[" * 100 + ",".join("0" * 400_000) + "]" * 100],
    ids=["objects", "depth"],
)
def test_json_bodies_are_charged_for_their_parsed_size(cluster, value):
    node, body = cluster.nodes[1], with_attribute(value)
    ada = Client(node.url, cluster.create_token("ada"))
    with ThreadPoolExecutor(4) as pool:
        answers = list(pool.map(lambda n: ada.send("PUT", f"/v1/simulations/s{n}", body), range(4)))
    assert {answer.status for answer in answers} <= {413, 429}
    assert memory_mib(node) < MEMORY_MIB
    assert cluster.simulations() == []


def test_forks_that_fail_with_long_source_lines_leave_every_node_small(cluster):
    doomed = stratus.Model(state={"t": "f4"})

    @doomed.aggregate
    def _(cell, total):
        cell.t *= 1e30

    ada = Client(cluster.nodes[0].url, cluster.create_token("ada"))
    cluster.set_limits("ada", disk_bytes=1 << 30)
    source = {"sites": [], "assignments": ["x" * 1_000_000], "missing_axes": 2}
    body = {"shape": [1], "model": doomed.compile(1).to_json() | {"source": source}}
    ada.ok("PUT", "/v1/simulations/base", body)
    ada.ok("PUT", "/v1/simulations/base/pieces/0", struct.pack("<f", 1e30))
    ada.run("/v1/simulations/base", 0)
    before = [memory_mib(node, "RssAnon") for node in cluster.nodes]
    for name in (f"fork-{number}" for number in range(100)):
        ada.ok("POST", "/v1/simulations/base/fork", {"name": name})
        now = ada.ok("POST", f"/v1/simulations/{name}/run", {"until": 1})
        while now["status"] != "failed":
            now = ada.ok("GET", f"/v1/simulations/{name}/wait?until=1")
    for node, first in zip(cluster.nodes, before, strict=True):
        assert memory_mib(node, "RssAnon") - first < 64


def test_stored_metadata_is_charged_while_it_is_parsed(cluster):
    node, body = cluster.nodes[1], with_attribute(one_key_objects(58_000))
    admin = Client(node.url, cluster.token)
    admin.ok("PUT", "/v1/simulations/described", body)
    # The peak depends on how far the requests overlap, so the charge itself is watched too.
    # An administrator's responses are not charged for their text.
    charged_bytes, parsed_bytes = 0, 58_000 * 640
    for _ in range(10):
        with ThreadPoolExecutor(8) as pool:
            asked = [pool.submit(admin.ok, "GET", "/v1/simulations/described") for _ in range(16)]
            while wait(asked, timeout=0.01).not_done:
                charged_bytes = max(charged_bytes, answer_bytes(admin))
        assert all(it.result()["metadata"] for it in asked)
        assert memory_mib(node) < MEMORY_MIB
        if charged_bytes >= parsed_bytes:
            return
    pytest.fail("the parsed metadata was never charged")


def answer_bytes(client):
    metrics = client.send("GET", "/metrics").body.decode()
    return float(re.findall(r"^stratus_http_answer_bytes (\S+)", metrics, re.MULTILINE)[0])


def test_a_refusal_that_is_never_read_holds_little(cluster):
    node = cluster.nodes[1]
    ada = Client(node.url, cluster.create_token("ada"))
    body = json.dumps(definition(metadata={"fields": {"a" * 15_000_000: {}}}))
    headers = {"Authorization": f"Bearer {ada.token}"}
    with contextlib.ExitStack() as stack:
        for _ in range(40):
            link = stack.enter_context(contextlib.closing(ada.connect()))
            link.request("PUT", "/v1/simulations/none", body, headers)
            assert stack.enter_context(link.getresponse()).status == 400
        assert memory_mib(node) < MEMORY_MIB


def test_lists_of_simulations_with_many_fields_are_built_one_entry_at_a_time(cluster):
    node = cluster.nodes[1]
    ada = Client(node.url, cluster.create_token("ada"))
    cluster.set_limits("ada", requests_per_s=10**6)
    body, names = definition(shape=[1]), [f"f{number}" for number in range(250)]
    for schema in "state", "observation":
        body["model"][schema] += [{"name": name, "dtype": "f4"} for name in names]
    body["model"]["statistics"] = [{"name": name, "quantum": 1.0} for name in names]
    ada.ok("PUT", "/v1/simulations/wide", body)
    ada.ok("PUT", "/v1/simulations/wide/pieces/0", bytes(12 + 4 * len(names)))
    ada.run("/v1/simulations/wide", 0)
    for number in range(200):
        ada.ok("POST", "/v1/simulations/wide/fork", {"name": f"fork-{number}"})
    before = memory_mib(node)
    with ThreadPoolExecutor(2) as pool:
        for listing in pool.map(ada.ok, ["GET"] * 2, ["/v1/simulations", "/v1/status"]):
            assert len(listing["simulations"]) == 201
    assert memory_mib(node) - before < 64


def test_a_users_requests_for_the_status_hold_few_views_of_the_cluster(cluster):
    admin = Client(cluster.url, cluster.token)
    path = admin.simulation("parent", shape=[1], retention=0)
    names = [f"fork-{number}" for number in range(100)]
    for name in names:
        admin.ok("POST", f"{path}/fork", {"name": name})
        admin.ok("POST", f"/v1/simulations/{name}/run", {"until": 200})
    for name in names:
        admin.run(f"/v1/simulations/{name}", 200)
    eve = Client(cluster.nodes[1].url, cluster.create_token("eve", "read"))
    before = sum(memory_mib(node, "VmRSS") for node in cluster.nodes)
    for node in cluster.nodes:
        Path(f"/proc/{node.pid}/clear_refs").write_text("5")
    with contextlib.ExitStack() as stack:
        links = [stack.enter_context(contextlib.closing(eve.connect())) for _ in range(250)]
        for link in links:
            link.connect()
        for link in links:
            link.request("GET", "/v1/status", headers={"Authorization": f"Bearer {eve.token}"})
        assert 200 in [stack.enter_context(link.getresponse()).status for link in links]
    assert sum(map(memory_mib, cluster.nodes)) - before < 40
