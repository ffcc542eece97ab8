"""A constant expression has the bits that a node computes, whatever the client would compute."""

import math
import operator

import numpy as np
import pytest
from scipy import special

from model.test_like_python import run
from stratus import ModelError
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


@pytest.mark.parametrize("measure", [np.linalg.norm, np.var, np.std])
def test_a_complex_table_is_not_measured_by_its_real_parts(measure):
    modes = np.array([3 + 4j, 12j])
    with pytest.raises(ModelError, match="complex"):
        run(lambda x, n: measure(modes), [(0.0, 0)])
