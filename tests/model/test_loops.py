"""However a loop is compiled, it gives Python's bits. A slow one is pointed out."""

import inspect
import math
import warnings

import numpy as np
import pytest

import stratus
from model.specimens import slope, window
from model.test_language import assert_same_as_python
from stratus import Max, Model, ModelError, Ordered, SpeedWarning, Sum, nearby
from stratus.model.compiler import unrolling


def model_of(trigger, b=None, reach=(1, 2, 1)):
    model = Model({"t": "f8"}, {"t": "f4"}, {"a": Sum(2**-50), "b": b or Sum(2**-50)}, reach)
    model.trigger(trigger)

    @model.aggregate
    def aggregate(cell, total):
        cell.t += (total.a + max(total.b, -9.0)) / 64

    return model


def centre(obs):
    return int(obs.z + 0.5), int(obs.y + 0.5), int(obs.x + 0.5)


def commuted(obs, state, emit):
    for k, j, i in nearby(obs):
        gz, gy, gx, value = k + 2, slope(j - obs.y), window(abs(i - obs.x)), obs.t * 3
        w = gx * (gy * gz)
        emit(k, j, i, a=value * w, b=w)


def without_one_axis(obs, state, emit):
    for cell in nearby(obs):
        w = slope(cell[0] - obs.z)
        w *= math.sqrt(cell[2] + 1)
        emit(cell, a=w * obs.t)


def clipped_ranges(obs, state, emit):
    (z, y, x), (_, ny, nx) = centre(obs), state.shape
    for k in range(z, z + 2):
        gz = slope(k - obs.z)
        for j in range(max(y - 2, 0), min(y + 3, ny), 2):
            gzy = gz * slope(j - obs.y)
            for i in range(min(x + 1, nx - 1), x - 1, -1):
                gx = slope(i - obs.x)
                emit(k, j, i, a=gzy * gx * obs.t, b=gzy * gx)


def filtered_ranges(obs, state, emit):
    z, y, x = centre(obs)
    for repeat in range(2):
        for di in range(-1, 2):
            for dk in range(-1, 2):
                if dk + z < obs.z - repeat or dk == 1 - repeat:
                    continue
                for dj in range(-2, 3):
                    k, j, i = z + dk, y - dj, di + x
                    if 0 < j < 4 and (i + repeat) % 3:
                        emit(k, j, i, a=slope(k) * slope(j) * slope(i) * (obs.t + repeat))


def from_tables(obs, state, emit):
    z, y, x = centre(obs)
    gz, gy = [slope(k - obs.z) for k in range(z - 1, z + 2)], np.arange(5.0) * obs.t
    for a in range(3):
        for b in range(5):
            for c in range(3):
                emit(z + a - 1, y + b - 2, x + c - 1, a=gz[a] * gy[b] * gz[c] * gy[1])


def push(cell, to, w, value):
    to(cell, a=w * value, b=w)


def pass_on(emit, obs, k, j, i):
    push((k, j, i), emit, value=obs.t, w=slope(k) * slope(j) * slope(i))


def in_helpers(obs, state, emit):
    for k, j, i in nearby(obs):
        pass_on(emit, obs, k, j, i)


def weigh(obs, k, j, i):
    return slope(k - obs.z) * slope(j - obs.y) * slope(i - obs.x)


def weighed_in_a_helper(obs, state, emit):
    z, y, x = centre(obs)
    for k in range(z - 1, z + 2):
        for j in range(y - 2, y + 3):
            for i in range(x - 1, x + 2):
                emit(k, j, i, a=weigh(obs, k, j, i) * obs.t)


def push_if_near(emit, k, j, i, w):
    if w < 0:
        return
    emit(k, j, i, a=w)


def in_a_helper_with_a_branch(obs, state, emit):
    for k, j, i in nearby(obs):
        push_if_near(emit, k, j, i, slope(k - obs.z + j - obs.y))


def grouped_otherwise(obs, state, emit):
    for k, j, i in nearby(obs):
        w = slope(k - obs.z) * (slope(j - obs.y) * slope(i - obs.x))
        emit(k, j, i, a=w * obs.t)  # ! brackets


def scaled_twice(obs, state, emit):
    for k, j, i in nearby(obs):
        w = slope(k - obs.z) * slope(j - obs.y) * slope(i - obs.x)
        emit(k, j, i, a=w * obs.t * obs.x, b=w)  # ! brackets


def either_of_two_filters(obs, state, emit):
    z, y, x = centre(obs)
    for k in range(z - 1, z + 2):
        for j in range(y - 2, y + 3):
            for i in range(x - 1, x + 2):
                if j > y or i > x:
                    emit(k, j, i, a=slope(k) * slope(j) * slope(i))  # ! nearby


def triangle(obs, state, emit):
    z, y, x = centre(obs)
    for k in range(z - 1, z + 2):
        for j in range(y - 2, y + 1 + k - z):
            for i in range(x - 1, x + 2):
                emit(k, j, i, a=slope(k) * slope(j) * slope(i))  # ! nearby


def twice_to_a_cell(obs, state, emit):
    z, y, x = centre(obs)
    for k in range(z - 1, z + 2):
        for j in range(y - 2, y + 3):
            for i in range(x - 1, x + 2):
                emit(k, j, max(i, x), a=slope(k) * slope(j) * slope(i))  # ! nearby


def counting(obs, state, emit):
    (z, y, x), count = centre(obs), 0
    for k in range(z - 1, z + 2):
        for j in range(y - 2, y + 3):
            for i in range(x - 1, x + 2):
                count += 1
                emit(k, j, i, a=slope(k) * slope(j) * slope(i))  # ! nearby
    emit(z, y, x, b=count)


def leaving_early(obs, state, emit):
    for k, j, i in nearby(obs):
        emit(k, j, i, a=slope(k) * slope(j) * slope(i))  # ! break
        if j > obs.y:
            break


def push_unless(emit, cell, skip=None):
    if skip is None:
        emit(cell, a=1)


def in_a_helper_with_a_default(obs, state, emit):
    for cell in nearby(obs):
        push_unless(emit, cell)


FAST = [commuted, without_one_axis, clipped_ranges, filtered_ranges, in_helpers]
FAST += [from_tables, weighed_in_a_helper, in_a_helper_with_a_branch, in_a_helper_with_a_default]
SLOW = [grouped_otherwise, scaled_twice, either_of_two_filters, triangle, twice_to_a_cell]
SLOW += [counting, leaving_early]


@pytest.mark.parametrize("trigger", FAST + SLOW)
def test_a_loop_gives_the_bits_of_python_and_a_warning_if_it_is_slow(trigger):
    model = model_of(trigger)
    with warnings.catch_warnings(record=True, action="always") as caught:
        model.compile()
    lines = enumerate(*inspect.getsourcelines(trigger))
    expected = {number: line.split("# !")[1].strip() for number, line in lines if "# !" in line}
    found = {it.lineno: str(it.message) for it in caught if it.category is SpeedWarning}
    assert found.keys() == expected.keys()
    assert all(word in found[number] for number, word in expected.items())
    with warnings.catch_warnings(action="ignore", category=SpeedWarning):
        assert_same_as_python(model, (3, 6, 4), [False] * 3, rows=12)


@pytest.mark.filterwarnings("error::stratus.SpeedWarning")
@pytest.mark.parametrize("trigger", [without_one_axis, commuted])
def test_a_separable_loop_may_have_a_maximum(trigger):
    assert_same_as_python(model_of(trigger, b=Max()), (3, 6, 4), [True, True, False], rows=12)


@pytest.mark.filterwarnings("error::stratus.SpeedWarning")
@pytest.mark.parametrize("trigger", [commuted, in_helpers])
def test_a_separable_loop_is_fast_even_if_its_reach_is_too_long_for_a_box(trigger):
    assert_same_as_python(model_of(trigger, reach=20), (3, 4, 5), [False] * 3)


def test_a_warning_names_a_long_reach_or_ordered_fields_as_the_cause():
    with pytest.warns(SpeedWarning, match="shorter reach"):
        model_of(in_a_helper_with_a_branch, reach=20).compile()
    ordered = Model({"t": "f8"}, {"t": "f4"}, {"a": Ordered()}, reach=1)
    ordered.trigger(in_a_helper_with_a_branch)
    ordered.aggregate(lambda cell, total: None)
    with pytest.warns(SpeedWarning, match="every iteration reaches"):
        ordered.compile()


def test_a_spread_with_a_long_reach_has_no_more_code_than_a_short_one():
    def trigger(obs, state, emit):
        emit.spread(obs, lambda distance: 1 / (1 + distance), a=obs.t)

    short, long = (model_of(trigger, reach=reach) for reach in (2, 64))
    assert len(long.compile().module) < 1.5 * len(short.compile().module)
    assert_same_as_python(model_of(trigger, reach=(1, 2, 20)), (2, 3, 50), [False, False, True])


def test_a_loop_in_a_recursive_function_keeps_the_emits_of_its_inner_calls():
    def descend(obs, emit, depth):
        for cell in nearby(obs):
            emit(cell, a=depth + 1)
            if depth and cell == centre(obs):
                descend(obs, emit, depth - 1)

    def trigger(obs, state, emit):
        descend(obs, emit, 2)

    assert_same_as_python(model_of(trigger), (3, 6, 4), [False] * 3)


def test_a_product_over_the_axes_is_separable():
    def trigger(obs, state, emit):
        for cell in nearby(obs):
            w = math.prod(slope(a - b) for a, b in zip(cell, (obs.z, obs.y, obs.x), strict=True))
            emit(cell, a=w * obs.t, b=w)

    # With this reach, any other form of the loop gives a warning.
    with warnings.catch_warnings(action="error", category=SpeedWarning):
        assert_same_as_python(model_of(trigger, reach=20), (3, 4, 5), [False] * 3)


def test_a_window_with_an_effect_is_refused():
    def trigger(obs, state, emit):
        calls = []
        emit.spread(obs, lambda distance: calls.append(distance) or len(calls), a=1)

    with pytest.raises(ModelError, match="a window must only compute"):
        model_of(trigger).compile()


def run_at_origin(trigger):
    batch = {"z": [0.0], "y": [0.0], "x": [0.0], "t": [1.0]}
    return stratus.reference(model_of(trigger), {"t": np.zeros((3, 3, 3))}, [(1, batch)], until=1)


def test_a_value_that_only_leaves_the_grid_is_not_judged():
    def trigger(obs, state, emit):
        for k in range(2):
            for j in range(2):
                for i in range(-1, 0):
                    emit(k, j, i, a=slope(k) * slope(j) * slope(i) * (obs.t * math.inf))

    assert not run_at_origin(trigger)["t"].values.any()


@pytest.mark.parametrize(
    ("options", "batch_reach", "cells", "x"),
    [
        ({"reach": 3, "kinds": {"near": 1}}, None, 9, 4),
        ({"reach": 40, "kinds": {"near": 1}}, None, 9, 4),
        ({"reach": 3, "outside": True}, 1, 9, 4),
        ({"reach": 3}, None, 3, 1),
    ],
)
def test_a_window_is_called_only_for_the_cells_that_its_row_reaches(options, batch_reach, cells, x):
    model, weights = Model({"n": "f8"}, {}, {"n": Sum()}, **options), np.array([1.0, 0.5])

    @model.trigger
    def trigger(obs, state, emit):
        emit.spread(obs, lambda distance: weights[int(distance)], n=1)

    @model.aggregate
    def aggregate(cell, total):
        cell.n = total.n

    got = stratus.reference(model, {"n": np.zeros(cells)}, [(1, {"x": [x]}, None, batch_reach)])
    assert got.n.values.tolist() == np.pad([0.5, 1, 0.5], x - 1).tolist()


def test_an_iteration_that_a_spread_would_skip_still_raises():
    def divide(emit, k, j, i):
        _ = 1 / (k + j + i - 4)
        emit(k, j, i, a=slope(k) * slope(j) * slope(i))

    def trigger(obs, state, emit):
        for k, j, i in nearby(obs):
            divide(emit, k, j, i)

    with pytest.raises(ModelError, match=r"(?s)in divide.*ZeroDivisionError"):
        run_at_origin(trigger)


def test_ranges_beyond_the_reach_fail():
    def trigger(obs, state, emit):
        for k in range(2):
            for j in range(4):
                for i in range(2):
                    emit(k, j, i, a=slope(k) * slope(j) * slope(i))

    with pytest.raises(ModelError, match=r"\(z=0, y=3, x=0\) away"):
        run_at_origin(trigger)


CHANNELS = np.array([[1.0, 4.0], [0.5, 6.0], [2.0, 3.0]])


def for_two_channels(obs, state, emit):
    for k, j, i in nearby(obs):
        for gain, radius in CHANNELS[:2]:
            emit(k, j, i, a=gain * obs.t / (radius + k + j + i), b=gain)


def for_some_channels(obs, state, emit):
    for k, j, i in nearby(obs):
        for gain, radius in CHANNELS:
            if k + j + i < radius:
                emit(k, j, i, a=gain * obs.t)
        emit(k, j, i, b=0.5)


def separable_in_one_pass(obs, state, emit):
    for k, j, i in nearby(obs):
        for is_wanted in (True, False):
            if is_wanted:
                emit(k, j, i, a=(k * 0.5) * (j * 0.25) * (i * 2.0) * obs.t)


def ranges_that_are_separable_in_one_pass(obs, state, emit):
    z, y, x = centre(obs)
    for k in range(z - 1, z + 2):
        for j in range(y - 2, y + 3):
            for i in range(x - 1, x + 2):
                for is_wanted in (True, False):
                    if is_wanted:
                        emit(k, j, i, a=(k * 0.5) * (j * 0.25) * (i * 2.0) * obs.t)


INNER = [for_two_channels, for_some_channels]
INNER += [separable_in_one_pass, ranges_that_are_separable_in_one_pass]


@pytest.mark.parametrize("trigger", INNER)
def test_an_inner_loop_keeps_its_emits_at_any_limit_of_unrolling(trigger, monkeypatch):
    """Near its limit, an inner loop is unrolled in one pass over the body, and not in the next."""
    monkeypatch.setenv("STRATUS_CROSS_CHECK", "0")
    model, limits = model_of(trigger), {}
    for limit in range(4, 240, 4):
        monkeypatch.setattr(unrolling, "MAX_UNROLLED_SIZE", limit)
        limits.setdefault(model.cache_key(), limit)
    assert len(limits) > 1
    for limit in limits.values():
        monkeypatch.setattr(unrolling, "MAX_UNROLLED_SIZE", limit)
        assert_same_as_python(model, (3, 6, 4), [False] * 3)
