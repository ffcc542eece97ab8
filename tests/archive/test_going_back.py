"""The voters' folders, or the archive, are put back from an older copy."""

import shutil

import pytest
from werkzeug import Response

import stratus
from archive.forecast import Forecast, rows
from archive.test_restore import local_cluster
from cluster.cases import eventually
from cluster.voting import await_demotion, cut_power, start

WORK = [
    lambda sim: sim.observe(rows(2), id="other"),
    lambda sim: sim.assign({"t": 1}, id="guess"),
    lambda sim: sim.run(4),
]


@pytest.mark.parametrize("is_epoch_known", [True, False])
def test_voters_that_were_copied_back_refuse_work_until_they_take_the_archive_over(
    folder, is_epoch_known
):
    """Two of three machines go back with their cluster folder, so only the archive knows more."""
    home, copy = folder.with_name("cluster"), folder.with_name("copy")
    with local_cluster(3, dir=home) as cluster:
        cluster.archive.set(folder)
        sim = Forecast(cluster).sim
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
        cut_power(pair)
        for path in [home / "members", *(node.dir for node in pair)]:
            shutil.rmtree(path)
            shutil.copytree(copy / path.relative_to(home), path)
        start(pair)

        with pytest.raises(stratus.ConflictError, match=r"copied back.*--take-over"):
            cluster.archive.wait()
        with stratus.connect(home, timeout_s=2) as hasty:
            sim = hasty.open("forecast")
            for work in WORK:
                with pytest.raises(stratus.UnavailableError, match="--take-over"):
                    work(sim)
        with pytest.raises(stratus.ConflictError):
            cluster.archive.set(folder)
        sim = cluster.open("forecast")
        assert (sim.committed, sim.status()["until"], list(sim.batches())) == (3, 3, [])
        cluster.archive.set(folder, take_over=True)
        sim.run(7)
        assert cluster.archive.undelete("forecast", name="later") == 6
        assert cluster.open("later").status()["digest"] == digest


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
