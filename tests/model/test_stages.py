"""Stages, scratch fields and substeps give what ordinary iterations give."""

import numpy as np
import pytest

import stratus
from stratus import ModelError, Sum

SHAPE = (9, 11)


def mixing(substeps=1):
    """A model with two stages, a trigger that reads their scratch field, and random numbers."""
    model = stratus.Model(
        {"t": "f4", "count": "i4"},
        {"t": "f8"},
        {"pull": Sum(2**-30)},
        reach=1,
        lifetime=None,
        neighbours=1,
        scratch={"slope": "f8", "pair": ("f4", 2)},
        substeps=substeps,
        statistics={"heat": Sum(2**-30), "seen": Sum(1)},
    )

    @model.stage(neighbours=(0, 2))
    def differentiate(cell, state):
        cell.slope += state[cell.y, cell.x + 2].t - cell.t
        cell.pair = (cell.t, cell.random())

    @model.stage
    def smooth(cell, state):
        cell.t += (state[cell.y - 1, cell.x].slope + state[cell.y + 1, cell.x].pair[1]) / 8

    @model.trigger
    def trigger(obs, state, emit):
        emit.spread(obs, lambda d: 1 / (1 + d), pull=obs.t - state.interpolate(obs).slope)
        emit.statistics(seen=1)

    @model.aggregate
    def aggregate(cell, total, state, emit):
        cell.t = (cell.t + state[cell.y, cell.x - 1].pair[0] + total.pull / 4) / 3
        cell.count += 1
        emit.statistics(heat=cell.t)

    return model


def problem(shape=SHAPE, rows=12):
    random = np.random.default_rng(0)
    y, x = random.uniform(0, np.subtract(shape, 1), (rows, 2)).T
    return {"t": random.random(shape), "count": 0}, {"y": y, "x": x, "t": random.random(rows)}


@pytest.mark.parametrize("periodic", [False, True])
def test_substeps_are_iterations_that_are_not_committed(periodic):
    initial, batch = problem()
    states = [
        stratus.reference(
            mixing(substeps), initial, [(1, batch)], 6 // substeps, periodic=periodic, compiled=way
        )
        for substeps, way in [(1, False), (1, True), (3, False), (3, True)]
    ]
    assert list(states[0].data_vars) == ["t", "count"]
    assert (states[0]["count"] == 6).all()
    for state in states:
        assert state.t.values.tobytes() == states[0].t.values.tobytes()
        assert state.statistics["heat"][-1] == states[0].statistics["heat"][-1]
        assert state.statistics["seen"][-1] == 12


def test_the_halo_is_the_sum_of_what_the_sweeps_read():
    assert mixing(4).compile(2).reach["neighbours"] == (0, 4 * (0 + 1 + 2), 4 * (2 + 1 + 2))
    with pytest.raises(ModelError, match=r"reads 130 cells away \(5 in each"):
        mixing(26).compile(2)


def test_a_model_may_have_only_stages_and_reads_its_substep():
    model = stratus.Model({"t": "f8"}, neighbours=5, substeps=3)

    @model.stage
    def count(cell, state):
        cell.t = 10 * cell.t + state.substep + cell.iteration

    assert model.compile(1).reach["neighbours"] == (0, 0, 0)
    for compiled in (True, False):
        assert stratus.reference(model, {"t": [0]}, until=2, compiled=compiled).t == 123234


@pytest.mark.parametrize("compiled", [True, False])
def test_a_failure_names_its_stage(compiled):
    model = stratus.Model({"t": "f8"}, scratch={"k": "f8"}, cross_check=False)
    model.stage(lambda cell: setattr(cell, "k", 1 / (cell.t + 1)))

    @model.stage
    def second(cell):
        cell.t = 1 / (cell.k - 0.5)

    with pytest.raises(ModelError, match=r"iteration 1, (in )?stage 2 of cell \(x=1\)") as raised:
        stratus.reference(model, {"t": [0.0, 1.0]}, compiled=compiled)
    assert not compiled or "cell.t = 1 / (cell.k - 0.5)" in str(raised.value)


def test_a_bad_declaration_is_refused():
    with pytest.raises(ModelError, match="scratch cannot be called 't'"):
        stratus.Model({"t": "f8"}, scratch={"t": "f8"})
    with pytest.raises(ModelError, match="substeps must be from 1"):
        stratus.Model({"t": "f8"}, substeps=0)
    with pytest.raises(ModelError, match=r"stage\(cell, state\)"):
        stratus.Model({"t": "f8"}).stage(lambda cell, total, state: None)


def after_one_iteration(model):
    return float(stratus.reference(model, {"t": [0.0]}, until=1, compiled=False).t[0])


GROW = "@model.stage\ndef grow(cell):\n    cell.t += {}\n"
MAKER = "def adding(n):\n    def add(cell):\n        cell.t += n\n    return add\n"


def test_a_stage_that_a_notebook_defines_again_keeps_its_place():
    notebook = {"model": stratus.Model({"t": "f8"})}
    for cell in GROW.format(1), GROW.format("cell.t").replace("grow", "double"), GROW.format(3):
        exec(cell, notebook)
    assert after_one_iteration(notebook["model"]) == 6


@pytest.mark.parametrize(
    ("cell", "total"),
    [
        ("model.stage(one); model.stage(one)", 2),
        ("for n in 1, 2: model.stage(adding(n))", 3),
        ("model.stage(adding(5))", 5),
        ("model.stage(lambda cell: setattr(cell, 't', cell.t + 4))", 4),
    ],
)
def test_a_cell_that_cannot_replace_its_stages_is_refused_when_it_runs_again(cell, total):
    notebook = {"model": stratus.Model({"t": "f8"})}
    exec(MAKER + "one = adding(1)", notebook)
    exec(cell, notebook)
    with pytest.raises(ModelError, match="already has a stage"):
        exec(cell, notebook)
    assert after_one_iteration(notebook["model"]) == total
    exec("model.stage(one, again=True)", notebook)
    assert after_one_iteration(notebook["model"]) == total + 1


@pytest.mark.parametrize(
    "script", [GROW.format(1) * 2, MAKER + "model.stage(adding(1)); model.stage(adding(1))"]
)
def test_a_script_that_defines_a_stage_twice_is_refused(script):
    with pytest.raises(ModelError, match="again=True"):
        exec(script, {"model": stratus.Model({"t": "f8"})})
