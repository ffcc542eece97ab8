"""Bits flip in cached cells and rows. No answer changes, and nobody is named.

`STRATUS_FLIPS` sets how many times each kind of value is struck.
"""

import os

import numpy as np
import pytest

import stratus
from audit import hardware
from cluster.cases import Case, assert_same_bits, eventually

CASE = Case((8, 60, 80))
ROUNDS = int(os.environ.get("STRATUS_FLIPS", "4"))


def smoothing(**more):
    model = stratus.Model(
        state={"t": "f4"} | more,
        defaults=dict.fromkeys(more, 0),
        observation={"t": "f4"},
        transition={"t": stratus.Sum(2**-24)},
        reach=1,
        neighbours=1,
    )

    @model.trigger
    def trigger(obs, state, emit):
        emit(int(obs.z), int(obs.y), int(obs.x), t=obs.t)

    @model.aggregate
    def aggregate(cell, total, state):
        cell.t = cell.t * 0.9 + state[cell.z, min(cell.y + 1, 59), cell.x].t * 0.1 + total.t

    return model


@pytest.fixture(scope="module")
def cluster():
    with stratus.LocalCluster(4, threads=1, memory="768MiB") as cluster:
        yield cluster


def strike(cluster, rng, pattern):
    """Flips one to three bits wherever a node has `pattern`. Two would cancel in a plain sum."""
    bits = np.unpackbits(np.frombuffer(pattern, "u1"), bitorder="little").reshape(-1, 32)
    chosen = list(rng.choice(bits.size, rng.integers(1, 4), replace=False))
    if len(chosen) == 2:
        column = rng.choice(np.flatnonzero(bits[0] != bits[1]))
        chosen = [column, 32 + column]
    bits.reshape(-1)[chosen] ^= 1
    spoilt = np.packbits(bits, bitorder="little").tobytes()
    assert sum(hardware.overwrite(node.pid, pattern, spoilt) for node in cluster.nodes)


@pytest.mark.parametrize("value", ["cells", "face", "read", "fork", "batch", "rows"])
def test_flipped_bits_change_no_answer(cluster, value):
    def flip_count():
        return sum(it["counters"].get("flipped_values", 0) for it in cluster.status()["nodes"])

    before = flip_count()
    for seed in range(ROUNDS):
        rng = np.random.default_rng([seed, *value.encode()])
        initial = {"t": rng.uniform(270, 300, CASE.shape).astype("f4")}
        rows = {it: rng.uniform(0, n - 1, 300) for it, n in zip("zyx", CASE.shape, strict=True)}
        rows = {k: v.astype("f4") for k, v in (rows | {"t": rng.uniform(1, 2, 300)}).items()}
        sim = cluster.simulation(f"{value}-{seed}", smoothing(), initial)
        row = b"".join(rows[name][7].tobytes() for name in "zyxt")
        sim.run(1)
        sent = [(sim.observe(rows, id="rows"), rows)]
        if value == "batch":
            strike(cluster, rng, row)
        sim.run(3)
        right = stratus.reference(smoothing(), initial, sent, 3)
        if value == "rows":
            strike(cluster, rng, row)
        elif value != "batch":
            blocks = [it for it in sim.blocks() if it["high"][2] - it["low"][2] >= 4]
            low, high = (block := blocks[rng.integers(len(blocks))])["low"], block["high"]
            z, y = rng.integers(low[:2], high[:2])
            y = low[1] if value == "face" else y
            strike(cluster, rng, right["t"].values[z, y, low[2] : low[2] + 4].tobytes())
        if value == "read":
            assert_same_bits(sim.read(3), right)
        last = sim.fork(f"fork-of-{seed}", 3, model=smoothing(r="f4")) if value == "fork" else sim
        assert_same_bits(last.run(6)[["t"]], stratus.reference(smoothing(), initial, sent, 6))
        for it in {sim, last}:
            it.delete()
    assert not any(it["faulty"] for it in cluster.status()["nodes"])
    if value in ("cells", "face"):
        eventually(lambda: flip_count() > before)
