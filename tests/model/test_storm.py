"""The storm model, against published vectors and against its arithmetic written out in NumPy."""

import hashlib
import itertools
import json
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

import stratus
from model.specimens import storm_in_a_helper, storm_in_a_loop, storm_in_ranges
from stratus import Model, Ordered
from stratus.models import storm

VECTORS = Path(__file__).parents[1] / "vectors"
EXPECTED = json.loads((VECTORS / "expected.json").read_text())
INITIAL = dict(np.load(VECTORS / "initial.npz"))
BATCHES = [(first, VECTORS / name) for name, first in EXPECTED["first_iteration"].items()]
FIELDS = ("u", "v", "w", "dbz")


def iterate_in_numpy(state, batch):
    """One iteration, and its misses. It shares nothing with Stratus."""
    obs = {name: values.astype("f8") for name, values in batch.items()}
    shape, place = state["u"].shape, [obs[axis] for axis in "zyx"]
    low = [np.minimum(np.floor(p), n - 2).astype(int) for p, n in zip(place, shape, strict=True)]

    def interpolate(field, *corner):
        axis = len(corner)
        if axis == 3:
            return field[corner].astype("f8")
        a, b = (interpolate(field, *corner, low[axis] + step) for step in (0, 1))
        return a + (place[axis] - low[axis]) * (b - a)

    u, v, w, dbz = (interpolate(state[name]) for name in FIELDS)
    miss = obs["vr"] - ((obs["ex"] * u + obs["ey"] * v) + obs["ez"] * w)
    values = [miss * obs["ex"], miss * obs["ey"], miss * obs["ez"], obs["dbz"] - dbz, 1.0]
    sums = np.zeros((5, *shape), "i8")
    for offset in itertools.product(range(-2, 3), repeat=3):
        cell = np.floor(np.array(place) + 0.5).astype(int) + np.array(offset)[:, None]
        inside = ((cell >= 0) & (cell < np.array(shape)[:, None])).all(axis=0)
        t = np.abs(cell - place) * 0.4
        gz, gy, gx = (((1 - t) * (1 - t)) * (1 - t)) * (1 + 3 * t)
        for field, value in zip(sums, values, strict=True):
            quanta = np.rint(((gz * gy) * gx) * value * 2**24).astype("i8")
            np.add.at(field, tuple(cell[:, inside]), quanta[inside])
    totals = sums.astype("f8") * 2**-24
    new = {n: state[n].astype("f8") + totals[f] / (totals[4] + 32) for f, n in enumerate(FIELDS)}
    return {name: values.astype("f4") for name, values in new.items()}, miss


@pytest.mark.parametrize(
    "model",
    [storm, storm_in_a_loop, storm_in_ranges, storm_in_a_helper],
    ids=["spread", "loop", "ranges", "helper"],
)
@pytest.mark.parametrize("iteration", EXPECTED["sha256"])
def test_the_reference_gives_every_digest_of_the_vectors(model, iteration):
    state = stratus.reference(model, INITIAL, BATCHES, until=int(iteration))
    found = {name: hashlib.sha256(state[name].values.tobytes()).hexdigest() for name in FIELDS}
    assert found == EXPECTED["sha256"][iteration]


@pytest.mark.parametrize("model", [storm, storm_in_a_loop], ids=["spread", "loop"])
def test_transitions_match_the_vectors_before_they_are_rounded(model):
    spy = Model(
        state=model.state | {f"got_{name}": "f8" for name in model.transition},
        observation=model.observation,
        transition=dict.fromkeys(model.transition, Ordered()),
        statistics=model.statistics,
        reach=model.reach,
    )
    spy.trigger(model.trigger_function)

    @spy.aggregate
    def keep(cell, total):
        for got in total:
            cell.got_u, cell.got_v, cell.got_w = got.u, got.v, got.w
            cell.got_dbz, cell.got_weight = got.dbz, got.weight

    table = pq.read_table(VECTORS / "a.parquet")
    for expected in EXPECTED["unrounded"]:
        row = table.slice(expected["row"], 1)
        state = stratus.reference(spy, dict.fromkeys(spy.state, 0) | INITIAL, [(1, row)])
        for name in model.transition:
            got = state[f"got_{name}"].values[tuple(expected["cell"])]
            assert got == float.fromhex(expected[name])


@settings(deadline=None, max_examples=40)
@given(st.tuples(*[st.integers(2, 19)] * 3), st.integers(0, 400), st.integers(0, 2**32))
def test_the_reference_equals_numpy_bit_for_bit(shape, rows, seed):
    random = np.random.default_rng(seed)
    state = {name: random.normal(0, 20, shape).astype("f4") for name in FIELDS}
    # An untouched cell must turn this into +0.0, so no cell may be skipped.
    state["w"][random.random(shape) < 0.3] = -0.0
    batch = {name: random.normal(0, 3, rows) for name in ("ez", "ey", "ex", "vr", "dbz")}
    for axis, n in zip("zyx", shape, strict=True):
        anywhere = random.uniform(0, n - 1, rows)
        batch[axis] = np.where(random.random(rows) < 0.3, np.round(anywhere * 2) / 2, anywhere)
    batch = {name: values.astype("f4") for name, values in batch.items()}

    found = stratus.reference(storm, state, [(1, batch)], until=2)
    for iteration in range(2):
        state, miss = iterate_in_numpy(state, batch)
        assert {name: values[iteration] for name, values in found.statistics.items()} == {
            "count": rows,
            "miss": np.rint(miss * 2**24).astype("i8").sum() * 2**-24,
            "miss_squared": np.rint(miss * miss * 2**24).astype("i8").sum() * 2**-24,
        }
    assert all(found[name].values.tobytes() == state[name].tobytes() for name in FIELDS)


def test_the_storm_needs_a_halo_of_three_cells():
    reach = storm.compile().to_json()["reach"]
    assert reach == {"emit": [2, 2, 2], "read": [1, 1, 1], "neighbours": [0, 0, 0]}


@pytest.mark.parametrize("model", [storm, storm_in_a_loop], ids=["spread", "loop"])
def test_a_product_is_rounded_before_it_becomes_quanta(model):
    """One weight times `dbz` rounds to exactly half a quantum. A fused multiply-add would see the
    unrounded product and go the other way, which the published vectors do not notice."""
    row = {"z": 4.140467, "y": 3.9998906, "x": 4.22859, "ez": 0, "ey": 0, "ex": 1, "vr": 0}
    batch = {name: np.full(3, value, "f4") for name, value in (row | {"dbz": 0.70697796}).items()}
    zeros = dict.fromkeys(FIELDS, np.zeros((8, 8, 8), "f4"))
    found = stratus.reference(model, zeros, [(1, batch)], until=1)["dbz"].values[4, 4, 4]
    assert found == iterate_in_numpy(zeros, batch)[0]["dbz"][4, 4, 4]
    assert float(found) == float.fromhex("0x1.d492acp-5")
