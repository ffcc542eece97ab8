"""The voters' folders, or the archive, are put back from an older copy."""

import shutil
import subprocess
import sys

import pytest
from werkzeug import Response

import stratus
from archive.forecast import Forecast, rows
from archive.test_restore import local_cluster
from cluster.cases import eventually
from cluster.voting import await_demotion, await_progress, complaint, cut_power, start
from stratus.bounded_map import bounded_map

REFUSED = [
    lambda _, sim: sim.observe(rows(2), id="other"),
    lambda _, sim: sim.assign({"t": 1}, id="guess"),
    lambda _, sim: sim.run(4),
    lambda _, sim: sim.read(),
    lambda _, sim: sim.batch("acknowledged"),
    lambda _, sim: sim.fork("trial"),
    lambda _, sim: sim.tag("latest"),
    lambda cluster, _: Forecast(cluster, "new"),
    lambda cluster, _: cluster.simulations(),
    lambda cluster, _: cluster.create_token("ada"),
]


def put_back(paths, home, copy):
    for path in paths:
        shutil.rmtree(path)
        shutil.copytree(copy / path.relative_to(home), path)


def copy_back(cluster, folder, is_epoch_known=True):
    """Two of three machines stop and go back with their cluster folder. The archive knows more.

    Returns the digest of the commit that they lose. Their newest folders are kept in `newest`.
    """
    home, copy = cluster.dir, folder.with_name("copy")
    sim = cluster.open("forecast")
    cluster.archive.set(folder)
    eventually(lambda: all(node["voter"] for node in cluster.status()["nodes"]))
    *pair, third = cluster.nodes
    await_demotion(cluster, third.kill, 2)
    sim.run(3)
    cluster.archive.wait()
    # A copy of paused processes is what a snapshot of their disks would hold.
    for node in pair:
        node.pause() if is_epoch_known else node.stop()
    shutil.copytree(home, copy)
    for node in pair:
        node.resume() if is_epoch_known else node.start()
    sim.observe(rows(1), id="acknowledged")
    digest = sim.run(6).stratus_digest
    cluster.archive.wait()
    for node in pair:
        await_progress(cluster, node)
    cut_power(pair)
    shutil.copytree(home, folder.with_name("newest"))
    put_back([home / "members", *(node.dir for node in pair)], home, copy)
    return digest


def fall_behind(cluster, folder, is_epoch_known=True):
    """As `copy_back`, and then starts them."""
    digest = copy_back(cluster, folder, is_epoch_known)
    start(cluster.nodes[:2])
    with pytest.raises(stratus.ConflictError, match=r"copied back.*ALL.*frontier-.*--take-over"):
        cluster.archive.wait()
    return digest


@pytest.mark.parametrize("is_epoch_known", [True, False])
def test_voters_that_were_copied_back_refuse_work_until_they_take_the_archive_over(
    folder, is_epoch_known
):
    home = folder.with_name("cluster")
    with local_cluster(3, dir=home) as cluster:
        Forecast(cluster)
        with stratus.connect(home, timeout_s=2) as hasty:
            sim = hasty.open("forecast")
            digest = fall_behind(cluster, folder, is_epoch_known)

            def assert_refused(work):
                with pytest.raises(stratus.UnavailableError, match="--take-over"):
                    work(hasty, sim)

            list(bounded_map(assert_refused, REFUSED, len(REFUSED)))
        with pytest.raises(stratus.ConflictError):
            cluster.archive.set(folder)
        assert [it["name"] for it in cluster.status()["simulations"]] == ["forecast"]
        command = ["archive", "set", folder, "--take-over", "--cluster", home]
        subprocess.run([sys.executable, "-m", "stratus", *command], check=True)
        sim = cluster.open("forecast")
        assert (sim.committed, sim.status()["until"], list(sim.batches())) == (3, 3, [])
        sim.run(7)
        assert cluster.archive.undelete("forecast", name="later") == 6
        assert cluster.open("later").status()["digest"] == digest


@pytest.mark.parametrize("is_tried_singly", [False, True])
def test_the_advice_to_start_the_newest_folders_brings_back_the_later_work(folder, is_tried_singly):
    with local_cluster(3, dir=folder.with_name("cluster")) as cluster:
        Forecast(cluster)
        digest = fall_behind(cluster, folder)
        pair = cluster.nodes[:2]
        for node in pair:
            node.stop()
            put_back([node.dir], cluster.dir, folder.with_name("newest"))
            if is_tried_singly and node is pair[0]:
                # The other still runs the old history, and must leave this folder as it is, even
                # if a power cut has taken its progress.
                (node.dir / "progress").unlink()
                node.start()
                eventually(lambda: "empty no folder" in complaint(pair[0]))
                node.stop()
        assert_later_work_returns(cluster, digest)


def test_a_newest_folder_is_kept_out_before_the_archive_has_been_read(tmp_path):
    (folder := tmp_path / "archive").mkdir()
    with local_cluster(3, dir=tmp_path / "cluster") as cluster:
        Forecast(cluster)
        digest = copy_back(cluster, folder)
        away = folder.rename(tmp_path / "away")
        start(pair := cluster.nodes[:2])
        for node in pair:
            node.wait()
        newer, older = pair
        newer.kill()
        put_back([newer.dir], cluster.dir, tmp_path / "newest")
        newer.start()
        eventually(lambda: "empty no folder" in complaint(newer) or newer.health() == 200)
        assert "this node has committed work that the node at" in complaint(newer)
        eventually(lambda: "has committed work that this node lacks" in complaint(older))

        cut_power(pair)
        put_back([older.dir], cluster.dir, tmp_path / "newest")
        away.rename(folder)
        assert_later_work_returns(cluster, digest)


def assert_later_work_returns(cluster, digest):
    """Follows the advice, once all nodes have stopped and have their newest folders."""
    for frontier in cluster.dir.glob("members/frontier-*"):
        frontier.unlink()
    start(cluster.nodes)
    sim = cluster.open("forecast")
    assert sim.status()["digest"] == digest
    assert sim.batch("acknowledged")
    sim.run(8)
    cluster.archive.wait()


def test_a_restarted_cluster_goes_on_although_its_archive_is_away(folder):
    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        sim = Forecast(cluster).sim
        cluster.archive.wait()
        cut_power(cluster.nodes)
        away = folder.rename(folder.with_name("away"))
        start(cluster.nodes)
        sim.observe(rows(0), id="scan")
        sim.run(3)
        away.rename(folder)
        cluster.archive.wait()


@pytest.mark.parametrize("change", ["none", "token", "simulation"])
def test_an_archive_that_has_gone_back_is_not_current_though_its_simulation_is_idle(folder, change):
    snapshot, whole = folder.with_name("snapshot"), folder.with_name("whole")
    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        (idle := Forecast(cluster, "idle").sim).run(3)
        cluster.archive.wait()
        shutil.copytree(folder, snapshot)
        cluster.create_token("ada") if change == "token" else idle.run(6)
        cluster.archive.wait()
        folder.rename(whole)
        snapshot.rename(folder)
        if change == "simulation":
            Forecast(cluster, "new").sim.run(2)
        eventually(lambda: "had gone back" in (cluster.archive.status()["error"] or ""))
        assert not cluster.archive.status()["is_current"]
        if change == "simulation":
            assert cluster.open("new").status()["archived"] is None
        folder.rename(snapshot)
        whole.rename(folder)
        cluster.archive.wait()
        assert not cluster.archive.verify().problems


def test_files_that_the_archive_loses_before_their_manifest_are_written_again(bucket, gateway):
    with local_cluster(2) as cluster:
        cluster.archive.set(bucket)
        forecast = Forecast(cluster)
        cluster.archive.wait()
        lost = gateway.once("PUT", "/batches/", lambda _: Response(headers={"ETag": '"0"'}))
        forecast.cycles([0])
        cluster.archive.wait()
        assert lost
        assert not cluster.archive.verify().problems
