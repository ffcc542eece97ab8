"""Constructs that Numba by itself gets wrong, and that the compiler refuses with their line."""

import math
from typing import NamedTuple

import numba
import numpy as np
import pytest

from model.test_like_python import SETTINGS, SINGLES, Kind, model_of
from model.test_mistakes import assert_cites
from stratus import Model, ModelError, Ordered

STATIONS = np.zeros(1, [("height", "f8")])
REFUSED = {}


def refused(saying):
    return lambda function: REFUSED.setdefault(function, saying) and function


class Pair(NamedTuple):
    a: float
    b: float = 2.0


@refused("`[0.0]`")
def stores_a_float_among_integers(x, n):
    sums = [0, 0]
    sums[0] += x  # !
    return sums[0]


@refused("`[0.0]`")
def looks_for_a_float_among_integers(x, n):
    values = [0, n]
    return x in values  # !


def put(values, value):  # !
    values.append(value)


@refused("`[0.0]`")
def appends_a_float_in_a_helper(x, n):
    values = [0]
    put(values, x)
    return values[1]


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


@refused("`.flatten()`")
def writes_through_ravel(x, n):
    a = np.arange(4.0)
    a[0:4:1].ravel()[0] = x  # !
    return a[0]


@refused("a record")
def writes_to_a_record(x, n):
    STATIONS[0]["height"] = x  # !
    return STATIONS[0]["height"]


@refused("not floats")
def counts_to_a_float(x, n):
    return len(range(x))  # !


@refused("`.astype(float)`")
def clips_integers_to_floats(x, n):
    return np.clip(np.arange(3), 0.5, 1.5)[n]  # !


@refused("a view")
def takes_a_diagonal(x, n):
    return np.diag(np.eye(3))[n]  # !


@refused("`.flat`")
def indexes_flat(x, n):
    return np.zeros(2).flat[6]  # !


@refused("`iter`")
def makes_an_iterator(x, n):
    return next(iter((x, 1.0)))  # !


@refused("`float(...)`")
def multiplies_a_single(x, n):
    return SINGLES[n] * x  # !


@refused("`~`")
def inverts_a_boolean(x, n):
    return ~(x > 0)  # !


@refused("round(x * 100) / 100")
def rounds_to_digits(x, n):
    return round(x, 2)  # !


@refused("`sorted`")
def sorts_in_place_by_a_key(x, n):
    values = [x, 1.0]
    values.sort(key=lambda v: -v)  # !
    return values[0]


@refused("Enum")
def compares_an_enum_with_an_integer(x, n):
    return n == Kind.RAIN  # !


@refused("sign of a zero")
def negates_an_integer_zero(x, n):
    return math.atan2(-max(x, 0), -1.0)  # !


@refused("missing a required argument")
def leaves_a_namedtuple_its_default(x, n):
    return Pair(x).b  # !


@refused("`nonlocal`")
def changes_a_variable_in_a_closure(x, n):
    count = x

    def step():
        nonlocal count
        count += 1  # !
        return count

    return count + step() * step() + count


def shifted(x, shift=3.0, *, gain=2.0):  # !
    return x * gain + shift


@refused("keyword-only")
def has_a_keyword_only_default(x, n):
    return shifted(x, 1.0)


@numba.njit("f4(f4)")  # !
def third(x):
    return x / 3


@refused("Numba signature")
def has_a_numba_signature(x, n):
    return third(x)


#: The helper that holds the line at fault, where the function itself does not.
CULPRITS = {
    appends_a_float_in_a_helper: put,
    has_a_keyword_only_default: shifted,
    has_a_numba_signature: third.py_func,
}


@pytest.mark.parametrize("function", REFUSED)
def test_these_are_refused_at_their_line(function):
    with pytest.raises(ModelError, match="does not compile") as caught:
        model_of(function).compile(1)
    assert_cites(str(caught.value), CULPRITS.get(function, function))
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
