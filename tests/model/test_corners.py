"""Corners of Python and NumPy. Each gives the answer that Python gives, or a `ModelError`."""

from typing import NamedTuple

import numpy as np
import pytest

from model.test_like_python import run
from stratus import ModelError

INPUTS = [(-1.5, 0), (0.25, 1), (2.75, 2), (7.0, 3)]
AGREE, STOPPED = [], {}


def agrees(function):
    AGREE.append(function)
    return function


def stopped(saying):
    """The model is refused, or fails as it runs."""
    return lambda function: STOPPED.setdefault(function, saying) and function


# Operators

DIRECTIONS = np.array([[1.0, 0.0], [0.6, 0.8], [0.0, 1.0]])


class Vector(NamedTuple):
    u: float
    v: float

    def __rmul__(self, factor):
        return Vector(self.u * factor, self.v * factor)


@agrees
def adds_arrays_to_a_list(x, n):
    wind = [0.0, 0.0]
    for direction in DIRECTIONS:
        wind += x * direction
    rows = [[0.0, 0.0], [0.0, 0.0]]
    rows[n % 2] += np.array([x, 1.0])
    return wind[1] + rows[0][1] + rows[1][0] + len(wind)


@agrees
def scales_a_list_that_has_another_name(x, n):
    start = scaled = [1.0, 2.0]
    scaled *= np.array([x, 3.0])
    return start[1] + 10 * scaled[1]


@agrees
def multiplies_a_namedtuple_by_numpys_values(x, n):
    vector = Vector(1.0, 2.0)
    return np.sum(np.array([x, 1.0]) * vector) + len(np.float64(x) * vector * 2) + (x * vector).v


# Tests


@pytest.fixture(autouse=True)
def _no_cross_check(monkeypatch):
    """The cross-check would turn a wrong answer into an error, which would look like a refusal."""
    monkeypatch.setenv("STRATUS_CROSS_CHECK", "0")


@pytest.mark.parametrize("function", AGREE)
def test_it_gives_pythons_answer(function):
    found, expected = (run(function, INPUTS, compiled) for compiled in (True, False))
    assert found == pytest.approx(expected, rel=1e-14, abs=0)


@pytest.mark.parametrize("function", STOPPED)
def test_it_is_stopped_at_a_line_of_its_own(function):
    with pytest.raises(ModelError, match=rf'File "{__file__}", line \d+') as caught:
        run(function, INPUTS)
    assert STOPPED[function] in str(caught.value)
