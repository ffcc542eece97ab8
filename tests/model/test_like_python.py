"""Constructs that a compiler easily gets wrong. Each gives Python's answer, or fails as it runs."""

import enum
import math
from types import SimpleNamespace
from typing import NamedTuple

import numpy as np
import pytest
import xarray as xr

import stratus
from model.test_language import assert_same_as_python
from model.test_mistakes import assert_cites
from stratus import Model, ModelError, Sum, nearby

LAND = np.array([3, 5, 250], "u1")
SINGLES = np.array([0.1, 0.7, 3.3], "f4")
SETTINGS = SimpleNamespace(weights=np.array([1.0, 3.0]), mode="fast")
PROFILE = xr.DataArray(np.arange(3.0), dims="x")
INPUTS = [(-0.1, 0), (2.675, 1), (0.75, 2)]

AGREE, FAIL = [], {}


def agrees(function):
    AGREE.append(function)
    return function


def fails(saying):
    """For the last of `INPUTS`, when it runs."""
    return lambda function: FAIL.setdefault(function, saying) and function


class Kind(enum.Enum):
    RAIN = 1
    SNOW = 2


CHOSEN = Kind.SNOW


def bump(values):
    values[0] += 1
    return values[0]


@agrees
def writes_through_an_alias_beside_a_comprehension(x, n):
    powers, table = [x * p for p in range(3)], np.zeros((2, 3))
    for row in table:
        row[1] = powers[2]
    return table.sum()


@agrees
def subtracts_unsigned_entries(x, n):
    return int(LAND[0]) - int(LAND[n]) + LAND[n] * x + (LAND[n] > 4) + len(range(LAND[n]))


@agrees
def widens_singles(x, n):
    return float(SINGLES[n]) * float(SINGLES[1]) + math.sqrt(SINGLES[n]) + float(x > 0)


@agrees
def shifts_far(x, n):
    return (1000 >> (64 + n)) + (-1000 >> (63 + n)) + (1 << (63 + n)) % 256


@agrees
def sorts_ties_stably(x, n):
    return sorted([1.0 * p for p in range(30)], key=lambda v: v % 2, reverse=n == 1)[n + 3]


@agrees
def evaluates_arrays_in_order(x, n):
    a = np.array([1.0, x])
    return (a * 2 + bump(a))[0]


@agrees
def adds_overlapping_slices(x, n):
    a = np.arange(5.0) * x
    a[1:] += a[:-1]
    a[1:] = a[:-1]
    return a[4]


@agrees
def multiplies_in_128_bits(x, n):
    series = 0
    for p in range(n * 100_000):
        series += p * p
    a = np.array([[1.0, 2.0], [3.0, x]])
    return series + np.ones((n + 1, 3)).sum() + (a * 2 + a.T)[1, 1]


@agrees
def uses_a_value_twice(x, n):
    if (y := x * x) < 4:
        y += y + (y := 2.0)
    a = b = x + 1
    a, b = b + 1, a
    return y + a * b


@agrees
def assigns_on_the_paths_that_read(x, n):
    if n > 0:
        gain = x
    for p in range(n):
        last = p
    squares = [p * p for p in range(3)] + [p for p in range(n)]  # noqa: C416
    return gain * last + len(squares) if n > 0 else 0.0


@agrees
def has_a_long_comprehension(x, n):
    values = [
        math.floor(x * p) + math.ceil(x * p) + abs(x - p) + max(x, p + 0.5) + min(x, p + 0.5)
        + math.floor(x + p) + math.ceil(x + p) + abs(x * p) + max(x, p - 0.5) + min(x, p - 0.5)
        + math.floor(x - p) + math.ceil(x - p) + abs(x + p) + max(x, p * 0.5) + min(x, p * 0.5)
        for p in range(3)
    ]  # fmt: skip
    return values[n]


@agrees
def compares_enums_and_options(x, n):
    return (CHOSEN == Kind.SNOW) + 2 * (CHOSEN is Kind.RAIN) + CHOSEN.value * PROFILE.values[n]


@agrees
def chooses_by_a_string(x, n):
    return x if SETTINGS.mode == "fast" else SETTINGS.weights.sum()


@agrees
def names_a_dtype_by_its_python_type(x, n):
    return np.ones(3, dtype=int)[n] + LAND.astype(float)[n] + np.zeros(1, bool)[0]


@agrees
def calls_a_closure_with_keywords(x, n):
    def line(at, slope, offset=2.0):
        return at * slope + offset

    return line(slope=x, at=n) + line(x, 3.0, offset=1.0) + (np.arange(3) ** 2)[n]


@agrees
def asks_any_and_all(x, n):
    return any([v > 1 for v in (x, 0.5)]) + 2 * all((x, 1.0 * n))  # noqa: C419


class Pair(NamedTuple):
    a: float
    b: float = 2.0


def put(values, value):
    values.append(value)


def shifted(x, shift=3.0, *, gain=2.0):
    return x * gain + shift


@agrees
def stores_a_float_among_integers(x, n):
    sums = [0, 0]
    sums[0] += x
    return sums[0]


@agrees
def looks_for_a_float_among_integers(x, n):
    values = [0, n]
    return x in values


@agrees
def appends_a_float_in_a_helper(x, n):
    values = [0]
    put(values, x)
    return values[1]


@agrees
def writes_through_ravel(x, n):
    a = np.arange(4.0)
    a[0:4:1].ravel()[0] = x
    return a[0]


@agrees
def clips_integers_to_floats(x, n):
    return np.clip(np.arange(3), 0.5, 1.5)[n]


@agrees
def takes_a_diagonal(x, n):
    return np.diag(np.eye(3))[n]


@agrees
def makes_an_iterator(x, n):
    return next(iter((x, 1.0)))


@agrees
def multiplies_a_single(x, n):
    return SINGLES[n] * x


@agrees
def inverts_a_boolean(x, n):
    return ~(x > 0)


@agrees
def rounds_to_digits(x, n):
    return round(x, 2)


@agrees
def sorts_in_place_by_a_key(x, n):
    values = [x, 1.0]
    values.sort(key=lambda v: -v)
    return values[0]


@agrees
def compares_an_enum_with_an_integer(x, n):
    return n == Kind.RAIN


@agrees
def leaves_a_namedtuple_its_default(x, n):
    return Pair(x).b


@agrees
def changes_a_variable_in_a_closure(x, n):
    count = x

    def step():
        nonlocal count
        count += 1
        return count

    return count + step() * step() + count


@agrees
def has_a_keyword_only_default(x, n):
    return shifted(x, 1.0)


@fails("UnboundLocalError")
def reads_an_unassigned_variable(x, n):
    if n < 2:
        gain = 2.0
    return gain + 1  # !


@fails("UnboundLocalError")
def keeps_a_local_from_the_last_call(x, n):
    def gain(p):
        if p == 0:
            found = x
        return found + 1  # !

    return sum([gain(p) for p in range(n)])


@fails("not an integer")
def rounds_a_nan(x, n):
    return round(math.inf * (n - 2))  # !


@fails("not an integer")
def converts_an_array_with_a_nan(x, n):
    return np.full(2, math.inf * (n - 2)).astype(np.int64)[0]  # !


@fails("math domain")
def hides_a_domain_error(x, n):
    return max(0.0, math.log(1 - n))  # !


@fails("math domain")
def hides_a_negative_root(x, n):
    return max(0.0, math.sqrt(1 - n))  # !


@fails("math domain")
def hides_an_overflow(x, n):
    return 1 / math.exp(1000 * x)  # !


@fails("math domain")
def hides_a_complex_power(x, n):
    return max(0.0, (-x) ** 0.5)  # !


@fails("as in 2.0")
def has_a_negative_power(x, n):
    return 2**-n  # !


@fails("negative shift")
def shifts_backwards(x, n):
    return 8 >> -n  # !


@fails("NaN")
def sorts_a_nan(x, n):
    return sorted([math.nan, x, 1.0])[0]  # !


@fails("IndexError")
def takes_indices_out_of_range(x, n):
    return np.zeros(2)[np.array([0, n])].sum()  # !


@fails("IndexError")
def has_a_mask_of_the_wrong_length(x, n):
    return np.zeros(2)[np.ones(n + 1) > 0].sum()  # !


@fails("IndexError")
def indexes_badly_in_a_lambda(x, n):
    return sorted([0, n], key=lambda p: np.zeros(2)[p])[0]  # !


@fails("do not match")
def adds_a_longer_array_in_place(x, n):
    a = np.zeros(2)
    a += np.ones(n + 1)  # !
    return a[0]


def model_of(function):
    model = Model({"t": "f8", "n": "i8"})

    @model.aggregate
    def aggregate(cell, total):
        cell.t = function(cell.t, cell.n)

    return model


def run(function, inputs, compiled=True):
    t, n = zip(*inputs, strict=True)
    initial = {"t": np.array(t), "n": np.array(n)}
    return stratus.reference(model_of(function), initial, compiled=compiled)["t"].values.tolist()


@pytest.fixture(autouse=True)
def _no_cross_check(monkeypatch):
    """The cross-check would turn a wrong answer into an error, which would look like a refusal."""
    monkeypatch.setenv("STRATUS_CROSS_CHECK", "0")


@pytest.mark.parametrize("function", AGREE)
def test_it_gives_pythons_answer(function):
    found, expected = (run(function, INPUTS, compiled) for compiled in (True, False))
    assert repr(found) == repr(expected)


@pytest.mark.parametrize("function", FAIL)
def test_it_fails_at_its_line(function):
    with pytest.raises(ModelError, match="iteration 1") as caught:
        run(function, INPUTS[-1:])
    assert_cites(str(caught.value), function)
    assert FAIL[function] in str(caught.value)


def cone(distance, radius=2.5):
    return max(1 - distance / radius, 0.0)


def emit_again(emit, cell, times):
    if times:
        emit(*cell, t=times)
        emit_again(emit, cell, times - 1)


def test_ordinary_triggers_compile():
    model = Model({"t": "f8"}, {"t": "f8"}, {"t": Sum(), "w": Sum()}, reach=2)

    @model.trigger
    def trigger(obs, state, emit):
        emit.spread(obs, cone, t=1)
        for cell in nearby(obs):
            emit(*cell, w=1)
        highest, row, column = max([(state[j, i].t, j, i) for j, i in nearby(obs)])
        emit_again(emit, (row, column), 2)
        emit(row, column, w=np.array([state[j, i].t for j, i in nearby(obs)]).min())
        # Over 256 instructions, so that the jump out of the loop needs an EXTENDED_ARG.
        for j, i in nearby(obs):
            dy, dx = j - obs.y, i - obs.x
            distance = math.sqrt(dx * dx + 4 * dy * dy)
            if distance > 2.5:
                continue
            w = cone(distance) / (1 + abs(obs.t - highest))
            miss = obs.t - state[j, i].t
            if math.sqrt(miss * miss + obs.t * obs.t) > 0.5 * abs(obs.t):
                w *= 0.1
            if abs(dy) > 1:
                w *= cone(abs(dy) / 2) + max(abs(dx), abs(dy)) / math.sqrt(1 + abs(miss))
            emit(j, i, t=w * miss, w=w)

    @model.aggregate
    def aggregate(cell, total, state):
        cell.t = state.interpolate(cell.y, cell.x).t + total.t / (abs(total.w) + 1)
        old, cell.t = cell.t, SINGLES[1]
        cell.t = cell.t * 0.1 + old

    assert_same_as_python(model, (5, 6), (False, True))
