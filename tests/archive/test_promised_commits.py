"""Tags, `keep_every` and the retention hold also for commits that only the archive has."""

import shutil

import pytest

import stratus
from archive.forecast import CYCLE, Forecast, rows
from archive.gateway import error
from archive.test_restore import local_cluster
from cluster.cases import Case, eventually, nudging
from cluster.test_rescue import ask
from http_api.client import Client


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    """An archive of three simulations, of which one is older than the archive."""
    folder = tmp_path_factory.mktemp("original")
    with local_cluster(2) as cluster:
        early = Forecast(cluster, "early", keep_every=40)
        early.observe("scan", rows(0))
        early.sim.run(20)
        early.sim.tag("good")
        early.sim.run(100)
        eventually(lambda: early.sim.status()["oldest"] == 100)
        cluster.archive.set(folder)
        (whole := Forecast(cluster, "whole", retention=None)).cycles(range(6))
        (tagged := Forecast(cluster, "tagged")).observe("climate", rows(7), lifetime=1000)
        tagged.sim.run(70)
        tagged.sim.tag("good")
        tagged.sim.run(320)
        cluster.archive.wait()
    return folder, {"early": early, "whole": whole, "tagged": tagged}


@pytest.fixture
def copy(original, tmp_path):
    return shutil.copytree(original[0], tmp_path / "copy")


def test_neither_prune_nor_unset_gives_up_what_a_restored_simulation_keeps(original, copy):
    with local_cluster(2) as cluster:
        (archive := cluster.archive).restore(copy, without="tagged")
        archive.prune(0)
        original[1]["whole"].check((whole := cluster.open("whole")).read(20), 20)
        (early := cluster.open("early")).untag("good")
        with pytest.raises(stratus.ConflictError, match=r'commit 0 of "(early|whole)"'):
            archive.unset()
        whole.set_retention(0)
        with pytest.raises(stratus.ConflictError, match='commit 0 of "early"'):
            archive.unset()
        early.delete()
        whole.set_retention(30)
        with pytest.raises(stratus.ConflictError, match='commit 180 of "whole"'):
            archive.unset()
        archive.unset(force=True)
        assert archive.status()["location"] is None


def test_a_restore_at_a_pruned_tag_keeps_its_state_when_the_tag_is_removed(original, copy):
    with local_cluster(2) as cluster:
        cluster.archive.restore(copy, without=["early", "whole"], take_over=True)
        cluster.archive.prune(0)
    with local_cluster(2) as cluster:
        cluster.archive.restore(copy, at={"tagged": 70}, take_over=True)
        (sim := cluster.open("tagged")).untag("good")
        sim.run(90)
        cluster.archive.wait()
        cluster.archive.prune(0)
    with local_cluster(2) as cluster:
        assert cluster.archive.restore(copy, take_over=True) == {"tagged": 90}
        original[1]["tagged"].check(cluster.open("tagged").read(), 90)


def test_a_retained_commit_can_be_tagged_after_a_restore_and_outlasts_a_prune(folder):
    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        sim = cluster.simulation("late", nudging(), Case().initial, retention=100)
        sim.observe(Case().batch(0), at=170)
        digest = sim.run(180).stratus_digest
        sim.run(200)
        cluster.archive.wait()
    with local_cluster(2) as cluster:
        cluster.archive.restore(folder, read_only=True)
        with pytest.raises(stratus.ConflictError, match="does not write to"):
            (sim := cluster.open("late")).tag("storm", 180)
        sim.tag("on-disk", 200)
        assert sim.status()["tags"] == {"on-disk": 200}
    with local_cluster(2) as cluster:
        cluster.archive.restore(folder, take_over=True)
        with pytest.raises(stratus.ExpiredError):
            cluster.open("late").tag("gone", 99)
        (sim := cluster.open("late")).tag("storm", 180)
        admin = Client(cluster.nodes[0].url, cluster.token)
        refusal = admin.send("POST", "/v1/simulations/late/iterations/storm/pin")
        assert (refusal.status, b"only in the archive" in refusal.body) == (410, True)
        sim.run(500)
        eventually(lambda: sim.status()["oldest"] == 400)
        cluster.archive.wait()
        cluster.archive.prune(0)
        assert cluster.archive.verify().problems == []
    with local_cluster(2) as cluster:
        cluster.archive.restore(folder, take_over=True)
        assert cluster.open("late").read("storm").load().stratus_digest == digest


def test_a_tag_that_is_older_than_the_archive_can_be_restored_and_continued(original, copy):
    with local_cluster(2) as cluster:
        with pytest.raises(stratus.InvalidError, match="21 is not in the archive"):
            cluster.archive.restore(copy, at={"early": 21}, take_over=True)
        assert cluster.archive.restore(copy, at={"early": 20}, take_over=True)["early"] == 20
        cluster.open("early").run(30)
        cluster.archive.wait()
    with local_cluster(2) as cluster:
        assert cluster.archive.restore(copy, take_over=True)["early"] == 30
        original[1]["early"].check(cluster.open("early").read(), 30)


def test_a_tag_is_spared_until_its_removal_is_archived(bucket, gateway):
    with local_cluster(2) as cluster:
        cluster.archive.set(bucket)
        (forecast := Forecast(cluster)).cycles([0])
        forecast.sim.tag("storm")
        forecast.sim.run(200)
        eventually(lambda: forecast.sim.status()["oldest"] == 200)
        gateway.rule = lambda call: error(503) if call.is_a("PUT", "/history/") else None
        forecast.sim.untag("storm")
        cluster.archive.prune(0)
    with local_cluster(2) as cluster:
        cluster.archive.restore(bucket, take_over=True)
        forecast.check(cluster.open("forecast").read("storm"), CYCLE)


def test_a_rescues_report_has_every_kept_commit_that_no_survivor_holds():
    with local_cluster(2) as cluster:
        (sim := Forecast(cluster, keep_every=20).sim).run(53)
        eventually(lambda: sim.status()["oldest"] == 50)
        found = ask(cluster, cluster.nodes[0], "POST", "/v1/rescue/found", {"survivors": []})
        assert found["simulations"][0]["lost_commits"] == [[0, 0], [20, 20], [40, 40], [50, 53]]


def test_nothing_is_called_archived_after_the_folder_has_gone_back(folder, tmp_path_factory):
    saved = tmp_path_factory.mktemp("saved")
    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        sim = cluster.simulation("late", nudging(), Case().initial)
        for until in 10, 20:
            early = {*folder.glob("*/*/history/**/*")}
            sim.run(until)
            cluster.archive.wait()
        later = [it for it in folder.glob("*/*/history/**/*") if it not in early]
        moved = {it: it.rename(saved / str(number)) for number, it in enumerate(later)}
        sim.run(30)
        eventually(lambda: cluster.archive.status()["error"] or sim.status()["archived"] > 20)
        assert sim.status()["archived"] == 20
        assert "had gone back" in cluster.archive.status()["error"]
        for place, file in moved.items():
            file.rename(place)
        eventually(lambda: sim.status()["archived"] == 30)


def test_a_restored_tag_can_be_set_again(folder):
    """With three machines, a tag's commit has a third copy, unless only the archive keeps it."""
    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        sim = Forecast(cluster).sim
        sim.run(7)
        sim.tag("analysis", 7)
        cluster.archive.wait()
    with local_cluster(3) as cluster:
        cluster.archive.restore(folder, take_over=True)
        sim = stratus.connect(cluster.dir, timeout_s=30).open(sim.name)
        assert sim.tag("analysis", 7) == sim.tag("analysis", 3, move=True) == 7
        sim.run(9)
        assert sim.tag("analysis", 9, move=True) == 9
