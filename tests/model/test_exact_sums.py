"""An exact sum is `math.fsum` of its values, whatever their magnitudes and their order."""

import math

import numpy as np
import pytest

import stratus
from stratus import Max, Sum, nearby

#: Each cell sums the values within one cell of it: by single emits, by a box and by a spread.
summing = stratus.Model(
    state=dict.fromkeys(["point", "box", "spread", "count"], "f8"),
    observation={"value": "f8"},
    transition={"point": Sum(), "top": Max(), "box": Sum(), "count": Sum(1), "spread": Sum()},
    statistics={"count": Sum(1), "value": Sum(exact=True), "negated": Sum()},
    reach=1,
    lifetime=None,
)


@summing.trigger
def _(obs, state, emit):
    for i in range(int(obs.x) - 1, int(obs.x) + 2):
        emit(i, point=obs.value, top=i)
    for i in nearby(obs):
        emit(i, box=obs.value if i >= 0 else 0.0, count=1)
    emit.spread(obs, lambda distance: 1.0, spread=obs.value)
    emit.statistics(count=1, value=obs.value, negated=-obs.value)


@summing.aggregate
def _(cell, total):
    cell.point, cell.box, cell.spread, cell.count = (
        total.point,
        total.box,
        total.spread,
        total.count,
    )


def cancelling(cells, rows, decades):
    """Values of all sizes. The largest cancel, so that the smallest decide the total."""
    random = np.random.default_rng(decades)
    x = random.integers(cells, size=rows)
    value = random.normal(size=rows) * 10.0 ** random.uniform(-decades - 15, decades, rows)
    large, order = np.abs(value) > 10.0 ** (-decades / 2), random.permutation(2 * rows)
    x, value = np.tile(x, 2), np.concatenate([value, -value * large])
    return {"x": x[order], "value": value[order]}


def assert_exact(state, batch):
    x, value = batch["x"], batch["value"]
    wanted = [math.fsum(value[abs(x - i) <= 1]) for i in range(state.sizes["x"])]
    assert [state[name].values.tolist() for name in ("point", "box", "spread")] == [wanted] * 3


@pytest.mark.parametrize("compiled", [True, False])
@pytest.mark.parametrize("decades", [0, 20, 305])
def test_totals_and_statistics_are_correctly_rounded(decades, compiled):
    batch, initial = cancelling(9, 200, decades), dict.fromkeys(summing.state, np.zeros(9))
    state = stratus.reference(summing, initial, [(1, batch)], until=2, compiled=compiled)
    assert_exact(state, batch)
    total = math.fsum(batch["value"])
    wanted = {"count": [400] * 2, "value": [total] * 2, "negated": [-total] * 2}
    assert state.attrs["statistics"] == wanted


def test_only_the_final_total_can_overflow():
    def run(*values):
        batch = {"x": [0] * len(values), "value": values}
        return stratus.reference(summing, dict.fromkeys(summing.state, np.zeros(1)), [(1, batch)])

    assert run(1e308, 1e308, 1e308, 5e-324, -1e308, -1e308, -1e308).box == 5e-324
    with pytest.raises(stratus.ModelError, match=r"total of `point` at cell \(x=0\) overflowed"):
        run(1e308, 1e308)


def test_a_sum_is_exact_unless_it_has_a_quantum():
    assert Sum() == Sum(exact=True) != Sum(quantum=2**-24)
    for options in ({"exact": False}, {"exact": True, "quantum": 1}):
        with pytest.raises(stratus.ModelError, match="either exact or has a quantum"):
            Sum(**options)
    with pytest.raises(stratus.ModelError, match="64 of them may be exact"):
        stratus.Model({"t": "f4"}, statistics={f"s{n}": Sum() for n in range(65)})


def test_the_storm_names_its_quantum_and_takes_the_fast_path():
    assert set(stratus.models.storm.transition.values()) == {Sum(quantum=2**-24)}
    assert stratus.models.storm.fast_path()
