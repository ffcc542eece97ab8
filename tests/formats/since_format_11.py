"""The second cluster of a golden folder from storage format 11 on, and what a client sees of it.

`recording.go_on` cannot continue a mesh, so these simulations have a cluster of their own.
Published folders were written and recorded by these functions, so do not change them.
"""

import numpy as np

import stratus
from formats import contents, recording
from formats.since_format_9 import _hashes
from stratus import Max, Min, Sum, Surface, nearby

FOLDER = "since-format-11"
#: No multiple of the anchors' spacing, so the newest records are differences.
LAST, MORE = 13, 4
RADIUS_M = 8e3
SIDE = 12

on_mesh = stratus.Model(
    {"t": "f4"}, {"t": "f4"}, {"pull": Sum(), "weight": Sum()}, reach=(1, RADIUS_M), lifetime=20
)


@on_mesh.trigger
def pull(obs, state, emit):
    miss = obs.t - state.interpolate(obs).t
    for cell in nearby(obs):
        weight = 1 - obs.distance(cell) / RADIUS_M
        emit(cell, pull=weight * miss, weight=weight)


@on_mesh.aggregate
def move(cell, total):
    cell.t += total.pull / (total.weight + 4)


def with_surface(**added: str) -> stratus.Model:
    model = stratus.Model(
        state={"t": "f4", "top": Surface("f4"), **added},
        observation={"t": "f4"},
        transition={"heat": Sum()},
        statistics={"warmest": Max(), "coldest": Min(), "levels": Sum(size=2)},
        defaults={"top": 0} | dict.fromkeys(added, 7),
    )

    @model.trigger
    def heat(obs, state, emit):
        for cell in nearby(obs):
            emit(cell, heat=obs.t)

    @model.aggregate
    def cool(cell, total, state, emit):
        cell.t = 0.75 * cell.t + total.heat
        emit.statistics(warmest=cell.t, coldest=cell.t, levels=np.array([1.0 - cell.z, cell.z]))

    @model.stage(neighbours=(1, 0, 0), after=True)
    def composite(cell, state):
        if cell.z == 0:
            cell.top = max(cell.t, state[1, cell.y, cell.x].t)

    return model


#: The quick coding sieves the residuals of `slow`, and packs those of `rough` in bundles.
settling = stratus.Model({"slow": "f4", "rough": "f8"})


@settling.aggregate
def settle(cell, total):
    cell.slow += (20 - cell.slow) / 4096
    cell.rough += (cell.rough * 4096 % 1 - 0.5) / 2**30


def rows_on_mesh(number: int) -> dict[str, np.ndarray]:
    rows = recording.batch(number)
    places = {"latitude": 35.05 + rows["y"] / 64, "longitude": -96.95 + rows["x"] / 64}
    return places | {"height": 500 + 1000 * rows["z"], "t": rows["t"]}


def fill(cluster: stratus.Cluster) -> None:
    row, column = np.indices((SIDE, SIDE)).reshape(2, -1)
    heights = np.add.outer([100.0, 2000.0], row + column)
    mesh = stratus.Mesh(35 + row / 36, -97 + (column + row % 2 / 2) / 26, levels=heights)
    sim = cluster.simulation("mesh", on_mesh, {"t": heights / 128}, grid=mesh)
    sim.observe(rows_on_mesh(1), id="scan-1")
    sim.run(LAST)

    initial = {"t": contents.initial()["t"]}
    sim = cluster.simulation("surface", with_surface(), initial, verify="all")
    ack = sim.observe(recording.batch(1), id="scan-1")
    sim.tag("moved", 0)
    sim.run(100, stop=stratus.Below("warmest", 1), after=ack)
    sim.tag("moved", 3, move=True)
    sim.fork("added", model=with_surface(age="i4")).run(sim.committed + 2)

    cells = np.arange(2 * 48 * 48).reshape(2, 48, 48)
    initial = {"slow": 10 + cells * 331 % 1024 / 256, "rough": 1 + cells * 467 % 1021 / 1021}
    cluster.simulation("settling", settling, initial).run(LAST)


def go_on(cluster: stratus.Cluster, number: int) -> None:
    """Continues every simulation, and leaves a batch on the mesh that has yet to take part."""
    cluster.open("mesh").observe(rows_on_mesh(number), id=f"scan-{number}")
    cluster.open("added").observe(recording.batch(number), id=f"scan-{number}")
    for name in sorted(it["name"] for it in cluster.simulations()):
        (sim := cluster.open(name)).run(sim.committed + MORE)
    cluster.open("mesh").observe(rows_on_mesh(10 * number), id=f"waiting-{number}")


def _facts(sim: stratus.Simulation) -> dict:
    status, state = sim.status(), sim.read()
    product = stratus.field(next(iter(state.data_vars))).max("z")
    return {key: status[key] for key in ("committed", "tags", "verify", "doubt")} | {
        "batches": [[it.id, it.first_iteration, it.rows] for it in sim.batches()],
        "commits": [[it.iteration, it.digest, it.statistics] for it in sim.history().commits],
        "sizes": dict(state.sizes),
        "cells": [_hashes(state), _hashes(sim.read(status["committed"] - 1))],
        "product": _hashes(sim.derive(greatest=product)),
    }


def survey(cluster: stratus.Cluster) -> dict:
    """What a client sees, as JSON."""
    mesh = cluster.open("mesh").grid
    assert isinstance(mesh, stratus.Mesh)
    return {
        "simulations": {
            it["name"]: _facts(cluster.open(it["name"])) for it in cluster.simulations()
        },
        "mesh": [it.tolist() for it in (mesh.latitude, mesh.longitude, mesh.heights)],
    }
