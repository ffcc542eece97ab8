"""What a golden folder also contains from storage format 9 on, and what a client sees of that.

Published folders were written and recorded by these functions, so do not change them.
"""

import contextlib
import hashlib
import math

import numpy as np
import xarray as xr

import stratus
from formats import contents
from formats.recording import batch
from stratus import Max, Sum, nearby

RACKS = ["north", "south", "west"]
MEMBERS = ["control", "warm", "cold"]
KEEP_EVERY = 40
#: Enough to move the oldest commit records, readings and batch ids into the tables.
CYCLES, ITERATIONS_PER_CYCLE, BATCHES_PER_CYCLE = 6, 30, 10
LAST = CYCLES * ITERATIONS_PER_CYCLE
#: A grid whose assignments have several pieces.
WIDE = (2, 512, 512)
SETTLED = stratus.Below("change", 1e-3)

ensemble = stratus.Model(
    state={"t": ("f4", len(MEMBERS)), "peak": "f8?"},
    observation={"t": "f4"},
    transition={"pull": Sum(size=len(MEMBERS)), "weight": Sum(), "peak": Max()},
    statistics={"miss": Sum()},
    diagnostics={"miss": "f4"},
    parameters={"noise": 0.01},
    reach=2,
    lifetime=12,
    outside=True,
)


@ensemble.trigger
def pull_members(obs, state, emit):
    miss = obs.t - state.interpolate(obs).t
    emit.statistics(miss=miss[0])
    emit.diagnostics(miss=miss[0])
    for k, j, i in nearby(obs):
        emit(k, j, i, pull=miss, weight=1, peak=math.sqrt(obs.t))


@ensemble.aggregate
def move_members(cell, total, state):
    cell.t += total.pull / (total.weight + 4) + state.parameters.noise * cell.normal()
    cell.peak = total.peak if total.weight > 0 else math.nan


staged = stratus.Model(
    state={"t": "f8"},
    scratch={"half": "f8"},
    observation={"t": "f4"},
    transition={"heat": Sum()},
    statistics={"change": Sum(), "mass": Sum()},
    neighbours=1,
    substeps=2,
)


@staged.stage
def smooth(cell, state):
    k, j, i = cell.z, cell.y, cell.x
    cell.half = (state[k, j, i - 1].t + state[k, j, i + 1].t) / 4


@staged.trigger
def heat(obs, state, emit):
    for k, j, i in nearby(obs):
        emit(k, j, i, heat=obs.t)


@staged.aggregate
def cool(cell, total, state, emit):
    new = cell.half + total.heat + state.statistics.mass / 1024
    emit.statistics(change=(new - cell.t) ** 2, mass=new)
    cell.t = new


def members() -> xr.DataArray:
    values = contents.initial()["t"][..., None] + np.arange(len(MEMBERS), dtype="f4")
    return xr.DataArray(values, {"member": MEMBERS}, ("z", "y", "x", "member"))


def fill_ensemble(cluster: stratus.Cluster) -> None:
    _, height, width = contents.SHAPE
    grid = stratus.Grid.geographic(np.arange(height), np.arange(width), levels=[100, 700])
    options = {"seed": 7, "start": "2026-05-01", "step": "2s", "keep_every": KEEP_EVERY}
    initial = {"t": members(), "peak": math.nan}
    sim = cluster.simulation(
        "ensemble", ensemble, initial, grid=grid, retention=5, readers=["*:metrics"], **options
    )
    sim.probe("masts", {"z": [0.5, 1], "y": [2.25, 7], "x": [3.5, 9], "name": ["a", "b"]})
    for cycle in range(CYCLES):
        sim.assign({"t": float(cycle)}, id=f"member-{cycle}", member=cycle % len(MEMBERS))
        for number in range(cycle * BATCHES_PER_CYCLE, (cycle + 1) * BATCHES_PER_CYCLE):
            rows = batch(number)
            rows["t"][0], rows["x"][1] = math.nan, -1
            sim.observe(rows, id=f"scan-{number}", lifetime=33, reach=1, invalid="drop")
        sim.run(until=(cycle + 1) * ITERATIONS_PER_CYCLE)
    sim.fork("noisy", model=ensemble.with_parameters(noise=0.5), seed=8).run(LAST + 2)
    sim.assign({"t": members()}, id="booked", at=LAST + 4)


def fill_set_aside(cluster: stratus.Cluster) -> None:
    sim = cluster.simulation("set-aside", ensemble, {"t": members(), "peak": 0}, retention=20)
    sim.observe(batch(1), id="scan-1")
    sim.observe(batch(2) | {"t": np.full(10, -1.0)}, id="negative", at=4)
    with contextlib.suppress(stratus.ModelError):
        sim.run(until=6)
    sim.set_aside("negative")
    sim.run(until=6)


def fill(cluster: stratus.Cluster) -> None:
    fill_ensemble(cluster)
    fill_set_aside(cluster)
    sim = cluster.simulation("staged", staged, {"t": contents.initial()["t"]}, retention=3)
    sim.run(until=100, stop=SETTLED)
    cluster.simulation("wide", contents.pulled, {"t": 0, "hits": 0}, shape=WIDE, retention=1)


def assign_half(cluster: stratus.Cluster, half: int) -> stratus.Ack | None:
    """The folder holds the first half of this assignment, as a draft."""
    return cluster.open("wide").assign({"t": 1.5}, id="halves", part=(half, 2))


def _hashes(dataset: xr.Dataset) -> dict[str, str]:
    fields = dataset.data_vars.items()
    return {name: hashlib.sha256(it.values.tobytes()).hexdigest() for name, it in fields}


def _facts(sim: stratus.Simulation) -> dict:
    return {
        "assignments": [it.id for it in sim.batches() if it.is_assignment],
        "set_aside": [it.id for it in sim.batches() if it.is_set_aside],
        "options": [[it.lifetime, list(it.reach or ()), it.sent_rows] for it in sim.batches()],
        "probes": {name: _hashes(sim.probes[name]) for name in sim.probes},
        "newest": _hashes(sim.read()),
    }


def survey(cluster: stratus.Cluster) -> dict:
    """What `recording.survey` leaves out, as JSON."""
    sim = cluster.open("ensemble")
    state, probe = sim.read(), sim.probes["masts"]
    return {
        "simulations": {
            it["name"]: _facts(cluster.open(it["name"])) for it in cluster.simulations()
        },
        "coordinates": {
            name: state[name].values.astype(str).tolist() for name in ("member", "z", "time")
        },
        "stopped_at": cluster.open("staged").status()["stopped_at"],
        "masts": probe["name"].values.tolist(),
        "kept": [_hashes(sim.read(it)) for it in range(KEEP_EVERY, LAST, KEEP_EVERY)],
        "diagnostics": sim.diagnostics(batch(59), on="analysis").to_pydict(),
    }
