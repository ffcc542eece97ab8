"""Open bugs of folders that an earlier release made."""

from formats import contents
from formats.test_recordings import FORMAT_9, unpack
from http_api.client import Client
from known_issues.marks import defect, open_bug


@open_bug("other", "P7, P11")
def test_a_commit_from_before_a_set_aside_of_format_9_is_read_over_http(tmp_path):
    """An old URL of a commit from before a `set_aside` of 1fa55793 still answers 410."""
    unpack(FORMAT_9, tmp_path)
    with contents.local_cluster(tmp_path / "cluster") as cluster:
        (sim := cluster.open("set-aside")).read(3).load()
        path = f"/v1/simulations/~{sim.id}/iterations/3/state.zarr/zarr.json"
        answer = Client(cluster.nodes[0].url, cluster.token).send("GET", path)
    assert answer.status in (200, 410)
    with defect():
        assert answer.status == 200
