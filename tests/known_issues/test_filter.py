"""Open bugs of the ensemble filter."""

import netCDF4
import numpy as np

import stratus
from known_issues.marks import defect, open_bug
from stratus.models import Kind, letkf


@open_bug("other", "")
def test_on_a_grid_over_terrain_a_row_that_reaches_no_cell_is_not_counted():
    """A row between the levels of a plain and a plateau has code 0, though it changes nothing."""
    plateau = np.broadcast_to(1000.0 * (np.arange(200) % 2), (200, 200))
    grid = stratus.Grid((3, 200, 200), spacing=1000, levels=np.add.outer([0, 2000, 4000], plateau))
    model = letkf(2, fields=["t"], kinds={"t": Kind("t", 3000, 200, outlier=None)}, grid=grid)
    row = {"z": [1.25], "y": [50], "x": [50], "value": [5], "variance": [1]}
    state = stratus.reference(model, {"t": np.array([0.0, 1.0])}, [(1, row)], grid=grid)
    assert (state.t.values == [0, 1]).all()
    with defect():
        assert state.statistics["count"] == [0]


@open_bug("wrong answer", "P69")
def test_the_heights_follow_those_of_assigned_members(tmp_path):
    """Rows are placed by the heights that the simulation began with, and not by the forecast's."""
    paths = stratus.TwinExperiment(tmp_path / "first", 2, (6, 6, 8)).paths
    later = stratus.TwinExperiment(tmp_path / "later", 2, (6, 6, 8)).paths
    for path in later:
        with netCDF4.Dataset(path, "r+") as file:
            file["PH"][0, 1:] = 9.81 * 100
    model = letkf(
        2, fields=["T"], kinds={"T": Kind("T", 9e3, 3e3)}, grid=stratus.MemberFiles(paths).grid
    )
    state = stratus.reference(model, paths, assignments=[(1, later)])
    with defect():
        np.testing.assert_allclose(state.height, stratus.MemberFiles(later).grid.heights, atol=1)
