"""No command writes over a cluster's secrets, or makes new ones for a cluster that has had some."""

import pytest

import stratus
from cluster.cases import Case, nudging
from stratus.folder import ClusterFolder


@pytest.mark.parametrize("moved", [["ca.pem"], ["ca.pem", "ca.key"]])
def test_a_cluster_whose_secrets_were_moved_comes_back_once_they_are_put_back(tmp_path, moved):
    folder = tmp_path / "cluster"
    with stratus.LocalCluster(2, dir=folder) as cluster:
        cluster.simulation("s", nudging(), Case().initial).run(2)
    for name in moved:
        (folder / name).rename(tmp_path / name)
    with pytest.raises(stratus.LaunchError, match=r"Put ca\.pem and ca\.key back"):
        stratus.LocalCluster(2, dir=folder)
    for name in moved:
        (tmp_path / name).rename(folder / name)
    with stratus.LocalCluster(2, dir=folder) as cluster:
        assert cluster.open("s").committed == 2


def test_a_link_to_a_key_that_is_out_of_reach_is_not_replaced(tmp_path):
    (tmp_path / "ca.key").symlink_to(tmp_path / "unmounted/ca.key")
    with pytest.raises(stratus.LaunchError, match=r"has a cluster's ca\.key"):
        ClusterFolder(tmp_path).init()
    assert (tmp_path / "ca.key").is_symlink()


def test_an_interrupted_init_is_finished_with_the_same_secrets(tmp_path):
    folder = ClusterFolder(tmp_path)
    folder.init()
    before = [(tmp_path / name).read_text() for name in ("ca.pem", "ca.key")]
    folder.ca.rename(tmp_path / "ca.pem.draft")
    folder.init()
    assert [(tmp_path / name).read_text() for name in ("ca.pem", "ca.key")] == before
