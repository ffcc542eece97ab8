"""A pass of the cross-check says no more than was compared."""

import dataclasses
import math
import runpy
import types

import numpy as np
import pytest

import stratus
from model.test_cross_check import no_passes_on_record
from stratus.crosscheck import CrossCheck, deadline

__all__ = ["no_passes_on_record"]


def leading(a):
    """NumPy and the nodes give this opposite signs."""
    return np.linalg.eigh(np.array([[a, 1.0], [1.0, 1.0]]))[1][0, 1]


def differs():
    return pytest.raises(stratus.ModelError, match="differs from plain Python")


@pytest.mark.parametrize("is_read", [False, True])
def test_a_large_field_hides_no_difference_in_another(is_read):
    model = stratus.Model({"t": "f8", "a": "f8", "air": "f8"})

    @model.aggregate
    def aggregate(cell, total):
        cell.t += leading(cell.a) * (cell.air / 2e19 if is_read else 1)

    with differs():
        stratus.reference(model, {"t": np.zeros(4), "a": 3, "air": 2e19})


def emitting(is_statistic, state, value):
    declared = {"statistics": {"q": stratus.Sum()}, "diagnostics": {"q": "f4"}}
    model = stratus.Model({"a": state}, {"a": "f8"}, **declared)
    model.aggregate(lambda cell, total: None)

    @model.trigger
    def trigger(obs, state, emit):
        (emit.statistics if is_statistic else emit.diagnostics)(q=value(obs.a, state[int(obs.x)].a))

    return model


@pytest.mark.parametrize("dtype", ["f4", "f8"])
@pytest.mark.parametrize("is_statistic", [False, True])
def test_what_is_left_of_large_terms_in_a_statistic_is_no_difference(is_statistic, dtype):
    def balance(_, exner):
        pressure = 1e5 * exner**3.5
        return np.sum(pressure - np.mean(pressure))

    initial = {"a": np.random.default_rng(0).uniform(0.8, 1, (8, 20))}
    rows = {"x": np.arange(8.0), "a": np.ones(8)}
    stratus.reference(emitting(is_statistic, (dtype, 20), balance), initial, [(1, rows)])


def test_the_last_bits_of_terms_that_cancel_are_no_difference():
    def residual(error):
        model = stratus.Model({"a": "f8", "b": "f8", "left": "f8"})

        @model.aggregate
        def aggregate(cell, total):
            cell.left = math.exp(cell.a) * (1 + error) - cell.b

        return model

    model, module = residual(0), residual(2**-52).compile(1)
    model.compile = lambda ndim: dataclasses.replace(module, key=model.cache_key(ndim))
    state = stratus.reference(model, {"a": np.full(4, 2.0), "b": math.exp(2), "left": 0})
    assert 0 < state.left[0] < 1e-14


def test_each_value_of_a_parameter_is_checked():
    model = stratus.Model({"t": "f8"}, parameters={"gain": 0.0})

    @model.aggregate
    def aggregate(cell, total, state):
        cell.t += state.parameters.gain * leading(cell.t)

    stratus.reference(model, {"t": [3.0]})
    with differs():
        stratus.reference(model.with_parameters(gain=1.0), {"t": [3.0]})


def check_of(aggregate):
    model = stratus.Model({"t": "f8"})
    model.aggregate(aggregate)
    return CrossCheck(model, stratus.Grid((4,)))


def test_a_difference_counts_although_a_constant_has_changed_since():
    settings = types.SimpleNamespace(gain=1.0)

    def aggregate(cell, total):
        cell.t += settings.gain * leading(cell.t)

    check, settings.gain = check_of(aggregate), 0.0
    with differs():
        check.run(0, np.full(4, 3, check.cell_dtype).__getitem__)


def test_an_endless_loop_in_an_installed_helper_is_stopped(tmp_path, monkeypatch):
    (tmp_path / "physics.py").write_text("def root(x):\n while x > 0:\n  x = x % 2 + 1\n return x")
    monkeypatch.setattr(deadline, "LIBRARIES", (*deadline.LIBRARIES, str(tmp_path)))
    root = runpy.run_path(str(tmp_path / "physics.py"))["root"]

    def aggregate(cell, total):
        cell.t = root(cell.t)

    check = check_of(aggregate)
    with pytest.warns(stratus.CrossCheckWarning, match="too much work"):
        check.run(0, np.ones(4, check.cell_dtype).__getitem__)


def test_a_model_that_interpolates_is_checked_whatever_it_declares_to_read():
    model = stratus.Model({"t": "f8"}, {}, {"pull": stratus.Sum()}, reach=1, read=0)

    @model.trigger
    def trigger(obs, state, emit):
        emit.spread(obs, lambda distance: 1.0, pull=state.interpolate(obs).t)

    @model.aggregate
    def aggregate(cell, total):
        cell.t = total.pull

    batches = [(1, {"y": [9.0], "x": [17.5]})]
    assert stratus.reference(model, {"t": np.ones((30, 30))}, batches).t.sum() == 9
