"""The comparison with plain Python that comes before a model's first run."""

import dataclasses
import math
import os
import types
import warnings

import numpy as np
import pyarrow as pa
import pytest

import stratus
from stratus import Sum, crosscheck, nearby
from stratus.crosscheck import CrossCheck
from stratus.crosscheck.deadline import OutOfTime, time_limit
from stratus.crosscheck.snapshot import snapshot
from stratus.crosscheck.trial import Trial

pytestmark = pytest.mark.filterwarnings("error::stratus.RoundingWarning")


@pytest.fixture(autouse=True)
def no_passes_on_record(tmp_path, monkeypatch):
    monkeypatch.setattr("stratus.crosscheck.cache_folder", lambda: tmp_path)
    monkeypatch.delenv("STRATUS_CROSS_CHECK", raising=False)


@pytest.fixture
def trials(monkeypatch):
    """The trials that plain Python has begun."""
    begun, run = [], Trial.run
    monkeypatch.setattr(Trial, "run", lambda trial: (begun.append(trial), run(trial)))
    return begun


def nudging(gain=1.0, counted=1.0, limit=math.inf, shifted_at=-1, **options):
    model = stratus.Model(
        state={"t": "f4"},
        observation={"t": "f4"},
        transition={"pull": Sum(2**-24)},
        statistics={"count": Sum(quantum=1)},
        reach=1,
        **options,
    )

    @model.trigger
    def trigger(obs, state, emit):
        if obs.t > limit:
            raise ValueError
        emit.statistics(count=counted + (obs.y * 1000 + obs.x == shifted_at))
        for j, i in nearby(obs):
            emit(j, i, pull=gain * (obs.t - state[j, i].t) + j / state.shape[0])

    @model.aggregate
    def aggregate(cell, total):
        cell.t += total.pull

    return model


def miscompiled(**change):
    """A model whose Python has this change, and whose module lacks it."""
    model, module = nudging(**change), nudging().compile(2)
    model.compile = lambda ndim: dataclasses.replace(module, key=model.cache_key(ndim))
    return model


def inputs(shape=(40, 50), rows=30, seed=0):
    random = np.random.default_rng(seed)
    batch = {axis: random.uniform(0, n - 1, rows) for axis, n in zip("yx", shape, strict=True)}
    return {"t": random.normal(size=shape)}, batch | {"t": random.normal(size=rows)}


def run(model, shape=(40, 50), rows=30, seed=0, **options):
    initial, batch = inputs(shape, rows, seed)
    return stratus.reference(model, initial, [(1, batch)], **options)


@pytest.mark.parametrize(
    ("change", "where"),
    [
        ({"gain": 1.001}, r"`t` of cell \(y=\d+, x=\d+\) is .* compiled(.|\n)*cell.t \+= total"),
        ({"counted": 2.0}, r"statistic `count` is 1.0 compiled, but 2.0"),
        ({"limit": -99.0}, r"Only Python fails(.|\n)*raise ValueError"),
    ],
)
def test_a_disagreement_is_refused_and_says_where(change, where):
    for _ in range(2):
        with pytest.raises(stratus.ModelError, match=where) as refusal:
            run(miscompiled(**change))
        assert "iteration 1, with only the observations in row" in str(refusal.value)


def test_it_can_be_turned_off(monkeypatch):
    run(miscompiled(gain=2.0, cross_check=False))
    monkeypatch.setenv("STRATUS_CROSS_CHECK", "0")
    run(miscompiled(gain=2.0))


def test_a_model_is_checked_once_without_observations_and_once_with(trials):
    for rows, checked in [(0, True), (0, False), (30, True), (31, False), (0, False)]:
        trials.clear()
        run(nudging(), rows=rows)
        assert bool(trials) == checked


@pytest.mark.parametrize("shape", [(2, 2), (3, 40), (9, 9)])
def test_windows_wrap_round_a_periodic_grid(shape, trials):
    run(nudging(), shape, periodic=True)
    assert all(trial.new and not trial.failure for trial in trials)


def test_a_constant_that_changed_after_compiling_is_no_disagreement():
    model = nudging()
    check = CrossCheck(model, stratus.Grid((40, 50)))
    model.trigger_function.__closure__[1].cell_contents = 5.0
    initial, batch = inputs()
    check.keep_table(0, 1, pa.table(batch))
    check.run(0, initial["t"].astype("f4").view([("t", "f4")]).__getitem__)


def test_an_integer_that_wraps_round_is_no_disagreement(trials):
    model = stratus.Model(state={"h": "i8"})

    @model.aggregate
    def aggregate(cell, total):
        cell.h = cell.h * 6364136223846793005 + 1

    stratus.reference(model, {"h": np.arange(1, 50) << 40}, [], until=1)
    assert any(trial.new for trial in trials)


def test_slow_python_is_stopped(trials):
    model = stratus.Model(state={"t": "f8"})

    @model.aggregate
    def aggregate(cell, total):
        for _ in range(50_000_000):
            cell.t = cell.t * 0.5 + 1

    for attempts in (1, 2):
        with pytest.warns(stratus.CrossCheckWarning, match="not checked"):
            assert stratus.reference(model, {"t": [0.0]})["t"] == 2
        assert [trial.new for trial in trials] == [{}] * attempts, "no pass was recorded"


def test_no_pass_is_recorded_if_every_trial_fails(tmp_path):
    with pytest.raises(stratus.ModelError, match="ValueError"):
        run(nudging(limit=-99.0))
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("corner", [(0, 0), (0, 49), (39, 0), (39, 49)])
def test_an_observation_is_tried_at_each_corner(corner, monkeypatch):
    monkeypatch.setattr("stratus.crosscheck.PLAIN_LIMIT_S", 60)
    with pytest.raises(stratus.ModelError, match=r"moved to cell \(y={}, x={}\)".format(*corner)):
        run(miscompiled(shifted_at=corner[0] * 1000 + corner[1]))


GAIN, TABLE, SETTINGS = 1.0, np.ones(2), types.SimpleNamespace(gains={"t": [1.0]})


class Options:
    gain = 1.0

    def scaled(self, value):
        return self.gain * GAIN * value


OPTIONS = Options()


def mean(fewest=0, wraps=True):
    """It fails in a cell with too few observations. An integer that wraps round in compiled code
    stands in for a bug in the compiler."""
    model = stratus.Model({"t": "f8"}, {"id": "i8"}, {"t": Sum(), "count": Sum(1)})

    @model.trigger
    def trigger(obs, state, emit):
        emit(int(obs.x), t=(obs.id << (62 if wraps else 2)) / 2**62 + 1, count=1)

    @model.aggregate
    def aggregate(cell, total):
        gain = GAIN * TABLE[1] * SETTINGS.gains["t"][0]
        cell.t = OPTIONS.scaled(gain) * total.t / max(total.count + 1 - fewest, 0)

    return model


DENSE = {"x": np.arange(400.0) // 10, "id": np.arange(400) + 8}


@pytest.mark.filterwarnings("error::stratus.CrossCheckWarning")
@pytest.mark.parametrize("fewest", [1, 6])
def test_a_model_is_compared_although_its_trials_fail_in_some_cells(fewest, tmp_path):
    given = {"t": np.zeros(40)}, [(1, DENSE)]
    with pytest.raises(stratus.ModelError, match="differs from plain Python"):
        stratus.reference(mean(fewest), *given)
    stratus.reference(mean(fewest, wraps=False), *given)
    assert list(tmp_path.glob("*.checked-observations"))


def test_there_is_a_warning_if_no_cell_could_be_compared():
    with (
        pytest.warns(stratus.CrossCheckWarning, match="every cell"),
        pytest.raises(stratus.ModelError, match="not finite"),
    ):
        stratus.reference(mean(fewest=11), {"t": np.zeros(40)}, [(1, DENSE)])


@pytest.mark.filterwarnings("error::stratus.CrossCheckWarning")
@pytest.mark.parametrize("wraps", [False, True])
def test_a_model_is_compared_with_the_constants_that_it_was_compiled_with(
    wraps, monkeypatch, tmp_path
):
    monkeypatch.setitem(globals(), "TABLE", np.ones(2))
    model = mean(wraps=wraps)
    check = CrossCheck(model, stratus.Grid((40,)))
    key = crosscheck._key([(model, model.compile(1))])
    check.keep_table(0, 1, pa.table(DENSE))
    monkeypatch.setitem(globals(), "GAIN", 0.5)
    monkeypatch.setitem(SETTINGS.gains, "t", [0.25])
    monkeypatch.setattr(Options, "gain", 3.0)
    TABLE[1] = 7
    read = np.zeros(40, [("t", "f8")]).__getitem__
    if wraps:
        with pytest.raises(stratus.ModelError, match="differs from plain Python"):
            check.run(0, read)
    else:
        check.run(0, read)
        assert (tmp_path / f"{key}.checked-observations").exists()


def test_the_copy_of_a_model_leaves_out_the_data_that_its_settings_hold():
    volume = np.zeros(1 << 19)
    settings = types.SimpleNamespace(gain=2.0, volumes=[volume[:] for _ in range(100)])
    model = stratus.Model({"t": "f8"})
    model.aggregate(lambda cell, total: setattr(cell, "t", settings.gain))
    copied = snapshot(model).aggregate_function.__closure__[0].cell_contents
    assert copied is not settings
    assert sum(it.nbytes for it in copied.volumes if it.base is not volume) <= 64 << 20


def test_a_cache_that_cannot_be_searched_does_not_stop_a_run(monkeypatch, tmp_path):
    """The name is too long, which fails for root too, unlike a lack of permission."""
    folder = tmp_path / ("x" * (os.pathconf(tmp_path, "PC_NAME_MAX") + 1))
    monkeypatch.setattr("stratus.crosscheck.cache_folder", lambda: folder)
    run(nudging())


def barnes(gamma, quantum=2**-24):
    model = stratus.Model(
        state={"t": "f4"},
        observation={"t": "f4"},
        transition={"t": Sum(quantum), "weight": Sum(quantum)},
        reach=6,
    )

    @model.trigger
    def trigger(obs, state, emit):
        for j, i in nearby(obs):
            squared = (j - obs.y) ** 2 + (i - obs.x) ** 2
            if squared < 36:
                w = math.exp(-squared / (gamma * 4))
                emit(j, i, t=w * obs.t, weight=w)

    @model.aggregate
    def aggregate(cell, total):
        if total.weight > 0:
            cell.t = total.t / total.weight

    return model


@pytest.mark.parametrize("seed", range(5))
def test_a_sum_that_rounds_away_a_cells_weights_gives_a_warning_each_time(seed):
    for _ in range(2):
        with pytest.warns(stratus.RoundingWarning, match="quantum of the Sum") as got:
            run(barnes(0.25), (100, 100), 500, seed)
        assert got[0].filename == __file__


@pytest.mark.parametrize("seed", range(5))
def test_a_weight_of_a_few_quanta_gives_a_warning(seed):
    """No total is rounded to zero, but a mean of readings that are all 290 is not 290."""
    initial, batch = inputs((200, 200), 100, seed)
    with pytest.warns(stratus.RoundingWarning, match="quantum of the Sum `weight`"):
        stratus.reference(barnes(0.6), {"t": initial["t"] + 285}, [(1, batch | {"t": [290] * 100})])


@pytest.mark.parametrize(
    ("model", "rows"), [(barnes(1.0), 30), (barnes(0.4, 2**-56), 30), (barnes(0.25), 600)]
)
def test_there_is_no_warning_if_every_cell_keeps_some_weight(model, rows, monkeypatch):
    monkeypatch.setattr("stratus.crosscheck.PLAIN_LIMIT_S", 60)
    run(model, rows=rows)


def test_there_is_no_warning_if_observations_are_too_dense_to_compute_in_time():
    run(barnes(0.25), rows=20_000)


@pytest.mark.parametrize("seed", range(10))
def test_weights_that_fall_to_nothing_harmlessly_give_no_warning(seed):
    random, model = np.random.default_rng(seed), stratus.models.storm
    batch = {name: random.uniform(0, 19, 3) for name in model.observation}
    with warnings.catch_warnings(action="error", category=stratus.RoundingWarning):
        stratus.reference(model, dict.fromkeys(model.state, 0), [(1, batch)], shape=(20, 20, 20))


@pytest.mark.filterwarnings("error::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("offset", range(6))
def test_the_time_limit_is_not_lost_in_a_generator_that_is_being_closed(offset):
    def work():
        for _ in range(offset):
            pass
        for _ in range(1000):
            any(it for it in (1, 2))

    with pytest.raises(OutOfTime):
        time_limit((), -1)(work)


def test_a_stage_is_checked_with_the_constants_that_it_was_compiled_with(recwarn):
    model, gain = stratus.Model(state={"t": "f8"}), [2.0]
    model.stage(lambda cell: setattr(cell, "t", cell.t * gain[0]))
    check, gain[0] = CrossCheck(model, stratus.Grid((9,))), 3.0
    check.run(0, np.arange(9.0).view([("t", "f8")]).__getitem__)
    assert not recwarn


@pytest.mark.filterwarnings("error::stratus.CrossCheckWarning")
def test_no_window_is_read_that_a_node_would_refuse(tmp_path):
    model = stratus.models.letkf(40, (8, 25, 25), fields=list("abcdefgh"), dtype="f4")
    check = CrossCheck(model, stratus.Grid((30, 96, 96), periodic=(False, True, True)))
    cells = np.broadcast_to(np.arange(320, dtype="f4").view(check.cell_dtype), (30, 96, 96))
    row = {"z": [9.5], "y": [95.7], "x": [50.2], "value": [3.0], "variance": [1.0], "field": [2]}
    check.keep_table(0, 1, pa.table(row))
    check.run(0, lambda box: cells[box] if cells[box].nbytes < 32 << 20 else pytest.fail(str(box)))
    assert list(tmp_path.glob("*.checked-observations"))


def test_a_disagreement_is_found_on_a_cropped_grid(monkeypatch):
    monkeypatch.setattr("stratus.crosscheck.sample.MAX_WINDOW_CELLS", 125)
    model = stratus.Model({"t": "f8"}, {"id": "i8"}, {"t": Sum()}, reach=100)
    model.trigger(lambda obs, state, emit: emit(int(obs.x), t=(obs.id << 62) / 2**62))
    model.aggregate(lambda cell, total: setattr(cell, "t", total.t))
    with pytest.raises(stratus.ModelError, match=r"differs from plain .* from cell \(x=438\)"):
        stratus.reference(model, {"t": np.zeros(999)}, [(1, {"x": [500], "id": [8]})])
