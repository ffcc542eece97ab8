"""The service goes on from what an earlier release has left, and changes none of it unasked."""

import contextlib
import re
import runpy
import shutil
import sqlite3
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest

import stratus
from client import radar_files
from cluster.cases import nudging
from service.office import MAX_ROWS, Office
from service.running import CASE, ITERATIONS, JOB, Service, check
from service.test_files import RADAR_JOB
from service.test_repeats import assert_repeats_alike
from stratus.service.copies import hash_of
from stratus.service.journal import Journal

FIRST_JOURNAL = """
create table simulation (name text not null, id integer not null);
create table cycles (first integer not null, until integer primary key, date_s integer not null,
    is_closed integer not null, digest text, inputs text, is_due integer not null default 1);
create table batches (id text primary key, first integer, sequence integer);
"""


@pytest.fixture
def office(cluster, name, tmp_path):
    return Office(cluster, name, tmp_path)


def turn_back(journal, to_format):
    """Leaves in a journal only what the release of 1fa55793 (0) or 7741e765 (3) recorded."""
    with contextlib.closing(sqlite3.connect(journal)) as database, database:
        for column in "is_just_upgraded", "guarded_through", "set_aside_through":
            database.execute(f"alter table simulation drop column {column}")
        database.execute("alter table files drop column radar")
        database.execute("pragma user_version=3")
        if to_format == 0:
            database.execute("delete from files")
            database.execute("update forecasts set hash = null")


def test_a_journal_of_the_first_format_goes_on_from_the_middle_of_a_file(office):
    values = [1, 10, 100] * MAX_ROWS
    table = pq.read_table(office.deliver("a.parquet", values, 1))
    office.sim.observe(table.slice(0, MAX_ROWS), "a.parquet", at=1)
    office.journal.unlink()
    with contextlib.closing(sqlite3.connect(office.journal)) as database, database:
        database.executescript(FIRST_JOURNAL)
        database.execute("insert into simulation values (?, ?)", [office.name, office.sim.id])
        database.execute(
            "insert into cycles values (1, 1, ?, 0, null, null, 1)", [office.date_s(1)]
        )
        parts = [(f"a.parquet#{n * MAX_ROWS}", 1, 2**62 + n) for n in (1, 2)]
        database.executemany("insert into batches values (?, ?, ?)", [("a.parquet", 1, 0), *parts])
    with contextlib.closing(Journal(office.journal)) as journal:
        assert journal.simulation() == (office.name, f"{office.sim.id}-{0:016x}")
    office.adopt_simulation()
    office.run(2)
    assert office.totals() == [sum(values)] * 2
    assert_repeats_alike(office, 2)


def test_a_csv_file_of_the_first_journal_is_read_again_as_it_was(office):
    (office.inbox / "a.csv").write_text("station,x,v\n#1,0,10\nB2,0,1\nC3,5,-999\n")
    office.run(1, csv={"notes": "keep", "missing": []})
    assert office.totals() == [-988]
    with contextlib.closing(sqlite3.connect(office.journal)) as database, database:
        database.execute("delete from files")
    assert_repeats_alike(office, 1)


def test_a_csv_file_that_counted_is_read_again_although_it_would_now_be_refused(office):
    (office.inbox / "a.csv").write_text("x,v\n0,1\n5,9999\n")
    office.run(1, csv={"missing": []})
    with contextlib.closing(sqlite3.connect(office.journal)) as database, database:
        database.execute("update files set csv = ?", ['{"missing": null}'])
    assert_repeats_alike(office, 1)
    assert office.totals() == [10_000]


def test_a_csv_file_that_counted_under_the_first_journal_moves_to_taken(office):
    (office.inbox / "a.csv").write_text("x,v\n0,1\n5,-999\n")
    office.run(1, csv={"missing": []})
    with contextlib.closing(sqlite3.connect(office.journal)) as database, database:
        database.execute("delete from files")
    (office.inbox / "taken/a.csv").rename(office.inbox / "a.csv")
    office.run(2)
    assert (office.totals(), [*office.inbox.glob("rejected/*")]) == ([-998] * 2, [])
    assert_repeats_alike(office, 2)


@pytest.mark.parametrize(
    ("journal_format", "change"), [(0, "other_values"), (0, "no_command"), (3, "lost_file")]
)
def test_an_analysis_of_an_earlier_release_is_not_replaced_unasked(office, journal_format, change):
    np.savez(guess := office.root / "guess.npz", n=np.ones(8))
    office.settings["forecast"] = f'cp {guess} "$STRATUS_OUTPUT"'
    office.deliver("a.parquet", [1], 2)
    office.run(3)
    before = office.analyses()
    turn_back(office.journal, journal_format)
    if change == "lost_file":
        (office.inbox / "taken/a.parquet").unlink()
    else:
        shutil.rmtree(office.inbox / ".stratus/forecasts")
        np.savez(guess, n=np.zeros(8))
    office.lose_all_cycles()
    for _ in range(2):
        with pytest.raises(stratus.ConflictError, match=r"would change.* remove \S+$") as refusal:
            office.run(4, **{"forecast": None} if change == "no_command" else {})
    assert (office.analyses(), office.analyses("superseded")) == (before, [])
    Path(str(refusal.value).split()[-1]).unlink()
    office.run(3)
    assert office.totals() == ([0, 8, 8] if change == "lost_file" else [0, 1, 0])


def test_an_upgrade_guards_no_later_analysis(office):
    office.run(1)
    turn_back(office.journal, 3)
    office.deliver("wrong.parquet", [1000], 2)
    office.run(2)
    (office.inbox / "taken/wrong.parquet").unlink()
    office.lose_all_cycles()
    office.run(2)
    assert office.totals() == [0, 0]


@pytest.mark.parametrize("is_half_sent", [False, True])
def test_a_volume_that_counted_and_is_now_read_otherwise_is_never_rejected(
    cluster, name, tmp_path, is_half_sent
):
    service = Service(cluster, tmp_path, name, "--every", "1s", "--deadline", "600s", "--renamed")
    (tmp_path / "job.py").write_text(RADAR_JOB)
    service.run("--until", ITERATIONS)
    radar_files.cfradial1(np.full((36, 10), 30.0)).to_netcdf(volume := service.inbox / "volume.nc")
    sim, journal = cluster.open(name), service.inbox / ".stratus/journal.sqlite"
    ack = sim.observe(dict.fromkeys(["z", "y", "x", "dbz"], np.ones(100)), volume.name)
    if is_half_sent:
        with contextlib.closing(sqlite3.connect(journal)) as database, database:
            part = f"{volume.name}#100", ack.first_iteration, 2**62
            database.execute("insert into batches values (?, ?, ?)", part)
        with pytest.raises(AssertionError, match=r"Only a part of volume\.nc counts"):
            service.run("--until", 2 * ITERATIONS)
        assert (sim.committed, [*service.inbox.glob("rejected/*")]) == (ITERATIONS, [])
        volume.rename(tmp_path / volume.name)
    service.run("--until", 2 * ITERATIONS)
    assert ([*sim.batches()], [*service.inbox.glob("rejected/*.nc")]) == ([ack], [])
    assert (service.inbox / "taken/volume.nc").exists() != is_half_sent


def test_a_file_that_counted_is_not_rejected_under_other_options(office):
    (office.inbox / "a.csv").write_text("x,v\n0,1\n")
    office.run(1)
    turn_back(office.journal, 0)
    (office.inbox / "taken/a.csv").rename(office.inbox / "a.csv")
    office.run(2, is_renamed=False)
    assert [*office.inbox.glob("rejected/*")] == []
    assert_repeats_alike(office, 2)


def test_the_stored_model_goes_on_only_if_it_is_asked_for(cluster, name, tmp_path):
    service = Service(cluster, tmp_path, name, "--every", "1s", "--deadline", "600s", "--renamed")
    with pytest.raises(AssertionError, match="leave out --stored-model"):
        service.run("--stored-model")
    cluster.simulation(name, nudging(), CASE.initial)
    (tmp_path / "job.py").write_text(JOB.replace("nudging()", "nudging(0, 1)"))
    files = {"bad.parquet": CASE.batch(1) | {"t": np.full(400, 1e30)}, "a.parquet": CASE.batch(0)}
    for file, contents in files.items():
        service.deliver(file, contents)
    with pytest.raises(AssertionError, match=r"(?s)another model.*Give --stored-model"):
        service.run("--until", ITERATIONS)
    service.run("--until", ITERATIONS, "--stored-model")
    listed = check(service.analyses(), files)
    assert [listed[it].is_set_aside for it in files] == [True, False]


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_a_volume_is_read_again_with_the_options_of_its_time(cluster, name, tmp_path, is_upgraded):
    service = Service(cluster, tmp_path, name, "--every", "1s", "--deadline", "600s", "--renamed")
    text = RADAR_JOB.replace("dbz=", "vr=").replace("n=1.0", "n=obs.vr")
    (job := tmp_path / "job.py").write_text(re.sub("batches.MAX.*", "", text))
    noise = ("time", "range"), np.random.default_rng(0).uniform(-8, 8, (36, 10))
    nyquist = "time", np.full(36, 8.0)
    volume = radar_files.cfradial1(np.full((36, 10), 30.0), VEL=noise, nyquist_velocity=nyquist)
    volume.to_netcdf(service.inbox / "volume.nc")
    service.run("--until", ITERATIONS, "--radar-no-unfold")
    digest, journal = (
        cluster.open(name).status()["digest"],
        service.inbox / ".stratus/journal.sqlite",
    )
    if is_upgraded:
        turn_back(journal, 3)
    cluster.open(name).delete()
    made = runpy.run_path(job)
    sim = cluster.simulation(name, made["model"], made["initial"], grid=made["grid"])
    with contextlib.closing(sqlite3.connect(journal)) as database, database:
        database.execute("update simulation set identity = ?", [sim.identity])
    service.run("--until", ITERATIONS, "--radar-ambiguous", "drop")
    assert (sim.status()["digest"], sim.read().n.values.any()) == (digest, True)


def test_a_csv_file_that_counted_is_read_again_though_its_title_looks_like_data(office):
    (office.inbox / "a.csv").write_text("x,v\n0,4\n")
    office.run(1)
    turn_back(office.journal, 0)
    (office.inbox / "taken/a.csv").write_text("2027,1\nx,v\n0,4\n")
    office.lose_all_cycles()
    office.run(2)
    assert office.totals() == [4, 4]


def test_a_csv_file_that_counted_without_its_units_is_read_again_without_them(office):
    (office.inbox / "a.csv").write_text("x,v\n0,4\n")
    office.run(1)
    (taken := office.inbox / "taken/a.csv").write_text("# x in km\nx,v\n0,4\n")
    with contextlib.closing(sqlite3.connect(office.journal)) as database, database:
        database.execute("update files set csv = '{}', hash = ?", [hash_of(taken)])
    office.lose_all_cycles()
    office.run(2)
    assert office.totals() == [4, 4]


def test_a_csv_file_that_counted_with_its_units_is_read_again_with_them(cluster, name, tmp_path):
    model = stratus.Model({"n": "f8"}, {"v": "f8"}, {"v": stratus.Sum(1)}, reach=0, lifetime=1)

    @model.trigger
    def trigger(obs, state, emit):
        emit(int(obs.x), v=obs.v)

    @model.aggregate
    def aggregate(cell, total):
        cell.n += total.v

    office = Office(cluster, name, tmp_path, model)
    (office.inbox / "a.csv").write_text("x,v (minutes since 1970-01-01)\n0,4\n")
    office.run(1, csv={"columns": {"v": "v (minutes since 1970-01-01)"}})
    assert office.totals() == [240]
    assert_repeats_alike(office, 1)
