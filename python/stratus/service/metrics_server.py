"""Serves the metrics to the tokens to which the cluster shows the simulation's."""

import contextlib
import ipaddress
import socket
import ssl
import threading
from collections.abc import Callable
from http.server import ThreadingHTTPServer
from pathlib import Path
from typing import Any

from prometheus_client import MetricsHandler
from prometheus_client.parser import text_string_to_metric_families

from stratus import errors
from stratus.client.cluster import Cluster
from stratus.client.transport import Request
from stratus.service.metrics import REGISTRY

#: How long a client may stay silent.
IDLE_TIMEOUT_S = 10


class Viewers:
    """Asks the cluster about each token, every time, since it may just have been revoked."""

    def __init__(self, connect: Callable[[str], Cluster], name: str) -> None:
        self._connect, self._name = connect, name

    def admits(self, token: str) -> bool:
        """Raises if the cluster cannot tell."""
        try:
            return bool(token) and self._sees_simulation(token)
        except errors.AccessError:
            return False

    def _sees_simulation(self, token: str) -> bool:
        with self._connect(token) as cluster:
            # Only a node that has a leader answers the first request.
            url, _ = cluster._transport.send(Request("GET", "/v1/nodes"))
            _, page = cluster._transport.send(Request("GET", "/metrics", preferred=(url,)))
        families = {it.name: it.samples for it in text_string_to_metric_families(page.decode())}
        if families.keys() == {"stratus_leader_reachable"}:
            raise errors.UnavailableError("No leader confirms the token.")
        # Other families label any simulation of a high priority "forecast", for every token.
        samples = families.get("stratus_simulation_committed", [])
        return any(it.labels.get("simulation") == self._name for it in samples)


def serve_metrics(address: str, certificate: Path | None, viewers: Viewers) -> None:
    """Listens in the background. Tokens cross a network only under TLS."""

    class Handler(MetricsHandler):
        registry, timeout = REGISTRY, IDLE_TIMEOUT_S

        def handle(self) -> None:
            with contextlib.suppress(OSError):
                super().handle()

        def do_GET(self) -> None:
            scheme, _, token = self.headers.get("Authorization", "").partition(" ")
            try:
                is_admitted = scheme.lower() == "bearer" and viewers.admits(token.strip())
            except errors.Error:
                return self.send_error(503, "The cluster cannot confirm the token")
            if is_admitted:
                return super().do_GET()
            self.send_response(401)
            self.send_header("WWW-Authenticate", "Bearer")
            self.end_headers()

    host, _, port = address.rpartition(":")
    if not (host and port.isdecimal() and int(port) < 2**16):
        raise errors.InvalidError(f"--metrics is an address such as 127.0.0.1:7472, not {address}.")
    try:
        found: Any = socket.getaddrinfo(host.strip("[]"), int(port), type=socket.SOCK_STREAM)[0]
        if not certificate and not ipaddress.ip_address(found[4][0]).is_loopback:
            raise errors.InvalidError(
                f"Tokens would reach {address} unencrypted. Give --metrics-tls, or use 127.0.0.1."
            )

        class Server(ThreadingHTTPServer):
            address_family = found[0]

        server = Server(found[4], Handler)
        if certificate:
            (context := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(certificate)
            server.socket = context.wrap_socket(
                server.socket, server_side=True, do_handshake_on_connect=False
            )
    except OSError as error:
        raise errors.InvalidError(f"Cannot serve metrics at {address}: {error}") from error
    threading.Thread(target=server.serve_forever, daemon=True).start()
