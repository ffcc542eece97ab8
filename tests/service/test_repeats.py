"""Lost cycles are repeated from the journal's record, and for its own simulation alone."""

import contextlib
import os
import shutil
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pyarrow.parquet as pq
import pytest

import stratus
from cluster.cases import eventually
from service.office import PERSISTENCE, Fault, Office
from service.running import ITERATIONS, Service
from stratus.client import assignment
from stratus.service import Settings
from stratus.service.forecast import Forecasts
from stratus.service.journal import Cycle, Journal


@pytest.fixture
def office(cluster, name, tmp_path):
    return Office(cluster, name, tmp_path)


def assert_repeats_alike(office, hour, **settings):
    before = office.analyses()
    office.lose_all_cycles()
    office.run(hour, **settings)
    assert (office.analyses(), office.analyses("superseded")) == (before, [])
    assert office.sim.status()["digest"] == before[-1][1]["stratus_digest"]


def counting_forecast(office, leave):
    """A command whose result for cycle `n` has `n` in each cell, and is always made at one path."""
    for number in range(2, 6):
        np.savez(office.root / f"{number}.npz", n=np.full(8, float(number)))
    made = office.root / "made.npz"
    return f'cp {office.root}/$STRATUS_ITERATION.npz {made} && {leave} {made} "$STRATUS_OUTPUT"'


def test_forecasts_whose_results_are_gone_are_run_again(office):
    office.settings["forecast"] = counting_forecast(office, "cp")
    office.run(5)
    assert office.totals() == [0, 16, 24, 32, 40]
    shutil.rmtree(office.inbox / ".stratus/forecasts")
    assert_repeats_alike(office, 5)


def test_a_forecast_that_is_not_deterministic_is_repeated_alike(office):
    np.savez(guess := office.root / "guess.npz", n=np.ones(8))
    office.settings["forecast"] = f'cp {guess} "$STRATUS_OUTPUT"'
    office.run(4)
    np.savez(guess, n=np.zeros(8))
    assert_repeats_alike(office, 4)


def lose_a_cycle_whose_forecast_cannot_be_repeated(office):
    """Returns the file of the kept result, and its bytes."""
    np.savez(guess := office.root / "guess.npz", n=np.ones(8))
    office.settings["forecast"] = f'cp {guess} "$STRATUS_OUTPUT"'
    office.run(2)
    np.savez(guess, n=np.zeros(8))
    office.lose_all_cycles()
    return (kept := office.inbox / ".stratus/forecasts/2/guess.npz"), kept.read_bytes()


def send_the_result_again(office):
    settings = Settings(office.name, office.inbox, 1, 1, 1, forecast=office.settings["forecast"])
    with contextlib.closing(Journal(office.journal)) as journal:
        Forecasts(office.sim, settings, journal).send_again("forecast/2", 2)


@pytest.mark.parametrize("refusal", [stratus.ConflictError, stratus.NotFoundError, stratus.Error])
def test_a_kept_result_outlasts_a_refusal_that_is_not_about_its_values(office, refusal):
    lose_a_cycle_whose_forecast_cannot_be_repeated(office)
    with (
        mock.patch.object(assignment, "send", side_effect=refusal("refused")),
        pytest.raises(stratus.Error, match="refused"),
    ):
        send_the_result_again(office)
    office.run(2)
    assert (office.totals(), office.analyses("superseded")) == ([0, 8], [])


def test_a_kept_result_stays_if_someone_has_run_its_iteration(office):
    kept, contents = lose_a_cycle_whose_forecast_cannot_be_repeated(office)
    office.sim.run(2)
    send_the_result_again(office)
    assert ([*office.sim.batches()], kept.read_bytes()) == ([], contents)


@pytest.mark.parametrize("trouble", ["a_second_file", "no_record"])
def test_a_kept_result_that_cannot_be_used_is_moved_and_not_deleted(office, trouble):
    kept, contents = lose_a_cycle_whose_forecast_cannot_be_repeated(office)
    if trouble == "a_second_file":
        kept.with_name("notes.txt").touch()
    else:
        with contextlib.closing(sqlite3.connect(office.journal)) as database, database:
            database.execute("delete from forecasts")
    office.run(2)
    moved = office.inbox.glob(".stratus/unused-forecasts/2-*/guess.npz")
    assert (office.inputs()[1], [it.read_bytes() for it in moved]) == (["forecast/2"], [contents])


def run_until_the_disk_is_short(office, forecast):
    office.settings["forecast"] = forecast
    office.run(6)
    settings = Settings(office.name, office.inbox, 1, 1, 1, forecast=forecast)
    with short_disk(), contextlib.closing(Journal(office.journal)) as journal:
        Forecasts(office.sim, settings, journal).prepare(Cycle(7, 7, office.date_s(7)))
    return settings


def short_disk():
    return mock.patch.object(shutil, "disk_usage", return_value=SimpleNamespace(free=0))


def test_the_oldest_results_give_way_when_the_disk_is_short(office):
    run_until_the_disk_is_short(office, PERSISTENCE)
    assert {it.name for it in office.inbox.glob(".stratus/forecasts/*")} == {"5", "6", "7"}
    assert_repeats_alike(office, 6)


def test_results_that_are_made_again_give_way_too(office):
    settings = run_until_the_disk_is_short(office, PERSISTENCE)
    office.lose_all_cycles()
    with short_disk(), contextlib.closing(Journal(office.journal)) as journal:
        for first in range(2, 5):
            Forecasts(office.sim, settings, journal).send_again(f"forecast/{first}", first)
    assert {it.name for it in office.inbox.glob(".stratus/forecasts/*")} == {*"34567"}


@pytest.mark.parametrize("is_failing", [False, True])
def test_a_result_that_gave_way_changes_no_analysis_unasked(office, is_failing):
    np.savez(guess := office.root / "guess.npz", n=np.ones(8))
    run_until_the_disk_is_short(office, f'cp {guess} "$STRATUS_OUTPUT"')
    before = office.analyses()
    np.savez(guess, n=np.full(8, 2.0))
    office.lose_all_cycles()
    for _ in range(2):
        with pytest.raises(stratus.ConflictError, match=r"forecast/2 .* remove \S+$") as refusal:
            office.run(6, **{"forecast": "false"} if is_failing else {})
    assert (office.analyses(), office.sim.committed, [*office.sim.batches()]) == (before, 1, [])
    Path(str(refusal.value).split()[-1]).unlink()
    office.run(6)
    assert (office.totals(), office.analyses("superseded")) == ([0] + [16] * 5, before[1:])


@pytest.mark.parametrize("leave", ["ln", "ln -s", 'mkfifo "$STRATUS_OUTPUT/.log" && cp'])
def test_a_forecasts_result_is_kept_as_a_copy(office, leave):
    office.run(3, forecast=counting_forecast(office, leave))
    assert office.totals() == [0, 16, 24]
    assert_repeats_alike(office, 3, forecast="false")


def test_a_result_that_cannot_be_decoded_is_a_failed_forecast(office):
    command = counting_forecast(office, "cp") + ' && truncate -s 99 "$STRATUS_OUTPUT"/*'
    assert office.run(2, forecast=command)["failed_commands_total"] == 1
    assert office.inputs() == [[], []]


def test_a_file_that_is_taken_back_leaves_the_forecasts_too(office):
    office.settings["forecast"] = PERSISTENCE
    office.deliver("wrong.parquet", [1000], 1)
    office.run(3)
    (office.inbox / "taken/wrong.parquet").unlink()
    office.lose_all_cycles()
    office.run(3, Fault("cut"))
    assert office.totals() == [0, 0, 0]
    assert [total for total, _ in office.analyses("superseded")] == [1000] * 3


def test_a_power_cut_takes_no_file_no_reason_and_no_journal(office):
    office.deliver("good.parquet", [7], 1)
    office.deliver("bad.parquet", [None], 1)
    shutil.rmtree(office.journal.parent)
    office.run(1, Fault("cut"), period_s=1)
    assert (office.totals(), "not finite" in office.reason("bad.parquet")) == ([7], True)
    assert_repeats_alike(office, 1)


def test_a_file_that_came_as_a_link_outlasts_what_it_led_to(office):
    target = office.deliver("a.parquet", [7], 1, office.root)
    (office.inbox / "a.parquet").symlink_to("../../a.parquet")
    office.run(1)
    target.unlink()
    assert_repeats_alike(office, 1)


def test_a_file_is_read_again_with_its_partition_and_its_options(cluster, name, tmp_path):
    office = Office(cluster, name, tmp_path, inbox="x=0")
    path = office.deliver("a.parquet", [7, None], 0)
    pq.write_table(pq.ParquetFile(path).read(["v"]), path)
    office.run(1, invalid="drop")
    assert office.totals() == [7]
    assert_repeats_alike(office, 1)


def test_a_file_that_has_changed_in_taken_does_not_count_under_its_old_id(office):
    office.deliver("a.parquet", [7], 1)
    office.run(1)
    office.deliver("a.parquet", [8], 1, office.inbox / "taken")
    office.lose_all_cycles()
    office.run(1)
    assert (office.inputs(), "changed" in office.reason("a.parquet")) == ([[]], True)


def test_a_file_that_was_replaced_before_it_could_move_is_kept_as_it_counted(office):
    office.deliver("a.parquet", [1], 1)
    os.mkfifo(office.inbox / "taken")
    office.run(1)
    (office.inbox / "taken").unlink()
    office.deliver("a.parquet", [2], 2)
    office.run(2)
    assert office.totals() == [1, 1]
    assert_repeats_alike(office, 2)


def test_lost_cycles_wait_while_the_disk_of_taken_is_away(office):
    office.deliver("a.parquet", [7], 1)
    office.run(1)
    away = (office.inbox / "taken").rename(office.root / "away")
    (office.inbox / "taken").symlink_to(office.root / "back")
    office.lose_all_cycles()
    office.run_until(1, lambda: "trying again" in (office.root / "log").read_text())
    away.rename(office.root / "back")
    assert_repeats_alike(office, 1)
    assert office.totals() == [7]


def test_an_old_copy_of_the_journal_gives_no_published_date_to_another_iteration(office):
    office.run(1)
    old = office.journal.read_bytes()
    office.deliver("a.parquet", [7], 2)
    office.run(3)
    before = office.analyses()
    office.journal.write_bytes(old)
    office.run(4 - 3 / 3600, until=4, period_s=1)
    assert (office.analyses()[:3], office.totals()[3:]) == (before, [7])


def test_another_name_is_refused(office):
    office.name += "-renamed"
    with pytest.raises(stratus.ConflictError, match="--name"):
        office.run(1)


def test_another_clusters_simulation_of_the_same_name_and_id_is_refused(tmp_path):
    with stratus.LocalCluster(2, threads=1) as old:
        (office := Office(old, "forecast", tmp_path)).run(1)
    with stratus.LocalCluster(2, threads=1) as new:
        assert (
            new.simulation("forecast", office.model, office.exports / "latest").id == office.sim.id
        )
        office.where = new.dir
        with pytest.raises(stratus.ConflictError, match="is not the simulation"):
            office.run(2)


@pytest.mark.parametrize("is_just_upgraded", [False, True])
def test_another_simulation_with_the_same_identity_is_refused(office, is_just_upgraded):
    office.deliver("a.parquet", [1], 1)
    office.run(2)
    office.sim.delete()
    office.sim = office.cluster.simulation(office.name, office.model, {"n": np.ones(8)})
    office.adopt_simulation()
    if is_just_upgraded:
        with contextlib.closing(Journal(office.journal)) as journal:
            journal.set_origin(None)
    for _ in range(2):
        with pytest.raises(stratus.ConflictError, match="is not the simulation"):
            office.run(3)
    assert office.totals() == [1, 1]


def test_cycles_that_were_repeated_by_hand_without_a_file_are_published_again(folder, tmp_path):
    with stratus.LocalCluster(2, threads=1) as old, stratus.LocalCluster(2, threads=1) as new:
        old.archive.set(folder)
        office = Office(old, "forecast", tmp_path)
        office.deliver("bad.parquet", [1000], 2)
        office.deliver("good.parquet", [1], 4)
        office.run(4)
        old.archive.wait()
        (office.inbox / "taken/bad.parquet").unlink()
        new.archive.restore(folder, at={"forecast": 1}, take_over=True)
        new.open("forecast").run(3)
        office.where = new.dir
        office.run(4)
        office.where = old.dir
        with pytest.raises(stratus.ConflictError, match="is not the simulation"):
            office.run(4)
    assert (office.totals(), office.inputs()) == ([0, 0, 0, 1], [[], [], [], ["good.parquet"]])


def test_the_service_waits_while_its_simulation_is_undeleted(bucket, gateway, tmp_path):
    with stratus.LocalCluster(2, threads=1) as cluster, ThreadPoolExecutor() as pool:
        cluster.archive.set(bucket)
        service = Service(cluster, tmp_path, "forecast", "--every", "1s")
        service.run("--until", ITERATIONS)
        cluster.archive.wait()
        cluster.open("forecast").delete()
        is_loading, may_load = gateway.hold(lambda call: call.is_a("GET", "/states/"))
        pool.submit(cluster.archive.undelete, "forecast")
        assert is_loading.wait(120)
        service.command += ["--until", str(2 * ITERATIONS)]
        with service:
            eventually(lambda: "trying again" in service.log.read_text() or service.process.poll())
            may_load.set()
            assert service.process.wait() == 0, service.log.read_text()
    assert len(service.analyses()) == 2


@pytest.mark.parametrize("is_file_blamed", [False, True])
def test_a_result_that_may_have_spoilt_the_state_is_made_again_after_a_restore(
    folder, tmp_path, is_file_blamed
):
    with stratus.LocalCluster(2, threads=1) as old:
        old.archive.set(folder)
        office = Office(old, "forecast", tmp_path)
        office.settings["forecast"] = counting_forecast(office, "cp")
        np.savez(tmp_path / "2.npz", n=np.full(8, -9999.0))
        office.run(2)
        office.deliver("good.parquet", [1], 4)
        with pytest.raises(stratus.ModelError, match=r"forecast/2.*Restore"):
            office.run(4, forecast=None)
        if is_file_blamed:
            office.sim.set_aside("good.parquet")
            office.run(4, forecast=None)
        old.archive.wait()
    with stratus.LocalCluster(2, threads=1) as new:
        new.archive.restore(folder, at={"forecast": 1}, take_over=True)
        office.where = new.dir
        office.run(4, forecast=counting_forecast(office, "cp"))
    assert office.totals() == ([0, *[-8 * 9999] * 3] if is_file_blamed else [0, 16, 16, 17])


def test_repeated_cycles_wait_for_a_slow_publisher(office):
    office.deliver("wrong.parquet", [1000], 1)
    office.run(8)
    (office.inbox / "taken/wrong.parquet").unlink()
    office.lose_all_cycles()
    office.sim.set_retention(2)
    office.run(8, notify="sleep 0.3")
    assert office.totals() == [0] * 8


def test_parts_that_alternated_before_drafts_existed_keep_their_order(office):
    (taken := office.inbox / "taken").mkdir()
    for row, ending in enumerate(["", "#1"]):
        for name in "a.parquet", "b.parquet":
            table = pq.read_table(office.deliver(name, [1, 10], 1, taken))
            office.sim.observe(table.slice(row, 1), name + ending)
    office.run(1)
    assert_repeats_alike(office, 1)


def take_back_before_its_cycle(old, new, folder, root, what):
    """Replaces the old cluster, which has a bad input for cycle 2. Returns to it after cycle 3."""
    old.archive.set(folder)
    office = Office(old, "forecast", root)
    np.savez(guess := root / "guess.npz", n=np.full(8, 1000.0))
    if what == "forecast":
        office.settings["forecast"] = f'cp {guess} "$STRATUS_OUTPUT"'
    else:
        office.deliver("a.parquet", [1000], 2)
    office.run_until(1, lambda: office.totals() and [*office.sim.batches()])
    # The kill may come between a file's move and the record of that.
    with contextlib.closing(sqlite3.connect(office.journal)) as database, database:
        database.execute("update files set has_moved = 0")
    office.run(1)
    old.archive.wait()
    if what == "forecast":
        shutil.rmtree(office.inbox / ".stratus/forecasts/2")
        np.savez(guess, n=np.zeros(8))
    elif what != "nothing":
        (office.inbox / "taken/a.parquet").unlink()
    if what == "mended_file":
        office.deliver("a.parquet", [0], 2)
    new.archive.restore(folder, at={"forecast": 1}, take_over=True)
    office.where = new.dir
    office.run(3)
    assert office.totals() == [0] + [1000 * (what == "nothing")] * 2
    office.where = old.dir
    return office


@pytest.mark.parametrize("what", ["file", "mended_file", "forecast", "nothing"])
def test_a_replaced_cluster_is_refused_until_it_is_accepted(folder, tmp_path, what):
    with stratus.LocalCluster(2, threads=1) as old, stratus.LocalCluster(2, threads=1) as new:
        office = take_back_before_its_cycle(old, new, folder, tmp_path, what)
        before = office.analyses()
        assert what != "mended_file" or office.inputs() == [[], ["a.parquet"], []]
        with pytest.raises(stratus.ConflictError, match=r"taken back.*--accept-older"):
            office.run(3)
        assert office.sim.committed == 1
        if what == "nothing":
            office.run(2, accepts_older=True)
            office.run(3)
    assert office.analyses() == before


def test_a_set_aside_is_repeated_although_its_cycle_was_finished_by_hand(office):
    office.deliver("bad.parquet", [-9999], 1)
    office.deliver("good.parquet", [1], 2)
    with pytest.raises(stratus.ModelError):
        office.run(2)
    office.sim.set_aside("good.parquet")
    office.sim.run(4)
    office.run(5, until=4)
    digest = office.sim.status()["digest"]
    office.lose_all_cycles()
    office.run(5, until=2)
    assert office.sim.batch("good.parquet").is_set_aside
    assert office.sim.run(4).stratus_digest == digest
