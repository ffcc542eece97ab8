"""A constant expression has the bits that a node computes, whatever the client would compute."""

import hashlib
import math
import operator

import numpy as np
import pytest
from scipy import special

from model.test_like_python import run
from stratus import Model, ModelError
from stratus.model.compiler import unrolling

ROWS = np.random.default_rng(0).normal(size=(16, 40))
EXPRESSIONS = """
    np.exp(-n * n / 7.3); math.exp(n / 3); math.sin(n + 0.1); np.log(n + 1.5); math.tanh(n / 9)
    (n + 0.3) ** 1.7; (n + 0.3) ** 5; 1.1**n; 2 ** (n / 7); (n + 1.0) ** -1.5; (n + 0.1) ** 0.5
    math.pow(n + 0.3, 3); math.hypot(n / 7, 0.3, 1.1); abs(complex(n / 7, 0.3)); special.erf(n / 9)
    math.lgamma(n + 0.7); ROWS[n].sum(); np.mean(ROWS[n]); np.std(ROWS[n]); np.dot(ROWS[n], ROWS[0])
    np.linalg.norm(ROWS[n]); np.average(ROWS[n], weights=WEIGHTS)
"""


@pytest.mark.parametrize("expression", EXPRESSIONS.strip().replace("\n    ", "; ").split("; "))
def test_the_index_of_a_loop_gives_the_same_bits_unrolled_or_not(expression, monkeypatch):
    """Unrolled, the expression is constant. LLVM unrolls the other loop and may find that too."""
    monkeypatch.setenv("STRATUS_CROSS_CHECK", "0")
    monkeypatch.setattr(unrolling, "MAX_UNROLLED_SIZE", 1 << 20)
    names = {"np": np, "math": math, "special": special, "ROWS": ROWS, "WEIGHTS": ROWS[1] ** 2}
    inputs = [(0.0, n) for n in range(16)]
    at_run_time = run(eval(f"lambda x, n: {expression}", names), inputs)
    in_a_loop = eval(f"lambda x, wanted: [{expression} for n in range(16)][wanted]", names)
    assert run(in_a_loop, inputs) == at_run_time
    monkeypatch.setattr(unrolling, "MAX_COPIES", 2)
    assert run(in_a_loop, inputs) == at_run_time


@pytest.mark.parametrize("product", [np.vecdot, operator.matmul])
def test_a_product_of_tables_is_added_from_left_to_right(product):
    a, b = np.random.default_rng(2).normal(size=(2, 999)) ** 2
    assert run(lambda x, n: product(a, b), [(0.0, 0)]) == [np.cumsum(a * b)[-1]]


@pytest.mark.parametrize(
    "function", [lambda x, n: np.logaddexp(0.1, 0.2), lambda x, n: special.sici(0.3)[0]]
)
def test_a_constant_that_only_the_client_could_compute_is_refused(function):
    with pytest.raises(ModelError, match="Compute the constant outside"):
        run(function, [(0.0, 0)])


def _module(source, as_in_0_2=True):
    function, model = eval(f"lambda n: {source}"), Model({"n": "i8", "t": "f8"})
    model.aggregate(lambda cell, total: setattr(cell, "t", function(cell.n)))
    return (model._compile_as_in_0_2 if as_in_0_2 else model.compile)(1).module


def test_the_compiler_of_0_2_makes_that_releases_module_for_a_range_of_singles():
    module = _module("np.arange(0, np.float32(n), 0.1).sum()")
    assert hashlib.sha256(module).hexdigest().startswith("ca6f0aad212eac33")


def test_the_compiler_of_0_2_does_not_examine_what_it_rounds():
    assert _module("np.round([n > 0])[0]")


@pytest.mark.parametrize(
    "source",
    [
        "np.quantile(np.array([n > 0, n > 1]), 0.5)",
        "round(np.float64(n) > 0)",
        "np.arange(2, 5 if n else None).sum()",
    ],
)
def test_the_compiler_of_0_2_has_none_of_the_later_fixes(source):
    assert _module(source) != _module(source, as_in_0_2=False)
