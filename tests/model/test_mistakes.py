"""A mistake in a model is an error that shows the user's own line, and the observation or cell."""

import inspect
import math
import random
import time

import numpy as np
import pytest

import stratus
from stratus import Model, ModelError, Ordered, Sum, nearby

TABLE = np.arange(3.0)
LIST = [1, 2]
BATCHES = [(1, {"x": [1.0], "t": [1.0]}), (2, {"x": [2.0, 3.0, 5.0], "t": [1.0, 1.0, 7.0]})]


def quiet_trigger(obs, state, emit):
    emit(round(obs.x), t=obs.t)


def quiet_aggregate(cell, total):
    cell.t = total.t


def failure_of(function, compiled=True):
    """The message from a model with this function, where only a `t` of 7 is meant to hurt."""
    model = Model({"t": "f4", "n": "i4"}, {"t": "f8"}, {"t": Sum(2**-24)}, reach=1, neighbours=1)
    is_trigger = "obs" in inspect.signature(function).parameters
    model.trigger(function if is_trigger else quiet_trigger)
    model.aggregate(quiet_aggregate if is_trigger else function)
    with pytest.raises(ModelError) as caught:
        stratus.reference(model, {"t": np.zeros(9), "n": 0}, BATCHES, until=2, compiled=compiled)
    return str(caught.value)


def assert_cites(message, function):
    lines, first = inspect.getsourcelines(function)
    number, line = next((n, line) for n, line in enumerate(lines, first) if "# !" in line)
    assert f'"{inspect.getfile(function)}", line {number}' in message, message
    assert line.strip() in message


def emits_too_far(obs, state, emit):
    emit(round(obs.x) + (2 if obs.t == 7 else 1), t=1)  # !


def reads_too_far(obs, state, emit):
    emit(round(obs.x), t=state[round(obs.x - obs.t)].t)  # !


def emits_nan(obs, state, emit):
    for i in nearby(obs):
        emit(i, t=math.inf * 0 if obs.t == 7 else 0)  # !


def emits_too_much_the_second_time(obs, state, emit):
    for i in nearby(obs):
        emit(i, t=1)
        if i > obs.x:
            emit(i, t=obs.t**20)  # !


def spreads_too_much(obs, state, emit):
    emit.spread(obs, lambda distance: 1, t=obs.t**20)  # !


def raises(obs, state, emit):
    if obs.t > 5:
        raise ValueError("too warm")  # !


def indexes_badly(obs, state, emit):
    emit(round(obs.x), t=TABLE[int(obs.t)])  # !


def inverse(x):
    return 1 / x  # !


def divides_in_a_helper(obs, state, emit):
    emit(round(obs.x), t=inverse(obs.t - 7))


@pytest.mark.parametrize(
    ("function", "saying"),
    [
        (emits_too_far, "beyond its reach"),
        (reads_too_far, "beyond its reach"),
        (emits_nan, "not finite"),
        (emits_too_much_the_second_time, "overflows"),
        (spreads_too_much, "overflows"),
        (raises, "too warm"),
        (indexes_badly, "IndexError"),
        (divides_in_a_helper, "ZeroDivisionError"),
    ],
)
def test_a_failing_trigger_names_its_line_and_observation(function, saying):
    compiled, plain = failure_of(function), failure_of(function, compiled=False)
    assert_cites(compiled, inverse if function is divides_in_a_helper else function)
    for part in ("iteration 2", "row 2 of batch 1", saying):
        assert part in compiled
        assert part in plain


def leaves_infinity(cell, total):
    cell.t = 1e38 * total.t  # !


def outgrows_its_integer(cell, total):
    cell.n = int(total.t) << 30  # !


def looks_too_far(cell, total, state):
    cell.t = state[cell.x + int(total.t)].t  # !


@pytest.mark.parametrize(
    ("function", "saying"),
    [
        (leaves_infinity, "not finite"),
        (outgrows_its_integer, "OverflowError"),
        (looks_too_far, "beyond its reach"),
    ],
)
def test_a_failing_aggregate_names_its_line_and_cell(function, saying):
    compiled, plain = failure_of(function), failure_of(function, compiled=False)
    assert_cites(compiled, function)
    for part in ("iteration 2", "x=5)", saying):
        assert part in compiled
        assert part in plain


def never_returns(obs, state, emit):
    while obs.t == 7:
        pass


def overflows_in_total(obs, state, emit):
    for _ in range(int(obs.t)):
        emit(round(obs.x), t=2.0**37)


def hoards(cell, total):
    cell.t = np.ones(int(total.t) ** 12).sum()


@pytest.mark.parametrize(
    ("function", "saying"),
    [
        (never_returns, "row 2 of batch 1 did not return"),
        (overflows_in_total, "total of `t` at cell (x=5) overflowed"),
        (hoards, "x=5) made over 32 MiB of arrays"),
    ],
)
def test_a_model_that_exceeds_a_limit_is_stopped(function, saying):
    assert saying in failure_of(function)


def test_a_failure_names_only_the_axes_that_the_grid_has():
    assert "beyond its reach of (x=1)" in failure_of(emits_too_far)


def misspells(obs, state, emit):
    emit(0, t=obs.temperature)  # !


def emits_a_stranger(obs, state, emit):
    emit(0, heat=1)  # !


def emits_between_cells(obs, state, emit):
    emit(obs.x, t=1)  # !


def forgets_a_name(obs, state, emit):
    emit(0, t=missing)  # noqa: F821 # !


def prints(cell, total):
    print(cell.t)  # !


def truncates(cell, total):
    cell.n = total.t  # !


def writes_to_a_table(cell, total):
    TABLE[0] = cell.t  # !


def writes_to_the_old_state(obs, state, emit):
    state[0].t = 1  # !


def opens_a_file(cell, total):
    open("secrets")  # noqa: PTH123, SIM115 # !


def misspells_a_parameter(cell, total, state):
    cell.t = state.parameters.rate  # !


def reads_the_clock(cell, total):
    cell.t = time.time()  # !


def looks_up_a_field(obs, state, emit):
    emit(0, t=obs["t"])  # !


def looks_up_a_field_of_the_state(obs, state, emit):
    emit(0, t=state.interpolate(obs)["t"])  # !


def assigns_by_key(cell, total):
    cell["t"] = total.t  # !


def emits_a_dict(obs, state, emit):
    emit(0, {"t": obs.t})  # !


def unpacks_too_many(obs, state, emit):
    for j, i in nearby(obs):  # !
        emit(j, i, t=1)


@pytest.mark.parametrize(
    ("function", "saying"),
    [
        (misspells, "`obs` has no `temperature`. It has: z, y, x, t, random, normal."),
        (emits_a_stranger, "`heat` is not a field"),
        (emits_between_cells, "takes 1 integer"),
        (forgets_a_name, "'missing' is not defined"),
        (prints, "compiled=False"),
        (truncates, "Use `round` or `int`"),
        (writes_to_a_table, "readonly"),
        (writes_to_the_old_state, "can only be read"),
        (opens_a_file, "open"),
        (misspells_a_parameter, "`parameters` has no `rate`"),
        (reads_the_clock, "cannot call `time.time`"),
        (looks_up_a_field, "as in `obs.t`"),
        (looks_up_a_field_of_the_state, "an attribute of a cell"),
        (assigns_by_key, "as in `cell.t`"),
        (emits_a_dict, "as a keyword"),
        (unpacks_too_many, "one index for each of the grid's"),
    ],
)
def test_a_model_that_does_not_compile_names_its_line(function, saying):
    message = failure_of(function)
    assert_cites(message, function)
    assert saying in message
    assert len(message) < 700


def gambles(cell, total):
    cell.t = random.random()


def changes_a_list(cell, total):
    LIST.append(cell.t)


def catches(cell, total):
    try:
        cell.t = 1 / total.t
    except Exception:
        cell.t = 0


def returns_its_answer(cell, total):
    return cell.t + total.t


def counts_calls(cell, total):
    global LIST
    LIST = 1


@pytest.mark.parametrize(
    ("function", "saying"),
    [
        (gambles, "random numbers"),
        (changes_a_list, "readonly"),
        (catches, "`try`"),
        (returns_its_answer, "assign it to the cell"),
        (counts_calls, "change a global"),
    ],
)
def test_what_would_mislead_is_refused(function, saying):
    assert saying in failure_of(function)


@pytest.mark.parametrize(
    "declaration",
    [
        {"state": {}},
        {"state": {"t": "f2"}},
        {"state": {"x": "f4"}},
        {"state": ["t"]},
        {"observation": {"two words": "f4"}},
        {"transition": {"t": Sum}},
        {"transition": {"a": Ordered(), "b": Sum(2**-24)}},
        {"statistics": {"all": Ordered()}},
        {"reach": 1.5},
        {"reach": (1, -1)},
        {"lifetime": 0},
        {"attributes": {"units": "K"}},
        {"attributes": {"temperature": {"units": "K"}}},
    ],
)
def test_a_wrong_declaration_is_refused_at_once(declaration):
    with pytest.raises(ModelError):
        Model(**({"state": {"t": "f4"}} | declaration))


@pytest.mark.parametrize(
    ("batch", "saying"),
    [
        ({"x": [1.0]}, "no column `t`"),
        ({"x": [1.0, 8.5], "t": [0, 0]}, "row 1 of batch 0, `x` is off the grid"),
        ({"x": [1.0, 2.0], "t": [0, math.nan]}, "row 1 of batch 0, `t` is missing"),
        ({"x": [1.0], "t": ["warm"]}, "`t` in batch 0"),
    ],
)
def test_the_reference_refuses_the_batches_that_a_cluster_would(batch, saying):
    model = Model({"t": "f4"}, {"t": "f4"})
    with pytest.raises(stratus.InvalidError, match=saying):
        stratus.reference(model, {"t": np.zeros(9)}, [(1, batch)])


def test_a_table_that_cannot_be_compiled_in_is_cited_where_it_is_used():
    model, table = stratus.Model({"t": "f8"}), np.ma.masked_values([1.0, 2.0], 2.0)

    @model.aggregate
    def aggregate(cell, total):
        cell.t = table[0]

    with pytest.raises(stratus.ModelError, match=r"uses `table`(.|\n)*cell.t = table\[0\]"):
        model.compile(1)


def test_a_variable_that_only_a_dead_branch_assigns_is_cited_where_it_is_read():
    model, damped = stratus.Model({"t": "f8"}), False

    @model.aggregate
    def aggregate(cell, total):
        if damped:
            gain = 0.5
        cell.t *= gain

    with pytest.raises(stratus.ModelError, match=r"cell.t \*= gain"):
        stratus.reference(model, {"t": [1.0]})
