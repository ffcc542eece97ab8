"""Relays the dashboard to a browser on this machine, which then needs no certificate or token.

The browser speaks plain HTTP to a loopback port that this process holds. It knows only the secret
in its URL, which ends with this process, so whoever has the port later learns nothing of use.
"""

import contextlib
import hmac
import http.server
import json
import re
import secrets
import threading
from collections.abc import Mapping

from stratus import errors
from stratus.client.connections import Answer
from stratus.client.transport import Request, Transport

TIMEOUT_S = 5.0
#: A node looks for the leader for 3 s, and the page waits for 6 s.
SECOND_NODE_TIMEOUT_S = 1.5
#: The requests that only read, although their method is POST.
_READS = re.compile(r"/v1/simulations/~\d+/iterations/(newest/pin|\d+/products)")
_MAX_BODY_BYTES = 1 << 20
_RELAYED_HEADERS = "content-type", "content-security-policy", "x-content-type-options"


class Relay(http.server.ThreadingHTTPServer):
    """Serves the dashboard at `url` from a thread, until `close`. It changes nothing."""

    request_queue_size = 64

    def __init__(self, transport: Transport, port: int) -> None:
        super().__init__(("127.0.0.1", port), _Handler)
        self.transport, self.prefix = transport, f"/relay/{secrets.token_urlsafe(16)}/"
        self.url = f"http://127.0.0.1:{self.server_port}{self.prefix}"
        self._thread = threading.Thread(target=self.serve_forever, args=(0.1,), daemon=True)
        self._thread.start()

    def close(self) -> None:
        """Frees the port."""
        # A forked child has no such thread to wait for.
        if self._thread.is_alive():
            self.shutdown()
        self.server_close()


def ask(transport: Transport, request: Request) -> Answer:
    """Any node's answer. One node's word is not enough to say that there is no leader."""
    url, answer = transport.exchange(request, TIMEOUT_S)
    is_status = request.path == "/v1/status" and answer.status == 200
    if is_status and json.loads(answer.body)["leader"] is None:
        transport.endpoints.avoid(url)
        with contextlib.suppress(errors.Error):
            _, answer = transport.exchange(request, SECOND_NODE_TIMEOUT_S)
    return answer


class _Handler(http.server.BaseHTTPRequestHandler):
    server: Relay
    timeout = 60

    def do_GET(self) -> None:
        prefix = self.server.prefix
        if not hmac.compare_digest(self.path[: len(prefix)].encode(), prefix.encode()):
            return self._refuse(403, "forbidden", "open the link that `stratus dashboard` prints")
        path = "/" + self.path.removeprefix(prefix)
        if self.command != "GET" and not _READS.fullmatch(path):
            return self._refuse(403, "forbidden", "the dashboard's link only reads")
        length = self.headers.get("content-length", "0")
        if not (length.isdecimal() and len(length) < 9 and int(length) <= _MAX_BODY_BYTES):
            return self._refuse(413, "too_large", "the dashboard's link takes only small bodies")
        try:
            body = self.rfile.read(int(length)) if self.command == "POST" else None
            request = Request(self.command, path, body or None, kind="dashboard")
            answer = ask(self.server.transport, request)
        except errors.UnavailableError as error:
            why = f": {error.__cause__}." if error.code else ". See `stratus status`."
            return self._refuse(503, "unavailable", f"No node can answer{why}")
        except errors.Error as error:
            return self._refuse(503, "unavailable", str(error))
        return self._answer(answer.status, answer.headers, answer.body)

    def do_POST(self) -> None:
        self.do_GET()

    def log_message(self, format: str, *arguments: object) -> None:
        pass

    def _refuse(self, status: int, kind: str, message: str) -> None:
        body = json.dumps({"error": {"kind": kind, "message": message}}).encode()
        self._answer(status, {"content-type": "application/json"}, body)

    def _answer(self, status: int, headers: Mapping[str, str], body: bytes) -> None:
        self.send_response(status)
        for name in headers.keys() & _RELAYED_HEADERS:
            self.send_header(name, headers[name])
        self.send_header("content-length", str(len(body)))
        self.send_header("cache-control", "no-store")
        self.send_header("referrer-policy", "no-referrer")
        with contextlib.suppress(ConnectionError):
            self.end_headers()
            self.wfile.write(body)
