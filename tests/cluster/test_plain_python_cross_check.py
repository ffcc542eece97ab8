"""A simulation does not run a model that differs from plain Python."""

import pickle

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import stratus
from model.test_cross_check import barnes, inputs, miscompiled, no_passes_on_record, nudging

__all__ = ["no_passes_on_record"]


@pytest.mark.parametrize("periodic", [False, True])
def test_a_run_is_refused_before_any_iteration(cluster, name, periodic):
    initial, batch = inputs()
    simulation = cluster.simulation(name, miscompiled(gain=2.0), initial, periodic=periodic)
    simulation.observe(batch)
    for _ in range(2):
        with pytest.raises(stratus.ModelError, match="differs from plain Python"):
            simulation.run(1)
    assert simulation.status()["until"] == 0
    assert pickle.loads(pickle.dumps(simulation)).committed == 0


def test_a_forks_new_model_is_checked_when_its_first_observations_come(cluster, name, tmp_path):
    initial, batch = inputs()
    pq.write_table(pa.table(batch), tmp_path / "batch.parquet")
    fork = cluster.simulation(name, nudging(), initial).fork(
        f"{name}-fork", model=miscompiled(gain=2.0)
    )
    fork.run(2)
    fork.observe(tmp_path / "batch.parquet")
    with pytest.raises(stratus.ModelError, match="iteration 3, with only"):
        fork.run(3)


def test_a_rounding_warning_comes_once_and_the_run_goes_on(cluster, name):
    initial, batch = inputs()
    simulation = cluster.simulation(name, barnes(0.25), initial)
    with pytest.warns(stratus.RoundingWarning) as warned:  # noqa: PT031
        for until in (1, 2):
            simulation.observe(batch, id=str(until))
            simulation.run(until)
    assert [w.filename for w in warned if w.category is stratus.RoundingWarning] == [__file__]
