"""Open bugs of the archive."""

from archive.forecast import Forecast
from archive.test_branches import returned
from archive.test_going_back import copy_back, put_back
from archive.test_restore import local_cluster
from cluster.cases import eventually
from cluster.voting import complaint, start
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


@open_bug("lost data", "P2")
def test_a_newest_folder_is_kept_out_before_the_archive_has_been_read(tmp_path):
    """Old copies run while their archive is away. A node on its newest folder joins them."""
    (folder := tmp_path / "archive").mkdir()
    with local_cluster(3, dir=tmp_path / "cluster") as cluster:
        Forecast(cluster)
        copy_back(cluster, folder)
        folder.rename(tmp_path / "away")
        start(cluster.nodes[:2])
        (node := cluster.nodes[0]).wait()
        node.kill()
        put_back([node.dir], cluster.dir, tmp_path / "newest")
        node.start()
        eventually(
            lambda: "joined" in node.log.read_text().rpartition("starting")[2] or is_out(node)
        )
        with defect():
            assert is_out(node)


def is_out(node):
    return "empty no folder" in complaint(node)
