"""Two sources race to assign one id, each from several clients. The result is then exported.

The grid is large enough for an assignment to have several pieces, which could be mixed.
"""

import random
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr

import stratus

from .experiment_checks import calls_succeed
from .experiments import compiled, patient_cluster
from .verdict import Judge, Promise
from .workflows import Workflows
from .workload import fingerprint

SHAPE, SHARES, PAUSE_S = (600, 701), 2, 5


@cache
def model() -> stratus.Model:
    declared = stratus.Model(state={"t": "f8"})

    @declared.aggregate
    def double(cell, total):
        cell.t *= 2

    return compiled(declared)


def field(content: int) -> np.ndarray:
    return np.random.default_rng(content).random(SHAPE)


def bits(state: xr.Dataset) -> str:
    return fingerprint(state.t.values.tobytes())


def expected_bits(content: int) -> str:
    return fingerprint((2 * field(content)).tobytes())


def race(workflows: Workflows, stop: threading.Event, rng: random.Random) -> None:
    cluster, note = patient_cluster(workflows.client), workflows.client.recorder.note
    sources = [rng.getrandbits(40) for _ in range(2)]
    shares = [(content, share) for content in sources for share in range(SHARES)]
    rng.shuffle(shares)
    try:
        sim = cluster.simulation(workflows.name("rivals"), model(), {"t": field(0)}, retention=0)
        with ThreadPoolExecutor(rng.choice([1, len(shares)])) as pool:
            answers = list(pool.map(lambda share: _send(sim, *share), shares))
        note("rivals", answers=answers, bits=(committed := bits(sim.run(1))))
        with tempfile.TemporaryDirectory() as folder:
            export = sim.export(Path(folder, "export.zarr"))
            sim.delete()
            sim = cluster.simulation(workflows.name("rivals"), model(), export, retention=0)
            copies = [bits(xr.open_zarr(export, chunks=None)), bits(sim.read(0))]
        note("exported", committed=committed, copies=copies)
        sim.delete()
    except stratus.Error as error:
        note("rivals_failed", error=repr(error))
    stop.wait(PAUSE_S)


def _send(sim: stratus.Simulation, content: int, share: int) -> dict[str, Any]:
    try:
        ack = sim.assign({"t": field(content)}, "contested", part=(share, SHARES))
    except stratus.ConflictError:
        return {"content": content, "outcome": "conflict"}
    except stratus.NotFoundError:
        # docs/http.md: the other source's pieces have replaced these, which must be sent again.
        return _send(sim, content, share)
    return {"content": content, "outcome": "acknowledged" if ack else "accepted"}


def check(judge: Judge) -> None:
    calls_succeed(judge, judge.of("rivals_failed"))
    for event in judge.of("rivals"):
        answers = event.sent["answers"]
        winners = {it["content"] for it in answers if it["outcome"] == "acknowledged"}
        is_fair = all((it["outcome"] != "conflict") == (it["content"] in winners) for it in answers)
        judge.require(Promise.UNMIXED, len(winners) == 1 and is_fair, event, "not one winner")
        due = map(expected_bits, winners)
        judge.require(Promise.UNMIXED, event.sent["bits"] in due, event, "not the winner's cells")
    for event in judge.of("exported"):
        is_exact = {*event.sent["copies"]} == {event.sent["committed"]}
        judge.require(Promise.EXPORTED, is_exact, event, "other cells")
