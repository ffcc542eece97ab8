"""`Model.fast_path` says whether a model has formulas, and names the line if it does not."""

import linecache

import numpy as np
import pytest

from model import specimens
from stratus import Model, Sum, nearby

TABLE = np.linspace(0, 1, 8)


@pytest.mark.parametrize(
    "name",
    [
        "storm",
        "storm_in_a_loop",
        "storm_in_a_helper",
        "storm_without_outliers",
        "storm_with_a_max",
        "storm_with_exact_sums",
        "storm_with_decimal_quanta",
        "cancelling",
        "tabulated",
        "storm_with_a_stencil",
        "upwind",
        "ensemble",
    ],
)
def test_the_storm_and_its_variants_take_the_fast_path(name):
    assert repr(specimens.SPECIMENS[name].fast_path()) == "The model takes the fast path."


def cited(model):
    found = model.fast_path()
    assert not found
    return [linecache.getline(site.file, site.line).strip() for site in found.lines]


@pytest.mark.filterwarnings("ignore::stratus.SpeedWarning")
def test_a_declaration_that_needs_the_sandbox_is_named():
    assert "`Ordered`" in specimens.ordered.fast_path().reason


def test_an_emit_that_is_not_a_spread_is_named():
    assert cited(specimens.bell) == ["emit(k, j, i, pull=w * miss, weight=w)"]


def test_a_read_at_an_offset_that_depends_on_the_data_is_named():
    (line,) = cited(specimens.wandering)
    assert "cell.x + int(cell.t) % 3" in line


def test_a_stencil_takes_the_fast_path_whatever_its_trigger():
    assert "aggregate still takes the fast path" in specimens.acoustic.fast_path().reason


def test_a_loop_whose_length_depends_on_the_data_is_named():
    model = Model({"t": "f4"}, {"value": "f4"}, {"t": Sum(2**-24)}, reach=1)

    @model.trigger
    def trigger(obs, state, emit):
        size = obs.value * TABLE[int(obs.x) % 8]
        while size > 1:
            size /= 2
        emit.spread(obs, lambda distance: 1.0, t=size)

    @model.aggregate
    def aggregate(cell, total):
        cell.t = total.t

    assert "its trigger has a loop" in model.fast_path().reason
    assert cited(model) in (["while size > 1:"], ["size /= 2"])


def test_a_model_of_two_axes_is_examined_without_saying_so():
    assert specimens.heat.fast_path() == specimens.heat.fast_path(2)


def test_a_vector_that_is_indexed_by_the_data_is_named_and_no_line_of_the_compiler_is():
    model = Model({"q": ("f4", 20), "best": "i4"})

    @model.aggregate
    def aggregate(cell, total):
        doubled = 2 * cell.q
        doubled[cell.best] = 0
        cell.q = doubled

    assert "doubled = 2 * cell.q" in cited(model)
    assert {site.file for site in model.fast_path().lines} == {__file__}


@pytest.mark.parametrize("size", [3, 4, 20])
def test_a_trigger_that_interpolates_a_vector_is_told_so(size):
    model = Model({"q": ("f4", size)}, {"q": "f4"}, {"pull": Sum()}, reach=1)

    @model.trigger
    def trigger(obs, state, emit):
        miss = obs.q - state.interpolate(obs).q[0]
        for k, j, i in nearby(obs):
            emit(k, j, i, pull=miss)

    @model.aggregate
    def aggregate(cell, total):
        cell.q = cell.q + total.pull

    assert ("interpolates a state with a vector" in str(model.fast_path())) == (size != 4)
