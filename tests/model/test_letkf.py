"""The stock LETKF gives DAPPER's analyses, and those of the same method in NumPy."""

from pathlib import Path

import numpy as np

import stratus
from bench.letkf import against_dapper, against_numpy


def test_it_follows_dapper_through_cycles_of_lorenz_96():
    found = against_dapper(Path(__file__).parents[1] / "vectors/dapper_letkf.npz", cycles=8)
    assert max(found["mean_difference"], found["rmse_difference"]) < 1e-12


def test_it_agrees_with_numpy_on_a_grid_with_several_fields():
    assert against_numpy((4, 9, 11), rows=60, variables=3)["difference"] < 1e-12


def test_a_bad_observation_is_flagged():
    batch = {"x": [0, 1, 1], "value": [1, 1, -888888], "variance": [1, 0, 1]}
    state = stratus.reference(stratus.models.letkf(3, 1), {"u": np.eye(3)}, [(1, batch)])
    assert state.diagnostics[0]["qc"].to_pylist() == [0, 6, 7]
