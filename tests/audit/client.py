"""The routes of docs/http.md. Each call is one request to one node, recorded and never retried."""

import http.client
import json
import secrets
import ssl
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from functools import cache, partial
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import aiohttp
import numpy as np
import xarray
import zarr
from zarr.core.buffer.cpu import Buffer
from zarr.storage import MemoryStore

import stratus
from stratus.client.trust import trusting_own_nodes

from . import products, workload
from .arithmetic import FIELDS
from .record import NO_ANSWER, Event, Recorder


def _window_query(low: Sequence[int], high: Sequence[int], field: str | None) -> str:
    query = f"low={','.join(map(str, low))}&high={','.join(map(str, high))}"
    return query + (f"&field={field}" if field else "")


@dataclass
class Client:
    recorder: Recorder
    urls: Sequence[str]
    token: str
    simulation: str
    shape: Sequence[int]
    ca: Path | None = None
    timeout_s: float = 6
    side: tuple[str, str] | None = None
    """For another simulation than the main one: its kind, one of `SIDES`, and its name."""
    call_id: str | None = None
    """The value of the header `Stratus-Call`."""
    priority: int = 0
    source_ip: str | None = None
    """A node treats a client with its own address as one on its own machine."""

    def call(
        self,
        kind: str,
        node: str,
        route: str,
        body: bytes | dict[str, Any] | None = None,
        decode: Callable[[bytes], dict[str, Any]] = json.loads,
        exchange: Callable[..., tuple[int, bytes]] | None = None,
        **sent: Any,
    ) -> Event:
        """Sends one request. `route` is a method and a path, where `$` is the simulation's path."""
        method, path = route.replace("$", f"/v1/simulations/{self.simulation}").split()
        payload = json.dumps(body).encode() if isinstance(body, dict) else body
        start_s = self.recorder.now_s()
        status, answer = (exchange or self._exchange)(node, method, path, payload)
        end_s = self.recorder.now_s()
        got = decode(answer) if status == 200 else {"error": answer.decode(errors="replace")}
        if self.side:
            kind, sent = f"{self.side[0]}_{kind}", {**sent, "name": self.side[1]}
        return self.recorder.add(Event(kind, start_s, end_s, sent, node, status, got))

    def _exchange(self, node: str, method: str, path: str, body: bytes | None) -> tuple[int, bytes]:
        if self.call_id or not (method == "DELETE" or path.endswith("/retention")):
            return self._request(node, method, path, body, self.call_id)
        # Such a change must name a call. A caller of its own orders it after no other, and a stale
        # call executes nothing.
        index = 0
        while True:
            call_id = f"{secrets.token_hex(8)} 1 {index}"
            status, answer = self._request(node, method, path, body, call_id)
            if status != 412:
                return status, answer
            index = json.loads(answer)["error"]["index"]

    def _request(
        self,
        node: str,
        method: str,
        path: str,
        body: bytes | None,
        call_id: str | None = None,
        note_headers: Callable[[Any], None] = lambda _: None,
    ) -> tuple[int, bytes]:
        connection = http.client.HTTPSConnection(
            urlsplit(node).netloc,
            timeout=self.timeout_s,
            context=trusting(self.ca, node),
            source_address=(self.source_ip, 0) if self.source_ip else None,
        )
        headers = {"Authorization": f"Bearer {self.token}"}
        headers |= {"Stratus-Call": call_id} if call_id else {}
        try:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            note_headers(response.headers)
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            return NO_ANSWER, repr(error).encode()
        finally:
            connection.close()

    def health(self, node: str) -> Event:
        return self.call("health", node, "GET /v1/health", decode=lambda _: {})

    def status(self, node: str) -> Event:
        return self.call("status", node, "GET /v1/status", decode=self._summary)

    def _summary(self, answer: bytes) -> dict[str, Any]:
        status = json.loads(answer)
        ours = [s for s in status["simulations"] if f"~{s['id']}" == self.simulation]
        return {
            "id": status["node"],
            "leader": next((n["url"] for n in status["nodes"] if n["leader"]), None),
            "voters": [n["url"] for n in status["nodes"] if n["voter"] and n["status"] != "down"],
            "up": [n["url"] for n in status["nodes"] if n["status"] == "up"],
            "unsettled": [n["url"] for n in status["nodes"] if n["status"] in ("late", "draining")],
            "voting": status["voting"],
            "overruled": status["declared_faulty"],
            "lacking_copies": status["lacking_copies"],
            "committed": ours[0]["committed"] if ours else None,
            "waiting_for": ours[0]["waiting_for"] if ours else None,
        }

    def create(self, node: str, retention: int | None) -> Event:
        body = {"shape": self.shape, "model": storm_model(), "retention": retention}
        body["priority"] = self.priority
        return self.call("create", node, "PUT $", body, progress, shape=self.shape)

    def set_retention(self, node: str, retention: int | None) -> Event:
        body: dict[str, Any] = {"retention": retention}
        return self.call("retention", node, "PUT $/retention", body, progress, **body)

    def pieces(self, node: str) -> Event:
        return self.call("pieces", node, "GET $/pieces")

    def load(self, node: str, piece: dict[str, Any], seed: int) -> Event:
        state = workload.initial(tuple(self.shape), seed)
        cells = workload.packed(state, piece["low"], piece["high"], None)
        return self.call("load", node, f"PUT $/pieces/{piece['index']}", cells, seed=seed)

    def describe(self, node: str) -> Event:
        return self.call("describe", node, "GET $", decode=progress)

    def archived(self, node: str) -> Event:
        def decode(answer: bytes) -> dict[str, Any]:
            return {"archived": json.loads(answer)["archived"]}

        return self.call("archived", node, "GET $", decode=decode)

    def run(self, node: str, until: int) -> Event:
        return self.call("run", node, "POST $/run", {"until": until}, progress, until=until)

    def cancel(self, node: str) -> Event:
        return self.call("cancel", node, "POST $/cancel", decode=progress)

    def wait(self, node: str, until: int) -> Event:
        route = f"GET $/wait?until={until}&timeout_s=2"
        return self.call("wait", node, route, decode=progress, until=until)

    def history(self, node: str) -> Event:
        return self.call("history", node, "GET $/history", exchange=self._exchange_pages)

    def _exchange_pages(
        self, node: str, method: str, path: str, body: bytes | None
    ) -> tuple[int, bytes]:
        """Joins the pages of a history into one answer."""
        commits: list[dict[str, Any]] = []
        batches: list[dict[str, Any]] = []
        iteration = sequence = 0
        while True:
            query = f"?from_iteration={iteration}&from_sequence={sequence}"
            status, answer = self._exchange(node, method, path + query, body)
            if status != 200:
                return status, answer
            page = json.loads(answer)
            commits += page["commits"]
            batches += page["batches"]
            if page["next_iteration"] is None and page["next_sequence"] is None:
                return status, json.dumps({"commits": commits, "batches": batches}).encode()
            iteration = commits[-1]["iteration"] + 1
            sequence = page["next_sequence"] or (batches[-1]["sequence"] + 1 if batches else 0)

    def observe(self, node: str, id: str, content: int, spoiled: str | None = None) -> Event:
        route, body = f"POST $/batches/{id}", workload.arrow(self.shape, content, spoiled)
        return self.call("observe", node, route, body, id=id, content=content, spoiled=spoiled)

    def tag(self, node: str, name: str, iteration: int) -> Event:
        body = {"iteration": iteration}
        return self.call("tag", node, f"PUT $/tags/{name}", body, name=name, iteration=iteration)

    def untag(self, node: str, name: str, iteration: int) -> Event:
        return self.call("untag", node, f"DELETE $/tags/{name}", name=name, iteration=iteration)

    def delete(self, node: str) -> Event:
        return self.call("delete", node, "DELETE $", simulation=self.simulation)

    def blocks(self, node: str) -> Event:
        def decode(answer: bytes) -> dict[str, Any]:
            blocks = json.loads(answer)["blocks"]
            boxes = [[block["low"], block["high"], block["node"]] for block in blocks]
            return {"blocks": boxes, "twins": sum(block["twin"] for block in blocks)}

        return self.call("blocks", node, "GET $/blocks", decode=decode)

    def fork(
        self, node: str, name: str, base: int, without: list[str], later_batches: bool = False
    ) -> Event:
        body: dict[str, Any] = {"name": name, "iteration": base, "without": without}
        body["later_batches"] = later_batches
        return self.call("fork", node, "POST $/fork", body, progress, child=name, **body)

    def pin(self, node: str, reader: int | None = None) -> Event:
        route = "POST $/iterations/newest/pin" + (f"?reader={reader}" if reader else "")
        return self.call("pin", node, route, reader=reader)

    def hold(self, node: str, iteration: int, reader: int | None = None) -> Event:
        """Takes a lease on the commit with this number."""
        route = f"POST $/iterations/{iteration}/pin" + (f"?reader={reader}" if reader else "")
        return self.call("hold", node, route, iteration=iteration, reader=reader)

    def release(self, node: str, readers: list[int]) -> Event:
        return self.call("release", node, "POST $/release", {"readers": readers}, readers=readers)

    def members(self, node: str) -> Event:
        def decode(answer: bytes) -> dict[str, Any]:
            return {"ids": [member["id"] for member in json.loads(answer)["nodes"]]}

        return self.call("members", node, "GET /v1/nodes", decode=decode)

    def read(
        self,
        node: str,
        iteration: int,
        low: Sequence[int] = (0, 0, 0),
        high: Sequence[int] = (),
        field: str | None = None,
        if_stored: bool = False,
    ) -> Event:
        high = high or self.shape
        query = _window_query(low, high, field) + ("&if_stored=true" if if_stored else "")
        route = f"GET $/iterations/{iteration}/cells?{query}"
        sent: dict[str, Any] = {"iteration": iteration, "low": low, "high": high, "field": field}
        sent["if_stored"] = if_stored
        return self.call(
            "read", node, route, decode=lambda b: {"cells": workload.fingerprint(b)}, **sent
        )

    def read_newest(
        self, node: str, low: Sequence[int], high: Sequence[int], field: str | None
    ) -> Event:
        """Reads with no lease. It is held to all that is promised of a pin, and of a read."""
        headers: dict[str, str] = {}

        def decode(cells: bytes) -> dict[str, Any]:
            iteration, digest = int(headers["stratus-iteration"]), headers["stratus-digest"]
            return {"iteration": iteration, "digest": digest, "cells": workload.fingerprint(cells)}

        route = f"GET $/iterations/newest/cells?{_window_query(low, high, field)}"
        exchange = partial(self._request, note_headers=headers.update)
        named = self.call("pin", node, route, decode=decode, exchange=exchange, reader=None)
        if named.ok:
            sent = {"iteration": named.got["iteration"], "low": low, "high": high, "field": field}
            self.recorder.add(replace(named, kind="read", sent=sent))
        return named

    def derive(self, node: str, iteration: int) -> Event:
        """Asks for products of a commit. They are held to all that is promised of a read."""
        route, body = f"POST $/iterations/{iteration}/products", products.request((*self.shape,))
        sent = {"iteration": iteration, "low": (0, 0, 0), "high": self.shape, "is_product": True}
        return self.call(
            "read", node, route, body, lambda b: {"cells": workload.fingerprint(b)}, None, **sent
        )

    def read_chunk(self, node: str, iteration: int, field: str, cell: Sequence[int]) -> Event:
        """Reads the Zarr chunk that contains `cell`, and decodes it with a standard library."""
        route = f"GET $/iterations/{iteration}/state.zarr/{field}"
        metadata = self.call("metadata", node, f"{route}/zarr.json", iteration=iteration)
        if not metadata.ok:
            return metadata
        size = np.array(metadata.got["chunk_grid"]["configuration"]["chunk_shape"])
        index = np.array(cell) // size
        low, high = (index * size).tolist(), np.minimum((index + 1) * size, self.shape).tolist()
        key = "/".join(["c", *map(str, index)])

        def decode(chunk: bytes) -> dict[str, Any]:
            files = {"zarr.json": json.dumps(metadata.got).encode(), key: chunk}
            store = MemoryStore({name: Buffer.from_bytes(data) for name, data in files.items()})
            cells = np.asarray(zarr.open_array(store)[tuple(map(slice, low, high))])
            return {"cells": workload.fingerprint(cells.tobytes())}

        sent: dict[str, Any] = {"iteration": iteration, "low": low, "high": high, "field": field}
        return self.call("read", node, f"{route}/{key}", decode=decode, zarr=True, **sent)

    def read_with_xarray(self, node: str, iteration: int) -> Event:
        """Reads a commit with plain xarray. Its errors are recorded as no response."""

        def exchange(node: str, method: str, path: str, body: bytes | None) -> tuple[int, bytes]:
            options = {
                "headers": {"Authorization": f"Bearer {self.token}"},
                "ssl": trusting(self.ca, node),
                "client_kwargs": {"timeout": aiohttp.ClientTimeout(total=self.timeout_s)},
            }
            try:
                state = xarray.open_zarr(node + path, storage_options=options, chunks=None)
                fields = {name: state[name].values for name in FIELDS}
            except Exception as error:
                return NO_ANSWER, repr(error).encode()
            return 200, workload.packed(fields, sent["low"], sent["high"], None)

        def decode(cells: bytes) -> dict[str, Any]:
            return {"cells": workload.fingerprint(cells)}

        route = f"GET $/iterations/{iteration}/state.zarr"
        sent: dict[str, Any] = {"iteration": iteration, "low": (0, 0, 0), "high": self.shape}
        return self.call("read", node, route, None, decode, exchange, field=None, zarr=True, **sent)


def trusting(ca: Path | None, node: str) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=ca) if ca else trusting_own_nodes([node])


@cache
def storm_model() -> Any:
    """The compiled storm model. Its checks use nothing from the `stratus` package."""
    return stratus.models.storm.compile(3).to_json()


def progress(answer: bytes) -> dict[str, Any]:
    simulation = json.loads(answer)
    keys = ("id", "committed", "digest", "until", "oldest", "retention", "tags", "failure")
    return {key: simulation[key] for key in keys}
