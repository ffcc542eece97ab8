"""`undelete` brings back what was last deleted, as it was then, or refuses."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from archive.forecast import Forecast
from archive.gateway import error
from archive.test_restore import local_cluster
from cluster.cases import eventually
from cluster.test_rescue import ask


@pytest.fixture
def cluster(bucket):
    with local_cluster(2) as cluster:
        cluster.archive.set(bucket)
        yield cluster


def archived(cluster, until, **options):
    (sim := Forecast(cluster, **options).sim).run(until)
    cluster.archive.wait()
    return sim


def test_a_name_stands_for_the_last_deletion_with_its_last_readers(cluster, gateway):
    archived(cluster, 3).delete()
    newer, may_write = archived(cluster, 5, readers=["eve"]), threading.Event()
    held = gateway.once("PUT", "/deleted/", lambda _: may_write.wait(120) and None)
    newer.set_readers([])
    newer.delete()
    eventually(lambda: held)
    cluster.archive.undelete("forecast")
    may_write.set()
    assert (newer.committed, newer.status()["readers"]) == (5, [])


def test_a_record_that_arrives_late_does_not_replace_a_newer_one(cluster, gateway):
    sim, late = archived(cluster, 3), []
    gateway.rule = lambda call: late.append(call) if call.is_a("PUT", "/deleted/") else None
    sim.delete()
    cluster.archive.undelete("forecast")
    gateway.rule = None
    archived(cluster, 9).delete()
    cluster.archive.wait()
    assert {gateway.deliver(call).status_code for call in late} == {200}
    assert cluster.archive.undelete("forecast") == 9


def test_an_unfinished_attempt_for_another_commit_is_replaced(cluster, gateway):
    archived(cluster, 9).delete()
    (deleted,) = cluster.archive.deleted()
    _, may_load = gateway.hold(lambda call: call.is_a("GET", "/states/"))
    for at in 2, 7:
        choice = {"deleted": deleted["folder"], "at": at}
        ask(cluster, cluster.nodes[0], "POST", "/v1/archive/restore/forecast", choice)
    attempts = cluster.archive.status()["simulations"]
    may_load.set()
    assert [it["restored_at"] for it in attempts] == [7]


@pytest.mark.parametrize("key", [b"/nothing", b"/forecast-"])
def test_of_a_prune_and_an_undelete_only_one_takes_effect(cluster, gateway, key):
    archived(cluster, 3).delete()
    cluster.archive.wait()
    is_deleting, may_delete = gateway.hold(lambda call: call.is_deletion and key in call.body)
    with ThreadPoolExecutor() as pool:
        pruning = pool.submit(cluster.archive.prune, 0)
        assert is_deleting.wait(120)
        refusal = pool.submit(cluster.archive.undelete, "forecast").exception()
        may_delete.set()
        pruning.result()
    assert len(cluster.simulations()) == (refusal is None) == (key == b"/nothing")
    assert not cluster.archive.verify().problems


def test_an_earlier_commit_has_the_newest_settings_before_any_manifest(cluster, bucket, gateway):
    sim = archived(cluster, 5, readers=["eve"])
    sim.set_readers([])
    sim.set_retention(None)
    sim.tag("storm", 2)
    cluster.archive.wait()
    sim.delete()
    gateway.rule = lambda call: error(503) if call.is_a("PUT", "/history/") else None
    cluster.archive.undelete("forecast", at=4)
    with local_cluster(2) as new:
        assert new.archive.restore(bucket, take_over=True) == {"forecast": 4}
        status = new.open("forecast").status()
        assert (status["readers"], status["retention"], status["tags"]) == ([], None, {"storm": 2})


def test_a_deletion_is_old_only_if_the_stores_clock_says_so_too(folder):
    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        archived(cluster, 3).delete()
        (deleted,) = cluster.archive.deleted()
        cluster.archive.wait()
    for record in folder.glob("deleted/*"):
        os.utime(record, (0, deleted["deleted_s"] + 86400))
    with local_cluster(2) as cluster:
        cluster.archive.restore(folder, take_over=True)
        cluster.archive.prune(0)
        assert cluster.archive.undelete("forecast") == 3


def test_a_client_whose_clock_is_ahead_prunes_nothing_early_and_verifies_all(folder, monkeypatch):
    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        sim = archived(cluster, 3)
        cluster.archive.wait()
        archived(cluster, 120)
        checked = cluster.archive.verify().checked
        ahead = SimpleNamespace(time=lambda: time.time() + 365 * 86400, sleep=time.sleep)
        with monkeypatch.context() as patch:
            patch.setattr("stratus.client.archive.time", ahead)
            assert cluster.archive.verify(86400).checked >= checked
            sim.delete()
            cluster.archive.prune(30 * 86400)
        assert cluster.archive.undelete("forecast") == 120


def test_a_deleted_simulations_files_are_verified_and_mended(folder):
    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        (forecast := Forecast(cluster)).cycles([0])
        newest = forecast.sim.committed
        cluster.archive.wait()
        forecast.sim.delete()
        assert not cluster.archive.verify().problems
        for pattern in "batches/*.parquet", "copies/batches-*":
            file = min(folder.glob(f"simulations/*/{pattern}"))
            contents = bytearray(file.read_bytes())
            contents[40] ^= 1
            file.write_bytes(contents)
            (problem,) = cluster.archive.verify().problems
            assert file.name in problem
            assert problem.endswith("it has been written again")
        assert cluster.archive.undelete("forecast") == newest
