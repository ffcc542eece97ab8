"""Open bugs of the Python client and of models."""

import numpy as np
import pytest
import xarray as xr

import stratus
from cluster.test_scripts_again import mixed_export, still
from known_issues.marks import defect, open_bug


@open_bug("wrong answer", "P69, P70")
def test_the_arrays_of_an_export_of_two_commits_are_refused(cluster, name, tmp_path):
    """An export with a chunk of another commit loads unnoticed, if it is given as single arrays or
    was opened from a remote store. Give its path or URL."""
    path, model = mixed_export(cluster, name, tmp_path)
    with defect(pytest.fail.Exception), pytest.raises(stratus.InvalidError):
        stratus.reference(model, dict(xr.open_zarr(path)))


@open_bug("other", "P69")
def test_an_edited_state_of_integers_starts_a_simulation(cluster, name, tmp_path):
    """An edited commit of integers alone, saved as Zarr, is refused as a damaged export."""
    model = still({"alive": "i4"})
    state = cluster.simulation(name, model, {"alive": np.ones(8, int)}).read().load()
    state["alive"][3] = 2
    state.to_zarr(tmp_path / "seed")
    with defect(stratus.InvalidError, "incomplete or damaged"):
        stratus.reference(model, tmp_path / "seed")


@open_bug("other", "P106, P120")
def test_a_small_periodic_model_with_many_substeps_is_taken():
    """A small periodic grid with many substeps is refused for memory that it would never use."""
    model = stratus.Model({"t": ("f8", 40)}, neighbours=1, substeps=100)

    @model.aggregate
    def aggregate(cell, total, state):
        cell.t = state[cell.z - 1, cell.y - 1, cell.x - 1].t

    with stratus.LocalCluster(2, memory="1GiB") as small, defect(stratus.CapacityError, "MiB"):
        small.simulation("box", model, {"t": 0}, shape=(16, 16, 16), periodic=True)
