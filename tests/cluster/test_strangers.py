"""An address that is not one of the cluster's nodes gets no token, and fails no call."""

import base64
import contextlib
import hmac
import http.client
import io
import json
import os
import pickle
import socket
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlencode, urlsplit

import pytest
import xarray as xr

import stratus
from cluster.cases import Case, eventually, nudging
from http_api.client import Client
from stratus.client.connections import Attempt
from stratus.client.proof import CLUSTER_HEADER, Verifier


@contextlib.contextmanager
def listening(port, node=None, *, lies=False, closes=False, own_status=200, cluster_id=None):
    """A program that records what it hears, and passes it on to `node` if there is one."""
    heard = []

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.0" if closes else "HTTP/1.1"

        def do_GET(self):
            heard.append(f"{self.path} {self.headers}")
            status, body, url = own_status, b"{}", urlsplit(self.path)
            if node is not None:
                query = dict(parse_qsl(url.query))
                query |= {"dialled": urlsplit(node.url).netloc} if lies else {}
                link = http.client.HTTPConnection(urlsplit(node.url).netloc)
                link.request("GET", f"{url.path}?{urlencode(query)}", headers=dict(self.headers))
                with contextlib.closing(link), link.getresponse() as answer:
                    status, body = answer.status, answer.read()
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            if cluster_id is not None:
                self.send_header(CLUSTER_HEADER, cluster_id)
            self.end_headers()
            self.wfile.write(body)

        do_POST = do_GET

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", port), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", heard
        finally:
            server.shutdown()


@pytest.fixture(scope="module")
def wounded():
    """A cluster whose node 2 is stopped, and whose node 3 has left."""
    with stratus.LocalCluster(4, threads=1) as cluster:
        cluster.nodes[3].stop(drain=True)
        cluster.nodes[2].kill()
        yield cluster


@pytest.mark.parametrize("index", [2, 3])
@pytest.mark.parametrize(("relays", "lies"), [(False, False), (True, False), (True, True)])
def test_whoever_has_a_stopped_nodes_port_gets_no_token(wounded, index, relays, lies):
    stopped, running = wounded.nodes[index], wounded.nodes[0] if relays else None
    with listening(stopped.http_port, running, lies=lies) as (url, heard):
        while not heard:
            client = stratus.connect(wounded.dir, discover=False)
            for _ in wounded.nodes:
                assert client.simulations() == []
        if index == 2:
            with pytest.raises(stratus.AccessError):
                stratus.connect(url, wounded.token)
    assert wounded.token not in str(heard)


def test_strangers_who_refuse_the_token_in_the_clusters_name_are_passed_over():
    with stratus.LocalCluster(5, threads=1) as cluster, contextlib.ExitStack() as stack:
        secret = cluster.create_token("ada", "read")
        client = stratus.connect([node.url for node in cluster.nodes], secret)
        refusal = Client(cluster.nodes[0].url, None).send("GET", "/v1/whoami?a")
        forgery, strangers = {"own_status": 401, "cluster_id": refusal.headers[CLUSTER_HEADER]}, []
        for node in cluster.nodes[3:]:
            node.kill()
            strangers.append(stack.enter_context(listening(node.http_port, **forgery))[1])
        for node in cluster.nodes[:3]:
            client._transport.endpoints.avoid(node.url)
        assert client.simulations() == []
        assert all(strangers)
        cluster.revoke_token("ada")
        with pytest.raises(stratus.AccessError):
            client.simulations()


def test_a_node_that_knows_no_proofs_is_said_to_need_an_upgrade():
    with listening(0, own_status=401) as (url, heard):
        with pytest.raises(stratus.AccessError, match="upgrade"):
            stratus.connect(url, "a-secret")
        assert "a-secret" not in str(heard)


def test_no_proof_is_given_for_the_ipv6_twin_of_a_nodes_address(wounded):
    for port, status in (wounded.nodes[2].http_port, 403), (1, 200):
        _, path = Verifier(wounded.token, [], None).challenge(f"[::1]:{port}")
        assert Client(wounded.nodes[0].url, None).send("GET", path).status == status
    by_name = f"http://localhost:{wounded.nodes[0].http_port}"
    assert stratus.connect(by_name, wounded.token, discover=False).simulations() == []


def test_a_tunnel_that_the_user_names_is_used(cluster):
    with listening(0, cluster.nodes[0]) as (url, _):
        assert stratus.connect(url, cluster.token, discover=False).url == url


def test_a_proxy_that_closes_each_connection_is_used(cluster):
    with listening(0, cluster.nodes[0], closes=True) as (url, _):
        client = stratus.connect(url, cluster.token, discover=False)
        login = client.storage_options["headers"]["Authorization"].split()[1]
        assert Client(url, login).ok("GET", "/v1/whoami")["role"] == "admin"


def test_the_login_behind_a_proxy_that_closes_each_connection_is_not_the_token(cluster):
    with listening(0, cluster.nodes[0], closes=True) as (url, _):
        client = stratus.connect(url, cluster.token, discover=False)
        for each in client, pickle.loads(pickle.dumps(client)):
            login = each.storage_options["headers"]["Authorization"].split()[1]
            assert cluster.token not in login
            assert Client(url, login).ok("GET", "/v1/whoami")["role"] == "admin"


def test_the_login_of_a_client_that_nodes_see_under_two_accounts_is_not_the_token(cluster):
    client, own = stratus.connect(cluster.url, cluster.token), os.geteuid()
    for accounts, status in ([own, own + 1], 200), ([own + 1, own + 2], 401):
        client._transport.pool.verifier.accounts = set(map(str, accounts))
        login = client.storage_options["headers"]["Authorization"].split()[1]
        assert cluster.token not in login
        assert Client(cluster.url, login).send("GET", "/v1/whoami").status == status


def test_a_stranger_who_answers_before_a_closing_proxy_returns_has_no_say_in_the_login(wounded):
    port, running = wounded.nodes[3].http_port, wounded.nodes[0]
    with listening(port, running, closes=True) as (url, _):
        client = pickle.loads(pickle.dumps(stratus.connect(url, wounded.token, discover=False)))
    verifier, attempt = client._transport.pool.verifier, Attempt(client._transport.pool, url)
    with ThreadPoolExecutor() as pool:
        with socket.create_server(("127.0.0.1", port)) as stranger:
            asking = "GET", "/v1/whoami", client._transport.headers, None
            outcome = pool.submit(attempt.send, *asking, reuse=False)
            while (victim := stranger.accept()[0]).getpeername() != own_address(attempt):
                victim.close()
        with victim, listening(port, running, closes=True):
            # This is what a node would sign for a relay of another account.
            proof = Client(running.url, None).ok("GET", victim.recv(1 << 16).split()[1].decode())
            signed = f"{proof['signed'].rpartition(' ')[0]} {os.geteuid() + 1}"
            code = hmac.digest(verifier._hash, signed.encode(), "sha256")
            body = {"signed": signed, "proof": base64.urlsafe_b64encode(code).decode().rstrip("=")}
            victim.sendall(b"HTTP/1.0 200 OK\r\n\r\n" + json.dumps(body).encode())
            victim.close()
            assert outcome.result().status == 200
    assert verifier.accounts == {str(os.geteuid())}


def test_another_cluster_at_an_old_address_fails_no_call(wounded):
    def take_the_port(node):
        node.http_port = wounded.nodes[3].http_port if node.index == 0 else node.http_port

    with stratus.LocalCluster(2, configure=take_the_port, threads=1):
        client = stratus.connect(wounded.dir, discover=False)
        # These calls are never hedged, so a refusal by the other cluster would end one.
        for number in range(8):
            client.create_token(f"user-{number}")


def test_a_wrong_or_revoked_token_is_still_an_access_error(cluster, name):
    with pytest.raises(stratus.AccessError, match="unknown or revoked"):
        stratus.connect(cluster.dir, "stratus_made-up")
    ada = stratus.connect(cluster.url, cluster.create_token(name))
    cluster.revoke_token(name)
    ada.close()
    with pytest.raises(stratus.AccessError, match="unknown or revoked"):
        ada.simulations()


@pytest.mark.parametrize("call", ["connect", "simulations", "create_token"])
def test_a_bad_token_is_an_access_error_beside_nodes_that_hang(cluster, name, monkeypatch, call):
    urls = [node.url for node in cluster.nodes[:2]]
    client = stratus.connect(urls, cluster.create_token(name), discover=False)
    cluster.revoke_token(name)
    client.close()
    monkeypatch.setattr(Attempt, "CONNECT_TIMEOUT_S", 2)
    with contextlib.ExitStack() as stack:
        # The system accepts connections for such a socket, as it does for a paused node.
        servers = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in urls]
        hung = [f"http://127.0.0.1:{server.getsockname()[1]}" for server in servers]
        client._transport.endpoints.add(hung)
        calls = {
            "connect": lambda: stratus.connect([*urls, hung[0]], "stratus_made-up"),
            "simulations": client.simulations,
            "create_token": lambda: client.create_token("other"),
        }
        with pytest.raises(stratus.AccessError, match="unknown or revoked"):
            calls[call]()


def test_run_and_wait_keep_their_limit_when_the_cluster_falls_silent():
    with stratus.LocalCluster(2, threads=1, timeout_s=10_000) as cluster:
        simulation = cluster.simulation("silent", nudging(), Case().initial, retention=0)
        simulation.run(1)
        with ThreadPoolExecutor() as pool:
            calls = simulation.run, simulation.wait
            waits = [pool.submit(call, 10**7, timeout_s=3) for call in calls]
            simulation.wait(2)
            for node in cluster.nodes:
                node.pause()
            waits += [pool.submit(call, 10**7, timeout_s=1) for call in calls]
            try:
                for wait in waits:
                    assert isinstance(wait.exception(timeout=120), stratus.UnavailableError)
            finally:
                cluster.close()


@pytest.mark.parametrize("is_proxy", [False, True])
def test_another_users_relay_at_a_drained_nodes_url_gets_no_token(wounded, monkeypatch, is_proxy):
    with listening(wounded.nodes[3].http_port, wounded.nodes[0]) as (url, heard):
        client = stratus.connect(url, wounded.token, discover=False)
        client.close()
        client._transport.pool.verifier.proxies.update([url] * is_proxy)
        heard.clear()
        # From here on, the listener's account counts as another user's.
        monkeypatch.setattr("stratus.client.proof.FIRST_USER", 0, raising=False)
        monkeypatch.setattr("os.geteuid", lambda: -1)
        with pytest.raises(stratus.Error, match="another user"):
            client._transport.json("GET", "/v1/simulations", timeout_s=3)
    assert wounded.token not in str(heard)


def test_strangers_at_most_addresses_do_not_end_a_wait_for_the_clients_own_nodes():
    with stratus.LocalCluster(3, threads=1) as cluster, contextlib.ExitStack() as stack:
        client = stratus.connect(cluster.dir)
        for node in cluster.nodes:
            node.kill()
        for node in cluster.nodes[1:]:
            stack.enter_context(listening(node.http_port))
        with pytest.raises(stratus.UnavailableError, match="did not prove"):
            client._transport.json("GET", "/v1/simulations", timeout_s=3)


def test_a_stranger_who_gives_the_port_back_cannot_have_the_restarted_node_vouch_for_it():
    with stratus.LocalCluster(3, threads=1) as cluster, ThreadPoolExecutor() as pool:
        node = cluster.nodes[2]
        node.kill()
        attempt = Attempt(cluster._transport.pool, node.url)
        with socket.create_server(("127.0.0.1", node.http_port)) as stranger:
            asking = "GET", "/v1/whoami", cluster._transport.headers, None
            outcome = pool.submit(attempt.send, *asking, reuse=False)
            # The cluster's own client may call too.
            while (victim := stranger.accept()[0]).getpeername() != own_address(attempt):
                victim.close()
        with victim:
            challenge = victim.recv(1 << 16).split()[1].decode()
            node.start()
            proof = Client(node.url, None).send("GET", challenge).body
            victim.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(proof), proof))
            assert victim.recv(1 << 16) == b""
        assert "passes requests on" in str(outcome.exception())


def own_address(attempt):
    return eventually(lambda: attempt._socket).getsockname()


def test_a_declaration_of_lost_voters_gives_a_stranger_no_token(wounded):
    with listening(wounded.nodes[2].http_port) as (url, heard):
        command = [sys.executable, "-m", "stratus", "declare-lost", url, "0", "0:1.1"]
        done = subprocess.run([*command, "--cluster", wounded.dir], capture_output=True, text=True)
    assert "did not prove" in done.stderr
    assert wounded.token not in str(heard)


@pytest.mark.filterwarnings("ignore")
def test_what_xarray_sends_to_a_stranger_works_from_no_other_account(wounded, name):
    ada = stratus.connect(wounded.dir, wounded.create_token(name))
    store = urlsplit(ada.simulation(name, nudging(), Case().initial).url()).path
    options, running = ada.storage_options, wounded.nodes[0].url
    with listening(wounded.nodes[2].http_port) as (url, heard), contextlib.suppress(Exception):
        xr.open_zarr(url + store, storage_options=options)
    login = options["headers"]["Authorization"].split()[1]
    assert login in str(heard)
    assert ada.token not in str(heard)
    assert Client(running, login).ok("GET", "/v1/whoami")["name"] == name
    assert stratus.connect(running, login, discover=False).open(name).committed == 0

    # A thief can present another account's login as it is, or put its own account into it.
    ada._transport.pool.verifier.accounts = {str(os.geteuid() + 1)}
    stolen = ada.storage_options["headers"]["Authorization"].split()[1]
    for attempt in stolen, stolen.replace(f".{os.geteuid() + 1}.", f".{os.geteuid()}."):
        assert Client(running, attempt).send("GET", "/v1/whoami").status == 401
    if os.geteuid() == 0:
        curl = ["curl", "-s", "-H", "@-", f"{running}/v1/whoami"]
        header = f"Authorization: Bearer {login}".encode()
        assert b"only on loopback" in subprocess.check_output(curl, input=header, user=65534)
    wounded.revoke_token(name)
    assert Client(running, login).send("GET", "/v1/simulations").status == 401


@pytest.mark.parametrize("header", [b"", b"Connection: close\r\n"], ids=["tunnel", "proxy"])
def test_a_stranger_who_relays_a_proof_and_hangs_up_has_no_say_in_the_login(wounded, header):
    port, running = wounded.nodes[3].http_port, wounded.nodes[0]
    with listening(port, running) as (url, _):
        connected = stratus.connect(url, wounded.token, discover=False)
    # A copy, such as a dask worker has, knows no account yet.
    client = pickle.loads(pickle.dumps(connected))
    attempt = Attempt(client._transport.pool, url)
    with ThreadPoolExecutor() as pool:
        with socket.create_server(("127.0.0.1", port)) as stranger:
            asking = "GET", "/v1/whoami", client._transport.headers, None
            outcome = pool.submit(attempt.send, *asking, reuse=False)
            while (victim := stranger.accept()[0]).getpeername() != own_address(attempt):
                victim.close()
        with victim:
            proof = Client(running.url, None).send("GET", victim.recv(1 << 16).split()[1].decode())
            head = b"HTTP/1.1 200 OK\r\n%sContent-Length: %d\r\n\r\n" % (header, len(proof.body))
            # The proof leaves only as the socket is closed, and a closed socket has no owner.
            victim.sendall(head + proof.body, socket.MSG_MORE)
        assert outcome.exception()
    assert not client._transport.pool.verifier.accounts
    with listening(port, running):
        assert wounded.token not in str(client.storage_options)


def test_a_stranger_who_leaves_a_response_behind_a_proof_is_not_believed(wounded):
    port, running = wounded.nodes[3].http_port, wounded.nodes[0]
    with listening(port, running) as (url, _):
        client = pickle.loads(pickle.dumps(stratus.connect(url, wounded.token, discover=False)))
    attempt = Attempt(client._transport.pool, url)
    with ThreadPoolExecutor() as pool:
        with socket.create_server(("127.0.0.1", port)) as stranger:
            asking = "GET", "/v1/whoami", client._transport.headers, None
            outcome = pool.submit(attempt.send, *asking, reuse=False)
            while (victim := stranger.accept()[0]).getpeername() != own_address(attempt):
                victim.close()
        with victim:
            proof = Client(running.url, None).send("GET", victim.recv(1 << 16).split()[1].decode())
            # The proof fills the client's buffer exactly, so what follows stays in its socket.
            head = b"HTTP/1.1 200 OK\r\nContent-Length: %6d\r\n\r\n"
            padded = proof.body.ljust(io.DEFAULT_BUFFER_SIZE - len(head % 0))
            victim.sendall(head % len(padded) + padded + head % 2 + b"{}", socket.MSG_MORE)
        assert outcome.exception()
    assert not client._transport.pool.verifier.accounts


def test_the_command_prints_a_login_for_curl_and_browsers(cluster):
    command = [sys.executable, "-m", "stratus", "token", "login", "--cluster", cluster.dir]
    login = subprocess.check_output(command, text=True).strip()
    assert cluster.token not in login
    assert Client(cluster.url, login).ok("GET", "/v1/whoami")["role"] == "admin"
