"""Ids and iterations can be used again, and nothing that named the old ones reaches the new."""

import shutil

import pytest
import xarray as xr
from aiohttp import ClientResponseError

import stratus
from archive.forecast import Forecast, rows
from archive.test_restore import local_cluster
from cluster.cases import eventually
from cluster.test_rescue import rescue


def test_a_location_with_other_files_is_refused(folder):
    (folder / "lost+found").mkdir()
    (folder / "thesis.tex").write_text("mine")
    with local_cluster(2) as cluster:
        with pytest.raises(stratus.ConflictError, match=r"not empty.*thesis"):
            cluster.archive.set(folder)
        (folder / "thesis.tex").unlink()
        cluster.archive.set(folder)


def test_the_archive_of_an_unrelated_cluster_cannot_be_taken_over(folder):
    with local_cluster(2) as first, local_cluster(2) as second:
        first.archive.set(folder)
        first.archive.wait()
        folder.rename(folder.with_name("moved"))
        folder.mkdir()
        second.archive.set(folder)
        second.archive.wait()
        with pytest.raises(stratus.ConflictError, match="not this cluster's"):
            first.archive.set(folder, take_over=True)


def test_a_rescued_ledger_that_lacks_a_pruning_leaves_the_archive_alone(folder):
    with local_cluster(3) as cluster:
        cluster.archive.set(folder)
        sim, (*lost, survivor) = Forecast(cluster).sim, cluster.nodes
        cluster.archive.wait()
        eventually(lambda: all(node["voter"] for node in cluster.status()["nodes"]))
        survivor.stop()
        sim.run(150)
        eventually(lambda: sim.status()["oldest"] == 150)
        cluster.archive.prune(0)
        for node in lost:
            node.wipe()
        survivor.start()
        rescue(cluster)
        with pytest.raises(stratus.ConflictError, match="has been pruned since"):
            cluster.archive.wait()
    with local_cluster(2) as cluster:
        assert cluster.archive.restore(folder, take_over=True) == {"forecast": 150}


def test_simulations_of_an_abandoned_history_come_back_with_ids_of_their_own(folder):
    home, backup = folder.with_name("cluster"), folder.with_name("backup")
    with local_cluster(2, dir=home) as cluster:
        cluster.archive.set(folder)
        cluster.archive.wait()
    shutil.copytree(home, backup)
    with local_cluster(2, dir=home) as cluster:
        ids = {name: Forecast(cluster, name).sim.id for name in "abc"}
        cluster.archive.wait()
    shutil.rmtree(home)
    # A cluster that could read its archive would know that it is behind, and create nothing.
    away = folder.rename(folder.with_name("away"))
    with local_cluster(2, dir=backup.rename(home)) as cluster:
        assert Forecast(cluster, "early").sim.id == ids["a"]
        away.rename(folder)
        cluster.archive.set(folder, take_over=True)
        for name in "cba":
            cluster.archive.undelete(name)
            Forecast(cluster, f"after-{name}").sim.run(2)
        found = {it["name"]: it["id"] for it in cluster.simulations()}
        assert (len(set(found.values())), found["b"], found["c"]) == (7, ids["b"], ids["c"])
        assert all(cluster.open(name).status()["name"] == name for name in found)


def test_a_restored_simulation_has_its_origin_and_its_stop_but_no_other_handles(folder):
    def script(cluster):
        sim = Forecast(cluster, retention=None).sim
        sim.observe(rows(0), id="scan", lifetime=5)
        sim.observe(rows(1), id="booked", at=61)
        stopped = sim.run(40, stop=stratus.Below("miss", 1e-9), after="newest").stratus_iteration
        sim.run(60)
        fork = sim.fork("trial", 3, without=["scan"])
        fork.run(55)
        sim.fork("newest").run(100)
        return stopped, sim.identity, fork.identity

    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        before = script(cluster)
        cluster.archive.wait()
    with local_cluster(2) as cluster:
        (smoke := Forecast(cluster, "smoke-test").sim).delete()
        cluster.archive.restore(folder, take_over=True)
        assert cluster.open("forecast").id == smoke.id
        with pytest.raises(stratus.ExpiredError):
            smoke.observe(rows(1))
        smoke.delete()
        assert script(cluster) == before


def test_a_url_and_a_series_give_only_the_commits_that_they_were_made_for(folder):
    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        (sim := (forecast := Forecast(cluster)).sim).run(20)
        cluster.archive.wait()
        store = xr.open_zarr(sim.url(20), storage_options=cluster.storage_options, chunks=None)
        kept, lost = sim.read(slice(3, 8)), sim.read(slice(15, 21))
        sim.delete()
        cluster.archive.undelete("forecast", at=10)
        sim.observe(rows(0))
        sim.run(20)
        forecast.check(kept.load().sel(iteration=5), 5)
        with pytest.raises(stratus.ExpiredError, match="other inputs"):
            lost.load()
        with pytest.raises(ClientResponseError, match="410"):
            store.load()
