"""NumPy's own numbers and arrays, where they meet diagnostics, hashes and linear algebra."""

import numpy as np
import pytest

import stratus
from stratus import Model, ModelError

MASK = 2**64 - 1
MASKED = np.ma.masked_array([[2.0, 1], [1, 3]])


def diagnosed(function, compiled):
    model = Model({"t": ("f4", 3)}, diagnostics={"one": "i8", "all": ("i8", 2), "share": "f8"})
    model.aggregate(lambda cell, total: None)

    @model.trigger
    def trigger(obs, state, emit):
        value = function(state.interpolate(obs).t, (int(obs.x) * 0x9E3779B97F4A7C15) & MASK)
        emit.diagnostics(one=value, all=value, share=value)

    initial, batches = {"t": np.arange(6.0).reshape(2, 3)}, [(1, {"x": [1]})]
    return stratus.reference(model, initial, batches, compiled=compiled).diagnostics[0].to_pydict()


@pytest.mark.parametrize(
    "function",
    [
        lambda t, h: t.mean() > 1,
        lambda t, h: (t > 9).any(),
        lambda t, h: np.where(t[0] > 1, True, False),
        lambda t, h: np.array(h > 0),
        lambda t, h: (t > 3).sum(),
        lambda t, h: (~h & MASK) >> 8,
        lambda t, h: (-h & MASK) >> 8,
        lambda t, h: abs(h) >> 8,
        lambda t, h: int(~np.uint64(h) >> np.uint64(8)),
    ],
)
def test_a_value_is_the_same_compiled_and_in_python(function):
    assert diagnosed(function, compiled=True) == diagnosed(function, compiled=False)


@pytest.mark.parametrize(
    ("function", "saying"),
    [
        (lambda t, h: h + (t[0] > 0), "64-bit hash"),
        (lambda t, h: np.log(np.linalg.eigh(MASKED + t[0])[1] - 9)[0, 0] > 0, "NumPy masks"),
    ],
)
def test_what_numpy_would_not_compute_is_an_error(function, saying):
    with pytest.raises(ModelError, match=saying):
        diagnosed(function, compiled=True)
