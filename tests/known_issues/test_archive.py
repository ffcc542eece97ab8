"""Open bugs of the archive."""

from archive.test_branches import returned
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
