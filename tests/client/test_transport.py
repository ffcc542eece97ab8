"""Failing over and hedging, against servers that misbehave in one chosen way."""

import gc
import json
import socket
import sys
import threading
import time
import weakref
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

import stratus
from cluster.cases import eventually
from stratus.client.connections import Answer, Attempt
from stratus.client.credential import Credential
from stratus.client.endpoints import REGULARS, Endpoints, LatencyTracker
from stratus.client.transport import MIN_LARGE_BODY_BYTES, Request, Transport


@pytest.fixture
def stack(monkeypatch):
    monkeypatch.setenv("STRATUS_PLAIN_HTTP", "1")  # These servers speak raw HTTP.
    with ExitStack() as stack:
        yield stack


def answering(stack, *statuses, avoid=()):
    """A server that responds with these statuses in turn, and then repeats the last."""
    asked = []

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self):
            asked.append(len(self.rfile.read(int(self.headers["Content-Length"]))))
            status = statuses[min(len(asked), len(statuses)) - 1]
            body = json.dumps({"error": {"message": f"because of {status}"}}).encode()
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.send_header("Stratus-Avoid", " ".join(avoid))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_):
            pass

    server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
    threading.Thread(target=server.serve_forever, args=[0.01]).start()
    stack.callback(server.shutdown)
    return f"http://127.0.0.1:{server.server_port}", asked


def silent(stack, *, listening):
    """A server that acts as a paused node (accepts, never reads) or a dead one (refuses)."""
    server = stack.enter_context(socket.socket())
    server.bind(("127.0.0.1", 0))
    if listening:
        server.listen()
    return f"http://127.0.0.1:{server.getsockname()[1]}"


def post(urls, times=1, timeout_s=300, body=b"{}", **expectations):
    transport = Transport(urls, Credential.of("token"), timeout_s=timeout_s, discover=False)
    return {transport.send(Request("POST", "/", body, **expectations))[0] for _ in range(times)}


def test_dead_and_paused_nodes_are_passed_over_even_in_the_middle_of_an_upload(stack):
    good, asked = answering(stack, 200)
    bad = [silent(stack, listening=listening) for listening in (True, False, True, False)]
    assert post([good, *bad], times=5, body=bytes(8 << 20)) == {good}
    assert set(asked) == {8 << 20}


def test_bulk_requests_leave_a_preferred_node_only_if_it_is_paused(stack):
    (near, _), (far, _), body = answering(stack, 200), answering(stack, 200), bytes(8 << 20)
    assert post([near, far], times=6, body=body, preferred=(near,)) == {near}
    paused = silent(stack, listening=True)
    transport = Transport([paused, far], Credential.of("token"), discover=False)
    with ThreadPoolExecutor(6) as pool:
        answers = pool.map(transport.send, [Request("POST", "/", body, preferred=(paused,))] * 6)
    assert {url for url, _ in answers} == {far}


def test_a_paused_nearby_node_is_left_before_the_usual_first_hedge(stack, monkeypatch):
    monkeypatch.setattr("stratus.client.endpoints.FIRST_HEDGE_S", 1000)
    monkeypatch.setattr("stratus.client.endpoints.NEARBY_HASTE", 2000)
    paused, (far, _) = silent(stack, listening=True), answering(stack, 200)
    assert post([paused, far], timeout_s=60, kind="batch", preferred=(paused,)) == {far}


def test_of_many_late_bulk_requests_only_one_is_hedged(stack, monkeypatch):
    urls, sent, send = [silent(stack, listening=True) for _ in range(2)], [], Attempt.send
    transport = Transport(urls, Credential.of("token"), timeout_s=6, discover=False)

    def noted(attempt, *arguments, **options):
        sent.extend([] if any(call.done() for call in calls) else [attempt.url])
        return send(attempt, *arguments, **options)

    monkeypatch.setattr(Attempt, "send", noted)
    request, calls = Request("POST", "/", bytes(2 << 20), preferred=(urls[0],)), []
    with ThreadPoolExecutor(4) as pool:
        calls.append(pool.submit(transport.send, request))
        eventually(lambda: urls[1] in sent)
        calls += [pool.submit(transport.send, request, 2) for _ in range(3)]
    assert sent.count(urls[1]) == 1


def test_uploads_that_share_a_slow_link_are_cut_down_to_one(stack, monkeypatch):
    size, began = 1 << 40, time.monotonic()
    started, abandoned = [], []

    def send(attempt, *_, **__):
        """Ends only when it has had the link to itself."""
        started.append(attempt)
        eventually(lambda: attempt in abandoned or len(started) - 1 == len(abandoned) > 0)
        if attempt in abandoned:
            raise ConnectionAbortedError
        return Answer(200, b"whole")

    monkeypatch.setattr("stratus.client.endpoints.MIN_BYTES_PER_S", 10 * size)
    monkeypatch.setattr(Attempt, "send", send)
    monkeypatch.setattr(Attempt, "abandon", lambda attempt: abandoned.append(attempt))
    monkeypatch.setattr(Attempt, "moved_bytes", lambda _: int((time.monotonic() - began) * 1e6))
    urls = [silent(stack, listening=True) for _ in range(3)]
    post(urls, timeout_s=60, answer_bytes=size)
    assert len(started) == 2


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux counts a connection's bytes")
def test_an_attempt_counts_the_bytes_that_have_reached_its_node(stack):
    url, size = silent(stack, listening=True), 64 << 20
    attempt = Attempt(Transport([url], Credential.of("token")).pool, url)
    with ThreadPoolExecutor(1) as pool, ExitStack() as ending:
        ending.callback(attempt.abandon)
        pool.submit(attempt.send, "POST", "/", {}, bytes(size), reuse=False)
        eventually(lambda: attempt.moved_bytes() > 10_000)
        assert attempt.moved_bytes() < size


def test_more_paused_nodes_than_may_be_asked_at_once_do_not_block_a_call(stack):
    good, _ = answering(stack, 200)
    assert post([good, *(silent(stack, listening=True) for _ in range(4))], times=3) == {good}


def test_a_busy_or_unavailable_node_is_asked_again(stack):
    url, asked = answering(stack, 503, 429, 200)
    post([url])
    assert len(asked) == 3


def test_a_refusal_is_final(stack):
    url, asked = answering(stack, 409)
    with pytest.raises(stratus.ConflictError, match="because of 409"):
        post([url])
    assert len(asked) == 1


def test_giving_up_repeats_what_the_cluster_said(stack):
    urls = [answering(stack, 503)[0], silent(stack, listening=False)]
    with pytest.raises(stratus.UnavailableError, match=r"because of 503.*safe to repeat"):
        post(urls, timeout_s=3)


def test_a_request_that_is_not_repeatable_is_sent_once(stack):
    url, asked = answering(stack, 503, 200)
    with pytest.raises(stratus.UnavailableError, match="look first"):
        post([url, silent(stack, listening=False)], repeatable=False)
    assert len(asked) == 1


def test_hedging_backs_off_when_every_answer_is_slow_but_not_for_one():
    latencies = LatencyTracker()
    for took_s in 0.5, 0.5, 60:
        latencies.record("batch", 1000, took_s)
    assert latencies.hedge_after_s("batch", 1000) == 1.5
    for _ in range(3):
        latencies.record("batch", 1000, 60)
    assert latencies.hedge_after_s("batch", 1000) == 180


def test_a_client_keeps_to_a_few_nodes_of_many_until_those_fail():
    urls = [f"http://node-{number}" for number in range(1000)]
    endpoints = Endpoints(urls[:1])
    regulars = set()
    for _ in range(3):
        endpoints.learn(well=urls, unwell=[])
        regulars |= {endpoints.choose(tried=[], busy=[]) for _ in range(100)}
    assert len(regulars) == REGULARS
    for url in regulars:
        endpoints.avoid(url)
    assert endpoints.choose(tried=[], busy=[]) not in regulars


def test_large_bodies_go_to_every_node_but_those_whose_machines_are_sending(stack):
    sending, asked = answering(stack, 200)
    others = [answering(stack, 200, avoid=[sending])[0] for _ in range(REGULARS + 4)]
    used = post([sending, *others], times=3 * len(others), body=bytes(MIN_LARGE_BODY_BYTES))
    assert len(used) > REGULARS
    # The first request may come before any response.
    assert len(asked) <= 1


@pytest.mark.parametrize(
    ("earlier", "error"), [(429, stratus.CapacityError), (503, stratus.UnavailableError)]
)
def test_a_batch_is_refused_for_room_only_if_no_earlier_attempt_can_take_effect(
    stack, earlier, error
):
    url, _ = answering(stack, earlier, 507)
    with pytest.raises(error, match="because of 507"):
        post([url, silent(stack, listening=False)], kind="batch")


def test_a_failed_attempt_does_not_keep_its_body_until_a_garbage_collection(stack):
    (good, _), dead = answering(stack, 200), silent(stack, listening=False)
    gc.disable()
    stack.callback(gc.enable)
    kept = weakref.ref(body := memoryview(b"{}"))
    post([good, dead], body=body, preferred=(dead,))
    del body
    eventually(lambda: kept() is None)
