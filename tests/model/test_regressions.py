"""Models whose compiled code once gave another answer than plain Python, with no error."""

import dataclasses
import enum
import functools
import math
from collections import namedtuple
from typing import NamedTuple

import numpy as np
import pytest

import stratus
from stratus import Model, ModelError, Sum, nearby

ONES = np.ones(65536)


class Kelvin(namedtuple("Kelvin", "value")):
    def __new__(cls, celsius):
        return super().__new__(cls, celsius + 273.15)


class Reading(NamedTuple):
    value: float
    error: float

    def __lt__(self, other):
        return self.error < other.error


class Quality(enum.IntFlag):
    BAD = 1
    SUSPECT = 2


def some_defaults(t):
    def scaled(x, limit=1.5, trust=1.0):
        return x * limit + trust

    return scaled(t, 4.0) + scaled(t)


def negative_infinity_to_a_half(t):
    return 1.0 * math.isnan(np.power(-math.inf * t, 0.5)) + np.power(t, 2.0)


def default_evaluated_once(t):
    values = [t]

    def change(old=values[0]):
        return values[0] - old

    values[0] += 5
    return change()


def shadowed_by_a_comprehension(t):
    i = int(t)

    def distance(other):
        return abs(other - i)

    return sum([distance(i) for i in range(3)])


def converting_constructor(t):
    return Kelvin(t).value


def own_order(t):
    return sorted([Reading(t, 3.0), Reading(t + 1, 0.5)])[0].value


def flag_cleared(t):
    return int(t) & ~Quality.BAD


def flag_inverted(t):
    return ~(int(t) & Quality.BAD)


def list_reversed(t):
    values = [t, 2.0, 3.0, 4.0]
    values[::-1] = values
    return values[0]


def permutation(t):
    order = np.array([1, 2, 3, 0])
    order[order] = np.array([3, 2, 1, 0])
    return t + order[0] + 10 * order[2]


def assert_agrees(function):
    model = Model({"t": "f8"}, cross_check=False)

    @model.aggregate
    def aggregate(cell, total):
        cell.t = function(cell.t)

    with np.errstate(all="ignore"):
        plain = stratus.reference(model, {"t": [15.0]}, compiled=False)
    assert stratus.reference(model, {"t": [15.0]}).equals(plain)


@pytest.mark.parametrize(
    "function",
    [
        *(some_defaults, default_evaluated_once, shadowed_by_a_comprehension),
        *(own_order, flag_cleared, list_reversed, permutation, negative_infinity_to_a_half),
    ],
)
def test_it_gives_pythons_answer(function):
    assert_agrees(function)


def test_inverting_a_flag_that_is_computed_is_refused():
    with pytest.raises(ModelError, match="`~`"):
        assert_agrees(flag_inverted)


def test_a_namedtuple_with_its_own_constructor_is_refused():
    with pytest.raises(ModelError, match="its own `__new__`"):
        assert_agrees(converting_constructor)


def test_a_variable_keeps_its_value_after_a_loop_at_the_last_column():
    model = Model({"t": "f8"}, {}, {"n": Sum()}, reach=2, cross_check=False)

    @model.trigger
    def trigger(obs, state, emit):
        agrees = True
        for j, i in nearby(obs):
            agrees = state[j, i].t < 10
            if not agrees:
                break
        if agrees:
            emit(int(obs.y), int(obs.x), n=1)

    @model.aggregate
    def aggregate(cell, total):
        cell.t = total.n

    state = stratus.reference(model, {"t": np.zeros((6, 6))}, [(1, {"y": [2], "x": [5]})])
    assert state["t"][2, 5] == 1


def moments(n, x):
    if n == 0:
        return x, x, x, x, x, x, x, x
    a, b, c, d, e, f, g, h = moments(n - 1, x / 2)
    return b + x, c + x, d + x, e + x, f + x, g + x, h + x, a / 2


@pytest.mark.parametrize("depth", [4000, 5000, 6000])
def test_deep_recursion_fails_before_it_overwrites_a_table(depth):
    model = Model({"t": "f8"}, cross_check=False)

    @model.aggregate
    def aggregate(cell, total):
        cell.t = moments(int(cell.t), 1.0)[0] + ONES[-1 - cell.x]

    assert stratus.reference(model, {"t": [100]})["t"] > 1
    with pytest.raises(ModelError, match="recursed too deeply"):
        stratus.reference(model, {"t": [depth]})


class Echo(NamedTuple):
    strength: float
    height: float

    def __eq__(self, other):
        return self.strength == other[0]

    __hash__ = None

    def __radd__(self, other):
        return (9.0,)


@dataclasses.dataclass
class Amount:
    value: float

    def __add__(self, other):
        return self.value + other.value


class Fixed(Amount):
    def __radd__(self, other):
        return self.value


@functools.total_ordering
@dataclasses.dataclass
class Size:
    value: float

    def __lt__(self, other):
        return abs(self.value) < abs(other.value)


class Shifted(list):
    def __getitem__(self, index):
        return 7.0


SHIFTED = Shifted([1.0, 2.0])


@pytest.mark.parametrize(
    "function",
    [
        lambda t: max(Reading(t, 1.0), Reading(1.0, t)).error,
        lambda t: (t, 1.0) < Reading(1.0, t),
        lambda t: Echo(t, 1.0) != Echo(t, 2.0),
        lambda t: len(Echo(t, 1.0) + Echo(t, 2.0)) + 10 * len((t,) + Echo(t, 2.0)),  # noqa: RUF005
        lambda t: Amount(t) + Fixed(1.0),
        lambda t: (Size(t) > Size(-t)) + 2 * (Size(t) >= Size(-t)) + 4 * (Size(t) <= Size(-t)),
        lambda t: sum(SHIFTED) * t + sum(it * t for it in SHIFTED),
    ],
)
def test_an_operator_calls_the_method_that_python_calls(function):
    assert_agrees(function)
