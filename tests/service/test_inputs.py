"""Which cycle takes a file, what waits, and what is blamed when the model fails."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import xarray as xr

import stratus
from cluster.cases import eventually
from service.office import MAX_ROWS, PERSISTENCE, Office, summing
from stratus.service.cycles import _mend
from stratus.service.failures import Inquiry
from stratus.service.settings import Settings
from stratus.service.site import opened
from stratus.service.trials import Trials


@pytest.fixture
def office(cluster, name, tmp_path):
    return Office(cluster, name, tmp_path, token=cluster.create_token(name))


@pytest.fixture(params=["in_forks", "with_no_room_for_a_fork"])
def trials(request, cluster, office):
    cluster.set_limits(office.name, simulations=2 if request.param == "in_forks" else 1)


def leave_room(cluster, office, more_bytes):
    used = cluster.limits(office.name)["disk_bytes"]["used"]
    cluster.set_limits(office.name, disk_bytes=used + more_bytes)


def test_missed_cycles_wait_for_files_that_nobody_has_seen_settle(office):
    for hour in 1, 2, 3:
        office.deliver(f"{hour}.parquet", [hour], hour)
    office.run(3, is_renamed=False, settle_s=2)
    assert office.totals() == [1, 3, 6]


def test_a_cycle_whose_forecast_fixes_its_date_takes_no_files_of_later_cycles(office):
    office.settings |= {"backlog": "merge", "forecast": PERSISTENCE}
    office.run_until(1, lambda: office.sim.batch("forecast/2"))
    office.deliver("later.parquet", [1], 6)
    office.run(6, until=3)
    assert office.inputs()[1] == ["forecast/2"]
    assert office.totals() == [0, 0, 1]


@pytest.mark.parametrize("forecast", [None, PERSISTENCE])
def test_a_shorter_period_gives_the_open_cycle_its_date(office, forecast):
    office.settings["forecast"] = forecast
    office.run_until(1, lambda: office.sim.batch("forecast/2") if forecast else office.totals())
    office.run(1.1 - 1 / 3600, period_s=360, until=2)
    date = time.strftime("%FT%TZ", time.gmtime(office.date_s(1) + 360))
    assert office.analyses()[1][1]["stratus_time"] == date
    assert office.inputs()[1] == (["forecast/2", "forecast/2.2"] if forecast else [])


def test_an_old_file_is_rejected_unless_it_has_waited_through_an_outage(office):
    office.run(1)
    office.deliver("old.parquet", [1], -24 * 365)
    office.deliver("waited.parquet", [2], 2)
    office.run(100, backlog="merge", until=2)
    assert office.totals() == [0, 2]
    assert "--max-age" in office.reason("old.parquet")


def test_a_file_joins_the_next_cycle_if_someone_has_run_its_own(office):
    office.sim.run(1)
    office.deliver("a.parquet", [1], 0)
    office.run(1 - 3 / 3600, until=1)
    office.run(3, until=2)
    assert (office.totals()[-1], list(office.inbox.glob("rejected/*"))) == (1, [])


@pytest.mark.parametrize("is_outside", [False, True])
@pytest.mark.parametrize("link", [os.symlink, os.link])
def test_two_names_of_one_file_count_once(office, link, is_outside):
    path = office.deliver("a.parquet", [1], 1, office.root if is_outside else None)
    for name in "b.parquet", "newest.parquet":
        link(path, office.inbox / name)
    office.run(2)
    assert office.totals() == [1, 1]


def test_a_file_whose_parts_do_not_all_fit_waits_whole_and_holds_no_room(cluster, office):
    office.deliver("large.parquet", [1] * 40 * MAX_ROWS, 1)
    office.deliver("small.parquet", [1000], 2)
    leave_room(cluster, office, 400_000)
    assert office.run(1)["failed_uploads_total"]
    (office.inbox / "large.parquet").rename(office.root / "large.parquet")
    office.run(2)
    (office.root / "large.parquet").rename(office.inbox / "large.parquet")
    leave_room(cluster, office, 10**9)
    office.run(3)
    assert office.totals() == [0, 1000, 1000 + 40 * MAX_ROWS]


def test_inputs_leave_room_for_the_run_that_makes_them_expire(cluster, office):
    for number in range(40):
        office.deliver(f"{number}.parquet", [1] * (MAX_ROWS + 1), 1)
    leave_room(cluster, office, 400_000)
    office.run(3, forecast=PERSISTENCE)
    assert 0 < office.totals()[-1] < 40 * (MAX_ROWS + 1)
    office.sim.run(151)


def test_a_file_whose_later_parts_cannot_have_ids_adds_nothing(office):
    office.deliver("n" * 247 + ".parquet", [1] * 4 * MAX_ROWS, 1)
    assert (office.run(1)["rejected_files_total"], office.totals()) == (1, [0])


def test_a_good_file_is_not_blamed_for_a_spoilt_state(office, trials):
    for hour, value in (1, 1), (2, -9999), (4, 1):
        office.deliver(f"{hour}.parquet", [value], hour)
    with pytest.raises(stratus.ModelError, match=r"passes on commit 0.*2\.parquet"):
        office.run(5)
    assert not any(ack.is_set_aside for ack in office.sim.batches())


def test_a_wild_forecast_is_set_aside_and_the_files_count(office, trials):
    wild = office.root / "wild.npz"
    np.savez(wild, n=[-1.0] * 8)
    office.deliver("good.parquet", [1], 2)
    office.run(2, forecast=f'cp {wild} "$STRATUS_OUTPUT"')
    assert (office.inputs(), office.totals()) == ([[], ["good.parquet"]], [0, 1])


@pytest.mark.parametrize("has_room_for_a_fork", [True, False])
def test_a_cycle_with_a_file_that_is_set_aside_is_counted(cluster, office, has_room_for_a_fork):
    cluster.set_limits(office.name, simulations=1 + has_room_for_a_fork)
    office.deliver("bad.parquet", [1] * MAX_ROWS + [1e30], 1)
    office.deliver("good.parquet", [7], 1)
    shown = office.run(1.5)
    counts = [shown[f"{it}_total"] for it in ("cycles", "missed_deadlines", "rejected_files")]
    assert (counts, office.totals()) == ([1, 1, 1], [7])


def test_a_hung_publisher_does_not_keep_a_file_from_being_set_aside(office):
    os.mkfifo(pipe := office.root / "pipe")
    office.deliver("bad.parquet", [1e30], 2)
    office.settings["notify"] = f"cat {pipe}"
    with pipe.open("r+b", buffering=0):
        office.run_until(2, lambda: office.sim.committed == 2)
        pipe.unlink()


def test_a_field_named_time_is_published(cluster, name, tmp_path):
    office = Office(cluster, name, tmp_path, summing(time="f8"))
    office.run(1)
    assert xr.open_zarr(office.exports / "latest")["time"].shape == (8,)


def test_latest_follows_the_date_whatever_the_name(office):
    day = time.strftime("%F/zzz-%Y%m%dT%H%M%SZ.zarr", time.gmtime(office.date_s(1)))
    (office.exports / "latest").symlink_to(day)
    office.run(1)
    assert (office.exports / "latest").readlink().name.startswith(office.name)


@pytest.mark.parametrize(
    ("settings", "reason"),
    [({"name_time": "s%Y%m_e%Y%m"}, "each code once"), ({"csv": {"encoding": "utf9"}}, "encoding")],
)
def test_options_that_no_file_could_meet_are_refused_at_the_start(office, settings, reason):
    with pytest.raises(stratus.InvalidError, match=reason):
        office.run(1, **settings)


def test_no_file_is_blamed_for_a_failure_that_does_not_repeat(office, monkeypatch):
    office.sim.observe({"x": [0.0], "v": [1.0]}, "good.parquet")
    crashed = {"failure": {"iteration": 1, "batch": None, "message": "its work crashed nodes"}}
    status = office.sim.status() | crashed
    monkeypatch.setattr(office.sim, "status", lambda: status)
    with opened(Settings(office.name, office.inbox, 1, 1, 1)) as site:
        trials = Trials(office.cluster, office.sim, site, None)
        assert Inquiry(office.sim, site, trials).culprit() is None


def test_a_failure_is_cleared_once_however_often_the_service_starts(office, monkeypatch):
    crashed = {"failure": {"iteration": 1, "batch": None, "message": "its work crashed nodes"}}
    status, cleared = office.sim.status() | crashed, []
    monkeypatch.setattr(office.sim, "status", lambda: status)
    monkeypatch.setattr(office.sim, "clear_failure", lambda: cleared.append(1))
    for goes_on in True, False:
        with opened(Settings(office.name, office.inbox, 1, 1, 1)) as site:
            site.publisher.follow(office.sim, status)
            trials = Trials(office.cluster, office.sim, site, None)
            assert _mend(office.sim, site, trials) == goes_on
    assert cleared == [1]


def test_a_file_is_tried_on_a_published_analysis_if_the_sound_states_have_expired(office):
    office.sim.set_retention(1)
    for hour, value in (2, -9999), (5, 1):
        office.deliver(f"{hour}.parquet", [value], hour)
    with pytest.raises(stratus.ModelError, match="passes on commit 1,"):
        office.run(5, iterations=50, until=201)
    assert not office.sim.batch("5.parquet").is_set_aside


@pytest.mark.parametrize("has_later_input", [False, True])
def test_no_good_file_is_blamed_for_a_state_spoilt_long_ago(office, trials, has_later_input):
    office.sim.set_retention(1)
    office.deliver("bad.parquet", [-9999], 1)
    if has_later_input:
        office.sim.observe({"x": [5.0], "v": [1.0]}, "elsewhere", at=101)
    office.deliver("good.parquet", [1], 4)
    with pytest.raises(stratus.ModelError, match=r"passes on commit 0.*bad\.parquet"):
        office.run(4, iterations=50, until=151, export=None)
    assert not office.sim.batch("good.parquet").is_set_aside


def test_a_file_whose_sum_overflows_is_found_among_good_ones(office, trials):
    for name, values in ("a", [1] * (MAX_ROWS + 1)), ("crowd", [4e18] * 4), ("z", [2]):
        office.deliver(f"{name}.parquet", values, 2)
    office.run(2, forecast=PERSISTENCE)
    assert office.totals() == [0, MAX_ROWS + 3]


def test_a_service_with_no_room_for_a_trial_does_not_begin(cluster, office):
    cluster.set_limits(office.name, simulations=1)
    office.memory_factor = 2**60
    file = office.deliver("a.parquet", [1], 1)
    with pytest.raises(stratus.InvalidError, match="nor in a fork"):
        office.run(1)
    assert (file.exists(), office.sim.committed, [*office.sim.batches()]) == (True, 0, [])
    cluster.set_limits(office.name, simulations=2)
    office.run(1)
    assert (office.totals(), cluster.limits(office.name)["simulations"]["used"]) == ([1], 1)


def test_a_failure_that_can_be_tried_nowhere_waits_for_room(cluster, office):
    office.memory_factor = 2**60
    office.run(1)
    cluster.set_limits(office.name, simulations=1)
    for hour, value in enumerate([1e30, 1e30, 2], 2):
        office.deliver(f"{hour}.parquet", [value], hour)
    with ThreadPoolExecutor() as pool:
        running = pool.submit(office.run, 4)
        try:
            eventually(lambda: "sim.set_aside(['2.parquet'])" in (office.root / "log").read_text())
            assert not any(ack.is_set_aside for ack in office.sim.batches())
        finally:
            cluster.set_limits(office.name, simulations=2)
        running.result()
    assert office.totals() == [0, 0, 0, 2]


def test_the_first_guess_is_tagged_if_it_cannot_be_copied(office):
    office.sim.set_retention(1)
    (office.inbox / ".stratus/first-state.zarr").write_text("in the way")
    office.deliver("bad.parquet", [-9999], 1)
    office.deliver("good.parquet", [1], 4)
    with pytest.raises(stratus.ModelError, match=r"passes on commit 0.*bad\.parquet"):
        office.run(4, iterations=50, until=151, export=None)
    assert office.sim.status()["tags"] == {"sound-state": 0}
    assert not office.sim.batch("good.parquet").is_set_aside


def test_bad_files_are_set_aside_in_one_cycle_after_another(office, trials):
    for hour, value in enumerate([1, 1e30, 1e30, 1e30, 2], 1):
        office.deliver(f"{hour}.parquet", [value], hour)
    office.run(5, iterations=50, until=201)
    assert office.totals() == [1, 1, 1, 1, 3]


def test_a_batch_that_fails_by_itself_in_its_second_cycle_is_set_aside(office):
    office.sim.observe({"x": [0.0], "v": [-1.0]}, "lasting", lifetime=2)
    office.sim.observe({"x": [5.0], "v": [1.0]}, "good")
    office.run(2)
    assert [ack.is_set_aside for ack in office.sim.batches()] == [True, False]


def test_a_divided_file_is_set_aside_whole_though_the_journal_missed_its_parts(office):
    office.sim.ingest(office.deliver("a.parquet", [1, 1, 1e30], 1, office.root), batch_rows=2)
    office.run(1)
    assert office.totals() == [0]


@pytest.mark.parametrize("name_time", [None, "%Y"])
def test_a_file_that_counted_but_did_not_move_is_moved_even_if_no_cycle_is_left(office, name_time):
    office.deliver("a.parquet", [1], 1)
    # A regular file would be rejected, and so be out of the way.
    os.mkfifo(office.inbox / "taken")
    office.settings["period_s"] = 10**10
    office.run_until(1, lambda: office.sim.batch("a.parquet"))
    (office.inbox / "taken").unlink()
    office.run(1, until=0, name_time=name_time)
    assert [path.name for path in office.inbox.glob("taken/*")] == ["a.parquet"]
