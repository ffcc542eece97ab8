"""An address that is not one of the cluster's nodes gets no token, and fails no call."""

import contextlib
import socket
import socketserver
import ssl
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import aiohttp
import pytest
import trustme
import xarray as xr

import stratus
from cluster.cases import Case, nudging
from stratus.client.connections import Attempt


@contextlib.contextmanager
def serving(port, handle):
    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address = daemon_threads = True

        def finish_request(self, link, _):
            with contextlib.suppress(OSError):
                handle(link)

    with Server(("127.0.0.1", port), None) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"https://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


@contextlib.contextmanager
def listening(port):
    """Another server, for HTTP and HTTPS alike. It records what it hears, and refuses it."""
    heard, own = [], ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    trustme.CA().issue_cert("127.0.0.1").configure_cert(own)

    def handle(link):
        heard.append(first := link.recv(1, socket.MSG_PEEK))
        with own.wrap_socket(link, server_side=True) if first == b"\x16" else link as opened:
            heard.append(opened.recv(1 << 16))
            opened.sendall(b"HTTP/1.0 401 No\r\n\r\n")

    with serving(port, handle) as url:
        yield url, heard
    assert b"HTTP/1" not in b"".join(heard)


@contextlib.contextmanager
def tunnel(port, node):
    heard = []

    def copy(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                heard.append(data)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def handle(link):
        with socket.create_connection(("127.0.0.1", node.http_port)) as onward:
            threading.Thread(target=copy, args=(onward, link), daemon=True).start()
            copy(link, onward)

    with serving(port, handle) as url:
        yield url, heard


@pytest.fixture(scope="module")
def wounded():
    """A cluster whose node 2 is stopped, and whose node 3 has left."""
    with stratus.LocalCluster(4, threads=1) as cluster:
        cluster.nodes[3].stop(drain=True)
        cluster.nodes[2].kill()
        yield cluster


@pytest.mark.parametrize("index", [2, 3])
@pytest.mark.parametrize("scheme", ["http", "https"])
def test_whoever_has_a_stopped_nodes_port_gets_no_token(wounded, index, scheme):
    with listening(wounded.nodes[index].http_port) as (url, heard):
        while not heard:
            client = stratus.connect(wounded.dir, discover=False)
            for _ in wounded.nodes:
                assert client.simulations() == []
        with pytest.raises(stratus.AccessError, match="not trusted"):
            stratus.connect(url.replace("https", scheme), wounded.token)


@pytest.mark.parametrize("has_ca", [False, True])
def test_curl_gives_a_stranger_no_token(wounded, has_ca):
    curl = ["curl", "-s", "-H", "@-", *["--cacert", wounded.dir / "ca.pem"] * has_ca]
    with listening(wounded.nodes[2].http_port) as (url, heard):
        header = f"Authorization: Bearer {wounded.token}".encode()
        assert subprocess.run([*curl, url], input=header).returncode == 60
    assert heard


@pytest.mark.filterwarnings("ignore")
def test_xarray_takes_no_cells_from_a_stranger_and_gives_it_no_token(wounded, name):
    store = urlsplit(wounded.simulation(name, nudging(), Case().initial).url()).path
    with (
        listening(wounded.nodes[2].http_port) as (url, _),
        pytest.raises(aiohttp.ClientConnectorCertificateError),
    ):
        xr.open_zarr(url + store, storage_options=wounded.storage_options)
    wounded.open(name).delete()


def test_a_tunnel_is_used_and_reads_nothing(wounded):
    with tunnel(0, wounded.nodes[0]) as (url, heard):
        client = stratus.connect(url, wounded.token, ca=wounded.dir / "ca.pem", discover=False)
        assert client.url == url
    assert wounded.token.encode() not in b"".join(heard)


def test_strangers_at_most_addresses_do_not_end_a_wait_for_the_clients_own_nodes():
    with stratus.LocalCluster(3, threads=1) as cluster, contextlib.ExitStack() as stack:
        client = stratus.connect(cluster.dir)
        for node in cluster.nodes[1:]:
            node.kill()
            stack.enter_context(listening(node.http_port))
        for silence in cluster.nodes[0].pause, cluster.nodes[0].kill:
            silence()
            with pytest.raises(stratus.UnavailableError, match="not trusted"):
                client._transport.json("GET", "/v1/simulations", timeout_s=3)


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
        hung = [f"https://127.0.0.1:{server.getsockname()[1]}" for server in servers]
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


def test_a_wrong_token_is_an_access_error_beside_stopped_nodes(wounded):
    with pytest.raises(stratus.AccessError, match="unknown or revoked"):
        stratus.connect([node.url for node in wounded.nodes[1:]], "stratus_made-up")


def test_a_declaration_of_lost_voters_gives_a_stranger_no_token(wounded):
    with listening(wounded.nodes[2].http_port) as (url, _):
        command = [
            sys.executable,
            "-m",
            "stratus",
            "declare-lost",
            url,
            "0",
            "0:1.1",
            "--machines=3",
        ]
        done = subprocess.run([*command, "--cluster", wounded.dir], capture_output=True, text=True)
    assert "not trusted" in done.stderr
