"""A restore, combined with backups, limits, probes, damage and clients that return early."""

import os
import shutil
from itertools import combinations

import pytest

import stratus
from archive.forecast import GAUGES, Forecast, facts, rows
from archive.test_restore import both, flip, local_cluster, second_copy
from cluster.cases import eventually
from cluster.test_rescue import ask, rescue


def test_a_cluster_that_goes_back_to_a_backup_and_stays_idle_is_restored_as_it_is(folder):
    home, backup = folder.with_name("cluster"), folder.with_name("backup")
    with local_cluster(2, dir=home) as cluster:
        cluster.archive.set(folder)
        for name in "changed", "deleted":
            Forecast(cluster, name).sim.run(3)
        cluster.archive.wait()
    shutil.copytree(home, backup)
    with local_cluster(2, dir=home) as cluster:
        cluster.open("deleted").delete()
        cluster.open("changed").observe(rows(0), id="mistake")
        cluster.open("changed").run(9)
        cluster.archive.wait()
    shutil.rmtree(home)
    with local_cluster(2, dir=backup.rename(home)) as cluster:
        cluster.archive.set(folder, take_over=True)
        cluster.archive.wait()
    with local_cluster(2) as cluster:
        assert cluster.archive.restore(folder, take_over=True) == {"changed": 3, "deleted": 3}


def test_simulations_come_back_although_their_owner_is_over_a_limit(folder):
    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        with stratus.connect(cluster.url, cluster.create_token("ada")) as ada:
            for name in "ab":
                Forecast(ada, name).cycles([0])
        cluster.set_limits("ada", simulations=1)
        cluster.archive.wait()
    with local_cluster(2) as cluster:
        assert cluster.archive.restore(folder, take_over=True) == {"a": 35, "b": 35}


@pytest.fixture(scope="module")
def several(tmp_path_factory):
    """An archive of more simulations than a restore creates at once."""
    folder = tmp_path_factory.mktemp("several")
    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        for name in "abcdefgh":
            Forecast(cluster, name)
            cluster.archive.wait()
    return folder


def test_the_other_simulations_are_restored_beside_a_damaged_one(several, tmp_path):
    folder = shutil.copytree(several, tmp_path / "copy")
    both(flip, next(folder.glob("simulations/a-*/definition.json")))
    with local_cluster(2) as cluster:
        with pytest.raises(stratus.InvalidError, match=r"definition\.json"):
            cluster.archive.restore(folder, take_over=True)
        assert not cluster.simulations()
        cluster.archive.restore(folder, without="a", take_over=True)
        states = {it["name"]: it["status"] for it in cluster.simulations()}
        assert states == dict.fromkeys("bcdefgh", "idle")


def test_a_simulation_whose_whole_folder_is_missing_is_refused(several, tmp_path):
    folder = shutil.copytree(several, tmp_path / "copy")
    shutil.rmtree(next(folder.glob("simulations/h-*")))
    with local_cluster(2) as cluster, pytest.raises(stratus.InvalidError, match="simulations/h-"):
        cluster.archive.restore(folder, take_over=True)


def test_a_probe_that_was_to_begin_well_after_the_last_commit_does_not_hide_a_new_one(folder):
    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        forecast = Forecast(cluster)
        sim = forecast.sim
        # The probe begins after the iterations that have started, and the cancel moves it up.
        sim.run(10**6, wait=False)
        sim.wait(20)
        sim.probe("old", GAUGES, ["t"])
        sim.cancel()
        last = sim.committed
        cluster.archive.wait()
    with local_cluster(2) as cluster:
        assert cluster.archive.restore(folder, take_over=True) == {"forecast": last}
        sim = cluster.open("forecast")
        sim.probe("new", GAUGES, ["t"])
        sim.run(last + 10)
        assert list(sim.probes["new"].iteration) == list(range(last + 1, last + 11))
        assert sim.probes["new"].t.equals(sim.probes["old"].t.sel(iteration=slice(last + 1, None)))
        cluster.archive.wait()
        before = facts(sim)
    with local_cluster(2) as cluster:
        cluster.archive.restore(folder, take_over=True)
        assert facts(cluster.open("forecast")) == before


def test_a_client_that_resumes_during_a_restore_does_not_load_its_initial_state(folder):
    with local_cluster(2) as cluster:
        cluster.archive.set(folder, state_every=100)
        forecast = Forecast(cluster)
        forecast.cycles(range(2))
        cluster.archive.wait()
    # The restore stops before it has loaded the state.
    chunk = max(folder.glob("*/*/states/*/t/c/0/0/0"))
    flip(chunk)
    flip(second_copy(chunk))
    with local_cluster(2) as cluster:
        with pytest.raises(stratus.InvalidError):
            cluster.archive.restore(folder, take_over=True)
        with pytest.raises(stratus.UnavailableError, match="being restored"):
            Forecast(stratus.connect(cluster.dir, timeout_s=2))
        flip(chunk)
        assert cluster.archive.restore(folder, take_over=True) == {"forecast": 70}
        forecast.check(Forecast(cluster).sim.read(), 70)


def test_a_copy_is_deleted_when_its_user_may_no_longer_read_the_original(folder):
    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        ada, eve = (
            stratus.connect(cluster.url, cluster.create_token(name, "read"))
            for name in ("ada", "eve")
        )
        forecast = Forecast(cluster, readers=["ada", "eve"])
        forecast.cycles(range(2))
        eventually(lambda: forecast.sim.status()["oldest"] == 50)
        for user in ada, eve:
            forecast.check(user.open("forecast").read(8), 8)
        forecast.sim.set_readers("ada")
        assert (len(ada.simulations()), eve.simulations()) == (2, [])
        forecast.sim.delete()
        assert ada.simulations() == []


def test_a_restore_loads_again_the_pieces_that_a_rescue_has_lost(folder):
    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        forecast = Forecast(cluster, shape=(8, 200, 270))
        for until in range(10, 110, 10):
            forecast.sim.run(until)
            cluster.archive.wait()
    # Reading a pipe never ends, so the state is loaded and the history is not.
    manifest = sorted(folder.glob("*/*/history/*/0*.json"))[1]
    aside = manifest.rename(folder.with_name("aside"))
    os.mkfifo(manifest)
    with local_cluster(5) as cluster:
        nodes = cluster.nodes
        eventually(lambda: all(node["voter"] for node in cluster.status()["nodes"]))
        disks = {node: ask(cluster, node, "GET", "/v1/rescue")["disk"] for node in nodes}

        def left_on(survivors):
            order = {"survivors": [disks[node] for node in survivors]}
            return ask(cluster, nodes[0], "POST", "/v1/rescue/found", order)["simulations"][0]

        ask(
            cluster,
            nodes[0],
            "POST",
            "/v1/archive/restore",
            {"location": str(folder), "take_over": True},
        )
        ask(cluster, nodes[0], "POST", "/v1/archive/restore/forecast", {})
        eventually(lambda: left_on(nodes)["lost_blocks"] == 0)
        outcomes = ((pair, left_on(pair)) for pair in combinations(nodes, 2))
        survivors = next(it for it, on in outcomes if on["lost_blocks"] and not on["is_model_lost"])
        for node in set(nodes) - set(survivors):
            node.wipe()
        aside.replace(manifest)
        assert "have to be loaded" in rescue(cluster)[0]
        eventually(lambda: not cluster.archive.status()["simulations"][0]["is_restoring"])
        cluster.archive.restore(folder, take_over=True)
        forecast.check(cluster.open("forecast").run(102), 102)


def test_the_assignment_of_one_member_is_restored(folder):
    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        sim = Forecast(cluster).sim
        sim.assign({"members": 7.0}, member=1)
        digest = sim.run(3).stratus_digest
        cluster.archive.wait()
        assert not cluster.archive.verify().problems
    with local_cluster(2) as cluster:
        cluster.archive.restore(folder, take_over=True)
        assert cluster.open("forecast").status()["digest"] == digest


def test_a_restore_begins_again_if_a_rescue_has_lost_one_of_its_batches(folder):
    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        forecast = Forecast(cluster)
        for number in range(30):
            forecast.observe(f"scan-{number}", rows(number))
        forecast.sim.run(3)
        cluster.archive.wait()
    last = max(folder.glob("*/*/batches/*.parquet"))
    aside = last.rename(folder.with_name("aside"))
    os.mkfifo(last)
    with local_cluster(5) as cluster:
        nodes = cluster.nodes
        eventually(lambda: all(node["voter"] for node in cluster.status()["nodes"]))
        disks = {node: ask(cluster, node, "GET", "/v1/rescue")["disk"] for node in nodes}

        def lacks_a_batch(survivors):
            order = {"survivors": [disks[node] for node in survivors]}
            found = ask(cluster, survivors[0], "POST", "/v1/rescue/found", order)
            return any(it["lost_batches"] for it in found["simulations"])

        ask(
            cluster,
            nodes[0],
            "POST",
            "/v1/archive/restore",
            {"location": str(folder), "take_over": True},
        )
        ask(cluster, nodes[0], "POST", "/v1/archive/restore/forecast", {})
        survivors = eventually(lambda: next(filter(lacks_a_batch, combinations(nodes, 2)), None))
        for node in set(nodes) - set(survivors):
            node.wipe()
        aside.replace(last)
        rescue(cluster)
        assert cluster.archive.restore(folder, take_over=True) == {"forecast": 3}
        forecast.check(cluster.open("forecast").run(5), 5)
