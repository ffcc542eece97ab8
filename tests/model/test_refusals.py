"""What the compiler cannot compile to Python's answer, it refuses at the user's line."""

import math

import numba
import numpy as np
import pytest

from model.test_like_python import SETTINGS, SINGLES, model_of
from model.test_mistakes import assert_cites
from stratus import Model, ModelError, Ordered

STATIONS = np.zeros(1, [("height", "f8")])
REFUSED = {}


def refused(saying):
    return lambda function: REFUSED.setdefault(function, saying) and function


@refused("readonly")
def scales_a_parameter(x, n):
    weights = SETTINGS.weights if n else np.ones(2)
    weights *= 1.01  # !
    return weights[0]


@refused("readonly")
def normalises_a_parameter(x, n):
    weights = SETTINGS.weights
    weights /= weights.sum()  # !
    return weights[0]


@refused("a record")
def writes_to_a_record(x, n):
    STATIONS[0]["height"] = x  # !
    return STATIONS[0]["height"]


@refused("needs an integer")
def counts_to_a_float(x, n):
    return len(range(x))  # !


@refused("`.flat`")
def indexes_flat(x, n):
    return np.zeros(2).flat[6]  # !


@refused("sign of a zero")
def negates_an_integer_zero(x, n):
    return math.atan2(-max(x, 0), -1.0)  # !


MASKED = [np.ma.masked_values([1.0, -9.0], -9.0)] * 2


@refused("`.filled(...)`")
def finds_a_masked_table_in_a_list(x, n):
    return sum(table[n] for table in MASKED)  # !


class Doubling(dict):
    def get(self, key):
        return 2 * self[key]


DOUBLING = Doubling({0: 1.0})


@refused("methods of its own")
def uses_a_subclass_of_dict(x, n):
    return DOUBLING.get(n)  # !


@refused("only once")
def uses_a_generator_twice(x, n):
    values = (x * p for p in range(3))
    return sum(values) + sum(values)  # !


@refused("order of a set")
def loops_over_a_set(x, n):
    return sum(p * x for p in {1, n})  # !


@refused("`.astype(float)`")
def takes_the_exponential_of_a_single(x, n):
    return np.exp(SINGLES[n])  # !


@numba.njit("f4(f4)")
def third(x):
    return x / 3


@refused("Numba signature")
def has_a_numba_signature(x, n):
    return third(x)  # !


@pytest.mark.parametrize("function", REFUSED)
def test_these_are_refused_at_their_line(function):
    with pytest.raises(ModelError, match="does not compile") as caught:
        model_of(function).compile(1)
    assert_cites(str(caught.value), function)
    assert REFUSED[function] in str(caught.value)


def reads_a_field_called_size(cell, total):
    for record in total:
        cell.t = record.size  # !


def reads_a_field_by_number(cell, total, state):
    cell.t = state[cell.x][0]  # !


@pytest.mark.parametrize(
    ("trigger", "aggregate", "culprit"),
    [
        (lambda obs, state, emit: None, reads_a_field_called_size, reads_a_field_called_size),
        (lambda obs, state, emit: None, reads_a_field_by_number, reads_a_field_by_number),
    ],
)
def test_uses_of_fields_that_would_differ_are_refused(trigger, aggregate, culprit):
    model = Model({"t": "f8"}, {}, {"size": Ordered(), "b": Ordered()})
    model.trigger(trigger)
    model.aggregate(aggregate)
    with pytest.raises(ModelError) as caught:
        model.compile(1)
    assert_cites(str(caught.value), culprit)
