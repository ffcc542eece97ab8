"""A `Sum()` keeps every small value, whatever stands beside it, and never stops a run for one."""

import math
from types import SimpleNamespace

import numpy as np
import pytest

import stratus
from stratus import Model, Sum

ROWS, UNTIL = 3000, 10

#: What a row emits; the rate of the rows at cell 0, and of the one row at cell 1; the first `q`.
CASES = {
    "a steady source": (lambda rate, cell, k: rate, -3e-12, 4e-8, 0),
    "a late source": (lambda rate, cell, k: rate * (k > 5), 0, 1e-8, 0),
    "a ramp": (lambda rate, cell, k: rate * k, 1e-300, 1e-9, 0),
    "the misfit of a tiny field": (lambda rate, cell, k: (rate - cell.q) / ROWS, 1e-8, 0, 3e-8),
    "a rate times a field at its floor": (lambda rate, cell, k: -rate * cell.q, 0, 0.1, 1e-12),
    "slight rates in most rows": (lambda rate, cell, k: -rate * cell.q, 1e-9, 0.1, 1e-12),
    "one source beside a floor": (
        lambda rate, cell, k: rate * cell.t / 290 - 1e-4 * cell.q, 0, 1e-9, 1e-12,
    ),
    "one source beside a converged misfit": (
        lambda rate, cell, k: rate or (290 + 1e-7 - cell.t) / 10, 0, 1e-9, 1e-12,
    ),
    "the tail of a switch beside a sink": (
        lambda rate, cell, k: rate * math.exp(-(((cell.t - 270) / 3) ** 2)) - 1e-4 * cell.q,
        0, 0.1, 1e-16,
    ),
}  # fmt: skip


def released(case, fold):
    source, usual, rare, first = CASES[case]
    model = Model({"q": "f8", "t": "f8"}, {"rate": "f8"}, {"q": fold}, lifetime=None)

    @model.trigger
    def trigger(obs, state, emit):
        emit(int(obs.x), q=source(obs.rate, state[int(obs.x)], state.iteration))

    @model.aggregate
    def aggregate(cell, total):
        cell.q += total.q

    is_rare = np.arange(ROWS) == ROWS // 2
    batch = {"x": is_rare * 1.0, "rate": np.where(is_rare, rare, usual) * 1.0}
    return stratus.reference(model, {"q": [first] * 2, "t": 290}, [(1, batch)], UNTIL)["q"].values


@pytest.mark.parametrize("case", CASES)
def test_small_values_add_up_as_with_fsum(case):
    source, usual, rare, first = CASES[case]
    cells = [SimpleNamespace(q=first, t=290.0) for _ in range(2)]
    for k in range(1, UNTIL + 1):
        for cell, rates in zip(cells, ([usual] * (ROWS - 1), [rare]), strict=True):
            cell.q += math.fsum(source(rate, cell, k) for rate in rates)
    assert cells[1].q != first
    np.testing.assert_allclose(released(case, Sum()), [cell.q for cell in cells], rtol=1e-14)


def test_a_stated_quantum_rounds_as_it_says():
    assert not released("a late source", Sum(2**-24)).any()
