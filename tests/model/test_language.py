"""What a model can say. Compiled, it must give the bits that Python or NumPy gives."""

import math
from collections import namedtuple
from dataclasses import dataclass
from types import SimpleNamespace

import numba
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

import stratus
from model import specimens
from stratus import Max, Min, Model, Ordered, Sum, nearby


def random_case(model, shape, periodic, rows, seed):
    random = np.random.default_rng(seed)

    def values(dtype, size):
        return (random.uniform(-1, 1, size) * (100 if "i" in dtype else 1)).astype(dtype)

    def batch():
        columns = {name: values(dtype, rows) for name, dtype in model.observation.items()}
        ends = [0] * 3 + [n - (not wraps) for n, wraps in zip(shape, periodic, strict=True)]
        for axis, end in zip("zyx", ends[-3:], strict=True):
            columns[axis] = random.uniform(-0.1 * end, 1.1 * end, rows).clip(0, end)
        return columns

    initial = {name: values(dtype, shape) for name, dtype in model.state.items()}
    return initial, [(2, batch()), (1, batch())]


def assert_same_as_python(model, shape, periodic, rows=5, seed=0):
    initial, batches = random_case(model, shape, periodic, rows, seed)
    compiled, plain = (
        stratus.reference(model, initial, batches, until=3, periodic=periodic, compiled=choice)
        for choice in (True, False)
    )
    assert compiled.statistics == plain.statistics
    for name in model.state:
        np.testing.assert_array_equal(compiled[name], plain[name], strict=True)
        assert compiled[name].values.tobytes() == plain[name].values.tobytes()


@pytest.mark.parametrize(
    "name", ["storm", "bell", "mixed", "wide", "running", "carrying", "patchy", "ordered"]
)
@settings(deadline=None, max_examples=8)
@given(st.tuples(*[st.integers(1, 6)] * 3), st.tuples(*[st.booleans()] * 3), st.integers(0, 2**32))
def test_a_compiled_model_gives_the_bits_of_plain_python(name, shape, periodic, seed):
    assert_same_as_python(specimens.SPECIMENS[name], shape, periodic, rows=3, seed=seed)


@pytest.mark.parametrize("shape", [(300,), (7, 9)])
@pytest.mark.parametrize("wraps", [False, True])
def test_a_grid_may_have_one_or_two_dimensions(shape, wraps):
    model = Model({"t": "f4"}, {"t": "f8"}, {"pull": Sum(), "n": Sum(1)}, reach=2, lifetime=2)

    @model.trigger
    def trigger(obs, state, emit):
        for cell in nearby(obs):
            emit(cell, pull=obs.t - state[cell].t, n=True)
        emit.spread(obs, specimens.slope, pull=state.interpolate(obs).t + state.shape[0])

    @model.aggregate
    def aggregate(cell, total):
        cell.t += total.pull / (total.n + 1) + cell.x - cell.y

    assert_same_as_python(model, shape, [wraps] * len(shape))


def test_a_loop_visits_no_cell_beyond_the_grid():
    model, table = Model({"t": "f8"}, {}, {"t": Sum()}, reach=3), np.arange(4.0)

    @model.trigger
    def trigger(obs, state, emit):
        for j, i in nearby(obs):
            emit(j, i, t=table[i] / (i + 1) + table[j] / (j + 1))

    @model.aggregate
    def aggregate(cell, total):
        cell.t += total.t

    assert_same_as_python(model, (4, 4), [False, False])


def test_a_cell_that_is_kept_from_an_earlier_iteration_is_not_taken_for_the_current_one():
    model = Model({"t": "f8"}, {}, {"t": Sum()}, reach=2)

    @model.trigger
    def trigger(obs, state, emit):
        first = True
        for cell in nearby(obs):
            if first:
                kept, first = cell, False
            emit(kept, t=1)

    @model.aggregate
    def aggregate(cell, total):
        cell.t += total.t

    assert_same_as_python(model, (6, 6), [False, False])


def cells_around(obs):
    return nearby(obs)


def test_nearby_works_among_other_control_flow():
    model = Model({"t": "f8"}, {"t": "f8"}, {"t": Ordered(), "w": Ordered()}, reach=(2, 1))

    @model.trigger
    def trigger(obs, state, emit):
        def distance(j, i):
            return abs(j - obs.y) + abs(i - obs.x)

        scale = distance(0, 0) + sum([distance(j, i) for j, i in nearby(obs)])
        for repeat in range(2):
            for j, i in cells_around(obs):
                if distance(j, i) > 2:
                    continue
                if obs.t > 0.5 and i > obs.x:
                    break
                emit(j, i, t=scale, w=distance(j, i))
            else:
                scale += repeat + 1
        cells = nearby(obs)
        while scale > 9:
            scale /= 9
            for cell in cells:
                if cell[0] > obs.y + 1.2:
                    return
                emit(cell, t=scale)

    @model.aggregate
    def aggregate(cell, total):
        if len(total) > 1:
            cell.t = np.median(total.w) + total.t[np.argmax(total.w)] - total[-1].t

    assert_same_as_python(model, (6, 7), (False, True), rows=12)


def test_a_stencil_equals_numpy_across_a_periodic_edge():
    model = Model({"t": "f8"}, neighbours=1, parameters={"rate": 0.1})

    @model.aggregate
    def diffuse(cell, total, state):
        j, i = cell.y, cell.x
        around = state[j - 1, i].t + state[j + 1, i].t + state[j, i - 1].t + state[j, i + 1].t
        cell.t += state.parameters.rate * (around - 4 * cell.t)

    t = np.random.default_rng(1).random((9, 14))
    found = stratus.reference(
        model.with_parameters(rate=0.2), {"t": t}, until=20, periodic=(False, True)
    )
    for _ in range(20):
        edged = np.pad(t, [(1, 1), (0, 0)], mode="edge")
        t = t + 0.2 * (edged[:-2] + edged[2:] + np.roll(t, 1, 1) + np.roll(t, -1, 1) - 4 * t)
    np.testing.assert_array_equal(found["t"], t)


def test_min_and_max_are_infinite_where_nothing_came_and_tell_zeros_apart():
    model = Model({"low": "f8", "high": "f8"}, {"t": "f8"}, {"low": Min(), "high": Max()})

    @model.trigger
    def trigger(obs, state, emit):
        emit(round(obs.x), low=obs.t, high=obs.t)

    @model.aggregate
    def aggregate(cell, total):
        cell.low = 9 if total.low == math.inf else total.low
        cell.high = -9 if total.high == -math.inf else total.high

    batch = {"x": [0, 0, 0, 1, 1, 2, 2], "t": [2.0, -3.0, -1.0, 0.0, -0.0, -0.0, 0.0]}
    found = stratus.reference(model, {"low": np.zeros(4), "high": 0}, [(1, batch)])
    assert repr(found["low"].values.tolist()) == "[-3.0, -0.0, -0.0, 9.0]"
    assert repr(found["high"].values.tolist()) == "[2.0, 0.0, 0.0, -9.0]"


def test_ordered_transitions_come_by_batch_then_row_then_as_emitted():
    model = Model({"digits": "i8"}, {"digit": "i4"}, {"digit": Ordered()}, lifetime=None)

    @model.trigger
    def trigger(obs, state, emit):
        emit(0, digit=obs.digit)
        emit(0, digit=obs.digit + 1)

    @model.aggregate
    def aggregate(cell, total):
        cell.digits = len(total)
        for transition in total:
            cell.digits = 10 * cell.digits + int(transition.digit)

    batches = [(60, {"x": [0.4, 0.1], "digit": [7, 1]}), (1, {"x": [0], "digit": [4]})]
    found = stratus.reference(model, {"digits": [0, 0]}, batches, until=60)
    assert found["digits"].values.tolist() == [6_78_12_45, 0]


def test_a_model_may_make_arrays_and_lists():
    model = Model({"median": "f8", "other": "f8"}, {"t": "f4"}, {"t": Ordered()}, reach=1)

    @model.trigger
    def trigger(obs, state, emit):
        for j, i in nearby(obs):
            emit(j, i, t=(np.arange(3.0) * obs.t)[2])

    @model.aggregate
    def aggregate(cell, total):
        if len(total):
            cell.median = np.median(total.t)
            positive = sorted([transition.t for transition in total if transition.t > 0])
            cell.other = sum(positive[:3]) + np.sort(total.t)[0] + np.zeros((2, 2))[1, 1]

    assert_same_as_python(model, (4, 5), (True, False), rows=80)


Gains = namedtuple("Gains", "near far")


@dataclass(frozen=True)
class Settings:
    offset: float
    gains: Gains


TABLE = np.linspace(0, 1, 300_000).reshape(-1, 2)
SETTINGS = Settings(0.25, Gains(2.0, 3))


@numba.njit
def already_compiled(x):
    return x / 3


def factorial(n):
    return 1 if n < 2 else n * factorial(n - 1)


def scaled(x, by=SETTINGS.gains.near):
    return by * x + specimens.slope(x)


def send(emit, cell, gains, value):
    emit(cell, t=gains.far * value)


def test_tables_helpers_and_constants_are_compiled_in():
    model = Model({"t": "f8"}, {"n": "i4"}, {"t": Sum(2**-40)}, parameters={"row": TABLE[::-9, 1]})
    steps = (1, 2, 3)

    @model.trigger
    def trigger(obs, state, emit):
        def inner(x):
            return x + obs.n

        value = TABLE[obs.n * 1000, 1] + state.parameters.row[obs.n] + factorial(obs.n % 7)
        value += inner(scaled(obs.x)) + already_compiled(steps[obs.n % 3]) + SETTINGS.offset
        send(emit, int(obs.x + 0.5), SETTINGS.gains, value)

    @model.aggregate
    def aggregate(cell, total):
        cell.t += total.t

    assert_same_as_python(model, (6,), (False,), rows=30)


def test_objects_that_properties_make_afresh_keep_their_own_values():
    def band(gain):
        return property(lambda _: SimpleNamespace(gain=gain))

    class Radar:
        s, c, x, k, w = (band(10.0**n) for n in range(5))

    model, radar = Model({"t": "f8"}), Radar()

    @model.aggregate
    def aggregate(cell, total):
        cell.t = radar.s.gain + radar.c.gain + radar.x.gain + radar.k.gain + radar.w.gain

    assert stratus.reference(model, {"t": np.zeros(1)}, until=1).t.item() == 11111


def test_a_helper_reads_any_field_of_a_dataclass_with_slots():
    @dataclass(slots=True)
    class Physics:
        rate: float

    def rate_of(physics):
        return physics.rate

    model, physics = Model({"t": "f8"}), Physics(0.5)

    @model.aggregate
    def aggregate(cell, total):
        cell.t = rate_of(physics)

    assert stratus.reference(model, {"t": np.zeros(1)}, until=1).t.item() == 0.5


def many_functions(x):
    return (
        math.sin(x), math.cos(x), math.tan(x), math.asin(x), math.acos(x), math.atan(x),
        math.sinh(x), math.cosh(x), math.tanh(x), math.asinh(x), math.acosh(1 + x), math.atanh(x),
        math.exp(x), math.expm1(x), math.log(x), math.log2(x), math.log10(x), math.log1p(x),
        math.sqrt(x), math.hypot(x, 2), math.atan2(x, -2), math.pow(x, 2.5), x**x, 2**x, 10**x,
        math.erf(x), math.erfc(x), math.gamma(x), math.lgamma(x), math.degrees(x), x**3, x**-2,
        math.ldexp(x, int(9 * x)), math.copysign(2, -x), (7 * x) % -2, (7 * x) // 2,
        float(math.floor(7 * x)), float(math.ceil(7 * x)), float(round(7 * x)), np.round(x, 2),
        float(math.trunc(7 * x)), np.exp(x), np.cbrt(x), np.maximum(x, 0.5), abs(complex(x, 1)),
        float(math.gcd(int(100 * x), 12)), float(int(100 * x) ** int(5 * x)), x ** int(9 * x),
    )  # fmt: skip


def test_math_agrees_with_pythons_to_the_last_few_bits():
    model = Model({"t": "f8"})

    @model.aggregate
    def aggregate(cell, total):
        cell.t = many_functions(cell.t)[cell.x]

    xs = np.linspace(0.05, 0.95, 7)
    expected = np.array([many_functions(x) for x in xs.tolist()])
    found = stratus.reference(model, {"t": np.broadcast_to(xs[:, None], expected.shape)})
    np.testing.assert_allclose(found["t"], expected, rtol=1e-14)


def test_the_sign_of_a_nan_cannot_be_seen():
    # Python's own answer depends on the processor.
    model = Model({"t": "f8"}, cross_check=False)

    @model.aggregate
    def aggregate(cell, total):
        cell.t = math.copysign(1, cell.t * math.inf)

    assert stratus.reference(model, {"t": [1.0, -1.0]})["t"].values.tolist() == [1, -1]
    with pytest.raises(stratus.ModelError, match=r"(?s)math\.copysign\(1, cell.*sign from a NaN"):
        stratus.reference(model, {"t": [0.0, -1.0]})


@pytest.mark.parametrize("make", [stratus.models.barnes, stratus.models.cressman])
def test_gridding_gives_weighted_means_and_uses_gates_without_velocity(make):
    random, shape, spacing = np.random.default_rng(2), (3, 8, 9), np.array([500, 1000, 1000])
    place = random.uniform(0, np.array(shape) - 1, (60, 3)).astype("f4")
    dbz, vr = random.uniform(-20, 60, (2, 60)).astype("f4")
    doppler = np.arange(60) % 3 == 0
    batch = dict(zip("zyx", place.T, strict=True)) | {"dbz": dbz, "vr": vr * doppler}
    batch |= {"ez": np.zeros(60), "ey": np.zeros(60), "ex": 1.0 * doppler}
    model = make(1300, spacing)
    found = stratus.reference(model, dict.fromkeys(model.state, -99), [(1, batch)], shape=shape)

    cells = np.moveaxis(np.indices(shape), 0, -1)[..., None, :]
    squared = (((cells - place) * spacing / 1300) ** 2).sum(axis=-1)
    weights = np.exp(-4 * squared) if make.__name__ == "barnes" else (1 - squared) / (1 + squared)
    for name, values, used in [("dbz", dbz, True), ("vr", vr, doppler)]:
        weight = weights * (squared < 1) * used
        with np.errstate(invalid="ignore"):
            expected = np.nan_to_num((weight * values).sum(-1) / weight.sum(-1), nan=-99)
        np.testing.assert_allclose(found[name], expected, atol=1e-4)


def test_a_comprehension_may_have_a_condition():
    model = Model({"t": "f8"})

    @model.aggregate
    def aggregate(cell, total):
        cell.t = [n / 2 for n in range(6) if n != 1][cell.x]

    assert stratus.reference(model, {"t": [0.0, 0.0]})["t"].values.tolist() == [0, 1]


def test_a_starred_emit_may_have_a_branch_in_its_only_value():
    model = Model({"t": "f8"}, {"t": "f8"}, {"t": Sum()}, reach=1)

    @model.trigger
    def trigger(obs, state, emit):
        for at in nearby(obs):
            emit(*at, t=obs.t if obs.t > 0 else 0.5)

    @model.aggregate
    def aggregate(cell, total):
        cell.t += total.t

    assert_same_as_python(model, (5, 6), (False, False))


def test_a_spread_may_leave_out_an_ordered_field():
    model = Model({"t": "f8"}, {"t": "f8"}, {"t": Ordered(), "unsent": Ordered()}, reach=2)

    @model.trigger
    def trigger(obs, state, emit):
        emit.spread(obs, specimens.slope, t=obs.t)

    @model.aggregate
    def aggregate(cell, total):
        for record in total:
            cell.t += record.t + math.copysign(1.0, record.unsent)

    assert_same_as_python(model, (9,), (False,))


def test_a_tuple_of_integers_and_floats_may_be_indexed_by_a_variable():
    model = Model({"t": "f8"})

    @model.aggregate
    def aggregate(cell, total):
        cell.t = (1, cell.t / 3, cell.x)[cell.x - 1]

    assert_same_as_python(model, (4,), (False,))


def test_a_number_that_may_be_none_has_a_truth_value():
    model = Model({"t": "f8"})

    def unless_first(x):
        return None if x == 0 else x - 1.0

    @model.aggregate
    def aggregate(cell, total):
        cell.t = 1.0 if unless_first(cell.x) else 0.25

    assert_same_as_python(model, (4,), (False,))


@pytest.mark.parametrize("count", [16, 17, 256])
def test_an_emit_can_name_many_fields(count):
    names = [f"f{n}" for n in range(count)]
    model = Model(
        state=dict.fromkeys(names, "f8"),
        observation={"t": "f8"},
        transition={name: Sum() for name in names},
    )
    source = f"""
def trigger(obs, state, emit):
    emit(0, {", ".join(f"{name}=obs.t + {n}" for n, name in enumerate(names))})

def aggregate(cell, total):
    {"; ".join(f"cell.{name} = total.{name}" for name in names)}
"""
    exec(source, functions := {})
    model.trigger(functions["trigger"])
    model.aggregate(functions["aggregate"])
    initial, batch = {name: np.zeros(2) for name in names}, {"x": [0.0], "t": [0.5]}
    result = stratus.reference(model, initial, [(1, batch)], until=1)
    assert [result[name].values[0] for name in names] == [n + 0.5 for n in range(count)]


def test_a_large_statistic_is_the_float_that_a_cluster_reports():
    model = Model({"t": "f4"}, {"time_ms": "i8"}, statistics={"time_ms": Sum(quantum=1)})
    model.trigger(lambda obs, state, emit: emit.statistics(time_ms=obs.time_ms))
    model.aggregate(lambda cell, total: None)
    batch = {"x": [0.0] * 3, "time_ms": [2**52, 2**52, 1]}
    state = stratus.reference(model, {"t": [0.0]}, [(1, batch)])
    assert repr(state.statistics["time_ms"]) == repr([2.0**53])
