"""Open bugs of the archive."""

from functools import partial

import pytest

import stratus
from archive.forecast import Forecast, rows
from archive.test_branches import returned
from archive.test_restore import local_cluster
from cluster.voting import ask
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


@open_bug("other", "P82")
def test_a_state_is_pruned_once_its_tag_is_removed(tmp_path):
    """A state that one pruning has kept for a tag stays for ever."""
    (folder := tmp_path / "archive").mkdir()
    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        sim = Forecast(cluster).sim
        for until in range(50, 301, 50):
            sim.run(until)
            cluster.archive.wait()
            if until == 50:
                sim.tag("kept", 50)
        cluster.archive.prune(0)
        sim.untag("kept")
        sim.run(400)
        cluster.archive.wait()
        cluster.archive.prune(0)
    with defect():
        assert not [*folder.glob("simulations/*/states/0000000050-*")]


@open_bug("other", "P82")
def test_a_restore_that_left_a_simulation_out_can_be_repeated(tmp_path):
    """The second call says that the archive has no such simulation."""
    (folder := tmp_path / "archive").mkdir()
    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        for name in "forecast", "trial":
            Forecast(cluster, name).sim.run(2)
        cluster.archive.wait()
    with local_cluster(2) as cluster:
        restore = partial(cluster.archive.restore, folder, take_over=True, without=["trial"])
        assert restore() == {"forecast": 2}
        cluster.archive.wait()
        with defect(stratus.Error, "no simulation"):
            restore()


def stored_bytes(cluster):
    return sum((node.dir / "records").stat().st_blocks * 512 for node in cluster.nodes)


@open_bug("crash or hang", "P82")
def test_forks_share_their_batches_after_a_restore_too(tmp_path):
    """Each fork gets its own copy, so the restore may not fit on disks like the lost ones."""
    (folder := tmp_path / "archive").mkdir()
    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        sim = Forecast(cluster).sim
        sim.observe(rows(0, count=200_000), id="volume", at=2)
        sim.run(1)
        for number in range(12):
            sim.fork(f"case-{number}", later_batches=True)
        cluster.archive.wait()
        before = stored_bytes(cluster)
    with local_cluster(2) as cluster:
        cluster.archive.restore(folder, take_over=True)
        after = stored_bytes(cluster)
    with defect():
        assert after < 2 * before


@open_bug("crash or hang", "P58")
def test_an_undelete_that_cannot_fit_is_refused(tmp_path):
    """It loads until the disks are full, and then keeps their room from the forecast."""
    (folder := tmp_path / "archive").mkdir()
    with local_cluster(2, disk="64MiB") as cluster:
        cluster.archive.set(folder)
        for name in "trial", "other":
            sim = Forecast(cluster, name).sim
            for number in range(7):
                sim.observe(rows(number, count=200_000), id=f"volume-{number}")
            cluster.archive.wait()
            if name == "trial":
                sim.delete()
        choice = {"deleted": cluster.archive.deleted()[0]["folder"]}
        with defect(pytest.fail.Exception), pytest.raises(stratus.Error, match="disk"):
            ask(cluster, cluster.nodes[0], "POST", "/v1/archive/restore/trial", choice)
