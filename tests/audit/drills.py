"""Staged sequences that a cluster under the usual load cannot be given."""

import itertools
import json
import os
import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr

import stratus

from . import outcomes, workload
from .client import Client
from .fault_injector import FaultInjector
from .load import Load
from .nodes import Node, cluster
from .record import Recorder
from .scenarios import SCENARIOS, Scenario
from .workflows import PROGRESS_TIMEOUT_S

UPGRADED_SHAPE = (6, 192, 256)
LARGE = Scenario((20, 300, 301), threads=3, room="2GB")
LARGE_CYCLES, LARGE_BATCHES, LARGE_ITERATIONS = 3, 4, 8


class LargeCycles(FaultInjector):
    def ingest(self, cycle: int) -> dict[str, int]:
        """Sends batches from one node's machine while another fails, then destroys two disks."""
        self.settle()
        receiver, hop, holder = self.rng.sample(self.nodes, 3)
        place = (workload.LARGE + cycle) << workload.DICE_BITS
        contents = [place | self.rng.getrandbits(40) for _ in range(LARGE_BATCHES)]
        with ThreadPoolExecutor() as pool:
            firsts = pool.map(self._send, [receiver] * len(contents), contents)
            self._linger(0, 0.4)
            hop.send(signal.SIGSTOP)
            self._linger(0, 2)
            hop.kill()
            hop.start()
            acknowledged = dict(zip(map(str, contents), firsts, strict=True))
        self._destroy(lost := [receiver, holder])
        self._start(lost, lost, "empty")
        self.recorder.note("fault", name="wipe_two")
        return acknowledged

    def _send(self, node: Node, content: int) -> int:
        client = replace(self.client, source_ip=node.ip, timeout_s=30)
        ack = self.load.insist(lambda _: client.observe(node.url, str(content), content))
        return ack.got["first_iteration"]

    def compute(self, sim: stratus.Simulation, until: int) -> None:
        """Loses one more disk in the middle of the iterations."""
        self.settle()
        sim.run(until, wait=False)
        sim.wait(until - LARGE_ITERATIONS + 2)
        self._destroy(lost := self._victims(1))
        sim.wait(until)
        self._start(lost, lost, "empty")
        self.recorder.note("fault", name="lasting_wipe")


def large_batches(folder: Path, seed: int, program: Path, recorder: Recorder) -> None:
    """A forecast whose batches and blocks are large enough to take the main job's paths."""
    with cluster(program, folder, LARGE, recorder) as (nodes, network):
        token, urls = (folder / "cluster" / "token").read_text().strip(), [it.url for it in nodes]
        load = Load(Client(recorder, urls, token, "large", LARGE.shape), LARGE, seed)
        (cycles := LargeCycles(nodes, network, load, seed)).settle()
        sim = stratus.connect(urls, token, timeout_s=PROGRESS_TIMEOUT_S).simulation(
            "large", stratus.models.storm, workload.initial(LARGE.shape, seed), priority=1
        )
        facts: dict[str, Any] = {"shape": LARGE.shape, "seed": seed, "acknowledged": {}}
        for cycle in range(1, LARGE_CYCLES + 1):
            facts["acknowledged"] |= cycles.ingest(cycle)
            cycles.compute(sim, until := cycle * LARGE_ITERATIONS)
        facts |= outcomes.seen(sim)
        recorder.note("drill", promise="DURABLE", problems=[], until=until, **facts)


def twins_disagree(folder: Path, seed: int, program: Path, recorder: Recorder) -> None:
    """Bits flip in a cached cell, and then one node begins to round wrongly. No commit may change.

    That node must be named, and stay without work through a restart, until it is cleared.
    """
    rng, scenario = random.Random(seed), SCENARIOS["twins"]
    shape, content = scenario.link_test_shape, 1 << workload.DICE_BITS | rng.getrandbits(40)
    with cluster(program, folder, scenario, recorder) as (nodes, _):
        token = (folder / "cluster" / "token").read_text().strip()
        client = stratus.connect([node.url for node in nodes], token, timeout_s=PROGRESS_TIMEOUT_S)
        while sum(node["status"] == "up" for node in client.status()["nodes"]) < len(nodes):
            time.sleep(0.1)
        sim = client.simulation("twins", stratus.models.storm, workload.initial(shape, seed))
        ack = sim.observe(workload.observations(shape, content), id=str(content))
        state = sim.run(flipped_at := rng.randint(2, 25)).load()
        cell = tuple(rng.randrange(length) for length in shape)
        pattern = b"".join(state[field].values[cell].tobytes() for field in state.data_vars)
        recorder.note("fault", name="flip_in_memory")
        flips = sum(node.flip_in_memory(pattern) for node in nodes)
        sim.run(skewed_at := flipped_at + 5)
        plain = {block["node"] for block in sim.blocks() if not block["twin"]}
        runners = {block["node"] for block in sim.blocks() if block["twin"]}
        listed = [it for it in client.status()["nodes"] if it["id"] in (runners - plain or runners)]
        if not listed:
            recorder.note("drill", promise="OVERRULED", problems=["no block has a twin"])
            return
        wrong = next(node for node in nodes if node.url == listed[seed % len(listed)]["url"])
        wrong.round_upwards()
        recorder.note("fault", name="round_upwards")
        sim.run(skewed_at + 10)
        named = [it["url"] for it in client.status()["nodes"] if it["times_overruled"]]
        wrong.kill()
        wrong.start()
        sim.run(skewed_at + 20)
        faulty = [it for it in client.status()["nodes"] if it["faulty"]]
        for node in faulty:
            client.clear_fault(node["id"])
        sim.run(until := skewed_at + 30)
        facts: dict[str, Any] = {"shape": shape, "seed": seed, "until": until, **outcomes.seen(sim)}
        facts["problems"] = [] if named == [wrong.url] else [f"{named} were overruled"]
        if not flips:
            facts["problems"].append("no node had the cell in its memory")
        if [it["url"] for it in faulty] != named:
            facts["problems"].append("a restart cleared the fault")
        facts["acknowledged"] = {ack.id: ack.first_iteration}
        recorder.note("drill", promise="OVERRULED", **facts)


def upgrade(folder: Path, seed: int, python: Path, recorder: Recorder) -> None:
    """Opens the folders and an export that the release of another `python` has left."""
    rng, shape = random.Random(seed), UPGRADED_SHAPE
    ends = list(itertools.accumulate(rng.randint(1, 12) for _ in range(rng.randint(2, 50))))
    cycles = [(str(rng.getrandbits(40)), end) for end in ends]
    nodes, until = rng.randint(2, 7), ends[-1] + 80
    (folder / "order.json").write_text(
        json.dumps({"nodes": nodes, "cycles": cycles, "until": until})
    )
    arrays: dict[str, Any] = {id: workload.observations(shape, int(id)) for id, _ in cycles}
    for name, columns in (arrays | {"initial": workload.initial(shape, seed)}).items():
        np.savez(folder / name, **columns)
    variables = {name: value for name, value in os.environ.items() if name != "STRATUS_NODE"}
    script = Path(__file__).with_name("released.py")
    subprocess.run([python, "-IB", script, folder], check=True, env=variables)
    recorder.note("fault", name="upgrade")
    with stratus.LocalCluster(nodes, folder / "cluster", threads=1) as upgraded:
        (sim := upgraded.open("old")).wait(until)
        facts: dict[str, Any] = {"shape": shape, "seed": seed, "until": until, **outcomes.seen(sim)}
        export = xr.open_zarr(folder / "export.zarr")
        begun = upgraded.simulation("new", stratus.models.storm, export)
        copies = {outcomes.cells(it) for it in (export, begun.read(0), sim.read("exported"))}
    facts["problems"] = [] if len(copies) == 1 else ["the export is not the tagged commit"]
    facts["acknowledged"] = json.loads((folder / "acknowledged.json").read_text())
    recorder.note("drill", promise="UPGRADED", **facts)
