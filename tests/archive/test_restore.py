"""An archive brings back everything after every disk is lost, or says which file is damaged."""

import gc
import json
import random
import re
import shutil
import subprocess
import sys
import threading
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest
import xarray as xr

import stratus
from archive.forecast import CYCLE, GAUGES, Forecast, facts, rows
from cluster.cases import assert_same_bits, eventually, settle
from model.test_stages import mixing, problem

SECOND = np.timedelta64(1, "s")


def local_cluster(nodes, **options):
    """A cluster whose folders are deleted when it closes."""
    return stratus.LocalCluster(nodes, threads=1, **options)


@pytest.mark.parametrize("kind", ["folder", "bucket"])
def test_every_disk_is_lost_and_the_forecast_continues_on_other_nodes(kind, request):
    location = request.getfixturevalue(kind)
    with local_cluster(4) as cluster:
        cluster.archive.set(location, state_every=100)
        secret, revoked = cluster.create_token("ada"), cluster.create_token("eve")
        cluster.set_limits("ada", priority=2)
        with stratus.connect(cluster.url, secret) as ada:
            forecast = Forecast(
                ada, priority=2, attributes={"title": "storm"}, keep_every=130, step=SECOND
            )
            sim = forecast.sim
            sim.probe("gauges", GAUGES)
            forecast.cycles(range(1))
            sim.tag("early", 17)
            fork = sim.fork("trial", without=["scan-0-1"])
            fork.run(60)
            Forecast(ada, "deleted").sim.delete()
            forecast.cycles(range(1, 12))
            sim.probe("late", GAUGES, ["t"])
            forecast.cycles([12])
            forecast.send(13)
            sim.set_readers("bob")
            cluster.revoke_token("eve")
            settle(cluster)
            assert sim.status()["oldest"] == 450
            forecast.check(sim.read(137), 137)
            before, trial = [facts(sim), facts(fork)], fork.read().load()
    assert not cluster.dir.exists()

    with local_cluster(3) as cluster:
        command = [sys.executable, "-m", "stratus", "archive", "restore", location]
        printed = subprocess.check_output([*command, "--dir", cluster.dir], text=True)
        assert printed == "forecast is back at iteration 455.\ntrial is back at iteration 60.\n"
        with pytest.raises(stratus.AccessError):
            stratus.connect(cluster.url, revoked)
        with stratus.connect(cluster.url, secret) as ada:
            assert ada.limits()["priority"]["limit"] == 2
            sim = forecast.sim = ada.open("forecast")
            assert [facts(sim), facts(ada.open("trial"))] == before
            xr.testing.assert_identical(ada.open("trial").read().load(), trial)
            forecast.check(sim.read("early"), 17)
            series = sim.read([130, 243, 420])
            for row, iteration in enumerate([130, 243, 420]):
                forecast.check(series.isel(time=row), iteration)
            old_ack, old_rows = forecast.inputs[0]
            assert sim.observe(old_rows, id=old_ack.id) == old_ack
            check_old_fork(forecast)
            sim.run(14 * CYCLE)
            forecast.cycles(range(14, 16))
            forecast.check(sim.read(), 16 * CYCLE)
            cluster.archive.wait()
            before = facts(sim)

    # The history now has manifests of two clusters.
    with local_cluster(2) as cluster:
        cluster.archive.restore(location, read_only=True)
        sim = cluster.open("forecast")
        assert facts(sim) == before
        forecast.check(sim.read(470), 470)
        if kind == "folder":
            both(Path.unlink, newest := max(location.glob("catalogs/*.json")))
            with pytest.raises(stratus.InvalidError, match=f"{newest.name} is missing"):
                cluster.archive.restore(location, read_only=True)


def test_a_repeated_restore_does_not_bring_back_a_token_that_was_revoked_since(folder):
    with local_cluster(2) as cluster:
        cluster.create_token("eve")
        cluster.archive.set(folder)
        cluster.archive.wait()
    with local_cluster(2) as cluster:
        cluster.archive.restore(folder, read_only=True)
        cluster.revoke_token("eve")
        cluster.archive.restore(folder, read_only=True)
        assert not cluster.tokens()


def check_old_fork(forecast):
    fork = forecast.sim.fork("hindcast", 120)
    assert (fork.status()["priority"], forecast.sim.fork("hindcast", 120).id) == (2, fork.id)
    taken = [(ack, values) for ack, values in forecast.inputs if ack.first_iteration <= 120]
    assert fork.observe(taken[0][1], id=taken[0][0].id) == taken[0][0]
    taken.append((fork.observe(rows(99), id="scan-5-0"), rows(99)))
    forecast.check(fork.run(130), 130, taken)


class Killer:
    """Kills and restarts one node after another, for as long as its block lasts."""

    def __init__(self, cluster):
        self._cluster, self._stop = cluster, threading.Event()
        self._thread = threading.Thread(target=self._run)

    def __enter__(self):
        self._thread.start()

    def __exit__(self, *_):
        self._stop.set()
        self._thread.join()

    def _run(self):
        while not self._stop.wait(random.uniform(0.2, 1.5)):
            node = random.choice(self._cluster.nodes)
            node.kill()
            node.start()
            node.wait()


def test_nodes_are_killed_while_they_archive_and_while_they_restore(folder):
    with local_cluster(4) as cluster:
        cluster.archive.set(folder)
        # Its state has several chunks, and its work several parts.
        forecast = Forecast(cluster, shape=(3, 500, 520), priority=1)
        with Killer(cluster):
            forecast.cycles(range(3))
            cluster.archive.wait()
        before = facts(forecast.sim)
    with local_cluster(5) as cluster, Killer(cluster):
        assert cluster.archive.restore(folder, take_over=True) == {"forecast": 3 * CYCLE}
        sim = cluster.open("forecast")
        assert facts(sim) == before
        assert sim.read(53).load().attrs["stratus_digest"] == before[1][53]["digest"]
        forecast.check(sim.run(3 * CYCLE + 5), 3 * CYCLE + 5)


def test_nothing_expires_while_the_archive_is_unreachable_until_the_disks_are_short(folder):
    with local_cluster(3, disk="60MB") as cluster:
        cluster.archive.set(folder)
        forecast = Forecast(cluster, shape=(3, 200, 200))
        forecast.cycles(range(2))
        cluster.archive.wait()
        # An empty mount point takes the folder's place, and must not be mistaken for it.
        away = folder.rename(folder.with_name("away"))
        folder.mkdir()
        impatient = stratus.connect(cluster.dir, timeout_s=3).open("forecast")
        with pytest.raises(stratus.UnavailableError, match=r"disks are full.*archive"):  # noqa: PT012
            for until in range(100, 5000, 50):
                impatient.run(until - 1)
                impatient.run(until)
        assert until > 200
        assert (forecast.sim.status()["oldest"], list(folder.iterdir())) == (50, [])
        assert cluster.archive.status()["lag_s"] > 0
        away.replace(folder)
        forecast.sim.run(until + 50)
        eventually(lambda: forecast.sim.status()["oldest"] == until + 50)
        forecast.check(forecast.sim.read(103), 103)


def test_an_archive_that_is_set_late_has_the_tags_and_all_ids(folder):
    with local_cluster(2) as cluster:
        forecast = Forecast(cluster, keep_every=90)
        forecast.cycles(range(1))
        forecast.sim.tag("early", 30)
        forecast.cycles(range(1, 6))
        eventually(lambda: forecast.sim.status()["oldest"] == 200)
        cluster.archive.set(folder)
        cluster.archive.wait()
        before = facts(forecast.sim)
    with local_cluster(2) as cluster:
        with pytest.raises(stratus.ConflictError, match="already holds an archive"):
            cluster.archive.set(folder)
        cluster.archive.restore(folder, take_over=True)
        sim = cluster.open("forecast")
        assert facts(sim) == before
        begun = [each for each in forecast.inputs if each[0].first_iteration <= 30]
        forecast.check(sim.fork("again", "early").run(33), 33, begun)
        forecast.check(sim.read(180), 180)
        with pytest.raises(stratus.ExpiredError):
            sim.read(31)


@pytest.fixture(scope="module")
def written(tmp_path_factory):
    """A complete archive, and the forecast that it holds."""
    folder = tmp_path_factory.mktemp("written")
    with local_cluster(2) as cluster:
        cluster.archive.set(folder, state_every=100)
        forecast = Forecast(cluster)
        for cycle in range(2):
            forecast.cycles([cycle])
            cluster.archive.wait()
        flawed = rows(7) | {"t": np.where(np.arange(40) == 3, np.nan, 1.0)}
        forecast.observe("flawed", flawed, invalid="drop")
        forecast.sim.run(75)
        cluster.archive.wait()
    return folder, forecast


def test_states_and_batches_are_read_without_stratus(written):
    folder, forecast = written
    (home,) = folder.glob("simulations/forecast-*")
    forecast.check(xr.open_zarr(next(home.glob("states/*.zarr"))), 0)
    manifests = [json.loads(path.read_text()) for path in sorted(home.glob("history/*/0*.json"))]
    files = {batch["id"]: home / batch["file"] for it in manifests for batch in it["batches"]}
    assert pq.read_table(files["scan-1-0"])["station"].to_pylist() == list(rows([1, 0])["station"])
    assert pq.read_table(files["flawed"])["t"].to_pylist()[2:5] == [1, None, 1]
    assigned = xr.open_zarr(files["background-1"])
    assert (set(assigned.data_vars), float(assigned.members.max())) == ({"t", "members"}, 1)


def test_a_loop_over_old_commits_keeps_few_copies_and_a_deleted_one_is_recalled_again(folder):
    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        forecast = Forecast(cluster)
        forecast.cycles(range(2))
        eventually(lambda: forecast.sim.status()["oldest"] == 50)
        for iteration in range(7):
            forecast.check(forecast.sim.read(iteration), iteration)
            gc.collect()
        assert len(cluster.simulations()) < 8
        lazy = forecast.sim.read(20)
        cluster.open(
            next(it["name"] for it in cluster.simulations() if "@20:" in it["name"])
        ).delete()
        forecast.check(lazy, 20)

        damaged = min(folder.glob("*/*/batches/*"))
        flip(damaged)
        flip(second_copy(damaged))
        with pytest.raises(stratus.InvalidError, match=damaged.name):
            forecast.sim.read(21)
        flip(damaged)
        forecast.check(forecast.sim.read(21), 21)


def test_a_cluster_that_goes_back_to_a_backup_continues_the_archive_with_its_own_history(folder):
    home, backup = folder.with_name("cluster"), folder.with_name("backup")
    model, (initial, batch) = mixing(2), problem((9, 8), rows=30)
    with local_cluster(2, dir=home) as cluster:
        cluster.archive.set(folder)
        cluster.simulation("staged", model, initial, seed=2**64 - 1).run(3)
        cluster.archive.wait()
    shutil.copytree(home, backup)
    for shift, until in (1, 20), (0, 9):
        with local_cluster(2, dir=home) as cluster:
            if not shift:
                with pytest.raises(stratus.ConflictError, match="--take-over"):
                    cluster.archive.wait()
                cluster.archive.set(folder, take_over=True)
            sim = cluster.open("staged")
            sim.observe(batch | {"t": batch["t"] + shift}, id="scan")
            sim.run(until)
            cluster.archive.wait()
        shutil.rmtree(home)
        shutil.copytree(backup, home)
    with local_cluster(3) as cluster:
        assert cluster.archive.restore(folder, take_over=True) == {"staged": 9}
        wanted = stratus.reference(model, initial, [(4, batch)], 12, seed=2**64 - 1)
        assert_same_bits(cluster.open("staged").run(12), wanted)


def flip(path):
    contents = bytearray(path.read_bytes())
    contents[len(contents) // 2] ^= 1
    path.write_bytes(contents)


def second_copy(path):
    """That of a batch, of a Zarr store, or of a chunk."""
    return Path(re.sub("/(batches|assignments|states)/([^/]+)", r"/copies/\1-\2.copy", str(path)))


def cut(path):
    path.write_bytes(path.read_bytes()[:-9])


def both(damage, path):
    """Damages a file, and its second copy if it has one. Returns what they held."""
    copies = {*path.parent.glob(f"{path.name}*"), second_copy(path)}
    contents = {it: it.read_bytes() for it in copies}
    for it in contents:
        damage(it)
    return contents


def test_a_damaged_or_missing_file_is_refused_by_name(written, tmp_path):
    folder = shutil.copytree(written[0], tmp_path / "copy")
    patterns = [
        "stratus-archive.json",
        "catalogs/*.json",
        "*/*/definition.json",
        "*/*/history/*/0*.json",
    ]
    patterns += ["*/*/states/*/members/c/0/0/0/0", "*/*/assignments/*/t/c/0/0/0", "*/*/batches/*"]
    files = [max(folder.glob(pattern)) for pattern in patterns]
    files.append(sorted(folder.glob("*/*/history/*/0*.json"))[1])
    with local_cluster(2) as cluster:
        for path, damage in ((path, it) for path in files for it in (flip, cut, Path.unlink)):
            sound = both(damage, path)
            with pytest.raises(stratus.InvalidError) as refusal:
                cluster.archive.restore(folder, read_only=True)
            assert str(path) in str(refusal.value)
            assert not cluster.simulations()
            for copy, contents in sound.items():
                copy.write_bytes(contents)

        # A restore that has failed continues once the file is mended.
        assert cluster.archive.restore(folder, read_only=True) == {"forecast": 75}
        assert cluster.open("forecast").read().attrs["stratus_iteration"] == 75


def test_inputs_that_give_another_digest_are_refused(written, tmp_path):
    folder = shutil.copytree(written[0], tmp_path / "copy")
    # This chunk passes its checksum, but belongs to another store.
    (state,), (assigned,) = (
        folder.glob(f"*/*/{it}/*/t/c/0/0/0") for it in ("states", "assignments")
    )
    original = assigned.read_bytes()
    with local_cluster(2) as cluster:
        shutil.copy(state, assigned)
        with pytest.raises(
            stratus.InvalidError, match=r"\.json has another digest for iteration 36"
        ):
            cluster.archive.restore(folder, read_only=True)
        state.write_bytes(original)
        with pytest.raises(stratus.InvalidError, match=r"\.zarr has another digest"):
            cluster.archive.restore(folder, read_only=True)


def test_a_rehearsal_leaves_out_a_simulation_that_is_deleted_meanwhile(folder, monkeypatch):
    with local_cluster(2) as cluster, local_cluster(2) as rehearsal:
        cluster.archive.set(folder)
        for name in ("forecast", "trial"):
            Forecast(cluster, name).sim.run(3)
        cluster.archive.wait()
        archive = rehearsal.archive
        load = archive._load

        def delete_and_load(choices):
            if "trial" in choices:
                cluster.open("trial").delete()
                cluster.archive.wait()
            load(choices)

        monkeypatch.setattr(archive, "_load", delete_and_load)
        assert archive.restore(folder, read_only=True) == {"forecast": 3}
