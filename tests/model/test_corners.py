"""Corners of Python and NumPy. Each gives the answer that Python gives, or a `ModelError`."""

import collections
import enum
import functools
import itertools
import math
from dataclasses import InitVar, dataclass
from typing import NamedTuple

import numpy as np
import pytest

from model.test_like_python import run
from stratus import ModelError
from stratus.model.compiler import unrolling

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


# Masked tables, as netCDF4 gives them

HEIGHTS = np.ma.masked_array(np.array([300, 1200, 2500, 4000], "i2"), mask=False)
CELSIUS = np.ma.masked_array(np.array([0.1, 0.7, 3.3, 5.0], "f4"), mask=False)
LEVELS = np.ma.masked_array([0.1, 0.7, 3.3, 5.0], mask=False)
PROFILES = [HEIGHTS, HEIGHTS[::-1]]


@agrees
def widens_a_masked_table(x, n):
    nearest = np.argmin((HEIGHTS - 800 * n) ** 2) + np.argmin(np.abs(CELSIUS - x))
    return (HEIGHTS * 100)[n] + nearest + ((CELSIUS + 273.15) - 273.0)[n] + (CELSIUS > 0.1).sum()


@agrees
def widens_what_is_made_from_a_masked_table(x, n):
    tables = HEIGHTS[n:], HEIGHTS.copy(), -HEIGHTS, np.abs(HEIGHTS), np.diff(HEIGHTS)
    tables += HEIGHTS[HEIGHTS > 500], HEIGHTS + HEIGHTS, PROFILES[n % 2], np.flip(HEIGHTS)
    return sum((table * 100)[0] for table in tables)


@agrees
def compares_a_masked_table_in_float64(x, n):
    return (0.1 in CELSIUS) + (0.1 * (n + 1) in CELSIUS) + np.isclose(CELSIUS, 0.1, 0, 0).sum()


@agrees
def does_not_widen_what_is_plain(x, n):
    tables = np.asarray(HEIGHTS) * 100, np.multiply(HEIGHTS, 100), np.array(HEIGHTS) * 100
    return sum(int(table[n]) for table in tables) + int(HEIGHTS[n] * 100)


@agrees
def reads_a_masked_table(x, n):
    inside = np.sqrt(LEVELS + n)[n] + (1 / LEVELS)[n] + LEVELS.sum() + sum(LEVELS) + len(HEIGHTS)
    return float(CELSIUS[n]) + np.interp(x, LEVELS, HEIGHTS) + inside + HEIGHTS.max()


@stopped("NumPy masks this result")
def takes_a_root_that_would_be_masked(x, n):
    return np.argmin(np.sqrt(LEVELS - 0.5 * n))


@stopped("NumPy masks this result")
def makes_a_quotient_that_would_be_masked(x, n):
    return np.argmin(HEIGHTS // (HEIGHTS - 300 * n))


@stopped("may be a masked array")
def widens_joined_masked_tables(x, n):
    return (np.concatenate([HEIGHTS, HEIGHTS]) * 100)[n]


# The types in which NumPy computes

METRES, COVER = np.array([300, 1200, 2500, 80], "i2"), np.array([30, 40, 200, 10], "u1")
SINGLES = np.array([0.1, 0.7, 3.3, 1.0], "f4")


@agrees
def averages_narrow_tables(x, n):
    by_singles = np.average(np.array([x, 1.0, 2.0, 3.0]), weights=SINGLES)
    return np.average(METRES[: n + 1], weights=COVER[: n + 1]) + by_singles


@agrees
def compares_unsigned_numbers(x, n):
    return np.isclose(COVER[n], COVER[1], atol=15)


@agrees
def counts_float32_steps(x, n):
    steps = np.arange(SINGLES[0], SINGLES[n] + 1, SINGLES[0])
    return len(steps) + steps[-1]


@agrees
def keeps_the_dtype_that_numpy_gives(x, n):
    counts, ones, eye = np.nan_to_num(np.array([n, 1])), np.ones(2, None), np.eye(2, dtype=None)
    floats = METRES.astype(None)
    counts[0] = ones[0] = eye[0, 0] = floats[0] = x
    return counts[0] + ones[0] + eye[0, 0] + floats[0]


@agrees
def takes_the_type_of_a_float32_argument(x, n):
    clipped = np.clip(METRES * 0, 0.1, SINGLES[2])[n] * 3
    return float(clipped) + float(np.heaviside(n, SINGLES[0]) + 100)


@stopped("narrow numbers")
def takes_the_type_of_a_narrow_integer_argument(x, n):
    return np.heaviside(n, COVER.astype("u1")[1]) * 0.1


@agrees
def takes_no_type_from_an_integer_argument_beside_a_float(x, n):
    return np.heaviside(x, COVER.astype("u1")[1]) * 0.1 + np.heaviside(n, True) * 0.1


@stopped("booleans have no quantiles")
def takes_an_empty_list_of_quantiles_of_booleans(x, n):
    return len(np.quantile(x < FLOORS, [0 for _ in range(n)]))


@agrees
def takes_the_greatest_as_a_quantile(x, n):
    return np.quantile(COVER[: n + 1], 1) * 3


@stopped("not supported for")
def takes_the_length_of_narrow_integers(x, n):
    return np.hypot(COVER.astype("u2")[0], METRES.astype("i1")[n])


@agrees
def finds_a_float32_by_its_hash(x, n):
    key = SINGLES[n]
    return (key in {0.1, 1.0}) + 2 * ((key, 1) in {(0.7, 1)}) + {3.3: 4, 1: 8}.get(key, 0)


# Types that depend on the path

WEIGHTS, FLOORS = np.array([1.0, 10.0, 100.0]), np.array([-1.0, 2.0, 3.0, 4.0])


@stopped("a mask on some paths")
def selects_by_booleans_or_integers(x, n):
    return WEIGHTS[np.array([x > level if n < 9 else 0 for level in range(3)])].sum()


@stopped("booleans differ")
def adds_two_tests(x, n):
    return (n and x > 0) + (FLOORS[n] > 0)


@stopped("booleans differ")
def adds_to_a_product_of_tests(x, n):
    a, b = max(FLOORS[0], x), max(FLOORS[0], 1.0 * n)
    return (a > 0) * (b > 0) + (FLOORS[n] > 0)


@agrees
def counts_with_booleans_or_integers(x, n):
    hit = n and x > 0
    return hit + (x > 1) + hit * FLOORS[n] + np.sum([hit, hit]) + [5, 6, 7, 8][hit] - hit


@stopped("Give `np.array` a `dtype`")
def joins_an_array_of_an_empty_list(x, n):
    values = np.append(np.array(list(range(n))), [1, 2])
    values[0] = x
    return values[0]


@stopped("Give `np.array` a `dtype`")
def asks_for_the_dtype_of_an_empty_range(x, n):
    return np.sort(np.abs(range(n))).dtype.kind == "f"


@stopped("Give `np.array` a `dtype`")
def makes_an_array_of_a_list_that_may_grow(x, n):
    values = [COVER[2]]
    if n > 2:
        values.append(1)
    return (np.array(values) * 2)[0]


@agrees
def makes_arrays_whose_types_are_as_assumed(x, n):
    values, indices = [COVER[2]], np.array(list(range(n)))
    for level in range(n + 1):
        values.append(level)
    return (np.array(values) * 2)[0] + indices.sum() + np.append(indices, x).sum()


@agrees
def reduces_the_rows_that_a_mask_selects(x, n):
    counts = np.count_nonzero(DIRECTIONS[DIRECTIONS[:, 0] > x] > 0, axis=1)
    return np.append(counts, n).sum() + (counts.dtype == np.int64)


@stopped("one dimension")
def finds_the_greatest_along_two_axes(x, n):
    return np.argmax(DIRECTIONS * x, axis=(0, 1))


Wide = collections.namedtuple("Wide", [f"field{n}" for n in range(80)], defaults=[1.0] * 80)


@agrees
def replaces_a_field_of_more_than_are_unrolled(x, n):
    made = Wide(x)._replace(field19=n, field3=x if n else None)
    return sum(it for it in made if it is not None)


GAINS, CHANNELS = {1: 0.5}, [1, 2]


@stopped("TypeError: unhashable")
def looks_up_a_list_in_a_dict(x, n):
    return GAINS.get(CHANNELS, x)


@agrees
def interpolates_in_one_point(x, n):
    return np.interp([np.nan, x], [0.25], [n], left=7, right=9).sum()


@stopped("depends on its values")
def fills_an_array_from_an_empty_list(x, n):
    return np.full((n,), [k for k in range(n)]).dtype == np.int64  # noqa: C416


@stopped("product with an empty list")
def multiplies_a_boolean_by_an_empty_list(x, n):
    return np.inner(True, [x] * n).dtype == np.float64


@stopped("product with an empty list")
def multiplies_an_integer_by_an_empty_list(x, n):
    return np.dot(3, [x] * n).dtype == np.float64


@agrees
def multiplies_by_lists_whose_type_is_known(x, n):
    return np.dot(3, [x] * (n + 1)).sum() + np.dot(x, [x] * n).sum() + np.dot([n] * n, [x] * n)


@agrees
def makes_a_range_whose_stop_may_be_absent(x, n):
    made = np.arange(2, x if n else None)
    return len(made) + 10 * (made.dtype == np.int64)


@stopped("a boolean of NumPy is not an integer")
def indexes_a_tuple_by_a_boolean_of_numpy(x, n):
    return (1.0, 2.0)[np.float64(x) > 0]


@agrees
def converts_a_boolean_of_numpy(x, n):
    return (1.0, 2.0)[int(np.float64(x) > 0)] + (3.0, 5.0)[x > 0]


@stopped("needs a square matrix")
def multiplies_a_matrix_by_a_vector_in_place(x, n):
    matrix = DIRECTIONS[:2] * x
    matrix @= DIRECTIONS[1]
    return matrix.sum()


@agrees
def multiplies_by_a_square_matrix_in_place(x, n):
    matrix = DIRECTIONS * x
    matrix @= DIRECTIONS[:2]
    return matrix.sum()


@stopped("TypeError: unhashable")
def looks_up_a_tuple_that_holds_a_list(x, n):
    return GAINS.get((n, [x]), x)


@agrees
def clips_float32_between_a_float_and_a_float64(x, n):
    return np.clip(np.zeros(2, np.float32), 0.1, np.float64(9 + x))[0]


@stopped("along one dimension")
def takes_a_matrix_of_quantiles(x, n):
    return np.percentile([x, 1.0], np.ones((2, n))).sum()


@stopped("nothing to average")
def averages_no_columns(x, n):
    return np.average(np.ones((2, n)), 0).sum()


@stopped("depends on its values")
def shifts_no_integers_by_an_empty_list(x, n):
    counts = np.arange(n)
    counts >>= list(range(n))
    return counts.sum()


@stopped("need a bound")
def clips_a_boolean_with_no_bounds(x, n):
    return float((np.float64(x) > 0).clip(x if n else None))


@stopped("does not fit")
def clips_a_boolean_below_the_type_of_its_upper_bound(x, n):
    return float(np.clip(np.float64(x) > 0, -3, np.uint8(n)))


@stopped("not the length")
def takes_a_boolean_for_a_length(x, n):
    return np.eye(x > 0).sum()


@agrees
def spaces_a_boolean_number_of_points(x, n):
    return np.linspace(1, 2, x > 0).sum()


@stopped("in a list or a tuple")
def joins_the_items_of_a_dict(x, n):
    return np.concatenate({n: x}.items()).sum()


@stopped("in a list or a tuple")
def stacks_a_generator(x, n):
    return np.vstack(np.array([x, level]) for level in range(2)).sum()


@stopped("`axis` must be")
def sorts_along_an_empty_list(x, n):
    return np.sort(np.array([x, 1.0]), [])[0]


@stopped("round an array")
def rounds_an_array_of_no_dimensions(x, n):
    return round(np.where(n > 1, x, 1.0))


@stopped("round an array")
def rounds_an_array_of_no_dimensions_to_digits(x, n):
    return round(np.array(x), 1)


@agrees
def rounds_the_number_in_an_array_of_no_dimensions(x, n):
    return round(np.float64(np.where(n > 1, x, 1.0))) + round(np.sum(np.array(x)))


@stopped("no quantiles")
def takes_no_quantiles_of_nothing(x, n):
    return np.percentile(np.ones((2, n)), range(n)).sum()


# The sign of a NaN


@stopped("sign from a NaN")
def takes_the_sign_of_a_missing_value(x, n):
    return math.copysign(1, -(math.nan if x < 0 else x))


@stopped("sign from a NaN")
def takes_the_sign_of_a_constant_nan(x, n):
    return x + math.copysign(1, 0 * math.inf)


@stopped("sign from a NaN")
def takes_the_signs_of_an_array_with_a_nan(x, n):
    return np.copysign(2.0, np.sqrt(np.array([1.0, x]))).sum()


@agrees
def passes_a_missing_value_through_copysign(x, n):
    value = math.nan if x < 0 else -x
    root = math.copysign(math.sqrt(abs(value)), value) + math.modf(value)[0]
    return 9.0 if math.isnan(root) else root


# Keys


@stopped("unhashable")
def stores_a_list_in_an_empty_dict(x, n):
    table = {}
    table[[x]] = 1
    return len(table)


@stopped("unhashable")
def looks_for_a_list_in_an_empty_dict(x, n):
    return {}.get([x], 2.0)


@stopped("unhashable")
def looks_for_a_list_among_no_keys(x, n):
    keys = {}.keys()
    return float([x] in keys)


@stopped("unhashable")
def looks_for_a_list_among_no_pairs(x, n):
    return float(([x], 1) in {}.items())


@stopped("unhashable")
def has_a_list_as_its_key_on_one_path(x, n):
    return len({(1, [x] if n > 2 else None): 1})


@stopped("unhashable")
def has_a_key_of_some_lists(x, n):
    return len({tuple([x] for _ in range(n)): 1})


@stopped("unhashable")
def makes_a_set_of_a_namedtuple_with_a_list(x, n):
    return len({Vector(x, [n])})


@agrees
def has_keys_of_many_kinds(x, n):
    table = {tuple(range(n)): 1, Vector(x, n): 2, None: 3}
    return len(table) + ((n, x) in {1: x}.items()) + (n in {1, 2})


# Iterators


@agrees
def smooths_a_column_in_place(x, n):
    total = 0.0
    for column in [x, 1.0, 5.0, 2.0], np.arange(n + 20.0) * x:
        for level, (below, here) in enumerate(itertools.pairwise(column), 1):
            column[level] = (below + here) / 2
        total += column[-1]
    return total


@agrees
def passes_rain_down(x, n):
    rain, total = {0: x, 1: 1.0, 2: 2.0}, 0.0
    for level, amount, (_, again) in zip(range(3), rain.values(), rain.items(), strict=True):
        if level < 2:
            rain[level + 1] += amount
        total += amount + again
    return total


@agrees
def appends_after_reversing(x, n):
    values = [x, 1.0]
    newest_first = reversed(values)
    values.append(9.0)
    return next(newest_first)


@stopped("changed size")
def grows_a_dict_in_its_own_loop(x, n):
    rain = {0: x}
    for level in rain:
        rain[min(level + 1, 3)] = x
    return len(rain)


# Classes


@dataclass
class Clamped:
    humidity: float

    def __setattr__(self, name, value):
        object.__setattr__(self, name, max(value, 0.0))


@dataclass
class WithSetter:
    humidity: float = property(lambda self: self._kept, lambda self, it: vars(self).update(_kept=0))


class InKelvin(collections.namedtuple("Reading", "t")):
    @property
    def t(self):
        return self[0] + 273.15


@dataclass(frozen=True, slots=True)
class Slotted:
    t: float


@dataclass
class WithInitVar:
    t: float
    scale: InitVar[float] = 1.0


@stopped("`__setattr__`")
def clamps_in_setattr(x, n):
    return Clamped(x).humidity


@stopped("a property or a descriptor")
def clamps_in_a_setter(x, n):
    return WithSetter(x).humidity


@agrees
def reads_what_the_class_says(x, n):
    return InKelvin(x).t + WithInitVar(1.0, x).scale + Slotted(x).t


# Tests of type

HISTORY = collections.deque([1.0, 2.0])


class Quality(enum.IntFlag):
    NOISY = 1
    BLOCKED = 2


@agrees
def matches_an_array(x, n):
    match np.array([x, 1.0]):
        case [u, v]:
            return u + v
    return 0.0


@stopped("deque")
def matches_a_deque(x, n):
    match HISTORY:
        case [old, new]:
            return x * (new - old)
    return 0.0


@agrees
def asks_for_a_frozenset_and_a_method(x, n):
    found = isinstance(frozenset([n]), frozenset) + 2 * isinstance(frozenset([n]), set)
    return found + 4 * (getattr(x, "item", None) is None)


@stopped("depends on the path")
def asks_whether_a_sum_is_whole(x, n):
    return isinstance(sum([x] * n) + 1, int)


@stopped("depends on the path")
def asks_for_a_flag(x, n):
    return isinstance(n & Quality.BLOCKED, Quality)


@stopped("`.__len__` of a list")
def asks_whether_it_has_a_length(x, n):
    return 2 if getattr([x, 1.0], "__len__", None) else 1


# Shared values


def alternate(count, first, second):
    return 0.0 if count == 0 else first(count) + alternate(count - 1, second, first)


@agrees
def alternates_two_closures(x, n):
    up, down = 100.0 + x, x - 1.0
    rise, fall = (lambda step: step * up), (lambda step: step * down)
    first, second = (rise, fall) if x > 0 else (fall, rise)
    return alternate(n + 3, first, second)


@agrees
def stores_the_diagonal_in_a_row(x, n):
    matrix = np.arange(9.0).reshape(3, 3) + x
    matrix[0] = np.diag(matrix)[::-1]
    return matrix[0, 2]


def add_one(total):
    total += 1


@agrees
def adds_to_an_array_of_no_dimensions(x, n):
    total, alone = np.array(x), np.where(n > 1, x, 0.5)
    add_one(total)
    for level in range(n):
        alone += level
    return total + alone


@agrees
def adds_to_a_converted_array_of_no_dimensions(x, n):
    total = np.array(x).astype(float)
    add_one(total)
    return total


@agrees
def adds_to_what_is_an_array_of_no_dimensions_on_one_path(x, n):
    total = np.where(x > 0, x, 0.0)
    if n:
        total = total * 2
    total += 1
    return total


@stopped("another name")
def shares_one_of_two_arrays_of_no_dimensions(x, n):
    total = np.array(x) if n else np.array(1.0)
    add_one(total)
    return total


@stopped("another name")
def adds_to_an_array_of_no_dimensions_from_a_list(x, n):
    totals = [np.array(x), np.array(1.0)]
    total = totals[n % 2]
    total += 1
    return totals[0]


@stopped("another name")
def adds_to_an_array_from_an_earlier_turn(x, n):
    value = np.float64(0)
    for _ in range(n):
        other_name = value
        value += 1
        x += other_name
        value = np.array(x)
    return x


@stopped("another name")
def adds_to_an_array_whose_other_name_is_read_after_the_loop(x, n):
    value, other_name = np.float64(0), np.float64(1)
    while True:
        value += 1
        if (n := n - 1) < 0:
            return other_name
        value = other_name = np.array(x)


@stopped("another name")
def adds_to_an_array_that_a_merged_name_may_hold(x, n):
    total = np.array(x)
    either = total if n else 1.0
    total += 1
    return either


@stopped("another name")
def adds_to_an_array_from_a_growing_list(x, n):
    totals = [np.array(x + level) for level in range(n + 1)]
    add_one(totals[n])
    return totals[n]


@stopped("another name")
def adds_to_an_array_that_a_growing_list_holds(x, n):
    totals, total = [x] * n, np.array(x)
    totals.append(total)
    total += 1
    return totals[n]


@stopped("another name")
def keeps_each_turns_total_in_a_growing_list(x, n):
    history, total = [x], np.array(x)
    for _ in range(n):
        total += 1
        history.append(total)
    return sum(history)


def add_at_depth(total, depth):
    if depth:
        return add_at_depth(total, depth - 1)
    total += 1
    return 0.0


def return_from_depth(value, depth):
    return return_from_depth(value, depth - 1) if depth else value


@stopped("another name")
def adds_to_an_array_in_a_recursion(x, n):
    total = np.array(x)
    add_at_depth(total, n + 1)
    return total


@stopped("another name")
def adds_to_an_array_from_a_recursion(x, n):
    total = np.array(x)
    same = return_from_depth(total, n + 1)
    same += 1
    return total


@stopped("another name")
def adds_to_what_asarray_did_not_copy(x, n):
    total = np.array(x)
    same = np.asarray(total)
    same += 1
    return total


@stopped("another name")
def adds_to_an_array_that_waits_as_an_operand(x, n):
    total = np.array(x)
    return total * (add_one(total) or 2.0)


@stopped("round an array")
def rounds_an_array_from_an_earlier_turn(x, n):
    value = np.float64(x)
    for _ in range(n):
        value = np.array(x + round(value))
    return value


@stopped("cannot hold an array")
def looks_up_what_is_an_array_on_one_path(x, n):
    return {1.0: 2.0}.get(np.array(x) if n else 1.0, 3.0) + n


@stopped("not the length")
def takes_what_is_a_boolean_on_one_path_for_a_length(x, n):
    return np.zeros(n and x > 0).size


@agrees
def adds_to_separate_arrays_in_a_loop(x, n):
    rain, snow, total, last = np.where(x > 0, x, 0.0), np.where(x < 0, x, 0.0), 0.0, 0.0
    weights = []
    for level in range(n):
        weight = np.where(level > 1, x, 0.5)
        weight *= 2
        weights.append(weight)
        total += weight - last
        rain += weight
        snow -= rain
        last = weight
    weights.append(rain)
    return round(total) + snow + sum(weights)


@agrees
def adds_to_numbers_beside_arrays_in_a_list_and_a_recursion(x, n):
    pairs = [(np.array(x), np.float64(level)) for level in range(n + 1)]
    array, number = return_from_depth(pairs[n], n)
    number += array
    return number + pairs[n][1]


def doubled(value):
    value *= 2
    return value


@stopped("another name")
def adds_to_an_array_in_a_waiting_tuple(x, n):
    rain = np.array(x)
    return ((rain, 1.0), doubled(rain))[0][0]


@stopped("another name")
def adds_to_an_array_whose_method_waits(x, n):
    rain = np.array(x)
    return rain.clip(doubled(rain) - 100, 100)


@stopped("another name")
def adds_to_an_array_that_a_generator_visits_twice(x, n):
    total = 0.0
    for _, rain in enumerate((np.array(x),) * 2):
        rain += 1
        total += rain
    return total


@stopped("another name")
def adds_to_an_array_that_waits_in_a_generator(x, n):
    def sums(first):
        yield first + ((yield 1.0) or 0)

    rain, total = np.array(x), 0.0
    for value in sums(rain):
        rain += 1
        total += value
    return total


@agrees
def adds_to_arrays_that_a_generator_visits_once(x, n):
    rain, snow = np.array(x), np.array(2 * x)
    for number, amount in enumerate((rain, snow)):
        amount += number + n
    return rain + 10 * snow


@stopped("another name")
def adds_to_an_array_that_a_loop_visits_twice(x, n):
    total = 0.0
    for rain in (np.array(x),) * 2:
        rain *= 0.5
        total += rain
    return total


@agrees
def adds_to_an_array_that_a_list_holds_twice(x, n):
    rains = [np.array(x)] * 2
    for _ in range(n):
        x += 1
    rains[0] += 1
    return rains[1]


@agrees
def adds_to_an_array_that_map_made(x, n):
    rain, _ = map(np.asarray, (x, 2.0))
    same = rain
    rain += 1
    return same


@stopped("another name")
def adds_to_an_array_that_was_passed_by_keyword(x, n):
    rain = np.array(x)
    same = np.asarray(a=rain)
    same += 1
    return rain


@functools.cache
def stored_rain(level):
    return np.array(1.0 * level)


@stopped("another name")
def adds_to_a_cached_array_of_no_dimensions(x, n):
    rain = stored_rain(n)
    rain += x
    return stored_rain(n)


@stopped("cannot hold")
def adds_a_float_to_an_integer_array_of_no_dimensions(x, n):
    count = np.where(x > 0, 1, 0)
    count += x
    return count


@stopped("cannot hold")
def adds_a_vector_to_what_may_be_an_array_of_no_dimensions(x, n):
    rain = np.array(x) if n else np.float64(1)
    rain += np.ones(2)
    return rain.sum()


@agrees
def adds_to_arrays_whose_other_names_are_not_read_again(x, n):
    water = np.where(x > 0, x, 0.0)
    for _ in range(n):
        sink = min(water, 0.3)
        water -= sink
    if n > 1:
        water = water * 3
    return doubled(water)


@agrees
def adds_to_arrays_in_a_list_a_dict_and_a_loop(x, n):
    rates, total = [np.where(x > level, x, 0.0) for level in range(3)], 0.0
    rates[0] += 1
    named = {"rain": np.where(x > 0, x, 0.0)}
    named["rain"] += n
    for part in (np.where(x > 1, x, 0.0), np.where(x > 2, 1.0, x)):
        part *= 0.5
        total += part
    return sum(rates) + named["rain"] + total


@stopped("another name")
def adds_to_a_view_of_one_item(x, n):
    wind = np.array([x, 1.0])
    east = wind[..., 0]
    east += 1
    return wind[0]


@stopped("another name")
def adds_to_a_view_of_one_item_by_way_of_asarray(x, n):
    wind = np.array([x, 1.0])
    return doubled(np.asarray(wind[..., 0])) + wind[0]


@stopped("still views")
def swaps_two_views_of_one_item(x, n):
    wind = np.array([x, 1.0])
    wind[..., 0], wind[..., 1] = wind[..., 1], wind[..., 0]
    return wind[1]


@stopped("still views")
def scales_an_array_under_a_view_of_one_item(x, n):
    wind = np.array([x, 1.0])
    east = wind[..., 0]
    wind *= 2
    return east


@stopped("still views")
def fills_an_array_under_a_view_of_one_item(x, n):
    wind = np.array([x, 1.0])
    east = wind[..., 0]
    wind.fill(0)
    return east


@agrees
def steps_a_vector_by_views_of_its_items(x, n):
    wind = np.array([x, 1.0])
    for _ in range(n + 1):
        east, north = wind[..., 0], wind[..., 1]
        wind = np.empty_like(wind)
        wind[..., 0] = east - 0.1 * north
        wind[..., 1] = north + 0.1 * east
        wind[..., 1] *= 0.9
    return wind[..., 0] + wind[..., 1]


RATE = np.array(0.5)
WITH_A_GAP = (np.ma.masked_array([1.0, 2.0], [True, False]), 3.0)


@agrees
def asks_whether_arrays_of_no_dimensions_are_floats(x, n):
    rain = np.where(x > 0, x, 0.0)
    arrays = isinstance(rain, np.ndarray) + 2 * isinstance(RATE, np.ndarray)
    return arrays + 4 * isinstance(rain, float) + 8 * isinstance(RATE * 2, float)


@stopped("an array on some paths")
def asks_whether_a_merged_number_is_an_array(x, n):
    return isinstance(RATE if n else np.float64(x), np.ndarray) + n


@stopped("`isinstance`")
def asks_for_the_class_of_an_array_of_no_dimensions(x, n):
    return np.asarray(x).__class__ is np.ndarray


RATES, COUNT = (np.array(1.5), np.array(2.5), np.array(3.5)), np.array(3)


@agrees
def scales_sequences_by_arrays_of_no_dimensions(x, n):
    wind = [1.0, x]
    wind *= COUNT
    turned = np.where(x > 0, 1, -1) * (x, 2.0)
    return np.sum(wind) + len(wind) + np.sum(turned) + len([x] * np.int64(n))


@stopped("an array on some paths")
def multiplies_a_list_by_what_is_an_array_on_one_path(x, n):
    return len([x] * (COUNT if n else np.int64(2)))


@agrees
def asks_through_map_whether_a_number_is_an_array(x, n):
    return sum(map(isinstance, [np.array(x), abs(np.array(x > 0))], [np.ndarray] * 2))


@agrees
def asks_whether_the_size_of_a_boolean_array_is_an_array(x, n):
    return 2 * isinstance(abs(np.array(x > 0)), np.ndarray)


@stopped("another name")
def adds_to_a_converted_constant_array_of_no_dimensions(x, n):
    first = second = COUNT.astype(float)
    second += x
    return first


for source, saying in {
    "isinstance(RATES[n % 3], float)": "an array on some paths",
    "isinstance(RATES[:2][n % 2], float)": "an array on some paths",
    "hasattr(RATE, '__len__')": "`isinstance`",
    "getattr(np.array(x), '__len__', None) is None": "`isinstance`",
    "RATE.__class__ is np.ndarray": "`isinstance`",
    "round(RATE)": "TypeError",
    "math.trunc(RATE)": "TypeError",
    "{RATE: x}[0.5]": "TypeError",
}.items():
    function = eval(compile(f"lambda x, n: x + ({source})", __file__, "eval"))
    function.__name__ = source
    stopped(saying)(function)


@stopped("readonly")
def adds_to_a_constant_array_of_no_dimensions(x, n):
    rate = RATE
    rate += x
    return rate


@stopped("another name")
def adds_to_what_may_be_a_constant_array_of_no_dimensions(x, n):
    rate = RATE if n else np.float64(1)
    rate += x
    return rate


@stopped("`.filled(...)`")
def adds_up_a_constant_with_masked_items(x, n):
    table, _ = WITH_A_GAP
    return np.sum(table)


@stopped("`.flatten()`")
def writes_to_a_ravelled_join(x, n):
    columns = np.arange(6.0).reshape(2, 3).T * x
    joined = np.hstack([columns, columns])
    joined.ravel()[1] = 99
    return joined.sum()


@functools.cache
def workspace(size):
    return [0.5] * size, np.ones(size)


@stopped("readonly")
def fills_a_cached_list(x, n):
    workspace(3)[0][0] = x
    return workspace(3)[0][0]


@agrees
def reads_cached_values(x, n):
    return sum(workspace(4)[0]) + workspace(4)[1][n] + sum(workspace(n)[0])


# What Python rejects, or has no meaningful answer for

PRESSURES = np.array([1000.0, 850.0, 500.0])

for source, saying in {
    "np.interp(x, PRESSURES, WEIGHTS)": "must increase",
    "np.searchsorted(PRESSURES * n, x)": "must increase",
    "np.quantile(np.eye(2) * x, (), 0).sum()": "at least one",
    "x.clip(0)": "AttributeError",
    "np.sign(x > 0)": "TypeError",
    "round(FLOORS[n] > 0)": "TypeError",
    "np.quantile(FLOORS > x, 0.5)": "TypeError",
    "np.clip(x, 0)": "TypeError",
    "np.fmod(1.5, None) + x": "not None",
    "np.arctan2(WEIGHTS, None).sum()": "not None",
    "np.arange(np.float64(x) > 0, True).sum()": "booleans differ",
    "np.arange(False, FLOORS[n] > 0, 0.5).sum()": "booleans differ",
    "np.arange(n, dtype=bool).sum()": "TypeError",
    "(DIRECTIONS * x)[..., 0, ...].sum()": "only one",
    "(DIRECTIONS * x).cumsum(True).sum()": "`axis`",
    "np.max(DIRECTIONS * x, (True,)).sum()": "`axis`",
    "np.concatenate([DIRECTIONS, DIRECTIONS * x], False).sum()": "`axis`",
    "np.sum(DIRECTIONS * x, [0]).sum()": "in a tuple",
    "np.transpose(DIRECTIONS * x, (True, False)).sum()": "constant integers",
    "np.transpose(DIRECTIONS * x, (1.0, 0.0)).sum()": "constant integers",
    "DIRECTIONS[x, ()].sum()": "needs an integer",
    "DIRECTIONS[[], n].sum()": "out of range",
    "DIRECTIONS[np.zeros(0)].sum()": "must hold integers",
    "DIRECTIONS[[], [x]].sum()": "must hold integers",
    "DIRECTIONS[np.array([0] * n), 0].sum()": "`dtype`",
    "PRESSURES[[], []].sum()": "more indices",
    "(FLOORS[n] > 0).is_integer()": "AttributeError",
    "np.array(x).is_integer()": "AttributeError",
    "(np.array(x) if n else x).is_integer() + n + 1": "an array has no",
    "(FLOORS[n] if n else x).astype(int)": "has no `astype`",
    **({} if hasattr(int, "is_integer") else {"(x > 0).is_integer()": "AttributeError"}),
}.items():
    function = eval(compile(f"lambda x, n: {source}", __file__, "eval"))
    function.__name__ = source
    stopped(saying)(function)


# The usual arguments of the functions that the guide lists

M, V = np.array([[5.0, 1.0, 2.0], [3.0, -4.0, 0.5]]), np.arange(4.0)
DEFAULTS = collections.namedtuple("Settings", "rate limit")(1.0, 2.0)
OCTETS, EXTREMES = np.array([5, 2, 200, 9], "u1"), np.array([-32768, 300, -7, 1200], "i2")
CALLS = """
    np.linalg.norm(M * x, axis=1); np.linalg.norm(V * x, 1); np.linalg.norm(V * x, np.inf)
    np.linalg.norm(M * x, 3, 0); np.linalg.norm(M * x, 1); np.linalg.norm(M * x, "fro")
    np.sort(M * x, axis=1); np.sort(M * x, 0); np.sort(M * x, None); np.argsort(M * x, axis=0)
    np.diff(M * x, axis=0); np.diff(V**3 * x, 2); np.diff(V**3, n); np.diff(M, prepend=x)
    np.roll(M * x, n, axis=1); np.roll(M, (1, -n), (0, 1)); np.flip(M * x, axis=1)
    np.cumsum(M * x, axis=1); np.cumprod(M * x, 0); np.percentile(M * x, 50, axis=1)
    np.quantile(M * x, [0.25, 0.5], 0); np.average(M * x, axis=1); np.average(M * x, 1, WEIGHTS)
    np.average(M * x, 0, M + 9); np.append(M * x, M, axis=0); np.concatenate((M * x, V), None)
    np.sum(M * x, axis=(0, 1)); np.max(np.stack([M, M * x]), (0, -1)); np.max(V[:n] * x, initial=0)
    np.min(M * x, 1, initial=1); np.sum(COVER[:n], initial=300); np.mean(SINGLES * x, dtype=float)
    np.eye(2, 3) * x; np.eye(3, k=n - 1); np.diag(M * x, 1); np.diag(M, n - 2); np.diag(V, n - 1)
    np.trace(M * x, 1); np.interp(x * 200, V * 100 + 90, V, period=360); (V * x).clip(1)
    np.inner(x, M); np.arange(x if n < 9 else None, 9); np.arange(x > 0, True)
    np.arange(OCTETS[n], 3); np.arange(EXTREMES[0], EXTREMES[n], 9000)
    np.arange(0, 2**60 + n, 2**59) // 2**59
    np.arange(FLOORS[n] > 0, 4, np.True_); np.arange(0.1, x, 0.1, dtype="f4")
    np.arange(0, x * 1e-300, 1e300); np.percentile(EXTREMES[: n + 1], 30)
    np.digitize(x * 300, PRESSURES); np.digitize([850, x], PRESSURES, right=True)
    np.unique(V // 2 * n, return_counts=True); np.nan_to_num(np.log(V * n), neginf=-9, posinf=9)
    [1, 2, 1, n].index(1, 1); (n, 2, n, 1).index(n, -2, 3); DEFAULTS._replace(rate=x)
    without([x, 1.0, 2.0, 3.0, 4.0], slice(None, None, 2)); without([x] * n, slice(2, 0, -1))
"""


def without(values, part):
    del values[part]
    return values


def digest(values):
    values = np.asarray(values) + np.zeros(1)
    return values.shape[-1] + np.sum(values.flatten() * np.sqrt(np.arange(values.size) + 2))


for source in filter(None, map(str.strip, CALLS.replace("\n", ";").split(";"))):
    function = eval(f"lambda x, n: digest({source})")
    function.__name__ = source
    agrees(function)


# Tests


@pytest.fixture(autouse=True)
def _no_cross_check(monkeypatch):
    """The cross-check would turn a wrong answer into an error, which would look like a refusal."""
    monkeypatch.setenv("STRATUS_CROSS_CHECK", "0")


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("function", AGREE)
def test_it_gives_pythons_answer(function):
    found, expected = (run(function, INPUTS, compiled) for compiled in (True, False))
    assert found == pytest.approx(expected, rel=1e-14, abs=0)


@pytest.mark.parametrize("function", STOPPED)
def test_it_is_stopped_at_a_line_of_its_own(function):
    with pytest.raises(ModelError, match=rf'File "{__file__}", line \d+') as caught:
        run(function, INPUTS)
    assert STOPPED[function] in str(caught.value)


def test_indices_of_two_kinds_are_no_internal_error_in_a_rolled_loop(monkeypatch):
    monkeypatch.setattr(unrolling, "MAX_UNROLLED_SIZE", 1)
    with pytest.raises(ModelError) as caught:
        run(lambda x, n: DIRECTIONS[range(n), np.array([n, 1])].sum(), INPUTS)
    assert "report it" not in str(caught.value)
