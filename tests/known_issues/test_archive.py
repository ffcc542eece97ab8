"""Open bugs of the archive."""

import stratus
from archive.test_branches import returned
from cluster.test_memory import sized, turbulent
from known_issues.marks import defect, open_bug


@open_bug("other", "P157")
def test_the_files_of_a_pruned_branch_are_deleted(tmp_path):
    """After a return to a backup, the later history is pruned, and its batches still take room."""
    (folder := tmp_path / "archive").mkdir()
    with returned(folder, lambda _, forecast: forecast.cycles([0])) as (cluster, _):
        cluster.open("forecast").run(1)
        cluster.archive.wait()
        cluster.archive.prune(0)
        assert not cluster.archive.deleted()
    with defect():
        assert not [*folder.glob("*/*/batches/*")]


@open_bug("crash or hang", "P82")
def test_a_simulation_is_archived_beside_a_slow_forecast_that_fills_the_memory(tmp_path):
    """The archive gets no memory for an ordinary state until the forecast's iteration ends."""
    slow = stratus.Model(state={"t": "f4"}, cross_check=False)

    @slow.aggregate
    def aggregate(cell, total):
        # Only the first iteration is quick.
        for _ in range(200_000 if cell.t else 0):
            cell.t = 3.9 * cell.t * (1 - cell.t)
        cell.t = max(cell.t, 0.1)

    with sized([128] * 2) as cluster:
        cluster.archive.set(tmp_path)
        forecast = cluster.simulation(
            "forecast", slow, {"t": 0}, shape=(3950, 3950), priority=1, retention=0
        )
        cluster.simulation("compiled", turbulent, {"t": 0}, shape=(8, 8))
        cluster.archive.wait()
        forecast.run(2, wait=False)
        forecast.wait(1)
        cluster.simulation("ordinary", turbulent, {"t": 0}, shape=(2048, 4096))
        with defect(stratus.UnavailableError, "still being written"):
            cluster.archive.wait(30)
