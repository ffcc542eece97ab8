"""Sends mutated requests to a live cluster, as a user who may create simulations.

No node may die, every response must be a documented one, and another user's commits must not
change. The inputs include compression bombs, and modules that loop, trap or give their host false
values.
"""

import base64
import contextlib
import copy
import json
import math
import random
import ssl
import time
from collections import Counter
from urllib.parse import quote

import pytest

from fuzz import SECONDS, live_cluster, seeds
from http_api.client import SHAPE, Client, definition, initial

pytestmark = [pytest.mark.fuzz, pytest.mark.timeout(SECONDS + 900)]

DOCUMENTED = {200, 400, 401, 403, 404, 405, 409, 410, 413, 414, 422, 426, 429, 503, 507}
NUMBERS = [0, 1, 2, 3, -1, 49, 50, 128, 1 << 16, 1 << 30, (1 << 32) - 1, 1 << 48, (1 << 64) - 1]
ODDITIES = [None, True, "", "*", "..", "\0", "é" * 300, "newest", "~1", "t", 0.5, 1e308, [], {}]
#: A longer run would keep the cluster busy computing, and leave less time for fuzzing.
MAX_ITERATIONS = 200
MAX_CELLS = 1 << 22


class Fuzzer:
    def __init__(self, clients, seed):
        self.clients, self.random = clients, random.Random(seed)
        self.tables, self.answers, self.runs = seeds.tables(), Counter(), Counter()
        self.bombs = seeds.hostile_tables()
        self.modules = seeds.hostile_modules([*seeds.DEEDS, seeds.ENDLESS])
        self.hostile = Counter()
        coordinates = {"x": {"dimensions": ["x"], "values": [*range(SHAPE[1])], "dtype": "i4"}}
        metadata = {"dimensions": ["y", "x"], "coordinates": coordinates, "deadline_s": 9}
        metadata["time"] = {"start_ns": 0, "step_ns": 1}
        options = {"periodic": [False, True], "retention": 2, "keep_every": 60, "seed": 1}
        self.definition = definition(metadata=metadata, **options)

    def value(self):
        return self.random.choice(self.random.choice([NUMBERS, NUMBERS, ODDITIES]))

    def sometimes(self, sound):
        return sound if self.random.random() < 0.8 else quote(str(self.value()), safe="~")

    def scramble(self, data):
        data = bytearray(data)
        for _ in range(self.random.choice([0, 1, 1, 2, 8])):
            at, length = self.random.randrange(len(data) + 1), self.random.choice([1, 1, 4, 8])
            patch = self.random.choice([self.random.randbytes(length), b"\xff" * length, b""])
            data[at : at + length] = patch
        return bytes(data)

    def mutate(self, value):
        """Replaces one value somewhere inside JSON."""
        if not isinstance(value, dict | list) or not value or self.random.random() < 0.05:
            return self.value()
        value = copy.copy(value)
        key = self.random.choice(list(value) if isinstance(value, dict) else range(len(value)))
        if key == "module":
            value[key] = base64.b64encode(self.scramble(base64.b64decode(value[key]))).decode()
        else:
            value[key] = self.mutate(value[key])
        return value

    def request(self, name):
        pick, maybe = self.random.choice, self.sometimes
        sim, small = f"/v1/simulations/{maybe(name)}", self.random.randrange(8)
        commit = f"{sim}/iterations/{maybe(small)}"
        window = f"low={maybe(0)},{maybe(1)}&high={maybe(5)},{maybe(9)}&field={maybe('t')}"
        key = pick(["zarr.json", "t/zarr.json", "x/c/0", f"t/c/{maybe(0)}/{maybe(0)}"])
        fork = {"name": f"fork-{small}", "iteration": small, "without": pick([[], ["0"]])}
        assignment = f"{sim}/assignments/{maybe(f'assignment-{small % 2}')}"
        fields = f"fields={maybe('t,seen')}&source={maybe(1)}"
        booking = f"at={maybe(20 * small)}&lifetime={maybe(2)}&invalid={maybe('drop')}"
        confirmation = {"digests": ["0"], "first_piece": 0, "at": None}
        probe = {"positions": [[0.5, 2]], "fields": ["t"], "attributes": ""}
        page = f"from_iteration={maybe(small)}&commits={maybe(9)}"
        stop = {"statistic": "miss", "below": 1}
        method, path, body = pick(
            [
                ("GET", f"{assignment}/pieces?{fields}", None),
                ("PUT", f"{assignment}/pieces/{maybe(0)}?{fields}", initial(SHAPE).tobytes()),
                ("POST", f"{assignment}?{fields}", confirmation),
                ("DELETE", assignment, None),
                ("POST", f"{sim}/batches/booked-{small}?{booking}", pick(self.tables)),
                ("GET", f"{sim}/batches/{maybe(0)}/diagnostics?iteration={maybe(1)}", None),
                ("PUT", f"{sim}/probes/{maybe('a')}", probe),
                ("GET", f"{sim}/probes/{maybe('a')}/readings?{page}", None),
                ("PUT", f"{sim}/readers", {"readers": ["ada"]}),
                ("POST", f"{sim}/run", {"until": small, "stop": stop}),
                ("GET", f"{commit}/cells?{window}&earlier={maybe(0)},{maybe(1)}", None),
                ("PUT", sim, self.definition),
                ("PUT", f"{sim}/pieces/{maybe(0)}", initial(SHAPE).tobytes()),
                *3
                * [
                    ("POST", f"{sim}/batches/{maybe(self.random.randrange(99))}", pick(self.tables))
                ],
                ("POST", f"{sim}/run", {"until": self.random.randrange(MAX_ITERATIONS)}),
                ("POST", f"{sim}/cancel", None),
                ("POST", f"{sim}/fork", fork | pick([{}, {"model": self.definition["model"]}])),
                (pick(["PUT", "DELETE"]), f"{sim}/tags/{maybe('a')}", {"iteration": small}),
                ("GET", f"{sim}/wait?until={maybe(small)}&timeout_s={pick([0, -1, '-inf'])}", None),
                (
                    "GET",
                    sim + pick(["", "/history", "/blocks", "/pieces", "/probes", "/profile"]),
                    None,
                ),
                ("GET", f"{sim}/acknowledgments/{maybe(self.random.randrange(99))}", None),
                ("GET", "/v1/whoami", None),
                ("POST", "/v1/lost-voters", {"code": "0", "voters": ["0:1.1"]}),
                ("POST", f"{commit}/pin", None),
                ("POST", f"{commit}/pin?reader={maybe(small)}", None),
                ("POST", f"{sim}/release", {"readers": [small]}),
                ("GET", f"{commit}/cells?{window}&if_stored={maybe('true')}", None),
                ("GET", f"{commit}/cells?{window}", None),
                ("GET", f"{commit}/state.zarr/{maybe(key)}", None),
                ("GET", pick(["/v1/status", "/metrics", "/v1/simulations", "/v1/tokens"]), None),
            ]
        )
        if isinstance(body, dict):
            body = json.dumps(pick([body, self.mutate(body)])).encode()
        elif body:
            body = self.scramble(body)
        return method, path, body

    def send(self, method, path, body=None):
        answer = self.random.choice(self.clients).send(method, path, body)
        assert answer.status in DOCUMENTED, (method, path, answer.body)
        self.answers[answer.status] += 1
        return answer

    def garble(self):
        """Sends malformed HTTP, from a client with no token."""
        login = "Authorization: Bearer stratus_made-up\r\n"
        head = f"POST /v1/tokens HTTP/1.1\r\n{self.random.choice(['', login])}".encode()
        sound = head + b"Transfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n"
        raw = self.random.choice(self.clients).open_socket()
        with raw, contextlib.suppress(ConnectionError, ssl.SSLEOFError):
            raw.sendall(self.scramble(sound))

    def episode(self):
        """Makes a simulation, usually an odd one, abuses it, and deletes all that it made."""
        asked = self.random.choice([self.definition, *3 * [self.mutate(self.definition)]])
        if is_hostile := self.random.random() < 0.2:
            module = base64.b64encode(self.random.choice(self.modules)).decode()
            asked = self.definition | {"model": self.definition["model"] | {"module": module}}
        made = self.send("PUT", "/v1/simulations/odd", json.dumps(asked))
        if made.status != 200:
            return
        name = f"~{made.json['id']}"
        self.load(name, made.json)
        self.hostile["modules"] += is_hostile
        if self.random.random() < 0.2:
            bomb = self.scramble(self.random.choice(self.bombs))
            self.send("POST", f"/v1/simulations/{name}/batches/bomb", bomb)
            self.hostile["bombs"] += 1
        self.send("POST", f"/v1/simulations/{name}/batches/0", self.tables[0])
        self.send("POST", f"/v1/simulations/{name}/run", {"until": 3})
        self.send("GET", f"/v1/simulations/{name}/wait?until=3&timeout_s=1")
        for _ in range(60):
            self.send(*self.request(self.random.choice([name] * 8 + ["odd", "bystander"])))
        self.garble()
        for sim in self.clients[0].ok("GET", "/v1/simulations")["simulations"]:
            self.runs[sim["status"]] += sim["name"] == "odd"
            self.send("DELETE", f"/v1/simulations/~{sim['id']}")

    def load(self, name, sim):
        cell_bytes = sum(int(field["dtype"][1]) for field in sim["model"]["state"])
        pieces = self.clients[0].ok("GET", f"/v1/simulations/{name}/pieces")["pieces"]
        for piece in pieces if math.prod(sim["shape"]) < MAX_CELLS else pieces[:1]:
            size = cell_bytes
            for low, high in zip(piece["low"], piece["high"], strict=True):
                size *= high - low
            self.send("PUT", f"/v1/simulations/{name}/pieces/{piece['index']}", bytes(size))


def test_no_request_crashes_a_node_or_changes_anothers_commit():
    with live_cluster() as (cluster, seed):
        admin = Client(cluster.nodes[0].url, cluster.token)
        bystander = admin.simulation("bystander", until=3, readers=["*"])
        paths = "", "/history", "/iterations/3/cells", "/iterations/1/cells"
        before = [admin.send("GET", bystander + path).body for path in paths]
        token = cluster.create_token("mallory")
        fuzzer = Fuzzer([Client(node.url, token) for node in cluster.nodes], seed)
        end = time.monotonic() + SECONDS
        try:
            while time.monotonic() < end:
                fuzzer.episode()
        finally:
            print(
                "http",
                dict(fuzzer.runs),
                dict(fuzzer.hostile),
                dict(sorted(fuzzer.answers.items())),
            )
        assert fuzzer.runs["loading"] < fuzzer.runs.total() / 2, "few models got to run"
        assert fuzzer.hostile["modules"], "no hostile module got past the check of its form"
        assert [admin.send("GET", bystander + path).body for path in paths] == before
        admin.run(bystander, 6)
