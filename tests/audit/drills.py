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

from . import arithmetic, outcomes, workload
from .client import Client
from .load import Load
from .membership_faults import MembershipFaults
from .nodes import Node, cluster
from .record import Recorder
from .scenarios import SCENARIOS, Scenario
from .verdict import OPEN_AT_ONCE
from .workflows import PROGRESS_TIMEOUT_S

UPGRADED_SHAPE = (6, 192, 256)
LARGE_CYCLES = 3


class LargeCycles(MembershipFaults):
    scenario, iterations = Scenario((20, 300, 301), threads=3, room="2GB"), 8
    batches = (workload.LARGE, workload.HUGE) * 2

    def ingest(self, cycle: int) -> dict[str, int]:
        """Sends batches from one node's machine while another fails, then destroys two disks."""
        self.settle()
        receiver, hop, holder = self.rng.sample(self.nodes, 3)
        places = [(size + cycle) << workload.DICE_BITS for size in self.batches]
        contents = [place | self.rng.getrandbits(40) for place in places]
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
        """Loses more disks in the middle of the iterations."""
        self.settle()
        sim.run(until, wait=False)
        sim.wait(until - self.iterations + 2)
        self._destroy(lost := self._to_lose(sim, until))
        sim.wait(until)
        self._start(lost, lost, "empty")
        self.recorder.note("fault", name="lasting_wipe")

    def _to_lose(self, sim: stratus.Simulation, until: int) -> list[Node]:
        return self._victims(1)


class PacedCycles(LargeCycles):
    """Links are slow and cycles are whole, so the leader moves dense blocks within each."""

    scenario = Scenario((16, 400, 401), room="2GB", link_bytes_per_s=40e6)
    iterations, batches = arithmetic.LIFETIME, (workload.LARGE,) * 4

    def _to_lose(self, sim: stratus.Simulation, until: int) -> list[Node]:
        """Slows a node until a block moves, and chooses that block's old and new runners."""
        nodes, slow = {self._id(node): node for node in self.nodes}, self.rng.choice(self.nodes)
        before = runners(sim)
        while (sim.committed or 0) < until - OPEN_AT_ONCE:
            for _ in range(10):
                slow.send(signal.SIGSTOP)
                time.sleep(0.02)
                slow.send(signal.SIGCONT)
                time.sleep(0.01)
            for box, runner in runners(sim).items():
                if before.get(box, runner) != runner:
                    self.recorder.note("fault", name="slow_until_a_block_moves")
                    self._linger(0, 1)
                    return [nodes[before[box]], nodes[runner]]
        return [slow]


def runners(sim: stratus.Simulation) -> dict[str, int]:
    return {f"{block['low']} {block['high']}": block["node"] for block in sim.blocks()}


def large_batches(
    folder: Path, seed: int, program: Path, recorder: Recorder, kind: type[LargeCycles]
) -> None:
    """A forecast whose batches and blocks are large enough to take the main job's paths."""
    shape = kind.scenario.shape
    with cluster(program, folder, kind.scenario, recorder) as (nodes, network):
        token, urls = (folder / "cluster" / "token").read_text().strip(), [it.url for it in nodes]
        load = Load(Client(recorder, urls, token, "large", shape), kind.scenario, seed)
        (cycles := kind(nodes, network, load, seed)).settle()
        sim = stratus.connect(urls, token, timeout_s=PROGRESS_TIMEOUT_S).simulation(
            "large", stratus.models.storm, workload.initial(shape, seed), priority=1
        )
        facts: dict[str, Any] = {"shape": shape, "seed": seed, "acknowledged": {}}
        for cycle in range(1, LARGE_CYCLES + 1):
            facts["acknowledged"] |= cycles.ingest(cycle)
            cycles.compute(sim, until := cycle * kind.iterations)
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
        # Nodes that are still starting have not told this account about their certificate.
        urls, ca = [node.url for node in nodes], folder / "cluster" / "ca.pem"
        client = stratus.connect(urls, token, ca=ca, timeout_s=PROGRESS_TIMEOUT_S)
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
        twinned = {block["node"] for block in sim.blocks() if block["twin"]}
        listed = [it for it in client.status()["nodes"] if it["id"] in (twinned - plain or twinned)]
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
