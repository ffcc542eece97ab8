"""A `Sum()` whose values are all too small for its quantum is refused, and no other is."""

import math
import re

import numpy as np
import pytest

import stratus
from stratus import Model, ModelError, Sum, nearby
from stratus.crosscheck.small_sums import SmallSums
from stratus.models import storm

pytestmark = pytest.mark.filterwarnings("ignore::stratus.RoundingWarning")


@pytest.fixture
def nodes_alone(monkeypatch):
    """Turns the client's sample off, as it is for observations that another client has sent."""
    monkeypatch.setattr(SmallSums, "run", lambda *_: None)


@pytest.fixture(autouse=True, params=["with_the_client", "nodes_alone"])
def _each_route(request):
    if request.param == "nodes_alone":
        request.getfixturevalue("nodes_alone")


def model_of(trigger, fold=None, reach=0, lifetime=None):
    folds = {"q": fold or Sum(), "other": Sum()}
    model = Model({"q": "f8", "density": "f8"}, {"rate": "f8"}, folds, reach, lifetime=lifetime)
    model.trigger(trigger)

    @model.aggregate
    def aggregate(cell, total):
        cell.q += total.q

    return model


def steady(obs, state, emit):
    emit(int(obs.x), q=obs.rate)


def late(obs, state, emit):
    if state.iteration > 5:
        emit(int(obs.x), q=obs.rate)


def late_and_weighted(obs, state, emit):
    if state.iteration > 90:
        emit.spread(obs, lambda distance: math.exp(-distance), q=obs.rate, other=1)


def scaled_by_the_state(obs, state, emit):
    if state[int(obs.x)].density > 1.1 and state.iteration > 5:
        emit(int(obs.x), q=obs.rate * state[int(obs.x)].density)


def once_beside_a_misfit(obs, state, emit):
    emit(int(obs.x), q=obs.rate * (state.iteration == 37), other=5 - state[int(obs.x)].density)


INITIAL = {"q": np.zeros(9), "density": np.full(9, 1.2)}


def released(model, rates, initial=INITIAL, until=100, **options):
    batch = {"x": np.full(len(rates), 4.0), "rate": rates}
    return stratus.reference(model, initial, [(1, batch)], until, **options)["q"].values


@pytest.mark.parametrize("rate", [4e-8, 1e-8, -3e-12])
@pytest.mark.parametrize(
    "trigger", [steady, late, late_and_weighted, scaled_by_the_state, once_beside_a_misfit]
)
def test_a_lost_source_is_refused_and_the_quantum_that_is_named_keeps_it(trigger, rate):
    with pytest.raises(ModelError, match="`q` are too small") as refusal:
        released(model_of(trigger, reach=2), [rate])
    exponent = int(re.search(r"as Sum\(quantum=2\*\*(-\d+)\)", str(refusal.value))[1])
    found = released(model_of(trigger, Sum(2.0**exponent), reach=2), [rate])
    scaled = released(model_of(trigger, Sum(2**-40), reach=2), [1.0]) * rate
    np.testing.assert_allclose(found, scaled, rtol=1e-6)


def test_it_is_refused_even_without_the_cross_check(monkeypatch):
    monkeypatch.setenv("STRATUS_CROSS_CHECK", "0")
    with pytest.raises(ModelError, match="too small"):
        released(model_of(late), [1e-8])


def test_a_quantum_that_was_chosen_rounds_as_it_says():
    assert not released(model_of(late, Sum(2**-24)), [1e-8]).any()
    assert Sum() == Sum(2**-24)


def narrow_gaussian(obs, state, emit):
    for i in nearby(obs):
        emit(i, q=obs.rate * math.exp(-9 * (i - obs.x) ** 2))


def nudging_unless_far(obs, state, emit):
    if abs(miss := obs.rate - state[int(obs.x)].q) < 3:
        emit(int(obs.x), q=miss / 2)


def pulse(obs, state, emit):
    emit(int(obs.x), q=obs.rate * math.exp(-(((state.iteration - 500) / 100) ** 2)))


def due_north(obs, state, emit):
    emit(int(obs.x), q=obs.rate * math.cos(math.pi / 2), other=obs.rate)


def along_a_beam(obs, state, emit):
    miss = obs.rate - state.interpolate(obs).density
    emit(int(obs.x), q=miss * 4e-8, other=miss)


def test_small_values_beside_large_ones_are_legal():
    released(model_of(narrow_gaussian, reach=3), [1.0])
    released(model_of(steady), [1e-9] * 500 + [1.0] + [1e-9] * 500)
    released(model_of(pulse), [1.0], until=20)
    released(model_of(due_north), [1.0])
    released(model_of(along_a_beam), [1.0])


def test_the_misfit_of_a_converged_state_is_legal():
    converged = INITIAL | {"q": np.full(9, 290 + 1e-8)}
    released(model_of(nudging_unless_far), [290.0], converged)


def nudging_with_a_weight(obs, state, emit):
    if state.iteration > 5:
        emit(int(obs.x), q=(obs.rate - state[int(obs.x)].q) / 2, other=1)


@pytest.mark.parametrize("trigger", [nudging_unless_far, nudging_with_a_weight])
@pytest.mark.parametrize("background", [0, 3e-8])
def test_the_misfit_of_a_tiny_field_is_refused(trigger, background):
    with pytest.raises(ModelError, match="`q` are too small"):
        released(model_of(trigger), [1e-8], INITIAL | {"q": np.full(9, background)})
    released(model_of(trigger), [1e-8], INITIAL | {"q": np.ones(9)})


def test_a_value_that_is_small_only_because_the_state_is_small_is_legal():
    def washout(obs, state, emit):
        emit(int(obs.x), q=-obs.rate * state[int(obs.x)].q)

    released(model_of(washout), [0.1], INITIAL | {"q": np.full(9, 1e-12)})


def fading(obs, state, emit):
    emit(int(obs.x), q=obs.rate * math.exp(-state.iteration / 10))


def test_a_pulse_is_legal_before_and_after_the_batches_that_see_its_peak():
    batch = {"x": [4.0], "rate": [1.0]}
    stratus.reference(model_of(pulse, lifetime=1), INITIAL, [(1, batch)], 1)
    stratus.reference(model_of(fading), INITIAL, [(201, batch)], 210, start=200)


def briefly(obs, state, emit):
    if state.iteration == 1234:
        emit(int(obs.x), q=obs.rate)


def from_one_row(obs, state, emit):
    if obs.rate == 3e-9:
        for i in nearby(obs):
            emit(i, q=obs.rate / (1 + (i - obs.x) ** 2 + i * obs.rate))


def large_in_one_row(obs, state, emit):
    emit(int(obs.x), q=1.0 if obs.rate == 3e-9 else obs.rate)


def large_only_at_first(obs, state, emit):
    if obs.rate < 1 or state.iteration == 1:
        emit(int(obs.x), q=obs.rate)


def test_a_steady_source_is_judged_in_every_iteration_and_every_row():
    rates = [n / 1e9 for n in range(1, 100)]
    with pytest.raises(ModelError, match=r"in iteration 1234, the values of `q` are too small"):
        released(model_of(briefly), [1e-8], until=3000)
    with pytest.raises(ModelError, match=r"in iteration 1, the values of `q` are too small"):
        released(model_of(from_one_row, reach=1), rates)
    released(model_of(large_in_one_row), rates)
    released(model_of(large_only_at_first), [1.0, 1e-8])


def test_a_reference_that_starts_late_learns_of_large_values_from_earlier_batches():
    model = model_of(steady, lifetime=1)
    batches = [(k, {"x": [4.0], "rate": [rate]}) for k, rate in enumerate([1, 1e-8, 1e-8], 1)]
    middle, end = (stratus.reference(model, INITIAL, batches, until) for until in (2, 3))
    assert stratus.reference(model, middle, batches, 3, start=2).equals(end)
    with pytest.raises(ModelError, match="in iteration 3, the values of `q` are too small"):
        stratus.reference(model, middle, batches[1:], 3, start=2)


def weighted(obs, state, emit):
    emit(int(obs.x), q=obs.rate, other=1)


def beside_a_pressure(obs, state, emit):
    emit(int(obs.x), q=obs.rate, other=101_325)


def scaled_beside_a_pressure(obs, state, emit):
    emit(int(obs.x), q=obs.rate / state[int(obs.x)].density, other=101_325)


@pytest.mark.parametrize(
    ("trigger", "rates"),
    [
        (weighted, [1e-11] + [0] * 20_000),
        (beside_a_pressure, [1e-9]),
        (scaled_beside_a_pressure, [1e-9]),
    ],
)
def test_a_source_is_no_rounded_zero_because_another_sum_is_large(trigger, rates):
    with pytest.raises(ModelError, match="`q` are too small"):
        released(model_of(trigger), rates, until=1)


def test_the_storm_takes_a_level_beam_in_a_calm():
    calm = dict.fromkeys(storm.state, np.zeros((5, 5, 5), "f4"))
    gate = {"z": 2, "y": 2, "x": 2, "ez": -4.4e-8, "ey": 0.6, "ex": 0.8, "vr": 5, "dbz": 20}
    batch = {name: np.array([value], "f4") for name, value in gate.items()}
    assert stratus.reference(storm, calm, [(1, batch)], 3)["u"].any()


def test_many_rounded_zeros_are_legal():
    released(model_of(due_north), np.linspace(1, 40, 20_000), until=1)


def through_a_list(obs, state, emit):
    levels = np.zeros(3)
    levels[int(obs.x) % 3] = state[int(obs.x)].density
    emit(int(obs.x), q=levels[1], other=obs.rate)


def through_a_window(obs, state, emit):
    emit.spread(obs, lambda distance: math.exp(-distance * state.iteration), q=obs.rate)


def _halved(value, times):
    return _halved(value / 2, times - 1) if times else value


def through_a_recursion(obs, state, emit):
    emit(int(obs.x), q=_halved(obs.rate, state.iteration), other=1)


@pytest.mark.parametrize(
    ("trigger", "gauged"),
    [
        (late_and_weighted, ["q", "other"]),
        (narrow_gaussian, ["q"]),
        (once_beside_a_misfit, ["q"]),
        (scaled_by_the_state, []),
        (nudging_unless_far, []),
        (pulse, []),
        (through_a_list, ["other"]),
        (through_a_window, []),
        (through_a_recursion, ["other"]),
    ],
)
def test_nodes_judge_only_values_that_cannot_converge_or_grow(trigger, gauged):
    assert model_of(trigger, reach=2).compile(1).gauged == gauged


def per_density(obs, state, emit):
    emit(int(obs.x), q=obs.rate / state[int(obs.x)].density)


def beside_its_own_factor(obs, state, emit):
    density = state.interpolate(obs).density
    emit.spread(obs, lambda distance: math.exp(-distance), q=obs.rate * density, other=density)


def beside_a_misfit(obs, state, emit):
    density = state[int(obs.x)].density
    for i in nearby(obs):
        w = 1 / (1 + (i - obs.x) ** 2 + i / 9)
        emit(i, q=w * obs.rate * (1 + density), other=w * (5 - density))


def above_a_threshold(obs, state, emit):
    emit(int(obs.x), q=obs.rate * (state[int(obs.x)].density - 1.199))


def ramp(obs, state, emit):
    emit(int(obs.x), q=obs.rate * state.iteration)


def daily(obs, state, emit):
    emit(int(obs.x), q=obs.rate * (1 + math.sin(state.iteration / 4)))


LOST = [per_density, beside_its_own_factor, beside_a_misfit, above_a_threshold, ramp, daily]


@pytest.mark.parametrize("periodic", [False, True])
@pytest.mark.parametrize("trigger", LOST)
def test_a_source_that_reads_the_state_or_the_iteration_is_not_lost(trigger, periodic):
    with pytest.raises(ModelError, match="`q` are too small"):
        released(model_of(trigger, reach=2), [1e-8], until=1, periodic=periodic)


def washout(obs, state, emit):
    emit(int(obs.x), q=-obs.rate * state[int(obs.x)].q)


def test_a_rate_times_a_field_that_stays_small_is_not_lost():
    with pytest.raises(ModelError, match="in iteration 2, the values of `q` are too small"):
        released(model_of(washout), [0.1], INITIAL | {"q": np.full(9, 1e-8)})


def test_a_rate_times_a_field_that_has_yet_to_arrive_or_has_decayed_is_legal():
    model = Model({"q": "f8", "t": "f8"}, {"rate": "f8"}, {"q": Sum()}, neighbours=1, lifetime=None)

    @model.trigger
    def deposit(obs, state, emit):
        if state[int(obs.x)].q >= 0:
            emit(int(obs.x), q=obs.rate * state[int(obs.x)].t)

    @model.aggregate
    def diffuse(cell, total, state):
        cell.t += 0.01 * (state[cell.x - 1].t + state[cell.x + 1].t - 2 * cell.t)
        cell.q += total.q

    assert released(model, [0.1], {"q": 0, "t": np.arange(9) == 0}).any()

    model, batches = model_of(washout), [(1, {"x": [4.0], "rate": [0.5]})]
    middle, end = (stratus.reference(model, INITIAL | {"q": 1}, batches, it) for it in (30, 40))
    assert stratus.reference(model, middle, batches, 40, start=30).equals(end)


@pytest.mark.parametrize("wind", [0, 3, 30])
def test_a_copy_of_the_storm_with_default_sums_takes_level_beams(wind):
    folds = {name: Sum() for name in storm.transition}
    model = Model(storm.state, storm.observation, folds, 2, 50, statistics=storm.statistics)
    model.trigger(storm.trigger_function)
    model.aggregate(storm.aggregate_function)
    initial = dict.fromkeys(storm.state, np.full((5, 5, 5), wind, "f4"))
    gate = {"z": 2, "y": 2, "x": 2, "ez": -4.4e-8, "ey": 0.6, "ex": 0.8, "vr": 42, "dbz": 20}
    batch = {name: np.array([value], "f4") for name, value in gate.items()}
    found, wanted = (stratus.reference(it, initial, [(1, batch)], 9) for it in (model, storm))
    assert found.equals(wanted)


def down_the_gradient(obs, state, emit):
    emit(int(obs.x), q=obs.rate * (state[int(obs.x) + 1].q - state[int(obs.x)].q))


def towards_another_field(obs, state, emit):
    emit(int(obs.x), q=obs.rate * (state[int(obs.x)].density - state[int(obs.x)].q))


def washout_in_dense_air(obs, state, emit):
    if state[int(obs.x)].density > 1.1:
        washout(obs, state, emit)


@pytest.mark.parametrize(
    ("trigger", "q"),
    [
        (down_the_gradient, 290 + 1e-13 * np.arange(9)),
        (towards_another_field, 1.2 + 1e-13),
        (washout_in_dense_air, 1e-12),
    ],
)
def test_differences_that_have_converged_and_a_floor_under_a_condition_are_legal(trigger, q):
    released(model_of(trigger), [0.5], INITIAL | {"q": np.full(9, q)})


def _stations(rates, at_one):
    """3,000 rows at cell 0, but for one at cell 8 that nodes do not sample."""
    batch = {"x": np.zeros(3000), "rate": np.full(3000, float(rates))}
    batch["x"][1500], batch["rate"][1500] = 8, at_one
    return batch


def source_and_washout(obs, state, emit):
    cell = state[int(obs.x)]
    emit(int(obs.x), q=obs.rate / cell.density - 0.1 * cell.q)


def washout_in_steps(obs, state, emit):
    length = state[int(obs.x)].density
    while length < 10:
        length *= 2
    emit(int(obs.x), q=-obs.rate * state[int(obs.x)].q / length)


def above_a_smooth_threshold(obs, state, emit):
    emit(int(obs.x), q=obs.rate / (1 + math.exp(300 - state[int(obs.x)].q)))


def near_a_temperature(obs, state, emit):
    emit(int(obs.x), q=obs.rate * math.exp(-(((state[int(obs.x)].q - 280) / 3) ** 2)))


def arrhenius(obs, state, emit):
    emit(int(obs.x), q=obs.rate * math.exp(-10_000 / state[int(obs.x)].q))


def _only_at_cell_8(value):
    return np.where(np.arange(9) == 8, value, 0.0)


SOUND = {
    "a front at one station": (washout, _only_at_cell_8(1e-12), _stations(0.1, 0.1)),
    "a shower at one station": (washout, 1e-12, _stations(0, 0.1)),
    "a pulse from one stack": (pulse, 0, _stations(0, 1)),
    "a loop that never ends at zero": (washout_in_steps, 1e-12, {"x": [4.0], "rate": [0.1]}),
    "a switch that is off": (above_a_smooth_threshold, 280, {"x": [4.0], "rate": [1.0]}),
    "a switch above its range": (near_a_temperature, 300, {"x": [4.0], "rate": [1.0]}),
}


@pytest.mark.parametrize("case", SOUND)
def test_a_sound_model_has_the_bits_of_a_stated_quantum(case):
    trigger, q, batch = SOUND[case]
    initial = INITIAL | {"q": np.zeros(9) + q}
    found, wanted = (
        stratus.reference(model_of(trigger, fold), initial, [(1, batch)], 5)
        for fold in (Sum(), Sum(2**-24))
    )
    assert found.equals(wanted)


@pytest.mark.parametrize(
    ("trigger", "q", "batch"),
    [
        (per_density, 0, _stations(0, 1e-12)),
        (source_and_washout, 0, _stations(0, 1e-12)),
        (ramp, 0, _stations(0, 1e-12)),
        (washout, _only_at_cell_8(1), _stations(1e-12, 1e-12)),
        (washout, np.arange(9.0), {"x": [0.0, 4.0], "rate": [0, 1e-12]}),
        (above_a_smooth_threshold, 280, {"x": [4.0], "rate": [1e-8]}),
        (arrhenius, 280, {"x": [4.0], "rate": [1e8]}),
    ],
)
def test_silent_rows_and_a_steep_function_do_not_hide_a_lost_source(trigger, q, batch):
    with pytest.raises(ModelError, match="`q` are too small"):
        stratus.reference(model_of(trigger), INITIAL | {"q": np.zeros(9) + q}, [(1, batch)], 1)


def test_a_steady_source_is_no_rounded_zero_of_a_field_of_the_state():
    def trigger(obs, state, emit):
        emit(int(obs.x), q=obs.rate, other=state[int(obs.x)].density)

    with pytest.raises(ModelError, match="`q` are too small"):
        released(model_of(trigger), [1e-11], INITIAL | {"density": 101_325})


@pytest.mark.filterwarnings("ignore::stratus.RoundingWarning")
def test_silent_rows_do_not_hide_a_small_source_beside_a_sink():
    fields = {"rate": "f8", "hours": "f8"}
    model = stratus.Model({"q": "f8"}, fields, {"q": stratus.Sum()}, lifetime=None)

    @model.trigger
    def trigger(obs, state, emit):
        emit(int(obs.x), q=1e-12 * obs.rate * obs.hours - 0.1 * state[int(obs.x)].q)

    @model.aggregate
    def aggregate(cell, total):
        cell.q += total.q

    batch = {name: np.zeros(3000) for name in ("x", *fields)}
    # The client samples the extremes of each field, so those are in rows that emit nothing.
    batch["rate"][1], batch["hours"][2] = 2, 2
    batch["x"][1500], batch["rate"][1500], batch["hours"][1500] = 1, 1, 1
    with pytest.raises(ModelError, match="`q` are too small"):
        stratus.reference(model, {"q": [0.0, 0.0]}, [(1, batch)], 10)


def beside_a_sink(source, fold):
    fields = {"rate": "f8", "base": "f8", "count": "i8"}
    model = Model({"q": "f8"}, fields, {"q": fold}, lifetime=None)

    @model.trigger
    def trigger(obs, state, emit):
        emit(int(obs.x), q=source(obs) - 0.1 * state[int(obs.x)].q)

    @model.aggregate
    def aggregate(cell, total):
        cell.q += total.q

    return model


def one_station(**fields):
    """A batch in which only a row that nodes do not sample has these fields, at cell 1."""
    chosen = np.arange(3000) == 1500
    given = {"x": 1.0, "rate": 0.0, "base": 0.0, "count": 0} | fields
    return {name: np.where(chosen, value, 0) for name, value in given.items()}


SWITCHED_ON = {
    "a count": (lambda obs: obs.count, {"count": 3}),
    "a flag": (lambda obs: obs.rate if obs.count else 0.0, {"rate": 1.0, "count": 1}),
    "a threshold": (lambda obs: max(obs.rate - 273, 0.0), {"rate": 275.0}),
    "a frost": (lambda obs: max(-5 - obs.rate, 0.0), {"rate": -7.0}),
    "a difference": (lambda obs: max(obs.rate - obs.base, 0.0), {"rate": 2.0, "base": 1.0}),
    "a code": (lambda obs: obs.count == 7, {"count": 7}),
    "a table": (lambda obs: (0.0, 0.0, 0.0, 2.0)[obs.count] * obs.rate, {"rate": 1.0, "count": 3}),
}


@pytest.mark.parametrize("case", SWITCHED_ON)
def test_a_sink_does_not_hide_a_small_source_that_few_rows_switch_on(case):
    source, fields = SWITCHED_ON[case]
    model = beside_a_sink(lambda obs: 1e-12 * source(obs), Sum())
    with pytest.raises(ModelError, match="`q` are too small"):
        stratus.reference(model, {"q": [0.0, 0.0]}, [(1, one_station(**fields))], 10)


@pytest.mark.parametrize("case", SWITCHED_ON)
def test_a_large_source_that_is_off_does_not_stop_a_field_at_its_floor(case):
    source, _ = SWITCHED_ON[case]
    found, wanted = (
        stratus.reference(beside_a_sink(source, fold), {"q": [0, 1e-12]}, [(1, one_station())], 5)
        for fold in (Sum(), Sum(2**-24))
    )
    assert found.equals(wanted)


WITH_A_TAIL = {
    "a profile": lambda obs, now: obs.count * math.exp(-((obs.base / 200) ** 2)),
    "an inverse square": lambda obs, now: 0.1 * obs.count / (1 + obs.base**2),
    "a decay": lambda obs, now: obs.count * math.exp(-0.05 * obs.base * now),
    "a late pulse": lambda obs, now: obs.count * math.exp(-(((now - abs(obs.base)) / 99 - 9) ** 2)),
    "a pulse at a code": lambda obs, now: (obs.count > 1) * math.exp(-((now - 3 * obs.count) ** 2)),
}


@pytest.mark.parametrize("case", WITH_A_TAIL)
def test_the_tail_of_a_large_source_that_is_off_does_not_stop_a_front(case):
    source = WITH_A_TAIL[case]

    def run(fold):
        model = beside_a_sink(None, fold)

        @model.trigger
        def trigger(obs, state, emit):
            emit(int(obs.x), q=source(obs, state.iteration) - 0.1 * state[int(obs.x)].q)

        return stratus.reference(model, {"q": [0, 1e-12]}, [(1, one_station())], 45)

    assert run(Sum()).equals(run(Sum(2**-24)))


NEAR_THE_GROUND = {
    "a decay": lambda height: math.exp(-height / 8),
    "a profile": lambda height: math.exp(-((height / 20) ** 2)),
    "a band": lambda height: 0 <= height < 500,
}


@pytest.mark.parametrize("case", NEAR_THE_GROUND)
def test_a_sink_does_not_hide_a_small_count_that_is_weighted_by_height(case):
    weight = NEAR_THE_GROUND[case]
    model = beside_a_sink(lambda obs: 1e-12 * obs.count * weight(obs.base), Sum())
    batch = one_station(count=3, base=0.5)
    # The client samples the extremes of each field, so those are in rows that emit nothing.
    batch["x"][1501], batch["count"][1501], batch["base"][1501] = 2, 9, 9999
    with pytest.raises(ModelError, match="`q` are too small"):
        stratus.reference(model, {"q": np.zeros(3)}, [(1, batch)], 10)


def stations(source, fold=None):
    """A model whose trigger emits `source(obs, cell, iteration)`, unless that is `None`."""
    fields = {"rate": "f8", "base": "f8", "count": "i8"}
    model = Model({"q": "f8", "density": "f8"}, fields, {"q": fold or Sum()}, lifetime=None)

    @model.trigger
    def trigger(obs, state, emit):
        if (value := source(obs, state[int(obs.x)], state.iteration)) is not None:
            emit(int(obs.x), q=value)

    @model.aggregate
    def aggregate(cell, total):
        cell.q += total.q

    return model


def few_stations(others, *rows):
    """3,000 rows at cell 0, but for some at cells 1, 2 and so on that nodes do not sample."""
    given = {"x": 0.0, "rate": 0.0, "base": 0.0, "count": 0} | others
    batch = {name: np.full(3000, value) for name, value in given.items()}
    for cell, row in enumerate(rows, 1):
        for name, value in (row | {"x": cell}).items():
            batch[name][1499 + cell] = value
    return batch


def coded(obs, cell, now):
    return (obs.rate if obs.count == 72469 else 0.0) - 0.1 * cell.q


def in_a_band(obs, cell, now):
    return 1e-12 * obs.count * (0 <= obs.base < 500) - 0.1 * cell.q


def times_a_density(obs, cell, now):
    return obs.rate * cell.density - 0.1 * cell.q


def counted(obs, cell, now):
    return 1e-12 * obs.count * cell.density - 0.1 * cell.q


def over_a_density(obs, cell, now):
    return obs.rate / cell.density - 0.1 * cell.q


def rising_with_a_field(obs, cell, now):
    return obs.count * 1e-12 * math.exp(20 * (cell.density - 0.9)) - obs.rate * cell.q


def switch(obs, cell, now):
    return obs.rate / (1 + math.exp(600 * (0.95 - cell.density))) - 0.1 * cell.q


def nudging_or_a_source(obs, cell, now):
    return (obs.base - cell.q) / 10 if obs.base > 0 else obs.rate


def far_tail(obs, cell, now):
    return obs.count * math.exp(-((obs.base / 20) ** 2)) - 0.1 * cell.q


def stack(obs, cell, now):
    return obs.rate * math.exp(-(((now - 50) / 10) ** 2)) if obs.count == 72469 else None


def rain(obs, cell, now):
    return -obs.rate * cell.q if obs.rate > obs.base else None


def cubic(obs, cell, now):
    return obs.rate * cell.q**3


_CODE, _CONVERGED = {"count": 72469, "rate": 1e-12}, 290 + 1e-7

#: For each case: the source, the first values of `q`, and the batch.
LOST_IN_FEW_ROWS = {
    "a large code": (coded, [0, 0, 0], few_stations({}, _CODE)),
    "a large code and a front": (coded, [0, 0, 1e-10], few_stations({}, _CODE, {})),
    "a floor at every station": (coded, [1e-12] * 3, few_stations({}, _CODE)),
    "1e-8 beside that floor": (coded, [1e-12] * 3, few_stations({}, _CODE | {"rate": 1e-8})),
    "a band": (in_a_band, [0, 0, 0], few_stations({"base": 2e3}, {"count": 3, "base": 9})),
    "times a field": (times_a_density, [0, 0, 1e-12], few_stations({}, {"rate": 1e-9}, {})),
    "over a field, in every row": (over_a_density, [0, 0, 0], few_stations({"rate": 1e-12})),
    "over a field, beside a floor": (over_a_density, [1e-12] * 3, few_stations({}, {"rate": 1e-9})),
    "a count times a field": (counted, [0, 0, 0], few_stations({}, {"count": 3})),
    "rising with a field": (rising_with_a_field, [0, 0, 0], few_stations({}, {"count": 3})),
    "rising with a field, beside a sink": (
        rising_with_a_field,
        [0, 0, 0],
        few_stations({}, {"count": 3, "rate": 0.1}),
    ),
    "one misfit among sources": (
        nudging_or_a_source,
        [0, _CONVERGED, 0],
        few_stations({"rate": 1e-8}, {"base": 290}),
    ),
    "one misfit and one source": (
        nudging_or_a_source,
        [0, _CONVERGED, 0],
        few_stations({}, {"base": 290}, {"rate": 1e-14}),
    ),
}

SOUND_IN_FEW_ROWS = {
    "a misfit": (nudging_or_a_source, [0, _CONVERGED, 0], few_stations({}, {"base": 290})),
    "a threshold of rain": (rain, [1e-12] * 3, few_stations({"base": 5.0}, {"rate": 6})),
    "a slight rate": (rain, [1e-12] * 3, few_stations({}, {"rate": 0.1}, {"rate": 1e-9})),
    "dry air in a plume": (rain, [1e-12, 1, 0], few_stations({"rate": 0.1}, {"rate": 1e-12})),
    "a puff far from the rain": (
        rain,
        [0, 1, 0],
        few_stations({"rate": 0.1, "base": -1.0}, {"rate": 1e-12}),
    ),
    "a source that is off": (far_tail, [0, 1e-12, 0], few_stations({"base": 100.0}, {})),
    "a weak stack and a strong one": (
        stack,
        [0, 0, 0],
        few_stations({}, _CODE | {"rate": 1}, _CODE | {"rate": 1e-9}),
    ),
    "a weak switch": (switch, [0, 0, 0], few_stations({}, {"rate": 1}, {"rate": 1e-9})),
    "a cube at a front": (cubic, [0, 1e-4, 0], few_stations({"rate": 0.1}, {})),
}


@pytest.mark.parametrize("case", LOST_IN_FEW_ROWS)
def test_a_small_source_is_found_in_whichever_rows_have_it(case):
    source, q, batch = LOST_IN_FEW_ROWS[case]
    with pytest.raises(ModelError, match="`q` are too small"):
        stratus.reference(stations(source), {"q": q, "density": 0.9}, [(1, batch)], 1)


@pytest.mark.parametrize("case", SOUND_IN_FEW_ROWS)
def test_values_that_are_small_only_for_now_are_legal_in_whichever_rows_have_them(case):
    source, q, batch = SOUND_IN_FEW_ROWS[case]
    found, wanted = (
        stratus.reference(stations(source, fold), {"q": q, "density": 0.9}, [(1, batch)], 30)
        for fold in (Sum(), Sum(2**-24))
    )
    assert found.equals(wanted)


def test_a_gauge_keeps_the_names_that_stored_models_have():
    names = [it["name"] for it in stations(stack).compile(1).to_json()["statistics"]]
    assert names[5:] == ["q:misfit", "q:small_state", "q:unsampled", "q:pulse"]
