"""A bare HTTP client, which neither retries nor tries another node, and what it sends."""

import http.client
import io
import json
import secrets
import socket
import ssl
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlsplit

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import stratus
from stratus.client.trust import trusting_own_nodes

SHAPE = [40, 50]

model = stratus.Model(
    state={"t": "f4", "seen": "i8"},
    observation={"t": "f4"},
    transition={"pull": stratus.Sum(2**-24), "count": stratus.Sum(2**-24)},
    reach=1,
    lifetime=3,
)


@model.trigger
def trigger(obs, state, emit):
    for cell in stratus.nearby(obs):
        emit(cell, pull=obs.t - state.interpolate(obs).t, count=1.0)


@model.aggregate
def aggregate(cell, total):
    cell.t += total.pull / (total.count + 1)
    cell.seen += int(total.count)


@dataclass
class Answer:
    status: int
    body: bytes
    headers: http.client.HTTPMessage

    @property
    def json(self) -> Any:
        return json.loads(self.body)

    @property
    def error(self) -> tuple[int, str]:
        return self.status, self.json["error"]["kind"]


@dataclass
class Client:
    url: str
    token: str | None
    trust: ssl.SSLContext | None = None

    def __post_init__(self) -> None:
        self.trust = self.trust or trusting_own_nodes([self.url])

    def connect(self, timeout_s: float | None = 120) -> http.client.HTTPConnection:
        place = urlsplit(self.url)
        if place.scheme == "https":
            return http.client.HTTPSConnection(place.netloc, timeout=timeout_s, context=self.trust)
        return http.client.HTTPConnection(place.netloc, timeout=timeout_s)

    def open_socket(self) -> socket.socket:
        connection = self.connect(None)
        connection.connect()
        return connection.sock

    def send(self, method: str, path: str, body: Any = None, **headers: str) -> Answer:
        """One request. A change that must name its call is given a caller of its own."""
        is_destructive = path.endswith("/retention") or (
            method == "DELETE" and "/simulations/" in path
        )
        if not is_destructive or "Stratus-Call" in headers:
            return self.send_as_is(method, path, body, **headers)
        index = 0
        while True:
            headers["Stratus-Call"] = f"{secrets.token_hex(8)} 1 {index}"
            if (answer := self.send_as_is(method, path, body, **headers)).status != 412:
                return answer
            index = answer.json["error"]["index"]

    def send_as_is(self, method: str, path: str, body: Any = None, **headers: str) -> Answer:
        if self.token:
            headers["Authorization"] = f"Bearer {self.token}"
        connection = self.connect()
        try:
            sent = json.dumps(body) if isinstance(body, dict) else body
            connection.request(method, path, sent, headers)
            response = connection.getresponse()
            return Answer(response.status, response.read(), response.headers)
        finally:
            connection.close()

    def ok(self, method: str, path: str, body: Any = None) -> Any:
        answer = self.send(method, path, body)
        assert answer.status == 200, (method, path, answer.body)
        return answer.json

    def announce(self, path: str, length: int, method: str = "POST") -> tuple[socket.socket, bytes]:
        """Starts an upload, and returns its socket and the status that it gets before any body."""
        upload = self.open_socket()
        call = f"Stratus-Call: {secrets.token_hex(8)} 1 0\r\n" * path.endswith("/retention")
        upload.sendall(
            f"{method} {path} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {self.token}\r\n"
            f"{call}Expect: 100-continue\r\nContent-Length: {length}\r\n\r\n".encode()
        )
        return upload, upload.recv(4096)

    def grant(self, name: str, role: str) -> "Client":
        secret = self.ok("POST", "/v1/tokens", {"name": name, "role": role})["secret"]
        return Client(self.url, secret, self.trust)

    def simulation(self, name: str, until: int = 0, **more: Any) -> str:
        """Makes and loads a simulation, runs it on one batch, and returns its path."""
        made = self.ok("PUT", f"/v1/simulations/{name}", definition(**more))
        path = f"/v1/simulations/~{made['id']}"
        for piece in self.ok("GET", f"{path}/pieces")["pieces"]:
            box = tuple(map(slice, piece["low"], piece["high"]))
            self.ok("PUT", f"{path}/pieces/{piece['index']}", initial(made["shape"])[box].tobytes())
        if until:
            self.ok("POST", f"{path}/batches/first", parquet(table()))
        self.run(path, until)
        return path

    def send_pieces(self, assignment: str, query: str = "fields=t") -> list[str]:
        """Stores all the pieces of an assignment of ones to `t`, and returns their digests."""
        digests = []
        for piece in self.ok("GET", f"{assignment}/pieces?{query}")["pieces"]:
            cells = np.ones(np.subtract(piece["high"], piece["low"]), "<f4").tobytes()
            stored = self.ok("PUT", f"{assignment}/pieces/{piece['index']}?{query}", cells)
            digests.append(stored["digest"])
        return digests

    def run(self, path: str, until: int) -> None:
        now = self.ok("POST", f"{path}/run", {"until": until})
        while now["status"] in ("loading", "running"):
            now = self.ok("GET", f"{path}/wait?until={until}")
        assert now["committed"] >= until, now


def definition(**more: Any) -> dict[str, Any]:
    shape = more.get("shape", SHAPE)
    return {"shape": shape, "model": model.compile(len(shape)).to_json(), **more}


def initial(shape: list[int]) -> np.ndarray:
    cells = np.zeros(shape, [("t", "<f4"), ("seen", "<i8")])
    cells["t"] = np.random.default_rng(0).normal(size=shape)
    cells["seen"] = np.arange(cells.size).reshape(shape)
    return cells


def table(rows: int = 100) -> pa.Table:
    y, x, t = np.random.default_rng(1).uniform(0, min(SHAPE) - 1, (3, rows))
    return pa.table({"y": y, "x": x, "t": t})


def parquet(rows: pa.Table, **options: Any) -> bytes:
    pq.write_table(rows, sink := io.BytesIO(), **options)
    return sink.getvalue()


def arrow(rows: pa.Table, compression: str | None = None) -> bytes:
    sink, options = io.BytesIO(), pa.ipc.IpcWriteOptions(compression=compression)
    with pa.ipc.new_stream(sink, rows.schema, options=options) as writer:
        writer.write_table(rows)
    return sink.getvalue()
