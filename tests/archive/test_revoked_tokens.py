"""A token whose revocation was confirmed stays revoked when the ledger goes back."""

import shutil

import pytest

import stratus
from archive.gateway import error
from archive.test_restore import local_cluster
from cluster.cases import eventually
from cluster.test_rescue import rescue
from cluster.test_restored_folders import restore


def assert_only_ada_is_left(cluster, secrets):
    with pytest.raises(stratus.AccessError):
        stratus.connect(cluster.url, secrets["eve"]).simulations()
    with stratus.connect(cluster.url, secrets["ada"]) as ada:
        assert ada.simulations() == []
    eventually(lambda: [it["name"] for it in cluster.tokens()] == ["ada"])


@pytest.mark.parametrize(
    ("way", "record"), [("backup", "cluster folder"), ("backup", "archive"), ("rescue", "archive")]
)
def test_a_ledger_that_has_gone_back_revokes_its_tokens_again(folder, tmp_path, way, record):
    with local_cluster(3) as cluster:
        if record == "archive":
            cluster.archive.set(folder)
        secrets = {name: cluster.create_token(name) for name in ("ada", "eve")}
        eventually(lambda: all(node["voter"] for node in cluster.status()["nodes"]))
        *others, survivor = cluster.nodes
        for node in cluster.nodes if way == "backup" else [survivor]:
            node.stop()
        if way == "backup":
            for node in cluster.nodes:
                shutil.copytree(node.dir, tmp_path / str(node.index))
            for node in cluster.nodes:
                node.start()
        cluster.revoke_token("eve")
        for node in cluster.nodes if way == "backup" else others:
            node.wipe()
        if record == "archive":
            shutil.rmtree(cluster.dir / "members")
        if way == "backup":
            for node in cluster.nodes:
                assert restore(node, tmp_path / str(node.index)).returncode == 0
        else:
            survivor.start()
            rescue(cluster)
        for node in cluster.nodes if way == "backup" else others:
            node.start()
        assert_only_ada_is_left(cluster, secrets)


def test_a_revocation_is_confirmed_only_once_the_archive_has_it(bucket, gateway):
    with local_cluster(2) as cluster:
        cluster.archive.set(bucket)
        secrets = {name: cluster.create_token(name) for name in ("ada", "bo", "eve")}
        cluster.archive.wait()
        gateway.rule = lambda call: call.is_a("PUT", "/catalogs/") and error(403)
        with (
            stratus.connect(cluster.dir, timeout_s=2) as hasty,
            pytest.raises(stratus.UnavailableError, match="a restore would bring it back"),
        ):
            hasty.revoke_token("bo")
        with pytest.raises(stratus.AccessError):
            stratus.connect(cluster.url, secrets["bo"])
        gateway.rule = None
        cluster.revoke_token("eve")
        for node in cluster.nodes:
            node.kill()
    with local_cluster(2) as cluster:
        cluster.archive.restore(bucket, take_over=True)
        assert_only_ada_is_left(cluster, secrets)


def test_a_cluster_that_has_lost_its_archive_revokes_a_token_but_does_not_confirm_it(folder):
    with local_cluster(2) as cluster, local_cluster(2) as successor:
        cluster.archive.set(folder)
        secrets = {name: cluster.create_token(name) for name in ("ada", "eve")}
        cluster.archive.wait()
        successor.archive.restore(folder, take_over=True)
        with pytest.raises(stratus.ConflictError, match="a restore would bring it back"):
            cluster.revoke_token("eve")
        assert_only_ada_is_left(cluster, secrets)
