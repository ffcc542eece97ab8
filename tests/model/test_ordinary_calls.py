"""A compiled function behaves as it does in an ordinary call, with a bare namespace for a cell."""

from collections import Counter

import pytest

import stratus
from random_models import bare

BOTH_WAYS = pytest.mark.parametrize("compiled", [True, False])


@BOTH_WAYS
def test_a_parameter_keeps_its_default(compiled):
    model = stratus.Model({"t": "f8"}, {}, {"pull": stratus.Sum()})
    for first in True, False:

        @model.stage
        def stage(cell, first=first):
            cell.t = cell.t + 8 if first else cell.t / 2

    @model.trigger
    def trigger(obs, state, emit, gain=2.0):
        emit(0, pull=gain)

    @model.aggregate
    def aggregate(cell, total, clip=False, floor=None):
        cell.t += 0 if clip or floor is not None else total.pull

    state = stratus.reference(model, {"t": [0.0]}, [(1, {"x": [0]})], compiled=compiled)
    assert state.t == 6


@BOTH_WAYS
def test_an_optional_argument_in_its_own_place_is_given(compiled):
    model = stratus.Model({"t": "f8"})

    @model.aggregate
    def aggregate(cell, total, state=None):
        cell.t = state.iteration

    assert stratus.reference(model, {"t": [0.0]}, until=3, compiled=compiled).t == 3


@pytest.mark.parametrize(
    ("role", "function", "cause"),
    [
        ("trigger", lambda obs, state, gain=2: None, "of the form"),
        ("aggregate", lambda cell, clip=False: None, "of the form"),
        ("aggregate", lambda cell, total, emit=None: None, "`emit` .* has a default"),
        ("aggregate", lambda cell, total, clip=False, state=None: None, "`state` .* has a default"),
        ("stage", lambda cell, state="liquid": None, "`state` .* has a default"),
    ],
)
def test_a_default_that_may_stand_for_an_argument_is_refused(role, function, cause):
    with pytest.raises(stratus.ModelError, match=cause):
        getattr(stratus.Model({"t": "f8"}), role)(function)


def source(lines):
    return "def aggregate(cell, total):\n    " + lines.replace("; ", "\n    ")


@pytest.mark.parametrize(
    "lines",
    [
        "a = cell.q[2:]; cell.q += 1; a *= 2",
        "a = cell.q; for _ in range(cell.x + 2):;  cell.q += 1; cell.t = a[0]",
        "cell.q = total.m; cell.q += 1",
        "cell.p = cell.q; cell.q = cell.q + 1; cell.q[0] = 7",
        "cell.p, cell.q = cell.q, cell.p; cell.q += 1",
        "a = cell.p + 1; cell.q = a; cell.t = a[0]; cell.q *= 2",
        "for n in range(cell.x):;  a = cell.p + n;  a[0] = 1;  cell.q = a;  cell.t += a[1]",
    ],
)
def test_vectors_change_in_place_as_in_python(lines):
    assert bare.judge(source(lines)) == "agreed"


@pytest.mark.parametrize(
    "lines",
    [
        "a = cell.p + 1; cell.q = a; a += 1",
        "cell.p = cell.q; cell.q += 1",
        "cell.p = cell.q = total.m + 1; cell.q[0] = 5",
        "cell.q = total.m; cell.q += 1; cell.t = total.m[0]",
        "a = [cell.p + n for n in range(cell.x + 1)]; cell.q = a[-1]; a[cell.x].fill(3)",
    ],
)
def test_a_vector_that_would_share_changed_memory_is_refused(lines):
    assert bare.judge(source(lines)) == "refused"


def test_random_views_and_defaults_agree_with_python_or_are_refused():
    outcomes = Counter(bare.judge(bare.write(seed)) for seed in range(60))
    assert outcomes.keys() == {"agreed", "refused"}
    assert outcomes["agreed"] >= 45


@BOTH_WAYS
def test_a_field_may_have_the_name_of_a_parameter_of_emit(compiled):
    model = stratus.Model({"t": "f8"}, {}, {"obs": stratus.Sum(), "self": stratus.Sum()})

    @model.trigger
    def trigger(obs, state, emit):
        emit.spread(obs, lambda distance: 1.0, obs=2, self=3)

    @model.aggregate
    def aggregate(cell, total):
        cell.t = total.obs * total.self

    assert stratus.reference(model, {"t": [0.0]}, [(1, {"x": [0]})], compiled=compiled).t == 6
