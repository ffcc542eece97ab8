"""Open bugs of the archive."""

import stratus
from archive.forecast import Forecast
from archive.test_restore import flip, local_cluster
from cluster.cases import eventually
from cluster.test_rescue import rescue
from known_issues.marks import defect, open_bug


@open_bug("lost data", "P82")
def test_a_commit_is_restored_although_one_file_of_a_batch_is_damaged(tmp_path):
    """A batch has one file, so damage that `verify` has not mended in time stops a restore."""
    with local_cluster(2) as cluster:
        cluster.archive.set(tmp_path)
        Forecast(cluster).cycles([0])
        cluster.archive.wait()
    flip(min(tmp_path.glob("*/*/batches/*.parquet")))
    with local_cluster(2) as cluster, defect(stratus.InvalidError, "fails its checksum"):
        cluster.archive.restore(tmp_path)


@open_bug("lost data", "P82")
def test_commits_that_were_archived_after_a_rescued_ledger_can_be_restored(tmp_path):
    """A cluster that is rescued with an old ledger gives up the later commits in its archive."""
    with local_cluster(3) as cluster:
        cluster.archive.set(tmp_path)
        sim, (*lost, survivor) = Forecast(cluster).sim, cluster.nodes
        cluster.archive.wait()
        eventually(lambda: all(node["voter"] for node in cluster.status()["nodes"]))
        survivor.stop()
        sim.run(50)
        cluster.archive.wait()
        for node in lost:
            node.wipe()
        survivor.start()
        rescue(cluster)
        cluster.archive.deleted()
    with local_cluster(2) as cluster:
        restored = cluster.archive.restore(tmp_path)
    with defect():
        assert restored == {"forecast": 50}
